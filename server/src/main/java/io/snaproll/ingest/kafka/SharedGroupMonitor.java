package io.snaproll.ingest.kafka;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.common.KafkaException;

/**
 * Reports consumers outside the cluster that hold its partitions, which is possible if one has
 * {@code group.protocol=consumer}, so that the broker replaces the {@link ClusterAssignor}. The
 * consumer's thread calls it.
 */
final class SharedGroupMonitor {
  private static final long CHECK_INTERVAL_MILLIS = 3_000;

  /** Leaves a node that has just joined the group time to announce its id. */
  private static final int MIN_CHECK_COUNT = 3;

  private static final int MAX_CONSUMER_ID_COUNT = 10_000;

  record AnnounceConsumer(String consumerId) implements Message {}

  private final Cluster cluster;
  private final GroupMembership membership;
  private final Admin admin;
  private final Cache<String, Boolean> ownConsumerIds =
      CacheBuilder.newBuilder().maximumSize(MAX_CONSUMER_ID_COUNT).build();

  /** Counts the consecutive checks that found each foreign consumer. */
  private final Multiset<String> checkCounts = HashMultiset.create();

  private Future<Map<String, ConsumerGroupDescription>> descriptions =
      CompletableFuture.completedFuture(Map.of());
  private long nextCheckMillis = Long.MIN_VALUE;

  SharedGroupMonitor(Cluster cluster, GroupMembership membership, Admin admin) {
    this.cluster = cluster;
    this.membership = membership;
    this.admin = admin;
    cluster
        .transport()
        .register(
            AnnounceConsumer.class,
            Runnable::run,
            (_, announcement) -> ownConsumerIds.put(announcement.consumerId(), true));
  }

  /** Does not block: it evaluates the description that the previous check requested. */
  void checkIfDue(ConsumerGroupMetadata group, Consumer<KafkaException> onFailure) {
    long nowMillis = cluster.environment().monotonicMillis();
    if (nowMillis < nextCheckMillis) {
      return;
    }
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    ownConsumerIds.put(group.memberId(), true);
    membership
        .listIngestMembers()
        .forEach(
            member -> cluster.transport().send(member, new AnnounceConsumer(group.memberId())));
    if (descriptions.state() == Future.State.SUCCESS) {
      List<String> foreignConsumers = listForeignConsumers();
      checkCounts.retainAll(foreignConsumers);
      checkCounts.addAll(foreignConsumers);
      if (checkCounts.entrySet().stream().anyMatch(entry -> entry.getCount() >= MIN_CHECK_COUNT)) {
        onFailure.accept(
            new KafkaException(
                ("consumers outside this cluster hold partitions of group %s, so totals lack their"
                        + " records: %s; give each lake and each copy its own group.id")
                    .formatted(group.groupId(), foreignConsumers)));
      }
    }
    if (descriptions.isDone()) {
      descriptions = admin.describeConsumerGroups(Set.of(group.groupId())).all();
    }
  }

  private List<String> listForeignConsumers() {
    return descriptions.resultNow().values().stream()
        .filter(group -> !group.partitionAssignor().equals(ClusterAssignor.NAME))
        .flatMap(group -> group.members().stream())
        .filter(member -> !member.assignment().topicPartitions().isEmpty())
        .filter(member -> ownConsumerIds.getIfPresent(member.consumerId()) == null)
        .map(member -> member.consumerId() + " at " + member.host())
        .toList();
  }
}
