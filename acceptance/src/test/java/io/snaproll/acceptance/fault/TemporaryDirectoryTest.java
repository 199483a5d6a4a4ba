package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Native libraries are extracted to {@code java.io.tmpdir}. A missing one acts like a full one. */
class TemporaryDirectoryTest {
  private static final int ORDER_COUNT = 5_000;
  private static final String REVOCATION =
      formatJson("{'base_version':0,'ddl':'REVOKE SELECT ON seller_daily_revenue FROM seller'}");

  @Test
  void nodeCommitsWithoutItAndChangesTheSchemaOnceItIsBack(@TempDir Path parent)
      throws IOException {
    Path directory = Files.createDirectory(parent.resolve("tmp"));
    try (Cluster cluster =
        Cluster.builder("temporary-directory")
            .addNode(Cluster.ALL_ROLES, "-Djava.io.tmpdir=" + directory)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      Directories.deleteDirectory(directory);

      long snapshotId =
          commitOrders(
              client,
              IntStream.range(0, ORDER_COUNT)
                  .mapToObj(i -> formatOrder("o" + i, 1, 1, 1))
                  .toArray(String[]::new));
      assertTotal(
          querySellerTotal(client, 1, "min_snapshot=" + snapshotId), ORDER_COUNT, ORDER_COUNT);
      assertProblem(
          client.sendJson("POST", "/v1/schema", REVOCATION, Waiting.DEFAULT_TIMEOUT),
          503,
          "java.io.tmpdir");

      Files.createDirectory(directory);
      client.sendWithRetries("POST", "/v1/schema", REVOCATION).requireStatus(200);
    }
  }
}
