package io.snaproll.cluster;

import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.List;
import java.util.function.ToLongBiFunction;

/**
 * What still depends on a drained node, according to the heartbeats that one node has received. A
 * bucket or shard is pending until each of its owners is another node that is live and has caught
 * up. So a drain also waits for a replica that an unrelated failure has taken.
 */
public record DrainProgress(int pendingBucketCount, int pendingShardCount, boolean leads) {
  private static final long MAX_REPLICA_LAG_MILLIS = 1_000;

  public static DrainProgress measure(Lake lake, LogFollower log, Peers peers, Member drained) {
    Membership membership = log.getState().getMembership();
    return new DrainProgress(
        countPending(
            log,
            membership,
            drained.hasRole(Member.Role.MERGE) ? membership.bucketOwners() : List.of(),
            (owner, bucketId) ->
                peers
                    .getMergeProgress(owner)
                    .findMinRestoredSnapshotId(lake.getBucketLayout(), bucketId)),
        countPending(
            log,
            membership,
            drained.hasRole(Member.Role.SERVE) ? membership.shardOwners() : List.of(),
            (owner, shardId) -> {
              Peers.ServeProgress progress = peers.getServeProgress(owner);
              return progress.hasShard(shardId) ? progress.snapshotId() : -1;
            }),
        drained.equals(log.getState().getLeader()));
  }

  public boolean isComplete() {
    return pendingBucketCount == 0 && pendingShardCount == 0 && !leads;
  }

  private static int countPending(
      LogFollower log,
      Membership membership,
      List<List<String>> ownerIdsByPartition,
      ToLongBiFunction<Member, Integer> snapshotIds) {
    int pendingCount = 0;
    for (int id = 0; id < ownerIdsByPartition.size(); id++) {
      int partitionId = id;
      List<String> ownerIds = ownerIdsByPartition.get(id);
      long caughtUpCount =
          membership.members().stream()
              .filter(member -> ownerIds.contains(member.nodeId()) && !membership.isDrained(member))
              .mapToLong(owner -> snapshotIds.applyAsLong(owner, partitionId))
              .filter(snapshotId -> log.wasNewestWithin(snapshotId, MAX_REPLICA_LAG_MILLIS))
              .count();
      pendingCount += caughtUpCount < Math.max(1, ownerIds.size()) ? 1 : 0;
    }
    return pendingCount;
  }
}
