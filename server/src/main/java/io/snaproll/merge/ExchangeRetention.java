package io.snaproll.merge;

import io.snaproll.cluster.Peers;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.merge.index.IndexCheckpoints;
import java.io.IOException;
import java.util.function.Supplier;

/** Tells which change logs the operator buckets may still read. Thread-safe. */
public record ExchangeRetention(Lake lake, Supplier<LakeState> states, Peers peers) {
  /**
   * Returns the last snapshot whose changes no operator bucket needs, either after a restore of one
   * of its checkpoints or in a replay that is running. Blocks on the store.
   */
  public long findLastUnneededSnapshotId() throws IOException {
    BucketLayout layout = lake.getBucketLayout();
    long snapshotId = Long.MAX_VALUE;
    for (int bucketId : layout.listOperatorIds()) {
      long checkpointId = new IndexCheckpoints(lake, bucketId).findOldestSnapshotId();
      snapshotId =
          Math.min(snapshotId, Math.max(checkpointId, layout.getStartSnapshotId(bucketId)));
    }
    for (Member member : states.get().getMembership().listMembers(Member.Role.MERGE)) {
      snapshotId = Math.min(snapshotId, peers.getMergeProgress(member).minOperatorSnapshotId());
    }
    return snapshotId;
  }
}
