package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryCost;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.SeriesSelection;
import io.snaproll.rollup.Shard;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.View;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query whose series have been looked up, and are few enough for an event loop. The thread that
 * plans it executes it.
 */
public final class PointQuery {
  private static final int MAX_EXAMINED_SERIES_COUNT = 1_024;

  private final Query query;
  private final SeriesFilter filter;
  private final SeriesSelection[] selections;

  /** The dimension of which each selection has one of {@code listedValues}, or -1. */
  private final int listedDimension;

  private final DimensionValue[] listedValues;

  /** Null unless the query is a ranking, which reads its rows in order to find them. */
  private final @Nullable PartialResult rankedRows;

  private final int seriesCount;
  private final boolean complete;

  private PointQuery(
      Query query,
      SeriesFilter filter,
      DimensionValue[] listedValues,
      SeriesSelection[] selections,
      @Nullable PartialResult rankedRows,
      boolean complete) {
    this.rankedRows = rankedRows;
    this.query = query;
    this.filter = filter;
    this.selections = selections;
    this.listedValues = listedValues;
    listedDimension = filter.indexedDimension();
    this.complete = complete;
    int count = 0;
    for (SeriesSelection selection : selections) {
      count += selection.series().length;
    }
    seriesCount = count;
  }

  /**
   * Looks up the series that {@code shards} have for a query, or returns null if it is a scan.
   *
   * @throws SnapshotUnavailableException if a shard cannot read {@code snapshotId}
   * @throws RequestException if the view or a cell of the query has an error
   */
  public static @Nullable PointQuery plan(Query query, ShardSet shards, long snapshotId) {
    Shard totals = shards.findCombinedTotals(query, snapshotId);
    SeriesFilter filter = query.createSeriesFilter();
    DimensionValue[] values = filter.values();
    int maxSeriesCount = QueryCost.computeMaxSeriesCount(query);
    boolean hasOneShardValue = filter.listsShardValues() && values.length == 1;
    if (query.options().csv()
        || query.shape().repeatsRows()
        || query.view().findRowKey() != null
        || (!hasOneShardValue && Math.max(1, values.length) > maxSeriesCount)) {
      return null;
    }
    if (totals == null && !filter.listsShardValues()) {
      return planSmallView(query, filter, shards, snapshotId, maxSeriesCount);
    }
    Shard[] sources = new Shard[filter.indexedDimension() < 0 ? 1 : values.length];
    if (totals != null) {
      Arrays.fill(sources, totals);
    } else {
      values = findSources(query, values, shards, sources);
      sources = values.length < sources.length ? Arrays.copyOf(sources, values.length) : sources;
    }
    PartialResult ranked =
        hasOneShardValue && values.length == 1
            ? QueryExecutor.tryRankShardValue(
                query, filter, sources[0], snapshotId, QueryExecutor.MAX_CHEAP_RANKING_COST)
            : null;
    if (ranked != null) {
      return new PointQuery(query, filter, values, new SeriesSelection[0], ranked, true);
    }
    SeriesSelection[] selections =
        SeriesSelection.selectByValue(
            sources, values, filter, snapshotId, MAX_EXAMINED_SERIES_COUNT);
    if (selections == null) {
      return null;
    }
    PointQuery plan =
        new PointQuery(
            query, filter, values, selections, null, values.length == filter.values().length);
    boolean isCheap =
        plan.seriesCount <= maxSeriesCount
            || (hasOneShardValue
                && QueryCost.isCheapForOneShardValue(
                    query, plan.seriesCount, selections[0].reader().countTimeBuckets()));
    return isCheap ? plan : null;
  }

