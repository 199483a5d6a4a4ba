package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * A copy and a transaction whose rows exceed the heap of the node that reads them. That node is
 * killed while it writes each. {@code -Dsource.rows} sets the size.
 */
@Order(1)
final class LargeSourceTest {
  private static final long ROW_COUNT = Long.getLong("source.rows", 400_000);
  private static final Duration TIMEOUT = Duration.ofSeconds(60 + ROW_COUNT / 5_000);
  private static final String PASSWORD = "correct-horse-battery";
  private static final String SCHEMA =
      """
      CREATE TABLE wide (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, amount BIGINT, note VARCHAR)
        WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW totals AS
        SELECT amount, COUNT(*) AS row_count FROM wide GROUP BY 1;
      CREATE SOURCE shop FROM POSTGRES CONNECTION shop_db FOR TABLES (shop.wide)
      """;

  @Test
  void noReadShowsAPartOfACopyOrTransaction() throws IOException {
    assumeTrue(SourceDatabase.isInstalled("postgres", " 18."), "PostgreSQL 18 is not on the PATH");
    try (PostgresDatabase database = new PostgresDatabase()) {
      database.startPrimary();
      database.executeSql(
          """
          CREATE TABLE shop.wide (id bigint PRIMARY KEY, amount bigint, note text);
          INSERT INTO shop.wide SELECT i, 1, repeat(md5(i::text), 32) FROM generate_series(1, %d) i
          """
              .formatted(ROW_COUNT));
      try (Cluster cluster =
          createBuilder(database).setSchema(writeSchema(database)).startCluster()) {
        ApiClient client = cluster.getClient(0);
        long copyPinId = interruptWrite(cluster, 0, 1);
        assertProblem(client.queryRollup("totals?snapshot=" + copyPinId), 404, "source shop");

        long eventCount = countEvents(client);
        database.executeSql("UPDATE shop.wide SET amount = 2");
        interruptWrite(cluster, eventCount, 2);

        assertThat(listTotals(client)).containsOnly(formatTotal(1), formatTotal(2));
        assertThat(runSuccessfully("verify", "--source", "shop", "--url", client.getUrl()))
            .contains("%,d rows equal".formatted(ROW_COUNT));
        assertThat(runSuccessfully("status", "--url", client.getUrl()))
            .contains("source shop: streaming on node-");
        assertThat(cluster.runVerify().exitCode()).isZero();
        assertProblem(
            cluster.getClient(1).postEvents("/v1/tables/wide/events", "{\"id\":1,\"version\":99}"),
            400,
            "follows source shop");
        ProcessBuilder search =
            new ProcessBuilder("grep", "-rl", PASSWORD, cluster.getDirectory().toString());
        assertThat(Launcher.runToCompletion(search).getOutput()).isEmpty();
      }
    }
  }

  private static Path writeSchema(SourceDatabase database) throws IOException {
    return Files.writeString(database.directory.resolve("schema.sql"), SCHEMA);
  }

  private static Cluster.Builder createBuilder(SourceDatabase database) throws IOException {
    Path connectionFile = database.directory.resolve("shop_db.properties");
    Files.writeString(
        connectionFile, database.formatConnectionFile(database.getActivePort()).strip() + PASSWORD);
    return Cluster.builder("large-source")
        .setRetention(Duration.ofHours(1))
        .addIngestArguments("--connection", "shop_db=" + connectionFile)
        .addNode("merge,serve", "-Xmx2g")
        .addNode("ingest", "-Xmx256m")
        .addNode("ingest", "-Xmx256m");
  }

