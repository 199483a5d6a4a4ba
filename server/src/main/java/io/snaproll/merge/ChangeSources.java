package io.snaproll.merge;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.runtime.Environment;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the merge nodes from which one subscription reads each bucket. A small cluster reads
 * every replica, so that a slow or failed one costs no time. In a larger one the merge nodes'
 * outgoing traffic is the limit, so a bucket has one source unless that falls behind another
 * replica. The subscriber's executor owns it.
 */
final class ChangeSources {
  private static final int MAX_REDUNDANT_SERVER_COUNT = 3;

  /** Long enough for the heartbeats to show that a source has failed or lags. */
  private static final long REDUNDANCY_MILLIS = 2_000;

  private static final long MAX_SOURCE_LAG_MILLIS = 1_000;

  private final Environment environment;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final BucketOwners bucketOwners;

  /** By bucket id, the most that any replica had merged at the previous choice. */
  private final Int2LongMap availableSnapshotIds = new Int2LongOpenHashMap();

  private final Int2LongMap redundancyEndMillis = new Int2LongOpenHashMap();

  ChangeSources(
      Environment environment,
      LogFollower log,
      Peers peers,
      Member self,
      BucketOwners bucketOwners) {
    this.environment = environment;
    this.log = log;
    this.peers = peers;
    this.self = self;
    this.bucketOwners = bucketOwners;
    redundancyEndMillis.defaultReturnValue(Long.MIN_VALUE);
  }

  /**
   * Returns the bucket ids to request from each node. Call it at an interval that is well above a
   * message's delay, with the first snapshot that each bucket lacks.
   */
  Map<Member, BitSet> choose(Map<Integer, Long> nextSnapshotIds) {
    Membership membership = log.getState().getMembership();
    List<Member> servers = membership.listMembers(Member.Role.SERVE);
    List<Member> mergers =
        membership.listMembers(Member.Role.MERGE).stream().map(peers::resolveProcess).toList();
    // A fixed order needs few sources, and its reverse gives each replica half of the servers.
    mergers = new ArrayList<>(servers.indexOf(self) % 2 == 0 ? mergers : mergers.reversed());
    mergers.sort(Comparator.comparing(member -> !member.equals(self)));
    long nowMillis = environment.monotonicMillis();
    Map<Member, BitSet> bucketIdsBySource = new LinkedHashMap<>();
    for (Map.Entry<Integer, Long> next : nextSnapshotIds.entrySet()) {
      int bucketId = next.getKey();
      if (servers.size() <= MAX_REDUNDANT_SERVER_COUNT
          || next.getValue() <= availableSnapshotIds.get(bucketId)) {
        redundancyEndMillis.put(bucketId, nowMillis + REDUNDANCY_MILLIS);
      }
      List<String> ownerIds = bucketOwners.getOwnerIds(bucketId);
      boolean isRedundant = nowMillis < redundancyEndMillis.get(bucketId);
      for (Member source : chooseForBucket(bucketId, mergers, ownerIds, isRedundant)) {
        bucketIdsBySource.computeIfAbsent(source, _ -> new BitSet()).set(bucketId);
      }
    }
    return bucketIdsBySource;
  }

  private List<Member> chooseForBucket(
      int bucketId, List<Member> mergers, List<String> ownerIds, boolean isRedundant) {
    List<Member> replicas = new ArrayList<>();
    Member preferred = null;
    availableSnapshotIds.put(bucketId, -1);
    for (Member member : mergers) {
      long snapshotId = peers.getMergeProgress(member).getSnapshotId(bucketId);
      boolean isOwner = ownerIds.contains(member.nodeId());
      if (isOwner || snapshotId >= 0) {
        replicas.add(member);
        availableSnapshotIds.mergeLong(bucketId, snapshotId, Math::max);
      }
      if (preferred == null && isOwner && log.wasNewestWithin(snapshotId, MAX_SOURCE_LAG_MILLIS)) {
        preferred = member;
      }
    }
    return isRedundant || preferred == null ? replicas : List.of(preferred);
  }
}
