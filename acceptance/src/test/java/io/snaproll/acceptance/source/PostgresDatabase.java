package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** PostgreSQL with a physical standby, to which its failover slots are synchronized. */
public final class PostgresDatabase extends SourceDatabase {
  /** The id of the account and group nobody; PostgreSQL refuses to run as root. */
  private static final String UNPRIVILEGED_ID = "65534";

  /** A directory with its trailing slash, or empty for the programs on the PATH. */
  private final String programPrefix;

  public PostgresDatabase() throws IOException {
    this("");
  }

  PostgresDatabase(String programPrefix) throws IOException {
    this.programPrefix = programPrefix;
  }

  @Override
  public String getName() {
    return "postgres";
  }

  @Override
  public void startServers() {
    startPrimary();
    startStandby();
    changeSetting("synchronized_standby_slots", "standby");
  }

  /** Also creates the account of the nodes, which owns the tables but is no superuser. */
  public void startPrimary() {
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
            "--set=wal_level=logical",
            "--no-sync"));
    startPostgres(PRIMARY);
    executeSql(
        """
        CREATE ROLE shop_owner; CREATE SCHEMA shop AUTHORIZATION shop_owner;
        CREATE ROLE snaproll LOGIN REPLICATION IN ROLE shop_owner;
        GRANT CREATE ON DATABASE postgres TO snaproll;
        CREATE FUNCTION set_owner() RETURNS event_trigger LANGUAGE plpgsql AS $$
          DECLARE name text;
          BEGIN
            FOR name IN SELECT object_identity FROM pg_event_trigger_ddl_commands()
                WHERE object_type = 'table' AND schema_name = 'shop' LOOP
              EXECUTE 'ALTER TABLE ' || name || ' OWNER TO shop_owner';
            END LOOP;
          END $$;
        CREATE EVENT TRIGGER set_owner ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
          EXECUTE FUNCTION set_owner()
        """);
    installAttachTrigger();
  }

  /** Runs the statements of the manual. */
  void installAttachTrigger() {
    try {
      String manual = Files.readString(Path.of("../docs/source-postgres.md"));
      int start = manual.indexOf("CREATE SCHEMA IF NOT EXISTS snaproll_source");
      executeSql(manual.substring(start, manual.indexOf("```", start)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Readers do not wait for this standby unless {@code synchronized_standby_slots} names it. */
  void startStandby(String... options) {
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
    startPostgres(REPLICA, options);
  }

  void changeSetting(String name, String value) {
    executeSql("ALTER SYSTEM SET %s = '%s'".formatted(name, value));
    executeSql("SELECT pg_reload_conf()");
    waitUntil(name + "=" + value, () -> executeSql("SHOW " + name).equals(value));
  }

  /** Repeats {@code sql}, which must let the slots advance, until they survive a promotion. */
  public void waitUntilSlotsAreSynchronized(String sql) {
    String query =
        "SELECT slot_name FROM pg_replication_slots WHERE failover AND NOT temporary ORDER BY 1"
            + " DESC";
    waitUntil(
        "the standby has the failover slots",
        () -> {
          executeSql("SELECT pg_log_standby_snapshot()");
          executeSql(sql);
          return executeSql(REPLICA, query).equals(executeSql(PRIMARY, query));
        });
  }

  private void startPostgres(int serverIndex, String... options) {
    List<String> command =
        buildCommand(
            "postgres",
            serverIndex,
            "--port=" + getPort(serverIndex),
            "--listen_addresses=127.0.0.1",
            "--unix_socket_directories=",
            "--dynamic_shared_memory_type=mmap",
            "--fsync=off",
            "--deadlock_timeout=20ms",
            "--max_connections=200",
            "--max_replication_slots=60",
            "--max_wal_senders=60",
            "--hot_standby_feedback=on",
            "--sync_replication_slots=on",
            "--wal_retrieve_retry_interval=200ms",
            "--log_min_messages=fatal",
            "--log_min_error_statement=fatal");
    command.addAll(List.of(options));
    startServer(command);
  }

  private List<String> buildCommand(String program, int serverIndex, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of(
              "setpriv", "--reuid", UNPRIVILEGED_ID, "--regid", UNPRIVILEGED_ID, "--clear-groups"));
    }
    command.addAll(
        List.of(programPrefix + program, "-D", getDataDirectory(serverIndex).toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  @Override
  String formatUrl(int port) {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=postgres".formatted(port);
  }

  /** The connector must override the options of this URL. */
  @Override
  String formatConnectionFile(int port) {
    String options = "ApplicationName=shop&prepareThreshold=-1&preferQueryMode=extended";
    return "url=jdbc:postgresql://127.0.0.1:%d/postgres?%s\nuser=snaproll\npassword=\n"
        .formatted(port, options);
  }

  @Override
  public void failOver() {
    waitUntilSlotsAreSynchronized("SELECT pg_logical_emit_message(true, 'test', '')");
    promoteStandby();
  }

  /** Kills the primary, and promotes the standby with whatever it has. */
  void promoteStandby() {
    killPrimary();
    executeSql("SELECT pg_promote()");
  }
}
