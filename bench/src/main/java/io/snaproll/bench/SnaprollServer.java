package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A snaproll cluster, driven through its HTTP API and its commands. */
final class SnaprollServer implements Server {
  record Settings(TileProtocol protocol, int pinCount, boolean skipsVerify) {}

  final BenchCluster cluster;
  final ApiClient client;

  private final Settings settings;
  private final Launcher launcher;
  final ProcessGroup processes;
  private final ClusterClient clusterClient;
  private @Nullable PinnedReads pins;

  SnaprollServer(
      BenchCluster cluster,
      Launcher launcher,
      ProcessGroup processes,
      String probeTarget,
      Settings settings) {
    this.settings = settings;
    this.cluster = cluster;
    this.launcher = launcher;
    this.processes = processes;
    clusterClient = new ClusterClient(cluster.endpoints(), probeTarget);
    client = clusterClient.servingClient;
  }

  @Override
  public EventSink getEventSink() {
    return clusterClient;
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out) throws InterruptedException {
    clusterClient.awaitReadiness(workload.monitor);
    // The model starts empty, so the cluster must too.
    for (View view : workload.dataset.views()) {
      String target = "/v1/rollups/" + view + "?limit=1";
      if (!ApiClient.JSON.readTree(client.query(0, target, -1).body()).required("rows").isEmpty()) {
        throw new RunFailedException(
            "the cluster at %s already has rows in %s; the benchmark needs an empty lake"
                .formatted(cluster.endpoints().servingUrls().getFirst(), view));
      }
    }
    out.println(workload.loadHistory(clusterClient.getHistoryRequestCount(), out));
  }

  /** Creates the pins meanwhile. They are read until the final state is checked. */
  @Override
  public void warmUp(Workload workload, Duration duration, RunMonitor.Task load)
      throws InterruptedException {
    pins =
        new PinnedReads(
            settings.pinCount(),
            client,
            workload.marketplace,
            workload.dataset.tiles(),
            workload.checker::submitSample,
            workload.monitor);
    pins.start(duration);
    load.run();
    pins.awaitPins();
  }

  @Override
  public ApiTileServer getTileServer() {
    return new ApiTileServer(
        cluster.endpoints(), settings.protocol(), ApiTileServer.Answers.COMPUTED);
  }

  @Override
  public int getDefaultConnectionCount(int eventRate) {
    return settings.protocol().getDefaultConnectionCount();
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    Map<String, Long> cpuNanos = new LinkedHashMap<>();
    for (LocalNode node : cluster.localNodes()) {
      cpuNanos.put(node.nodeId, CpuUsage.readCpuNanos(node.getProcess()));
    }
    return cpuNanos;
  }

  @Override
  public Map<String, ProcessHandle> listProcesses() {
    Map<String, ProcessHandle> handles = new LinkedHashMap<>();
    cluster.localNodes().forEach(node -> handles.put(node.nodeId, node.getProcess()));
    return handles;
  }

  @Override
  public void printStateSize(Workload workload, PrintWriter out) {
    IndexSizes sizes =
        IndexSizes.measureSizes(
            cluster.localNodes().stream().map(node -> node.dataDirectory).toList());
    out.printf(
        "state on disk, for one replica: key index %s, operators %s%n",
        workload.formatBytesPerEvent(sizes.keyIndexBytes()),
        workload.formatBytesPerEvent(sizes.operatorBytes()));
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    if (pins != null) {
      pins.close();
      pins.printReport(out);
    }
    out.println(workload.checkFinalState(clusterClient));
    if (settings.skipsVerify()) {
      out.println("verify: skipped, because of --skip-verify");
      return;
    }
    String lake = cluster.lake();
    out.println(
        lake == null
            ? "verify: skipped, because --lake was not given"
            : "verify: "
                + launcher.runVerify(
                    processes, lake, cluster.endpoints().servingUrls().getFirst()));
  }

  @Override
  public void close() {
    if (pins != null) {
      pins.close();
    }
    clusterClient.close();
  }
}
