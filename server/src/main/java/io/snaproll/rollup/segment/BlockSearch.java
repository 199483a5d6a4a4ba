package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.SegmentPage.DIRECTORY_ENTRY_LENGTH;

import java.util.Arrays;

/**
 * Finds the blocks of some series in the directory of a {@link SegmentPage}. Series are in the
 * order of a hash, so each step interpolates, and reads one <em>window</em> of entries, which has
 * the blocks of adjacent series too. The searches of several pages take their steps in turn, after
 * a common prefetch. One thread owns it.
 */
public final class BlockSearch {
  /** The entries that a window has on either side of the estimate. */
  private static final int MARGIN = 3;

  /** A window extends to the next series if about so many entries lie in between. */
  private static final int MAX_GAP = 6;

  private static final int MAX_WINDOW_SIZE = 224;
  private static final int MAX_INTERPOLATION_COUNT = 5;

  @FunctionalInterface
  public interface BlockConsumer {
    /** {@code slotMask} and {@code location} are for the methods of the page. */
    void accept(int position, int slotMask, long location);
  }

  private final SegmentPage page;
  private final long[] targets;
  private final int blockCount;
  private final int seriesCount;

  /** The index of the first target that may have a block which has not been passed. */
  private int next;

  /** The first block whose series is at least that target's is from low to high. */
  private int low;

  private int high;
  private int stepCount;
  private int windowStart;
  private int windowEnd;

  /** {@code targets} are results of {@link #encodeTarget} for distinct series, ascending. */
  public BlockSearch(SegmentPage page, long[] targets) {
    this.page = page;
    this.targets = targets;
    blockCount = page.blockCount();
    seriesCount = page.seriesCount();
    high = blockCount;
    planWindow(0, 0);
  }

  public static long encodeTarget(int seriesIndex, int position) {
    return ((long) seriesIndex << Integer.SIZE) | position;
  }

  public boolean isFinished() {
    return next == targets.length || low >= blockCount;
  }

  public void prefetchWindow(LinePrefetcher prefetcher) {
    prefetcher.addRange(
        page.file(), page.getDirectoryOffset(windowStart), page.getDirectoryOffset(windowEnd));
  }

  /** Takes one step of an unfinished search. */
  public void readWindow(BlockConsumer consumer) {
    int length = (windowEnd - windowStart) * DIRECTORY_ENTRY_LENGTH;
    long[] entries = new long[length];
    page.file().copyWords(page.getDirectoryOffset(windowStart), entries, length);
    stepCount++;
    if (windowStart > low && (int) entries[0] > getSeries(next)) {
      high = windowStart;
      planWindow(windowStart, (int) entries[0]);
      return;
    }
    int previous = next;
    for (int i = 0; i < length && next < targets.length; i += DIRECTORY_ENTRY_LENGTH) {
      int series = (int) entries[i];
      if (series > getSeries(next)) {
        int index = Arrays.binarySearch(targets, next, targets.length, encodeTarget(series, 0));
        next = index < 0 ? -index - 1 : index;
      }
      if (next < targets.length && series == getSeries(next)) {
        consumer.accept((int) targets[next++], (int) (entries[i] >>> Integer.SIZE), entries[i + 1]);
      }
    }
    low = windowEnd;
    if (next != previous) {
      high = blockCount;
      stepCount = 0;
    }
    planWindow(windowEnd - 1, (int) entries[length - DIRECTORY_ENTRY_LENGTH]);
  }

  /** Interpolates from a block whose series is about {@code knownSeries}. */
  private void planWindow(int knownBlock, int knownSeries) {
    if (isFinished()) {
      return;
    }
    // The fewer series a page lacks, the fewer blocks can be this one's.
    int series = getSeries(next);
    low = Math.max(low, series - (seriesCount - blockCount));
    high = Math.min(high, series);
    int estimate =
        stepCount < MAX_INTERPOLATION_COUNT
            ? Math.clamp(knownBlock + estimateBlockCount(series - knownSeries), low, high)
            : (low + high) >>> 1;
    windowStart = Math.max(low, estimate - MARGIN);
    long end = Math.min(high, (long) estimate + MARGIN) + 1 + estimateAdjacentBlockCount();
    windowEnd = (int) Math.min(Math.min(end, (long) windowStart + MAX_WINDOW_SIZE), blockCount);
  }

  /** Estimates the blocks from the next target to the last one that is near it. */
  private long estimateAdjacentBlockCount() {
    int last = targets.length - 1;
    long count = estimateBlockCount(getSeries(last) - getSeries(next));
    if (count <= (long) MAX_GAP * (last - next)) {
      return count;
    }
    int end = Math.min(last, next + MAX_WINDOW_SIZE);
    for (last = next; last < end; last++) {
      if (estimateBlockCount(getSeries(last + 1) - getSeries(last)) > MAX_GAP) {
        break;
      }
    }
    return estimateBlockCount(getSeries(last) - getSeries(next));
  }

  private long estimateBlockCount(int seriesDistance) {
    return (long) seriesDistance * blockCount / seriesCount;
  }

  private int getSeries(int targetIndex) {
    return (int) (targets[targetIndex] >>> Integer.SIZE);
  }
}
