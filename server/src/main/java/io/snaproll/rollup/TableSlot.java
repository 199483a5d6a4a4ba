package io.snaproll.rollup;

import io.snaproll.rollup.segment.SegmentTable;
import java.util.List;

/** What a {@link Shard} keeps for one table. */
sealed interface TableSlot permits Table, MappedTables {
  List<SegmentTable> listLayers(int tableId);

  boolean canUndoTo(long snapshotId);

  /** Estimates the heap that the slot keeps reachable, its objects included. */
  long estimateRetainedBytes();
}
