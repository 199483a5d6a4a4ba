package io.snaproll.query.plan;

import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.TimeRanges;
import io.snaproll.schema.View;

/**
 * Estimates the time of a query; journal/rollup-in-place.md has the measurements. A query is a scan
 * if it reads every shard, or has too many series or time buckets.
 */
public final class QueryCost {
  private static final double MAX_INLINE_NANOS = 100_000;
  private static final double MAX_ONE_SHARD_VALUE_NANOS = 1_000_000;
  private static final int ASSUMED_UNIT_COUNT = 2;
  private static final double SERIES_NANOS = 500;
  private static final double SUMMED_BUCKET_NANOS = 5;
  private static final double OUTPUT_BUCKET_NANOS = 60;

  private QueryCost() {}

  /** Judges by the text alone, which does not tell the number of units. */
  static boolean isScan(Query query) {
    return query.options().csv()
        || query.shape().repeatsRows()
        || query.view().findRowKey() != null
        || estimateSeriesCount(query) > computeMaxSeriesCount(query);
  }

  /** Returns the number of series up to which a query is not a scan. */
  public static int computeMaxSeriesCount(Query query) {
    return (int) (MAX_INLINE_NANOS / estimateSeriesNanos(query));
  }

  /**
   * Judges one seller's query by the time buckets that its shard has in the range, which may be
   * open. Such a tile may take longer than others, because it should never wait behind scans.
   */
  public static boolean isCheapForOneShardValue(Query query, int seriesCount, long bucketCount) {
    return seriesCount
            * (SERIES_NANOS * query.timeRanges().size()
                + (double) bucketCount * getBucketNanos(query))
        <= MAX_ONE_SHARD_VALUE_NANOS;
  }

  private static double getBucketNanos(Query query) {
    return query.isByTime() || query.combinesExtremes() ? OUTPUT_BUCKET_NANOS : SUMMED_BUCKET_NANOS;
  }

  private static double estimateSeriesCount(Query query) {
    View view = query.view();
    double seriesCount = 1;
    for (int i = 0; i < view.dimensions().size(); i++) {
      int valueCount =
          query.filters()[i] instanceof DimensionFilter.ValueList list ? list.values().length : -1;
      if (i == view.shardDimensionIndex()) {
        if (valueCount < 0) {
          return Double.POSITIVE_INFINITY;
        }
        seriesCount *= valueCount;
      } else if (i == view.unitDimensionIndex()) {
        seriesCount *= valueCount >= 0 ? valueCount : ASSUMED_UNIT_COUNT;
      } else if (i != view.timeDimensionIndex()) {
        return Double.POSITIVE_INFINITY;
      }
    }
    return seriesCount;
  }

  private static double estimateSeriesNanos(Query query) {
    if (query.view().timeDimensionIndex() < 0) {
      return SERIES_NANOS;
    }
    double bucketNanos = getBucketNanos(query);
    TimeRanges ranges = query.timeRanges();
    double nanos = 0;
    for (int i = 0; i < ranges.size(); i++) {
      double span = (double) ranges.getLastTime(i) - (double) ranges.getFirstTime(i);
      nanos += SERIES_NANOS + (span / query.view().timeBucketWidth() + 1) * bucketNanos;
    }
    return Math.max(SERIES_NANOS, nanos);
  }
}
