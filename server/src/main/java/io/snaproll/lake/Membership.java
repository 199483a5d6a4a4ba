package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Member.Role;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members, ordered by node id, and the node ids that should hold each key bucket and rollup
 * shard. Placement is a goal, not a permission: every replica is a function of the log, so an extra
 * or a late one is harmless.
 *
 * @param drainedMembers processes that own nothing unless no other member has the role. One that is
 *     removed stays listed until the next drain, so that a pause does not undo its drain.
 * @param homeBucketOwners the bucket owners when the last new node got buckets. A node that returns
 *     gets these buckets back, because its disk may hold terabytes of them.
 * @param replicaCount null until a {@link Command.SetReplicas}
 * @param missingMembers those removed without a drain, newest first, until their node id returns or
 *     is drained
 */
public record Membership(
    List<Member> members,
    List<Member> drainedMembers,
    List<List<String>> bucketOwners,
    List<List<String>> homeBucketOwners,
    List<List<String>> shardOwners,
    @Nullable Integer replicaCount,
    List<Member> missingMembers) {
  private static final int BUCKET_REPLICA_COUNT = 2;
  private static final int MAX_MISSING_COUNT = 256;

  public Membership {
    missingMembers = Objects.requireNonNullElse(missingMembers, List.of());
  }

  static Membership createEmpty(LakeConfig config) {
    return new Membership(
        List.of(),
        List.of(),
        Collections.nCopies(config.bucketCount(), List.of()),
        Collections.nCopies(config.bucketCount(), List.of()),
        Collections.nCopies(config.shardCount(), List.of()),
        null,
        List.of());
  }

  public @Nullable Member findMember(String nodeId) {
    return members.stream().filter(m -> m.nodeId().equals(nodeId)).findFirst().orElse(null);
  }

  public List<Member> listMembers(Role role) {
    return members.stream().filter(member -> member.hasRole(role)).toList();
  }

  public boolean isDrained(Member member) {
    return drainedMembers.contains(member);
  }

  public BitSet getBucketIds(String nodeId) {
    return selectOwned(bucketOwners, nodeId);
  }

  public BitSet getShardIds(String nodeId) {
    return selectOwned(shardOwners, nodeId);
  }

  public int resolveReplicaCount(LakeConfig config) {
    return replicaCount == null ? config.replicaCount() : replicaCount;
  }

  /** Returns whether some node that owns shards, or could, is not assigned all of them. */
  public boolean hasPartitionedShards() {
    return shardOwners.getFirst().size() < listCandidates(Role.SERVE).size();
  }

  Membership withReplicaCount(int newCount, LakeConfig config) {
    return new Membership(
            members,
            drainedMembers,
            bucketOwners,
            homeBucketOwners,
            shardOwners,
            newCount,
            missingMembers)
        .rebalance(members, drainedMembers, config);
  }

  Membership add(Member member, LakeConfig config) {
    List<Member> updated = new ArrayList<>(members);
    updated.removeIf(other -> other.nodeId().equals(member.nodeId()));
    updated.add(member);
    updated.sort(Comparator.comparing(Member::nodeId));
    List<Member> drained =
        drainedMembers.stream()
            .filter(other -> other.equals(member) || !other.nodeId().equals(member.nodeId()))
            .toList();
    return rebalance(List.copyOf(updated), drained, config).setMissing(member, false);
  }

  Membership remove(Member member, LakeConfig config) {
    if (!members.contains(member)) {
      return rebalance(members, drainedMembers, config);
    }
    return rebalance(
            members.stream().filter(other -> !other.equals(member)).toList(),
            drainedMembers,
            config)
        .setMissing(member, !isDrained(member));
  }

  private Membership setMissing(Member member, boolean isMissing) {
    List<Member> missing =
        Stream.concat(
                isMissing ? Stream.of(member) : Stream.empty(),
                missingMembers.stream().filter(other -> !other.nodeId().equals(member.nodeId())))
            .limit(MAX_MISSING_COUNT)
            .toList();
    return new Membership(
        members,
        drainedMembers,
        bucketOwners,
        homeBucketOwners,
        shardOwners,
        replicaCount,
        missing);
  }

  Membership addBucket() {
    List<List<String>> owners = new ArrayList<>(bucketOwners);
    owners.add(List.of());
    owners = assign(owners, listCandidates(Role.MERGE), BUCKET_REPLICA_COUNT);
    List<List<String>> homeOwners = new ArrayList<>(homeBucketOwners);
    homeOwners.add(owners.getLast());
    return new Membership(
        members,
        drainedMembers,
        owners,
        List.copyOf(homeOwners),
        shardOwners,
        replicaCount,
        missingMembers);
  }

  Outcome.@Nullable Refused findDrainRefusal(Member member) {
    if (!members.contains(member) && !missingMembers.contains(member)) {
      return new Outcome.Refused(
          ErrorCode.CONFLICT, "node %s has left or restarted".formatted(member.nodeId()));
    }
    for (Role role : member.roles()) {
      if (listUndrainedMembers(role).equals(List.of(member))) {
        return new Outcome.Refused(
            ErrorCode.CONFLICT,
            "node %s is the last one with the %s role; add another first"
                .formatted(member.nodeId(), role.name().toLowerCase(Locale.ROOT)));
      }
    }
    return null;
  }

  Membership drain(Member member, LakeConfig config) {
    List<Member> drained =
        members.stream().filter(other -> other.equals(member) || isDrained(other)).toList();
    return rebalance(members, drained, config).setMissing(member, false);
  }

  private List<Member> listUndrainedMembers(Role role) {
    return listMembers(role).stream().filter(member -> !isDrained(member)).toList();
  }

  private List<Member> listCandidates(Role role) {
    List<Member> undrained = listUndrainedMembers(role);
    return undrained.isEmpty() ? listMembers(role) : undrained;
  }

  private Membership rebalance(List<Member> updated, List<Member> drained, LakeConfig config) {
    Membership unbalanced =
        new Membership(
            updated,
            drained,
            bucketOwners,
            homeBucketOwners,
            shardOwners,
            replicaCount,
            missingMembers);
    List<Member> mergers = unbalanced.listCandidates(Role.MERGE);
    List<List<String>> newBucketOwners =
        assign(returnHomeBuckets(mergers), mergers, BUCKET_REPLICA_COUNT);
    boolean hasNewOwner =
        !collectNodeIds(homeBucketOwners).containsAll(collectNodeIds(newBucketOwners));
    return new Membership(
        updated,
        drained,
        newBucketOwners,
        hasNewOwner ? newBucketOwners : homeBucketOwners,
        assign(shardOwners, unbalanced.listCandidates(Role.SERVE), resolveReplicaCount(config)),
        replicaCount,
        missingMembers);
  }

  /** Returns the bucket owners, with each returning merger in place of its substitutes. */
  private List<List<String>> returnHomeBuckets(List<Member> mergers) {
    Set<String> returningIds = new HashSet<>(mergers.stream().map(Member::nodeId).toList());
    returningIds.removeAll(collectNodeIds(bucketOwners));
    List<List<String>> result = new ArrayList<>();
    for (int bucketId = 0; bucketId < bucketOwners.size(); bucketId++) {
      List<String> homeIds = homeBucketOwners.get(bucketId);
      List<String> owners = new ArrayList<>(bucketOwners.get(bucketId));
      homeIds.stream().filter(returningIds::contains).forEach(owners::add);
      for (int i = owners.size() - 1; owners.size() > BUCKET_REPLICA_COUNT; i--) {
        if (!homeIds.contains(owners.get(i))) {
          owners.remove(i);
        }
      }
      result.add(owners);
    }
    return result;
  }

  private static Set<String> collectNodeIds(List<List<String>> owners) {
    return owners.stream().flatMap(List::stream).collect(Collectors.toSet());
  }

  /** Returns owners whose loads differ by at most one, moving few replicas from {@code current}. */
  private static List<List<String>> assign(
      List<List<String>> current, List<Member> candidates, int replicaCount) {
    Map<String, Integer> loads = new TreeMap<>();
    candidates.forEach(member -> loads.put(member.nodeId(), 0));
    Comparator<String> byLoad = Comparator.comparing(nodeId -> loads.getOrDefault(nodeId, 0));
    List<List<String>> result = new ArrayList<>();
    for (List<String> owners : current) {
      result.add(new ArrayList<>(owners.stream().filter(loads::containsKey).toList()));
      result.getLast().forEach(nodeId -> loads.merge(nodeId, 1, Integer::sum));
    }
    for (List<String> owners : result) {
      while (owners.size() > replicaCount) {
        String nodeId = Collections.max(owners, byLoad);
        owners.remove(nodeId);
        loads.merge(nodeId, -1, Integer::sum);
      }
      while (owners.size() < Math.min(replicaCount, loads.size())) {
        owners.add(
            loads.keySet().stream().filter(id -> !owners.contains(id)).min(byLoad).orElseThrow());
        loads.merge(owners.getLast(), 1, Integer::sum);
      }
    }
    while (!loads.isEmpty()
        && Collections.max(loads.values()) - Collections.min(loads.values()) > 1) {
      String source = Collections.max(loads.keySet(), byLoad);
      String target = Collections.min(loads.keySet(), byLoad);
      List<String> owners =
          result.stream()
              .filter(ids -> ids.contains(source) && !ids.contains(target))
              .findFirst()
              .orElseThrow();
      owners.set(owners.indexOf(source), target);
      loads.merge(source, -1, Integer::sum);
      loads.merge(target, 1, Integer::sum);
    }
    return result.stream().<List<String>>map(List::copyOf).toList();
  }

  private static BitSet selectOwned(List<List<String>> owners, String nodeId) {
    BitSet ids = new BitSet();
    for (int id = 0; id < owners.size(); id++) {
      ids.set(id, owners.get(id).contains(nodeId));
    }
    return ids;
  }
}
