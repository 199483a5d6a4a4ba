package io.snaproll.query;

import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.TimeRanges;
import io.snaproll.schema.View;

/**
 * Estimates the time of a query from its text; docs/rollup-engine.md has the measurements. A query
 * is a scan if it reads every shard, or leaves the number of its series or time buckets open. Only
 * the number of units is assumed to be small. In the combined totals of all shards, the number of
 * series is known.
 */
final class QueryCost {
  private static final double MAX_INLINE_NANOS = 100_000;
  private static final int ASSUMED_UNIT_COUNT = 2;
  private static final double SERIES_NANOS = 1_000;
  private static final double SUMMED_BUCKET_NANOS = 10;
  private static final double OUTPUT_BUCKET_NANOS = 120;

  private QueryCost() {}

  static boolean isScan(Query query) {
    return isScan(query, estimateSeriesCount(query));
  }

  /** The estimate for a query that reads one table of totals with {@code tableSeriesCount}. */
  static boolean isScanOfTotals(Query query, int tableSeriesCount) {
    View view = query.view();
    double seriesCount = 1;
    for (int i = 0; i < view.dimensions().size(); i++) {
      if (i != view.shardDimensionIndex() && i != view.timeDimensionIndex()) {
        seriesCount *=
            query.filters()[i] instanceof DimensionFilter.ValueList list
                ? Math.max(1, list.values().length)
                : Double.POSITIVE_INFINITY;
      }
    }
    return isScan(query, Math.min(seriesCount, tableSeriesCount));
  }

  private static boolean isScan(Query query, double seriesCount) {
    return query.options().csv() || seriesCount * estimateSeriesNanos(query) > MAX_INLINE_NANOS;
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
    double bucketNanos = query.isByTime() ? OUTPUT_BUCKET_NANOS : SUMMED_BUCKET_NANOS;
    TimeRanges ranges = query.timeRanges();
    double nanos = 0;
    for (int i = 0; i < ranges.size(); i++) {
      double span = (double) ranges.getLastTime(i) - (double) ranges.getFirstTime(i);
      nanos += SERIES_NANOS + (span / query.view().timeBucketWidth() + 1) * bucketNanos;
    }
    return Math.max(SERIES_NANOS, nanos);
  }
}
