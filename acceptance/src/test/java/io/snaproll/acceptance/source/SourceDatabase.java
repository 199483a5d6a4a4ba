package io.snaproll.acceptance.source;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A real primary and its replica on loopback, whose tables are in the schema {@code shop}. The
 * <em>active</em> server is the primary until {@link #killPrimary}. One thread injects faults.
 */
public abstract class SourceDatabase implements AutoCloseable {
  public static final int PRIMARY = 0;
  public static final int REPLICA = 1;
  static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

  /** Not under the checkout, which the server's account may be unable to enter. */
  final Path directory = Files.createTempDirectory("source-database");

  private final Path logDirectory = Launcher.createRunDirectory("source-database");
  private final PortRange ports = PortRange.reserveRange();
  private final List<List<String>> commands = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private volatile int activeServerIndex = PRIMARY;

  SourceDatabase() throws IOException {}

  /** Returns the kind of database, as {@code CREATE SOURCE} spells it, in lower case. */
  public abstract String getName();

  /** Starts the primary and the replica, and creates the schema {@code shop}. */
  public abstract void startServers() throws IOException;

  /** Returns a JDBC URL that includes the administrator's name. */
  abstract String formatUrl(int port);

  /** Kills the primary once the replica has all that a reader has read, and promotes it. */
  public abstract void failOver();

  /** Returns the content of a file for {@code node --connection}. */
  String formatConnectionFile(int port) {
    String[] parts = formatUrl(port).split("[?&]", -1);
    return "url=%s\n%s\npassword=\n".formatted(parts[0], parts[1]);
  }

  public static boolean isInstalled(String program, String version) {
    return Launcher.runToCompletion(new ProcessBuilder("env", program, "--version"))
        .getOutput()
        .contains(version);
  }

  static void runCommand(List<String> command) {
    Launcher.Result result = Launcher.runToCompletion(new ProcessBuilder(command));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
  }

  /** Starts the server with the next index. */
  void startServer(List<String> command) {
    commands.add(command);
    processes.add(launchServer(commands.size() - 1));
  }

  private Process launchServer(int serverIndex) {
    Path logFile = logDirectory.resolve("%s-%d.log".formatted(getName(), serverIndex));
    Process process;
    try {
      process =
          new ProcessBuilder(commands.get(serverIndex))
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(logFile.toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    return process;
  }

  /** Starts a server again that was killed or stopped. */
  void restartServer(int serverIndex) {
    processes.set(serverIndex, launchServer(serverIndex));
  }

  /** Sends SIGKILL to all processes of a server. */
  void killServer(int serverIndex) {
    Process process = processes.get(serverIndex);
    if (process.isAlive()) {
      // A running postmaster would replace its killed children.
      Launcher.sendSignal(process, "STOP");
      List<ProcessHandle> children = process.descendants().toList();
      Launcher.killProcessTree(process);
      // A process that has released its memory has no command, even if nobody has reaped it.
      waitUntil(
          "the server's processes have exited",
          () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
    }
  }

  /** Sends {@code signalName} to the main process, and waits for its orderly exit. */
  void stopServer(int serverIndex, String signalName) {
    Launcher.sendSignal(processes.get(serverIndex), signalName);
    waitUntil("the server has shut down", () -> !processes.get(serverIndex).isAlive());
  }

  /** Sends {@code STOP} or {@code CONT} to all processes of a server. */
  void signalServer(int serverIndex, String signalName) {
    Process process = processes.get(serverIndex);
    Launcher.sendSignal(process, signalName);
    // A child may have exited meanwhile, so the exit code means nothing.
    Stream<String> processIds = process.descendants().map(child -> Long.toString(child.pid()));
    String command = "kill -%s %s".formatted(signalName, String.join(" ", processIds.toList()));
    Launcher.runToCompletion(new ProcessBuilder("bash", "-c", command));
  }

  /** Copies the files of the active server, which is down meanwhile. */
  void createColdBackup() {
    replaceDirectory(getDataDirectory(activeServerIndex), directory.resolve("backup"));
  }

  /** Returns the active server to its state at {@link #createColdBackup}. */
  void restoreColdBackup() {
    replaceDirectory(directory.resolve("backup"), getDataDirectory(activeServerIndex));
  }

  private void replaceDirectory(Path source, Path target) {
    killServer(activeServerIndex);
    if (Files.exists(target)) {
      Directories.deleteDirectory(target);
    }
    runCommand(List.of("cp", "-a", source.toString(), target.toString()));
    restartServer(activeServerIndex);
  }

  void killPrimary() {
    killServer(PRIMARY);
    activateReplica();
  }

  /** New connections go to the replica, and the open ones stay. */
  void activateReplica() {
    activeServerIndex = REPLICA;
  }

  Path getDataDirectory(int serverIndex) {
    return directory.resolve("server-" + serverIndex);
  }

  /** Indexes above {@link #REPLICA} are free for proxies. */
  int getPort(int serverIndex) {
    return ports.getHttpPort(serverIndex);
  }

  int getActiveIndex() {
    return activeServerIndex;
  }

  public int getActivePort() {
    return getPort(activeServerIndex);
  }

  public Connection openConnection() throws SQLException {
    return openConnection(activeServerIndex);
  }

  private Connection openConnection(int serverIndex) throws SQLException {
    return DriverManager.getConnection(formatUrl(getPort(serverIndex)));
  }

  /** Returns the result's first value, or empty text if it has none. */
  public String executeSql(String sql) {
    return executeSql(activeServerIndex, sql);
  }

  /** Like {@link #executeSql(String)}, on either server. */
  public String executeSql(int serverIndex, String sql) {
    try (Connection connection = openConnection(serverIndex);
        Statement statement = connection.createStatement();
        ResultSet result = statement.execute(sql) ? statement.getResultSet() : null) {
      return result != null && result.next() ? result.getString(1) : "";
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  /** Returns the result's rows in ascending order, with commas between their values. */
  List<String> queryRows(String sql) {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(String.join(",", values));
      }
      return rows.stream().sorted().toList();
    } catch (SQLException e) {
      throw new IllegalStateException(sql, e);
    }
  }

  @Override
  public void close() {
    for (int serverIndex = 0; serverIndex < processes.size(); serverIndex++) {
      killServer(serverIndex);
    }
    ports.close();
    Directories.deleteDirectory(directory);
  }
}
