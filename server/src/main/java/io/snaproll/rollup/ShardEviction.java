package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.rollup.segment.Scratch;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Frees the heap that a shard spends on what a chain of segments holds too. Writer only. */
public final class ShardEviction {
  private record SizedTable(TableSlot slot, long sizeBytes) {}

  private record Change(int seriesIndex, long time, long[] addends, boolean excess) {}

  private ShardEviction() {}

  /**
   * Releases the snapshots before {@code snapshotId}, at which {@code segments} end, unless they
   * are held. Then, while the shard is above {@code maxHeapBytes}, its largest table gets {@code
   * segments} as its base and keeps only the later changes, which gives up the held snapshots too.
   * So do all tables that have an earlier base, or the disk would keep one chain for each table. A
   * table whose later changes exceed {@code maxCopiedBytes} stays, until a later checkpoint.
   *
   * @param schema read after {@code segments} were written, because they omit its dropped views
   */
  public static void evictCells(
      Shard shard,
      Schema schema,
      long snapshotId,
      List<Segment> segments,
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
    List<SizedTable> tables =
        shard.listSlots().stream()
            .map(slot -> new SizedTable(slot, slot.estimateRetainedBytes()))
            .sorted(Comparator.comparingLong(SizedTable::sizeBytes))
            .toList();
    MappedTables mapped = new MappedTables(segments, snapshotId);
    long sizeBytes = tables.stream().mapToLong(SizedTable::sizeBytes).sum();
    if (sizeBytes <= maxHeapBytes) {
      return;
    }
    for (SizedTable largest : tables.reversed()) {
      if (sizeBytes <= maxHeapBytes
          && largest.slot instanceof Table table
          && table.listLayers().isEmpty()) {
        continue;
      }
      // The later changes are not counted: they are no reason to evict a smaller table.
      sizeBytes -= largest.sizeBytes;
      if (largest.slot instanceof MappedTables previous) {
        shard.replaceMappedTables(previous, mapped);
      } else if (largest.slot instanceof Table table
          && table.countUndoBytes(snapshotId) <= maxCopiedBytes) {
        shard.replaceTable(table.layout(), rebaseTable(shard, table, mapped));
      }
    }
  }

  private static TableSlot rebaseTable(Shard shard, Table table, MappedTables mapped) {
    TableLayout layout = table.layout();
    SortedMap<Long, List<Change>> laterChanges =
        listChanges(
            shard.openHeapReader(table, TimeRanges.NONE, shard.snapshotId()),
            mapped.baseSnapshotId());
    if (laterChanges.isEmpty()) {
      return mapped.createSlot(layout);
    }
    SeriesCatalog catalog = table.dictionary().catalog();
    Table rebased = mapped.openTable(layout);
    TableWriter writer = new TableWriter(rebased);
    laterChanges.forEach(
        (snapshotId, changes) -> {
          for (Change change : changes) {
            writer.addTerm(
                rebased.dictionary().intern(catalog, change.seriesIndex),
                change.time,
                change.addends,
                0,
                change.excess);
          }
          writer.applyChanges(snapshotId);
        });
    return rebased;
  }

  /** Returns the changes after {@code afterId}, by snapshot. */
  private static SortedMap<Long, List<Change>> listChanges(HeapReader reader, long afterId) {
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
