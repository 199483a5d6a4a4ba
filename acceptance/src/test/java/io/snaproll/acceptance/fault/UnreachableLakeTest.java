package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The lake directory is renamed under load, for longer than the retention, and renamed back. */
class UnreachableLakeTest {
  @Test
  void refusesWritesServesStaleReadsAndRecovers() {
    try (Cluster cluster =
            Cluster.builder("unreachable-lake")
                .setRetention(Duration.ofSeconds(3))
                .enableFrequentMaintenance()
                .addNodes(2)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(5, 1_000, 50, 500))) {
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), 5);
      assertClean(
          workload.runScenario(
              () -> {
                workload.waitUntilCommitted(300);
                injector.runFault("rename the lake", List.of(), () -> checkOutage(cluster), 0);
                workload.waitUntilCommitted(100);
              }));
    }
  }

  private static Runnable checkOutage(Cluster cluster) {
    Path lakeDirectory = cluster.getLakeDirectory();
    Path renamedDirectory = lakeDirectory.resolveSibling("renamed-lake");
    Directories.moveDirectory(lakeDirectory, renamedDirectory);
    long outageStartMillis = Waiting.getMonotonicMillis();
    for (Node node : cluster.getNodes()) {
      ApiClient client = node.getClient();
      assertProblem(
          client.sendJson("POST", ORDERS_PATH, formatDelete("refused", 1), Waiting.DEFAULT_TIMEOUT),
          503);
      Waiting.waitUntil("node=" + node.getId() + " is not ready", () -> !client.isReady());
      long outageMillis = Waiting.getMonotonicMillis() - outageStartMillis;
      assertThat(querySellerTotal(client, 0, "min_snapshot=1").getField("staleness_ms").longValue())
          .isGreaterThanOrEqualTo(outageMillis - 20);
    }
    assertThat(lakeDirectory).as("a directory that a node created again").doesNotExist();
    return () -> Directories.moveDirectory(renamedDirectory, lakeDirectory);
  }
}
