package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The ceiling of any server on Netty's HTTP codec: {@link FixedBodyServer} processes whose body has
 * the mean length of the model's answers. Events reach only the model.
 */
final class NettyServer implements Server {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SAMPLING_TIMEOUT = Duration.ofSeconds(3);
  private static final int SAMPLE_COUNT = 5000;

  private final BenchCluster.Options options;
  private final ProcessGroup processes;
  private final TileMix tileMix;
  private final ApiTileServer tileServer;
  private final List<String> tlsOptions;
  private final AtomicLong snapshotId = new AtomicLong();
  private final Map<String, ProcessHandle> processesByName = new LinkedHashMap<>();

  NettyServer(
      BenchCluster.Options options,
      ProcessGroup processes,
      TileMix tileMix,
      TileProtocol protocol,
      WorkloadKind workloadKind)
      throws IOException, InterruptedException {
    this.options = options;
    this.processes = processes;
    this.tileMix = tileMix;
    List<URI> urls = ProcessGroup.listFreeNodeUrls(options.firstPort, options.nodeCount);
    LocalSecrets secrets =
        workloadKind == WorkloadKind.PRODUCTION ? LocalSecrets.createFiles(processes) : null;
    tlsOptions = secrets == null ? List.of() : secrets.listTlsOptions();
    ClusterEndpoints endpoints =
        secrets == null
            ? ClusterEndpoints.createForLocalCluster(urls)
            : secrets.createEndpoints(urls);
    tileServer = new ApiTileServer(endpoints, protocol, ApiTileServer.Answers.FIXED_BODY);
  }

  @Override
  public EventSink getEventSink() {
    return (_, _) -> _ -> new EventSink.Commit(snapshotId.incrementAndGet(), 0);
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    workload.loadHistory(Integer.MAX_VALUE, out);
    int bodyLength = estimateMeanAnswerLength(workload, workload.checker.catchUp());
    CpuPinning pinning = new CpuPinning(options.nodeCount, options.coresPerNode);
    List<URI> urls = tileServer.getTileUrls();
    for (int index = 0; index < urls.size(); index++) {
      List<String> command = new ArrayList<>(pinning.getCommandPrefix(index));
      command.add(ProcessGroup.JAVA_COMMAND);
      command.add("--enable-native-access=ALL-UNNAMED");
      command.addAll(List.of("--sun-misc-unsafe-memory-access=allow", "-XX:+UseParallelGC"));
      // A small young generation is touched once, during the warm-up, and then stays in the cache.
      command.addAll(List.of("-Xmn32m", "-cp", System.getProperty("java.class.path")));
      command.addAll(List.of(Main.class.getName(), "bench", "fixed-body"));
      command.addAll(List.of("--port=" + urls.get(index).getPort(), "--body-bytes=" + bodyLength));
      command.add("--protocol=" + tileServer.protocol());
      command.addAll(tlsOptions);
      String name = urls.size() == 1 ? "netty" : "netty" + (index + 1);
      processesByName.put(name, processes.startServer(name, new ProcessBuilder(command)));
    }
    pinning.pinGenerator(processes, out);
    workload.monitor.requireWithin(
        READY_TIMEOUT, urls + " listen", () -> urls.stream().allMatch(NettyServer::isListening));
    out.printf("fixed body: %,d bytes, the mean of the model's answers%n", bodyLength);
  }

  private static boolean isListening(URI url) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), url.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private int estimateMeanAnswerLength(Workload workload, long modelSnapshotId) {
    SplittableRandom random = new SplittableRandom(0);
    Marketplace marketplace = workload.marketplace;
    long deadlineNanos = System.nanoTime() + SAMPLING_TIMEOUT.toNanos();
    long totalLength = 0;
    int answerCount = 0;
    do {
      Tile tile = tileMix.drawTile(marketplace, random, marketplace.drawPageSellerId(random));
      Map<String, Object> answer =
          Map.ofEntries(
              Map.entry("snapshot_id", modelSnapshotId),
              Map.entry("committed_at", Instant.ofEpochMilli(1).toString()),
              Map.entry("staleness_ms", 0),
              Map.entry("columns", workload.model.getColumnNames(tile)),
              Map.entry("rows", workload.model.computeRows(tile)));
      totalLength += ApiClient.JSON.writeValueAsBytes(answer).length;
    } while (++answerCount < SAMPLE_COUNT && System.nanoTime() - deadlineNanos < 0);
    return (int) (totalLength / answerCount);
  }

  @Override
  public TileServer getTileServer() {
    return tileServer;
  }

  @Override
  public int getDefaultConnectionCount(int eventRate) {
    return tileServer.protocol().getDefaultConnectionCount();
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    Map<String, Long> cpuNanos = new LinkedHashMap<>();
    processesByName.forEach((name, process) -> cpuNanos.put(name, CpuUsage.readCpuNanos(process)));
    return cpuNanos;
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out) {
    out.println("final state: none, because the server keeps no events");
  }
}
