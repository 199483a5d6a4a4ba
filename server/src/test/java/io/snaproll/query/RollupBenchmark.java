package io.snaproll.query;

import static io.snaproll.query.BenchmarkData.COMMITS_PER_SECOND;
import static io.snaproll.query.BenchmarkData.COMMIT_EVENT_COUNT;

import com.google.common.io.MoreFiles;
import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.snaproll.lake.maintenance.Maintenance;
import io.snaproll.query.BenchmarkData.Distribution;
import io.snaproll.query.BenchmarkData.Shape;
import io.snaproll.query.format.CsvWriter;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.replica.CheckpointFixture;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Measures the rollup engine in one thread: memory, apply, and queries from their execution to
 * their JSON, without parsing or any cache of answers. {@code bin/bench-rollup} runs it; the
 * arguments are names of {@link #SHAPES}.
 *
 * <p>A <em>warm</em> time is the mean CPU time of different queries of one type, in the median
 * round. A <em>cold</em> time is the median after a pass over a buffer of twice the L3 cache.
 */
final class RollupBenchmark {
  private static final Map<String, Shape> SHAPES = new LinkedHashMap<>();

  static {
    SHAPES.put("standard", new Shape(Distribution.SPARSE_ZIPF, 60_000, 400, 4, 1));
    SHAPES.put("zipf", new Shape(Distribution.DENSE_ZIPF, 60_000, 90, 4, 1));
    SHAPES.put("equal", new Shape(Distribution.DENSE_EQUAL, 60_000, 90, 1, 1));
    SHAPES.put("equal-year", new Shape(Distribution.DENSE_EQUAL, 60_000, 400, 1, 1));
    SHAPES.put("production", new Shape(Distribution.DENSE_ZIPF, 60_000, 400, 4, 1));
    SHAPES.put("mixed", new Shape(Distribution.DENSE_AND_ZIPF, 60_000, 400, 4, 1));
    SHAPES.put("mixed-large", new Shape(Distribution.DENSE_AND_ZIPF, 600_000, 64, 4, 1));
    SHAPES.put("sparse", new Shape(Distribution.SPARSE_EQUAL, 60_000, 760, 4, 1L << 32));
    SHAPES.put("currencies", new Shape(Distribution.SPARSE_ZIPF, 60_000, 400, 150, 1));
    SHAPES.put("large", new Shape(Distribution.SPARSE_ZIPF, 600_000, 760, 4, 1));
  }

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long[] EVICTION_BUFFER = new long[(64 << 20) / Long.BYTES];
  private static final long MEASUREMENT_NANOS = 60_000_000;
  private static final int CHECKPOINT_COUNT = 10;
  private static final int CHECKPOINT_EVENT_COUNT = 1_000_000;
  private static final int FIRST_RANKING_COUNT = 500;
  private static final int WARM_ROUND_COUNT = 7;
  private static final int COLD_SAMPLE_COUNT = 21;
  private static final String TOP = "currency=C0&group_by=seller_id&order_by=-net_cents&limit=";

  private final BenchmarkData data;
  private final ByteBuf output = Unpooled.buffer();
  private final long pinnedId;
  private RollupFixture source;
  private long readId;

  private RollupBenchmark(Shape shape) {
    long baseBytes = measureHeapBytes();
    data = new BenchmarkData(shape);
    source = data.fixture;
    pinnedId = data.snapshotId;
    long heapBytes = measureHeapBytes() - baseBytes;
    long groupCount = data.countGroups();
    System.out.printf(
        "%,d groups, %.1f heap bytes each%n", groupCount, (double) heapBytes / groupCount);
  }

  public static void main(String[] arguments) throws IOException {
    for (String name : arguments.length == 0 ? SHAPES.keySet() : List.of(arguments)) {
      Shape shape = getShape(name);
      System.out.printf("%n%s: %s%n", name, shape);
      new RollupBenchmark(shape).run();
    }
  }

  static Shape getShape(String name) {
    Shape shape = SHAPES.get(name);
    if (shape == null) {
      throw new IllegalArgumentException("shape=" + name + " is not one of " + SHAPES.keySet());
    }
    return shape;
  }

  private void run() throws IOException {
    readId = data.snapshotId;
    timeQuery(
        "top 10, 7 days, never asked", () -> TOP + 10 + BenchmarkData.formatRange(7, 0), false);
    timeQuery("top 10, 7 days", () -> TOP + 10 + BenchmarkData.formatRange(7, 0));
    timeQuery("top 10, 30 days", () -> TOP + 10 + BenchmarkData.formatRange(30, 0));
    timeQuery(
        "bottom 10, 7 days", () -> TOP.replace("-", "") + 10 + BenchmarkData.formatRange(7, 0));
    timeApply(60);
    readId = data.snapshotId;
    timeTiles("");
    timeWideQueries();
    readId = data.snapshotId - 1;
    timeTiles("superseded: ");
    readId = pinnedId;
    timeTiles("pinned: ");
    timeBulkOperations();
    Path directory = Files.createTempDirectory("snaproll-bench-rollup");
    try {
      timeSegments(directory);
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  /** Applies 87,000 events for each simulated second, with 40 s of retention and one pin. */
  private void timeApply(int secondCount) {
    long applyNanos = 0;
    long releaseNanos = 0;
    long byteCount = 0;
    int eventCount = 0;
    for (int commit = 0; commit < secondCount * COMMITS_PER_SECOND; commit++) {
      List<byte[]> changes = data.drawChanges(COMMIT_EVENT_COUNT);
      if (commit >= secondCount * COMMITS_PER_SECOND / 2 && commit % 15 == 0) {
        evictCaches();
        byteCount -= THREADS.getCurrentThreadAllocatedBytes();
        applyNanos += measureCpuNanos(() -> data.applyChanges(changes));
        byteCount += THREADS.getCurrentThreadAllocatedBytes();
        eventCount += COMMIT_EVENT_COUNT;
      } else {
        data.applyChanges(changes);
      }
      if (commit % (COMMITS_PER_SECOND / 2) == 0) {
        long oldestId = data.snapshotId - 40L * COMMITS_PER_SECOND;
        releaseNanos = measureCpuNanos(() -> data.fixture.release(oldestId, pinnedId));
      }
    }
    System.out.printf(
        "apply, cold: %d ns and %d bytes an event; last release of all shards %.1f ms%n",
        applyNanos / eventCount, byteCount / eventCount, releaseNanos / 1e6);
  }

  private void timeTiles(String prefix) {
    timeQuery(
        prefix + "seller series", () -> drawSellers(1, "day,currency") + data.drawRange(30, 30));
    timeQuery(prefix + "seller total", () -> drawSellers(1, "currency") + data.drawRange(1, 365));
    timeQuery(
        prefix + "ten sellers",
        () -> drawSellers(10, "seller_id,currency") + data.drawRange(30, 30));
    timeQuery(prefix + "marketplace series", () -> "group_by=day,currency" + data.drawRange(1, 90));
    timeQuery(prefix + "marketplace total", () -> "group_by=currency" + data.drawRange(1, 90));
    Supplier<String> ranking = () -> TOP + 10 + data.drawRange(1, 30);
    long nanos =
        measureCpuNanos(
            () -> IntStream.range(0, FIRST_RANKING_COUNT).forEach(_ -> runQuery(parse(ranking))));
    System.out.printf(
        "%stop 10, first %d: mean %.1f us%n",
        prefix, FIRST_RANKING_COUNT, nanos / 1e3 / FIRST_RANKING_COUNT);
    timeQuery(prefix + "top 10, 1 to 30 days", ranking);
    timeQuery(prefix + "top 10, 365 days", () -> TOP + 10 + data.drawRange(365, 365));
  }

  private void timeWideQueries() {
    timeQuery("seller series, 1 day", () -> drawSellers(1, "day,currency") + data.drawRange(1, 1));
    timeQuery(
        "seller series, 760 days", () -> drawSellers(1, "day,currency") + data.drawRange(760, 760));
    timeQuery(
        "seller total, 760 days", () -> drawSellers(1, "currency") + data.drawRange(760, 760));
    timeQuery(
        "5,000 sellers, totals",
        () -> drawSellers(5_000, "seller_id,currency") + data.drawRange(30, 30));
    timeQuery(
        "5,000 sellers, by day", () -> drawSellers(5_000, "day,currency") + data.drawRange(30, 30));
    timeQuery("top 10, 1 day", () -> TOP + 10 + data.drawRange(1, 1));
    timeQuery("top 10, 760 days", () -> TOP + 10 + data.drawRange(760, 760));
    timeQuery("top 1,000, 30 days", () -> TOP + 1_000 + data.drawRange(30, 30));
  }

  private void timeBulkOperations() {
    List<byte[]> changes = data.drawChanges(200_000);
    long applyNanos = measureCpuNanos(() -> data.applyChanges(changes));
    long exportNanos = measureCpuNanos(() -> exportGroups(data.snapshotId));
    System.out.printf(
        "200,000 events %d ms; CSV of all groups %d ms%n",
        applyNanos / 1_000_000, exportNanos / 1_000_000);
  }

  /** Checkpoints 2 minutes of peak ingest, and reads the shards from the segments. */
  private void timeSegments(Path directory) throws IOException {
    CheckpointFixture checkpoints = new CheckpointFixture(data.fixture, directory);
    timeStorage(
        "first checkpoint",
        checkpoints,
        () -> checkpoints.writeCheckpoints(data.snapshotId, data.snapshotId));
    for (int i = 0; i < CHECKPOINT_COUNT; i++) {
      data.fixture.release(data.snapshotId);
      applyEvents(CHECKPOINT_EVENT_COUNT);
      timeStorage(
          "next checkpoint", checkpoints, () -> checkpoints.writeCheckpoints(data.snapshotId, 0));
    }
    long lastId = data.snapshotId;
    timeStorage(
        "restore to the heap",
        checkpoints,
        () -> checkpoints.restoreShards(lastId, Long.MAX_VALUE));
    timeStorage("restore by mapping", checkpoints, () -> checkpoints.restoreShards(lastId, 0));
    applyEvents(CHECKPOINT_EVENT_COUNT);
    readId = data.snapshotId;
    timeTiles("mapped: ");
    readId = lastId - CHECKPOINT_EVENT_COUNT / COMMIT_EVENT_COUNT / 2;
    source = checkpoints.openArchived(readId);
    timeTiles("in history: ");
    timeStorage("tag", checkpoints, () -> checkpoints.separateHolds(data.snapshotId, readId));
    source = checkpoints.openArchived(readId);
    timeTiles("tagged: ");
    for (String text : List.of(drawSellers(1, "day,currency"), TOP + 10)) {
      String query = "revenue?" + text + BenchmarkData.formatRange(30, 0);
      checkpoints.replaceDisk();
      checkpoints.takeTraffic();
      timeStorage(
          "first read of " + text, checkpoints, () -> checkpoints.readArchived(query, readId));
    }
  }

  private void applyEvents(int eventCount) {
    for (int i = 0; i < eventCount / COMMIT_EVENT_COUNT; i++) {
      data.applyChanges(data.drawChanges(COMMIT_EVENT_COUNT));
    }
  }

  private void timeStorage(String label, CheckpointFixture checkpoints, Maintenance.StoreTask task)
      throws IOException {
    long start = THREADS.getCurrentThreadCpuTime();
    task.run();
    System.out.printf(
        "%s: %d ms, %s, %,d heap bytes%n",
        label,
        (THREADS.getCurrentThreadCpuTime() - start) / 1_000_000,
        checkpoints.takeTraffic(),
        data.fixture.estimateSizeBytes());
  }

  private void exportGroups(long snapshotId) {
    CsvWriter writer = data.fixture.runQuery("revenue?format=csv", snapshotId).createCsvWriter();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = writer.writeChunk(output.clear());
    }
  }

  private void timeQuery(String label, Supplier<String> parameters) {
    timeQuery(label, parameters, true);
  }

  /** A release creates the coarse columns that earlier queries have requested. */
  private void timeQuery(String label, Supplier<String> parameters, boolean releases) {
    for (int i = 0; i < 3; i++) {
      measureWarmNanos(parameters, 1);
      if (releases) {
        data.fixture.release(0, pinnedId);
      }
    }
    long nanos = measureWarmNanos(parameters, 1);
    int batchSize = Math.clamp(2_000_000 / nanos, 1, 1_000);
    long warmNanos =
        LongStream.generate(() -> measureWarmNanos(parameters, batchSize))
            .limit(WARM_ROUND_COUNT)
            .sorted()
            .toArray()[WARM_ROUND_COUNT / 2];
    long[] coldNanos = new long[warmNanos > 10_000_000 ? 3 : COLD_SAMPLE_COUNT];
    long byteCount = 0;
    for (int i = 0; i < coldNanos.length; i++) {
      Query query = parse(parameters);
      evictCaches();
      byteCount -= THREADS.getCurrentThreadAllocatedBytes();
      long start = System.nanoTime();
      runQuery(query);
      coldNanos[i] = System.nanoTime() - start;
      byteCount += THREADS.getCurrentThreadAllocatedBytes();
    }
    Arrays.sort(coldNanos);
    System.out.printf(
        "%-36s warm %9.2f us, cold %9.1f us, %,11d bytes%n",
        label,
        warmNanos / 1e3,
        coldNanos[coldNanos.length / 2] / 1e3,
        byteCount / coldNanos.length);
  }

  private long measureWarmNanos(Supplier<String> parameters, int batchSize) {
    Query[] queries = new Query[batchSize];
    long nanos = 0;
    long queryCount = 0;
    for (long end = System.nanoTime() + MEASUREMENT_NANOS;
        System.nanoTime() < end;
        queryCount += batchSize) {
      Arrays.setAll(queries, _ -> parse(parameters));
      nanos += measureCpuNanos(() -> Arrays.stream(queries).forEach(this::runQuery));
    }
    return nanos / queryCount;
  }

  private void runQuery(Query query) {
    source.runQuery(query, readId).writeJson(output.clear());
  }

  private Query parse(Supplier<String> parameters) {
    return data.fixture.parser.parse("revenue?" + parameters.get());
  }

  /** A long list is drawn uniformly, so that few of its sellers repeat. */
  private String drawSellers(int count, String groupBy) {
    LongStream ids =
        count <= 10
            ? LongStream.generate(data::drawSellerId)
            : data.random
                .longs(1, data.shape.sellerCount())
                .map(rank -> rank * data.shape.idStride());
    return ids.limit(count)
        .mapToObj(Long::toString)
        .collect(Collectors.joining(",", "seller_id=", "&group_by=" + groupBy));
  }

  private static void evictCaches() {
    for (int i = 0; i < EVICTION_BUFFER.length; i += Long.BYTES) {
      EVICTION_BUFFER[i]++;
    }
  }

  private static long measureCpuNanos(Runnable work) {
    long start = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - start;
  }

  /** Returns the size of the reachable objects, without the collector's fragmentation. */
  private static long measureHeapBytes() {
    try {
      String histogram =
          (String)
              ManagementFactory.getPlatformMBeanServer()
                  .invoke(
                      new ObjectName("com.sun.management:type=DiagnosticCommand"),
                      "gcClassHistogram",
                      new Object[] {null},
                      new String[] {String[].class.getName()});
      String total = histogram.strip();
      return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
    } catch (JMException e) {
      throw new IllegalStateException("cannot read the class histogram", e);
    }
  }
}
