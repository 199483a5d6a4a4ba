package io.snaproll.merge;

import static io.snaproll.merge.OrderStream.BUCKET_COUNT;
import static io.snaproll.merge.OrderStream.ROWS_PER_SNAPSHOT;
import static io.snaproll.merge.OrderStream.SNAPSHOTS_PER_FLUSH;

import com.sun.management.OperatingSystemMXBean;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures events per CPU-second of the merge over the key index, with compaction and garbage
 * collection and without Parquet and the change log. Run it from the repository root on the test
 * class path; the arguments are an empty data directory, the event count in millions and the key
 * shape: random, ordered or long.
 */
final class MergeBenchmark {
  private static final int SNAPSHOTS_PER_REPORT = 2_500;

  private final Lake lake;
  private final OrderStream orders;

  private MergeBenchmark(String keyShape) throws IOException {
    lake = OrderStream.createLake(new HeapStore());
    orders = new OrderStream(lake.schema().tables().getFirst(), keyShape);
  }

  public static void main(String[] arguments) throws IOException {
    new MergeBenchmark(arguments[2])
        .run(Path.of(arguments[0]), Long.parseLong(arguments[1]) * 1_000_000);
  }

  private void run(Path dataDirectory, long eventCount) throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    try (FileKeyIndexFactory factory = new FileKeyIndexFactory(dataDirectory, lake)) {
      List<KeyIndex> indexes = new ArrayList<>();
      List<BucketMerger> mergers = new ArrayList<>();
      for (int bucketId = 0; bucketId < BUCKET_COUNT; bucketId++) {
        indexes.add(factory.open(bucketId));
        mergers.add(MergeModel.createMerger(lake, bucketId, indexes.getLast(), new LongAdder()));
      }
      long startCpuNanos = system.getProcessCpuTime();
      long generateNanos = 0;
      long mergeNanos = 0;
      long writeNanos = 0;
      for (long id = 1; id * ROWS_PER_SNAPSHOT <= eventCount; id++) {
        long generateStartNanos = readThreadCpuNanos();
        RowBatch rows = orders.createRows(id, false);
        long mergeStartNanos = readThreadCpuNanos();
        SnapshotEvents events = SnapshotEvents.partition(id, List.of(rows), lake.getBucketLayout());
        for (BucketMerger merger : mergers) {
          OrderStream.mergeAll(merger, List.of(events));
        }
        long writeStartNanos = readThreadCpuNanos();
        if (id % SNAPSHOTS_PER_FLUSH == 0) {
          for (BucketMerger merger : mergers) {
            merger.getEntries().sealOverlay(new Snapshot(id, 0, 0, 0, List.of()), Long.MAX_VALUE);
            merger.getEntries().writeSealedOverlay(id);
          }
          for (KeyIndex index : indexes) {
            index.compact(KeyIndex.Tier.SMALL);
            index.compact(KeyIndex.Tier.LARGE);
          }
        }
        generateNanos += mergeStartNanos - generateStartNanos;
        mergeNanos += writeStartNanos - mergeStartNanos;
        writeNanos += readThreadCpuNanos() - writeStartNanos;
        if (id % SNAPSHOTS_PER_REPORT == 0) {
          long count = (long) SNAPSHOTS_PER_REPORT * ROWS_PER_SNAPSHOT;
          long cpuNanos = system.getProcessCpuTime() - startCpuNanos - generateNanos;
          System.out.printf(
              "%,d events: %,d per CPU-second; per event %d ns merge, %d ns write, %d ns in all%n",
              id * ROWS_PER_SNAPSHOT,
              count * 1_000_000_000 / cpuNanos,
              mergeNanos / count,
              writeNanos / count,
              cpuNanos / count);
          startCpuNanos = system.getProcessCpuTime();
          generateNanos = 0;
          mergeNanos = 0;
          writeNanos = 0;
        }
      }
    }
  }

  private static long readThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
