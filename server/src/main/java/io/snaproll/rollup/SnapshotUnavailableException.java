package io.snaproll.rollup;

import io.snaproll.schema.View;

/** A shard has not applied the requested snapshot yet, or has released it or the view. */
public final class SnapshotUnavailableException extends RuntimeException {
  public SnapshotUnavailableException(int shardId, long snapshotId, long newestSnapshotId) {
    super(
        "snapshot=%d is not readable on shard_id=%d, whose newest snapshot is %d"
            .formatted(snapshotId, shardId, newestSnapshotId),
        null,
        false,
        false);
  }

  SnapshotUnavailableException(int shardId, View view) {
    super("view=%s is not on shard_id=%d".formatted(view, shardId), null, false, false);
  }
}
