package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static io.snaproll.api.postgres.SqlNode.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.common.Json;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors, EXPLAIN and settings, and postgres_fdw, which needs all three. */
class SqlCursorTest {
  @TempDir private static Path directory;
  @TempDir private static Path referenceDirectory;
  private static SqlNode node;
  private static ReferencePostgres postgres;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not on the PATH");
    node = new SqlNode(directory.resolve("lake"), 60_000, 1_000);
    postgres = new ReferencePostgres(referenceDirectory);
    try (Connection reference = postgres.connect("")) {
      ReferencePostgres.copyViews(node, reference);
    }
  }

  @AfterAll
  static void stopServers() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
      node.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT day, currency FROM revenue WHERE seller_id = 1 AND day < '2027-01-28' ORDER BY 1,"
            + " 2",
        "SELECT n, to_char(n, 'RN') FROM generate_series(1, 7) n ORDER BY 1",
        "SELECT day FROM revenue WHERE seller_id = 99 ORDER BY 1"
      })
  void movesAsInPostgres(String select) throws SQLException {
    List<String> directions =
        List.of(
            "",
            "NEXT",
            "PRIOR",
            "FIRST",
            "LAST",
            "ALL",
            "FORWARD",
            "BACKWARD",
            "FORWARD ALL",
            "BACKWARD ALL",
            "%d",
            "ABSOLUTE %d",
            "RELATIVE %d",
            "FORWARD %d",
            "BACKWARD %d");
    SplittableRandom random = new SplittableRandom(1);
    try (Connection actual = node.connect();
        Connection expected = postgres.connect("")) {
      for (Connection connection : List.of(actual, expected)) {
        query(connection, "DECLARE c SCROLL CURSOR WITH HOLD FOR " + select);
      }
      for (int i = 0; i < 1_000; i++) {
        String sql =
            (random.nextBoolean() ? "FETCH " : "MOVE ")
                + directions
                    .get(random.nextInt(directions.size()))
                    .replace("%d", Integer.toString(random.nextInt(-11, 12) / random.nextInt(1, 4)))
                + (random.nextBoolean() ? " FROM c" : " c");
        assertThat(runCommand(actual, sql))
            .as("%d: %s", i, sql)
            .isEqualTo(runCommand(expected, sql));
      }
    }
  }

  @Test
  void aCursorEndsWithItsTransactionUnlessItIsHeld() throws SQLException {
    try (Connection connection = node.connect()) {
      query(connection, "BEGIN");
      query(connection, "DECLARE brief CURSOR FOR SELECT 1");
      query(connection, "DECLARE held CURSOR WITH HOLD FOR VALUES (1), (2)");
      query(connection, "SAVEPOINT s");
      query(connection, "DECLARE undone CURSOR WITH HOLD FOR SELECT 1");
      assertRefused(connection, "DECLARE held CURSOR FOR SELECT 1", "42P03", "held");
      assertRefused(connection, "FETCH held", "25P02", "ROLLBACK");
      query(connection, "ROLLBACK TO s");
      assertThat(query(connection, "FETCH held")).containsExactly("1");
      query(connection, "COMMIT");
      assertRefused(connection, "FETCH brief", "34000", "WITH HOLD");
      assertRefused(connection, "FETCH undone", "34000", "undone");
      query(connection, "BEGIN; DECLARE aborted CURSOR WITH HOLD FOR SELECT 1; ROLLBACK");
      assertRefused(connection, "CLOSE aborted", "34000", "aborted");
      assertThat(query(connection, "FETCH held")).containsExactly("2");
      query(connection, "DISCARD ALL");
      assertRefused(connection, "FETCH held", "34000", "held");
    }
  }

  @Test
  void aHeldCursorKeepsItsSnapshot(@TempDir Path lakeDirectory) throws Exception {
    try (SqlNode other = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 10);
        Connection connection = other.connect()) {
      String select = "SELECT * FROM revenue ORDER BY 1, 2, 3";
      List<String> before = query(connection, select);
      query(connection, "DECLARE c CURSOR WITH HOLD FOR " + select);
      query(connection, "SET snaproll.min_snapshot = " + other.addSales(10));
      assertThat(query(connection, select)).isNotEqualTo(before);
      assertThat(query(connection, "FETCH ALL c")).isEqualTo(before);
    }
  }

  @Test
  void explainShowsThePlanAndWhatTheShardsRead() throws SQLException {
    try (Connection connection = node.connect()) {
      List<String> tile =
          query(connection, "EXPLAIN SELECT day FROM revenue WHERE seller_id = ? GROUP BY 1", 3);
      assertThat(tile.getFirst()).containsPattern("\\(cost=.* rows=\\d+ width=\\d+\\)");
      assertThat(tile).contains("Evaluation: tile");
      assertThat(tile.getLast()).startsWith("Shards: revenue?").contains("seller_id=3");
      assertThat(query(connection, "EXPLAIN ANALYZE SELECT md5(currency) FROM revenue LIMIT 5"))
          .contains("Evaluation: engine")
          .anyMatch(line -> line.contains("rows=5.00"));
      assertThat(
              Json.MAPPER
                  .readTree(
                      query(connection, "EXPLAIN (VERBOSE, FORMAT JSON) (TABLE revenue)")
                          .getFirst())
                  .at("/0/Plan/Node Type")
                  .asString())
          .isEqualTo("Foreign Scan");
      assertRefused(connection, "EXPLAIN (NONSENSE) SELECT 1", "42601", "nonsense");
      assertRefused(connection, "EXPLAIN ANALYZE DELETE FROM sales", "0A000", "EXPLAIN");
      assertRefused(
          connection, "EXPLAIN SELECT SUM(gross_cents) FROM revenue", "42803", "currency");
    }
  }

  @Test
  void storesSettingsThatCannotChangeAResult() throws SQLException {
    try (Connection connection = SqlNode.connect(node.port, "options=-c%20app.tenant=it's");
        Connection other = node.connect()) {
      query(
          connection,
          "SET work_mem = '1GB'; SET enable_seqscan TO off; SET search_path = app, public");
      query(connection, "BEGIN; SET LOCAL app.tenant = 'local'; SET app.user = 7; ROLLBACK");
      assertThat(query(connection, "SHOW work_mem")).containsExactly("1GB");
      assertThat(query(connection, "SHOW block_size")).containsExactly("8192");
      assertThat(query(connection, "SHOW ALL")).anyMatch(row -> row.startsWith("work_mem|1GB|"));
      String select =
          "SELECT current_setting('app.tenant', true), current_setting('app.user', true),"
              + " current_setting('Search_Path')";
      assertThat(query(connection, select)).containsExactly("it's|null|app, public");
      assertThat(query(other, select)).containsExactly("null|null|public");
      assertRefused(connection, "SET snaproll.snapshots = 1", "0A000", "snaproll.snapshots");
      assertRefused(connection, "SET search_path = information_schema", "22023", "search_path");
      assertRefused(connection, "SET transform_null_equals = on", "22023", "always off");
    }
  }

  @Test
  void postgresFdwImportsReadsAndWrites() throws Exception {
    try (Connection local = postgres.connect("");
        Connection direct = node.connect()) {
      query(
          direct,
          "CREATE TABLE notes (id INT PRIMARY KEY, v INT NOT NULL, note TEXT) WITH (version_column"
              + " = 'v');CREATE MATERIALIZED VIEW note_counts AS SELECT note, COUNT(*) AS n FROM"
              + " notes GROUP BY 1");
      query(
          local,
          """
          CREATE EXTENSION postgres_fdw; CREATE SCHEMA remote;
          CREATE SERVER lake FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '127.0.0.1', port '%d', fetch_size '37', batch_size '50');
          CREATE USER MAPPING FOR postgres SERVER lake;
          IMPORT FOREIGN SCHEMA public LIMIT TO (revenue, shipments, note_counts) FROM SERVER lake INTO remote;
          CREATE FOREIGN TABLE remote.notes (id int, v int, note text) SERVER lake OPTIONS (schema_name 'public');
          ANALYZE remote.revenue\
          """
              .formatted(node.port));
      for (String usesEstimates :
          List.of("ADD use_remote_estimate 'false'", "SET use_remote_estimate 'true'")) {
        query(local, "ALTER SERVER lake OPTIONS (" + usesEstimates + ")");
        for (String select :
            List.of(
                "SELECT * FROM %s.shipments",
                "SELECT COUNT(*) FROM %s.revenue",
                "SELECT currency, SUM(gross_cents) FROM %s.revenue WHERE day > '2027-01-27' GROUP"
                    + " BY 1",
                "SELECT * FROM %s.revenue ORDER BY refund_cents DESC, day, seller_id LIMIT 3",
                "SELECT r.day, s.size FROM %1$s.revenue r JOIN %1$s.shipments s USING (seller_id,"
                    + " currency) WHERE s.gift",
                "SELECT n, (SELECT MAX(day) FROM %s.revenue WHERE seller_id = n) FROM"
                    + " generate_series(4, 7) n")) {
          assertThat(query(local, select.formatted("remote")))
              .as(select.formatted("remote"))
              .containsExactlyInAnyOrderElementsOf(query(local, select.formatted("public")));
        }
      }
      query(
          local,
          "INSERT INTO remote.notes SELECT n, 1, 'n' || n % 2 FROM generate_series(1, 120) n");
      assertThat(query(local, "SELECT * FROM remote.note_counts ORDER BY 1"))
          .containsExactly("n0|60", "n1|60");
    }
  }

  private static Object runCommand(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      return statement.execute(sql)
          ? readRows(statement.getResultSet())
          : statement.getUpdateCount();
    }
  }
}
