package io.snaproll.runtime;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Divides one event loop among the owners of requests, each known by a hash. An owner may use 10 ms
 * of a round; its further requests wait in a queue of its own for the next, which begins once the
 * loop has polled its sockets. A flood therefore delays other owners by 10 ms a round, and still
 * gets all the time that they leave. Owned by the event loop; it allocates only to defer.
 */
public final class EventLoopQuota {
  private static final long QUOTA_NANOS = 10_000_000;
  private static final long MIN_OVERLOAD_MILLIS = 2_000;
  private static final long MAX_OVERLOADED_WAIT_MILLIS = 100;

  private record DeferredTask(Runnable action, long startMillis) {}

  private record Backlog(Queue<DeferredTask> tasks, long startMillis) {}

  private final LongSupplier monotonicMillis;
  private final Executor nextIteration;
  private final Int2LongOpenHashMap usedNanosByOwner = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<Backlog> backlogsByOwner = new Int2ObjectOpenHashMap<>();
  private boolean roundScheduled;
  private boolean overdue;

  /** {@code nextIteration} runs a task on the event loop after its next poll of the sockets. */
  public EventLoopQuota(LongSupplier monotonicMillis, Executor nextIteration) {
    this.monotonicMillis = monotonicMillis;
    this.nextIteration = nextIteration;
  }

  /** Returns whether the owner's request may run now; otherwise it must be deferred. */
  public boolean hasQuota(int ownerHash) {
    return usedNanosByOwner.get(ownerHash) < QUOTA_NANOS
        && (!roundScheduled || !backlogsByOwner.containsKey(ownerHash));
  }

  public void recordUsage(int ownerHash, long durationNanos) {
    usedNanosByOwner.addTo(ownerHash, durationNanos);
  }

  /** Runs {@code action} in a later round. A connection or stream defers one at a time. */
  public void deferTask(int ownerHash, Runnable action) {
    long nowMillis = monotonicMillis.getAsLong();
    backlogsByOwner
        .computeIfAbsent(ownerHash, _ -> new Backlog(new ArrayDeque<>(), nowMillis))
        .tasks()
        .add(new DeferredTask(action, nowMillis));
    scheduleRound();
  }

  /** Returns whether the running action waited over 100 ms in a queue that has lasted for 2 s. */
  public boolean shouldRefuseQuery() {
    return overdue;
  }

  /** Begins a round unless one is scheduled. The loop calls this every few milliseconds. */
  public void renewQuotas() {
    if (!roundScheduled) {
      usedNanosByOwner.clear();
    }
  }

  private void scheduleRound() {
    if (!roundScheduled && !backlogsByOwner.isEmpty()) {
      roundScheduled = true;
      nextIteration.execute(this::runRound);
    }
  }

  private void runRound() {
    usedNanosByOwner.clear();
    try {
      for (int ownerHash : backlogsByOwner.keySet().toIntArray()) {
        runBacklog(ownerHash, backlogsByOwner.get(ownerHash));
      }
    } finally {
      overdue = false;
      roundScheduled = false;
      scheduleRound();
    }
  }

  private void runBacklog(int ownerHash, Backlog backlog) {
    long nowMillis = monotonicMillis.getAsLong();
    for (int remainingCount = backlog.tasks().size();
        remainingCount > 0 && usedNanosByOwner.get(ownerHash) < QUOTA_NANOS;
        remainingCount--) {
      DeferredTask task = backlog.tasks().remove();
      overdue =
          nowMillis - backlog.startMillis() > MIN_OVERLOAD_MILLIS
              && nowMillis - task.startMillis() > MAX_OVERLOADED_WAIT_MILLIS;
      task.action().run();
    }
    if (backlog.tasks().isEmpty()) {
      backlogsByOwner.remove(ownerHash);
    }
  }
}
