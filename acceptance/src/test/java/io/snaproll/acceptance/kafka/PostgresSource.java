package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * PostgreSQL with a physical standby, to which the connector's replication slot is synchronized.
 */
final class PostgresSource extends SourceDatabase {
  /** The id of the account and group nobody; PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED_ID = "65534";

  PostgresSource() throws IOException {}

  @Override
  String getName() {
    return "postgres";
  }

  @Override
  void startServers() throws IOException {
    if (IS_ROOT) {
      runCommand(List.of("chown", UNPRIVILEGED_ID, directory.toString()));
    }
    runCommand(
        buildCommand(
            "initdb",
            PRIMARY,
            "--username=postgres",
            "--auth=trust",
            "--locale=C",
            "--encoding=UTF8",
            "--no-sync"));
    startPostgres(PRIMARY, "standby");
    runCommand(
        buildCommand(
            "pg_basebackup",
            REPLICA,
            "--dbname=host=127.0.0.1 user=postgres dbname=postgres port=" + getPort(PRIMARY),
            "--write-recovery-conf",
            "--create-slot",
            "--slot=standby",
            "--checkpoint=fast",
            "--no-sync"));
    executeSql("CREATE SCHEMA shop; CREATE PUBLICATION dbz_publication FOR ALL TABLES");
    executeSql(
        "SELECT pg_create_logical_replication_slot('debezium', 'pgoutput', failover => true)");
    startPostgres(REPLICA, "");
    waitUntil(
        "the standby has the connector's slot",
        () -> {
          executeSql("SELECT pg_log_standby_snapshot()");
          executeSql("SELECT pg_replication_slot_advance('debezium', pg_current_wal_lsn())");
          return executeSql(
                  REPLICA,
                  "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary")
              .equals("1");
        });
  }

  private void startPostgres(int serverIndex, String standbySlot) throws IOException {
    startServer(
        buildCommand(
            "postgres",
            serverIndex,
            "--port=" + getPort(serverIndex),
            "--listen_addresses=127.0.0.1",
            "--unix_socket_directories=",
            "--dynamic_shared_memory_type=mmap",
            "--fsync=off",
            "--deadlock_timeout=20ms",
            "--wal_level=logical",
            "--hot_standby_feedback=on",
            "--sync_replication_slots=on",
            "--log_min_messages=fatal",
            "--log_min_error_statement=fatal",
            "--synchronized_standby_slots=" + standbySlot));
  }

  private List<String> buildCommand(String program, int serverIndex, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of(
              "setpriv", "--reuid", UNPRIVILEGED_ID, "--regid", UNPRIVILEGED_ID, "--clear-groups"));
    }
    command.addAll(List.of(program, "-D", getDataDirectory(serverIndex).toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  @Override
  String formatUrl(int port) {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres".formatted(port);
  }

  @Override
  Map<String, String> createConnectionSettings(KafkaBroker broker) {
    return Map.of("database.user", "postgres", "database.dbname", "postgres");
  }

  @Override
  void createTable(String name, String columns) {
    super.createTable(name, columns);
    executeSql("ALTER TABLE shop." + name + " REPLICA IDENTITY FULL");
  }

  @Override
  Map<String, String> enableCompactEncoding() {
    return Map.of("time.precision.mode", "isostring");
  }

  @Override
  void failOver() {
    killPrimary();
    executeSql("SELECT pg_promote()");
  }
}
