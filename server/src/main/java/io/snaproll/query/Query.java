package io.snaproll.query;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.TimeRanges;
import io.snaproll.schema.View;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A validated query and the plan that follows from it. Immutable. */
public final class Query {
  /** Starts the cache key of a query that keeps its rows; no view's name does. */
  private static final String ROWS_PREFIX = "#";

  private final View view;
  private final @Nullable DimensionFilter[] filters;
  private final TimeRanges timeRanges;
  private final ResultShape shape;
  private final boolean byTime;
  private final long limit;
  private final ReadOptions options;
  private final String text;
  private final String cacheKey;
  private final KeyPartition partition;
  private final boolean requiresGrant;

  Query(
      View view,
      @Nullable DimensionFilter[] filters,
      ResultShape shape,
      long limit,
      ReadOptions options,
      String text,
      String cacheKey,
      boolean requiresGrant) {
    this.view = view;
    this.shape = shape;
    this.filters = filters;
    this.limit = limit;
    this.options = options;
    this.text = text;
    this.cacheKey = cacheKey;
    partition = KeyPartition.WHOLE;
    this.requiresGrant = requiresGrant;
    int timeIndex = view.timeDimensionIndex();
    timeRanges = TimeRanges.of(timeIndex < 0 ? null : filters[timeIndex]);
    byTime = shape.keyDimensions().length < shape.groupBy().size();
  }

  private Query(Query whole, KeyPartition partition) {
    this.partition = partition;
    view = whole.view;
    filters = whole.filters;
    timeRanges = whole.timeRanges;
    shape = whole.shape;
    byTime = whole.byTime;
    limit = whole.limit;
    options = whole.options;
    text = whole.text;
    cacheKey = whole.cacheKey;
    requiresGrant = whole.requiresGrant;
  }

  /**
   * Returns this export for the rows of {@code newPartition} alone, which its text does not show.
   */
  public Query restrictTo(KeyPartition newPartition) {
    return newPartition.equals(partition) ? this : new Query(this, newPartition);
  }

  public KeyPartition partition() {
    return partition;
  }

  public View view() {
    return view;
  }

  public ReadOptions options() {
    return options;
  }

  /** Returns a text that parses to this query, the caller's row filter included. */
  public String text() {
    return text;
  }

  /** Returns the text without the read options: equal keys give equal rows at one snapshot. */
  public String cacheKey() {
    return cacheKey;
  }

  /** Returns whether the caller is a seller, which may read the view only while it is granted. */
  public boolean requiresGrant() {
    return requiresGrant;
  }

  /** Returns this query for a caller that reads {@link QueryResult#getRows} instead of JSON. */
  public Query keepRows() {
    return new Query(
        view, filters, shape, limit, options, text, ROWS_PREFIX + cacheKey, requiresGrant);
  }

  boolean keepsRows() {
    return cacheKey.startsWith(ROWS_PREFIX);
  }

  /** Returns the shards that can hold a matching group; contradictory filters leave none. */
  public BitSet shardIds(int shardCount) {
    BitSet shardIds = new BitSet(shardCount);
    if (filters[view.shardDimensionIndex()] instanceof DimensionFilter.ValueList list) {
      for (DimensionValue value : list.values()) {
        shardIds.set(value.computeShardId(shardCount));
      }
    } else {
      shardIds.set(0, shardCount);
    }
    return shardIds;
  }

  /**
   * Returns false only if the text suggests at most about 100 microseconds. For local shards,
   * {@link PointQuery} has a better estimate.
   */
  public boolean isScan() {
    return QueryCost.isScan(this);
  }

  public SeriesFilter createSeriesFilter() {
    return new SeriesFilter(view, readsTotals(), filters, timeRanges);
  }

  @Nullable DimensionFilter[] filters() {
    return filters;
  }

  TimeRanges timeRanges() {
    return timeRanges;
  }

  ResultShape shape() {
    return shape;
  }

  /** Returns the {@code group_by} dimensions other than the time; their values are a row's key. */
  int[] keyDimensions() {
    return shape.keyDimensions();
  }

  /** Returns the index of a dimension in {@link #keyDimensions}, or -1. */
  int getKeyPosition(int dimensionIndex) {
    return shape.keyPositions()[dimensionIndex];
  }

  boolean isByTime() {
    return byTime;
  }

  RowOrder order() {
    return shape.order();
  }

  /** Returns Long.MAX_VALUE if there is no limit. */
  long limit() {
    return limit;
  }

  /** Returns whether the shards' totals over the shard dimension can answer the query. */
  boolean readsTotals() {
    int shardIndex = view.shardDimensionIndex();
    return filters[shardIndex] == null && getKeyPosition(shardIndex) < 0;
  }

  /** Returns whether all groups in one result row have the same value of a dimension. */
  boolean isConstantInRow(int dimensionIndex) {
    return (dimensionIndex == view.timeDimensionIndex()
            ? byTime
            : getKeyPosition(dimensionIndex) >= 0)
        || (filters[dimensionIndex] instanceof DimensionFilter.ValueList list
            && list.values().length <= 1);
  }

  /** Returns whether each result row comes from one shard alone. */
  boolean hasShardLocalRows() {
    return isConstantInRow(view.shardDimensionIndex());
  }

  /** Returns whether each result row comes from at most one series of a shard. */
  boolean hasSeriesLocalRows() {
    for (int i = 0; i < filters.length; i++) {
      boolean summed = i == view.shardDimensionIndex() && readsTotals();
      if (i != view.timeDimensionIndex() && !summed && !isConstantInRow(i)) {
        return false;
      }
    }
    return true;
  }
}
