package io.snaproll.cluster;

import io.snaproll.runtime.Environment;

/**
 * A node's wall clock without its short-lived steps. After a step the filtered time continues by
 * the monotonic clock, and follows only once the new time has lasted, as after a suspend or a
 * deliberate change. The log executor owns it.
 */
final class StepFilter {
  /** Clocks that differ by at most this much agree. */
  static final long TOLERANCE_MILLIS = 1_000;

  private static final long CONFIRMATION_MILLIS = 60_000;

  /** A step that divides the distance from the log's measured time by this undoes an error. */
  private static final int MIN_IMPROVEMENT_FACTOR = 10;

  private static final long MAX_READ_MILLIS = 10;

  private final Environment environment;
  private long filteredOffsetMillis;
  private long wallOffsetMillis;
  private long stepMonotonicMillis;

  StepFilter(Environment environment) {
    this.environment = environment;
    wallOffsetMillis = readWallOffset();
    filteredOffsetMillis = wallOffsetMillis;
  }

  /** Returns the unfiltered time at {@code monotonicMillis}, according to the last read. */
  long getWallTime(long monotonicMillis) {
    return monotonicMillis + wallOffsetMillis;
  }

  /** {@code measuredMillis} is the time that the log would have without its gaps. */
  long readTime(long monotonicMillis, long measuredMillis) {
    long offsetMillis = readWallOffset();
    long wallMillis = monotonicMillis + offsetMillis;
    if (Math.abs(offsetMillis - wallOffsetMillis) > TOLERANCE_MILLIS) {
      stepMonotonicMillis = monotonicMillis;
    }
    wallOffsetMillis = offsetMillis;
    long filteredMillis = monotonicMillis + filteredOffsetMillis;
    if (Math.abs(wallMillis - filteredMillis) <= TOLERANCE_MILLIS
        || monotonicMillis - stepMonotonicMillis >= CONFIRMATION_MILLIS
        || Math.abs(wallMillis - measuredMillis)
            < Math.abs(filteredMillis - measuredMillis) / MIN_IMPROVEMENT_FACTOR) {
      filteredOffsetMillis = offsetMillis;
    }
    return monotonicMillis + filteredOffsetMillis;
  }

  /** Repeats a read that a pause interrupted, which would look like a step. */
  private long readWallOffset() {
    while (true) {
      long startMillis = environment.monotonicMillis();
      long wallMillis = environment.currentTimeMillis();
      if (environment.monotonicMillis() - startMillis <= MAX_READ_MILLIS) {
        return wallMillis - startMillis;
      }
    }
  }
}
