package io.snaproll.lake;

/** Consecutive snapshots. */
public interface SnapshotRange {
  long firstSnapshotId();

  long lastSnapshotId();

  long firstCommitTimeMillis();
}
