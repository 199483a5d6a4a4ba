package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.snaproll.access.Caller;
import io.snaproll.access.Principal;
import io.snaproll.api.http.RawHttpClient;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The snapshots that a connection and a transaction read. */
class SqlSessionTest {
  private static final String COUNT_SQL =
      "SELECT snapshot_id(), SUM(sale_count) FROM revenue WHERE currency = 'USD'";

  @TempDir private Path directory;

  @Test
  void setSelectsASnapshotOrATagAndCarriesAToken() throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 50);
        Connection connection = node.connect()) {
      List<String> first = query(connection, COUNT_SQL);
      long firstId = getReportedSnapshotId(connection);
      assertThat(first.getFirst()).startsWith(firstId + "|");
      commit(node.getCluster(), new Command.CreateTag("close", firstId));
      long secondId = node.addSales(50);

      query(connection, "SET snaproll.min_snapshot = ?", secondId);
      assertThat(query(connection, COUNT_SQL)).isNotEqualTo(first);
      assertThat(getReportedSnapshotId(connection)).isGreaterThanOrEqualTo(secondId);
      for (String setting : List.of("snaproll.snapshot = " + firstId, "snaproll.tag TO 'close'")) {
        query(connection, "SET " + setting);
        assertThat(query(connection, COUNT_SQL)).isEqualTo(first);
        assertThat(query(connection, "SELECT snapshot_id()")).containsExactly("" + firstId);
      }
      query(connection, "DISCARD ALL");
      assertThat(Long.parseLong(query(connection, "SHOW snaproll.min_snapshot").getFirst()))
          .isGreaterThanOrEqualTo(secondId);

      query(connection, "SET snaproll.min_snapshot = 1000000");
      assertRefused(connection, COUNT_SQL, "55000", "min_snapshot=1000000");
      assertRefused(connection, "SELECT snapshot_id()", "55000", "min_snapshot=1000000");
      query(connection, "RESET snaproll.min_snapshot");
      query(connection, "SET snaproll.tag = missing");
      assertRefused(connection, COUNT_SQL, "42704", "tag=missing");
      try (Connection tagged = SqlNode.connect(node.port, "options=-c%20snaproll.tag=close")) {
        assertThat(query(tagged, COUNT_SQL)).isEqualTo(first);
      }
    }
  }

  @Test
  void aShortTransactionReadsOneSnapshotAndWritesNothing() throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 50);
        Connection connection = node.connect()) {
      connection.setAutoCommit(false);
      List<String> first = query(connection, COUNT_SQL);
      long firstId = getReportedSnapshotId(connection);
      long secondId = node.addSales(50);
      assertThat(query(connection, COUNT_SQL)).isEqualTo(first);
      assertRefused(connection, "SET snaproll.snapshot = 1", "25001", "snapshot " + firstId);
      assertRefused(connection, COUNT_SQL, "25P02", "ROLLBACK");
      connection.rollback();

      query(connection, "SET snaproll.min_snapshot = " + secondId);
      for (String set : List.of("SET LOCAL", "SET")) {
        query(connection, set + " snaproll.snapshot = " + firstId);
        assertThat(query(connection, COUNT_SQL)).isEqualTo(first);
        query(connection, set.equals("SET") ? "ROLLBACK" : "COMMIT");
        assertThat(query(connection, COUNT_SQL)).isNotEqualTo(first);
        connection.commit();
      }
      assertThat(node.getCluster().state().getLatest().id()).isEqualTo(secondId);
    }
  }

  @Test
  void aLongTransactionPinsItsSnapshotUntilItEnds() throws Exception {
    try (SqlNode node = new SqlNode(directory, 4_000, 50);
        Connection committed = node.connect()) {
      long snapshotId;
      try (Connection abandoned = node.connect()) {
        committed.setAutoCommit(false);
        abandoned.setAutoCommit(false);
        List<String> expected = query(committed, COUNT_SQL);
        snapshotId = getReportedSnapshotId(committed);
        query(abandoned, COUNT_SQL);
        node.addSales(50);
        waitUntil(
            () -> node.getCluster().state().getOldestRetainedSnapshotId() > snapshotId, TIMEOUT);
        assertThat(query(committed, COUNT_SQL)).isEqualTo(expected);
        assertThat(listPins(node)).hasSize(2);
        committed.commit();
        waitUntil(() -> listPins(node).size() == 1, TIMEOUT);
      }
      waitUntil(() -> listPins(node).isEmpty(), TIMEOUT);
      query(committed, "SET snaproll.snapshot = " + snapshotId);
      assertRefused(committed, COUNT_SQL, "72000", "expired");
    }
  }

  /** On a loaded machine, the snapshot may expire before the transaction has read or pinned it. */
  @Test
  void aTransactionAtAnExpiringSnapshotLeavesNoPin() throws Exception {
    try (SqlNode node = new SqlNode(directory, 4_000, 50);
        Connection connection = node.connect()) {
      query(connection, COUNT_SQL);
      long startId = node.addSales(1);
      commitUntilExpiry(node, startId);
      connection.setAutoCommit(false);
      for (int offset = 2; offset <= 6; offset += 2) {
        long snapshotId = node.getCluster().state().getOldestRetainedSnapshotId() + offset;
        while (node.getCluster().state().getLatest().id() < snapshotId) {
          node.addSales(1);
        }
        query(connection, "SET LOCAL snaproll.snapshot = " + snapshotId);
        try {
          query(connection, COUNT_SQL);
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("72000");
        }
        commitUntilExpiry(node, snapshotId);
        connection.rollback();
        assertThat(listPins(node)).filteredOn(pin -> pin.owner() == null).isEmpty();
      }
      waitUntil(() -> listPins(node).isEmpty(), TIMEOUT);
    }
  }

  /** On a loaded machine, the snapshot may expire before the tiles have read it. */
  @Test
  void tilesAtAnExpiringSnapshotDoNotFloodTheLog() throws Exception {
    try (SqlNode node = new SqlNode(directory, 4_000, 50);
        RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      String tiles = "SELECT snapshot_id(); COMMIT;".repeat(120);
      client.queryText(tiles);
      long snapshotId = node.addSales(1);
      node.addSales(1);
      client.queryText("SET snaproll.snapshot = " + snapshotId);
      waitUntil(
          () ->
              node.getCluster().log().isExpiringWithin(snapshotId, 3_000)
                  || node.getCluster().state().getOldestRetainedSnapshotId() > snapshotId,
          TIMEOUT);
      int initialCount = countProposals(node);
      Stopwatch stopwatch = Stopwatch.createStarted();

      for (int i = 0; i < 15; i++) {
        client.queryText(tiles);
      }
      node.addSales(1);

      // A second allows four early pins and two of the maintenance, each with its deletion.
      assertThat((long) countProposals(node) - initialCount)
          .isLessThan(12 * (stopwatch.elapsed().toSeconds() + 3));
    }
  }

  private static int countProposals(SqlNode node) {
    return node.getCluster().state().toManifest().appliedProposals().size();
  }

  @Test
  void aRefusedErasureNamesThePinsOfTransactions() throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 1);
        RawHttpClient client = new RawHttpClient(node.httpPort)) {
      Principal owner = Caller.LOCAL.getPrincipal();
      commit(node.getCluster(), new Command.CreatePin("sql-before", null, 600_000, owner));
      node.changeSchema("DROP MATERIALIZED VIEW shipments");
      node.addSales(1);
      commit(node.getCluster(), new Command.CreatePin("sql-after", null, 600_000, owner));

      client.send(
          RawHttpClient.formatPost(
              "/v1/erasure", "{\"table\":\"sales\",\"columns\":[\"note\"],\"keys\":[[\"0\"]]}"));
      assertThat(client.readResponse().body())
          .contains("view shipments reads it", "sql-before", "SQL transaction", "10 minutes")
          .doesNotContain("sql-after");
    }
  }

  @Test
  void aPreparedStatementFollowsTheSchema() throws Exception {
    try (SqlNode node = new SqlNode(directory, 600_000, 50);
        Connection connection = SqlNode.connect(node.port, "prepareThreshold=1")) {
      String countSql = "SELECT SUM(sale_count) FROM revenue GROUP BY currency ORDER BY 1";
      String columnsSql = "SELECT * FROM revenue";
      List<String> counts = query(connection, countSql);
      query(connection, columnsSql);
      changeSchema(node, 0, "DROP MATERIALIZED VIEW revenue");
      assertRefused(connection, countSql, "42P01", "the views are [shipments]");

      changeSchema(
          node,
          1,
          "CREATE MATERIALIZED VIEW revenue AS SELECT currency, COUNT(*) AS sale_count FROM sales"
              + " GROUP BY 1");
      waitUntil(() -> isReadable(node, "revenue"), TIMEOUT);
      assertThat(query(connection, countSql)).isEqualTo(counts);
      // Outside a transaction, the driver hides the refusal and prepares the statement again.
      connection.setAutoCommit(false);
      assertRefused(connection, columnsSql, "0A000", "prepare it again");
    }
  }

  private static void changeSchema(SqlNode node, int baseVersion, String ddl) throws IOException {
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      client.send(
          RawHttpClient.formatPost(
              "/v1/schema", "{\"base_version\":%d,\"ddl\":\"%s\"}".formatted(baseVersion, ddl)));
      RawHttpClient.Response response = client.readResponse();
      assertThat(response.status()).as(response.body()).isEqualTo(200);
    }
  }

  private static boolean isReadable(SqlNode node, String view) throws IOException {
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      client.send(RawHttpClient.formatGet("/v1/rollups/" + view));
      return client.readResponse().status() == 200;
    }
  }

  private static void commitUntilExpiry(SqlNode node, long snapshotId) throws Exception {
    while (node.getCluster().state().getOldestRetainedSnapshotId() <= snapshotId) {
      Thread.sleep(100);
      node.addSales(1);
    }
  }

  private static List<Hold> listPins(SqlNode node) {
    return node.getCluster().state().getRetention().pins();
  }

  private static long getReportedSnapshotId(Connection connection) throws SQLException {
    return Long.parseLong(
        connection.unwrap(PGConnection.class).getParameterStatus("snaproll.snapshot_id"));
  }
}
