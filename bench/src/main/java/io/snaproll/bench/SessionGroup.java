package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * The sessions of one event loop, which owns all of this state. Pages arrive as a Poisson process
 * that never waits for an answer, and every latency runs from the page's intended send time.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timer tasks report failures to the monitor.
final class SessionGroup {
  private static final int MIN_TILES_PER_PAGE = 4;
  private static final int MAX_TILES_PER_PAGE = 8;
  static final double MEAN_TILES_PER_PAGE = (MIN_TILES_PER_PAGE + MAX_TILES_PER_PAGE) / 2.0;

  private static final int MAX_PAGES_PER_TASK = 64;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 100;

  // Over all event loops. The model scans many groups for a tile over all sellers.
  private static final Duration SELLER_SAMPLE_INTERVAL = Duration.ofMillis(10);
  private static final Duration MARKETPLACE_SAMPLE_INTERVAL = Duration.ofMillis(250);

  /** Receives sampled answers on the event loop. */
  interface SampleSink {
    void submitSample(Tile tile, long snapshotId, byte[] body);
  }

  /** What all groups share. */
  record Settings(
      Server server,
      Marketplace marketplace,
      TileMix tileMix,
      int groupCount,
      int sessionCount,
      SampleSink sampleSink,
      RunMonitor monitor) {}

  private final Settings settings;
  private final EventLoop eventLoop;
  private final List<ConnectionPool> pools;
  private final SplittableRandom random;
  private final long[] sessionTokens;
  private final Map<TileType, Long> nextSampleNanos = new EnumMap<>(TileType.class);
  private final Runnable startDuePagesTask;
  private List<ConnectionPool> activePools;
  private QueryStats stats = new QueryStats();
  private double meanPageGapNanos;
  private long nextPageNanos;
  private long stopNanos;
  private boolean isScheduling;
  private int openPageCount;

