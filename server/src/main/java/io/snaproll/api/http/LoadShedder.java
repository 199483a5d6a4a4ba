package io.snaproll.api.http;

import java.util.function.LongSupplier;

/**
 * Detects that one event loop has more queries than it can answer. Requests queue in the sockets,
 * where they cannot be counted, so it times the loop's iterations instead. Once they have been long
 * for a second, each iteration answers queries for 100 ms and refuses the rest. A cold node's first
 * iteration can take that second. A pause cannot, because only 50 ms count between two queries.
 * Owned by the event loop.
 */
final class LoadShedder {
  /** The loop runs {@link #beginIteration} at this interval, or as soon after it as it can. */
  static final long PROBE_INTERVAL_MILLIS = 20;

  private static final long MAX_ITERATION_MILLIS = 100;
  private static final long MIN_OVERLOAD_MILLIS = 1_000;
  private static final long MAX_COUNTED_INTERVAL_MILLIS = 50;

  private final LongSupplier monotonicMillis;
  private long iterationStartMillis;
  private long lastCallMillis;

  /** The counted time since the end of the last short iteration. */
  private long overloadMillis;

  LoadShedder(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    iterationStartMillis = monotonicMillis.getAsLong();
    lastCallMillis = iterationStartMillis;
  }

  void beginIteration() {
    countElapsedTime();
    if (!isIterationLong()) {
      overloadMillis = 0;
    }
    iterationStartMillis = lastCallMillis;
  }

  boolean shouldRefuseQuery() {
    countElapsedTime();
    return overloadMillis >= MIN_OVERLOAD_MILLIS && isIterationLong();
  }

  private void countElapsedTime() {
    long nowMillis = monotonicMillis.getAsLong();
    overloadMillis += Math.min(nowMillis - lastCallMillis, MAX_COUNTED_INTERVAL_MILLIS);
    lastCallMillis = nowMillis;
  }

  private boolean isIterationLong() {
    return lastCallMillis - iterationStartMillis > MAX_ITERATION_MILLIS;
  }
}
