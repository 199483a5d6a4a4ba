package io.snaproll.ingest;

import io.snaproll.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Delays the acknowledgements of durable commits while the views are overdue, because the time to
 * visibility counts from the acknowledgement. The {@link AdmissionWindow} cannot do that for
 * commits that it admitted before the cluster slowed down. The ingest executor owns it.
 */
final class Acknowledgements {
  /** The views may be unavailable for long, and the writer must still learn of its commit. */
  static final long MAX_DELAY_MILLIS = 5_000;

  /** The further delay from an expensive snapshot on, which is known to take long. */
  private static final long MAX_EXPENSIVE_DELAY_MILLIS = 20_000;

  private static final long POLL_INTERVAL_MILLIS = 10;

  private record Pending(
      CompletableFuture<Long> result, long snapshotId, long earliestMillis, long latestMillis) {}

  private final Environment environment;
  private final Executor executor;
  private final LongSupplier maxAcknowledgeableId;
  private final LongSupplier firstExpensiveId;
  private List<Pending> pending = new ArrayList<>();
  private boolean pollScheduled;

  Acknowledgements(
      Environment environment,
      Executor executor,
      LongSupplier maxAcknowledgeableId,
      LongSupplier firstExpensiveId) {
    this.firstExpensiveId = firstExpensiveId;
    this.environment = environment;
    this.executor = executor;
    this.maxAcknowledgeableId = maxAcknowledgeableId;
  }

  /** Queues {@code result}; the caller must then call {@link #completeDue}. */
  void addResult(CompletableFuture<Long> result, long snapshotId, long minDelayMillis) {
    long nowMillis = environment.monotonicMillis();
    pending.add(
        new Pending(result, snapshotId, nowMillis + minDelayMillis, nowMillis + MAX_DELAY_MILLIS));
  }

  /** Completes the results that are due, and polls until none remains. */
  void completeDue() {
    long nowMillis = environment.monotonicMillis();
    long maxSnapshotId = maxAcknowledgeableId.getAsLong();
    long expensiveId = firstExpensiveId.getAsLong();
    List<Pending> candidates = pending;
    pending = new ArrayList<>();
    for (Pending candidate : candidates) {
      long dueMillis =
          candidate.snapshotId <= maxSnapshotId ? candidate.earliestMillis : candidate.latestMillis;
      if (candidate.snapshotId >= expensiveId) {
        dueMillis = candidate.latestMillis + MAX_EXPENSIVE_DELAY_MILLIS;
      }
      if (nowMillis >= dueMillis) {
        candidate.result.complete(candidate.snapshotId);
      } else {
        pending.add(candidate);
      }
    }
    if (!pending.isEmpty() && !pollScheduled) {
      pollScheduled = true;
      environment.schedule(POLL_INTERVAL_MILLIS, executor, this::pollPending);
    }
  }

  private void pollPending() {
    pollScheduled = false;
    completeDue();
  }
}
