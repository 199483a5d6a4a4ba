package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node starts with 224 MiB, although the manual requires 512. */
@Order(2)
class SmallestHeapTest {
  private static final int REQUEST_ROW_COUNT = 50_000;
  private static final int ROW_COUNT = 30_000_000;
  private static final String DDL =
      """
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, region VARCHAR,
        shop_id BIGINT, day DATE, cents BIGINT) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW daily AS
      SELECT region, shop_id, day, COUNT(*) AS n, SUM(cents) AS cents FROM sales GROUP BY 1, 2, 3;
      """;

  @Test
  void nodeLoadsAViewWhoseGroupsAreInOneShard(@TempDir Path directory) throws IOException {
    try (Cluster cluster =
        Cluster.builder("smallest-heap")
            .setSchema(Files.writeString(directory.resolve("schema.sql"), DDL))
            .addInitArguments("--shards", 64, "--buckets", 12)
            .addJavaOptions(List.of("-Xmx224m"))
            .addNodes(1)
            .startCluster()) {
      for (int firstId = 0; firstId < ROW_COUNT; firstId += REQUEST_ROW_COUNT) {
        String body =
            IntStream.range(firstId, firstId + REQUEST_ROW_COUNT)
                .mapToObj(
                    id ->
                        id
                            + ",1,eu,"
                            + id / 20
                            + ",2026-0"
                            + (1 + id % 4)
                            + "-1"
                            + id % 5
                            + ","
                            + id)
                .collect(joining("\n", "id,version,region,shop_id,day,cents\n", "\n"));
        Waiting.waitUntil("the rows are committed", () -> tryCommit(cluster, body));
      }
      long snapshotId =
          cluster.getClient(0).getPath("/v1/status").getField("committed_snapshot_id").longValue();
      long lastShopId = ROW_COUNT / 20L - 1;
      assertRows(
          cluster
              .getClient(0)
              .queryRollup(
                  "daily?group_by=region&region=eu&shop_id=%d&min_snapshot=%d"
                      .formatted(lastShopId, snapshotId)),
          "[['eu',20,%d]]".formatted(400 * lastShopId + 190));
      cluster.requireRunning();
    }
  }

  private static boolean tryCommit(Cluster cluster, String body) {
    cluster.requireRunning();
    return cluster
            .getClient(0)
            .sendRequest(
                "POST",
                "/v1/tables/sales/events",
                BodyPublishers.ofString(body),
                Map.of("Content-Type", "text/csv"),
                Waiting.DEFAULT_TIMEOUT)
            .status()
        == 200;
  }
}
