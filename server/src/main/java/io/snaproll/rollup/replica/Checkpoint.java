package io.snaproll.rollup.replica;

import io.snaproll.rollup.segment.SegmentReference;
import java.util.List;

/**
 * The manifest of a shard at a range of snapshots: the chain of segments whose sum it is. Chains
 * share their older segments, so a checkpoint costs what changed since the one before.
 *
 * @param firstSnapshotId the history in the last segment serves the snapshots from this one on
 * @param schemaVersion the segments lack the views that were dropped by this version
 * @param segments oldest first
 */
record Checkpoint(
    int shardId,
    long firstSnapshotId,
    long snapshotId,
    int schemaVersion,
    List<SegmentReference> segments) {
  /** Every shard has an implicit, empty checkpoint at snapshot 0. */
  static Checkpoint createInitial(int shardId) {
    return new Checkpoint(shardId, 0, 0, 0, List.of());
  }

  /** Returns whether each segment ends after its predecessor, and none after the snapshot. */
  boolean hasOrderedSegments() {
    long previousId = 0;
    for (SegmentReference segment : segments) {
      if (segment.lastSnapshotId() <= previousId) {
        return false;
      }
      previousId = segment.lastSnapshotId();
    }
    return previousId <= snapshotId;
  }

  boolean hasSegment(String key) {
    return segments.stream().anyMatch(segment -> segment.key().equals(key));
  }
}
