package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Holds sellers' subscriptions through HAProxy during a step, and checks every event of a sample of
 * them against the model. One process cannot always have a descriptor for each, so they are divided
 * among pairs of a HAProxy and a {@link SubscribersCommand}.
 */
final class SubscriptionLoad {
  private static final int SAMPLE_COUNT = 400;
  private static final int TOTAL_DAY_COUNT = 90;
  private static final int RESERVED_DESCRIPTOR_COUNT = 2_000;
  private static final int MAX_PROCESS_SUBSCRIPTION_COUNT = 20_000;
  private static final Duration OPEN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LATENCY_LIMIT = Duration.ofSeconds(1);

  /** The options of {@code bench} for subscriptions. */
  static final class Options {
    @Option(
        names = "--subscriptions",
        description =
            "After the step at --query-rate, repeats it with this many subscriptions through"
                + " HAProxy, each of another seller.",
        converter = Main.PositiveInt.class)
    int subscriptionCount;

    @Option(
        names = "--skewed-subscriptions",
        description = "Draws their sellers as those of pages, so nearly all change all the time.")
    boolean isSkewed;
  }

  private static final class Counts {
    final AtomicLong openCount = new AtomicLong();
    final AtomicLong eventCount = new AtomicLong();
    final AtomicLong reconnectCount = new AtomicLong();
  }

  private final Workload workload;
  private final SnaprollServer server;
  private final int[] sellerIds;
  private final int sampleInterval;
  private final PushLatencies latencies;
  private final List<Counts> processCounts = new ArrayList<>();
  private final List<ProcessHandle> balancers = new ArrayList<>();
  private final List<ProcessHandle> subscribers = new ArrayList<>();
  private final AtomicLong sampleEventCount = new AtomicLong();
  private volatile boolean isClosing;

  /** Guarded by this. New orders have ascending indexes. */
  private int highestOrderIndex;

  SubscriptionLoad(
      Options options, Workload workload, SnaprollServer server, SplittableRandom random) {
    this.workload = workload;
    this.server = server;
    Marketplace marketplace = workload.marketplace;
    sellerIds =
        IntStream.range(0, options.subscriptionCount)
            .map(
                index ->
                    options.isSkewed
                        ? marketplace.drawPageSellerId(random)
                        : 1 + index % marketplace.getSellerCount())
            .toArray();
    sampleInterval = Math.ceilDiv(sellerIds.length, SAMPLE_COUNT);
    latencies =
        new PushLatencies(
            IntStream.iterate(0, index -> index < sellerIds.length, index -> index + sampleInterval)
                .mapToObj(index -> sellerIds[index])
                .toList());
    workload.events.setCommitObserver(this::recordCommit);
  }

