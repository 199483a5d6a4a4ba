package io.snaproll.query.plan;

import static com.google.common.base.Preconditions.checkState;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.TimeRanges;
import io.snaproll.rollup.TotalsDimensions;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated query and the plan that follows from it, for HTTP, SQL and remote reads. Immutable.
 */
public final class Query {
  private static final int ALL_SHARDS = -1;

  private final View view;
  private final @Nullable DimensionFilter[] filters;
  private final TimeRanges timeRanges;
  private final ResultShape shape;
  private final boolean byTime;
  private final boolean readsTotals;
  private final long limit;
  private final ReadOptions options;
  private final QueryKey cacheKey;
  private final KeyPartition partition;

  /** Is {@link #ALL_SHARDS} unless it is a part of an export. */
  private final int onlyShardId;

  private final ViewAccess access;

  Query(
      View view,
      @Nullable DimensionFilter[] filters,
      ResultShape shape,
      long limit,
      ReadOptions options,
      ViewAccess access) {
    this.view = view;
    this.shape = shape;
    this.filters = filters;
    this.limit = limit;
    this.options = options;
    this.access = access;
    cacheKey = new QueryKey(shape, filters, limit, false);
    partition = KeyPartition.WHOLE;
    onlyShardId = ALL_SHARDS;
    int timeIndex = view.timeDimensionIndex();
    timeRanges = TimeRanges.of(timeIndex < 0 ? null : filters[timeIndex]);
    byTime = shape.layout().timeType() != null;
    readsTotals = canReadTotals();
  }

  private Query(Query source, KeyPartition partition, int onlyShardId, QueryKey cacheKey) {
    this.onlyShardId = onlyShardId;
    this.partition = partition;
    this.cacheKey = cacheKey;
    view = source.view;
    filters = source.filters;
    timeRanges = source.timeRanges;
    shape = source.shape;
    byTime = source.byTime;
    readsTotals = source.readsTotals;
    limit = source.limit;
    options = source.options;
    access = source.access;
  }

  /**
   * Returns this export for the rows of {@code newPartition} alone, which its text does not show.
   */
  public Query restrictTo(KeyPartition newPartition) {
    return newPartition.equals(partition)
        ? this
        : new Query(this, newPartition, onlyShardId, cacheKey);
  }

  /** Returns this export, which {@link #hasShardLocalRows}, for the rows of one shard alone. */
  public Query restrictToShard(int shardId) {
    checkState(options.csv() && hasShardLocalRows(), "the rows of %s span shards", view);
    return new Query(this, partition, shardId, cacheKey);
  }

  /** Like {@link #restrictToShard}, for the shard to which {@code other} is restricted. */
  public Query restrictToShardOf(Query other) {
    return restrictToShard(other.onlyShardId);
  }

  /**
   * Returns the parts of an export that is too large, or none if it cannot be divided. Each part of
   * a {@link KeyPartition} scans all series again, so the shards are separated first. Their rows
   * may have equal keys, which only an order without a measure brings together.
   */
  public List<Query> splitExport(int shardCount) {
    BitSet shardIds = shardIds(shardCount);
    if (partition.isWhole()
        && shardIds.cardinality() > 1
        && !KeyPartition.followsShards(this)
        && (hasShardLocalRows() || !order().hasMeasure())) {
      return shardIds.stream().mapToObj(id -> new Query(this, partition, id, cacheKey)).toList();
    }
    return partition.canSplit()
        ? partition.split(this).stream().map(this::restrictTo).toList()
        : List.of();
  }

