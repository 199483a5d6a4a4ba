package io.snaproll.api.http;

import java.util.function.LongSupplier;

/**
 * Detects that one event loop has more queries than it can answer. Requests queue in the sockets,
 * where they cannot be counted, so it times the loop's iterations instead. After 20 long ones in a
 * row, which one pause cannot cause, each iteration answers queries for 100 ms and refuses the
 * rest. Owned by the event loop.
 */
final class LoadShedder {
  /** The loop runs {@link #beginIteration} at this interval, or as soon after it as it can. */
  static final long PROBE_INTERVAL_MILLIS = 20;

  private static final long MAX_ITERATION_MILLIS = 100;
  private static final int MIN_LONG_ITERATION_COUNT = 20;

  private final LongSupplier monotonicMillis;
  private long iterationStartMillis;
  private int longIterationCount;

  LoadShedder(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    iterationStartMillis = monotonicMillis.getAsLong();
  }

  void beginIteration() {
    longIterationCount =
        isIterationLong() ? Math.min(longIterationCount + 1, MIN_LONG_ITERATION_COUNT) : 0;
    iterationStartMillis = monotonicMillis.getAsLong();
  }

  boolean shouldRefuseQuery() {
    return longIterationCount == MIN_LONG_ITERATION_COUNT && isIterationLong();
  }

  private boolean isIterationLong() {
    return monotonicMillis.getAsLong() - iterationStartMillis > MAX_ITERATION_MILLIS;
  }
}