  /**
   * Kills the owner once it has written a part, and waits until the other node has written all rows
   * with {@code amount}. Returns a snapshot in between, which it has pinned.
   */
  private static long interruptWrite(Cluster cluster, long earlierEventCount, int amount) {
    ApiClient client = cluster.getClient(0);
    long startMillis = getMonotonicMillis();
    waitFor(cluster, "a part is written", () -> countEvents(client) > earlierEventCount);
    long partMillis = getMonotonicMillis();
    String ownerId = client.getPath("/v1/sources").getField("sources").at("/0/node_id").asString();
    Node owner = cluster.getNode(ownerId.equals("node-1") ? 1 : 2);
    owner.killProcess();

    long pinnedId =
        client.sendWithRetries("POST", "/v1/pins", "{}").getField("snapshot_id").asLong();
    String rowPath = "/v1/tables/wide/rows?id=1&min_snapshot=" + pinnedId;
    assertProblem(client.sendJson("GET", rowPath, "", Waiting.DEFAULT_TIMEOUT), 503);
    assertProblem(sendQuery(client, "?min_snapshot=" + pinnedId), 503, "source shop");
    String sql = "{\"query\":\"SELECT sum(amount * row_count) OVER () FROM totals\"}";
    Response sqlResponse = client.sendJson("POST", "/v1/sql", sql, Waiting.DEFAULT_TIMEOUT);
    if (earlierEventCount == 0) {
      assertProblem(sendQuery(client, ""), 503, "source shop");
      assertProblem(sendQuery(client, "?format=csv"), 503, "source shop");
      assertProblem(sqlResponse, 503, "shop");
    } else {
      assertThat(sqlResponse.requireStatus(200).getRows()).contains(Long.toString(ROW_COUNT));
      assertAnswersFromLastTransaction(client, pinnedId, getMonotonicMillis() - partMillis);
    }

    owner.startProcess();
    waitFor(
        cluster,
        "all rows are visible",
        () -> {
          String total = readTotal(client, "");
          assertThat(total).isIn(formatTotal(amount), earlierEventCount == 0 ? "" : formatTotal(1));
          return total.equals(formatTotal(amount));
        });
    System.out.printf("%,d rows in %,d ms%n", ROW_COUNT, getMonotonicMillis() - startMillis);
    owner.waitUntilReady();
    return pinnedId;
  }

  private static void assertAnswersFromLastTransaction(
      ApiClient client, long partSnapshotId, long minStalenessMillis) {
    Response response = sendQuery(client, "").requireStatus(200);
    assertThat(response.getRows()).isEqualTo(formatTotal(1));
    assertThat(response.getSnapshotId()).isLessThan(partSnapshotId);
    assertThat(response.getField("staleness_ms").asLong())
        .isGreaterThanOrEqualTo(minStalenessMillis);
    assertThat(readTotal(client, "?min_snapshot=" + response.getSnapshotId()))
        .isEqualTo(formatTotal(1));
    assertThat(sendQuery(client, "?format=csv").requireStatus(200).body())
        .contains("1," + ROW_COUNT);
    assertProblem(sendQuery(client, "?max_staleness_ms=1"), 503, "source shop");
  }

  private static Response sendQuery(ApiClient client, String query) {
    return client.sendJson("GET", "/v1/rollups/totals" + query, "", Waiting.DEFAULT_TIMEOUT);
  }

  private static void waitFor(Cluster cluster, String description, BooleanSupplier condition) {
    waitUntil(
        description + "; " + cluster,
        () -> {
          cluster.requireRunning();
          return condition.getAsBoolean();
        },
        TIMEOUT);
  }

  /** Returns the answer at each snapshot that has one. */
  private static List<String> listTotals(ApiClient client) {
    List<String> totals = new ArrayList<>();
    long lastId = client.queryRollup("totals").getSnapshotId();
    for (long snapshotId = 0; snapshotId <= lastId; snapshotId++) {
      totals.add(readTotal(client, "?snapshot=" + snapshotId));
    }
    totals.removeIf(String::isEmpty);
    return totals;
  }

  private static String readTotal(ApiClient client, String query) {
    Response response = sendQuery(client, query);
    return response.status() == 200 ? response.getRows() : "";
  }

  private static String formatTotal(int amount) {
    return "[[%d,%d]]".formatted(amount, ROW_COUNT);
  }

  private static long countEvents(ApiClient client) {
    return readMetric(client, "snaproll_events_total");
  }

  private static String runSuccessfully(Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result.standardOutput();
  }
}
