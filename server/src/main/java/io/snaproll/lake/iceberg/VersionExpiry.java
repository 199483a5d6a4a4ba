package io.snaproll.lake.iceberg;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides which versions of a table's metadata no reader needs. It uses only this process's
 * monotonic clock, so a new leader deletes later but never earlier.
 */
final class VersionExpiry {
  /** For a reader that has read a hint which a paused writer set back. */
  private static final int MIN_RETAINED_COUNT = 8;

  private final long graceMillis;
  private final NavigableMap<Long, Integer> versionsByTime = new TreeMap<>();

  VersionExpiry(long graceMillis) {
    this.graceMillis = graceMillis;
  }

  /** Returns the last version that was replaced a grace period ago, or less than 1. */
  int recordVersion(int version, long nowMillis) {
    versionsByTime.put(nowMillis, version);
    Map.Entry<Long, Integer> oldestNeeded = versionsByTime.floorEntry(nowMillis - graceMillis);
    if (oldestNeeded == null) {
      return 0;
    }
    versionsByTime.headMap(oldestNeeded.getKey()).clear();
    return Math.min(oldestNeeded.getValue() - 1, version - MIN_RETAINED_COUNT);
  }
}
