package io.snaproll.cluster;

import java.util.Arrays;

/**
 * Observations of the form "at this monotonic time, the lake had no snapshot after N". Each comes
 * from this node's own store operation or the {@link LogEndRelay}, so neither a delayed message nor
 * a skewed clock can make an answer look fresher than it is. One thread records; any thread reads
 * without a lock.
 */
final class Freshness {
  static final long NEVER = Long.MIN_VALUE / 2;
  private static final long MIN_SPACING_MILLIS = 50;

  /** The spacing grows with the age, so a few hundred observations cover the life of a process. */
  private static final long AGE_TO_SPACING_RATIO = 8;

  private record Observation(long snapshotId, long monotonicMillis) {}

  private volatile Observation[] newestFirst = {};

  void record(long snapshotId, long monotonicMillis) {
    Observation[] current = newestFirst;
    if (monotonicMillis < getLastTimeAsNewest(Long.MAX_VALUE)) {
      return;
    }
    Observation[] updated = new Observation[current.length + 1];
    updated[0] = new Observation(snapshotId, monotonicMillis);
    int count = 1;
    for (int i = 0; i < current.length; i++) {
      Observation newer = updated[count - 1];
      long ageMillis = monotonicMillis - newer.monotonicMillis();
      long spacingMillis = Math.max(MIN_SPACING_MILLIS, ageMillis / AGE_TO_SPACING_RATIO);
      boolean isNeeded =
          i + 1 == current.length
              || newer.monotonicMillis() - current[i + 1].monotonicMillis() > spacingMillis;
      if (isNeeded && current[i].snapshotId() < newer.snapshotId()) {
        updated[count++] = current[i];
      }
    }
    newestFirst = Arrays.copyOf(updated, count);
  }

  /** Returns the latest time at which no snapshot after {@code snapshotId} existed, or NEVER. */
  long getLastTimeAsNewest(long snapshotId) {
    for (Observation observation : newestFirst) {
      if (observation.snapshotId() <= snapshotId) {
        return observation.monotonicMillis();
      }
    }
    return NEVER;
  }
}
