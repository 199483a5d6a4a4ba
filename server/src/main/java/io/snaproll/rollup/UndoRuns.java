package io.snaproll.rollup;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Operations on undo records in a {@code long[]}. A record is a series index (the low 32 bits of
 * its first element), a time, and the cell's accumulators before a change: its <em>image</em>. A
 * <em>run</em> is an immutable array with one record for each cell, in order of series and time.
 */
final class UndoRuns {
  static final int TIME_OFFSET = 1;
  static final int IMAGE_OFFSET = 2;

  /** The cells of some series in a closed interval of time. */
  record Selection(BitSet series, long firstTime, long lastTime) {}

  @FunctionalInterface
  interface RecordConsumer {
    void accept(int seriesIndex, long time, long[] records, int imageOffset);
  }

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

  static void scanRun(long[] run, int stride, Selection selection, RecordConsumer consumer) {
    int offset = 0;
    for (int seriesIndex = selection.series.nextSetBit(0);
        seriesIndex >= 0 && offset < run.length;
        seriesIndex = selection.series.nextSetBit(seriesIndex + 1)) {
      for (offset = findCell(run, stride, offset, seriesIndex, selection.firstTime);
          offset < run.length
              && getSeriesIndex(run, offset) == seriesIndex
              && run[offset + TIME_OFFSET] <= selection.lastTime;
          offset += stride) {
        passRecord(run, offset, consumer);
      }
    }
  }

  static void passRecord(long[] records, int offset, RecordConsumer consumer) {
    int seriesIndex = getSeriesIndex(records, offset);
    consumer.accept(seriesIndex, records[offset + TIME_OFFSET], records, offset + IMAGE_OFFSET);
  }

  /**
   * Returns the offset of the first record of {@code run}, from {@code fromOffset} on, that is not
   * before a cell. A scan of many series finds all but the first near, so the search gallops.
   */
  private static int findCell(long[] run, int stride, int fromOffset, int seriesIndex, long time) {
    int recordCount = run.length / stride;
    int low = fromOffset / stride;
    int high = low == 0 ? recordCount : low;
    for (int step = 1;
        high < recordCount && isBefore(run, high * stride, seriesIndex, time);
        step *= 4) {
      low = high + 1;
      high = Math.min(recordCount, high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore(run, middle * stride, seriesIndex, time)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * stride;
  }

  private static boolean isBefore(long[] run, int offset, int seriesIndex, long time) {
    int storedIndex = getSeriesIndex(run, offset);
    return storedIndex < seriesIndex
        || (storedIndex == seriesIndex && run[offset + TIME_OFFSET] < time);
  }

  private static int compareCells(long[] left, int leftOffset, long[] right, int rightOffset) {
    int order =
        Integer.compare(getSeriesIndex(left, leftOffset), getSeriesIndex(right, rightOffset));
    return order != 0
        ? order
        : Long.compare(left[leftOffset + TIME_OFFSET], right[rightOffset + TIME_OFFSET]);
  }
}
