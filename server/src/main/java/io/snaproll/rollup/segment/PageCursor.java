package io.snaproll.rollup.segment;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Visits the blocks of a {@link SegmentTable} at one snapshot. */
final class PageCursor implements TableSource.Cursor {
  private final SegmentTable table;
  private final boolean excess;
  private final long snapshotId;
  private @Nullable SegmentPage page;
  private int nextPageIndex;
  private int blockIndex;

  PageCursor(SegmentTable table, boolean excess, long snapshotId) {
    this.table = table;
    this.excess = excess;
    this.snapshotId = snapshotId;
  }

  @Override
  public boolean nextBlock() {
    if (page != null && ++blockIndex < page.blockCount()) {
      return true;
    }
    if (nextPageIndex == table.countPages(excess)) {
      return false;
    }
    page = table.openPage(excess, nextPageIndex++, snapshotId);
    blockIndex = 0;
    return true;
  }

  @Override
  public long startTime() {
    return requireNonNull(page).startTime();
  }

  @Override
  public int seriesIndex() {
    return requireNonNull(page).getSeriesIndex(blockIndex);
  }

  @Override
  public void addTo(Block target) {
    requireNonNull(page).addCells(blockIndex, SegmentPage.ALL_SLOTS, target);
  }
}
