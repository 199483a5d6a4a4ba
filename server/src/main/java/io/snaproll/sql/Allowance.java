package io.snaproll.sql;

import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * The time and memory of one execution. Its memory is a part of what all results of the node may
 * hold, until {@link #release}. One thread at a time uses it.
 */
final class Allowance {
  static final int BYTES_PER_PERMIT = 32 * 1024;

  private static final int BYTES_PER_VALUE = 56;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int ROWS_PER_CLOCK_READ = 16;

  private final Semaphore permits;
  private int permitCount;
  private long byteCount;
  private long deadlineNanos;
  private int checkCount;

  Allowance(Semaphore permits) {
    this.permits = permits;
  }

  void startClock() {
    deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
  }

  void checkDeadline() {
    if (++checkCount % ROWS_PER_CLOCK_READ == 0 && System.nanoTime() - deadlineNanos > 0) {
      throw SqlState.QUERY_CANCELED.createError(
          "evaluating the statement takes more than " + TIMEOUT.toSeconds() + " s");
    }
  }

  void reserveValues(long valueCount) {
    reserveBytes(valueCount * BYTES_PER_VALUE);
  }

  /** A result below the size of one permit takes none. */
  void reserveBytes(long addedByteCount) {
    byteCount += addedByteCount;
    int missingCount = Math.toIntExact(byteCount / BYTES_PER_PERMIT - permitCount);
    if (missingCount > 0 && !permits.tryAcquire(missingCount)) {
      throw SqlState.INSUFFICIENT_RESOURCES.createError(
          "this node lacks memory for a result of %d MiB or more; narrow the query or retry"
              .formatted(byteCount >> 20));
    }
    permitCount += missingCount;
  }

  long byteCount() {
    return byteCount;
  }

  void release() {
    if (permitCount > 0) {
      permits.release(permitCount);
      permitCount = 0;
    }
  }
}
