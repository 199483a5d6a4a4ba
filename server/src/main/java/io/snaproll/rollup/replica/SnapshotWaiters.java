package io.snaproll.rollup.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Reads that wait for this node to publish a snapshot. Thread-safe and bounded. */
public final class SnapshotWaiters {
  private static final int MAX_WAITER_COUNT = 50_000;

  private record Waiter(long snapshotId, long deadlineMillis, Executor executor, Runnable task) {}

  private List<Waiter> waiters = new ArrayList<>();
  private long publishedSnapshotId = -1;

  /**
   * Runs {@code task} once {@code snapshotId} is published, or soon after the deadline. Returns
   * false, without running it, if too many reads wait.
   */
  public boolean add(long snapshotId, long deadlineMillis, Executor executor, Runnable task) {
    synchronized (this) {
      if (snapshotId > publishedSnapshotId) {
        return waiters.size() < MAX_WAITER_COUNT
            && waiters.add(new Waiter(snapshotId, deadlineMillis, executor, task));
      }
    }
    executor.execute(task);
    return true;
  }

  void advance(long snapshotId) {
    synchronized (this) {
      publishedSnapshotId = snapshotId;
    }
    wake(waiter -> waiter.snapshotId() <= snapshotId);
  }

  void expire(long nowMillis) {
    wake(waiter -> waiter.deadlineMillis() <= nowMillis);
  }

  private void wake(Predicate<Waiter> isDue) {
    List<Waiter> due = new ArrayList<>();
    synchronized (this) {
      List<Waiter> remaining = new ArrayList<>();
      waiters.forEach(waiter -> (isDue.test(waiter) ? due : remaining).add(waiter));
      waiters = remaining;
    }
    due.forEach(waiter -> waiter.executor().execute(waiter.task()));
  }
}
