package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.formatSlowQuery;
import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.api.http.RawHttpClient;
import io.snaproll.common.Json;
import io.snaproll.lake.Command;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A session reads the snapshot and the schema that its settings name, and knows their age. */
class SqlTransactionTest {
  private static final String SNAPSHOT_SQL = "SELECT snapshot_id()";
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW totals AS SELECT version, %s FROM sales GROUP BY 1";

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  private static long taggedId;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 600_000, 10);
    taggedId = node.addSales(1);
    commit(node.getCluster(), new Command.CreateTag("close", taggedId));
    node.addSales(1);
  }

  @Test
  void resetReturnsToTheValueOfTheConnectionString() throws Exception {
    try (Connection connection =
        SqlNode.connect(
            node.port, "options=-c%20snaproll.tag=close%20-c%20statement_timeout=90s")) {
      for (String reset :
          List.of("RESET snaproll.tag", "RESET snaproll.snapshot", "SET snaproll.tag = DEFAULT")) {
        query(connection, "SET snaproll.snapshot = 1");
        query(connection, reset);
        assertThat(query(connection, SNAPSHOT_SQL)).containsExactly("" + taggedId);
      }
      query(connection, "RESET statement_timeout");
      assertThat(query(connection, "SHOW statement_timeout")).containsExactly("90s");
    }
  }

  @Test
  void rollbackToCannotSelectAnotherSnapshotAfterASelect() throws Exception {
    try (Connection connection = node.connect()) {
      for (String sql :
          List.of(
              "BEGIN", "SAVEPOINT a", "SET snaproll.tag = 'close'", "SAVEPOINT b", SNAPSHOT_SQL)) {
        query(connection, sql);
      }
      assertRefused(connection, "ROLLBACK TO a", "25001", "snapshot " + taggedId);
      query(connection, "ROLLBACK TO b");
      assertThat(query(connection, SNAPSHOT_SQL)).containsExactly("" + taggedId);
    }
  }

  @Test
  void onlyASettingThatSelectsASnapshotChangesThatOfAPipeline() throws Exception {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      sendStatement(client, SNAPSHOT_SQL);
      client.send('H');
      client.skipUntil('C');
      long newestId = node.addSales(1);
      sendStatement(client, "SET snaproll.max_staleness_ms = 600000");
      sendStatement(client, "SET snaproll.min_snapshot = 1");
      sendStatement(client, "RESET ALL");
      sendStatement(client, SNAPSHOT_SQL);
      client.send('S');
      assertThat(Long.parseLong(client.readText().getFirst())).isLessThan(newestId);
    }
  }

  @Test
  void eachSelectOfATransactionChecksItsStaleness() throws Exception {
    try (Connection connection =
        SqlNode.connect(node.port, "options=-c%20snaproll.max_staleness_ms=3000")) {
      connection.setAutoCommit(false);
      long snapshotId = Long.parseLong(query(connection, SNAPSHOT_SQL).getFirst());
      node.addSales(1);
      waitUntil(() -> node.getCluster().log().getStalenessMillis(snapshotId) > 3_000, TIMEOUT);
      assertRefused(connection, SNAPSHOT_SQL, "55000", "max_staleness_ms=3000");
    }
  }

  @Test
  void stalenessIncludesTheTimeOfTheEvaluation() throws Exception {
    long snapshotId = node.addSales(1);
    node.addSales(1);
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      String sql = formatSlowQuery(2);
      var response = postSql(client, Map.of("query", sql, "snapshot", snapshotId));
      long stalenessMillis = node.getCluster().log().getStalenessMillis(snapshotId);
      assertThat(Json.MAPPER.readTree(response.body()).required("staleness_ms").asLong())
          .isBetween(stalenessMillis - 1_900, stalenessMillis);

      long limitMillis = node.getCluster().log().getStalenessMillis(snapshotId) + 1_900;
      response =
          postSql(
              client,
              Map.of("query", sql, "snapshot", snapshotId, "max_staleness_ms", limitMillis));
      assertThat(response.status()).as(response.body()).isEqualTo(503);
    }
  }

  @Test
  void aTransactionPinsItsSnapshotDuringItsFirstSelect() throws Exception {
    try (SqlNode other = new SqlNode(directory.resolve("short"), 8_000, 1);
        RawPostgresClient client = RawPostgresClient.logIn(other.port)) {
      client.send('Q', "BEGIN; " + formatSlowQuery(110));
      waitUntil(() -> !other.getCluster().state().getRetention().pins().isEmpty(), TIMEOUT);
    }
  }

  @Test
  void eachStatementIsDescribedForTheSchemaThatItReads() throws Exception {
    String select = "SELECT * FROM totals WHERE one > 0";
    node.changeSchema(VIEW_DDL.formatted("SUM(version) AS one, SUM(version * 0) AS zero"));
    try (RawPostgresClient transaction = RawPostgresClient.logIn(node.port);
        RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      long snapshotId = node.addSales(1);
      snapshotId =
          Long.parseLong(
              transaction
                  .queryText(
                      "SET snaproll.min_snapshot = %d; BEGIN; %s"
                          .formatted(snapshotId, SNAPSHOT_SQL))
                  .getLast());
      commit(node.getCluster(), new Command.CreateTag("before", snapshotId));
      node.changeSchema(
          "DROP MATERIALIZED VIEW totals;"
              + VIEW_DDL.formatted("SUM(version * 0) AS zero, SUM(version) AS one"));
      int count = node.getSales().size();
      List<String> before = List.of("version:20|one:1700|zero:1700", "1|" + count + "|0");
      List<String> after = List.of("version:20|zero:1700|one:1700", "1|0|" + count);
      assertThat(transaction.queryText(select)).isEqualTo(before);

      // No checkpoint had the tag's view when it was dropped, so the node rebuilds it.
      String probe = "BEGIN; SET LOCAL snaproll.tag = 'before'; SELECT COUNT(*) FROM totals";
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (client.queryText(probe).getLast().startsWith("ERROR 55000")
          && System.nanoTime() < deadlineNanos) {
        client.queryText("ROLLBACK");
      }
      client.queryText("ROLLBACK");

      assertThat(transaction.queryText(select)).isEqualTo(before);
      assertThat(
              client.queryText(
                  "BEGIN; SET LOCAL snaproll.tag = 'before'; %s; COMMIT; %s"
                      .formatted(select, select)))
          .startsWith(before.toArray(String[]::new))
          .endsWith(after.toArray(String[]::new));

      client.queryText("BEGIN");
      client.sendParse("", select);
      client.sendBind("p", "");
      sendStatement(client, "SET snaproll.tag = 'before'");
      client.send('E', "p", 0);
      assertThat(client.sync()).isEqualTo("1 2 1 2 C E0A000 Z");

      assertThat(
              client.queryText("ROLLBACK; SET snaproll.tag = 'close'; SELECT missing").getFirst())
          .contains("42703");
      assertThat(
              client
                  .queryText("SET snaproll.snapshot = %d; %s".formatted(taggedId + 2, select))
                  .getFirst())
          .contains("42P01");
    }
  }

  private static void sendStatement(RawPostgresClient client, String sql) throws Exception {
    client.sendParse("", sql);
    client.sendBind("", "");
    client.send('E', "", 0);
  }

  private static RawHttpClient.Response postSql(RawHttpClient client, Map<String, Object> body)
      throws Exception {
    client.send(RawHttpClient.formatPost("/v1/sql", Json.MAPPER.writeValueAsString(body)));
    return client.readResponse();
  }
}
