package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Operations on undo records in a {@code long[]}. A record is a series index (the low 32 bits of
 * its first element), a time, and the cell's accumulators before a change: its <em>image</em>. A
 * <em>run</em> is an immutable array with one record for each cell, in order of series and time.
 */
final class UndoRuns {
  static final int TIME_OFFSET = 1;
  static final int IMAGE_OFFSET = 2;

  private UndoRuns() {}

  static int getSeriesIndex(long[] records, int offset) {
    return (int) records[offset];
  }

  /** Returns the run of the first record of each cell in {@code records}. */
  static long[] createRun(long[] records, int stride) {
    CellIndex cells = new CellIndex();
    int[] offsets = new int[records.length / stride];
    for (int offset = 0, count = 0; offset < records.length; offset += stride) {
      if (cells.intern(getSeriesIndex(records, offset), records[offset + TIME_OFFSET]) == count) {
        offsets[count++] = offset;
      }
    }
    IntArrays.quickSort(
        offsets, 0, cells.size(), (left, right) -> compareCells(records, left, records, right));
    long[] run = new long[cells.size() * stride];
    for (int i = 0; i < cells.size(); i++) {
      System.arraycopy(records, offsets[i], run, i * stride, stride);
    }
    return run;
  }

  /** Returns the union of two runs; a cell that is in both keeps its record in {@code older}. */
  static long[] mergeRuns(long[] older, long[] newer, int stride) {
    long[] run = new long[Math.addExact(older.length, newer.length)];
    int length = 0;
    for (int left = 0, right = 0; left < older.length || right < newer.length; length += stride) {
      int order =
          left == older.length
              ? 1
              : right == newer.length ? -1 : compareCells(older, left, newer, right);
      System.arraycopy(order <= 0 ? older : newer, order <= 0 ? left : right, run, length, stride);
      left += order <= 0 ? stride : 0;
      right += order >= 0 ? stride : 0;
    }
    return length == run.length ? run : Arrays.copyOf(run, length);
  }

  /**
   * Returns the offset of the first record of {@code run}, from {@code fromOffset} on, whose series
   * is not below {@code seriesIndex}. A scan of many series finds it near, so the search gallops.
   */
  static int findSeries(long[] run, int stride, int fromOffset, int seriesIndex) {
    int recordCount = run.length / stride;
    int low = fromOffset / stride;
    int high = low;
    for (int step = 1;
        high < recordCount && getSeriesIndex(run, high * stride) < seriesIndex;
        step *= 4) {
      low = high + 1;
      high = Math.min(recordCount, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getSeriesIndex(run, middle * stride) < seriesIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * stride;
  }

  private static int compareCells(long[] left, int leftOffset, long[] right, int rightOffset) {
    int order =
        Integer.compare(getSeriesIndex(left, leftOffset), getSeriesIndex(right, rightOffset));
    return order != 0
        ? order
        : Long.compare(left[leftOffset + TIME_OFFSET], right[rightOffset + TIME_OFFSET]);
  }
}
