package io.snaproll.merge;

import io.snaproll.change.Changes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * All changes of one bucket from {@code firstSnapshotId} to {@code lastSnapshotId}, inclusive. The
 * frames ascend; a snapshot in the range that has no frame has no changes.
 */
record ChangeRange(int bucketId, long firstSnapshotId, long lastSnapshotId, List<Frame> frames) {
  /** The non-empty change array of one bucket and snapshot. */
  record Frame(long snapshotId, byte[] changes) {
    private static final int OVERHEAD_BYTES = 96;

    long estimateSizeBytes() {
      return (long) OVERHEAD_BYTES + changes.length;
    }
  }

  long estimateSizeBytes() {
    long sizeBytes = 0;
    for (Frame frame : frames) {
      sizeBytes += frame.estimateSizeBytes();
    }
    return sizeBytes;
  }

  ChangeRange retainShards(BitSet shardIds, int shardCount) {
    if (shardIds.nextClearBit(0) >= shardCount) {
      return this;
    }
    List<Frame> retained = new ArrayList<>();
    for (Frame frame : frames) {
      byte[] changes = Changes.retainShards(frame.changes(), shardIds);
      if (changes.length > 0) {
        retained.add(new Frame(frame.snapshotId(), changes));
      }
    }
    return new ChangeRange(bucketId, firstSnapshotId, lastSnapshotId, retained);
  }
}
