package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real primary and its replica on loopback, whose tables are in the schema {@code shop}. */
abstract class SourceDatabase implements AutoCloseable {
  static final int PRIMARY = 0;
  static final int REPLICA = 1;
  static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /** Not under the checkout, which the server's account may be unable to enter. */
  final Path directory = Files.createTempDirectory("source-database");

  private final PortRange ports = PortRange.reserveRange();
  private final List<Process> processes = new ArrayList<>();
  private volatile int activeServerIndex = PRIMARY;

  SourceDatabase() throws IOException {}

  /** Returns the name of the example connector configuration. */
  abstract String getName();

  abstract void startServers() throws IOException;

  abstract String formatUrl(int port);

  abstract Map<String, String> createConnectionSettings(KafkaBroker broker);

  /** Compresses the log if possible, and returns the settings for records without schemas. */
  abstract Map<String, String> enableCompactEncoding();

  /** Kills the primary once the replica has all that the connector has read, and promotes it. */
  abstract void failOver();

  void createTable(String name, String columns) {
    executeSql("CREATE TABLE shop.%s (%s)".formatted(name, columns));
  }

  static boolean isInstalled(String program, String version) {
    return Launcher.runToCompletion(new ProcessBuilder("env", program, "--version"))
        .getOutput()
        .contains(version);
  }

  static void runCommand(List<String> command) {
    Launcher.Result result = Launcher.runToCompletion(new ProcessBuilder(command));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
  }

  void startServer(List<String> command) throws IOException {
    int serverIndex = processes.size();
    Path logFile = Launcher.createRunDirectory(getName()).resolve("server.log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    processes.add(process);
    waitUntil(
        "the server accepts connections",
        () -> {
          assertThat(process.isAlive()).as("the server runs; see %s", logFile).isTrue();
          try (Connection _ = openConnection(serverIndex)) {
            return true;
          } catch (SQLException _) {
            return false;
          }
        });
  }

  void killPrimary() {
    Launcher.killProcessTree(processes.get(PRIMARY));
    activeServerIndex = REPLICA;
  }

  Path getDataDirectory(int serverIndex) {
    return directory.resolve("server-" + serverIndex);
  }

  int getPort(int serverIndex) {
    return ports.getHttpPort(serverIndex);
  }

  int getActivePort() {
    return getPort(activeServerIndex);
  }

  Connection openConnection() throws SQLException {
    return openConnection(activeServerIndex);
  }

  private Connection openConnection(int serverIndex) throws SQLException {
    return DriverManager.getConnection(formatUrl(getPort(serverIndex)));
  }

  void executeSql(String sql) {
    executeSql(activeServerIndex, sql);
  }

  /** Returns the result's first value, or empty text if it has none. */
  String executeSql(int serverIndex, String sql) {
    try (Connection connection = openConnection(serverIndex);
        Statement statement = connection.createStatement();
        ResultSet result = statement.execute(sql) ? statement.getResultSet() : null) {
      return result != null && result.next() ? result.getString(1) : "";
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  @Override
  public void close() {
    processes.forEach(Launcher::killProcessTree);
    ports.close();
    Directories.deleteDirectory(directory);
  }
}
