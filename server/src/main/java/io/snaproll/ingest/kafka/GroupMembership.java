package io.snaproll.ingest.kafka;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What this node tells the {@link ClusterAssignor}. The consumer's thread owns it. */
final class GroupMembership {
  private final Cluster cluster;

  /** Null until the consumer joins its group. */
  private @Nullable Set<Long> advertisedIncarnations;

  GroupMembership(Cluster cluster) {
    this.cluster = cluster;
  }

  ClusterAssignor.Identity advertiseIdentity() {
    advertisedIncarnations = collectIncarnations();
    return new ClusterAssignor.Identity(cluster.self().incarnation(), advertisedIncarnations);
  }

  /** Returns whether the assignor may have taken a member of this cluster for one of another. */
  boolean requiresRebalance() {
    return advertisedIncarnations != null
        && !advertisedIncarnations.containsAll(collectIncarnations());
  }

  List<Member> listIngestMembers() {
    return cluster.state().getMembership().members().stream()
        .filter(member -> member.hasRole(Member.Role.INGEST))
        .toList();
  }

  private Set<Long> collectIncarnations() {
    return listIngestMembers().stream().map(Member::incarnation).collect(Collectors.toSet());
  }
}
