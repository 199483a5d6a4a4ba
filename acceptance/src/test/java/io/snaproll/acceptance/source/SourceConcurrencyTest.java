package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.cli.ValueSearch;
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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Joins, daily tags and erasures while a PostgreSQL source writes. */
@Order(3)
final class SourceConcurrencyTest {
  private static final int ROW_COUNT = 150_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String TAG = "daily-2027-01-05";
  private static final String SCHEMA =
      """
      CREATE TABLE orders (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, amount BIGINT, email VARCHAR)
        WITH (version_column = 'version');
      CREATE TABLE items (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, amount BIGINT)
        WITH (version_column = 'version');
      CREATE TABLE rates (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, rate BIGINT)
        WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW inner_join AS
        SELECT o.amount AS order_amount, i.amount AS item_amount, COUNT(*) AS row_count
        FROM items i JOIN orders o ON o.id = i.id GROUP BY 1, 2;
      CREATE MATERIALIZED VIEW mixed_join AS
        SELECT r.rate, COUNT(*) AS row_count FROM orders o JOIN rates r ON r.id = o.amount GROUP BY 1;
      CREATE MATERIALIZED VIEW rate_counts AS SELECT rate, COUNT(*) AS row_count FROM rates GROUP BY 1;
      CREATE SOURCE shop FROM POSTGRES CONNECTION shop_db FOR TABLES (shop.orders, shop.items)
      """;

  @BeforeAll
  static void requirePostgres() {
    assumeTrue(SourceDatabase.isInstalled("postgres", " 18."), "PostgreSQL 18 is not on the PATH");
  }

