package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The reference that maintains the normalized views: one job of Flink SQL, which neither stores the
 * events nor serves tiles. The project {@code bench/flink} holds its process, SQL and
 * configuration.
 */
final class FlinkServer implements Server {
  static final String DEFAULT_JAVA_OPTIONS = "-XX:+UseParallelGC -Xms6g -Xmx6g -Xmn4g";
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  /** A request of the history is in flight until its mini-batch ends. */
  private static final int HISTORY_REQUEST_COUNT = 40;

  /** The sink sends one request at a time, and the second is ready when the first ends. */
  private static final int WRITER_COUNT = 2;

  record Settings(List<View> views, String javaOptions, List<String> flinkOptions) {}

  private final Path directory;
  private final ProcessHandle process;
  private final ApiClient gateway;
  private final EventSink eventSink;

  FlinkServer(
      BenchCluster.Options options,
      Settings settings,
      Path launcher,
      ProcessGroup processes,
      PrintWriter out)
      throws IOException, InterruptedException {
    URI url = options.findFreeUrl(0);
    ReferenceProject project = ReferenceProject.buildProject("flink", launcher, processes);
    directory = processes.getDirectory();
    String script = Files.readString(project.directory().resolve("views.sql"));
    Files.writeString(
        directory.resolve("views.sql"), View.removeOtherViews(script, settings.views()));
    List<String> properties =
        new ArrayList<>(Files.readAllLines(project.directory().resolve("flink.properties")));
    int coreCount = Math.min(options.coresPerNode, Runtime.getRuntime().availableProcessors());
    properties.add("parallelism.default=" + coreCount);
    properties.addAll(settings.flinkOptions());
    Files.write(directory.resolve("flink.properties"), properties);

    CpuPinning pinning = new CpuPinning(1, options.coresPerNode);
    process =
        project.startProcess(
            pinning.getCommandPrefix(0), settings.javaOptions(), "FlinkCluster", url.getPort());
    pinning.pinGenerator(processes, out);
    gateway = new ApiClient(List.of(url));
    eventSink = new FlinkEventSink(gateway);
  }

  @Override
  public EventSink getEventSink() {
    return eventSink;
  }

  @Override
  public TileServer getTileServer() {
    throw new RunFailedException("--server=flink serves no tiles");
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out) throws InterruptedException {
    workload.monitor.requireWithin(READY_TIMEOUT, "Flink is ready", gateway::areAllNodesReady);
    out.println(workload.loadHistory(HISTORY_REQUEST_COUNT, out));
  }

  @Override
  public int getDefaultWriterCount(int eventsPerRequest) {
    return WRITER_COUNT;
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    return Map.of("flink", CpuUsage.readCpuNanos(process));
  }

  @Override
  public Map<String, ProcessHandle> listProcesses() {
    return Map.of("flink", process);
  }

  @Override
  public void printStateSize(Workload workload, PrintWriter out) throws InterruptedException {
    long byteCount = gateway.callJson(0, "POST", "/checkpoint", "").required("bytes").longValue();
    out.println("state in a checkpoint: " + workload.formatBytesPerEvent(byteCount));
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out) throws InterruptedException {
    workload.events.stop();
    eventSink.awaitVisibility(0, workload.events.getAcknowledgedSnapshotId());
    out.println(workload.checkFinalState(new FlinkResults(directory)));
  }

  @Override
  public void close() {
    gateway.close();
  }
}
