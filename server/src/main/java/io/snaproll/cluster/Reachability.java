package io.snaproll.cluster;

import io.snaproll.lake.Member;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the members of the core that this node reaches with those that its peers reach, which
 * tells a failed link from a failed node. Everything here is a hint. Any thread may call.
 */
final class Reachability {
  /**
   * What the sender of a heartbeat can reach, by incarnation.
   *
   * @param failedLeader the leader, if the sender finds that it cannot lead
   * @param unreachable the members of the core with which the sender has no contact
   * @param bridged those of the recipient's unreachable members with which the sender has contact
   */
  record Connectivity(@Nullable Long failedLeader, List<Long> unreachable, List<Long> bridged) {}

  private final Member self;
  private final Supplier<Topology> topology;
  private final LongFunction<@Nullable Connectivity> connectivityByIncarnation;

  /**
   * {@code connectivityByIncarnation} returns null for a process with which there is no contact.
   */
  Reachability(
      Member self,
      Supplier<Topology> topology,
      LongFunction<@Nullable Connectivity> connectivityByIncarnation) {
    this.self = self;
    this.topology = topology;
    this.connectivityByIncarnation = connectivityByIncarnation;
  }

  /** Returns whether the peer {@code member} finds that {@code leader} cannot lead. */
  boolean reportsFailedLeader(Member member, Member leader) {
    return hasReported(member, links -> Objects.equals(links.failedLeader(), leader.incarnation()));
  }

  /** Returns whether {@code member} of the core has contact with a peer, but not with this node. */
  boolean isBridged(Member member) {
    return topology.get().isCore(member)
        && isUnreachable(member)
        && findPeer(links -> links.bridged().contains(member.incarnation())) != null;
  }

  /** Returns whether {@code member} reaches every member that this node does. */
  boolean isAsWellConnected(Member member) {
    return hasReported(member, links -> listUnreachable().containsAll(links.unreachable()));
  }

  boolean isBetterConnected(Member member) {
    return isAsWellConnected(member) && hasReported(member, links -> !links.bridged().isEmpty());
  }

  /** Returns a member in contact with this node that has not lost the leader. */
  @Nullable Member findRelayToLeader() {
    return findPeer(links -> links.failedLeader() == null);
  }

  List<Long> listUnreachable() {
    return topology.get().listCore().stream()
        .filter(this::isUnreachable)
        .map(Member::incarnation)
        .toList();
  }

  /** Returns those of a peer's unreachable members with which this node has contact. */
  List<Long> listBridged(Connectivity peer) {
    return peer.unreachable().stream()
        .filter(incarnation -> connectivityByIncarnation.apply(incarnation) != null)
        .toList();
  }

  private boolean isUnreachable(Member member) {
    return member.incarnation() != self.incarnation() && !hasReported(member, _ -> true);
  }

  private @Nullable Member findPeer(Predicate<Connectivity> condition) {
    Topology current = topology.get();
    return Stream.concat(current.listCore().stream(), current.listMembers().stream())
        .filter(member -> hasReported(member, condition))
        .findFirst()
        .orElse(null);
  }

  private boolean hasReported(Member member, Predicate<Connectivity> condition) {
    Connectivity connectivity = connectivityByIncarnation.apply(member.incarnation());
    return connectivity != null && condition.test(connectivity);
  }
}
