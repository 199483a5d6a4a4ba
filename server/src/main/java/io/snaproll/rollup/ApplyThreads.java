package io.snaproll.rollup;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads that share a large apply with the writer thread. Each takes the next shard that nobody
 * has begun, so the writer never waits for a thread that has not started. Thread-safe.
 *
 * @param count the tasks that {@code executor} can run at once
 */
public record ApplyThreads(Executor executor, int count) {
  public static final ApplyThreads NONE = new ApplyThreads(Runnable::run, 0);

  /** The work of a few milliseconds, which pays for another thread. */
  static final int RECORDS_PER_THREAD = 4_096;

  /**
   * Passes each index below {@code indexCount} to a worker, in the calling thread and up to {@code
   * maxThreadCount} others, each with a worker of its own. Throws a failure once all have ended.
   */
  void runWorkers(int indexCount, long maxThreadCount, Supplier<IntConsumer> workerFactory) {
    AtomicInteger nextIndex = new AtomicInteger();
    CountDownLatch unfinished = new CountDownLatch(indexCount);
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Runnable task =
        () -> {
          IntConsumer worker = null;
          for (int index = nextIndex.getAndIncrement();
              index < indexCount;
              index = nextIndex.getAndIncrement()) {
            try {
              if (failure.get() == null) {
                worker = worker == null ? workerFactory.get() : worker;
                worker.accept(index);
              }
            } catch (RuntimeException | Error e) {
              failure.compareAndSet(null, e);
            } finally {
              unfinished.countDown();
            }
          }
        };
    for (long i = Math.min(count, maxThreadCount); i > 0; i--) {
      executor.execute(task);
    }
    task.run();
    Uninterruptibles.awaitUninterruptibly(unfinished);
    Throwable cause = failure.get();
    if (cause != null) {
      Throwables.throwIfUnchecked(cause);
    }
  }
}
