package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.countRowsBefore;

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
  private static final int BATCH_SIZE = 128;

  /** The coarse totals of this many slices fit an int. */
  private static final int MAX_COLUMN_SLICE_COUNT = 1_024;

  private static final int HAS_CELLS = 1;
  private static final int UNKNOWN_TOTAL = 2;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final boolean descending;
  private final IntArrayList selected = new IntArrayList();
  private final int[] entries = new int[BATCH_SIZE];
  private final int[] lastIndexes = new int[BATCH_SIZE];
  private final int[] previousIndexes = new int[BATCH_SIZE];
  private final long[] totals = new long[BATCH_SIZE];
  private final byte[] flags = new byte[BATCH_SIZE];
  private long[] coarseTotals = LongArrays.EMPTY_ARRAY;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  public SeriesPruner(SeriesFilter filter, int accumulatorIndex, boolean descending) {
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.descending = descending;
  }

  /**
   * Returns the matching series that can reach {@code threshold}. It reads the blocks of them all
   * unless every page has {@link CoarseColumns}, which it then requests for later queries.
   */
  public int[] findCandidates(TableReader reader, long threshold) {
    int[] series =
        reader.hasOneTermPerCell() && !filter.listsShardValues()
            ? selectByColumns(reader, threshold)
            : null;
    return pruneSeries(reader, series == null ? reader.selectSeries(filter) : series, threshold);
  }

  /** Returns those of {@code series} that can reach {@code threshold}, from their blocks. */
  public int[] pruneSeries(TableReader reader, int[] series, long threshold) {
    if (series.length == 0 || !reader.hasOneTermPerCell()) {
      return series;
    }
    selected.clear();
    for (int start = 0; start < series.length; start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, series.length - start);
      Arrays.fill(totals, 0, count, 0);
      Arrays.fill(flags, 0, count, (byte) 0);
      for (Slice slice : reader.slices()) {
        addTotals(reader, slice, series, start, count);
      }
      for (int i = 0; i < count; i++) {
        boolean reaches = descending ? totals[i] >= threshold : totals[i] <= threshold;
        if (flags[i] >= UNKNOWN_TOTAL || (reaches && flags[i] == HAS_CELLS)) {
          selected.add(series[start + i]);
        }
      }
    }
    return selected.toIntArray();
  }

  private int @Nullable [] selectByColumns(TableReader reader, long threshold) {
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

  /** The loads from the slab have a short loop of their own, so that their cache misses overlap. */
  private void addTotals(TableReader reader, Slice slice, int[] series, int start, int count) {
    Page page = slice.page();
    long[] slab = page.slab();
    int width = reader.table().layout().accumulatorCount();
    for (int i = 0; i < count; i++) {
      prefetchedBits |= page.prefetchEntry(series[start + i]);
    }
    for (int i = 0; i < count; i++) {
      int entry = page.findEntry(series[start + i]);
      long location = entry == Page.ABSENT ? 0 : page.getLocation(entry);
      int fromRow = countRowsBefore(Blocks.getSlotMask(location), slice.fromSlot());
      int toRow = countRowsBefore(Blocks.getSlotMask(location), slice.toSlot());
      int base = Blocks.getOffset(location) - width + accumulatorIndex;
      entries[i] = entry;
      lastIndexes[i] = fromRow == toRow ? -1 : base + toRow * width;
      previousIndexes[i] = fromRow == toRow || fromRow == 0 ? -1 : base + fromRow * width;
    }
    for (int i = 0; i < count && slab.length > 0; i++) {
      totals[i] += readOrZero(slab, lastIndexes[i]) - readOrZero(slab, previousIndexes[i]);
    }
    for (int i = 0; i < count; i++) {
      // A slice adds less than 2^61, so a total below 2^62 cannot overflow in the next.
      boolean unknown =
          Math.abs(totals[i]) >= 1L << 62
              || (entries[i] != Page.ABSENT && reader.isModified(page, entries[i]));
      flags[i] |= (byte) ((lastIndexes[i] >= 0 ? HAS_CELLS : 0) | (unknown ? UNKNOWN_TOTAL : 0));
    }
  }

  /** Returns 0 for an index of -1, without a branch. */
  private static long readOrZero(long[] slab, int index) {
    return slab[index & ~(index >> 31)] & ~(long) (index >> 31);
  }
}
