package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The child processes and the temporary directory of one run. Closing it, or a signal that ends the
 * JVM, stops the children and their descendants and deletes the directory. Thread-safe.
 */
final class ProcessGroup implements AutoCloseable {
  static final String JAVA_COMMAND =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private static final int PORTS_PER_NODE = 3;
  private static final int NODE_PORT_STRIDE = 10;
  private static final int LOG_TAIL_LINES = 40;
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(30);

  final RunMonitor monitor;
  private final Map<String, String> environment = new ConcurrentHashMap<>();
  private final Path directory;
  private final List<Process> children = new ArrayList<>();
  private final Set<ProcessHandle> killedServers = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  ProcessGroup(RunMonitor monitor) throws IOException {
    this.monitor = monitor;
    directory = Files.createTempDirectory("snaproll-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /**
   * Returns the URLs of local nodes on {@code firstPort}, {@code firstPort + 10} and so on. The
   * ports must be free, or the run would write its events to another server.
   */
  static List<URI> listFreeNodeUrls(int firstPort, int nodeCount) {
    int[] ports =
        IntStream.range(0, nodeCount).map(i -> firstPort + i * NODE_PORT_STRIDE).toArray();
    for (int nodePort : ports) {
      for (int port = nodePort; port < nodePort + PORTS_PER_NODE; port++) {
        try {
          new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        } catch (IOException | IllegalArgumentException e) {
          throw new RunFailedException(
              "--port %d needs port %d: %s".formatted(firstPort, port, e.getMessage()));
        }
      }
    }
    return IntStream.of(ports).mapToObj(port -> URI.create("http://127.0.0.1:" + port)).toList();
  }

  Path getDirectory() {
    return directory;
  }

  /** Adds {@code variables} to the environment of every command that is created later. */
  void addEnvironment(Map<String, String> variables) {
    environment.putAll(variables);
  }

  ProcessBuilder createCommand(List<String> arguments) {
    ProcessBuilder command = new ProcessBuilder(arguments);
    command.environment().putAll(environment);
    return command;
  }

  void sendSignal(ProcessHandle process, String signalName)
      throws IOException, InterruptedException {
    runCommand("sh", "-c", "kill -s " + signalName + " " + process.pid());
  }

  static boolean isOnPath(String programName) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, programName)));
  }

  /** Writes {@code schema} to the temporary directory. */
  Path writeSchemaFile(String schema) throws IOException {
    return Files.writeString(directory.resolve("schema.sql"), schema);
  }

  static String readResource(String name) {
    try (InputStream resource = requireNonNull(ProcessGroup.class.getResourceAsStream(name))) {
      return new String(resource.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Starts a process that must outlive the run: its exit fails the run with the tail of its log.
   */
  ProcessHandle startServer(String name, ProcessBuilder command) throws IOException {
    Path logFile = directory.resolve(name + ".log");
    Process process = startProcess(command, logFile);
    var _ = process.onExit().thenRun(() -> reportExit(name, process, logFile));
    return process.toHandle();
  }

  /** Sends SIGKILL and waits for the exit, which does not fail the run. */
  void killServers(List<ProcessHandle> servers) {
    killedServers.addAll(servers);
    servers.forEach(ProcessHandle::destroyForcibly);
    awaitExit(servers);
  }

  /** Runs a command and returns its output. Any exit code but 0 fails the run. */
  String runCommand(String... command) throws IOException, InterruptedException {
    String commandLine = String.join(" ", command);
    Path logFile = Files.createTempFile(directory, "command-", ".log");
    Process process = startProcess(createCommand(List.of(command)), logFile);
    monitor.requireWithin(COMMAND_TIMEOUT, commandLine + " exits", () -> !process.isAlive());
    String output = readLog(logFile).strip();
    Files.delete(logFile);
    if (process.exitValue() != 0) {
      throw new RunFailedException(
          "%s exited with code %d:%n%s".formatted(commandLine, process.exitValue(), output));
    }
    return output;
  }

  private synchronized Process startProcess(ProcessBuilder command, Path logFile)
      throws IOException {
    if (isClosed) {
      throw new RunFailedException("the run was interrupted");
    }
    children.removeIf(child -> !child.isAlive());
    children.add(
        command
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start());
    return children.getLast();
  }

  /** Takes no lock: {@link #close} holds it while it waits for the thread that calls this. */
  private void reportExit(String name, Process process, Path logFile) {
    if (!isClosed && !killedServers.contains(process.toHandle())) {
      List<String> lines = readLog(logFile).lines().toList();
      List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
      monitor.reportFailure(
          "%s exited with code %d. The end of its log:%n%s"
              .formatted(name, process.exitValue(), String.join(System.lineSeparator(), tail)));
    }
  }

  private static String readLog(Path logFile) {
    try {
      return new String(Files.readAllBytes(logFile), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    List<ProcessHandle> processes =
        children.stream()
            .flatMap(child -> Stream.concat(Stream.of(child.toHandle()), child.descendants()))
            .toList();
    processes.forEach(ProcessHandle::destroy);
    awaitExit(processes);
    processes.forEach(ProcessHandle::destroyForcibly);
    awaitExit(processes);
    deleteRecursively(directory);
  }

  static void deleteRecursively(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void awaitExit(List<ProcessHandle> processes) {
    CompletableFuture.allOf(
            processes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }
}
