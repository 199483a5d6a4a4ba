package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures events per CPU-second of the merge over the key index, with compaction and garbage
 * collection and without Parquet and the change log. Run it from the repository root on the test
 * class path; the arguments are an empty data directory, the event count in millions and the key
 * shape: random, ordered or long.
 */
final class MergeBenchmark {
  private static final int BUCKET_COUNT = 12;
  private static final int ROWS_PER_SNAPSHOT = 2_000;
  private static final int SNAPSHOTS_PER_FLUSH = 250;
  private static final int SNAPSHOTS_PER_REPORT = 2_500;
  private static final int AMENDMENT_PERCENT = 12;
  private static final byte[] CURRENCY = "USD".getBytes(UTF_8);
  private static final byte[] STATUS = "placed".getBytes(UTF_8);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Lake lake;
  private final String keyShape;
  private long orderCount = 1;

  private MergeBenchmark(String keyShape) throws IOException {
    this.keyShape = keyShape;
    SchemaDefinition schema =
        SchemaDefinition.capture(Files.readString(Path.of("examples/marketplace.sql")));
    lake =
        Lake.create(
            new HeapStore(),
            new LakeConfig("bench", 0, schema, 64, 1, BUCKET_COUNT, 1, 0, "UTC", 0));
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
        mergers.add(new BucketMerger(lake, bucketId, indexes.getLast(), new LongAdder()));
      }
      long startCpuNanos = system.getProcessCpuTime();
      long generateNanos = 0;
      long mergeNanos = 0;
      long writeNanos = 0;
      for (long id = 1; id * ROWS_PER_SNAPSHOT <= eventCount; id++) {
        long generateStartNanos = readThreadCpuNanos();
        RowBatch rows = createRows(id);
        long mergeStartNanos = readThreadCpuNanos();
        SnapshotEvents events = SnapshotEvents.partition(id, List.of(rows), BUCKET_COUNT);
        for (BucketMerger merger : mergers) {
          merger.merge(events);
        }
        long writeStartNanos = readThreadCpuNanos();
        if (id % SNAPSHOTS_PER_FLUSH == 0) {
          for (BucketMerger merger : mergers) {
            merger.sealOverlay(new Snapshot(id, 0, 0, 0, List.of()));
            merger.writeSealedOverlay(id);
          }
          for (KeyIndex index : indexes) {
            index.compact();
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

  private String formatKey(long orderIndex, SplittableRandom order) {
    return switch (keyShape) {
      case "random" -> new UUID(order.nextLong(), order.nextLong()).toString();
      case "ordered" -> new UUID(orderIndex << 16, order.nextLong()).toString();
      case "long" -> {
        byte[] bytes = new byte[100];
        order.nextBytes(bytes);
        yield HexFormat.of().formatHex(bytes);
      }
      default -> throw new IllegalArgumentException("unknown key shape " + keyShape);
    };
  }

  /** An amendment picks any earlier order with equal probability. */
  private RowBatch createRows(long version) {
    RowBatch rows = new RowBatch(lake.schema().tables().getFirst(), ROWS_PER_SNAPSHOT);
    for (int i = 0; i < ROWS_PER_SNAPSHOT; i++) {
      boolean amends = random.nextInt(100) < AMENDMENT_PERCENT;
      long orderIndex = amends ? random.nextLong(orderCount) : orderCount++;
      SplittableRandom order = new SplittableRandom(orderIndex);
      rows.addRow();
      rows.setBytes(0, i, formatKey(orderIndex, order).getBytes(UTF_8));
      rows.setLong(1, i, version);
      rows.setLong(2, i, order.nextInt(60_000));
      rows.setLong(3, i, 1_799_000_000_000_000L + order.nextLong(86_400_000_000L));
      rows.setBytes(4, i, CURRENCY);
      rows.setBytes(5, i, STATUS);
      rows.setLong(6, i, order.nextInt(20_000));
      rows.setLong(7, i, amends ? random.nextInt(2_000) : 0);
    }
    return rows;
  }
}
