package io.snaproll.query.coordinate;

import static io.snaproll.query.BenchmarkData.TODAY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.change.ChangeWriter;
import io.snaproll.query.RollupFixture;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Contributions;
import io.snaproll.schema.View;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Measures the shards of {@code examples/normalized.sql} in one thread, without operators: the
 * apply of 87,000 events a second, and each kind of tile from its text to its JSON, as on a node
 * that answers 83,000 a second. {@code bin/bench-rollup normalized} runs it. The changes have the
 * groups of the workload, but arbitrary values.
 *
 * <p>With the arguments {@code EVENTS HEAP_MB DIRECTORY [TILE_PATTERN]}, a history of so many
 * events is checkpointed after each million, and the tables beyond that heap are read from the
 * segments. A later run takes the history from the directory.
 */
final class NormalizedTileBenchmark {
  private static final int SELLER_COUNT = 60_000;
  private static final int CATALOG_SIZE = 33;
  private static final int DAY_COUNT = 400;
  private static final int HISTORY_ORDERS_PER_DAY = 4_500;
  private static final int ORDERS_PER_MILLION_EVENTS = 300_000;
  private static final int ORDERS_PER_SNAPSHOT = 520;
  private static final int TILES_PER_SNAPSHOT = 1_667;
  private static final int SNAPSHOTS_PER_ROUND = 250;
  private static final int WRITER_COUNT = 8;
  private static final int[] CURRENCY_BY_DECILE = {0, 0, 0, 0, 0, 1, 1, 1, 2, 3};
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record TileType(String name, double share, Supplier<String> texts) {}

  private final RollupFixture fixture;
  private final List<View> views;
  private final Contribution[] contributions;
  private final ChangeWriter[] writers = new ChangeWriter[WRITER_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);
  private final TileReader reader = new TileReader(16 << 20);
  private final ByteBuf output = Unpooled.directBuffer(1 << 20);
  private final Map<String, long[]> nanosAndCounts = new TreeMap<>();
  private long snapshotId;

  /** Null, or the history's last checkpoint, as a node reads it for a tag or an old pin. */
  private RollupFixture archived;

  private NormalizedTileBenchmark() throws IOException {
    fixture = new RollupFixture(Files.readString(Path.of("examples/normalized.sql")), 64);
    views = fixture.schema.views();
    contributions =
        views.stream().map(view -> new Contribution(view.output())).toArray(Contribution[]::new);
    Arrays.setAll(writers, _ -> new ChangeWriter(64));
  }

  private void applyHistory() {
    for (long day = TODAY - DAY_COUNT + 1; day <= TODAY; day++) {
      Shard.apply(fixture.shards, ++snapshotId, drawChanges(HISTORY_ORDERS_PER_DAY, day));
      fixture.release(snapshotId);
    }
  }

  private void restoreHistory(long eventCount, long heapBytes, Path directory) throws IOException {
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    checkpoints.useDisk(directory.resolve("node"));
    if (checkpoints.findNewestCheckpointId() == 0) {
      writeHistory(checkpoints, eventCount, heapBytes);
    }
    snapshotId = checkpoints.findNewestCheckpointId();
    checkpoints.restoreShards(snapshotId, heapBytes / fixture.shards.length);
    archived = checkpoints.openArchived(snapshotId);
    for (Shard shard : archived.shards) {
      for (Segment segment : shard.listSegments()) {
        segment.loadAll();
      }
    }
  }

