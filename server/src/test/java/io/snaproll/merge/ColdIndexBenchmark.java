package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkState;
import static io.snaproll.merge.OrderStream.BUCKET_COUNT;
import static io.snaproll.merge.OrderStream.ORDERS_PER_SNAPSHOT;
import static io.snaproll.merge.OrderStream.ROWS_PER_SNAPSHOT;
import static io.snaproll.merge.OrderStream.SNAPSHOTS_PER_FLUSH;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyIndex;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures the merge's events per second on all processors, over an index that MergeBenchmark has
 * built with random keys. Run it under a memory limit, on Linux. The arguments are the data
 * directory, the MiB for the index's directories, and the seconds of each of four intervals, the
 * first of which is a warm-up. It ends by checking that stale amendments all find their orders.
 */
final class ColdIndexBenchmark {
  private static final int SNAPSHOTS_PER_STEP = 5;

  private interface BucketTask {
    void run(int bucketId) throws IOException;
  }

  private final List<KeyIndex> indexes = new ArrayList<>();
  private final List<BucketMerger> mergers = new ArrayList<>();
  private final LongAdder staleEventCount = new LongAdder();
  private final OrderStream orders;
  private long snapshotId;

  private ColdIndexBenchmark(Lake lake, FileKeyIndexFactory factory) throws IOException {
    orders = new OrderStream(lake.schema().tables().getFirst(), "random");
    for (int bucketId = 0; bucketId < BUCKET_COUNT; bucketId++) {
      indexes.add(factory.open(bucketId));
      mergers.add(MergeModel.createMerger(lake, bucketId, indexes.getLast(), staleEventCount));
    }
    snapshotId = indexes.getFirst().getSnapshotId();
    forEachBucket(this::compact);
  }

  public static void main(String[] arguments) throws IOException {
    Lake lake = OrderStream.createLake(new HeapStore());
    try (FileKeyIndexFactory factory =
        new FileKeyIndexFactory(Path.of(arguments[0]), lake, Long.parseLong(arguments[1]) << 20)) {
      ColdIndexBenchmark benchmark = new ColdIndexBenchmark(lake, factory);
      for (int i = 0; i < 4; i++) {
        benchmark.runInterval(Long.parseLong(arguments[2]) * 1_000_000_000);
      }
      benchmark.checkAmendments();
    }
  }

  private void runInterval(long durationNanos) throws IOException {
    long firstSnapshotId = snapshotId;
    long startReadBytes = readIoCounter("read_bytes");
    long startWriteBytes = readIoCounter("write_bytes");
    long startCpuNanos = readCpuNanos();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < durationNanos) {
      mergeStep(false);
      if (snapshotId % SNAPSHOTS_PER_FLUSH == 0) {
        forEachBucket(this::flush);
      }
    }
    long eventCount = (snapshotId - firstSnapshotId) * ROWS_PER_SNAPSHOT;
    System.out.printf(
        "%,d keys: %,d events/s; per event %,d ns of CPU, %,d bytes read from disk, %,d written%n",
        snapshotId * ORDERS_PER_SNAPSHOT,
        eventCount * 1_000_000_000 / (System.nanoTime() - startNanos),
        (readCpuNanos() - startCpuNanos) / eventCount,
        (readIoCounter("read_bytes") - startReadBytes) / eventCount,
        (readIoCounter("write_bytes") - startWriteBytes) / eventCount);
  }

  private void checkAmendments() {
    mergeStep(true);
    long expectedCount = (long) SNAPSHOTS_PER_STEP * (ROWS_PER_SNAPSHOT - ORDERS_PER_SNAPSHOT);
    checkState(
        staleEventCount.sum() == expectedCount,
        "%s of %s stale amendments found their order",
        staleEventCount,
        expectedCount);
  }

  private void mergeStep(boolean isStale) {
    List<SnapshotEvents> snapshots =
        LongStream.rangeClosed(snapshotId + 1, snapshotId + SNAPSHOTS_PER_STEP)
            .parallel()
            .mapToObj(
                id ->
                    SnapshotEvents.partition(
                        id,
                        List.of(orders.createRows(id, isStale)),
                        new BucketLayout(BUCKET_COUNT, List.of())))
            .toList();
    snapshotId += SNAPSHOTS_PER_STEP;
    forEachBucket(bucketId -> OrderStream.mergeAll(mergers.get(bucketId), snapshots));
  }

  private void flush(int bucketId) throws IOException {
    mergers
        .get(bucketId)
        .getEntries()
        .sealOverlay(new Snapshot(snapshotId, 0, 0, 0, List.of()), Long.MAX_VALUE);
    mergers.get(bucketId).getEntries().writeSealedOverlay(snapshotId);
    compact(bucketId);
  }

  private void compact(int bucketId) throws IOException {
    for (KeyIndex.Tier tier : KeyIndex.Tier.values()) {
      indexes.get(bucketId).compact(tier);
    }
  }

  private static void forEachBucket(BucketTask task) {
    IntStream.range(0, BUCKET_COUNT)
        .parallel()
        .forEach(
            bucketId -> {
              try {
                task.run(bucketId);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(name + ": "))
        .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
        .sum();
  }
}
