package io.snaproll.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers share the next run of an asynchronous request. Each gets the result of a run that
 * starts after its call, at the earliest deadline of those that share it. Runs have the priority of
 * the thread that created this object. Thread-safe.
 */
final class SharedRequest<T> {
  private final Supplier<CompletableFuture<T>> request;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("store-timer").daemon().factory());
  private @Nullable CompletableFuture<Void> nextStart;
  private @Nullable CompletableFuture<T> nextResult;
  private long lastStartNanos = System.nanoTime();

  SharedRequest(Supplier<CompletableFuture<T>> request) {
    this.request = request;
    timer.prestartCoreThread();
  }

  /**
   * Returns a run that starts at most {@code delayNanos} from now, or {@code intervalNanos} after
   * the previous one if that is later.
   */
  synchronized CompletableFuture<T> joinNextRun(long delayNanos, long intervalNanos) {
    if (nextStart == null || nextResult == null) {
      nextStart = new CompletableFuture<>();
      nextResult = nextStart.thenCompose(_ -> request.get());
    }
    CompletableFuture<Void> start = nextStart;
    var _ =
        timer.schedule(
            () -> startRun(start),
            Math.max(delayNanos, lastStartNanos + intervalNanos - System.nanoTime()),
            NANOSECONDS);
    return nextResult;
  }

  private void startRun(CompletableFuture<Void> start) {
    if (!start.isDone()) {
      synchronized (this) {
        nextStart = null;
        lastStartNanos = System.nanoTime();
      }
      start.complete(null);
    }
  }
}
