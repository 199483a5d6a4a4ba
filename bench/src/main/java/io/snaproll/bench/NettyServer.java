package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The ceiling of any server on Netty's HTTP codec: a {@link FixedBodyServer} process whose body has
 * the mean length of the model's answers. Events reach only the model.
 */
final class NettyServer implements Server {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SAMPLING_TIMEOUT = Duration.ofSeconds(3);
  private static final int SAMPLE_COUNT = 5000;

  private final BenchCluster.Options options;
  private final ProcessGroup processes;
  private final TileMix tileMix;
  private final List<URI> tileUrls;
  private final AtomicLong snapshotId = new AtomicLong();
  private @Nullable ProcessHandle process;

  NettyServer(BenchCluster.Options options, ProcessGroup processes, TileMix tileMix) {
    this.options = options;
    this.processes = processes;
    this.tileMix = tileMix;
    tileUrls = ProcessGroup.listFreeNodeUrls(options.firstPort, 1);
  }

  @Override
  public EventSink getEventSink() {
    return (_, _) -> _ -> new EventSink.Commit(snapshotId.incrementAndGet(), 0);
  }

  @Override
  public void loadHistory(Workload workload, PrintWriter out)
      throws IOException, InterruptedException {
    workload.loadHistory(Integer.MAX_VALUE);
    int bodyLength = estimateMeanAnswerLength(workload, workload.checker.catchUp());
    CpuPinning pinning = new CpuPinning(1, options.coresPerNode);
    List<String> command = new ArrayList<>(pinning.getCommandPrefix(0));
    command.add(ProcessGroup.JAVA_COMMAND);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("--sun-misc-unsafe-memory-access=allow", "-XX:+UseParallelGC"));
    // A small young generation is touched once, during the warm-up, and then stays in the cache.
    command.addAll(List.of("-Xmn32m", "-Dio.netty.leakDetection.level=disabled"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(FixedBodyServer.class.getName(), "" + options.firstPort));
    command.add(Integer.toString(bodyLength));
    process = processes.startServer("netty", new ProcessBuilder(command));
    pinning.pinGenerator(processes, out);
    try (ApiClient client = new ApiClient(tileUrls)) {
      workload.monitor.requireWithin(
          READY_TIMEOUT, tileUrls + " is ready", client::areAllNodesReady);
    }
    out.printf("fixed body: %,d bytes, the mean of the model's answers%n", bodyLength);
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
  public List<URI> getTileUrls() {
    return tileUrls;
  }

  @Override
  public TileCodec createCodec(URI tileUrl) {
    return new HttpTileCodec(tileUrl, _ -> null);
  }

  @Override
  public boolean hasCheckableAnswers() {
    return false;
  }

  @Override
  public Map<String, Long> readCpuNanos() {
    return process == null ? Map.of() : Map.of("netty", CpuUsage.readCpuNanos(process));
  }

  @Override
  public void checkFinalState(Workload workload, PrintWriter out) {
    out.println("final state: none, because the server keeps no events");
  }
}
