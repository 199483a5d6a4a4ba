package io.snaproll.cluster;

import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.ArrayList;
import java.util.List;

/** Finds the nodes that merge a key bucket, from the log and the peers' reports. Thread-safe. */
public final class BucketOwners {
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;

  BucketOwners(Lake lake, LogFollower log, Peers peers) {
    this.lake = lake;
    this.log = log;
    this.peers = peers;
  }

  public List<String> getOwnerIds(int bucketId) {
    int placementId = lake.getBucketLayout().getPlacementId(bucketId);
    return log.getState().getMembership().bucketOwners().get(placementId);
  }

  /** Returns the assigned owners of a bucket that are live, in placement order. */
  public List<Member> listLiveOwners(int bucketId) {
    Membership membership = log.getState().getMembership();
    List<Member> owners = new ArrayList<>();
    for (String nodeId : getOwnerIds(bucketId)) {
      Member member = membership.findMember(nodeId);
      if (member != null && peers.isLive(peers.resolveProcess(member))) {
        owners.add(peers.resolveProcess(member));
      }
    }
    return owners;
  }

  /**
   * Like {@link #listLiveOwners}, but without those whose indexes fail or are not open, unless that
   * is all.
   */
  public List<Member> listHealthyOwners(int bucketId) {
    List<Member> owners = listLiveOwners(bucketId);
    List<Member> healthyOwners =
        owners.stream()
            .filter(owner -> !peers.getMergeProgress(owner).hasIndexFailure())
            .filter(owner -> peers.getMergeProgress(owner).getSnapshotId(bucketId) >= 0)
            .toList();
    return healthyOwners.isEmpty() ? owners : healthyOwners;
  }
}
