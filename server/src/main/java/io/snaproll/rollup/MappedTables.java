package io.snaproll.rollup;

import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import java.util.List;

/**
 * Stands for all small tables of a shard that have not changed since a chain of segments. Even an
 * empty overlay takes over a kilobyte, so each reader creates its own. Immutable.
 *
 * @param baseSnapshotId the first snapshot at which the segments can be read
 */
record MappedTables(List<Segment> segments, long baseSnapshotId) implements TableSlot {
  /** A table of this size keeps its objects, because its reads gain from their caches. */
  private static final int MIN_RESIDENT_CELL_COUNT = 1_024;

  /** Returns the slot of a table that has no later changes. */
  TableSlot createSlot(TableLayout layout) {
    long cellCount = listLayers(layout.tableId()).stream().mapToLong(SegmentTable::cellCount).sum();
    return cellCount < MIN_RESIDENT_CELL_COUNT ? this : openTable(layout);
  }

  Table openTable(TableLayout layout) {
    return Table.createOverlay(layout, baseSnapshotId, listLayers(layout.tableId()));
  }

  @Override
  public List<SegmentTable> listLayers(int tableId) {
    return Segment.findTables(segments, tableId);
  }

  @Override
  public boolean canUndoTo(long snapshotId) {
    return snapshotId >= baseSnapshotId;
  }

  @Override
  public long estimateRetainedBytes() {
    return segments.stream().mapToLong(Segment::estimateSizeBytes).sum();
  }
}
