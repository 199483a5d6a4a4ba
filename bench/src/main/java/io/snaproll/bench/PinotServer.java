package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The reference that aggregates at query time: a Pinot upsert table fed from Kafka. Pinot's four
 * services share the server's cores, and Kafka runs on the generator's. The project {@code
 * bench/pinot} holds both processes.
 */
final class PinotServer implements Server, TileServer {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
  private static final int HISTORY_REQUEST_COUNT = 8;
  private static final int CONNECTION_COUNT = 12;

  private final ProcessGroup processes;
  private final boolean hasEvents;
  private final ProcessHandle process;
  private final ApiClient broker;
  private final ApiClient gateway;
  private final EventSink eventSink;

  /** Builds {@code bench/pinot} in the checkout of {@code launcher}, and starts its processes. */
  PinotServer(
      BenchCluster.Options options,
      Path launcher,
      ProcessGroup processes,
      boolean hasEvents,
      PrintWriter out)
      throws IOException, InterruptedException {
    this.processes = processes;
    this.hasEvents = hasEvents;
    List<URI> urls = ProcessGroup.listFreeNodeUrls(options.firstPort, 3);
    ReferenceProject project = ReferenceProject.buildProject("pinot", launcher, processes);
    CpuPinning pinning = new CpuPinning(1, options.coresPerNode);
    process =
        project.startProcess(
            pinning.getCommandPrefix(0),
            options.nodeJavaOptions,
            "PinotCluster",
            urls.getFirst().getPort());
    pinning.pinGenerator(processes, out);
    project.startProcess(List.of(), "-Xmx2g", "KafkaGateway", urls.getLast().getPort());
    broker = new ApiClient(List.of(urls.getFirst()));
    gateway = new ApiClient(List.of(urls.getLast()));
    eventSink = new PinotEventSink(gateway, broker);
  }

  @Override
  public EventSink getEventSink() {
    return eventSink;
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    workload.monitor.requireWithin(
        READY_TIMEOUT,
        "Pinot and Kafka are ready",
        () ->
            Files.exists(processes.getDirectory().resolve("pinot-ready"))
                && gateway.areAllNodesReady());
    URI controllerUrl = URI.create("http://127.0.0.1:" + (getTileUrls().getFirst().getPort() + 1));
    int kafkaPort = gateway.getNodeUrls().getFirst().getPort() + 1;
    try (ApiClient controller = new ApiClient(List.of(controllerUrl))) {
      controller.callJson(0, "POST", "/schemas", ProcessGroup.readResource("/pinot/schema.json"));
      String table = ProcessGroup.readResource("/pinot/table.json");
      controller.callJson(0, "POST", "/tables", table.replace("KAFKA_PORT", "" + kafkaPort));
    }
    out.println(workload.loadHistory(HISTORY_REQUEST_COUNT, out));
  }

  @Override
  public List<URI> getTileUrls() {
    return broker.getNodeUrls();
  }

  @Override
  public TileServer getTileServer() {
    return this;
  }

  @Override
  public TileConnection createConnection(URI tileUrl, ConnectionPool pool) {
    return new SerialConnection(pool, new PinotTileCodec(tileUrl));
  }

  @Override
  public boolean hasCheckableAnswers() {
    return !hasEvents;
  }

  @Override
  public int getDefaultConnectionCount(int eventRate) {
    return CONNECTION_COUNT;
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    return Map.of("pinot", CpuUsage.readCpuNanos(process));
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out) throws InterruptedException {
    out.println(workload.checkFinalState(this::exportSlice));
  }

  private List<String> exportSlice(FinalStateCheck.Slice slice) throws InterruptedException {
    eventSink.awaitVisibility(0, slice.snapshotId());
    var answer = broker.callJson(0, "POST", "/query/sql", PinotQueries.formatSliceRequest(slice));
    return FinalStateCheck.formatCsvLines(
        slice.view(), PinotQueries.decodeRows(slice.view().getDimensions(), answer).iterator());
  }

  @Override
  public void close() {
    broker.close();
    gateway.close();
  }
}
