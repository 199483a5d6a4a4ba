package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Which members one node talks to, as a function of the log. The core is the leader and every
 * member that ingests or merges; only it takes part in a commit. The readers of each region form a
 * tree in the order of their node ids, whose root subscribes to the core. A relay always has a
 * lower node id than its subscribers, so readers that disagree about the members form no cycle.
 * Immutable.
 */
final class Topology {
  /** The first reader of a region, and the second one as its standby. */
  static final int ROOT_CANDIDATE_COUNT = 2;

  /** Two levels of relays feed 73 readers, and three feed 585. */
  private static final int FAN_OUT = 8;

  private final Member self;
  private final Membership membership;
  private final @Nullable Member leader;
  private final List<Member> core;
  private final List<Member> mesh;
  private final List<Member> relayCandidates;
  private final Set<Long> relayIncarnations = new HashSet<>();
  private final boolean hasPartitionedShards;

  Topology(Member self, Membership membership, @Nullable Member leader) {
    this.self = self;
    this.membership = membership;
    this.leader = leader;
    hasPartitionedShards = membership.hasPartitionedShards();
    Set<Member> members = new LinkedHashSet<>();
    if (leader != null) {
      members.add(leader);
    }
    members.addAll(membership.members());
    core = members.stream().filter(this::isCore).toList();
    mesh = members.stream().filter(this::isInMesh).toList();
    relayCandidates = isCore(self) ? List.of() : findRelayCandidates();
    Map<String, List<Member>> readersByRegion =
        membership.members().stream()
            .filter(member -> !isCore(member))
            .collect(Collectors.groupingBy(Member::region));
    for (List<Member> readers : readersByRegion.values()) {
      readers
          .subList(0, Math.ceilDiv(readers.size() - 1, FAN_OUT))
          .forEach(relay -> relayIncarnations.add(relay.incarnation()));
    }
  }

  /** Returns whether {@code member} is a reader that feeds others while nothing fails. */
  boolean isRelay(Member member) {
    return relayIncarnations.contains(member.incarnation());
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent(Membership currentMembership, @Nullable Member currentLeader) {
    return membership == currentMembership && Objects.equals(leader, currentLeader);
  }

  boolean hasPartitionedShards() {
    return hasPartitionedShards;
  }

  boolean isCore(Member member) {
    return !member.isReader() || member.equals(leader);
  }

  /** Returns whether this node and {@code member} always exchange heartbeats directly. */
  boolean isInMesh(Member member) {
    return (isCore(self) && isCore(member))
        || (hasPartitionedShards
            && self.hasRole(Member.Role.SERVE)
            && member.hasRole(Member.Role.SERVE));
  }

  /** Returns the core, with the leader first. */
  List<Member> listCore() {
    return core;
  }

  List<Member> listMembers() {
    return membership.members();
  }

  List<Member> listMesh() {
    return mesh;
  }

  /** Returns this node's ancestors from its parent up, each followed by its standby. */
  List<Member> listRelayCandidates() {
    return relayCandidates;
  }

  /** Returns the readers of all regions that are in contact with the core while nothing fails. */
  List<Member> listRootCandidates() {
    Map<String, Integer> countsByRegion = new HashMap<>();
    List<Member> roots = new ArrayList<>();
    for (Member member : membership.members()) {
      if (!isCore(member)
          && countsByRegion.merge(member.region(), 1, Integer::sum) <= ROOT_CANDIDATE_COUNT) {
        roots.add(member);
      }
    }
    return roots;
  }

  private List<Member> findRelayCandidates() {
    List<Member> predecessors = membership.members().stream().filter(this::mayRelay).toList();
    Set<Member> candidates = new LinkedHashSet<>();
    for (int index = predecessors.size(); index > 0; ) {
      index = (index - 1) / FAN_OUT;
      candidates.addAll(predecessors.subList(index, Math.min(index + 2, predecessors.size())));
    }
    return List.copyOf(candidates);
  }

  /** Returns whether {@code member} is a reader to which this node may subscribe. */
  boolean mayRelay(Member member) {
    return !isCore(member)
        && member.region().equals(self.region())
        && member.nodeId().compareTo(self.nodeId()) < 0;
  }
}
