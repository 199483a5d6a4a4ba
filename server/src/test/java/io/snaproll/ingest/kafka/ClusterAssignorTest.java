package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupSubscription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.junit.jupiter.api.Test;

class ClusterAssignorTest {
  @Test
  void copyThatStillListsTheOriginalsMembersTakesNoneOfTheirPartitions() {
    List<PartitionInfo> partitions =
        IntStream.range(0, 6)
            .mapToObj(index -> new PartitionInfo("orders", index, null, new Node[0], new Node[0]))
            .toList();
    Cluster metadata = new Cluster("kafka", List.of(), partitions, Set.of(), Set.of());
    GroupSubscription group =
        new GroupSubscription(
            Map.of(
                "first", createSubscription(1, Set.of(1L, 2L)),
                "second", createSubscription(2, Set.of(1L, 2L)),
                "copy", createSubscription(3, Set.of(1L, 2L, 3L)),
                "read-only", createSubscription(4, Set.of(1L, 2L))));

    Map<String, Assignment> assignments =
        new ClusterAssignor().assign(metadata, group).groupAssignment();

    assertThat(Maps.transformValues(assignments, assignment -> assignment.partitions().size()))
        .isEqualTo(Map.of("first", 3, "second", 3, "copy", 6, "read-only", 6));
  }

  private static Subscription createSubscription(long incarnation, Set<Long> memberIncarnations) {
    return new Subscription(
        List.of("orders"), new ClusterAssignor.Identity(incarnation, memberIncarnations).encode());
  }
}
