package io.snaproll.serve;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.Query;
import io.snaproll.runtime.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Keeps expensive queries off the event loops, behind a queue that is bounded in size and time. */
final class ScanPool {
  static final int MAX_INLINE_QUERY_COUNT = 16;
  private static final int MAX_QUEUED_COUNT = 2_048;
  private static final long MAX_QUEUE_MILLIS = 900;

  private final Environment environment;
  private final Executor executor;
  private final AtomicInteger queuedCount = new AtomicInteger();

  ScanPool(Environment environment) {
    this.environment = environment;
    executor = environment.createExecutor("scan", Math.max(2, environment.processorCount()));
  }

  /** Judges by the texts, for a read whose shards may be on other nodes. */
  static boolean isScan(List<Query> queries) {
    return queries.size() > MAX_INLINE_QUERY_COUNT || queries.stream().anyMatch(Query::isScan);
  }

  /** Runs {@code work}, in the calling thread unless it is a scan. */
  <T> CompletableFuture<T> run(boolean isScan, Supplier<T> work) {
    if (!isScan) {
      return CompletableFuture.supplyAsync(work, Runnable::run);
    }
    if (queuedCount.incrementAndGet() > MAX_QUEUED_COUNT) {
      queuedCount.decrementAndGet();
      return CompletableFuture.failedFuture(refuse());
    }
    long deadlineMillis = environment.monotonicMillis() + MAX_QUEUE_MILLIS;
    return CompletableFuture.supplyAsync(
        () -> {
          queuedCount.decrementAndGet();
          if (environment.monotonicMillis() > deadlineMillis) {
            throw refuse();
          }
          return work.get();
        },
        executor);
  }

  private static RequestException refuse() {
    return new RequestException(ErrorCode.OVERLOADED, "too many expensive queries are queued");
  }
}
