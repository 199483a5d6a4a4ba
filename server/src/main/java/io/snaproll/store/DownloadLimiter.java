package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Limits the concurrent large reads of a node to what the store answers quickly. A read that queues
 * in the store delays the commits of other nodes too, which the {@link TransferPacer} cannot see.
 * The limit starts low, grows by one with each quick read that others waited for, and halves with
 * each slow one. See journal/empty-readers-stop-commits.md. Thread-safe.
 */
final class DownloadLimiter {
  private static final int MIN_LIMITED_BYTES = 128 << 10;
  private static final int INITIAL_LIMIT = 2;

  /** A read is slow if it takes longer than this, and longer than its bytes at the minimum rate. */
  private static final long MAX_QUICK_NANOS = SECONDS.toNanos(1);

  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  /** After this time without an admission one read starts, so a hung one blocks no other. */
  private static final long MIN_STALL_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final long MAX_STALL_TIMEOUT_NANOS = SECONDS.toNanos(60);

  /** After this time without a read, the limit no longer describes the store. */
  private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private static final long RECHECK_INTERVAL_MILLIS = 100;

  private final LongSupplier clockNanos;
  private final Deque<Thread> waitingThreads = new ArrayDeque<>();
  private int limit = INITIAL_LIMIT;
  private int runningCount;
  private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
  private long admissionNanos;
  private long completionNanos;

  DownloadLimiter(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    completionNanos = clockNanos.getAsLong();
  }

  /** Sends {@code request}; a large one first waits for its turn. */
  <T> T sendRead(long sizeBytes, StoreRequest<T> request) throws IOException {
    if (sizeBytes < MIN_LIMITED_BYTES) {
      return request.send();
    }
    long startNanos = awaitAdmission();
    try {
      return request.send();
    } finally {
      finishRead(sizeBytes, startNanos);
    }
  }

  private synchronized long awaitAdmission() throws IOException {
    if (runningCount == 0 && clockNanos.getAsLong() - completionNanos > IDLE_TIMEOUT_NANOS) {
      limit = INITIAL_LIMIT;
      stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
    }
    Thread thread = Thread.currentThread();
    waitingThreads.add(thread);
    try {
      while (!thread.equals(waitingThreads.peek())
          || (runningCount >= limit
              && clockNanos.getAsLong() - admissionNanos < stallTimeoutNanos)) {
        wait(RECHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    } finally {
      waitingThreads.remove(thread);
      notifyAll();
    }
    runningCount++;
    admissionNanos = clockNanos.getAsLong();
    return admissionNanos;
  }

  private synchronized void finishRead(long sizeBytes, long startNanos) {
    completionNanos = clockNanos.getAsLong();
    long durationNanos = completionNanos - startNanos;
    long transferNanos = MILLISECONDS.toNanos(sizeBytes * 1_000 / MIN_BYTES_PER_SECOND);
    if (durationNanos > Math.max(MAX_QUICK_NANOS, transferNanos)) {
      limit = Math.max(1, limit / 2);
    } else if (!waitingThreads.isEmpty()) {
      limit++;
    }
    stallTimeoutNanos =
        Math.clamp(2 * durationNanos, MIN_STALL_TIMEOUT_NANOS, MAX_STALL_TIMEOUT_NANOS);
    runningCount--;
    notifyAll();
  }
}
