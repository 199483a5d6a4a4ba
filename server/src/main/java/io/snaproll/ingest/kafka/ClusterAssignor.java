package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.jspecify.annotations.Nullable;

/**
 * Assigns every partition once to each snaproll cluster in the consumer group, because a copy of a
 * lake has the original's {@code group.id}.
 *
 * <p>Two consumers are of one cluster if each is a member in the other's log. A copy's log may list
 * the original's processes, but the original's never lists the copy's. A log that lags splits a
 * cluster until the next rebalance, which is safe, because only one reader of a partition commits.
 */
public final class ClusterAssignor implements ConsumerPartitionAssignor, Configurable {
  static final String NAME = "snaproll-v1";

  /** The consumer property whose value is the node's {@link GroupMembership}. */
  static final String MEMBERSHIP_PROPERTY = "snaproll.group.membership";

  /** A consumer's process, and the ingest members in its log. */
  record Identity(long incarnation, Set<Long> memberIncarnations) {
    ByteBuffer encode() {
      ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES * (1 + memberIncarnations.size()));
      buffer.putLong(incarnation);
      memberIncarnations.forEach(buffer::putLong);
      return buffer.flip();
    }

    static Identity decode(Subscription subscription) {
      LongBuffer values = subscription.userData().asLongBuffer();
      long incarnation = values.get();
      Set<Long> memberIncarnations = new HashSet<>();
      while (values.hasRemaining()) {
        memberIncarnations.add(values.get());
      }
      return new Identity(incarnation, memberIncarnations);
    }

    boolean hasMember(Identity other) {
      return memberIncarnations.contains(other.incarnation);
    }
  }

  private @Nullable GroupMembership membership;

  @Override
  public void configure(Map<String, ?> properties) {
    membership = (GroupMembership) properties.get(MEMBERSHIP_PROPERTY);
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteBuffer subscriptionUserData(Set<String> topics) {
    return requireNonNull(membership).advertiseIdentity().encode();
  }

  @Override
  public GroupAssignment assign(Cluster metadata, GroupSubscription group) {
    Map<String, Subscription> subscriptions = group.groupSubscription();
    Map<String, Identity> identities =
        Map.copyOf(Maps.transformValues(subscriptions, Identity::decode));
    MutableGraph<String> peers = GraphBuilder.undirected().allowsSelfLoops(true).build();
    identities.forEach(
        (consumerId, identity) -> {
          peers.addNode(consumerId);
          identities.forEach(
              (otherId, other) -> {
                if (identity.hasMember(other) && other.hasMember(identity)) {
                  peers.putEdge(consumerId, otherId);
                }
              });
        });
    Map<String, Assignment> assignments = new HashMap<>();
    for (String consumerId : peers.nodes()) {
      if (!assignments.containsKey(consumerId)) {
        Set<String> peerIds = Graphs.reachableNodes(peers, consumerId);
        GroupSubscription subgroup =
            new GroupSubscription(Maps.filterKeys(subscriptions, peerIds::contains));
        assignments.putAll(new RangeAssignor().assign(metadata, subgroup).groupAssignment());
      }
    }
    return new GroupAssignment(assignments);
  }
}
