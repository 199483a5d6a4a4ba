package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/**
 * Holds pins of different ages and reads tiles at them, on a thread of its own. The model only
 * moves forward, so it checks each tile while its pin is new, and later answers must equal that
 * one.
 */
final class PinnedReads implements AutoCloseable {
  private static final int TILES_PER_PIN = 25;
  private static final Duration READ_INTERVAL = Duration.ofMillis(20);
  private static final Duration CREATION_TIMEOUT = Duration.ofMinutes(5);

  private record PinnedTile(String target, JsonNode expectedRows) {}

  private final ApiClient client;
  private final Marketplace marketplace;
  private final TileDistribution tileDistribution;
  private final SessionGroup.SampleSink sampleSink;
  private final RunMonitor monitor;
  private final int pinCount;
  private final SplittableRandom random = new SplittableRandom();
  private final List<PinnedTile> tiles = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("pins").daemon().factory());
  private final AtomicInteger heldPinCount = new AtomicInteger();
  private final Latencies latencies = new Latencies();

  PinnedReads(
      int pinCount,
      ApiClient client,
      Marketplace marketplace,
      TileDistribution tileDistribution,
      SessionGroup.SampleSink sampleSink,
      RunMonitor monitor) {
    this.pinCount = pinCount;
    this.client = client;
    this.marketplace = marketplace;
    this.tileDistribution = tileDistribution;
    this.sampleSink = sampleSink;
    this.monitor = monitor;
  }

  /** Creates the pins at equal intervals within {@code creationPeriod}, and reads until closed. */
  void start(Duration creationPeriod) {
    if (pinCount > 0) {
      executor.execute(monitor.supervise(() -> holdPins(creationPeriod.dividedBy(pinCount + 2L))));
    }
  }

  void awaitPins() throws InterruptedException {
    monitor.requireWithin(
        CREATION_TIMEOUT, pinCount + " pins exist", () -> heldPinCount.get() == pinCount);
  }

  synchronized void printReport(PrintWriter out) {
    if (pinCount > 0) {
      out.printf(
          "pins: %d held, %,d later reads unchanged, p50 %s ms, p99 %s ms, longest %s ms%n",
          heldPinCount.get(),
          latencies.getCount(),
          latencies.formatPercentile(50),
          latencies.formatPercentile(99),
          latencies.formatPercentile(100));
    }
  }

  private void holdPins(Duration pinInterval) throws InterruptedException {
    long nextPinNanos = System.nanoTime() + pinInterval.toNanos();
    while (!executor.isShutdown()) {
      if (heldPinCount.get() < pinCount && System.nanoTime() - nextPinNanos >= 0) {
        createPin();
        nextPinNanos += pinInterval.toNanos();
      } else if (!tiles.isEmpty()) {
        rereadTile(tiles.get(random.nextInt(tiles.size())));
      }
      Thread.sleep(READ_INTERVAL);
    }
  }

  private void createPin() throws InterruptedException {
    long snapshotId =
        client
            .callJson(random.nextInt(), "POST", "/v1/pins", "{\"ttl_seconds\":86400}")
            .required("snapshot_id")
            .longValue();
    for (int index = 0; index < TILES_PER_PIN; index++) {
      Tile tile =
          tileDistribution.drawTile(marketplace, random, marketplace.drawPageSellerId(random));
      String target = tile.formatTarget() + "&snapshot=" + snapshotId;
      String body = client.query(random.nextInt(), target, snapshotId).body();
      sampleSink.submitSample(tile, snapshotId, body.getBytes(UTF_8));
      tiles.add(new PinnedTile(target, ApiClient.JSON.readTree(body).path("rows")));
    }
    heldPinCount.incrementAndGet();
  }

  private void rereadTile(PinnedTile tile) throws InterruptedException {
    long startNanos = System.nanoTime();
    String body = client.query(random.nextInt(), tile.target(), -1).body();
    synchronized (this) {
      latencies.recordNanos(System.nanoTime() - startNanos);
    }
    AnswerChecker.requireEqualRows(
        tile.target(),
        List.copyOf(tile.expectedRows().values()),
        List.copyOf(ApiClient.JSON.readTree(body).path("rows").values()));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