  /**
   * Plans a query over all shards of a view that has few series, such as one by region. A shard
   * column of type BIGINT is taken for an id, which has many values.
   */
  private static @Nullable PointQuery planSmallView(
      Query query, SeriesFilter filter, ShardSet shards, long snapshotId, int maxSeriesCount) {
    View view = query.view();
    List<Shard> occupied =
        view.storedDimensions().get(view.shardDimensionIndex()).type().kind()
                == ColumnType.Kind.BIGINT
            ? null
            : shards.findOccupiedShards(filter, snapshotId, maxSeriesCount);
    boolean hasList = filter.indexedDimension() >= 0;
    int valueCount = hasList ? filter.values().length : 1;
    if (occupied == null || occupied.size() * valueCount > maxSeriesCount) {
      return null;
    }
    Shard[] sources = new Shard[occupied.size() * valueCount];
    DimensionValue[] values = new DimensionValue[hasList ? sources.length : 0];
    Arrays.setAll(sources, i -> occupied.get(i / valueCount));
    Arrays.setAll(values, i -> filter.values()[i % valueCount]);
    SeriesSelection[] selections =
        SeriesSelection.selectByValue(
            sources, values, filter, snapshotId, MAX_EXAMINED_SERIES_COUNT);
    return selections == null
        ? null
        : new PointQuery(query, filter, values, selections, null, true);
  }

  /** Returns whether the shards include all that the query needs. */
  public boolean isComplete() {
    return complete;
  }

  /**
   * Returns the rows of a plan that {@link #isComplete}.
   *
   * @param recycled null, or the rows of an earlier result, which nothing reads any more
   * @throws SnapshotUnavailableException if the snapshot has been released meanwhile
   */
  public OrderedRows execute(@Nullable Rows recycled) {
    if (rankedRows != null) {
      return OrderedRows.merge(query, List.of(rankedRows), WorkLimits.NONE);
    }
    OrderedRows result =
        tryReadInOrder(
            recycled == null ? new Rows(query, WorkLimits.NONE) : recycled.recycle(query));
    return result != null
        ? result
        : OrderedRows.merge(
            query,
            List.of(QueryExecutor.readSelections(query, filter, selections)),
            WorkLimits.NONE);
  }

  /** Returns false if {@link #execute} has no use for recycled rows. */
  public boolean mayReadInOrder() {
    return query.order().followsKeysAndTime() && !query.view().dimensions().isEmpty();
  }

  /** Returns null unless the order of the rows follows from that of the series and blocks. */
  @Nullable OrderedRows tryReadInOrder(Rows rows) {
    if (!mayReadInOrder()) {
      return null;
    }
    rows.setKeys(collectKeys(), seriesCount);
    int[] order = new PointReader(query, rows).tryRead(selections);
    return order == null ? null : new OrderedRows(rows, order);
  }

  /** Stores the shard of each value that has one in {@code sources}, and returns those values. */
  private static DimensionValue[] findSources(
      Query query, DimensionValue[] values, ShardSet shards, Shard[] sources) {
    DimensionValue[] found = new DimensionValue[values.length];
    int count = 0;
    for (DimensionValue value : values) {
      Shard shard = shards.findShard(query.view(), value);
      if (shard != null) {
        sources[count] = shard;
        found[count++] = value;
      }
    }
    return count < found.length ? Arrays.copyOf(found, count) : found;
  }

  /** A listed value comes from the query, whose instance of it is in the CPU caches. */
  private DimensionValue[] collectKeys() {
    int[] dimensions = query.keyDimensions();
    DimensionValue[] keyValues = new DimensionValue[seriesCount * dimensions.length];
    for (int i = 0, start = 0; i < selections.length; i++) {
      int[] series = selections[i].series();
      int end = start + series.length * dimensions.length;
      for (int j = 0; j < dimensions.length; j++) {
        if (dimensions[j] == listedDimension) {
          for (int index = start + j; index < end; index += dimensions.length) {
            keyValues[index] = listedValues[i];
          }
        } else {
          selections[i]
              .reader()
              .copyValues(dimensions[j], series, keyValues, start + j, dimensions.length);
        }
      }
      start = end;
    }
    return keyValues;
  }
}
