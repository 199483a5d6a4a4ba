package io.snaproll.rollup;

import java.util.BitSet;

/**
 * One table of a shard. The writer modifies its parts in place, until a compaction replaces it.
 *
 * @param excess in units of 2^{@link Blocks#CELL_BITS}, the part of each cell that is too large for
 *     {@code cells}; nearly always empty
 * @param retainedGarbageCount the garbage that the last compaction had to keep for old snapshots
 */
record Table(
    TableLayout layout,
    SeriesDictionary dictionary,
    Cells cells,
    Cells excess,
    CoarseColumnSet columnSet,
    SeriesMapping totalsMapping,
    long retainedGarbageCount) {
  private static final int MIN_COMPACTED_GARBAGE_COUNT = 64;

  static Table createEmpty(TableLayout layout, long snapshotId) {
    SeriesDictionary dictionary = new SeriesDictionary(layout);
    return new Table(
        layout,
        dictionary,
        new Cells(layout, snapshotId),
        new Cells(layout, snapshotId),
        new CoarseColumnSet(),
        new SeriesMapping(dictionary),
        0);
  }

  /**
   * Runs {@link UndoLog#release}, and the work that need not be part of an apply. Returns this
   * table, or its compaction once most of its series or blocks have vanished, which costs no more
   * than the changes that led to it. Writer only.
   */
  Table release(long oldestSnapshotId, long[] heldSnapshotIds) {
    cells.publishUndoLog(cells.undoLog().release(oldestSnapshotId, heldSnapshotIds));
    excess.publishUndoLog(excess.undoLog().release(oldestSnapshotId, heldSnapshotIds));
    long threshold = MIN_COMPACTED_GARBAGE_COUNT + cells.blockCount() + 2 * retainedGarbageCount;
    Table result = estimateGarbageCount() >= threshold ? compact() : this;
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
    Table copy = createEmpty(layout, 0);
    int[] newIndexes = new int[catalog.seriesCount()];
    for (int i = usedSeries.nextSetBit(0); i >= 0; i = usedSeries.nextSetBit(i + 1)) {
      newIndexes[i] = copy.dictionary.intern(catalog.encodeKey(i, layout.seriesDimensions()));
    }
    cells.copyBlocks(blocks, newIndexes, copy.cells);
    excess.copyBlocks(excessBlocks, newIndexes, copy.excess);
    return new Table(
        layout,
        copy.dictionary,
        copy.cells,
        copy.excess,
        copy.columnSet,
        copy.totalsMapping,
        copy.estimateGarbageCount());
  }

  long estimateSizeBytes() {
    return dictionary.estimateSizeBytes() + cells.estimateSizeBytes() + excess.estimateSizeBytes();
  }
}
