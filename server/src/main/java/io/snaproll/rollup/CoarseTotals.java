package io.snaproll.rollup;

import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sum of slices of {@link CoarseColumns}, for each series. Each element has lost less than one
 * unit, so a total is below its coarse total plus the number of columns. One thread owns it.
 */
final class CoarseTotals {
  /** The coarse totals of this many slices fit an int. */
  static final int MAX_SLICE_COUNT = 1_024;

  private final List<CoarseColumns> columns = new ArrayList<>();
  private final IntArrayList slotMasks = new IntArrayList();
  private long[] words = LongArrays.EMPTY_ARRAY;
  private int wordCount;
  private int shift;
  private int columnCount;

  void clear() {
    columns.clear();
    slotMasks.clear();
    shift = 0;
    columnCount = 0;
  }

  /** {@code sliceColumns} is null for a page that has none. */
  void addSlice(@Nullable CoarseColumns sliceColumns, int slotMask) {
    slotMasks.add(slotMask);
    if (sliceColumns != null) {
      columns.add(sliceColumns);
      shift = Math.max(shift, sliceColumns.findMaxShift(slotMask));
      columnCount += Long.bitCount(CoarseColumns.selectColumns(slotMask));
    }
  }

  /** Adds up the slices, unless there is none or one lacks its columns. */
  boolean trySumSlices(int seriesCount) {
    if (columns.isEmpty() || columns.size() < slotMasks.size()) {
      return false;
    }
    wordCount = CoarseColumns.computeTotalsLength(seriesCount);
    words = LongArrays.grow(words, wordCount, 0);
    Arrays.fill(words, 0, wordCount, 0);
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).addCells(slotMasks.getInt(i), shift, words, wordCount);
    }
    return true;
  }

  /** Adds to {@code series} those whose total may be in the closed interval. */
  void selectSeries(long min, long max, BitSet series) {
    CoarseColumns.selectSeries(
        words,
        wordCount,
        min == Long.MIN_VALUE ? min : LongMath.saturatedSubtract(min >> shift, columnCount),
        max == Long.MAX_VALUE ? max : max >> shift,
        series);
  }

  /** Returns whether the results of the following methods fit a long with room to spare. */
  boolean hasSmallUnit() {
    return shift < Integer.SIZE;
  }

  long getLowerBound(int seriesIndex) {
    return CoarseColumns.getTotal(words, seriesIndex) << shift;
  }

  /** Returns the most by which a total exceeds its lower bound. */
  long getMaxError() {
    return columnCount * ((1L << shift) - 1);
  }
}
