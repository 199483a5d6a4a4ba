package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The events of the merge benchmarks, as a function of the snapshot id: 88% new orders, and 12%
 * amendments that pick any earlier order with equal probability.
 *
 * @param keyShape random, ordered or long
 */
record OrderStream(Table table, String keyShape) {
  static final int BUCKET_COUNT = 12;
  static final int ROWS_PER_SNAPSHOT = 2_000;
  static final int ORDERS_PER_SNAPSHOT = ROWS_PER_SNAPSHOT * 88 / 100;
  static final int SNAPSHOTS_PER_FLUSH = 250;

  private static final byte[] CURRENCY = "USD".getBytes(UTF_8);
  private static final byte[] STATUS = "placed".getBytes(UTF_8);

  /** The working directory must be the repository root. */
  static Lake createLake(ObjectStore store) throws IOException {
    SchemaDefinition schema =
        SchemaDefinition.capture(Files.readString(Path.of("examples/marketplace.sql")));
    return Lake.create(
        store, new LakeConfig("bench", 0, schema, 64, 1, BUCKET_COUNT, 1, 0, "UTC", 0));
  }

  /** Merges {@code snapshots} and discards their changes. */
  static void mergeAll(BucketMerger merger, List<SnapshotEvents> snapshots) throws IOException {
    for (BucketMerger.Merge merge = merger.beginMerge(snapshots); !merge.isFinished(); ) {
      merge.resume();
    }
  }

  /** An amendment has a lower version than its order if {@code isStale}. */
  RowBatch createRows(long snapshotId, boolean isStale) {
    SplittableRandom random = new SplittableRandom(-snapshotId);
    RowBatch rows = new RowBatch(table, ROWS_PER_SNAPSHOT);
    long orderCount = snapshotId * ORDERS_PER_SNAPSHOT;
    for (int i = 0; i < ROWS_PER_SNAPSHOT; i++) {
      boolean amends = i >= ORDERS_PER_SNAPSHOT;
      long orderIndex = amends ? random.nextLong(orderCount) : orderCount - 1 - i;
      SplittableRandom order = new SplittableRandom(orderIndex);
      rows.addRow();
      rows.setBytes(0, i, formatKey(orderIndex, order).getBytes(UTF_8));
      rows.setLong(1, i, !amends ? 1 : isStale ? 0 : 1 + snapshotId);
      rows.setLong(2, i, order.nextInt(60_000));
      rows.setLong(3, i, 1_799_000_000_000_000L + order.nextLong(86_400_000_000L));
      rows.setBytes(4, i, CURRENCY);
      rows.setBytes(5, i, STATUS);
      rows.setLong(6, i, order.nextInt(20_000));
      rows.setLong(7, i, amends ? random.nextInt(2_000) : 0);
    }
    return rows;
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
}
