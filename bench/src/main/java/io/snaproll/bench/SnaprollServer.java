package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A snaproll cluster, driven through its HTTP API and its commands. */
final class SnaprollServer implements Server {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  final BenchCluster cluster;
  final ApiClient client;

  private final Launcher launcher;
  private final ProcessGroup processes;
  private final EventSink eventSink;

  SnaprollServer(
      BenchCluster cluster, Launcher launcher, ProcessGroup processes, Marketplace marketplace) {
    this.cluster = cluster;
    this.launcher = launcher;
    this.processes = processes;
    client = new ApiClient(cluster.nodeUrls());
    eventSink = new HttpEventSink(client, marketplace);
  }

  @Override
  public EventSink getEventSink() {
    return eventSink;
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out) throws InterruptedException {
    workload.monitor.requireWithin(
        READY_TIMEOUT, cluster.nodeUrls() + " are ready", client::areAllNodesReady);
    // The model starts empty, so the cluster must too.
    for (ViewModel view : workload.model.getViews()) {
      String target = "/v1/rollups/" + view.getName() + "?group_by=currency";
      if (!ApiClient.JSON.readTree(client.query(0, target, -1).body()).required("rows").isEmpty()) {
        throw new RunFailedException(
            "the cluster at %s already has rows in %s; the benchmark needs an empty lake"
                .formatted(cluster.nodeUrls().getFirst(), view.getName()));
      }
    }
    out.println(workload.loadHistory(Math.min(16, 2 * cluster.nodeUrls().size())));
  }

  @Override
  public List<URI> getTileUrls() {
    return cluster.nodeUrls();
  }

  @Override
  public TileCodec createCodec(URI tileUrl) {
    return new HttpTileCodec(tileUrl);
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
  public void checkFinalState(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    out.println(workload.checkFinalState(this::exportSlice));
    String lake = cluster.lake();
    out.println(
        lake == null
            ? "verify: skipped, because --lake was not given"
            : "verify: " + launcher.runVerify(processes, lake, cluster.nodeUrls().getFirst()));
  }

  /** The slices rotate over the nodes. */
  private List<String> exportSlice(FinalStateCheck.Slice slice) throws InterruptedException {
    String target =
        "/v1/rollups/%s?format=csv&snapshot=%d&seller_id.gte=%d&seller_id.lte=%d"
            .formatted(
                slice.view().getName(),
                slice.snapshotId(),
                slice.minSellerId(),
                slice.maxSellerId());
    String csv = client.query(slice.index(), target, slice.snapshotId()).body();
    // No value contains a comma or a quote, so quoting is optional and carries no information.
    return csv.replace("\"", "").lines().toList();
  }

  @Override
  public void close() {
    client.close();
  }
}