  public boolean isRestrictedToShard() {
    return onlyShardId != ALL_SHARDS;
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

  /** Returns a text that parses to a query with these rows, the caller's row filter included. */
  public String text() {
    return QueryText.format(this);
  }

  /** Equal keys give equal rows at one snapshot. */
  public QueryKey cacheKey() {
    return cacheKey;
  }

  /** Returns the grant without which a seller may not read these rows; NONE for other callers. */
  public Grant requiredGrant() {
    return access.requiredGrant();
  }

  public ViewAccess access() {
    return access;
  }

  /** Returns this query for a caller that reads {@code QueryResult.getRows} instead of JSON. */
  public Query keepRows() {
    return new Query(this, partition, onlyShardId, new QueryKey(shape, filters, limit, true));
  }

  /** Returns this query as an export, which has no row limit, at the snapshot of {@code read}. */
  public Query toExport(ReadOptions read) {
    return new Query(
            view,
            filters,
            shape,
            limit,
            new ReadOptions(
                read.minSnapshot(), read.snapshot(), read.tag(), read.maxStalenessMillis(), true),
            access)
        .keepRows();
  }

  public boolean keepsRows() {
    return cacheKey.keepsRows();
  }

  /** Returns whether the rows are those of the parts of its one time range, one after another. */
  public boolean isDivisibleByTime() {
    return byTime
        && limit == Long.MAX_VALUE
        && timeRanges.size() == 1
        && order().startsWithAscendingTime();
  }

  /** Returns the {@link #cacheKey} that the query would have without its filter on the time. */
  public QueryKey createKeyWithoutTime() {
    return new QueryKey(shape, replaceTimeFilter(null), limit, keepsRows());
  }

  /** Returns this query for a closed interval of times, instead of its own. */
  public Query withTimeRange(long firstTime, long lastTime) {
    DimensionFilter range =
        new DimensionFilter.Range(
            new DimensionFilter.Bound(DimensionValue.ofNumber(firstTime), true),
            new DimensionFilter.Bound(DimensionValue.ofNumber(lastTime), true));
    return new Query(view, replaceTimeFilter(range), shape, limit, options, access);
  }

  private @Nullable DimensionFilter[] replaceTimeFilter(@Nullable DimensionFilter filter) {
    @Nullable DimensionFilter[] replaced = new DimensionFilter[filters.length];
    for (int i = 0; i < replaced.length; i++) {
      replaced[i] = i == view.timeDimensionIndex() ? filter : filters[i];
    }
    return replaced;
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
    DimensionFilter.HashRange hashes = partition.findShardHashes(this);
    if (hashes != null) {
      shardIds.clear(0, DimensionValue.computeShardId(hashes.firstHash(), shardCount));
      shardIds.clear(DimensionValue.computeShardId(hashes.lastHash(), shardCount) + 1, shardCount);
    }
    if (isRestrictedToShard()) {
      shardIds.clear(0, onlyShardId);
      shardIds.clear(onlyShardId + 1, shardCount);
    }
    return shardIds;
  }

  /**
   * Returns false only if the text suggests at most about 100 microseconds. For local shards,
   * {@code PointQuery} has a better estimate.
   */
  public boolean isScan() {
    return QueryCost.isScan(this);
  }

  public SeriesFilter createSeriesFilter() {
    @Nullable DimensionFilter[] seriesFilters = filters;
    DimensionFilter.HashRange hashes = partition.findShardHashes(this);
    if (hashes != null && filters[view.shardDimensionIndex()] == null) {
      seriesFilters = filters.clone();
      seriesFilters[view.shardDimensionIndex()] = hashes;
    }
    return new SeriesFilter(view, readsTotals(), seriesFilters, timeRanges);
  }

  /** Returns a filter or null for each stored dimension. */
  public @Nullable DimensionFilter[] filters() {
    return filters;
  }

  public TimeRanges timeRanges() {
    return timeRanges;
  }

  public ResultShape shape() {
    return shape;
  }

  /** Returns the {@code group_by} dimensions other than the time; their values are a row's key. */
  public int[] keyDimensions() {
    return shape.keyDimensions();
  }

  /** Returns the index of a dimension in {@link #keyDimensions}, or -1. */
  public int getKeyPosition(int dimensionIndex) {
    return shape.keyPositions()[dimensionIndex];
  }

  public boolean isByTime() {
    return byTime;
  }

  public RowOrder order() {
    return shape.order();
  }

  /** Returns the number of rows that the result omits at its start. An export omits none. */
  public long offset() {
    return shape.offset();
  }

  /** Returns the rows to read, including the {@link #offset}, or Long.MAX_VALUE for all. */
  public long limit() {
    return limit;
  }

  /** Returns whether the shards' totals can answer the query. */
  public boolean readsTotals() {
    return readsTotals;
  }

  /**
   * Totals also add the cells of all previous times, which have only distinct counts. A filter of
   * the hidden dimension of a view without GROUP BY selects its one shard.
   */
  private boolean canReadTotals() {
    if (view.dimensions().isEmpty() || filters[view.shardDimensionIndex()] != null) {
      return false;
    }
    for (int i = 0; i < view.dimensions().size(); i++) {
      if (!TotalsDimensions.contains(view, i) && (filters[i] != null || getKeyPosition(i) >= 0)) {
        return false;
      }
    }
    for (Measure measure : shape.layout().measures()) {
      if (measure.rule() != Measure.Rule.SUM && measure.rule() != Measure.Rule.AVERAGE) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a row is a minimum or a maximum over cells, which are then read one by one. */
  public boolean combinesExtremes() {
    int timeIndex = view.timeDimensionIndex();
    return shape.layout().extremes().length > 0
        && !(hasSeriesLocalRows() && (timeIndex < 0 || isConstantInRow(timeIndex)));
  }

  private boolean isConstantInRow(int dimensionIndex) {
    return shape.isConstantInRow(view, filters, dimensionIndex);
  }

  /** Returns whether each result row comes from one shard alone. */
  public boolean hasShardLocalRows() {
    return isConstantInRow(view.shardDimensionIndex());
  }

  /** Returns whether each result row comes from at most one series of a shard. */
  public boolean hasSeriesLocalRows() {
    for (int i = 0; i < filters.length; i++) {
      boolean summed = readsTotals && !TotalsDimensions.contains(view, i);
      if (i != view.timeDimensionIndex() && !summed && !isConstantInRow(i)) {
        return false;
      }
    }
    return true;
  }
}
