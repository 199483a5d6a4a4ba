package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.QueryKey;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the answer to an expensive query between the callers of the next 250 ms, including those
 * that arrive while it is computed. The answer keeps its own snapshot id, and a caller whose {@code
 * min_snapshot} it misses reads for itself. Thread-safe.
 */
final class ScanCache {
  private static final long NEWEST = -1;
  private static final long MAX_AGE_MILLIS = 250;
  private static final int MAX_ENTRY_COUNT = 4_096;
  private static final int MAX_RETAINED_ROW_COUNT = 2_000;

  private record Key(QueryKey query, long snapshotId) {}

  private record Entry(long startMillis, long minSnapshot, CompletableFuture<Answer> answer) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final SnapshotSelector selector;
  private final Map<Key, Entry> entriesByKey = new ConcurrentHashMap<>();

  private final long maxBytes;

  /** What was admitted since the last sweep; an entry outlives at most one. */
  private final AtomicLong admittedBytes = new AtomicLong();

  ScanCache(
      Environment environment,
      Lake lake,
      LogFollower log,
      SnapshotSelector selector,
      long maxBytes) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.selector = selector;
    this.maxBytes = maxBytes;
  }

  void start() {
    environment.repeat(
        MAX_AGE_MILLIS,
        environment.createExecutor("scan-cache", 1),
        () -> {
          entriesByKey.values().removeIf(this::isExpired);
          admittedBytes.set(0);
        });
  }

  /**
   * Returns a shared answer, or else that of {@code reader}. The caller and {@code reader} run on
   * {@code executor}.
   */
  CompletableFuture<Answer> read(
      Query query,
      ReadOptions options,
      Executor executor,
      Supplier<CompletableFuture<Answer>> reader) {
    Key key = findKey(query, options);
    if (key == null) {
      return reader.get();
    }
    Entry entry = entriesByKey.get(key);
    if (entry == null || isExpired(entry)) {
      return readAndShare(key, options, reader);
    }
    // Decided before the stages are attached, or reader could run on the completing thread.
    Executor continuationExecutor = entry.answer().isDone() ? Runnable::run : executor;
    return entry
        .answer()
        .handle((answer, failure) -> isShareable(key, entry, options, answer, failure))
        .thenComposeAsync(
            shareable ->
                shareable
                    ? entry.answer().thenApply(this::updateStaleness)
                    : readAndShare(key, options, reader),
            continuationExecutor);
  }

  /**
   * A 404, a 409, a 410 or a 503 may be about the tag, the moment or the min_snapshot of the other
   * caller's request, which may also have been cancelled or have exceeded that caller's share.
   */
  private static boolean isShareable(
      Key key, Entry entry, ReadOptions options, @Nullable Answer answer, Throwable failure) {
    if (answer == null) {
      RequestException refusal = RequestException.from(failure);
      ErrorCode code = refusal.code();
      return !RequestContext.isCancellation(refusal)
          && code != ErrorCode.OVERLOADED
          && code != ErrorCode.UNPROCESSABLE
          && code != ErrorCode.NOT_FOUND
          && code != ErrorCode.SNAPSHOT_EXPIRED
          && code != ErrorCode.VIEW_OVERFLOW
          && code != ErrorCode.VIEW_FAILED
          && code != ErrorCode.VIEW_RESTATING
          && (code != ErrorCode.UNAVAILABLE || entry.minSnapshot() <= options.minSnapshot());
    }
    // A caller formats a shared answer on its event loop.
    return isSmall(answer.results().getFirst())
        && (key.snapshotId() == NEWEST
            ? answer.snapshotId() >= options.minSnapshot()
            : answer.snapshotId() == key.snapshotId());
  }

  /** Returns null for a read whose options could make it fail, and so fail other callers. */
  private @Nullable Key findKey(Query query, ReadOptions options) {
    if (options.csv()
        || options.maxStalenessMillis().isPresent()
        || lake.config().findLoss(options.minSnapshot()) != null
        || options.minSnapshot() > log.getState().getLatest().id()) {
      return null;
    }
    if (!options.fixesSnapshot()) {
      return new Key(query.cacheKey(), NEWEST);
    }
    try {
      return new Key(query.cacheKey(), selector.select(options, 0).snapshotId());
    } catch (RequestException e) {
      return null;
    }
  }

  private CompletableFuture<Answer> readAndShare(
      Key key, ReadOptions options, Supplier<CompletableFuture<Answer>> reader) {
    if (entriesByKey.size() >= MAX_ENTRY_COUNT) {
      return reader.get();
    }
    long startMillis = environment.monotonicMillis();
    CompletableFuture<Answer> answer = reader.get().thenApply(ScanCache::retainJson);
    Entry entry = new Entry(startMillis, options.minSnapshot(), answer);
    entriesByKey.put(key, entry);
    var _ =
        answer.whenComplete(
            (completed, failure) -> {
              if (failure != null || !tryAdmit(completed.results().getFirst())) {
                entriesByKey.remove(key, entry);
              }
            });
    return answer;
  }

  private boolean tryAdmit(QueryResult result) {
    return isSmall(result) && admittedBytes.addAndGet(result.estimateSizeBytes()) <= maxBytes / 2;
  }

  private static Answer retainJson(Answer answer) {
    answer.results().stream().filter(ScanCache::isSmall).forEach(QueryResult::retainJson);
    return answer;
  }

  private static boolean isSmall(QueryResult result) {
    return result.rowCount() <= MAX_RETAINED_ROW_COUNT;
  }

  private Answer updateStaleness(Answer answer) {
    return new Answer(
        answer.snapshotId(),
        answer.commitTimeMillis(),
        log.getStalenessMillis(answer.snapshotId()),
        answer.results());
  }

  private boolean isExpired(Entry entry) {
    return environment.monotonicMillis() - entry.startMillis() > MAX_AGE_MILLIS;
  }
}
