package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Measures small requests of one kind, and sends one again if it takes several times their median:
 * a lost packet stalls a connection for 200 ms or more. The slower attempt runs to its end, so a
 * request must be harmless when it is repeated later. Thread-safe.
 */
final class HedgedRequests {
  /** A slow store gets at most one extra request for this many. */
  static final int REQUESTS_PER_HEDGE = 20;

  private static final int MAX_CREDIT = 20 * REQUESTS_PER_HEDGE;
  private static final int DELAY_FACTOR = 4;
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final LiveLatency latency;
  private final TransferPacer pacer;
  private final AtomicInteger credit = new AtomicInteger();

  HedgedRequests(LiveLatency latency, TransferPacer pacer) {
    this.latency = latency;
    this.pacer = pacer;
  }

  /**
   * The first attempt to end decides, since a failed one has used up its retries.
   *
   * @param isLarge whether the request is known to move too many bytes to be hedged or measured
   */
  <T> T sendRequest(StoreRequest<T> request, BooleanSupplier isLarge) throws IOException {
    credit.updateAndGet(value -> Math.min(MAX_CREDIT, value + 1));
    latency.recordStart();
    long startNanos = System.nanoTime();
    CompletableFuture<T> attempts = RequestThreads.startRequest(request);
    if (!awaitHedgeDelay(attempts) && !isLarge.getAsBoolean() && tryTakeCredit()) {
      attempts = attempts.applyToEither(RequestThreads.startRequest(request), value -> value);
    }
    T result = RequestThreads.awaitResult(attempts);
    if (!isLarge.getAsBoolean()) {
      latency.recordDuration(System.nanoTime() - startNanos, !pacer.canYield());
    }
    return result;
  }

  /** Returns whether {@code attempt} completed within the delay. */
  private boolean awaitHedgeDelay(CompletableFuture<?> attempt) throws IOException {
    CountDownLatch completed = new CountDownLatch(1);
    var _ = attempt.whenComplete((_, _) -> completed.countDown());
    try {
      return completed.await(
          Math.clamp(DELAY_FACTOR * latency.getBaselineNanos(), MIN_DELAY_NANOS, MAX_DELAY_NANOS),
          NANOSECONDS);
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    }
  }

  private boolean tryTakeCredit() {
    return credit.getAndUpdate(
            value -> value >= REQUESTS_PER_HEDGE ? value - REQUESTS_PER_HEDGE : value)
        >= REQUESTS_PER_HEDGE;
  }
}
