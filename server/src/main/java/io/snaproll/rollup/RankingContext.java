package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.segment.PageTerms;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link SeriesRanking}s of one query share, and their budget. The unit of cost is one
 * scanned block. One thread owns it.
 */
public final class RankingContext {
  /** A ranking of a shard that its bounds cannot decide reads a few pages of each series. */
  private static final int BLOCKS_PER_SERIES = 4;

  private static final int KEY_BYTES_PER_BLOCK = 32;

  final SeriesFilter filter;
  final int accumulatorIndex;
  final int unitTag;

  /** The partitions of {@link UnitPartitions} that can have matching series. */
  final int fromPartition;

  final int toPartition;

  /** How many more rankings have fallen back to a {@link SeriesPruner} than have not. */
  int excessFailureCount;

  private final long maxCost;
  private long cost;
  private @Nullable SeriesTotals totals;

  /** {@code reader} is one of the query's, which are all open, so their units have partitions. */
  public RankingContext(
      TableReader reader, SeriesFilter filter, int accumulatorIndex, long maxCost) {
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.maxCost = maxCost;
    TableLayout layout = reader.layout();
    DimensionValue unit = filter.findSingleValue(layout.findUnitDimension());
    unitTag = unit != null ? StoredKeys.computeUnitTag(unit) : PageTerms.ALL_UNITS;
    fromPartition = unit != null ? layout.units().getPartition(unit) : 0;
    toPartition = unit != null ? fromPartition + 1 : layout.units().countPartitions();
  }

  /** Returns whether a ranking has skipped work, so that the result is incomplete. */
  public boolean isExhausted() {
    return cost > maxCost;
  }

  /** Like {@link #tryChargeBlocks}, for a read of all blocks of some series. */
  public boolean tryChargeSeries(int seriesCount) {
    return tryChargeBlocks((long) seriesCount * BLOCKS_PER_SERIES);
  }

  boolean tryChargeKeyBytes(long byteCount) {
    return tryChargeBlocks(byteCount / KEY_BYTES_PER_BLOCK);
  }

  /** Adds to the cost, and returns false if the budget is now exhausted. */
  boolean tryChargeBlocks(long blockCount) {
    cost += blockCount;
    return !isExhausted();
  }

  SeriesTotals getTotals() {
    if (totals == null) {
      totals = new SeriesTotals(accumulatorIndex);
    }
    return totals;
  }
}
