package io.snaproll.acceptance.limits;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Responses that exceed the caller's share of their memory pool arrive whole. */
@Order(3)
class LargeResponseTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW row_counts AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;";

  @TempDir private Path directory;
  @AutoClose private Cluster cluster;

  @Test
  void describesALargeSchemaToConcurrentClients() throws Exception {
    ApiClient client = startNode(formatTable("t", "c BIGINT") + VIEW_DDL);
    for (int version = 0; version < 3; version++) {
      String name = "table_with_a_long_name_" + version + "_%d";
      String ddl = repeatFormat(formatTable(name, repeatFormat("c%d DATE", 100, ",")), 700, "");
      String body = "{\"base_version\":%d,\"ddl\":\"%s\"}".formatted(version, ddl);
      client.sendJson("POST", "/v1/schema", body, TIMEOUT).requireStatus(200);
    }

    assertThat(getOnce("/v1/schema").getField("tables").size()).isEqualTo(2_101);
    assertThat(getOnce("/v1/tables/unknown").requireStatus(404).body().length()).isLessThan(16_384);
    Callable<Integer> getStatus = () -> getOnce("/v1/schema").status();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(Collections.nCopies(8, getStatus)))
          .map(Future::resultNow)
          .containsOnly(200);
    }
  }

  @Test
  void returnsARowWhoseJsonIsSixTimesItsSize() throws IOException {
    ApiClient client = startNode(formatTable("t", repeatFormat("c%d VARCHAR", 40, ",")) + VIEW_DDL);
    String value = "\"" + "\\u0001".repeat(60_000) + "\"";
    String event = "{\"id\":1,\"v\":1," + repeatFormat("\"c%d\":" + value, 40, ",") + "}";
    long snapshotId = client.postEvents("/v1/tables/t/events", event).getSnapshotId();

    String rows = getOnce("/v1/tables/t/rows?id=1&min_snapshot=" + snapshotId).getRows();

    assertThat(rows.replace(value, "x")).isEqualTo("[[1,1" + ",x".repeat(40) + "]]");
  }

  @Test
  void exportsOneKeyWithMoreTimesThanFitInMemory() throws IOException {
    int minuteCount = 130_000;
    int batchSize = 5_000;
    ApiClient client =
        startNode(
            formatTable("t", "s BIGINT, d TIMESTAMPTZ")
                + "CREATE MATERIALIZED VIEW by_minute AS SELECT s, date_trunc('minute', d) AS m, "
                + repeatFormat("SUM(v + %1$d) AS a%1$d", 100, ",")
                + " FROM t GROUP BY 1, 2");
    long snapshotId = 0;
    for (int start = 0; start < minuteCount; start += batchSize) {
      String events =
          IntStream.range(start, start + batchSize)
              .mapToObj(
                  id -> "{\"id\":%d,\"v\":0,\"s\":7,\"d\":\"%s\"}\n".formatted(id, toInstant(id)))
              .collect(joining());
      snapshotId = client.postEvents("/v1/tables/t/events", events).getSnapshotId();
    }
    client.queryRollup("by_minute?group_by=&min_snapshot=" + snapshotId).requireStatus(200);

    String sums = repeatFormat("%d", 100, ",");
    for (String groupBy : List.of("m", "s,m")) {
      Response export = getOnce("/v1/rollups/by_minute?format=csv&group_by=" + groupBy);
      List<String> lines = export.requireStatus(200).body().lines().skip(1).toList();
      assertThat(lines.size()).isEqualTo(minuteCount);
      for (int minute = 0; minute < minuteCount; minute++) {
        assertThat(lines.get(minute)).endsWith(toInstant(minute) + "," + sums);
      }
    }
  }

  private ApiClient startNode(String ddl) throws IOException {
    cluster =
        Cluster.builder("large-response")
            .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
            .addInitArguments("--shards", 4)
            .addJavaOptions(List.of("-Xmx256m"))
            .addNodes(1)
            .startCluster();
    return cluster.getClient(0);
  }

  private Response getOnce(String path) {
    return cluster.getClient(0).sendJson("GET", path, "", TIMEOUT);
  }

  private static Instant toInstant(int minute) {
    return Instant.ofEpochSecond(60L * minute);
  }

  private static String formatTable(String name, String columns) {
    return "CREATE TABLE %s (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, %s) WITH (version_column = 'v');"
        .formatted(name, columns);
  }

  private static String repeatFormat(String format, int count, String separator) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(separator));
  }
}
