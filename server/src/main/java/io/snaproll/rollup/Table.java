package io.snaproll.rollup;

import io.snaproll.rollup.segment.SegmentTable;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table of a shard. The writer modifies its parts in place, until a compaction replaces it.
 *
 * @param base null, or the cells up to some snapshot; the other parts, the <em>overlay</em>, then
 *     hold the sum of the later changes, whose row counts may be negative
 * @param excess in units of 2^{@link Blocks#CELL_BITS}, the part of each cell that is too large for
 *     {@code cells}; nearly always empty
 * @param retainedGarbageCount the garbage that the last compaction had to keep for old snapshots
 */
record Table(
    TableLayout layout,
    @Nullable TableBase base,
    SeriesDictionary dictionary,
    Cells cells,
    Cells excess,
    CoarseColumnSet columnSet,
    SeriesMapping totalsMapping,
    long retainedGarbageCount)
    implements TableSlot {
  /** The objects of a table and of its parts, without their arrays. */
  static final int OBJECT_BYTES = 1_500;

  private static final int LAYER_BYTES = 300;
  private static final int MIN_COMPACTED_GARBAGE_COUNT = 64;

  static Table createEmpty(TableLayout layout, long snapshotId) {
    return createOverlay(layout, snapshotId, List.of());
  }

  /** Creates a table whose cells at {@code snapshotId} are the sum of {@code layers}. */
  static Table createOverlay(TableLayout layout, long snapshotId, List<SegmentTable> layers) {
    return create(layout, snapshotId, layers.isEmpty() ? null : new TableBase(layers));
  }

  static Table create(TableLayout layout, long snapshotId, @Nullable TableBase base) {
    SeriesDictionary dictionary = new SeriesDictionary(layout);
    return new Table(
        layout,
        base,
        dictionary,
        new Cells(layout, snapshotId),
        new Cells(layout, snapshotId),
        new CoarseColumnSet(),
        new SeriesMapping(dictionary),
        0);
  }

  Table release(long oldestSnapshotId, long[] heldSnapshotIds) {
    return release(oldestSnapshotId, heldSnapshotIds, Long.MAX_VALUE);
  }

  /**
   * Runs {@link UndoLog#release}, and the work that need not be part of an apply. Returns this
   * table, or its compaction once most of its series or blocks have vanished, which costs no more
   * than the changes that led to it. A table above {@code maxCopiedBytes} is left to an eviction.
   * Writer only.
   */
  Table release(long oldestSnapshotId, long[] heldSnapshotIds, long maxCopiedBytes) {
    cells.publishUndoLog(cells.undoLog().release(oldestSnapshotId, heldSnapshotIds));
    excess.publishUndoLog(excess.undoLog().release(oldestSnapshotId, heldSnapshotIds));
    long threshold = MIN_COMPACTED_GARBAGE_COUNT + cells.blockCount() + 2 * retainedGarbageCount;
    Table result =
        estimateGarbageCount() >= threshold && estimateSizeBytes() <= maxCopiedBytes
            ? compact()
            : this;
    result.columnSet.updateColumns(result);
    return result;
  }

  /** Estimates the directory entries and the series that have no block. Writer only. */
  private long estimateGarbageCount() {
    return cells.entryCount()
        - cells.blockCount()
        + excess.entryCount()
        - excess.blockCount()
        + Math.max(0, dictionary.catalog().seriesCount() - cells.entryCount());
  }

  /** Returns a copy without the blocks and series that no readable snapshot has. Writer only. */
  private Table compact() {
    SeriesCatalog catalog = dictionary.catalog();
    CellIndex blocks = cells.findVisibleBlocks();
    CellIndex excessBlocks = excess.findVisibleBlocks();
    BitSet usedSeries = new BitSet();
    for (CellIndex index : new CellIndex[] {blocks, excessBlocks}) {
      for (int number = 0; number < index.size(); number++) {
        usedSeries.set(index.getSeriesIndex(number));
      }
    }
    Table copy = createOverlay(layout, 0, listLayers());
    int[] newIndexes = new int[catalog.seriesCount()];
    for (int i = usedSeries.nextSetBit(0); i >= 0; i = usedSeries.nextSetBit(i + 1)) {
      newIndexes[i] = copy.dictionary.intern(catalog, i);
    }
    cells.copyBlocks(blocks, newIndexes, copy.cells);
    excess.copyBlocks(excessBlocks, newIndexes, copy.excess);
    return new Table(
        layout,
        copy.base,
        copy.dictionary,
        copy.cells,
        copy.excess,
        copy.columnSet,
        copy.totalsMapping,
        copy.estimateGarbageCount());
  }

  /** Returns whether this is the {@link TableLayout#emptyTable}, which all shards share. */
  @SuppressWarnings("ReferenceEquality")
  boolean isShared() {
    return this == layout.emptyTable().get();
  }

  Cells getCells(boolean isExcess) {
    return isExcess ? excess : cells;
  }

  /** Returns the size of the undo records that a reader of {@code snapshotId} may need. */
  long countUndoBytes(long snapshotId) {
    return cells.undoLog().countBytesAfter(snapshotId)
        + excess.undoLog().countBytesAfter(snapshotId);
  }

  List<SegmentTable> listLayers() {
    return base == null ? List.of() : base.layers();
  }

  @Override
  public List<SegmentTable> listLayers(int tableId) {
    return listLayers();
  }

  @Override
  public boolean canUndoTo(long snapshotId) {
    return cells.undoLog().canUndoTo(snapshotId);
  }

  @Override
  public long estimateRetainedBytes() {
    return OBJECT_BYTES + (long) listLayers().size() * LAYER_BYTES + estimateSizeBytes();
  }

  /** Estimates the heap that the content of the table occupies. */
  long estimateSizeBytes() {
    return (base == null ? 0 : base.estimateSizeBytes())
        + dictionary.estimateSizeBytes()
        + cells.estimateSizeBytes()
        + excess.estimateSizeBytes();
  }
}
