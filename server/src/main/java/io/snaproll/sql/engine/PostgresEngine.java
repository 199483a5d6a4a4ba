package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.snaproll.schema.View;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A private PostgreSQL cluster in child processes, which stores no data: each view is a file that
 * exists for one statement. It has no TCP port, none of the node's environment, a low priority and
 * a memory limit, and its crash fails only that statement. One thread at a time uses it.
 */
public final class PostgresEngine {
  private static final String OWNER_ROLE = "snaproll";
  private static final String DATABASE = "snaproll";

  /** PostgreSQL refuses to run as root, and this is the customary id of {@code nobody}. */
  private static final int UNPRIVILEGED_ID = 65_534;

  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  private final Path directory;
  private final Process process;
  private final List<Path> viewFiles = new ArrayList<>();
  private @Nullable EngineConnection connection;
  private List<String> installedCatalogSql = List.of();

  private PostgresEngine(Path directory, Process process) {
    this.directory = directory;
    this.process = process;
  }

  static PostgresEngine start(Path binaryDirectory, long memoryBytes)
      throws IOException, InterruptedException {
    // Not in the data directory: a socket's path is short, and another user may have to reach it.
    Path directory = Files.createTempDirectory("snaproll-sql-").toAbsolutePath();
    if (IS_ROOT) {
      Files.setAttribute(directory, "unix:uid", UNPRIVILEGED_ID);
    }
    Process process =
        createProcess(
                "/bin/sh",
                "-c",
                readResource("start.sh"),
                "snaproll-sql",
                binaryDirectory.toString(),
                Long.toString(memoryBytes >> 10))
            .directory(directory.toFile())
            .start();
    PostgresEngine engine = new PostgresEngine(directory, process);
    try {
      engine.createDatabase();
      // Nobody reads later output, which would otherwise fill the pipe.
      process.getInputStream().close();
      return engine;
    } catch (IOException | InterruptedException | RuntimeException e) {
      engine.stop();
      throw e;
    }
  }

  static ProcessBuilder createProcess(String... arguments) {
    List<String> command = Lists.newArrayList("nice", "-n", "10");
    if (IS_ROOT) {
      command.addAll(
          List.of(
              "setpriv",
              "--reuid=" + UNPRIVILEGED_ID,
              "--regid=" + UNPRIVILEGED_ID,
              "--clear-groups",
              "--no-new-privs"));
    }
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().clear();
    builder.environment().putAll(Map.of("PATH", "/usr/bin:/bin", "TZ", "UTC"));
    return builder;
  }

  /** Returns the unprivileged connection, after {@code catalogSql} has defined the views. */
  public EngineConnection connect(List<String> catalogSql) throws IOException {
    if (!catalogSql.equals(installedCatalogSql)) {
      installedCatalogSql = List.of();
      try (EngineConnection owner = new EngineConnection(directory, OWNER_ROLE, DATABASE)) {
        for (String script : catalogSql) {
          owner.runScript(script);
        }
      }
      installedCatalogSql = catalogSql;
    }
    return connectWithAnyViews();
  }

  /** Returns the unprivileged connection, for a statement of the node that reads no view. */
  public EngineConnection connectWithAnyViews() throws IOException {
    if (connection == null) {
      connection = new EngineConnection(directory, "snaproll_reader", DATABASE);
    }
    return connection;
  }

  /** Returns the path of a view's rows, relative to the cluster's data directory. */
  public static String formatViewPath(View view) {
    return "../view-" + view.id();
  }

  /** Creates the file for a view's rows, in the text format of COPY. */
  public OutputStream createViewFile(View view) throws IOException {
    Path file = directory.resolve("data", formatViewPath(view)).normalize();
    viewFiles.add(file);
    OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    if (IS_ROOT) {
      Files.setAttribute(file, "unix:uid", UNPRIVILEGED_ID, LinkOption.NOFOLLOW_LINKS);
    }
    return output;
  }

  public long getFreeDiskBytes() {
    return directory.toFile().getUsableSpace();
  }

  /** Ends the statement, and returns whether the engine can take another. */
  boolean tryReset() {
    try {
      if (connection != null && !connection.isIdle()) {
        connection.terminateBackend();
        connection = null;
      }
      while (!viewFiles.isEmpty()) {
        Files.deleteIfExists(viewFiles.removeLast());
      }
      return process.isAlive();
    } catch (IOException e) {
      return false;
    }
  }

  /** Does not wait: the start script stops the processes and deletes the directory. */
  void stop() {
    if (connection != null) {
      connection.close();
    }
    process.destroy();
  }

  private void createDatabase() throws IOException, InterruptedException {
    try (EngineConnection first = waitUntilReady()) {
      first.runScript("ALTER DATABASE postgres RENAME TO " + DATABASE);
    }
    try (EngineConnection owner = new EngineConnection(directory, OWNER_ROLE, DATABASE)) {
      owner.runScript(readResource("setup.sql"));
      owner.runScript("DROP DATABASE template0");
      owner.runScript("DROP DATABASE template1");
    }
  }

  private EngineConnection waitUntilReady() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!process.waitFor(START_POLL_INTERVAL)) {
      try {
        return new EngineConnection(directory, OWNER_ROLE, "template1");
      } catch (IOException e) {
        if (System.nanoTime() > deadlineNanos) {
          throw e;
        }
      }
    }
    throw new IOException(new String(process.getInputStream().readAllBytes(), UTF_8));
  }

  private static String readResource(String name) throws IOException {
    return Resources.toString(Resources.getResource("engine/" + name), UTF_8);
  }
}
