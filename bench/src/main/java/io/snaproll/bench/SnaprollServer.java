package io.snaproll.bench;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A snaproll cluster, driven through its HTTP API and its commands. */
final class SnaprollServer implements Server {
  final BenchCluster cluster;
  final ApiClient client;

  private final TileProtocol protocol;
  private final Launcher launcher;
  private final ProcessGroup processes;
  private final ClusterClient clusterClient;

  SnaprollServer(
      BenchCluster cluster,
      Launcher launcher,
      ProcessGroup processes,
      Marketplace marketplace,
      TileProtocol protocol) {
    this.protocol = protocol;
    this.cluster = cluster;
    this.launcher = launcher;
    this.processes = processes;
    clusterClient = new ClusterClient(cluster.endpoints(), marketplace);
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
    for (ViewModel view : workload.model.getViews()) {
      String target = "/v1/rollups/" + view.getName() + "?group_by=currency";
      if (!ApiClient.JSON.readTree(client.query(0, target, -1).body()).required("rows").isEmpty()) {
        throw new RunFailedException(
            "the cluster at %s already has rows in %s; the benchmark needs an empty lake"
                .formatted(cluster.endpoints().servingUrls().getFirst(), view.getName()));
      }
    }
    out.println(workload.loadHistory(clusterClient.getHistoryRequestCount()));
  }

  @Override
  public List<URI> getTileUrls() {
    List<URI> urls = cluster.endpoints().servingUrls();
    return protocol == TileProtocol.HTTP
        ? urls
        : urls.stream().map(SnaprollServer::toSqlUrl).toList();
  }

  private static URI toSqlUrl(URI httpUrl) {
    return URI.create(
        "postgresql://" + httpUrl.getHost() + ":" + (httpUrl.getPort() + SqlTileCodec.PORT_OFFSET));
  }

  @Override
  public SslContext getTlsContext() {
    return cluster.endpoints().getTlsContext();
  }

  @Override
  public TileCodec createCodec(URI tileUrl) {
    return protocol == TileProtocol.HTTP
        ? cluster.endpoints().createCodec(tileUrl)
        : new SqlTileCodec(protocol == TileProtocol.SQL);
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
    out.println(workload.checkFinalState(clusterClient));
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
    clusterClient.close();
  }
}
