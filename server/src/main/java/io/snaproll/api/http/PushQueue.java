package io.snaproll.api.http;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the writes of subscriptions on one event loop, for a short time between two polls of its
 * sockets, so that a page with thousands of subscribers delays no request. Any thread may submit; a
 * stream has at most one task in the queue.
 */
final class PushQueue implements Executor {
  private static final long MAX_BATCH_NANOS = 250_000;

  private final Executor nextIteration;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** {@code nextIteration} runs a task on the event loop after its next poll of the sockets. */
  PushQueue(Executor nextIteration) {
    this.nextIteration = nextIteration;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleBatch();
  }

  private void scheduleBatch() {
    if (!tasks.isEmpty() && isScheduled.compareAndSet(false, true)) {
      nextIteration.execute(this::runBatch);
    }
  }

  private void runBatch() {
    long startNanos = System.nanoTime();
    try {
      while (!tasks.isEmpty() && System.nanoTime() - startNanos < MAX_BATCH_NANOS) {
        tasks.remove().run();
      }
    } finally {
      isScheduled.set(false);
      scheduleBatch();
    }
  }
}