  private void writeHistory(CheckpointFixture checkpoints, long eventCount, long heapBytes)
      throws IOException {
    int dailyCount = (int) (eventCount * ORDERS_PER_MILLION_EVENTS / 1_000_000 / DAY_COUNT);
    long orderCount = 0;
    for (long day = TODAY - DAY_COUNT + 1; day <= TODAY; day++) {
      Shard.apply(fixture.shards, ++snapshotId, drawChanges(dailyCount, day));
      orderCount += dailyCount;
      if (orderCount % ORDERS_PER_MILLION_EVENTS < dailyCount || day == TODAY) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        checkpoints.writeCheckpoints(snapshotId, snapshotId);
        long checkpointNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
        checkpoints.evictShards(snapshotId, heapBytes / fixture.shards.length);
        List<SegmentReference> segments = checkpoints.deleteReplacedSegments();
        System.out.printf(
            "%,d orders: the checkpoint took %,d ms and wrote %,d MB; %d segments have %,d MB%n",
            orderCount,
            checkpointNanos / 1_000_000,
            checkpoints.takeTraffic().writtenBytes() >> 20,
            segments.size(),
            segments.stream().mapToLong(SegmentReference::sizeBytes).sum() >> 20);
      }
    }
  }

  public static void main(String[] arguments) throws IOException {
    NormalizedTileBenchmark benchmark = new NormalizedTileBenchmark();
    if (arguments.length == 0) {
      benchmark.applyHistory();
    } else {
      benchmark.restoreHistory(
          Long.parseLong(arguments[0]), Long.parseLong(arguments[1]) << 20, Path.of(arguments[2]));
    }
    benchmark.fixture.combineTotals();
    for (int round = 0; round < 5; round++) {
      benchmark.measureRound(arguments.length > 3 ? arguments[3] : ".*");
    }
  }

  private void measureRound(String tilePattern) {
    nanosAndCounts.clear();
    List<TileType> types =
        listTileTypes().stream().filter(type -> type.name.matches(tilePattern)).toList();
    for (int i = 0; i < SNAPSHOTS_PER_ROUND; i++) {
      List<byte[]> changes = drawChanges(ORDERS_PER_SNAPSHOT, TODAY);
      measureWork(
          "apply",
          1,
          () -> Shard.apply(fixture.shards, fixture.combinedTotals, ++snapshotId, changes));
      if (i % 25 == 0) {
        measureWork("release", 1, () -> fixture.release(snapshotId - 500));
      }
      for (TileType type : types) {
        List<String> texts = new ArrayList<>();
        while (texts.size() < type.share * TILES_PER_SNAPSHOT) {
          texts.add(type.texts.get());
        }
        measureWork(type.name, texts.size(), () -> texts.forEach(text -> answerTile(type, text)));
        if (archived != null && i % 5 == 0) {
          Query query = fixture.parser.parse(type.texts.get());
          measureWork(type.name + " at a tag", 1, () -> runScan(query, archived));
        }
      }
    }
    System.out.printf(
        "%nsnapshot %d: shards %d MB, combined totals %d MB%n",
        snapshotId,
        fixture.estimateSizeBytes() >> 20,
        fixture.combinedTotals.estimateSizeBytes() >> 20);
    nanosAndCounts.forEach(
        (name, totals) ->
            System.out.printf(
                "%-32s %,9d calls %,11.1f us each %6.1f%% of a core%n",
                name,
                totals[1],
                totals[0] / 1e3 / totals[1],
                totals[0] / 2e5 / SNAPSHOTS_PER_ROUND));
  }

  private void measureWork(String name, int count, Runnable work) {
    long[] totals = nanosAndCounts.computeIfAbsent(name, _ -> new long[2]);
    totals[0] -= THREADS.getCurrentThreadCpuTime();
    work.run();
    totals[0] += THREADS.getCurrentThreadCpuTime();
    totals[1] += count;
  }

  private void answerTile(TileType type, String text) {
    Query query = fixture.parser.parse(text);
    List<QueryResult> results =
        reader.tryRead(List.of(query), fixture.getShardSet(), snapshotId, 1);
    output.clear();
    if (results != null) {
      results.getFirst().writeJson(output);
      return;
    }
    measureWork(type.name + ", of which scans", 1, () -> runScan(query, fixture));
  }

  private void runScan(Query query, RollupFixture source) {
    long readId = source.shards[0].snapshotId();
    output.clear();
    QueryResult.merge(
            query,
            List.of(source.getShardSet().execute(query, readId, WorkLimits.NONE)),
            WorkLimits.NONE)
        .writeJson(output);
  }

  private List<TileType> listTileTypes() {
    String revenue = "seller_daily_revenue?";
    return List.of(
        new TileType(
            "revenue series", 0.42, () -> drawSellerSeries(revenue + "group_by=day,currency")),
        new TileType(
            "revenue total",
            0.14,
            () -> revenue + "group_by=currency&seller_id=" + drawPageSeller() + drawRange(1, 365)),
        new TileType(
            "revenue of ten sellers",
            0.028,
            () ->
                revenue
                    + "group_by=seller_id,currency&seller_id="
                    + Stream.generate(() -> Integer.toString(drawZipf(SELLER_COUNT)))
                        .limit(10)
                        .collect(joining(","))
                    + drawRange(30, 30)),
        new TileType("USD series", 0.0375, () -> drawSellerSeries("seller_daily_usd?group_by=day")),
        new TileType(
            "marketplace series", 0.1, () -> revenue + "group_by=day,currency" + drawRange(1, 90)),
        new TileType(
            "top sellers",
            0.007,
            () ->
                revenue
                    + "currency=C0&group_by=seller_id&order_by=-net_cents&limit=10"
                    + drawRange(1, 30)),
        new TileType("top products", 0.1, this::drawTopProducts),
        new TileType(
            "buyer series", 0.0375, () -> drawSellerSeries("seller_daily_buyers?group_by=day")),
        new TileType(
            "buyers of 30 days", 0.01, () -> drawSellerSeries("seller_daily_buyers?group_by=")),
        new TileType(
            "order value series",
            0.0375,
            () -> drawSellerSeries("seller_daily_order_values?group_by=day,currency")),
        new TileType(
            "order values of 30 days",
            0.01,
            () -> drawSellerSeries("seller_daily_order_values?group_by=currency")),
        new TileType(
            "refund series",
            0.0375,
            () -> drawSellerSeries("seller_daily_refunds?group_by=day,currency")),
        new TileType(
            "region totals",
            0.025,
            () -> "region_daily_revenue?group_by=region,currency" + drawRange(1, 30)),
        new TileType(
            "category series",
            0.025,
            () ->
                "category_daily_sales?group_by=day,currency&category=c"
                    + random.nextInt(50)
                    + drawRange(30, 30)));
  }

  private String drawSellerSeries(String prefix) {
    return prefix + "&seller_id=" + drawPageSeller() + drawRange(30, 30);
  }

  private String drawTopProducts() {
    int seller = drawPageSeller();
    return "seller_product_sales?group_by=product_id&order_by=-sales_cents&limit=5&seller_id=%d&currency=C%d%s"
        .formatted(seller, CURRENCY_BY_DECILE[seller % 10], drawRange(1, 30));
  }

  private String drawRange(int minDayCount, int maxDayCount) {
    int dayCount = random.nextInt(minDayCount, maxDayCount + 1);
    long lastDay = TODAY - (random.nextInt(5) == 0 ? random.nextInt(DAY_COUNT - dayCount + 1) : 0);
    return "&day.gte="
        + LocalDate.ofEpochDay(lastDay - dayCount + 1)
        + "&day.lte="
        + LocalDate.ofEpochDay(lastDay);
  }

  private int drawPageSeller() {
    return random.nextInt(100) < 26 ? 1 : drawZipf(SELLER_COUNT);
  }

  private int drawZipf(int count) {
    return (int) Math.pow(count + 1, random.nextDouble());
  }

  /** Of the orders, 8% change an earlier day, and 1.4% have the products of another seller. */
  private List<byte[]> drawChanges(int orderCount, long today) {
    for (int i = 0; i < orderCount; i++) {
      int seller = drawZipf(SELLER_COUNT);
      long day =
          random.nextInt(100) < 8 ? random.nextLong(TODAY - DAY_COUNT + 1, today + 1) : today;
      addOrder(seller, random.nextInt(1_000) < 14 ? drawZipf(SELLER_COUNT) : seller, day);
    }
    return Arrays.stream(writers).map(ChangeWriter::finish).toList();
  }

  private void addOrder(int seller, int productSeller, long day) {
    byte[] currency =
        encodeName(
            "C", random.nextInt(20) == 0 ? random.nextInt(4) : CURRENCY_BY_DECILE[seller % 10]);
    addChange(0, seller, day, currency);
    if (random.nextInt(10) == 0) {
      addChange(1, seller, day, currency, encodeName("reason", random.nextInt(6)));
    }
    addChange(2, seller, day);
    addChange(3, seller, day, null);
    if (random.nextInt(10) < 3) {
      addChange(3, seller, day, random.nextLong(TODAY - DAY_COUNT, day));
    }
    addChange(4, seller, day, currency);
    addChange(6, encodeName("r", seller % 12), encodeName("t", seller / 12 % 3), day, currency);
    for (int i = random.nextInt(3); i >= 0; i--) {
      long product = productSeller + (drawZipf(CATALOG_SIZE) - 1L) * SELLER_COUNT;
      addChange(5, seller, product, day, currency);
      addChange(7, encodeName("c", product * 31 / 7 % 50), day, currency);
    }
  }

  private static byte[] encodeName(String prefix, long number) {
    return (prefix + number).getBytes(UTF_8);
  }

  private void addChange(int viewIndex, Object... dimensions) {
    Contribution contribution = contributions[viewIndex];
    Contributions.setDimensions(contribution, dimensions);
    long[] addends = contribution.accumulators();
    Arrays.fill(addends, 1, addends.length - 1, 100 + random.nextLong(500L << random.nextInt(8)));
    addends[0] = 1;
    writers[random.nextInt(WRITER_COUNT)].append(views.get(viewIndex), contribution, false);
  }
}
