package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;
import static io.snaproll.rollup.Blocks.countRowsBefore;
import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;

import com.google.common.primitives.Ints;
import io.snaproll.rollup.PageSlices.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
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
  /**
   * The result of {@link #findLeaders}.
   *
   * @param otherBound a total that no matching series outside {@code series} exceeds, unless it is
   *     below the threshold
   */
  public record Leaders(int[] series, long otherBound) {
    /** Returns {@code candidates} without the leaders. */
    public int[] removeFrom(int[] candidates) {
      IntArrayList others = new IntArrayList(candidates);
      others.removeAll(new IntOpenHashSet(series));
      return others.toIntArray();
    }
  }

  private static final Leaders UNBOUNDED = new Leaders(IntArrays.EMPTY_ARRAY, Long.MAX_VALUE);
  private static final int BATCH_SIZE = 128;

  /** The coarse totals of this many slices fit an int. */
  private static final int MAX_COLUMN_SLICE_COUNT = 1_024;

  private static final int HAS_CELLS = 1;
  private static final int UNKNOWN_TOTAL = 2;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final boolean descending;
  private final IntArrayList selected = new IntArrayList();
  private final CellIndex candidates = new CellIndex();
  private final int[] entries = new int[BATCH_SIZE];
  private final int[] lastIndexes = new int[BATCH_SIZE];
  private final int[] previousIndexes = new int[BATCH_SIZE];
  private final long[] totals = new long[BATCH_SIZE];
  private final byte[] flags = new byte[BATCH_SIZE];
  private int[] coarseTotals = IntArrays.EMPTY_ARRAY;
  private long[] leaders = LongArrays.EMPTY_ARRAY;
  private long[] marginSums = LongArrays.EMPTY_ARRAY;
  private long[] floors = LongArrays.EMPTY_ARRAY;
  private long[] margins = LongArrays.EMPTY_ARRAY;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  public SeriesPruner(SeriesFilter filter, int accumulatorIndex, boolean descending) {
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.descending = descending;
  }

  /** Loads the cache lines of the leaders of all shards, in a loop whose cache misses overlap. */
  public void prefetchLeaders(TableReader[] readers) {
    int partition = readers.length == 0 ? -1 : findOnlyPartition(readers[0].table().layout());
    long bits = 0;
    for (int i = 0; i < readers.length && descending && partition >= 0; i++) {
      List<Slice> slices = readers[i].slices();
      for (int j = 0; j < slices.size(); j++) {
        bits |= slices.get(j).page().bounds().prefetchLeaders(partition, accumulatorIndex);
      }
    }
    prefetchedBits = bits;
  }

  /** Selects matching series by their {@link SeriesBounds}, without reading any block. */
  public Leaders findLeaders(TableReader reader, long threshold) {
    TableLayout layout = reader.table().layout();
    if (!descending || layout.totals() || !isBounded(reader)) {
      return UNBOUNDED;
    }
    SeriesCatalog catalog = reader.catalog();
    int onlyPartition = findOnlyPartition(layout);
    int fromPartition = Math.max(0, onlyPartition);
    int toPartition = onlyPartition < 0 ? layout.units().countPartitions() : onlyPartition + 1;
    selected.clear();
    long otherBound = 0;
    for (int partition = fromPartition; partition < toPartition; partition++) {
      otherBound = Math.max(otherBound, selectLeaders(reader.slices(), partition, threshold));
    }
    if (selected.isEmpty()) {
      return new Leaders(IntArrays.EMPTY_ARRAY, otherBound);
    }
    // A leader that the writer has just added may be missing from the reader's catalog.
    int seriesCount = catalog.seriesCount();
    selected.removeIf(seriesIndex -> seriesIndex >= seriesCount);
    return new Leaders(
        catalog.retainMatches(selected.toIntArray(), filter.filters(), -1), otherBound);
  }

  /**
   * Returns the matching series that can reach {@code threshold}. It reads the blocks of them all
   * unless every page has {@link CoarseColumns}, which it then requests for later queries.
   */
  public int[] findCandidates(TableReader reader, long threshold) {
    int[] series = isBounded(reader) ? selectByColumns(reader, threshold) : null;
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

  /** Returns whether the bounds of all series are worth reading, and cover whole cells. */
  private boolean isBounded(TableReader reader) {
    return reader.hasOneTermPerCell() && !filter.listsShardValues();
  }

  /** Returns -1 unless the filter selects one unit. */
  private int findOnlyPartition(TableLayout layout) {
    return filter.valueCount() == 1 && filter.indexedDimension() == layout.findUnitDimension()
        ? layout.units().getPartition(filter.getValue(0))
        : -1;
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
    coarseTotals = IntArrays.grow(coarseTotals, seriesCount, 0);
    Arrays.fill(coarseTotals, 0, seriesCount, 0);
    for (int i = 0; i < columns.length; i++) {
      columns[i].addCells(slices.get(i), shift, coarseTotals, seriesCount);
    }
    VarHandle.acquireFence();
    BitSet modified = reader.findModifiedSeries(seriesCount);
    if (modified == null) {
      return null;
    }
    // Each cell has lost less than one unit, so a total is below its coarse total plus slotCount.
    long coarseThreshold = Ints.saturatedCast(threshold >> shift);
    int min = descending ? Ints.saturatedCast(coarseThreshold - slotCount) : Integer.MIN_VALUE;
    int max = descending ? Integer.MAX_VALUE : (int) coarseThreshold;
    modified.stream().filter(i -> i < seriesCount).forEach(i -> coarseTotals[i] = min);
    selected.clear();
    for (int i = 0; i < seriesCount; i++) {
      if (coarseTotals[i] >= min && coarseTotals[i] <= max) {
        selected.add(i);
      }
    }
    return reader.catalog().retainMatches(selected.toIntArray(), filter.filters(), -1);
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

  /**
   * Adds a partition's leaders that can reach {@code threshold} to the selection, and returns the
   * sum of the floors. A series' bound is that sum plus its margins above the floors.
   */
  private long selectLeaders(List<Slice> slices, int partition, long threshold) {
    int leaderCount = slices.size() * MAX_LEADER_COUNT;
    leaders = LongArrays.ensureCapacity(leaders, leaderCount);
    floors = LongArrays.ensureCapacity(floors, slices.size());
    margins = LongArrays.ensureCapacity(margins, slices.size());
    Arrays.fill(leaders, 0, leaderCount, 0);
    long floorSum = 0;
    long marginSum = 0;
    for (int i = 0; i < slices.size(); i++) {
      int offset = i * MAX_LEADER_COUNT;
      SeriesBounds bounds = slices.get(i).page().bounds();
      floors[i] = bounds.readLeaders(partition, accumulatorIndex, leaders, offset);
      long highest = 0;
      for (int j = offset; j < offset + MAX_LEADER_COUNT; j++) {
        highest = Math.max(highest, leaders[j]);
      }
      margins[i] = computeMargin(highest, floors[i]);
      floorSum = saturatedAdd(floorSum, floors[i]);
      marginSum = saturatedAdd(marginSum, margins[i]);
    }
    long maxBound = saturatedAdd(floorSum, marginSum);
    if (maxBound == Long.MAX_VALUE) {
      return maxBound;
    }
    if (maxBound >= threshold) {
      selectByMargin(slices.size(), marginSum, Math.max(threshold, floorSum + 1) - floorSum);
    }
    return floorSum;
  }

  /** Selects the leaders whose margins add up to {@code requiredMargin}, which is positive. */
  private void selectByMargin(int sliceCount, long marginSum, long requiredMargin) {
    candidates.clear();
    marginSums = LongArrays.ensureCapacity(marginSums, sliceCount * MAX_LEADER_COUNT);
    Arrays.fill(marginSums, 0);
    for (int i = 0; i < sliceCount; i++) {
      long minMargin = Math.max(1, requiredMargin - (marginSum - margins[i]));
      for (int j = i * MAX_LEADER_COUNT; j < (i + 1) * MAX_LEADER_COUNT; j++) {
        long margin = computeMargin(leaders[j], floors[i]);
        if (margin >= minMargin) {
          int number = candidates.intern(SeriesBounds.getSeriesIndex(leaders[j]), 0);
          marginSums[number] = saturatedAdd(marginSums[number], margin);
        }
      }
    }
    for (int number = 0; number < candidates.size(); number++) {
      if (marginSums[number] >= requiredMargin) {
        selected.add(candidates.getSeriesIndex(number));
      }
    }
  }

  private static long computeMargin(long leader, long floor) {
    return Math.max(0, SeriesBounds.getBound(leader) - floor);
  }
}
