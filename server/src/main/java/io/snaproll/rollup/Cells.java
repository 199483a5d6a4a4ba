package io.snaproll.rollup;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The accumulators of (series, time) cells: their newest values in pages, and their earlier ones in
 * an {@link UndoLog}. The writer publishes a snapshot's undo records before it changes a page. Any
 * thread may call {@link #pages}, {@link #undoLog} and {@link #estimateSizeBytes}.
 */
final class Cells {
  private final TableLayout layout;
  private volatile PageTree pages = PageTree.EMPTY;
  private volatile UndoLog undoLog;
  private @Nullable Page lastPage;
  private long entryCount;
  private long blockCount;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  Cells(TableLayout layout, long snapshotId) {
    this.layout = layout;
    undoLog = UndoLog.createEmpty(layout.accumulatorCount(), snapshotId);
  }

  PageTree pages() {
    return pages;
  }

  UndoLog undoLog() {
    return undoLog;
  }

  void publishUndoLog(UndoLog newLog) {
    undoLog = newLog;
  }

  /** Returns the number of directory entries, whose blocks may be empty. */
  long entryCount() {
    return entryCount;
  }

  long blockCount() {
    return blockCount;
  }

  /** Loads the cache lines of the cells of {@code deltas}, in loops whose cache misses overlap. */
  void prefetchCells(Deltas deltas) {
    @Nullable Page[] deltaPages = new Page[deltas.size()];
    long bits = 0;
    for (int number = 0; number < deltaPages.length; number++) {
      Page page = findPage(layout.computeStartTime(deltas.getTime(number)));
      deltaPages[number] = page;
      bits |= page == null ? 0 : page.prefetchEntry(deltas.getSeriesIndex(number));
    }

    for (int number = 0; number < deltaPages.length; number++) {
      Page page = deltaPages[number];
      if (page != null) {
        int slot = layout.computeSlot(deltas.getTime(number));
        bits |= page.prefetchCell(page.findLocation(deltas.getSeriesIndex(number)), slot);
        for (CoarseColumns columns : page.listColumns()) {
          bits |= columns.prefetchCell(deltas.getSeriesIndex(number), slot);
        }
      }
    }
    prefetchedBits = bits;
  }

  /** Sets {@code cell} to the newest accumulators, which are zeros if the cell does not exist. */
  void readCell(int seriesIndex, long time, long[] cell) {
    Page page = findPage(layout.computeStartTime(time));
    if (page == null) {
      Arrays.fill(cell, 0);
    } else {
      page.readCell(seriesIndex, layout.computeSlot(time), cell);
    }
  }

  /**
   * Stores a cell whose undo record is published, and returns its page; see {@link Page#setCell}.
   */
  @SuppressWarnings("ReferenceEquality") // A page that had room is modified in place.
  Page setCell(int seriesIndex, long time, long[] cell, long snapshotId, long[] totals) {
    long startTime = layout.computeStartTime(time);
    Page page = findPage(startTime);
    if (page == null) {
      page = new Page(startTime, cell.length, 1, cell.length, new SeriesBounds(cell.length));
      addPage(page);
    }
    countBlocks(page, -1);
    Page updated = page.setCell(seriesIndex, layout.computeSlot(time), cell, snapshotId, totals);
    if (updated == page) {
      countBlocks(page, 1);
    } else {
      addPage(updated);
    }
    return updated;
  }

  /** Adds a page, or replaces one whose blocks are no longer counted. */
  void addPage(Page page) {
    pages = pages.with(page);
    lastPage = page;
    countBlocks(page, 1);
  }

  /** Returns the series and the start times of the blocks that some readable snapshot has. */
  CellIndex findVisibleBlocks() {
    CellIndex blocks = new CellIndex();
    for (Page page : pages.listPages()) {
      for (int entry = 0; entry < page.entryCapacity(); entry++) {
        if (page.getLocation(entry) != 0) {
          blocks.intern(page.getSeriesIndex(entry), page.startTime());
        }
      }
    }
    undoLog.scanAllRecords(
        (seriesIndex, time, records, imageOffset) -> {
          if (!Blocks.isZero(records, imageOffset, layout.accumulatorCount())) {
            blocks.intern(seriesIndex, layout.computeStartTime(time));
          }
        });
    return blocks;
  }

  /** Fills {@code target} with the {@code blocks} and their undo records, renumbered. */
  void copyBlocks(CellIndex blocks, int[] newIndexes, Cells target) {
    UndoLog.SeriesRenumbering renumbering =
        (seriesIndex, time) ->
            blocks.find(seriesIndex, layout.computeStartTime(time)) < 0
                ? Page.ABSENT
                : newIndexes[seriesIndex];
    for (Page page : pages.listPages()) {
      Page copy = page.renumberSeries(index -> renumbering.mapSeries(index, page.startTime()));
      if (copy != null) {
        target.addPage(copy);
      }
    }
    target.undoLog = undoLog.renumberSeries(renumbering);
  }

  long estimatePageBytes() {
    return pages.listPages().stream().mapToLong(Page::estimateSizeBytes).sum();
  }

  long estimateSizeBytes() {
    return estimatePageBytes() + undoLog.estimateSizeBytes();
  }

  private @Nullable Page findPage(long startTime) {
    if (lastPage == null || lastPage.startTime() != startTime) {
      lastPage = pages.find(startTime);
    }
    return lastPage;
  }

  private void countBlocks(Page page, int sign) {
    entryCount += (long) sign * page.entryCount();
    blockCount += (long) sign * page.blockCount();
  }
}