  @Test
  void joinsAndDailyTagsShowAllOfALargeTransactionOrNothing() throws IOException {
    try (PostgresDatabase database = new PostgresDatabase();
        Cluster cluster =
            createBuilder("source-joins", database, ROW_COUNT)
                .setRetention(Duration.ofHours(1))
                .startCluster()) {
      ApiClient client = cluster.getClient(0);
      String rates = formatJson("{'id':1,'version':1,'rate':10}\n{'id':2,'version':1,'rate':20}");
      assertThat(cluster.getClient(2).postEvents("/v1/tables/rates/events", rates).status())
          .isEqualTo(200);
      waitForRows(client, "mixed_join", "[[10,%d]]".formatted(ROW_COUNT));
      long firstId = client.queryRollup("mixed_join").getSnapshotId();

      long eventCount = countEvents(client);
      database.executeSql(
          "BEGIN; UPDATE shop.orders SET amount = 2; UPDATE shop.items SET amount = 2; COMMIT");
      waitUntil("a part is written", () -> countEvents(client) > eventCount, TIMEOUT);
      Node owner = cluster.getNode(2);
      owner.killProcess();
      cluster.getNode(1).killProcess();
      client.sendWithRetries("PUT", "/v1/tags/" + TAG, "{}");
      cluster.getNode(1).startProcess();
      owner.startProcess();
      String newRows = "[[2,2,%d]]".formatted(ROW_COUNT);
      waitForRows(client, "inner_join", newRows);

      assertThat(listAnswers(client, "inner_join", firstId))
          .containsOnly("[[1,1,%d]]".formatted(ROW_COUNT), "", newRows);
      assertThat(listAnswers(client, "mixed_join", firstId))
          .containsOnly("[[10,%d]]".formatted(ROW_COUNT), "", "[[20,%d]]".formatted(ROW_COUNT));

      waitForRows(client, "inner_join?tag=" + TAG, newRows);
      assertThat(client.queryRollup("inner_join?format=csv&tag=" + TAG).toString())
          .contains("2,2," + ROW_COUNT);
      assertThat(querySql(client, "SELECT sum(row_count) OVER () FROM inner_join").getRows())
          .contains(Integer.toString(ROW_COUNT));
      // The ordinary table may have changed between the tag and its companion.
      assertProblem(client.queryRollup("mixed_join?tag=" + TAG), 404, "tag=" + TAG + ".shop");
      for (String views : List.of("inner_join, rate_counts", "rate_counts, inner_join")) {
        assertProblem(
            querySql(client, "SELECT rate, item_amount FROM " + views), 404, TAG + ".shop");
      }
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }

  @Test
  void erasureKeepsAValueThatTheDatabaseWritesWhileItRuns() throws IOException {
    try (PostgresDatabase database = new PostgresDatabase();
        Cluster cluster =
            createBuilder("source-erasure", database, 2)
                .setRetention(Duration.ofSeconds(3))
                .enableFrequentMaintenance()
                .startCluster()) {
      ApiClient client = cluster.getClient(0);
      waitForRows(client, "inner_join", "[[1,1,2]]");
      database.executeSql("UPDATE shop.orders SET email = NULL");
      String erasure = formatJson("{'table':'orders','columns':['email'],'keys':[['1'],['2']]}");
      waitUntil(
          "the erasure is accepted",
          () -> client.sendWithRetries("POST", "/v1/erasure", erasure).status() == 200);

      // Without a merge node, the erasure cannot leave its first phase.
      cluster.getNode(1).killProcess();
      long eventCount = countEvents(client);
      database.executeSql("UPDATE shop.orders SET email = 'later@example.org' WHERE id = 1");
      waitUntil("the value is committed", () -> countEvents(client) > eventCount);
      assertThat(fetchPhase(client)).isEqualTo("key_index");
      cluster.getNode(1).startProcess();
      waitUntil("the erasure is complete", () -> fetchPhase(client).equals("complete"), TIMEOUT);

      assertThat(client.getPath("/v1/tables/orders/rows?id=1").getRows())
          .contains("later@example.org");
      Launcher.Result result =
          Launcher.runCommand("verify", "--source", "shop", "--url", client.getUrl());
      assertThat(result.exitCode()).as("%s", result).isZero();
      assertThat(ValueSearch.listFilesWithText(cluster.getDirectory(), "earlier@example.org"))
          .isEmpty();
    }
  }

  private static Cluster.Builder createBuilder(String name, PostgresDatabase database, int rowCount)
      throws IOException {
    database.startPrimary();
    database.executeSql(
        """
        CREATE TABLE shop.orders (id bigint PRIMARY KEY, amount bigint, email text);
        CREATE TABLE shop.items (id bigint PRIMARY KEY, amount bigint);
        INSERT INTO shop.orders SELECT i, 1, 'earlier@example.org' FROM generate_series(1, %d) i;
        INSERT INTO shop.items SELECT id, 1 FROM shop.orders
        """
            .formatted(rowCount));
    Path connectionFile =
        Files.writeString(
            database.directory.resolve("shop_db.properties"),
            database.formatConnectionFile(database.getActivePort()));
    // A small heap makes the parts small.
    return Cluster.builder(name)
        .setSchema(Files.writeString(database.directory.resolve("schema.sql"), SCHEMA))
        .addIngestArguments("--connection", "shop_db=" + connectionFile)
        .addNode("serve", "-Xmx1g")
        .addNode("merge", "-Xmx1g")
        .addNode("ingest", "-Xmx256m");
  }

  private static List<String> listAnswers(ApiClient client, String viewName, long firstId) {
    List<String> answers = new ArrayList<>();
    long lastId = client.queryRollup(viewName).getSnapshotId();
    for (long snapshotId = firstId; snapshotId <= lastId; snapshotId++) {
      answers.add(readRows(client, viewName + "?snapshot=" + snapshotId));
    }
    return answers;
  }

  private static void waitForRows(ApiClient client, String query, String expected) {
    waitUntil(query + " has " + expected, () -> readRows(client, query).equals(expected), TIMEOUT);
  }

  /** Returns the empty text for a refusal. */
  private static String readRows(ApiClient client, String query) {
    Response response = client.sendJson("GET", "/v1/rollups/" + query, "", Waiting.DEFAULT_TIMEOUT);
    return response.status() == 200 ? response.getRows() : "";
  }

  private static Response querySql(ApiClient client, String sql) {
    return client.sendWithRetries(
        "POST", "/v1/sql", formatJson("{'tag':'%s','query':'%s'}", TAG, sql));
  }

  private static long countEvents(ApiClient client) {
    return readMetric(client, "snaproll_events_total");
  }

  private static String fetchPhase(ApiClient client) {
    return client.getPath("/v1/erasure").getField("phase").asString();
  }
}
