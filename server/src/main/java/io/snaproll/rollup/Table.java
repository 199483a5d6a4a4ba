package io.snaproll.rollup;

import java.util.BitSet;

/**
 * One table of a shard. The writer modifies its parts in place, until a compaction replaces it.
 *
 * @param excess in units of 2^{@link Blocks#CELL_BITS}, the part of each cell that is too large for
 *     {@code cells}; nearly always empty
 */
record Table(
    TableLayout layout,
    SeriesDictionary dictionary,
    Cells cells,
    Cells excess,
    CoarseColumnSet columnSet) {
  static Table createEmpty(TableLayout layout, long snapshotId) {
    return new Table(
        layout,
        new SeriesDictionary(layout),
        new Cells(layout, snapshotId),
        new Cells(layout, snapshotId),
        new CoarseColumnSet());
  }

  /** Estimates the directory entries and the series that have no block. Writer only. */
  long estimateGarbageCount() {
    return cells.entryCount()
        - cells.blockCount()
        + excess.entryCount()
        - excess.blockCount()
        + Math.max(0, dictionary.catalog().seriesCount() - cells.entryCount());
  }

  /** Returns a copy without the blocks and series that no readable snapshot has. Writer only. */
  Table compact() {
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
    return copy;
  }

  long estimateSizeBytes() {
    return dictionary.estimateSizeBytes() + cells.estimateSizeBytes() + excess.estimateSizeBytes();
  }
}
