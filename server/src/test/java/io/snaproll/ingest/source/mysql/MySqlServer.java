package io.snaproll.ingest.source.mysql;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.ingest.source.ConnectionSettings;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A real MySQL on loopback, with the database {@code shop} and a user of the least privileges. */
final class MySqlServer implements AutoCloseable {
  static final String USER = "reader";
  static final String PASSWORD = "pässword 1";

  private final Path directory;
  private final int port;
  private Process process;

  /** Skips the test if MySQL 9 is not installed. */
  MySqlServer(Path directory) throws Exception {
    Process probe = new ProcessBuilder("env", "mysqld", "--version").start();
    assumeTrue(new String(probe.getInputStream().readAllBytes(), UTF_8).contains("Ver 9."));
    this.directory = Files.createDirectories(directory);
    try (ServerSocket socket = new ServerSocket(0)) {
      port = socket.getLocalPort();
    }
    assertThat(launchProcess(List.of("--initialize-insecure")).waitFor()).isZero();
    startServer();
  }

  void createShop() throws IOException {
    try (MySqlConnection connection = openAdminConnection()) {
      connection.executeSql("CREATE DATABASE shop");
      connection.executeSql("CREATE USER %s IDENTIFIED BY '%s'".formatted(USER, PASSWORD));
      connection.executeSql(
          "GRANT REPLICATION SLAVE, REPLICATION CLIENT, SHOW_ROUTINE, TRIGGER ON *.* TO " + USER);
      connection.executeSql("GRANT SELECT ON shop.* TO " + USER);
    }
  }

  /** Later {@code options} override the earlier ones. */
  void startServer(String... options) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--port=" + port,
                "--server-id=" + port,
                "--bind-address=127.0.0.1",
                "--socket=mysql.sock",
                "--mysqlx=OFF",
                "--gtid-mode=ON",
                "--enforce-gtid-consistency=ON",
                "--binlog-row-metadata=FULL",
                "--default-time-zone=-07:30",
                "--sync-binlog=0"));
    arguments.addAll(List.of(options));
    process = launchProcess(arguments);
    waitUntil(
        () -> {
          assertThat(process.isAlive()).as("%s", Files.readString(getLogFile())).isTrue();
          try (MySqlConnection _ = openAdminConnection()) {
            return true;
          } catch (IOException _) {
            return false;
          }
        },
        Duration.ofMinutes(1));
  }

  void stopServer() throws InterruptedException {
    process.destroy();
    process.waitFor();
  }

  void restartServer(String... options) throws Exception {
    stopServer();
    startServer(options);
  }

  int getPort() {
    return port;
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  ConnectionSettings createSettings(String properties) {
    String url = "jdbc:mysql://127.0.0.1:%d/shop?%s".formatted(port, properties);
    return new ConnectionSettings(url, USER, PASSWORD);
  }

  MySqlConnection openAdminConnection() throws IOException {
    String url = "jdbc:mysql://127.0.0.1:%d?sslMode=DISABLED".formatted(port);
    return new MySqlClient(new MySqlUrl(new ConnectionSettings(url, "root", ""))).openConnection();
  }

  /** Runs statements, separated by a semicolon and a space or line break, in one new session. */
  void executeSql(String script) throws IOException {
    try (MySqlConnection connection = openAdminConnection()) {
      connection.executeSql("USE shop");
      for (String sql : script.split(";\\s+", -1)) {
        connection.executeSql(sql);
      }
    }
  }

  /** Returns the rows in the form of {@link Follower#listRows}. */
  List<String> queryRows(String sql) throws IOException {
    try (MySqlConnection connection = openAdminConnection()) {
      connection.executeSql("SET character_set_results = utf8mb4");
      return connection.queryRows(sql).stream().map(row -> String.join("|", row)).sorted().toList();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process launchProcess(List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "mysqld",
                "--no-defaults",
                "--user=" + System.getProperty("user.name"),
                "--datadir=" + getDataDirectory(),
                "--innodb-flush-method=nosync",
                "--innodb-flush-log-at-trx-commit=0",
                "--innodb-redo-log-capacity=32M"));
    command.addAll(arguments);
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
        .start();
  }

  private Path getLogFile() {
    return directory.resolve("mysqld.log");
  }
}
