package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Frees the heap that a shard spends on what a chain of segments holds too. Writer only. */
public final class ShardEviction {
  private record Change(int seriesIndex, long time, long[] addends, boolean excess) {}

  private ShardEviction() {}

  /**
   * Releases the snapshots before {@code snapshotId}, at which {@code segments} end, unless they
   * are held, and replaces mapped tables by {@code loadedTables}. If the shard is then above {@code
   * maxHeapBytes}, each table that {@link TableResidency} does not keep gets {@code segments} as
   * its base and keeps only the later changes. So do all tables that have an earlier base, or the
   * disk would keep one chain for each table. Any replacement gives up the held snapshots too. A
   * table whose later changes exceed {@code maxCopiedBytes} stays, until a later checkpoint.
   *
   * @param schema read after {@code segments} were written, because they omit its dropped views
   */
  public static void evictCells(
      Shard shard,
      Schema schema,
      long snapshotId,
      List<Segment> segments,
      LoadedTables loadedTables,
      long[] heldSnapshotIds,
      long maxHeapBytes,
      long maxCopiedBytes) {
    checkArgument(
        snapshotId >= shard.oldestSnapshotId() && snapshotId <= shard.snapshotId(),
        "shard_id=%s lacks the changes after snapshot=%s",
        shard.shardId(),
        snapshotId);
    shard.updateSchema(schema);
    shard.release(snapshotId, heldSnapshotIds, maxCopiedBytes);
    for (Table table : shard.listTables()) {
      Table copy = loadedTables.findCopy(table.layout());
      if (copy != null && table.countUndoBytes(snapshotId) <= maxCopiedBytes) {
        applyChanges(table, listChanges(shard, table, snapshotId), copy);
        shard.replaceTable(table.layout(), copy);
      }
    }
    if (shard.estimateSizeBytes() <= maxHeapBytes) {
      return;
    }
    // The overlays are not counted: later changes are no reason to evict another table.
    BitSet keptTableIds = TableResidency.selectKeptTables(shard, maxHeapBytes);
    MappedTables mapped = new MappedTables(segments, snapshotId);
    for (TableSlot slot : shard.listSlots()) {
      if (slot instanceof MappedTables previous) {
        shard.replaceMappedTables(previous, mapped);
      } else if (slot instanceof Table table
          && !keptTableIds.get(table.layout().tableId())
          && table.countUndoBytes(snapshotId) <= maxCopiedBytes) {
        shard.replaceTable(table.layout(), rebaseTable(shard, table, mapped));
      }
    }
  }

  private static TableSlot rebaseTable(Shard shard, Table table, MappedTables mapped) {
    SortedMap<Long, List<Change>> laterChanges = listChanges(shard, table, mapped.baseSnapshotId());
    if (laterChanges.isEmpty()) {
      return mapped.createSlot(table.layout());
    }
    Table rebased = mapped.openTable(table.layout());
    applyChanges(table, laterChanges, rebased);
    return rebased;
  }

  private static void applyChanges(
      Table source, SortedMap<Long, List<Change>> laterChanges, Table target) {
    SeriesCatalog catalog = source.dictionary().catalog();
    TableWriter writer = new TableWriter(target);
    laterChanges.forEach(
        (snapshotId, changes) -> {
          for (Change change : changes) {
            writer.addTerm(
                target.dictionary().intern(catalog, change.seriesIndex),
                change.time,
                change.addends,
                0,
                change.excess);
          }
          writer.applyChanges(snapshotId);
        });
  }

  /** Returns the changes after {@code afterId}, by snapshot. */
  private static SortedMap<Long, List<Change>> listChanges(Shard shard, Table table, long afterId) {
    HeapReader reader = shard.openHeapReader(table, TimeRanges.NONE, shard.snapshotId());
    SortedMap<Long, List<Change>> changes = new TreeMap<>();
    for (boolean excess : new boolean[] {false, true}) {
      SortedBlocks blocks = SortedBlocks.selectChanged(reader, excess, afterId, new Scratch(null));
      blocks.sortBlocks(IntUnaryOperator.identity(), IntUnaryOperator.identity());
      while (blocks.nextBlock()) {
        blocks.passChanges(
            (snapshotId, slot, addends) ->
                changes
                    .computeIfAbsent(snapshotId, _ -> new ArrayList<>())
                    .add(
                        new Change(
                            blocks.rank(),
                            reader.layout().computeTime(blocks.startTime(), slot),
                            addends.clone(),
                            excess)));
      }
    }
    return changes;
  }
}