  /** Returns the last line of the output. {@code step} gets the title of its report. */
  String measureSteps(BenchCluster.Options clusterOptions, Step step, PrintWriter out)
      throws IOException, InterruptedException {
    step.runStep("without subscriptions");
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout((int) OPEN_TIMEOUT.toMillis());
      openSubscriptions(clusterOptions, listener, out);
      step.runStep("warm-up with subscriptions");
      long startMillis = System.currentTimeMillis();
      long initialEventCount = sumEventCounts();
      long initialCpuNanos = sumBalancerCpuNanos();
      step.runStep("with subscriptions");
      long endMillis = System.currentTimeMillis();
      out.printf(
          "  push    %,d events/s, HAProxy %.1f cores; in all, %,d reconnects and %,d sampled"
              + " events%n",
          (sumEventCounts() - initialEventCount) * 1_000 / (endMillis - startMillis),
          (sumBalancerCpuNanos() - initialCpuNanos) / 1e6 / (endMillis - startMillis),
          processCounts.stream().mapToLong(counts -> counts.reconnectCount.get()).sum(),
          sampleEventCount.get());
      workload.monitor.sleep(DELIVERY_TIMEOUT);
      workload.checker.catchUp();
      out.println("  checker " + workload.checker.formatCounts());
      return formatSummary(latencies.computeLatencies(startMillis, endMillis));
    } finally {
      isClosing = true;
      server.processes.killServers(subscribers);
    }
  }

  /** Runs the tiles and the events for one interval, and prints their report. */
  interface Step {
    void runStep(String title) throws InterruptedException;
  }

  private String formatSummary(Latencies result) {
    return "%,d subscriptions, commit to push: p50 %s ms, p99 %s ms, longest %s ms; %,d of %,d above 1 s"
        .formatted(
            sellerIds.length,
            result.formatWholeMillis(50),
            result.formatWholeMillis(99),
            result.formatWholeMillis(100),
            result.countSlowerThan(LATENCY_LIMIT),
            result.getCount());
  }

  private void openSubscriptions(
      BenchCluster.Options clusterOptions, ServerSocket listener, PrintWriter out)
      throws IOException, InterruptedException {
    long descriptorCount =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    int processCount =
        Math.ceilDiv(
            sellerIds.length,
            Math.clamp(
                (descriptorCount - RESERVED_DESCRIPTOR_COUNT) / 2,
                1,
                MAX_PROCESS_SUBSCRIPTION_COUNT));
    long startNanos = System.nanoTime();
    for (int index = 0; index < processCount; index++) {
      LoadBalancer balancer =
          LoadBalancer.startUnpinned(server.cluster, clusterOptions, index, server.processes);
      balancers.add(balancer.process());
      List<String> command =
          List.of(
              ProcessGroup.JAVA_COMMAND,
              "--enable-native-access=ALL-UNNAMED",
              "--sun-misc-unsafe-memory-access=allow",
              "-Xmx1g",
              "-XX:ActiveProcessorCount=2",
              "-cp",
              System.getProperty("java.class.path"),
              Main.class.getName(),
              "bench",
              "subscribers",
              "--url=" + balancer.url(),
              "--report-port=" + listener.getLocalPort());
      subscribers.add(
          server.processes.startServer(
              "subscribers" + index, server.processes.createCommand(command)));
      Socket socket = listener.accept();
      Counts counts = new Counts();
      processCounts.add(counts);
      int firstIndex = index;
      Thread.startVirtualThread(() -> sendPages(socket, firstIndex, processCount));
      Thread.startVirtualThread(workload.monitor.supervise(() -> readReports(socket, counts)));
    }
    workload.monitor.requireWithin(
        OPEN_TIMEOUT,
        "all subscriptions are open",
        () ->
            processCounts.stream().mapToLong(counts -> counts.openCount.get()).sum()
                == sellerIds.length);
    out.printf(
        "%nopened %,d subscriptions through %d HAProxy processes in %d s%n",
        sellerIds.length,
        processCount,
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
  }

  /** Runs of {@link #sampleInterval} go to the processes in turn, so that each has samples. */
  private void sendPages(Socket socket, int processIndex, int processCount) {
    SellerTokens tokens = requireNonNull(server.cluster.endpoints().sellerTokens());
    try {
      PrintWriter pages = new PrintWriter(socket.getOutputStream(), true, UTF_8);
      for (int index = 0; index < sellerIds.length; index++) {
        if (index / sampleInterval % processCount == processIndex) {
          List<String> queries =
              listTiles(sellerIds[index]).stream()
                  .map(tile -> tile.appendQuery(new StringBuilder()).toString())
                  .toList();
          pages.println(
              ApiClient.JSON.writeValueAsString(
                  new SubscribersCommand.Page(
                      index % sampleInterval == 0 ? index / sampleInterval : -1,
                      tokens.getToken(sellerIds[index]),
                      ApiClient.JSON.writeValueAsString(Map.of("queries", queries)))));
        }
      }
    } catch (IOException e) {
      reportFailure(e.toString());
    }
  }

  private void readReports(Socket socket, Counts counts) {
    try (var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))) {
      for (String line = reader.readLine(); line != null && !isClosing; line = reader.readLine()) {
        var report = ApiClient.JSON.readValue(line, SubscribersCommand.Report.class);
        counts.openCount.accumulateAndGet(report.openCount(), Math::max);
        counts.eventCount.accumulateAndGet(report.eventCount(), Math::max);
        counts.reconnectCount.accumulateAndGet(report.reconnectCount(), Math::max);
        if (!report.failure().isEmpty()) {
          reportFailure(report.failure());
        } else if (report.sampleIndex() >= 0) {
          checkEvent(report);
        }
      }
    } catch (IOException e) {
      reportFailure(e.toString());
    }
  }

  private void reportFailure(String reason) {
    if (!isClosing) {
      workload.monitor.reportFailure("a subscription failed: " + reason);
    }
  }

  private void checkEvent(SubscribersCommand.Report report) {
    JsonNode answer = ApiClient.JSON.readTree(report.event());
    long snapshotId = answer.required("snapshot_id").asLong();
    latencies.recordEvent(report.sampleIndex(), snapshotId, report.timeMillis());
    List<Tile> tiles = listTiles(sellerIds[report.sampleIndex() * sampleInterval]);
    for (int index = 0; index < tiles.size(); index++) {
      ObjectNode result = (ObjectNode) answer.required("results").required(index);
      workload.checker.submitSample(
          tiles.get(index),
          snapshotId,
          ApiClient.JSON.writeValueAsBytes(result.put("snapshot_id", snapshotId)));
    }
    sampleEventCount.incrementAndGet();
  }

  /** Only a new order of today certainly changes its seller's page. */
  private synchronized void recordCommit(long[] events, long snapshotId) {
    long timeMillis = System.currentTimeMillis();
    Orders orders = (Orders) workload.dataset.encoder();
    for (long event : events) {
      int orderIndex = Orders.getOrderIndex(event);
      if (orderIndex > highestOrderIndex && Orders.getVersion(event) == 1) {
        latencies.recordOrder(
            orders.computeOrder(orderIndex, 1).sellerId(), snapshotId, timeMillis);
      }
      highestOrderIndex = Math.max(highestOrderIndex, orderIndex);
    }
  }

  private List<Tile> listTiles(int sellerId) {
    int today = workload.marketplace.getLastDay();
    int[] ids = {sellerId};
    return List.of(
        new Tile(
            TileType.SELLER_SERIES, ids, today - TileType.SELLER_SERIES.maxDayCount + 1, today, 0),
        new Tile(TileType.SELLER_TOTAL, ids, today - TOTAL_DAY_COUNT + 1, today, 0));
  }

  private long sumEventCounts() {
    return processCounts.stream().mapToLong(counts -> counts.eventCount.get()).sum();
  }

  private long sumBalancerCpuNanos() {
    return balancers.stream().mapToLong(CpuUsage::readCpuNanos).sum();
  }
}
