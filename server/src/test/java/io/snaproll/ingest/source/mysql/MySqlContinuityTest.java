package io.snaproll.ingest.source.mysql;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy is at exactly its position, and a stream continues only on the same history. */
final class MySqlContinuityTest extends SharedServerTest {
  private static final String UPDATE = "UPDATE orders SET cents = cents + 1";

  @ParameterizedTest
  @CsvSource({"BIGINT, BIGINT", "VARCHAR(20) CHARSET latin1, VARCHAR", "VARBINARY(20), VARCHAR"})
  void copiesRangesAtExactPositionUnderWrites(String sourceType, String lakeType) throws Exception {
    server.executeSql(
        """
        CREATE TABLE t (id %s PRIMARY KEY, cents BIGINT);
        INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 399)
          SELECT a.i * 400 + b.i, 0 FROM n a, n b;
        ANALYZE TABLE t\
        """
            .formatted(sourceType));
    Follower follower =
        new Follower(server, "t", "id %s NOT NULL PRIMARY KEY, cents BIGINT".formatted(lakeType));
    try (SourceConnector connector = follower.createConnector()) {
      assertThat(connector.openSnapshot(1).listTasks()).hasSizeGreaterThan(1);
    }
    List<Future<?>> writers = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 4; i++) {
        int writerIndex = i;
        writers.add(executor.submit(() -> runTransfers(writerIndex, executor)));
      }
      try {
        for (int i = 0; i < 2; i++) {
          assertThat(sumCents(follower.copyTable().listRows())).isZero();
          assertThat(sumCents(follower.assertStreamEqualsCopy())).isZero();
        }
      } finally {
        executor.shutdown();
      }
    }
    for (Future<?> writer : writers) {
      assertThat((int) writer.get()).isPositive();
    }
  }

  @Test
  void continuesIfOnlyReadFilesArePurged() throws Exception {
    Follower follower = followOrders("");
    String copyPosition = follower.position;
    server.executeSql("FLUSH BINARY LOGS");
    follower.streamUntil(position -> !position.equals(copyPosition));
    purgeOldFiles(server);
    server.restartServer();
    server.executeSql(UPDATE);
    assertThat(follower.assertStreamEqualsCopy()).contains("1|11");

    server.executeSql("FLUSH BINARY LOGS");
    purgeOldFiles(server);
    follower.copyTable();
    server.executeSql(UPDATE);
    assertThat(follower.assertStreamEqualsCopy()).contains("1|12");
  }

  /** The kill loses the redo log's buffer, which the server would write only after 1,000 s. */
  @Test
  void copiesAgainAfterCrashWithSettingThatWasRelaxedMeanwhile() throws Exception {
    server.restartServer("--innodb-flush-log-at-trx-commit=1", "--sync-binlog=1");
    Follower follower = followOrders("");
    server.executeSql(
        "SET GLOBAL innodb_flush_log_at_timeout = 1000, GLOBAL innodb_flush_log_at_trx_commit = 0,"
            + " GLOBAL innodb_log_writer_threads = OFF; "
            + UPDATE);
    server.close();
    server.startServer("--innodb-flush-log-at-trx-commit=1", "--sync-binlog=1");
    server.restartServer();

    assertThatThrownBy(follower::assertStreamEqualsCopy)
        .isInstanceOf(CopyRequiredException.class)
        .hasMessageContaining("crash");
    follower.copyTable();
    server.executeSql(UPDATE);
    assertThat(follower.assertStreamEqualsCopy())
        .isEqualTo(server.queryRows("SELECT id, cents FROM shop.orders"));
  }

  @Test
  void continuesThroughRotationsAndCleanRestarts() throws Exception {
    Follower follower = followOrders("");
    server.executeSql(UPDATE + "; FLUSH BINARY LOGS; SET GLOBAL binlog_checksum = NONE");
    server.restartServer();
    server.executeSql(UPDATE);
    server.restartServer();
    assertThat(follower.assertStreamEqualsCopy()).contains("1|12");
  }

  @Test
  void stopsIfUnreadTransactionIsPurged() throws Exception {
    Follower follower = followOrders("");
    server.executeSql(UPDATE + "; FLUSH BINARY LOGS");
    purgeOldFiles(server);
    follower.assertStreamStops("before they were read");
  }

  @Test
  void stopsAfterRestoreThatReusesGtids(@TempDir Path directory) throws Exception {
    Follower follower = followOrders("");
    Path backup = directory.resolve("backup");
    replaceDirectory(server.getDataDirectory(), backup);
    server.executeSql(UPDATE);
    follower.catchUp();
    replaceDirectory(backup, server.getDataDirectory());
    follower.assertStreamStops("lacks transactions");
    server.executeSql("DELETE FROM orders WHERE id = 1");
    follower.assertStreamStops("the lake has one of that GTID");
    server.executeSql("FLUSH BINARY LOGS");
    purgeOldFiles(server);
    follower.assertStreamStops("may have been restored");
    assertThat(follower.copyTable().assertStreamEqualsCopy()).containsExactly("2|20", "3|30");
  }

  @Test
  void identifiesHistoryByLastTransactionBelowHighestGtid() throws Exception {
    String explicitGtid = "SET gtid_next = CONCAT(@@server_uuid, ':1000'); BEGIN; COMMIT";
    server.executeSql("RESET BINARY LOGS AND GTIDS; " + explicitGtid);
    Follower follower = followOrders("");
    // The transaction with the highest GTID is not the last, so a restore may keep it.
    assertThat(MySqlPosition.parsePosition(follower.position).lastGtid()).endsWith(":2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtTransactionWithoutGtid(boolean isLastTransactionPurged) throws Exception {
    Follower follower = followOrders("");
    if (isLastTransactionPurged) {
      server.executeSql("FLUSH BINARY LOGS");
      purgeOldFiles(server);
      follower.copyTable();
    }
    server.executeSql(
        """
        SET GLOBAL gtid_mode = ON_PERMISSIVE; SET GLOBAL gtid_mode = OFF_PERMISSIVE; %s;
        SET GLOBAL gtid_mode = ON_PERMISSIVE; SET GLOBAL gtid_mode = ON\
        """
            .formatted(UPDATE));
    follower.assertStreamStops("without a GTID");
    follower.copyTable();
    server.executeSql(UPDATE);
    assertThat(follower.assertStreamEqualsCopy()).contains("1|12");
  }

  @Test
  void stopsAfterResetDuringDump() throws Exception {
    server.executeSql("RESET BINARY LOGS AND GTIDS");
    Follower follower = followOrders("");
    try (SourceConnector connector = follower.createConnector();
        ChangeStream stream = connector.openStream(1, follower.position)) {
      server.executeSql(UPDATE);
      waitUntil(() -> stream.readTransaction(follower, 100), Duration.ofSeconds(30));
      follower.position = stream.checkPosition();
      server.executeSql("RESET BINARY LOGS AND GTIDS" + ("; " + UPDATE).repeat(20));
      assertThatThrownBy(
              () -> waitUntil(() -> stream.readTransaction(follower, 100), Duration.ofSeconds(30)))
          .isInstanceOfAny(IOException.class, SourceStoppedException.class);
    }
    follower.assertStreamStops("restored from a backup or reset");
  }

  @Test
  void measuresLagAndUnreadLog() throws Exception {
    Follower follower = followOrders("");
    server.executeSql(UPDATE + "; DO SLEEP(0.3); " + UPDATE);
    try (SourceConnector connector = follower.createConnector();
        ChangeStream stream = connector.openStream(1, follower.position)) {
      waitUntil(() -> stream.readTransaction(follower, 100), Duration.ofSeconds(30));
      ChangeStream.Lag lag = stream.measureLag();
      assertThat(lag.lagMillis()).isBetween(200L, 60_000L);
      assertThat(lag.retainedLogBytes()).isBetween(200L, 1_000L);
      waitUntil(
          () ->
              !stream.readTransaction(follower, 100)
                  && stream.measureLag().equals(new ChangeStream.Lag(0, 0)),
          Duration.ofSeconds(30));
    }
  }

  @Test
  void failsOverOnlyToReplicaWithSameHistory(@TempDir Path directory) throws Exception {
    try (MySqlServer primary = new MySqlServer(directory.resolve("primary"));
        MySqlServer replica = new MySqlServer(directory.resolve("replica"))) {
      startReplica(primary, replica);
      replica.executeSql("STOP REPLICA; ANALYZE TABLE orders; SET GLOBAL read_only = ON");
      primary.executeSql(UPDATE);
      Follower follower = new Follower(primary, "orders", COLUMNS).copyTable();
      Follower lateFollower = new Follower(primary, "orders", COLUMNS).copyTable();

      follower.connection = replica.createSettings("");
      assertThatThrownBy(follower::catchUp)
          .isInstanceOf(IOException.class)
          .hasMessageContaining("waiting");
      replica.executeSql("SET GLOBAL read_only = OFF");
      follower.assertStreamStops("promoted without them");
      replica.executeSql("START REPLICA");
      waitForReplica(primary, replica);
      replica.executeSql("INSERT INTO orders VALUES (2, 20)");
      assertThat(follower.assertStreamEqualsCopy()).containsExactly("1|11", "2|20");

      primary.executeSql(
          """
          CREATE TABLE items (%s, FOREIGN KEY (cents) REFERENCES orders (id) ON DELETE CASCADE);
          INSERT INTO orders VALUES (7, 70), (8, 80); INSERT INTO items VALUES (1, 7), (2, 8)\
          """
              .formatted(COLUMNS));
      Follower cascadeFollower = new Follower(primary, "items", COLUMNS).copyTable();
      primary.executeSql("DELETE FROM orders WHERE id = 7");
      waitForReplica(primary, replica);
      cascadeFollower.connection = replica.createSettings("");
      assertThat(cascadeFollower.assertStreamEqualsCopy()).containsExactly("2|8");

      // The replica's own write precedes this one in its log, but would follow it in the lake.
      primary.executeSql(UPDATE);
      lateFollower.catchUp();
      waitForReplica(primary, replica);
      lateFollower.connection = replica.createSettings("");
      lateFollower.assertStreamStops("write to a replica");
    }
  }

  /** A replica that has crashed may have a GTID without its rows. */
  @Test
  void copiesAgainAfterFailoverToReplicaThatHasCrashed(@TempDir Path directory) throws Exception {
    try (MySqlServer primary = new MySqlServer(directory.resolve("primary"));
        MySqlServer replica = new MySqlServer(directory.resolve("replica"))) {
      replica.close();
      replica.startServer();
      startReplica(primary, replica);
      Follower follower = new Follower(primary, "orders", COLUMNS).copyTable();
      follower.connection = replica.createSettings("");
      assertThatThrownBy(follower::catchUp).isInstanceOf(CopyRequiredException.class);
      assertThat(follower.copyTable().assertStreamEqualsCopy()).containsExactly("1|10");
    }
  }

  /** Also creates {@code orders} with one row, and waits until the replica has it. */
  private static void startReplica(MySqlServer primary, MySqlServer replica) throws IOException {
    replica.queryRows(
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST='127.0.0.1', SOURCE_USER='root',"
            + " SOURCE_AUTO_POSITION=1, SOURCE_PORT="
            + primary.getPort());
    replica.queryRows("START REPLICA");
    primary.createShop();
    primary.executeSql(
        "CREATE TABLE orders (%s); INSERT INTO orders VALUES (1, 10)".formatted(COLUMNS));
    waitForReplica(primary, replica);
  }

  /** Moves cents between rows, which it deletes and inserts again. Returns the commit count. */
  private int runTransfers(int writerIndex, ExecutorService executor) throws IOException {
    Random random = new Random(writerIndex);
    int commitCount = 0;
    try (MySqlConnection connection = server.openAdminConnection()) {
      connection.executeSql("SET transaction_isolation = 'READ-COMMITTED'");
      for (; !executor.isShutdown(); commitCount++) {
        connection.executeSql("BEGIN");
        for (int cents : List.of(-1, 1)) {
          int id = random.nextInt(100) * 2_000 + writerIndex;
          connection.executeSql(
              "INSERT INTO shop.t VALUES ('%d', %d) ON DUPLICATE KEY UPDATE cents = cents + %2$d"
                  .formatted(id, cents));
          connection.executeSql("DELETE FROM shop.t WHERE id = '%d' AND cents = 0".formatted(id));
        }
        connection.executeSql("COMMIT");
      }
    }
    return commitCount;
  }

  private static long sumCents(List<String> rows) {
    return rows.stream()
        .mapToLong(row -> Long.parseLong(row.substring(row.indexOf('|') + 1)))
        .sum();
  }

  private void replaceDirectory(Path source, Path target) throws Exception {
    server.stopServer();
    String script = "rm -rf \"$1\" && cp -a \"$0\" \"$1\"";
    assertThat(
            new ProcessBuilder("sh", "-c", script, source.toString(), target.toString())
                .start()
                .waitFor())
        .isZero();
    server.startServer();
  }

  /** A purge spares the file of a dump that has not yet noticed its closed connection. */
  private static void purgeOldFiles(MySqlServer server) throws Exception {
    String newest = server.queryRows("SHOW BINARY LOGS").getLast().split("\\|", -1)[0];
    waitUntil(
        () -> {
          server.executeSql("PURGE BINARY LOGS TO '%s'".formatted(newest));
          return server.queryRows("SHOW BINARY LOGS").size() == 1;
        },
        Duration.ofSeconds(30));
  }

  private static void waitForReplica(MySqlServer primary, MySqlServer replica) throws IOException {
    String gtids = primary.queryRows("SELECT @@gtid_executed").getFirst();
    assertThat(replica.queryRows("SELECT WAIT_FOR_EXECUTED_GTID_SET('%s', 20)".formatted(gtids)))
        .containsExactly("0");
  }
}
