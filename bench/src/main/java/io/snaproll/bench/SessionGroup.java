package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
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

  private static final int SESSION_COUNT = 43_000;

  /** How a tile's node is chosen. */
  enum Routing {
    RANDOM,
    /** Of two random nodes, the one with fewer open requests, as in a load balancer. */
    LEAST_REQUESTS,
    /** Like {@link #LEAST_REQUESTS}, among the owners of the seller unless its shard is hot. */
    SELLER;

    @Override
    public String toString() {
      return Main.formatLabel(this);
    }
  }

  /**
   * The time between two samples of one tile type, over all groups. The model scans many groups for
   * a ranking or a tile over all sellers.
   */
  enum Sampling {
    DENSE(Duration.ofMillis(10), Duration.ofMillis(250)),
    /** For samples that are stored, and checked after the run. */
    SPARSE(Duration.ofMillis(100), Duration.ofSeconds(2));

    private final Duration sellerInterval;
    private final Duration marketplaceInterval;

    Sampling(Duration sellerInterval, Duration marketplaceInterval) {
      this.sellerInterval = sellerInterval;
      this.marketplaceInterval = marketplaceInterval;
    }

    long getIntervalNanos(TileType type) {
      boolean isScan = type.sellerCount == 0 || type.getTopRowCount() > 0;
      // The model has about four times as many groups of products as of revenue.
      boolean readsProducts = type == TileType.TOP_PRODUCTS || type == TileType.CATEGORY_SERIES;
      return (isScan ? marketplaceInterval : sellerInterval).toNanos() * (readsProducts ? 4 : 1);
    }
  }

  /** Receives sampled answers on the event loop. */
  interface SampleSink {
    void submitSample(Tile tile, long snapshotId, byte[] body);
  }

  /** What all groups share. */
  record Settings(
      TileServer server,
      Marketplace marketplace,
      TileDistribution tileMix,
      Routing routing,
      Sampling sampling,
      SampleSink sampleSink,
      RunMonitor monitor) {}

  private final Settings settings;
  private final int groupCount;
  private final EventLoop eventLoop;
  private final List<ConnectionPool> pools;
  private final SellerRouter sellerRouter;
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
  private long markNanos = System.nanoTime();
  private long unansweredCountSinceMark;

  /** This is one of {@code groupCount} groups, in all generator processes. */
  SessionGroup(
      Settings settings,
      int groupCount,
      EventLoop eventLoop,
      List<ConnectionPool> pools,
      SellerRouter sellerRouter,
      SplittableRandom random) {
    this.sellerRouter = sellerRouter;
    this.settings = settings;
    this.groupCount = groupCount;
    this.eventLoop = eventLoop;
    this.pools = pools;
    activePools = pools;
    this.random = random;
    sessionTokens = new long[Math.ceilDiv(SESSION_COUNT, groupCount)];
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
    setQueryRate(queryRate);
    long nowNanos = System.nanoTime();
    // A random phase keeps the groups from sampling at the same time.
    for (TileType type : settings.tileMix().listTypes()) {
      nextSampleNanos.put(type, nowNanos + random.nextLong(getSampleIntervalNanos(type)));
    }
    stopNanos = nowNanos + duration.toNanos();
    nextPageNanos = nowNanos + drawPageGapNanos();
    isScheduling = true;
    startDuePagesTask.run();
  }

  void setQueryRate(int queryRate) {
    meanPageGapNanos = 1e9 * MEAN_TILES_PER_PAGE * groupCount / queryRate;
  }

  void setActiveNodes(List<Integer> nodeIndexes) {
    activePools = nodeIndexes.stream().map(pools::get).toList();
  }

  /** Cancels the pages that have not been started. */
  void cancel() {
    stopNanos = nextPageNanos;
  }

  void setMark(long timeNanos) {
    markNanos = timeNanos;
    unansweredCountSinceMark = 0;
  }

  long getUnansweredCountSinceMark() {
    return unansweredCountSinceMark;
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
    int requestSize = settings.server().takesWholePages() ? tileCount : 1;
    for (int index = 0; index < tileCount; index += requestSize) {
      List<Tile> tiles = new ArrayList<>(requestSize);
      while (tiles.size() < requestSize) {
        Tile tile = settings.tileMix().drawTile(settings.marketplace(), random, sellerId);
        tiles.add(settings.server().substituteTile(tile));
      }
      choosePool(tiles).submit(new TileRequest(page, tiles));
    }
  }

  private ConnectionPool choosePool(List<Tile> tiles) {
    if (settings.routing() == Routing.RANDOM) {
      return drawPool();
    }
    ConnectionPool best = null;
    for (ConnectionPool owner : sellerRouter.findOwners(tiles)) {
      if (owner.isReachable() && activePools.contains(owner)) {
        best = best == null ? owner : chooseLessBusy(best, owner);
      }
    }
    return best != null ? best : chooseLessBusy(drawPool(), drawPool());
  }

  private ConnectionPool chooseLessBusy(ConnectionPool first, ConnectionPool second) {
    int difference = first.getOpenRequestCount() - second.getOpenRequestCount();
    return difference < 0 || (difference == 0 && random.nextBoolean()) ? first : second;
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
    if (nowNanos - requireNonNull(nextSampleNanos.get(type)) < 0) {
      return false;
    }
    nextSampleNanos.put(type, nowNanos + getSampleIntervalNanos(type));
    return true;
  }

  private long getSampleIntervalNanos(TileType type) {
    return settings.sampling().getIntervalNanos(type) * groupCount;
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
    private final List<Tile> tiles;
    private long minSnapshotId;

    /** A bit for each index of {@link #tiles}. */
    private int sampledTileBits;

    TileRequest(Page page, List<Tile> tiles) {
      this.page = page;
      this.tiles = tiles;
    }

    @Override
    public long getDueNanos() {
      return page.dueNanos;
    }

    @Override
    public TileQuery createQuery() {
      // Chosen before sending, so that fast answers are not likelier to be checked.
      for (int index = 0;
          index < tiles.size() && settings.server().hasCheckableAnswers();
          index++) {
        if (claimSample(tiles.get(index).type(), page.dueNanos)) {
          sampledTileBits |= 1 << index;
        }
      }
      minSnapshotId = sessionTokens[page.sessionIndex];
      return new TileQuery(tiles, minSnapshotId, sampledTileBits != 0);
    }

    @Override
    public void handleResponse(TileResponse response) {
      int status = response.getStatus();
      if (status == 200) {
        handleAnswer(response);
      } else if (status == 429 || status == 503) {
        stats.refusedCount += tiles.size();
        endWithoutAnswer();
      } else if (status >= 500) {
        handleFailure();
      } else {
        throw new RunFailedException(
            "%s failed with status %d: %s"
                .formatted(formatTargets(), status, new String(response.copyBody(), UTF_8)));
      }
    }

    @Override
    public void handleFailure() {
      stats.failedCount += tiles.size();
      endWithoutAnswer();
    }

    private void handleAnswer(TileResponse response) {
      long snapshotId = response.getSnapshotId();
      if (snapshotId < minSnapshotId) {
        throw new RunFailedException(
            "a session went backward: %s&min_snapshot=%d was answered with Snapshot-Id %s"
                .formatted(
                    formatTargets(), minSnapshotId, snapshotId < 0 ? "missing" : snapshotId));
      }
      sessionTokens[page.sessionIndex] = Math.max(sessionTokens[page.sessionIndex], snapshotId);
      long latencyNanos = System.nanoTime() - page.dueNanos;
      stats.answeredCount += tiles.size();
      stats.answerByteCount += response.getBodyLength();
      for (int index = 0; index < tiles.size(); index++) {
        Tile tile = tiles.get(index);
        stats.getTileLatencies(tile.type()).recordNanos(latencyNanos);
        if ((sampledTileBits & (1 << index)) != 0) {
          settings.sampleSink().submitSample(tile, snapshotId, response.copyAnswer(index));
        }
      }
      endTiles(latencyNanos);
    }

    private void endWithoutAnswer() {
      tiles.forEach(tile -> stats.getTileLatencies(tile.type()).recordFailure());
      if (page.dueNanos - markNanos >= 0) {
        unansweredCountSinceMark += tiles.size();
      }
      page.hasFailed = true;
      endTiles(0);
    }

    private String formatTargets() {
      return tiles.stream().map(Tile::formatTarget).collect(joining(" and "));
    }

    private void endTiles(long latencyNanos) {
      page.openTileCount -= tiles.size();
      if (page.openTileCount > 0) {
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