  SessionGroup(
      Settings settings, EventLoop eventLoop, List<ConnectionPool> pools, SplittableRandom random) {
    this.settings = settings;
    this.eventLoop = eventLoop;
    this.pools = pools;
    activePools = pools;
    this.random = random;
    sessionTokens = new long[Math.ceilDiv(settings.sessionCount(), settings.groupCount())];
    startDuePagesTask = settings.monitor().supervise(this::startDuePages);
    eventLoop.scheduleWithFixedDelay(
        settings.monitor().supervise(() -> pools.forEach(pool -> pool.maintain(System.nanoTime()))),
        0,
        MAINTENANCE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  boolean isFullyConnected() {
    return pools.stream().allMatch(ConnectionPool::isFullyConnected);
  }

  /** Whether every page of the last schedule has been sent and has ended. */
  boolean isIdle() {
    return !isScheduling && openPageCount == 0;
  }

  /** Offers this group's share of {@code queryRate}. The group must be idle. */
  void start(int queryRate, Duration duration, long minSnapshotId) {
    Arrays.setAll(sessionTokens, index -> Math.max(sessionTokens[index], minSnapshotId));
    nextSampleNanos.clear();
    setQueryRate(queryRate);
    long nowNanos = System.nanoTime();
    stopNanos = nowNanos + duration.toNanos();
    nextPageNanos = nowNanos + drawPageGapNanos();
    isScheduling = true;
    startDuePagesTask.run();
  }

  void setQueryRate(int queryRate) {
    meanPageGapNanos = 1e9 * MEAN_TILES_PER_PAGE * settings.groupCount() / queryRate;
  }

  void setActiveNodes(List<Integer> nodeIndexes) {
    activePools = nodeIndexes.stream().map(pools::get).toList();
  }

  /** Cancels the pages that have not been started. */
  void cancel() {
    stopNanos = nextPageNanos;
  }

  /** Returns the statistics since the previous call. */
  QueryStats takeStats() {
    QueryStats taken = stats;
    stats = new QueryStats();
    return taken;
  }

  private long drawPageGapNanos() {
    return (long) (random.nextExponential() * meanPageGapNanos);
  }

  private void startDuePages() {
    for (int count = 0; nextPageNanos - stopNanos < 0; count++) {
      long lagNanos = System.nanoTime() - nextPageNanos;
      if (lagNanos < 0 || count == MAX_PAGES_PER_TASK) {
        // A positive delay lets the loop read responses before it starts more overdue pages.
        eventLoop.schedule(startDuePagesTask, Math.max(1000, -lagNanos), TimeUnit.NANOSECONDS);
        return;
      }
      stats.generatorLag.recordNanos(lagNanos);
      startPage(nextPageNanos);
      nextPageNanos += drawPageGapNanos();
    }
    isScheduling = false;
  }

  private void startPage(long dueNanos) {
    int tileCount = random.nextInt(MIN_TILES_PER_PAGE, MAX_TILES_PER_PAGE + 1);
    Page page = new Page(random.nextInt(sessionTokens.length), dueNanos, tileCount);
    openPageCount++;
    int sellerId = settings.marketplace().drawPageSellerId(random);
    for (int index = 0; index < tileCount; index++) {
      Tile tile = settings.tileMix().drawTile(settings.marketplace(), random, sellerId);
      drawPool().submit(new TileRequest(page, settings.server().substituteTile(tile)));
    }
  }

  /** Draws a node, and redraws like a load balancer while it accepts no connections. */
  private ConnectionPool drawPool() {
    ConnectionPool pool = activePools.get(random.nextInt(activePools.size()));
    while (!pool.isReachable() && activePools.stream().anyMatch(ConnectionPool::isReachable)) {
      pool = activePools.get(random.nextInt(activePools.size()));
    }
    return pool;
  }

  private boolean claimSample(TileType type, long nowNanos) {
    Long dueNanos = nextSampleNanos.get(type);
    if (dueNanos != null && nowNanos - dueNanos < 0) {
      return false;
    }
    Duration interval = type.sellerCount > 0 ? SELLER_SAMPLE_INTERVAL : MARKETPLACE_SAMPLE_INTERVAL;
    nextSampleNanos.put(type, nowNanos + interval.toNanos() * settings.groupCount());
    return true;
  }

  private static final class Page {
    final int sessionIndex;
    final long dueNanos;
    int openTileCount;
    boolean hasFailed;

    Page(int sessionIndex, long dueNanos, int tileCount) {
      this.sessionIndex = sessionIndex;
      this.dueNanos = dueNanos;
      openTileCount = tileCount;
    }
  }

  private final class TileRequest implements ConnectionPool.Request {
    private final Page page;
    private final Tile tile;
    private long minSnapshotId;
    private boolean isSampled;

    TileRequest(Page page, Tile tile) {
      this.page = page;
      this.tile = tile;
    }

    @Override
    public long getDueNanos() {
      return page.dueNanos;
    }

    @Override
    public void writeRequest(TileCodec codec, ByteBuf output) {
      // Chosen before sending, so that fast answers are not likelier to be checked.
      isSampled =
          settings.server().hasCheckableAnswers() && claimSample(tile.type(), page.dueNanos);
      minSnapshotId = sessionTokens[page.sessionIndex];
      codec.writeRequest(tile, minSnapshotId, isSampled, output);
    }

    @Override
    public void handleResponse(TileCodec response) {
      int status = response.getStatus();
      if (status == 200) {
        handleAnswer(response);
      } else if (status == 429 || status == 503) {
        stats.refusedCount++;
        endWithoutAnswer();
      } else if (status >= 500) {
        handleFailure();
      } else {
        throw new RunFailedException(
            "%s failed with status %d: %s"
                .formatted(tile.formatTarget(), status, new String(response.copyBody(), UTF_8)));
      }
    }

    @Override
    public void handleFailure() {
      stats.failedCount++;
      endWithoutAnswer();
    }

    private void handleAnswer(TileCodec response) {
      long snapshotId = response.getSnapshotId();
      if (snapshotId < minSnapshotId) {
        throw new RunFailedException(
            "a session went backward: %s&min_snapshot=%d was answered with Snapshot-Id %s"
                .formatted(
                    tile.formatTarget(), minSnapshotId, snapshotId < 0 ? "missing" : snapshotId));
      }
      sessionTokens[page.sessionIndex] = Math.max(sessionTokens[page.sessionIndex], snapshotId);
      long latencyNanos = System.nanoTime() - page.dueNanos;
      stats.answeredCount++;
      stats.answerByteCount += response.getBodyLength();
      stats.getTileLatencies(tile.type()).recordNanos(latencyNanos);
      if (isSampled) {
        settings.sampleSink().submitSample(tile, snapshotId, response.copyBody());
      }
      endTile(latencyNanos);
    }

    private void endWithoutAnswer() {
      stats.getTileLatencies(tile.type()).recordFailure();
      page.hasFailed = true;
      endTile(0);
    }

    private void endTile(long latencyNanos) {
      if (--page.openTileCount > 0) {
        return;
      }
      openPageCount--;
      if (page.hasFailed) {
        stats.pages.recordFailure();
      } else {
        stats.pages.recordNanos(latencyNanos);
      }
    }
  }
}
