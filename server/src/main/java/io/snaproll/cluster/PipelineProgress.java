package io.snaproll.cluster;

import io.snaproll.cluster.Peers.MergeProgress;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * How far the merge and the shards of the whole cluster are, by the reports of its live nodes. A
 * report is up to a heartbeat old, so each result is a lower bound. Any thread may call.
 */
public final class PipelineProgress {
  private final Lake lake;
  private final Supplier<LakeState> states;
  private final Peers peers;

  public PipelineProgress(Lake lake, Supplier<LakeState> states, Peers peers) {
    this.lake = lake;
    this.states = states;
    this.peers = peers;
  }

  /** Returns the newest snapshot that some replica of every bucket has merged, or -1. */
  public long findMergedSnapshotId() {
    List<MergeProgress> progresses =
        listProcesses(Member.Role.MERGE).stream().map(peers::getMergeProgress).toList();
    BucketLayout layout = lake.getBucketLayout();
    return layout
        .streamIds()
        .filter(id -> !layout.isPending(id))
        .mapToLong(
            id ->
                progresses.stream()
                    .mapToLong(progress -> progress.getSnapshotId(id))
                    .max()
                    .orElse(-1))
        .min()
        .orElse(-1);
  }

  /**
   * Returns the newest snapshot that every shard has on some node that {@code filter} accepts, or
   * -1 if a shard has no such replica.
   */
  public long findServedSnapshotId(Predicate<ServeProgress> filter) {
    BitSet shardIds = new BitSet();
    for (ServeProgress progress :
        listServeProgress().stream()
            .filter(filter)
            .sorted(Comparator.comparingLong(ServeProgress::snapshotId).reversed())
            .toList()) {
      shardIds.or(BitSet.valueOf(progress.shardIds()));
      if (shardIds.cardinality() == lake.config().shardCount()) {
        return progress.snapshotId();
      }
    }
    return -1;
  }

  /**
   * Returns the snapshot that must not expire, because reads have no later one. Without a replica
   * of some shard that is the merged snapshot, which a new replica can reach; -1 without either.
   */
  long findNewestReadableSnapshotId() {
    long servedId = findServedSnapshotId(_ -> true);
    return servedId >= 0 ? servedId : findMergedSnapshotId();
  }

  /**
   * Returns the position of the replay that the shards without a current replica wait for: that of
   * the most advanced restore, or else of the merge. Returns -1 if neither runs.
   */
  public long findCatchUpSnapshotId() {
    long restoredId =
        listServeProgress().stream().mapToLong(ServeProgress::catchUpSnapshotId).max().orElse(-1);
    return restoredId >= 0 ? restoredId : findMergedSnapshotId();
  }

  private List<ServeProgress> listServeProgress() {
    return listProcesses(Member.Role.SERVE).stream().map(peers::getServeProgress).toList();
  }

  private List<Member> listProcesses(Member.Role role) {
    return states.get().getMembership().listMembers(role).stream()
        .map(peers::resolveProcess)
        .toList();
  }
}
