package io.snaproll.rollup;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Narrows the series of one shard value, such as a seller's products, to those that can be among
 * the first by a descending sum. A value with many series usually has its shard's leaders (see
 * {@link SeriesBounds}), and then none of its other series is read. One thread owns it.
 */
public final class TopSeriesSelector {
  /** Fewer series cost less to read than to narrow. */
  private static final int MIN_SERIES_COUNT = 48;

  private static final int MIN_SERIES_COUNT_FOR_LEADERS = 192;

  /** About a millisecond. */
  private static final long MAX_BLOCK_COUNT = 32_768;

  private final SeriesFilter filter;
  private final int accumulatorIndex;
  private final int limit;

  /** {@code filter} lists one shard value, and {@code limit} is positive. */
  public TopSeriesSelector(SeriesFilter filter, int accumulatorIndex, int limit) {
    this.filter = filter;
    this.accumulatorIndex = accumulatorIndex;
    this.limit = limit;
  }

  /** Returns matching series that include the first ones, or null if it does not apply. */
  int @Nullable [] trySelectSeries(TableReader tableReader, DimensionValue shardValue) {
    if (!(tableReader instanceof HeapReader reader)
        || !reader.hasOneTermPerCell()
        || reader.hasFailedRows()) {
      return null;
    }
    int seriesCount = reader.catalog().countSeries(filter.indexedDimension(), shardValue);
    if (seriesCount < MIN_SERIES_COUNT) {
      return null;
    }
    SeriesTotals totals = new SeriesTotals(accumulatorIndex);
    if (seriesCount >= MIN_SERIES_COUNT_FOR_LEADERS) {
      LeaderSelector.Leaders leaders =
          LeaderSelector.findAllLeaders(reader, filter, accumulatorIndex);
      totals.sumSeries(reader, leaders.series());
      long threshold = findThreshold(reader, leaders.series(), totals);
      if (threshold > leaders.otherBound()) {
        return retainSeries(leaders.series(), totals, threshold);
      }
    }
    if ((long) seriesCount * reader.slices().size() > MAX_BLOCK_COUNT) {
      return null;
    }
    // The values of a series are a cache miss, so only those with high totals are matched.
    int[] series =
        requireNonNull(
            reader.catalog().findSeries(filter.indexedDimension(), shardValue, Integer.MAX_VALUE));
    totals.sumSeries(reader, series);
    return reader.retainMatches(
        retainSeries(series, totals, findThreshold(reader, series, totals)), filter);
  }

  /**
   * Returns a total that {@code limit} matching rows reach, or Long.MIN_VALUE. Only a positive
   * total shows that its row exists at the snapshot, and that its measure is not NULL.
   */
  private long findThreshold(HeapReader reader, int[] series, SeriesTotals totals) {
    LongHeapPriorityQueue highest = new LongHeapPriorityQueue(limit);
    for (int position = 0; position < series.length; position++) {
      long total = totals.getKnownTotal(position);
      if (total > (highest.size() < limit ? 0 : highest.firstLong())
          && reader.retainMatches(new int[] {series[position]}, filter).length > 0) {
        if (highest.size() == limit) {
          highest.dequeueLong();
        }
        highest.enqueue(total);
      }
    }
    return highest.size() < limit ? Long.MIN_VALUE : highest.firstLong();
  }

  private static int[] retainSeries(int[] series, SeriesTotals totals, long threshold) {
    IntArrayList retained = new IntArrayList();
    for (int position = 0; position < series.length; position++) {
      if (totals.mayBeWithin(position, threshold, Long.MAX_VALUE)) {
        retained.add(series[position]);
      }
    }
    return retained.toIntArray();
  }
}
