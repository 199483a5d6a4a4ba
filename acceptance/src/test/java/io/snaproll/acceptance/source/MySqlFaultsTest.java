package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.source.SourceCluster.formatTable;
import static io.snaproll.acceptance.source.SourceDatabase.PRIMARY;
import static io.snaproll.acceptance.source.SourceDatabase.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Faults by which a topic of MySQL's changes differs from its table without a trace. A source stays
 * equal, or stops at its earlier state. In SQL, {@code @} stands for the test's table.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Order(3)
final class MySqlFaultsTest {
  private static final String COLUMNS = "id BIGINT NOT NULL PRIMARY KEY, cents BIGINT";
  private static final String RANGES =
      "PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (2), PARTITION p1 VALUES LESS THAN"
          + " (9))";

  private MySqlDatabase database;
  private SourceCluster cluster;
  private int tableCount;
  private String name;

  @BeforeAll
  void startCluster() throws IOException {
    database = MySqlDatabase.createIfInstalled();
    database.startServers();
    cluster =
        new SourceCluster(
            database,
            Cluster.builder("mysql-faults")
                .addNode("merge,serve")
                .addNode("ingest", "-Xmx256m", "-Duser.timezone=America/New_York"));
  }

  @AfterEach
  void dropSource() {
    cluster.changeSchema("DROP SOURCE " + name).requireStatus(200);
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (SourceDatabase _ = database;
        SourceCluster _ = cluster) {
      // Either may be null if the start failed or was skipped.
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '^',
      textBlock =
          """
          XA PREPARE ~ XA START 'x'; INSERT INTO @ (id) VALUES (5); XA END 'x'; XA PREPARE 'x'; XA ROLLBACK 'x'
          partial JSON ~ SET binlog_row_value_options = PARTIAL_JSON; UPDATE @ SET cents = 5, note = JSON_SET(note, '$[0]', 2)
          TRUNCATE PARTITION ~ ALTER TABLE @ TRUNCATE PARTITION p0
          dropped_partitions ~ ALTER TABLE @ DROP PARTITION p0
          RENAME TABLE ~ CREATE TABLE @_new LIKE @; RENAME TABLE @ TO @_old, @_new TO @
          binlog_format=ROW ~ SET binlog_format = STATEMENT; DELETE FROM @ WHERE id = 1
          """)
  void stopsAtEarlierStateUntilResync(String expectedCause, String sql) {
    followTable(RANGES, "");
    Optional<List<String>> earlierRows = cluster.readRows(name);
    executeSql(sql + "; INSERT INTO @ (id, cents) VALUES (8, 80)");
    assertThat(cluster.waitUntilStopped(name)).contains(expectedCause);
    assertThat(cluster.readRows(name)).isEqualTo(earlierRows);
    cluster.resync(name);
    executeSql("UPDATE @ SET cents = 81 WHERE id = 8");
    waitUntilEqual();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      value = {"keep ~ 1,10 2,20 10,100", "resync ~ 2,20 10,100"})
  void followsPartitionsByPolicy(String policy, String expectedRows) {
    followTable(RANGES, " WITH (dropped_partitions = '%s')".formatted(policy));
    executeSql(
        """
        ALTER TABLE @ ADD PARTITION (PARTITION p2 VALUES LESS THAN (20));
        ALTER TABLE @ DROP PARTITION p0; INSERT INTO @ (id, cents) VALUES (10, 100)\
        """);
    waitForRows(expectedRows.split(" ", -1));
  }

  @Test
  void followsWidenedKeyWithoutOperator() {
    followTable(RANGES, "");
    executeSql(
        "ALTER TABLE @ MODIFY id BIGINT; UPDATE @ SET cents = 300; INSERT INTO @ (id, cents) VALUES"
            + " (8, 80)");
    waitUntilEqual();
    executeSql("UPDATE @ SET cents = 81 WHERE id = 8");
    waitUntilEqual();
  }

  @Test
  void keepsLocalTimesAndStopsAtZeroDate() {
    createTable("(id INT PRIMARY KEY, placed_at DATETIME NOT NULL)");
    // The node's time zone skips this hour.
    executeSql("INSERT INTO @ VALUES (1, '2027-03-14 02:30')");
    cluster.createSource(name, "id BIGINT NOT NULL PRIMARY KEY, placed_at TIMESTAMPTZ NOT NULL");
    executeSql("INSERT INTO @ VALUES (2, '2027-03-14 02:30')");
    waitForRows("1,2027-03-14T02:30:00Z", "2,2027-03-14T02:30:00Z");
    executeSql("SET sql_mode = ''; INSERT INTO @ VALUES (3, '0000-00-00')");
    assertThat(cluster.waitUntilStopped(name)).contains("placed_at", "0000-00-00");
    assertThat(cluster.readRows(name).orElseThrow()).hasSize(2);
  }

  @Test
  void fillsColumnsThatEitherSideAddsFirst() {
    followTable("", "");
    executeSql("ALTER TABLE @ ADD a INT NOT NULL DEFAULT 5");
    String view =
        "CREATE MATERIALIZED VIEW %1$s_added_rows AS SELECT id, a, b, c, COUNT(*) AS row_count FROM"
            + " %1$s GROUP BY id, a, b, c";
    cluster
        .changeSchema(
            ("ALTER TABLE %1$s ADD COLUMN a BIGINT; ALTER TABLE %1$s ADD COLUMN b BIGINT;"
                    + " ALTER TABLE %1$s ADD COLUMN c BIGINT; "
                    + view)
                .formatted(name))
        .requireStatus(200);
    waitForAddedColumns("a, NULL, NULL");
    executeSql("ALTER TABLE @ ADD b INT; UPDATE @ SET b = 6 WHERE id = 1");
    waitForAddedColumns("a, b, NULL");
    executeSql("ALTER TABLE @ ADD c INT DEFAULT 7 FIRST");
    waitForAddedColumns("a, b, c");
  }

  @Test
  void verifyFindsWriteThatWasNotLogged() {
    followTable("", "");
    assertThat(cluster.getCluster().runVerify("--source", name).exitCode()).isZero();
    executeSql("SET sql_log_bin = 0; UPDATE @ SET cents = 0 WHERE id = 2");
    Launcher.Result result = cluster.getCluster().runVerify("--source", name);
    assertThat(result.exitCode()).as("%s", result).isOne();
    assertThat(result.getOutput()).contains("differs in cents");
    cluster.resync(name);
    waitUntilEqual();
  }

  /** Each event repeats the ignored column, so the transaction has 400 MB before compression. */
  @ParameterizedTest
  @CsvSource({"OFF", "ON"})
  void followsTransactionLargerThanHeap(String compression) {
    createTable("(%s, data BLOB)".formatted(COLUMNS));
    executeSql(
        """
        INSERT INTO @ WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
          SELECT i, 0, REPEAT('x', 4000) FROM n\
        """);
    cluster.createSource(name, COLUMNS);
    executeSql(
        "SET binlog_transaction_compression = %s; BEGIN; %s COMMIT"
            .formatted(compression, "UPDATE @ SET cents = cents + 1;".repeat(100)));
    waitUntilEqual();
  }

  /** It runs last, because the primary does not return. */
  @Test
  @Order(Integer.MAX_VALUE)
  void stopsAtPromotedReplicaThatLacksCommitsAndFollowsItsCascades() {
    followTable("", "");
    executeSql(
        """
        CREATE TABLE @_prices (cents INT PRIMARY KEY); INSERT INTO @_prices VALUES (10), (20);
        ALTER TABLE @ ADD FOREIGN KEY (cents) REFERENCES @_prices (cents) ON DELETE CASCADE;
        DELETE FROM @_prices WHERE cents = 10\
        """);
    waitForRows("2,20");
    String gtids = database.executeSql(PRIMARY, "SELECT @@gtid_executed");
    assertThat(
            database.executeSql(
                REPLICA, "SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 180)".formatted(gtids)))
        .isEqualTo("0");
    database.executeSql(REPLICA, "STOP REPLICA");
    executeSql("INSERT INTO @ (id, cents) VALUES (3, 20)");
    waitForRows("2,20", "3,20");

    database.killPrimary();
    executeSql("INSERT INTO @ (id) VALUES (4)");
    assertThat(cluster.waitUntilStopped(name)).contains("promoted without them");
    assertThat(cluster.readRows(name)).contains(List.of("2,20", "3,20"));
    cluster.resync(name);
    executeSql("DELETE FROM @_prices");
    waitForRows("4,null");
  }

  private void createTable(String definition) {
    name = "t" + ++tableCount;
    executeSql("CREATE TABLE @ " + definition);
  }

  private void followTable(String tableOptions, String sourceOptions) {
    createTable("(id INT PRIMARY KEY, cents INT, note JSON) " + tableOptions);
    executeSql("INSERT INTO @ VALUES (1, 10, JSON_ARRAY(1, REPEAT('x', 99))), (2, 20, NULL)");
    cluster
        .changeSchema(formatTable(name, COLUMNS) + cluster.formatSource(name, name) + sourceOptions)
        .requireStatus(200);
    waitUntilEqual();
  }

  private void executeSql(String sql) {
    database.executeSql(sql.replace("@", "shop." + name));
  }

  private void waitUntilEqual() {
    cluster.waitUntilEqual(name, "SELECT id, cents FROM shop." + name);
  }

  private void waitForRows(String... rows) {
    Optional<List<String>> expected = Optional.of(List.of(rows).stream().sorted().toList());
    cluster.waitUnlessStopped(name, () -> cluster.readRows(name), () -> expected);
  }

  private void waitForAddedColumns(String expressions) {
    List<String> expected =
        database.queryRows("SELECT id, %s FROM shop.%s".formatted(expressions, name));
    cluster.waitUnlessStopped(
        name, () -> cluster.readRows(name + "_added"), () -> Optional.of(expected));
  }
}
