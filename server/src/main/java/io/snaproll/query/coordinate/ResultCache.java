package io.snaproll.query.coordinate;

import io.snaproll.query.format.QueryResult;
import io.snaproll.query.format.RowTexts;
import io.snaproll.query.plan.QueryKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of popular cheap queries at one snapshot, so no answer is staler for it: whole results,
 * and the rows of fixed periods, which serve any range of times. A copy costs nearly as much as an
 * execution, so a key is admitted only after several misses. It never evicts; once it is full it
 * admits nothing. Thread-safe.
 */
final class ResultCache {
  private static final int COUNTER_COUNT = 2_048;
  private static final int COUNT_MASK = 15;
  private static final int MAX_JSON_BYTES = 48 * 1024;

  /** One period of a query without its filter on the time. */
  record PeriodKey(QueryKey series, long periodIndex) {}

  private final long snapshotId;
  private final AtomicLong availableBytes;
  private final Map<QueryKey, QueryResult> results = new ConcurrentHashMap<>(256);
  private final Map<PeriodKey, RowTexts> periods = new ConcurrentHashMap<>(64);

  /** A key's hash with its count in the low bits. A lost update only delays an admission. */
  private final int[] missCounters;

  ResultCache(long snapshotId, long maxBytes) {
    this.snapshotId = snapshotId;
    availableBytes = new AtomicLong(maxBytes);
    missCounters = new int[maxBytes > 0 ? COUNTER_COUNT : 1];
  }

  long snapshotId() {
    return snapshotId;
  }

  @Nullable QueryResult findResult(QueryKey key) {
    return results.get(key);
  }

  @Nullable RowTexts findPeriod(PeriodKey key) {
    return periods.get(key);
  }

  /**
   * Counts a miss, and returns whether the cache has room and {@code key} has missed {@code
   * minCount} times, which is at most 15, since another key took its counter.
   */
  boolean recordMiss(QueryKey key, int minCount) {
    int index = key.hashCode() & (missCounters.length - 1);
    int tag = key.hashCode() & ~COUNT_MASK;
    int counter = missCounters[index];
    int count = (counter & ~COUNT_MASK) == tag ? (counter & COUNT_MASK) + 1 : 1;
    if (count <= COUNT_MASK) {
      missCounters[index] = tag | count;
    }
    return count >= minCount && availableBytes.get() > 0;
  }

  void addResult(QueryKey key, QueryResult result) {
    if (result.estimateJsonBytes() <= MAX_JSON_BYTES
        && availableBytes.addAndGet(-result.estimateSizeBytes()) >= 0) {
      result.retainJson();
      results.put(key, result);
    }
  }

  void addPeriod(PeriodKey key, RowTexts rows) {
    if (availableBytes.addAndGet(-rows.estimateSizeBytes() - key.series.estimateSizeBytes()) >= 0) {
      periods.put(key, rows);
    }
  }
}
