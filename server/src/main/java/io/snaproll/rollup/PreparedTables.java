package io.snaproll.rollup;

import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentTable;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ShardEviction} that need not delay the applies: heap copies of tables of a
 * chain of segments, and new overlays. Any thread creates it, and one eviction to that chain
 * consumes it.
 */
public final class PreparedTables {
  private final long snapshotId;
  private final MappedTables mapped;

  // By table id.
  private final Map<Integer, TableReplacement> loadedTables = new HashMap<>();
  private final Map<Integer, TableReplacement> overlays = new HashMap<>();

  /** {@code segments} are local, and end at {@code snapshotId}. */
  public PreparedTables(long snapshotId, List<Segment> segments) {
    this.snapshotId = snapshotId;
    mapped = new MappedTables(segments, snapshotId);
  }

  /** Returns the most heap that the copies take. The chain is newer than the estimates. */
  public static long computeMaxBytes(List<TableResidency.Load> loads) {
    return loads.stream().mapToLong(TableResidency.Load::sizeBytes).sum() * 5 / 4;
  }

  /** Omits the tables that would exceed {@link #computeMaxBytes}. */
  public void loadTables(Schema schema, List<TableResidency.Load> loads) throws IOException {
    long remainingBytes = computeMaxBytes(loads);
    for (TableLayout layout : TableLayout.listLayouts(schema)) {
      if (loads.stream().anyMatch(load -> load.tableId() == layout.tableId())) {
        List<SegmentTable> layers = mapped.listLayers(layout.tableId());
        Table copy =
            layers.isEmpty()
                ? null
                : ShardLoader.tryCopyTable(layout, snapshotId, layers, remainingBytes);
        if (copy != null) {
          remainingBytes -= copy.estimateRetainedBytes();
          loadedTables.put(layout.tableId(), new TableReplacement(copy, snapshotId));
        }
      }
    }
  }

  /**
   * Gives the loaded tables the changes that {@code shard} has after the chain. If it will be above
   * {@code maxHeapBytes}, it also creates the new overlays of its mapped tables. It leaves the
   * changes beyond {@code maxCopiedBytes} to the writer.
   */
  public void copyChanges(Shard shard, long maxHeapBytes, long maxCopiedBytes) {
    long sizeBytes = shard.estimateSizeBytes();
    for (Table table : shard.listTables()) {
      sizeBytes -=
          table.countUndoBytes(shard.oldestSnapshotId()) - table.countUndoBytes(snapshotId);
    }
    long remainingBytes = maxCopiedBytes;
    for (Table table : shard.listTables()) {
      TableReplacement loaded = findLoadedTable(table.layout());
      long undoBytes = table.countUndoBytes(snapshotId);
      if (undoBytes == 0
          || undoBytes + Table.OBJECT_BYTES > remainingBytes
          || (loaded == null && (sizeBytes <= maxHeapBytes || table.listLayers().isEmpty()))) {
        continue;
      }
      remainingBytes -= undoBytes + Table.OBJECT_BYTES;
      TableReplacement replacement = loaded != null ? loaded : takeOverlay(table.layout());
      try {
        replacement.copyChanges(shard);
      } catch (SnapshotUnavailableException e) {
        return; // The view was dropped, or another eviction has passed this one.
      }
      if (loaded == null) {
        overlays.put(table.layout().tableId(), replacement);
      }
    }
  }

  public long getSnapshotId() {
    return snapshotId;
  }

  MappedTables getMappedTables() {
    return mapped;
  }

  boolean hasLoadedTables() {
    return !loadedTables.isEmpty();
  }

  @Nullable TableReplacement findLoadedTable(TableLayout layout) {
    return loadedTables.get(layout.tableId());
  }

  /** Returns the prepared overlay of a table, or else an empty one. */
  TableReplacement takeOverlay(TableLayout layout) {
    TableReplacement overlay = overlays.remove(layout.tableId());
    return overlay != null ? overlay : new TableReplacement(mapped.openTable(layout), snapshotId);
  }
}
