package io.snaproll.rollup;

import com.google.common.math.LongMath;
import io.snaproll.rollup.PageSlices.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the series whose total of one accumulator can reach a threshold: is at least the threshold
 * if the ranking is descending, and at most otherwise. Its results may have other series too. One
 * thread owns it, and uses it for all shards of a query.
 */
public final class SeriesPruner {

  /** The coarse totals of this many slices fit an int. */
  private static final int MAX_COLUMN_SLICE_COUNT = 1_024;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final boolean descending;
  private final SeriesTotals totals;
  private long[] coarseTotals = LongArrays.EMPTY_ARRAY;

  public SeriesPruner(SeriesFilter filter, int accumulatorIndex, boolean descending) {
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.descending = descending;
    totals = new SeriesTotals(accumulatorIndex);
  }

  /**
   * Returns the matching series that can reach {@code threshold}. It reads the blocks of them all
   * unless every page has {@link CoarseColumns}, which it then requests for later queries.
   */
  public int[] findCandidates(TableReader reader, long threshold) {
    int[] series = null;
    if (filter.allowsRankingIndexes(reader)) {
      series =
          switch (reader) {
            case HeapReader heap -> selectByColumns(heap, threshold);
            case LayeredReader layered ->
                new LayeredRanking(layered, filter, accumulatorIndex)
                    .selectSeries(
                        descending ? threshold : Long.MIN_VALUE,
                        descending ? Long.MAX_VALUE : threshold);
          };
    }
    return pruneSeries(reader, series == null ? reader.selectSeries(filter) : series, threshold);
  }

  /** Returns those of {@code series} that can reach {@code threshold}, from their blocks. */
  public int[] pruneSeries(TableReader reader, int[] series, long threshold) {
    if (series.length == 0 || !(reader instanceof HeapReader heap) || !heap.hasOneTermPerCell()) {
      return series;
    }
    totals.sumSeries(heap, series);
    long min = descending ? threshold : Long.MIN_VALUE;
    long max = descending ? Long.MAX_VALUE : threshold;
    IntArrayList selected = new IntArrayList();
    for (int position = 0; position < series.length; position++) {
      if (totals.mayBeWithin(position, min, max)) {
        selected.add(series[position]);
      }
    }
    return selected.toIntArray();
  }

  private int @Nullable [] selectByColumns(HeapReader reader, long threshold) {
    List<Slice> slices = reader.slices();
    CoarseColumns[] columns = new CoarseColumns[slices.size()];
    boolean complete = true;
    int shift = 0;
    int slotCount = 0;
    for (int i = 0; i < columns.length && slices.size() <= MAX_COLUMN_SLICE_COUNT; i++) {
      Slice slice = slices.get(i);
      CoarseColumns found = slice.page().findColumns(accumulatorIndex);
      if (found == null) {
        reader.table().columnSet().requestColumns(slice.page(), accumulatorIndex);
        complete = false;
      } else {
        columns[i] = found;
        shift = Math.max(shift, found.findMaxShift(slice));
        slotCount += slice.toSlot() - slice.fromSlot();
      }
    }
    if (!complete || slotCount == 0) {
      return null;
    }
    int seriesCount = reader.catalog().seriesCount();
    int length = CoarseColumns.computeTotalsLength(seriesCount);
    coarseTotals = LongArrays.grow(coarseTotals, length, 0);
    Arrays.fill(coarseTotals, 0, length, 0);
    for (int i = 0; i < columns.length; i++) {
      columns[i].addCells(slices.get(i), shift, coarseTotals, length);
    }
    VarHandle.acquireFence();
    BitSet series = reader.findModifiedSeries(seriesCount);
    if (series == null) {
      return null;
    }
    // Each cell has lost less than one unit, so a total is below its coarse total plus slotCount.
    long min =
        descending ? LongMath.saturatedSubtract(threshold >> shift, slotCount) : Long.MIN_VALUE;
    long max = descending ? Long.MAX_VALUE : threshold >> shift;
    CoarseColumns.selectSeries(coarseTotals, length, min, max, series);
    int[] candidates = series.get(0, seriesCount).stream().toArray();
    return reader.catalog().retainMatches(candidates, filter.filters(), -1);
  }
}
