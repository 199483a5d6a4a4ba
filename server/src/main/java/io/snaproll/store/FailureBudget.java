package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Bounds the failed requests that a process sends to a store: after a burst, {@code
 * failuresPerSecond} plus {@code failuresPerSuccess} for each request that succeeds. First attempts
 * wait for it like retries, so it also bounds the callers that repeat a failed operation.
 *
 * <p>A failure costs one token. While half of the tokens are left, no request waits. Below that, a
 * request deposits its token when it starts, in the order of arrival. Thread-safe.
 */
final class FailureBudget {
  static final int MAX_TOKEN_COUNT = 32;

  private static final long RECHECK_INTERVAL_MILLIS = 20;

  /** The permission to send one request. */
  record Permit(int depositedTokenCount) {}

  private final LongSupplier clockNanos;
  private final double failuresPerSecond;
  private final double failuresPerSuccess;
  private final Deque<Thread> waitingThreads = new ArrayDeque<>();
  private double tokenCount = MAX_TOKEN_COUNT;
  private long refillNanos;

  FailureBudget(LongSupplier clockNanos, double failuresPerSecond, double failuresPerSuccess) {
    this.clockNanos = clockNanos;
    this.failuresPerSecond = failuresPerSecond;
    this.failuresPerSuccess = failuresPerSuccess;
    refillNanos = clockNanos.getAsLong();
  }

  synchronized Permit acquirePermit() throws InterruptedIOException {
    Thread thread = Thread.currentThread();
    waitingThreads.add(thread);
    try {
      while (!thread.equals(waitingThreads.peek()) || refillTokens() < 1) {
        MILLISECONDS.timedWait(this, RECHECK_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    } finally {
      waitingThreads.remove(thread);
      notifyAll();
    }
    Permit permit = new Permit(2 * tokenCount < MAX_TOKEN_COUNT ? 1 : 0);
    tokenCount -= permit.depositedTokenCount();
    return permit;
  }

  synchronized void releasePermit(Permit permit, boolean hasFailed) {
    double refund = permit.depositedTokenCount() + (hasFailed ? -1 : failuresPerSuccess);
    tokenCount = Math.clamp(refillTokens() + refund, 0, MAX_TOKEN_COUNT);
    notifyAll();
  }

  private double refillTokens() {
    long nowNanos = clockNanos.getAsLong();
    double elapsedSeconds = (double) (nowNanos - refillNanos) / SECONDS.toNanos(1);
    refillNanos = nowNanos;
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + elapsedSeconds * failuresPerSecond);
    return tokenCount;
  }
}
