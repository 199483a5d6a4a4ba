package io.snaproll.tool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.snaproll.access.ClientCredentials;
import io.snaproll.node.process.ListenerSettings;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;

/**
 * The node processes of {@code snaproll cluster}. No node outlives {@link #close}, which a shutdown
 * hook also calls; every other method belongs to the command's thread.
 */
final class LocalCluster implements AutoCloseable {
  private static final int PORTS_PER_NODE = 3;
  private static final int PORT_STRIDE = 10;

  /** The rest of the memory is for the key indexes, the page cache and other programs. */
  private static final double TOTAL_HEAP_PERCENTAGE = 50;

  private static final Pattern HEAP_OPTION = Pattern.compile("-Xm[xs]|-XX:Max(HeapSize|RAM)");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int LOG_TAIL_BYTES = 4096;

  /** A readiness probe of a child process sends no token, so it need not know the issuer. */
  private static final ClientCredentials PROBE_CREDENTIALS =
      new ClientCredentials(
          null,
          ClientCredentials.createSslContext(
              InsecureTrustManagerFactory.INSTANCE.getTrustManagers()));

  /** {@code logOffset} is the size of the log file before this run. */
  private record Node(
      String id, URI url, NodeClient probe, Process process, Path logFile, long logOffset) {}

  private final Path directory;
  private final Path lakeDirectory;
  private final ListenerSettings listener;
  private final PrintWriter out;
  private final PrintWriter err;
  private final List<Node> runningNodes = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  LocalCluster(
      Path directory,
      Path lakeDirectory,
      ListenerSettings listener,
      PrintWriter out,
      PrintWriter err) {
    this.directory = directory;
    this.lakeDirectory = lakeDirectory;
    this.listener = listener;
    this.out = out;
    this.err = err;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "stop-nodes"));
  }

  static int computeMaxFirstPort(int nodeCount) {
    return 65_536 - PORTS_PER_NODE - (nodeCount - 1) * PORT_STRIDE;
  }

  void startNodes(int nodeCount, int firstPort, List<String> nodeArguments) throws IOException {
    for (int index = 0; index < nodeCount; index++) {
      checkPortsAreFree(firstPort + index * PORT_STRIDE);
    }
    String javaOptions = addHeapLimit(System.getenv().getOrDefault("JAVA_OPTS", ""), nodeCount);
    out.printf("Starting %d nodes; their logs are in %s%n", nodeCount, directory);
    for (int index = 0; index < nodeCount; index++) {
      startNode("node" + (index + 1), firstPort + index * PORT_STRIDE, nodeArguments, javaOptions);
    }
  }

  static String addHeapLimit(String javaOptions, int nodeCount) {
    return HEAP_OPTION.matcher(javaOptions).find()
        ? javaOptions
        : "-XX:MaxRAMPercentage=" + TOTAL_HEAP_PERCENTAGE / nodeCount + " " + javaOptions;
  }

  /** Another server on a node's port could otherwise answer the readiness check. */
  private void checkPortsAreFree(int nodePort) throws IOException {
    for (int port = nodePort; port < nodePort + PORTS_PER_NODE; port++) {
      try {
        new ServerSocket(port, 1, listener.address()).close();
      } catch (IOException e) {
        throw new IOException(
            "cannot listen on port %d (%s); choose another --port".formatted(port, e.getMessage()),
            e);
      }
    }
  }

  private synchronized void startNode(
      String id, int port, List<String> nodeArguments, String javaOptions) throws IOException {
    if (isClosed) {
      return;
    }
    Path logFile = directory.resolve(id + ".log");
    long logOffset = logFile.toFile().length();
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getProperty("snaproll.launcher", "bin/snaproll"),
                "node",
                "--lake=" + lakeDirectory,
                "--node-id=" + id,
                "--data-dir=" + directory.resolve(id),
                "--port=" + port)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.command().addAll(nodeArguments);
    builder.environment().put("JAVA_OPTS", javaOptions);
    InetAddress address =
        listener.address().isAnyLocalAddress()
            ? InetAddress.getLoopbackAddress()
            : listener.address();
    NodeClient probe = new NodeClient(formatUrl(address.getHostAddress(), port), PROBE_CREDENTIALS);
    runningNodes.add(
        new Node(
            id,
            formatUrl(listener.advertiseHost(), port),
            probe,
            builder.start(),
            logFile,
            logOffset));
  }

  private URI formatUrl(String host, int port) {
    return URI.create(
        (listener.certificate() == null ? "http://" : "https://")
            + HostAndPort.fromParts(host, port));
  }

  /**
   * Reports each node that becomes ready or exits, until the cluster is closed.
   *
   * @throws IOException if every node has exited
   */
  void superviseNodes() throws IOException, InterruptedException {
    List<Node> startingNodes = new ArrayList<>(runningNodes);
    boolean isAnnounced = false;
    while (true) {
      List<Node> exitedNodes = runningNodes.stream().filter(n -> !n.process.isAlive()).toList();
      // Ctrl-C reaches the nodes too. The delay lets the shutdown hook mark their exit as expected.
      Thread.sleep(POLL_INTERVAL);
      if (isClosed) {
        return;
      }
      for (Node node : exitedNodes) {
        runningNodes.remove(node);
        reportExit(node, startingNodes.remove(node));
      }
      if (runningNodes.isEmpty()) {
        throw new IOException("every node has exited");
      }
      for (Node node : List.copyOf(startingNodes)) {
        if (node.probe.isReady()) {
          startingNodes.remove(node);
          out.printf("%s  %s  pid %d%n", node.id, node.url, node.process.pid());
        }
      }
      if (startingNodes.isEmpty() && !isAnnounced) {
        isAnnounced = true;
        out.println("The cluster is ready. Press Ctrl-C to stop it.");
      }
    }
  }

  private void reportExit(Node node, boolean wasStarting) throws IOException {
    err.printf(
        "%s (pid %d) exited with code %d; its log is %s%n",
        node.id, node.process.pid(), node.process.exitValue(), node.logFile);
    if (wasStarting) {
      try (InputStream log = Files.newInputStream(node.logFile)) {
        log.skipNBytes(Math.max(node.logOffset, Files.size(node.logFile) - LOG_TAIL_BYTES));
        new String(log.readAllBytes(), UTF_8).lines().forEach(line -> err.println("  " + line));
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    runningNodes.forEach(node -> node.process.destroy());
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (Node node : runningNodes) {
      long timeoutNanos = deadlineNanos - System.nanoTime();
      node.process.onExit().completeOnTimeout(node.process, timeoutNanos, NANOSECONDS).join();
      node.process.destroyForcibly().onExit().join();
    }
  }
}
