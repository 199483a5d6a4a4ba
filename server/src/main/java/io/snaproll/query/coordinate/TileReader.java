package io.snaproll.query.coordinate;

import static io.snaproll.change.Changes.NULL_TIME;

import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.AnswerBuffer;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.format.RowTexts;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the results of cheap queries from local shards, or takes them from the {@link
 * ResultCache} of their snapshot. The last few snapshots have one each. Thread-safe.
 */
final class TileReader {
  private static final int CACHED_SNAPSHOT_COUNT = 4;
  private static final int RESULT_MISS_COUNT = 2;

  /** Periods cover more than a query needs, so they pay only for series that are read far more. */
  private static final int PERIOD_MISS_COUNT = 12;

  /** As many time buckets as a block of a shard has. */
  private static final int PERIOD_BUCKET_COUNT = 32;

  private static final int MAX_PERIOD_COUNT = 5;
  private static final int MAX_PERIOD_JSON_BYTES = 32 * 1024;

  private final long maxCacheBytes;

  /** Needs no synchronization: a cache's fields are final, and a lost one costs only time. */
  private final @Nullable ResultCache[] caches = new ResultCache[CACHED_SNAPSHOT_COUNT];

  TileReader(long maxCacheBytes) {
    this.maxCacheBytes = maxCacheBytes;
  }

  /**
   * Returns null unless all queries are cheap, in which case it has executed none but rankings. The
   * results may be transient; see {@link QueryResult}.
   */
  @Nullable List<QueryResult> tryRead(
      List<Query> queries, ShardSet shards, long snapshotId, int maxRankingCount) {
    return new Read(queries, shards, getCache(snapshotId), AnswerBuffer.startAnswer())
        .tryGetResults(maxRankingCount);
  }

  private ResultCache getCache(long snapshotId) {
    int index = Math.floorMod(snapshotId, CACHED_SNAPSHOT_COUNT);
    ResultCache cache = caches[index];
    if (cache == null || cache.snapshotId() < snapshotId) {
      cache = new ResultCache(snapshotId, maxCacheBytes / CACHED_SNAPSHOT_COUNT);
      caches[index] = cache;
    }
    return cache.snapshotId() == snapshotId ? cache : new ResultCache(snapshotId, 0);
  }

  /** The queries of one answer. One thread owns it. */
  private record Read(
      List<Query> queries, ShardSet shards, ResultCache cache, AnswerBuffer buffer) {
    @Nullable List<QueryResult> tryGetResults(int maxRankingCount) {
      QueryResult[] results = new QueryResult[queries.size()];
      @Nullable PointQuery[] plans = new PointQuery[results.length];
      int[] firstIndexes = new int[results.length];
      for (int i = 0, rankingCount = 0; i < results.length; i++) {
        Query query = queries.get(i);
        firstIndexes[i] = findFirstEqual(i);
        if (firstIndexes[i] < i) {
          continue;
        }
        QueryResult result = findCached(query);
        plans[i] = result == null ? tryPlan(query) : null;
        if (plans[i] == null) {
          result = result == null && rankingCount++ < maxRankingCount ? tryRank(query) : result;
          if (result == null) {
            return null;
          }
          results[i] = result;
        }
      }
      for (int i = 0; i < results.length; i++) {
        PointQuery plan = plans[i];
        results[i] =
            plan == null
                ? results[firstIndexes[i]]
                : addResult(queries.get(i), buffer.readRows(plan), RESULT_MISS_COUNT);
      }
      return Arrays.asList(results);
    }

    private int findFirstEqual(int index) {
      QueryKey key = queries.get(index).cacheKey();
      int first = 0;
      while (first < index && !queries.get(first).cacheKey().equals(key)) {
        first++;
      }
      return first;
    }

    private @Nullable PointQuery tryPlan(Query query) {
      PointQuery plan = PointQuery.plan(query, shards, cache.snapshotId());
      return plan != null && plan.isComplete() ? plan : null;
    }

    private @Nullable QueryResult tryRank(Query query) {
      OrderedRows rows = shards.tryRankCheaply(query, cache.snapshotId());
      return rows == null ? null : addResult(query, rows, 1);
    }

    private QueryResult addResult(Query query, OrderedRows rows, int admittedMissCount) {
      QueryResult result = buffer.addResult(query, rows);
      if (cache.recordMiss(query.cacheKey(), admittedMissCount)) {
        cache.addResult(query.cacheKey(), result);
      }
      return result;
    }

    private @Nullable QueryResult findCached(Query query) {
      QueryResult result = cache.findResult(query.cacheKey());
      return result == null && query.isDivisibleByTime() && !query.keepsRows()
          ? tryJoinPeriods(query)
          : result;
    }

    /** Returns null unless the query's series are popular, and each period of them is cheap. */
    private @Nullable QueryResult tryJoinPeriods(Query query) {
      long periodWidth = PERIOD_BUCKET_COUNT * query.view().timeBucketWidth();
      long firstIndex = Math.floorDiv(query.timeRanges().getFirstTime(0), periodWidth);
      long lastTime = query.timeRanges().getLastTime(0);
      long periodCount = Math.floorDiv(lastTime, periodWidth) - firstIndex + 1;
      QueryKey seriesKey = query.createKeyWithoutTime();
      if (periodCount > MAX_PERIOD_COUNT
          || lastTime == NULL_TIME
          || !cache.recordMiss(seriesKey, PERIOD_MISS_COUNT)) {
        return null;
      }
      RowTexts[] periods = new RowTexts[(int) periodCount];
      for (int i = 0; i < periods.length; i++) {
        RowTexts period =
            tryGetPeriod(query, new ResultCache.PeriodKey(seriesKey, firstIndex + i), periodWidth);
        if (period == null) {
          return null;
        }
        periods[i] = period;
      }
      return buffer.addResult(query, periods);
    }

    private @Nullable RowTexts tryGetPeriod(
        Query query, ResultCache.PeriodKey key, long periodWidth) {
      RowTexts period = cache.findPeriod(key);
      if (period != null) {
        return period;
      }
      long startTime = key.periodIndex() * periodWidth;
      PointQuery plan = tryPlan(query.withTimeRange(startTime, startTime + periodWidth - 1));
      OrderedRows rows = plan == null ? null : buffer.readRows(plan);
      if (rows == null || QueryResult.estimateJsonBytes(query, rows) > MAX_PERIOD_JSON_BYTES) {
        return null;
      }
      period = buffer.formatRows(query, rows);
      cache.addPeriod(key, period);
      return period;
    }
  }
}
