package io.snaproll.lake;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The progress of the rollups of a snapshot that was tagged after it had expired. It leaves the
 * state once every shard has a checkpoint of the snapshot.
 *
 * @param reachedSnapshotIds by shard, the newest checkpoint that was reported on the way
 */
public record Rebuild(long snapshotId, List<Long> reachedSnapshotIds) {
  public boolean hasShard(int shardId) {
    return reachedSnapshotIds.get(shardId) >= snapshotId;
  }

  public int computePercent() {
    long sum = reachedSnapshotIds.stream().mapToLong(id -> 99 * id / snapshotId).sum();
    return (int) (sum / reachedSnapshotIds.size());
  }

  /** Returns the error detail for a read or a pin of the snapshot. */
  public String describeProgress() {
    return "snapshot=%d is being rebuilt for its tag and is %d%% complete; GET /v1/tags reports its progress"
        .formatted(snapshotId, computePercent());
  }

  boolean isComplete() {
    return Collections.min(reachedSnapshotIds) >= snapshotId;
  }

  Rebuild addReport(Command.ReportRebuild report) {
    List<Long> reachedIds = new ArrayList<>(reachedSnapshotIds);
    for (int shardId : report.shardIds()) {
      reachedIds.set(shardId, Math.max(reachedIds.get(shardId), report.reachedSnapshotId()));
    }
    return new Rebuild(snapshotId, List.copyOf(reachedIds));
  }
}
