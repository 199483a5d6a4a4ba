package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.schema.Schema;
import java.util.BitSet;

/** Frees the heap that a shard spends on what a chain of segments holds too. Writer only. */
public final class ShardEviction {
  private ShardEviction() {}

  /**
   * Releases the snapshots before that of the chain of {@code prepared}, unless they are held, and
   * replaces mapped tables by the loaded ones. If the shard is then above {@code maxHeapBytes},
   * each table that {@link TableResidency} does not keep gets the chain as its base and keeps only
   * the later changes. So do all tables that have an earlier base, or the disk would keep one chain
   * for each table. Any replacement gives up the held snapshots too. A table for which this would
   * copy more than {@code maxCopiedBytes} of changes stays, until a later checkpoint.
   *
   * @param schema read after the segments were written, because they omit its dropped views
   */
  public static void evictCells(
      Shard shard,
      Schema schema,
      PreparedTables prepared,
      long[] heldSnapshotIds,
      long maxHeapBytes,
      long maxCopiedBytes) {
    long snapshotId = prepared.getSnapshotId();
    checkArgument(
        snapshotId >= shard.oldestSnapshotId() && snapshotId <= shard.snapshotId(),
        "shard_id=%s lacks the changes after snapshot=%s",
        shard.shardId(),
        snapshotId);
    shard.updateSchema(schema);
    shard.release(snapshotId, heldSnapshotIds, maxCopiedBytes);
    // A small mapped table has no object of its own, and so is not listed.
    for (Table table :
        prepared.hasLoadedTables() ? shard.openTables(shard.snapshotId()) : shard.listTables()) {
      TableReplacement loaded = prepared.findLoadedTable(table.layout());
      if (loaded != null && tryCopyChanges(shard, table, loaded, maxCopiedBytes)) {
        shard.replaceTable(table.layout(), loaded.getTable());
      }
    }
    if (shard.estimateSizeBytes() <= maxHeapBytes) {
      return;
    }
    // The overlays are not counted: later changes are no reason to evict another table.
    BitSet keptTableIds = TableResidency.selectKeptTables(shard, maxHeapBytes);
    MappedTables mapped = prepared.getMappedTables();
    for (TableSlot slot : shard.listSlots()) {
      if (slot instanceof MappedTables previous) {
        shard.replaceMappedTables(previous, mapped);
      } else if (slot instanceof Table table && !keptTableIds.get(table.layout().tableId())) {
        TableReplacement overlay = prepared.takeOverlay(table.layout());
        if (tryCopyChanges(shard, table, overlay, maxCopiedBytes)) {
          boolean isEmpty = overlay.getTable().dictionary().catalog().seriesCount() == 0;
          shard.replaceTable(
              table.layout(), isEmpty ? mapped.createSlot(table.layout()) : overlay.getTable());
        }
      }
    }
  }

  private static boolean tryCopyChanges(
      Shard shard, Table table, TableReplacement replacement, long maxCopiedBytes) {
    if (table.countUndoBytes(replacement.getSnapshotId()) > maxCopiedBytes) {
      return false;
    }
    replacement.copyChanges(shard);
    return true;
  }
}
