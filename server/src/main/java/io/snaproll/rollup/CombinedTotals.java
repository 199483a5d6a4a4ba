package io.snaproll.rollup;

import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.schema.Schema;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operations on the <em>combined totals</em>: a shard without groups whose totals are the sum of
 * those of all shards. It only saves time, so it omits the views whose totals are too large, and
 * queries then read each shard's. The writer thread of the shards calls them.
 */
public final class CombinedTotals {
  private static final int SHARD_ID = -1;

  private final List<Shard> shards;
  private final long snapshotId;
  private long availableBytes;

  private CombinedTotals(List<Shard> shards, long maxHeapBytes) {
    this.shards = shards;
    snapshotId = shards.getFirst().snapshotId();
    availableBytes = maxHeapBytes;
  }

  /**
   * Creates the combined totals of {@code shards}, from their snapshot on.
   *
   * @throws IllegalArgumentException if {@code shards} are not all at one snapshot
   */
  public static Shard create(Schema schema, List<Shard> shards, long maxHeapBytes) {
    CombinedTotals builder = new CombinedTotals(shards, maxHeapBytes);
    for (Shard shard : shards) {
      if (shard.snapshotId() != builder.snapshotId) {
        throw new IllegalArgumentException(
            "shard_id=%d is at snapshot=%d; expected snapshot=%d"
                .formatted(shard.shardId(), shard.snapshotId(), builder.snapshotId));
      }
    }
    return new Shard(schema, SHARD_ID, builder.snapshotId, builder.snapshotId, builder::sumTables);
  }

  /**
   * Keeps {@code combined} within {@code maxHeapBytes}: by releasing its held and its older
   * snapshots, and then by omitting its largest views.
   */
  public static void limitSize(Shard combined, long maxHeapBytes) {
    while (combined.estimateSizeBytes() > maxHeapBytes) {
      long oldestId = combined.oldestSnapshotId();
      combined.release(Math.ceilDiv(oldestId + combined.snapshotId(), 2), new long[0]);
      if (oldestId == combined.snapshotId() && combined.estimateSizeBytes() > maxHeapBytes) {
        Table largest =
            Collections.max(
                combined.listTables(), Comparator.comparingLong(Table::estimateSizeBytes));
        combined.replaceTable(largest.layout(), null);
      }
    }
  }

  private @Nullable Table sumTables(TableLayout layout) {
    if (!layout.totals()) {
      return null;
    }
    TableWriter sum = new TableWriter(Table.createEmpty(layout, snapshotId));
    for (Shard shard : shards) {
      // No view takes more than half of what is left.
      if (!canAdd(
          shard.getTable(layout.view(), true), availableBytes / 2 - sum.estimateSizeBytes())) {
        return null;
      }
      try {
        sum.addTable(
            shard.openReader(layout.view(), true, TimeRanges.REAL_AND_RESERVED, snapshotId));
      } catch (MissingExtentException e) {
        return null;
      }
    }
    sum.applyChanges(snapshotId);
    Table table = sum.table().release(snapshotId, new long[0]);
    availableBytes -= table.estimateSizeBytes();
    return table;
  }

  private static boolean canAdd(Table table, long maxHeapBytes) {
    long sizeBytes =
        table.dictionary().estimateSizeBytes()
            + table.cells().estimatePageBytes()
            + ShardLoader.estimateHeapBytes(table.layout(), table.listLayers());
    return sizeBytes <= maxHeapBytes;
  }
}
