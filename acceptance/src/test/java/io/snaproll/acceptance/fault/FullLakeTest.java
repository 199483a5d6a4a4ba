package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every write to a directory lake fails while a file is in place of its {@code tmp} directory. */
class FullLakeTest {
  private static final int SELLER_COUNT = 100;

  @Test
  void restartedNodesServeReadsAndThenRecover() throws IOException {
    try (Cluster cluster = Cluster.builder("full-lake").addNodes(3).startCluster()) {
      long snapshotId =
          commitOrders(
              cluster.getClient(0),
              IntStream.range(0, SELLER_COUNT)
                  .mapToObj(i -> formatOrder("o" + i, 1, i, 1))
                  .toArray(String[]::new));
      cluster.killAllNodes();
      Path temporaryDirectory = cluster.getLakeDirectory().resolve("tmp");
      Directories.moveDirectory(temporaryDirectory, cluster.getDirectory().resolve("tmp"));
      Files.createFile(temporaryDirectory);

      cluster.startAllNodes();
      cluster.waitUntilReady();
      for (Node node : cluster.getNodes()) {
        assertTotal(
            node.getClient()
                .queryRollup("seller_daily_revenue?group_by=currency&min_snapshot=" + snapshotId),
            SELLER_COUNT,
            SELLER_COUNT);
      }
      assertProblem(
          cluster
              .getClient(0)
              .sendJson("POST", ORDERS_PATH, formatDelete("refused", 1), Waiting.DEFAULT_TIMEOUT),
          503);

      Files.delete(temporaryDirectory);
      commitOrders(cluster.getClient(1), formatOrder("later", 1, 0, 1));
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }
}
