package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.source.SourceDatabase.PRIMARY;
import static io.snaproll.acceptance.source.SourceDatabase.REPLICA;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.source.PostgresFixture.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the server's log and slots. Each test has a server and a node of its own. */
@Order(3)
@Execution(ExecutionMode.CONCURRENT)
final class PostgresHistoryTest {
  private static final String COLUMNS = "id BIGINT NOT NULL PRIMARY KEY, status VARCHAR";

  /** About 40 MB of WAL, of a table that no source maps. */
  private static final String WRITE_OTHER_WAL =
      """
      CREATE TABLE IF NOT EXISTS public.other (id bigint);
      INSERT INTO public.other SELECT generate_series(1, 600000)
      """;

  /** Limits the processes and ports of this class. */
  private static final Semaphore FIXTURE_PERMITS = new Semaphore(3);

  private PostgresFixture fixture;
  private PostgresDatabase database;
  private Table table;

  @BeforeEach
  void startSource() throws IOException {
    FIXTURE_PERMITS.acquireUninterruptibly();
    fixture = new PostgresFixture("postgres-history");
    database = fixture.database;
    table =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, status text DEFAULT 'open');
            INSERT INTO @ VALUES (0)
            """);
    table.createSource(COLUMNS);
  }

  @AfterEach
  void closeFixture() throws IOException {
    try {
      if (fixture != null) {
        fixture.close();
      }
    } finally {
      FIXTURE_PERMITS.release();
    }
  }

  /** With few new commits the log ends before the lake's position; with many it passes it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void stopsAfterPromotionOfStandbyThatLacksCommits(int newCommitCount) throws IOException {
    database.startStandby();
    database.waitUntilSlotsAreSynchronized("SELECT pg_logical_emit_message(true, 'test', '')");
    database.stopServer(REPLICA, "INT");
    insertRows(1, 50);
    table.waitUntilEqual();

    assertStopsAfterOutage(
        () -> {
          database.killServer(PRIMARY);
          database.restartServer(REPLICA);
          database.promoteStandby();
          insertRows(100, newCommitCount);
        },
        "lacks the lake's last commit");
  }

  @Test
  void stopsAfterPromotionOfStandbyWithoutTheSlot() throws IOException {
    assertStopsAfterOutage(
        () -> {
          database.startStandby("--sync_replication_slots=off");
          database.promoteStandby();
        },
        "sync_replication_slots");
  }

  /** The new transactions have the same sizes, and so may have the lost ones' LSNs and ids. */
  @Test
  void stopsAfterRestoreOnTheSameTimeline() throws IOException {
    database.createColdBackup();
    insertRows(10, 10);
    table.waitUntilEqual();
    assertStopsAfterOutage(
        () -> {
          database.restoreColdBackup();
          insertRows(100, 200);
        },
        "lacks the lake's last commit");
  }

  @Test
  void stopsAfterAnotherConsumerAdvancedTheSlot() throws IOException {
    assertStopsAfterOutage(
        () -> {
          insertRows(1, 1);
          database.executeSql(
              "SELECT pg_replication_slot_advance('%s', pg_current_wal_lsn())"
                  .formatted(table.fetchSlotName()));
        },
        "another consumer advanced");
  }

  @Test
  void stopsAfterTheSlotWasInvalidated() throws IOException {
    assertStopsAfterOutage(
        () -> {
          database.changeSetting("max_slot_wal_keep_size", "1MB");
          insertRows(1, 1);
          database.executeSql(WRITE_OTHER_WAL);
          database.executeSql("CHECKPOINT");
          database.changeSetting("max_slot_wal_keep_size", "-1");
        },
        "max_slot_wal_keep_size");
  }

  @Test
  void idleSourceReleasesWalAndLetsTheServerShutDown() {
    database.executeSql(WRITE_OTHER_WAL);
    String endLsn = database.executeSql("SELECT pg_current_wal_lsn()");
    waitUntil(
        "the slot has released the WAL",
        () -> {
          // The server does this itself every 15 s.
          database.executeSql("SELECT pg_log_standby_snapshot()");
          return database
              .executeSql("SELECT restart_lsn >= '%s' FROM pg_replication_slots".formatted(endLsn))
              .equals("t");
        });

    // SIGINT is the default of pg_ctl stop.
    database.stopServer(PRIMARY, "INT");
    database.restartServer(PRIMARY);
    insertRows(1, 1);
    table.waitUntilEqual();
  }

  /**
   * A commit that waits for a synchronous standby is in the log, but no other session sees it. The
   * log then lacks a later delete, while the catalog still shows the old publication.
   */
  @Test
  void waitsForDdlThatIsLoggedButNotVisible() {
    database.changeSetting("synchronous_standby_names", "absent");
    CompletableFuture<String> alter =
        CompletableFuture.supplyAsync(
            () ->
                table.executeSql(
                    "ALTER PUBLICATION %s SET (publish = 'insert')"
                        .formatted(table.fetchSlotName())));
    String waitingSql = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    waitUntil("the DDL waits for the standby", () -> !database.executeSql(waitingSql).isEmpty());
    table.executeSql("SET synchronous_commit = local; DELETE FROM @; INSERT INTO @ VALUES (1)");
    String statusSql = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT pg_xact_status%'";
    waitUntil("the node waits for the DDL", () -> !database.executeSql(statusSql).isEmpty());

    database.changeSetting("synchronous_standby_names", "");
    alter.join();
    table.assertStops("publication");
    assertThat(table.readLakeRows()).containsExactly("0,open");
  }

  @Test
  void verifyGivesUpAtLongTransactionWhileTheSourceContinues() throws SQLException {
    try (Connection _ = beginTransaction("SELECT pg_current_xact_id()")) {
      assertThat(fixture.cluster.getCluster().runVerify("--source", table.name).getOutput())
          .contains("running transaction");
      insertRows(1, 1);
      table.waitUntilEqual();
    }
  }

  @Test
  void refusesServerAndUserThatCannotGiveTheLog() {
    database.executeSql("ALTER ROLE snaproll NOREPLICATION");
    assertThat(fixture.cluster.runResync(table.name).getOutput())
        .contains("ALTER ROLE snaproll REPLICATION");
    database.executeSql("ALTER ROLE snaproll REPLICATION");
    database.executeSql("REVOKE CREATE ON DATABASE postgres FROM snaproll");
    assertThat(fixture.cluster.runResync(table.name).getOutput()).contains("GRANT CREATE");
    waitUntil("the stopped source has no slot", () -> table.fetchSlotName().isEmpty());
    database.executeSql("ALTER SYSTEM SET wal_level = replica");
    database.stopServer(PRIMARY, "INT");
    database.restartServer(PRIMARY);
    assertThat(fixture.cluster.runResync(table.name).getOutput()).contains("wal_level = logical");
  }

  /**
   * A new slot waits for two rounds of transactions. The DDL begins during the second, so it holds
   * its lock when the snapshot exists, and commits before the copy reads.
   */
  @Test
  void repeatsCopyWhenNameDenotesAnotherPartition() throws SQLException {
    Table rotated =
        fixture.createTable(
            """
            CREATE TABLE @ (id bigint PRIMARY KEY, status text) PARTITION BY LIST (id);
            CREATE TABLE @_current PARTITION OF @ FOR VALUES IN (1); INSERT INTO @ VALUES (1)
            """);
    try (Connection first = beginTransaction("SELECT pg_current_xact_id()")) {
      rotated.declareSource(COLUMNS, "");
      waitUntilBlockedBy(first);
      try (Connection second = beginTransaction("SELECT pg_current_xact_id()")) {
        first.commit();
        waitUntilBlockedBy(second);
        try (Connection ddl =
            beginTransaction(
                rotated.expandNames(
                    """
                    ALTER TABLE @_current RENAME TO earlier;
                    CREATE TABLE @_current PARTITION OF @ FOR VALUES IN (2)
                    """))) {
          second.commit();
          waitUntilBlockedBy(ddl);
          ddl.commit();
        }
      }
    }
    rotated.waitUntilEqual();
  }

  private Connection beginTransaction(String sql) throws SQLException {
    Connection connection = database.openConnection();
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
    return connection;
  }

  private void waitUntilBlockedBy(Connection connection) throws SQLException {
    String sql =
        "SELECT pid FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))"
            .formatted(fetchProcessId(connection));
    waitUntil("the node waits for a transaction", () -> !database.executeSql(sql).isEmpty());
  }

  private static int fetchProcessId(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT pg_backend_pid()")) {
      result.next();
      return result.getInt(1);
    }
  }

  private void insertRows(int firstId, int commitCount) {
    table.executeSql(
        "DO $$ BEGIN FOR id IN %d..%d LOOP INSERT INTO @ VALUES (id); COMMIT; END LOOP; END $$"
            .formatted(firstId, firstId + commitCount - 1));
  }

  private void assertStopsAfterOutage(Runnable fault, String expectedError) throws IOException {
    List<String> earlierRows = table.readLakeRows();
    DatabaseProxy proxy = fixture.cluster.getProxy();
    proxy.setBlocked(true);
    database.executeSql(
        "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE usename = 'snaproll'");
    fault.run();
    proxy.closeConnections();
    proxy.setBlocked(false);

    table.assertStops(expectedError);
    assertThat(table.readLakeRows()).isEqualTo(earlierRows);
    fixture.cluster.resync(table.name);
    insertRows(1000, 1);
    table.waitUntilEqual();
  }
}
