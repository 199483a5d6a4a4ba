package io.snaproll.rollup;

import static io.snaproll.change.Changes.NULL_TIME;

import io.snaproll.change.DimensionValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A filter on the time dimension, as disjoint closed intervals in ascending order. Immutable. */
public final class TimeRanges {
  /** Precedes every real time. Those before it are reserved for {@link ErrorCounts}. */
  static final long MIN_TIME = Long.MIN_VALUE / 4;

  static final TimeRanges RESERVED = createInterval(Long.MIN_VALUE, MIN_TIME - 1);
  static final TimeRanges REAL_AND_RESERVED = createInterval(Long.MIN_VALUE, NULL_TIME);
  static final TimeRanges NONE = createInterval(1, 0);

  private static final TimeRanges ALL = createInterval(MIN_TIME, NULL_TIME);

  private final long[] firstTimes;
  private final long[] lastTimes;

  private TimeRanges(long[] firstTimes, long[] lastTimes) {
    this.firstTimes = firstTimes;
    this.lastTimes = lastTimes;
  }

  /** Converts a filter; null selects every time, NULL included. */
  public static TimeRanges of(@Nullable DimensionFilter filter) {
    return switch (filter) {
      case null -> ALL;
      case DimensionFilter.ValueList(DimensionValue[] values) -> {
        long[] times = new long[values.length];
        Arrays.setAll(times, i -> values[i].isNull() ? NULL_TIME : values[i].number());
        yield new TimeRanges(times, times);
      }
      case DimensionFilter.Range(var lower, var upper) ->
          createInterval(
              lower == null
                  ? MIN_TIME
                  : Math.max(MIN_TIME, lower.value().number() + (lower.inclusive() ? 0 : 1)),
              upper == null ? NULL_TIME - 1 : upper.value().number() - (upper.inclusive() ? 0 : 1));
      case DimensionFilter.NullOr _, DimensionFilter.HashRange _ ->
          throw new IllegalArgumentException("filter=" + filter + " is not for a time dimension");
    };
  }

  static TimeRanges createInterval(long firstTime, long lastTime) {
    return firstTime <= lastTime
        ? new TimeRanges(new long[] {firstTime}, new long[] {lastTime})
        : new TimeRanges(new long[0], new long[0]);
  }

  public int size() {
    return firstTimes.length;
  }

  public long getFirstTime(int index) {
    return firstTimes[index];
  }

  public long getLastTime(int index) {
    return lastTimes[index];
  }
}
