package io.snaproll.rollup;

import static com.google.common.math.LongMath.saturatedAdd;
import static io.snaproll.rollup.SeriesBounds.MAX_LEADER_COUNT;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import io.snaproll.rollup.segment.RoundedBounds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the series whose total of one accumulator can reach a threshold from below, by their {@link
 * SeriesBounds} and without reading any block on the heap. A {@link LayeredRanking} adds the
 * segments. One thread owns it, for all shards of a query.
 */
public final class LeaderSelector {
  /**
   * The result of {@link #findLeaders}.
   *
   * @param otherBound a total that no matching series outside {@code series} exceeds, unless it is
   *     below the threshold
   */
  public record Leaders(int[] series, long otherBound) {}

  static final Leaders UNBOUNDED = new Leaders(IntArrays.EMPTY_ARRAY, Long.MAX_VALUE);

  private static final int MAX_USEFUL_SHARE_DIVISOR = 10;

  /** Shards are alike, so a ranking stops trying what has mostly failed. */
  private static final int MAX_LAYERED_FAILURE_EXCESS = 4;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final @Nullable SeriesPruner pruner;
  private final int fromPartition;
  private final int toPartition;
  private final IntArrayList selected = new IntArrayList();
  private final CellIndex candidates = new CellIndex();
  private long[] leaders = LongArrays.EMPTY_ARRAY;
  private long[] floors = LongArrays.EMPTY_ARRAY;
  private long[] margins = LongArrays.EMPTY_ARRAY;
  private long[] marginSums = LongArrays.EMPTY_ARRAY;

  /** The failures of {@link LayeredRanking#findCandidates}, less its successes. */
  private int layeredFailureExcess;

  /**
   * {@code reader} is one of the query's readers, all of which are open. Only the leaders of the
   * heap need no {@code pruner}.
   */
  public LeaderSelector(
      TableReader reader,
      SeriesFilter filter,
      int accumulatorIndex,
      @Nullable SeriesPruner pruner) {
    this.pruner = pruner;
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    TableLayout layout = reader.layout();
    DimensionValue unit = filter.findSingleValue(layout.findUnitDimension());
    fromPartition = unit != null ? layout.units().getPartition(unit) : 0;
    toPartition = unit != null ? fromPartition + 1 : layout.units().countPartitions();
  }

  /** Returns the matching leaders of a table on the heap, whatever dimensions the filter lists. */
  static Leaders findAllLeaders(HeapReader reader, SeriesFilter filter, int accumulatorIndex) {
    return new LeaderSelector(reader, filter, accumulatorIndex, null)
        .findHeapLeaders(reader, Long.MIN_VALUE);
  }

  /** Returns a total that no matching series exceeds. */
  public long findMaxBound(TableReader reader) {
    if (!filter.allowsRankingIndexes(reader)) {
      return Long.MAX_VALUE;
    }
    return switch (reader) {
      case HeapReader heap -> findHeapBound(heap);
      case LayeredReader layered -> createRanking(layered).findMaxBound();
    };
  }

  public Leaders findLeaders(TableReader reader, long threshold) {
    if (!filter.allowsRankingIndexes(reader)) {
      return UNBOUNDED;
    }
    return switch (reader) {
      case HeapReader heap -> findHeapLeaders(heap, threshold);
      case LayeredReader layered -> createRanking(layered).findLeaders(threshold);
    };
  }

  /**
   * Returns all matching series that can reach {@code threshold}, and possibly others; null stands
   * for all.
   */
  public int @Nullable [] findCandidates(TableReader reader, long threshold) {
    if (reader instanceof LayeredReader layered
        && filter.allowsRankingIndexes(reader)
        && layeredFailureExcess < MAX_LAYERED_FAILURE_EXCESS) {
      int[] series = createRanking(layered).findCandidates(threshold);
      layeredFailureExcess += series == null ? 1 : -1;
      if (series != null) {
        return series;
      }
    }
    return requireNonNull(pruner).findCandidates(reader, threshold);
  }

  private LayeredRanking createRanking(LayeredReader reader) {
    return new LayeredRanking(
        reader,
        filter,
        accumulatorIndex,
        new OverlayTerms(reader.overlay(), accumulatorIndex, this, requireNonNull(pruner)));
  }

  private long findHeapBound(HeapReader reader) {
    long maxBound = 0;
    for (int partition = fromPartition; partition < toPartition; partition++) {
      long bound = 0;
      for (Slice slice : reader.slices()) {
        bound =
            saturatedAdd(bound, slice.page().bounds().findMaxBound(partition, accumulatorIndex));
      }
      maxBound = Math.max(maxBound, bound);
    }
    return maxBound;
  }

  private Leaders findHeapLeaders(HeapReader reader, long threshold) {
    selected.clear();
    long otherBound = 0;
    for (int partition = fromPartition; partition < toPartition; partition++) {
      otherBound = Math.max(otherBound, selectLeaders(reader.slices(), partition, threshold));
    }
    // So many leaders cost nearly as much as all series, which will probably be read anyway.
    // Without a threshold they are the cheaper way to one.
    if (threshold > Long.MIN_VALUE
        && otherBound >= threshold
        && selected.size()
            > reader.catalog().seriesCount() / MAX_USEFUL_SHARE_DIVISOR + MAX_LEADER_COUNT) {
      return UNBOUNDED;
    }
    // A leader that the writer has just added may be missing from the reader's catalog.
    int seriesCount = reader.catalog().seriesCount();
    selected.removeIf(seriesIndex -> seriesIndex >= seriesCount);
    return new Leaders(
        reader.catalog().retainMatches(selected.toIntArray(), filter.filters(), -1), otherBound);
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
          int number = candidates.intern(RoundedBounds.getLeaderIndex(leaders[j]), 0);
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
    return Math.max(0, RoundedBounds.getLeaderBound(leader) - floor);
  }
}
