package io.snaproll.rollup;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.rollup.segment.Segment;
import java.util.Comparator;
import java.util.List;

/** Frees the heap that a shard spends on what a chain of segments holds too. Writer only. */
public final class ShardEviction {
  private record SizedTable(Table table, long sizeBytes) {}

  private ShardEviction() {}

  /**
   * Releases the snapshots before {@code snapshotId}, at which {@code segments} end, unless they
   * are held. Then, while the shard is above {@code maxHeapBytes}, its largest table gets {@code
   * segments} as its base and keeps only the later changes, which gives up the held snapshots too.
   */
  public static void evictCells(
      Shard shard,
      long snapshotId,
      List<Segment> segments,
      long[] heldSnapshotIds,
      long maxHeapBytes) {
    checkArgument(
        snapshotId >= shard.oldestSnapshotId() && snapshotId <= shard.snapshotId(),
        "shard_id=%s lacks the changes after snapshot=%s",
        shard.shardId(),
        snapshotId);
    shard.release(snapshotId, heldSnapshotIds);
    List<SizedTable> tables =
        shard.listTables().stream()
            .map(table -> new SizedTable(table, table.estimateSizeBytes()))
            .sorted(Comparator.comparingLong(SizedTable::sizeBytes))
            .toList();
    long sizeBytes = tables.stream().mapToLong(SizedTable::sizeBytes).sum();
    for (SizedTable largest : tables.reversed()) {
      if (sizeBytes <= maxHeapBytes) {
        return;
      }
      // The later changes are not counted: they are no reason to evict a smaller table.
      sizeBytes -= largest.sizeBytes;
      shard.replaceTable(
          largest.table.layout(), rebaseTable(shard, largest.table, snapshotId, segments));
    }
  }

  private static Table rebaseTable(Shard shard, Table table, long baseId, List<Segment> segments) {
    TableLayout layout = table.layout();
    SeriesCatalog catalog = table.dictionary().catalog();
    Table rebased =
        Table.createOverlay(layout, baseId, Segment.findTables(segments, layout.tableId()));
    TableWriter writer = new TableWriter(rebased);
    CellChanges[] cellsAndExcess = {
      new CellChanges(shard, table, false, baseId, shard.snapshotId()),
      new CellChanges(shard, table, true, baseId, shard.snapshotId())
    };
    int[] positions = new int[cellsAndExcess.length];
    for (long id = baseId + 1; id <= shard.snapshotId(); id++) {
      for (int kind = 0; kind < positions.length; kind++) {
        CellChanges changes = cellsAndExcess[kind];
        while (positions[kind] < changes.size() && changes.getSnapshotId(positions[kind]) == id) {
          int index = positions[kind]++;
          byte[] key = catalog.encodeKey(changes.getSeriesIndex(index), layout.seriesDimensions());
          writer.addTerm(
              rebased.dictionary().intern(key),
              changes.getTime(index),
              changes.addends(),
              changes.getOffset(index),
              kind > 0);
        }
      }
      writer.applyChanges(id);
    }
    return rebased;
  }
}
