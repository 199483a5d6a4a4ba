package io.snaproll.bench;

/** Measures the longest time for which a snapshot id did not increase. Not thread-safe. */
final class SnapshotProgress {
  private long snapshotId = -1;
  private long lastIncreaseNanos;
  private long longestGapNanos;

  SnapshotProgress(long nowNanos) {
    lastIncreaseNanos = nowNanos;
  }

  long getSnapshotId() {
    return snapshotId;
  }

  boolean hasIncreasedSince(long timeNanos) {
    return lastIncreaseNanos - timeNanos > 0;
  }

  void recordSnapshot(long observedSnapshotId, long nowNanos) {
    if (observedSnapshotId > snapshotId) {
      snapshotId = observedSnapshotId;
      longestGapNanos = Math.max(longestGapNanos, nowNanos - lastIncreaseNanos);
      lastIncreaseNanos = nowNanos;
    }
  }

  /** Returns the longest gap that ended since the previous call or is still open. */
  long takeLongestGapNanos(long nowNanos) {
    long gapNanos = Math.max(longestGapNanos, nowNanos - lastIncreaseNanos);
    longestGapNanos = 0;
    return gapNanos;
  }
}
