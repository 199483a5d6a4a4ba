package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Turns the fraction of recent requests that a store refused as too many into {@link
 * ObjectStore#getBatchIntervalMillis}. The interval is proportional to the fraction, so occasional
 * refusals at any request rate add only milliseconds. Thread-safe.
 */
final class Throttling {
  /** Polls of the log are four intervals apart, and a node without one for 2 s cannot lead. */
  static final long MAX_INTERVAL_MILLIS = 250;

  private static final double FRACTION_AT_MAX_INTERVAL = 0.15;
  private static final double DECAY_NANOS = SECONDS.toNanos(3);

  /** Keeps one refusal among few requests from counting as a large fraction. */
  private static final int PRIOR_REQUEST_COUNT = 50;

  private final LongSupplier clockNanos;
  private double requestCount;
  private double throttledCount;
  private long decayNanos;
  private long nextTurnNanos;

  Throttling(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    decayNanos = clockNanos.getAsLong();
    nextTurnNanos = decayNanos;
  }

  synchronized void recordResponse(boolean isThrottled) {
    decayCounts();
    requestCount++;
    throttledCount += isThrottled ? 1 : 0;
  }

  /** Returns the delay after which the caller is next in a sequence of one request an interval. */
  synchronized long reserveTurnNanos() {
    long nowNanos = clockNanos.getAsLong();
    long intervalNanos = MILLISECONDS.toNanos(getIntervalMillis());
    long delayNanos = intervalNanos == 0 ? 0 : Math.max(0, nextTurnNanos - nowNanos);
    nextTurnNanos = nowNanos + delayNanos + intervalNanos;
    return delayNanos;
  }

  synchronized long getIntervalMillis() {
    decayCounts();
    double fraction = throttledCount / (requestCount + PRIOR_REQUEST_COUNT);
    return (long) (MAX_INTERVAL_MILLIS * Math.min(1, fraction / FRACTION_AT_MAX_INTERVAL));
  }

  private void decayCounts() {
    long nowNanos = clockNanos.getAsLong();
    double factor = Math.exp((decayNanos - nowNanos) / DECAY_NANOS);
    decayNanos = nowNanos;
    requestCount *= factor;
    throttledCount *= factor;
  }
}
