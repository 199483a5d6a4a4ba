package io.snaproll.rollup.replica;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.lake.LakeConfig;
import io.snaproll.rollup.segment.SegmentReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of a shard at a range of snapshots: the chain of segments whose sum it is. Chains
 * share their older segments, so a checkpoint costs what changed since the one before.
 *
 * @param lakeId the lake that wrote {@code snapshotId}; another may have other events at that id
 * @param firstSnapshotId the history in the last segment serves the snapshots from this one on
 * @param schemaVersion the segments lack the views that were dropped by this version
 * @param segments oldest first
 * @param discardVersion the segments also lack the current rows that this later version discards
 */
record Checkpoint(
    String lakeId,
    int shardId,
    long firstSnapshotId,
    long snapshotId,
    int schemaVersion,
    List<SegmentReference> segments,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer discardVersion) {
  Checkpoint(
      String lakeId,
      int shardId,
      long firstSnapshotId,
      long snapshotId,
      int schemaVersion,
      List<SegmentReference> segments) {
    this(lakeId, shardId, firstSnapshotId, snapshotId, schemaVersion, segments, null);
  }

  /**
   * Returns the version that a node must know, or it would take a missing view for an empty one.
   */
  int getRequiredVersion() {
    return discardVersion == null ? schemaVersion : discardVersion;
  }

  /** Every shard has an implicit, empty checkpoint at snapshot 0. */
  static Checkpoint createInitial(LakeConfig config, int shardId) {
    return new Checkpoint(config.findWriterId(0), shardId, 0, 0, 0, List.of());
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
