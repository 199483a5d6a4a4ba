package io.snaproll.acceptance.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link Cluster}: an operating system process that can be signalled and restarted
 * under the same id, port and data directory. One thread controls the process; any thread may use
 * the client.
 */
public final class Node implements Endpoint, AutoCloseable {
  private final String id;
  private String roles;
  private final Path dataDirectory;
  private final Path logFile;
  private final List<String> javaOptions;
  private final List<Object> arguments;
  private final ApiClient client;
  private Path script = Launcher.SCRIPT;
  private @Nullable Process process;

  Node(
      String id,
      String roles,
      int port,
      @Nullable String token,
      Path clusterDirectory,
      List<String> javaOptions,
      List<Object> extraArguments) {
    this.id = id;
    this.roles = roles;
    this.javaOptions = javaOptions;
    dataDirectory = clusterDirectory.resolve(id);
    logFile = clusterDirectory.resolve(id + ".log");
    client = new ApiClient(port, token);
    arguments = new ArrayList<>(List.of("node", "--node-id", id, "--port", port));
    arguments.addAll(List.of("--data-dir", dataDirectory, "--roles", roles));
    arguments.addAll(extraArguments);
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public boolean hasRole(String role) {
    return roles.contains(role);
  }

  /** Takes effect at the next start. */
  public void setRoles(String roles) {
    this.roles = roles;
    arguments.set(arguments.indexOf("--roles") + 1, roles);
  }

  /** Takes effect at the next start. */
  public void addArguments(Object... extraArguments) {
    arguments.addAll(List.of(extraArguments));
  }

  /** Sets the {@code bin/snaproll} of the next start. */
  public void setScript(Path script) {
    this.script = script;
  }

  Path getScript() {
    return script;
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  @Override
  public ApiClient getClient() {
    return client;
  }

  public void startProcess() {
    process = Launcher.startCommand(script, javaOptions, logFile, arguments);
  }

  /** Waits for {@code /health/ready}; fails at once if the process has exited. */
  public void waitUntilReady() {
    Waiting.waitUntil(
        "node=%s is ready; see %s".formatted(id, logFile),
        () -> {
          requireRunning();
          return client.isReady();
        },
        Deployment.READY_TIMEOUT);
  }

  public void requireRunning() {
    if (!getProcess().isAlive()) {
      String log = readLog();
      throw new IllegalStateException(
          "node=%s exited with code=%d; %s ends with:%n%s"
              .formatted(
                  id,
                  getProcess().exitValue(),
                  logFile,
                  log.substring(Math.max(0, log.length() - 1000))));
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    getProcess().destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM and returns the exit code. */
  public int terminateProcess() {
    getProcess().destroy();
    Waiting.waitUntil("node=" + id + " exits after SIGTERM", () -> !getProcess().isAlive());
    return getProcess().exitValue();
  }

  public String readLog() {
    try {
      return Files.readString(logFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public long getProcessId() {
    return getProcess().pid();
  }

  public void pauseProcess() {
    Launcher.sendSignal(getProcess(), "STOP");
  }

  public void resumeProcess() {
    Launcher.sendSignal(getProcess(), "CONT");
  }

  private Process getProcess() {
    return Objects.requireNonNull(process, "node was never started");
  }

  @Override
  public void close() {
    if (process != null) {
      Launcher.killProcessTree(process);
    }
    client.close();
  }
}
