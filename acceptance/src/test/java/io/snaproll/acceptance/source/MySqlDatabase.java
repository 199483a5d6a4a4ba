package io.snaproll.acceptance.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** MySQL with GTIDs, whose primary writes binlog file 6 and whose replica writes file 1. */
public final class MySqlDatabase extends SourceDatabase {
  private static final String SOCKET_NAME = "mysql.sock";

  public MySqlDatabase() throws IOException {}

  /** Skips the test if MySQL is missing. */
  static MySqlDatabase createIfInstalled() throws IOException {
    assumeTrue(isInstalled("mysqld", "Ver 9."), "needs MySQL 9");
    return new MySqlDatabase();
  }

  @Override
  public String getName() {
    return "mysql";
  }

  @Override
  public void startServers() throws IOException {
    runCommand(buildCommand(PRIMARY, "--initialize-insecure"));
    Files.delete(getDataDirectory(PRIMARY).resolve("auto.cnf"));
    Directories.copyDirectory(getDataDirectory(PRIMARY), getDataDirectory(REPLICA));
    for (int serverIndex : List.of(PRIMARY, REPLICA)) {
      startServer(
          buildCommand(
              serverIndex,
              "--port=" + getPort(serverIndex),
              "--bind-address=127.0.0.1",
              "--socket=" + SOCKET_NAME,
              "--mysqlx=OFF",
              "--server-id=" + (serverIndex + 1),
              "--gtid-mode=ON",
              "--enforce-gtid-consistency=ON",
              "--binlog-row-metadata=FULL",
              "--sync-binlog=0",
              "--innodb-lock-wait-timeout=1"));
    }
    executeSql("RESET BINARY LOGS AND GTIDS TO 6");
    executeSql(
        REPLICA,
        "CHANGE REPLICATION SOURCE TO SOURCE_HOST='127.0.0.1', SOURCE_USER='root',"
            + " SOURCE_AUTO_POSITION=1, SOURCE_PORT="
            + getPort(PRIMARY));
    executeSql(REPLICA, "START REPLICA");
    executeSql("CREATE DATABASE shop");
  }

  /**
   * After SIGKILL the socket's lock file names the old process id, and mysqld refuses to start if
   * any process or thread has that id by now.
   */
  @Override
  void restartServer(int serverIndex) {
    try {
      Files.deleteIfExists(getDataDirectory(serverIndex).resolve(SOCKET_NAME + ".lock"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    super.restartServer(serverIndex);
  }

  private List<String> buildCommand(int serverIndex, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "mysqld",
                "--no-defaults",
                "--datadir=" + getDataDirectory(serverIndex),
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=2",
                "--innodb-redo-log-capacity=16M"));
    if (IS_ROOT) {
      command.add("--user=root");
    }
    command.addAll(List.of(arguments));
    return command;
  }

  @Override
  String formatUrl(int port) {
    return "jdbc:mysql://127.0.0.1:%d/?user=root&openTelemetry=DISABLED&allowMultiQueries=true"
        .formatted(port);
  }

  @Override
  public void failOver() {
    switchOver();
    killPrimary();
  }

  /** Promotes the replica once it has everything, and leaves the primary running. */
  void switchOver() {
    executeSql(PRIMARY, "SET GLOBAL super_read_only = ON");
    String gtidSet = executeSql(PRIMARY, "SELECT @@gtid_executed");
    assertThat(executeSql(REPLICA, "SELECT WAIT_FOR_EXECUTED_GTID_SET('" + gtidSet + "', 180)"))
        .isEqualTo("0");
    executeSql(REPLICA, "STOP REPLICA");
    activateReplica();
  }
}
