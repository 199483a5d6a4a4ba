package io.snaproll.ingest.kafka;

import io.snaproll.cluster.Message;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What the cluster's Kafka consumers have announced lately. The consuming thread itself announces,
 * so a node that is dead, paused or stuck soon counts as consuming nothing. Thread-safe.
 */
public final class KafkaConsumers {
  private static final long ANNOUNCEMENT_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_ANNOUNCED_STOP_COUNT = 100;

  /** The position of a stopped partition, and the body of {@code POST /v1/kafka/skips}. */
  public record StopPosition(
      String table, String topic, int partition, long offset, int skipCount) {}

  /** A stop, and the node whose log has its error. */
  public record StoppedPartition(String nodeId, StopPosition position) {}

  /** A topic and the table that it feeds. */
  record Mapping(String topic, String table) {}

  record KafkaAnnouncement(Set<Mapping> mappings, List<StopPosition> stops) implements Message {}

  private record Receipt(Member sender, KafkaAnnouncement announcement, long timeMillis) {}

  private final Transport transport;
  private final Member self;
  private final Supplier<Membership> membership;
  private final LongSupplier monotonicMillis;
  private final Map<String, Receipt> receiptsByNodeId = new ConcurrentHashMap<>();

  public KafkaConsumers(
      Transport transport,
      Member self,
      Supplier<Membership> membership,
      LongSupplier monotonicMillis) {
    this.transport = transport;
    this.self = self;
    this.membership = membership;
    this.monotonicMillis = monotonicMillis;
    transport.register(KafkaAnnouncement.class, Runnable::run, this::recordAnnouncement);
  }

  /** Members without the ingest role need only the stops, for their status. */
  void announce(Set<Mapping> mappings, List<StopPosition> stops) {
    KafkaAnnouncement announcement =
        new KafkaAnnouncement(mappings, stops.stream().limit(MAX_ANNOUNCED_STOP_COUNT).toList());
    recordAnnouncement(self, announcement);
    for (Member member : membership.get().members()) {
      if (!member.equals(self) && (member.hasRole(Member.Role.INGEST) || !stops.isEmpty())) {
        transport.send(member, announcement);
      }
    }
  }

  boolean ownsPartition(Mapping mapping, int partition) {
    Membership current = membership.get();
    return new PartitionAssignment(
            current.listMembers(Member.Role.INGEST), current.drainedMembers())
        .findOwner(
            mapping.topic(),
            partition,
            member ->
                findAnnouncement(member).filter(a -> a.mappings.contains(mapping)).isPresent())
        .equals(Optional.of(self));
  }

  /** Returns up to {@link #MAX_ANNOUNCED_STOP_COUNT} stops of each member. */
  public List<StoppedPartition> listStoppedPartitions() {
    return membership.get().members().stream()
        .flatMap(
            member ->
                findAnnouncement(member).stream()
                    .flatMap(announcement -> announcement.stops.stream())
                    .map(position -> new StoppedPartition(member.nodeId(), position)))
        .toList();
  }

  private void recordAnnouncement(Member sender, KafkaAnnouncement announcement) {
    receiptsByNodeId.put(
        sender.nodeId(), new Receipt(sender, announcement, monotonicMillis.getAsLong()));
  }

  private Optional<KafkaAnnouncement> findAnnouncement(Member member) {
    return Optional.ofNullable(receiptsByNodeId.get(member.nodeId()))
        .filter(receipt -> receipt.sender.equals(member))
        .filter(
            receipt ->
                monotonicMillis.getAsLong() - receipt.timeMillis < ANNOUNCEMENT_TIMEOUT_MILLIS)
        .map(Receipt::announcement);
  }
}
