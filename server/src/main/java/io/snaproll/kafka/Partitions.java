package io.snaproll.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions that the consumer group has assigned to this node. One is fetched only while it
 * has a reader, which starts at the lake's cursor, and is not stopped. A stopped one is opened
 * again every few seconds, so it continues once its cause is gone. The consumer's thread owns it.
 */
final class Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final long RETRY_INTERVAL_MILLIS = 3_000;

  /** The body of {@code POST /v1/kafka/skips}. */
  private record Skip(String table, String topic, int partition, long offset) {}

  private record Stop(KafkaPosition position, String reason, long retryMillis) {}

  private final Cluster cluster;
  private final KafkaSettings settings;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final @Nullable DeadLetters deadLetters;
  private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
  private final Map<TopicPartition, Stop> stops = new HashMap<>();

  /** The id that each topic had when its first current reader was opened. */
  private final Map<String, String> topicIds = new HashMap<>();

  Partitions(
      Cluster cluster,
      KafkaSettings settings,
      KafkaConsumer<byte[], byte[]> consumer,
      Admin admin,
      @Nullable DeadLetters deadLetters) {
    this.cluster = cluster;
    this.settings = settings;
    this.consumer = consumer;
    this.admin = admin;
    this.deadLetters = deadLetters;
  }

  /** Forgets all progress, so that each partition starts again at its cursor. */
  void closeReaders() {
    readers.clear();
    topicIds.clear();
    consumer.pause(consumer.assignment());
  }

  /** Keeps new partitions from being fetched before they are opened. */
  void pauseAssigned(Collection<TopicPartition> partitions) {
    consumer.pause(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
  }

  /** Opens new partitions and retries stopped ones. No commit may be in flight. */
  void openReaders() {
    long nowMillis = cluster.environment().monotonicMillis();
    stops.keySet().retainAll(consumer.assignment());
    for (TopicPartition partition : consumer.assignment()) {
      Stop stop = stops.get(partition);
      PartitionReader reader = readers.get(partition);
      if (reader == null) {
        openReader(partition);
      } else if (stop != null && !reader.hasProgress() && nowMillis >= stop.retryMillis) {
        stops.put(
            partition, new Stop(stop.position, stop.reason, nowMillis + RETRY_INTERVAL_MILLIS));
        openReader(partition);
      }
    }
  }

  private void openReader(TopicPartition partition) {
    KafkaSettings.Source source = requireNonNull(settings.sourcesByTopic().get(partition.topic()));
    String cursorName =
        KafkaPosition.formatCursorName(source.table(), partition.topic(), partition.partition());
    String topicId = topicIds.computeIfAbsent(partition.topic(), this::fetchTopicId);
    String stored = cluster.state().findCursorPosition(cursorName);
    KafkaPosition committed = stored == null ? null : KafkaPosition.decode(stored);
    KafkaPosition start =
        committed != null
            ? committed
            : new KafkaPosition(
                topicId, fetchFirstOffset(partition), SourceVersions.INITIAL, false);
    PartitionReader reader = new PartitionReader(cursorName, source, deadLetters, committed, start);
    readers.put(partition, reader);
    advance(
        partition,
        _ -> {
          if (!start.topicId().equals(topicId)) {
            reader.skipOrStop(
                "the topic was recreated: its id is %s, not %s".formatted(topicId, start.topicId()),
                topicId,
                fetchFirstOffset(partition));
          }
          consumer.seek(partition, reader.getPosition().offset());
          consumer.resume(Set.of(partition));
        });
  }

  /** Fetches records for up to {@code timeout}, and hands their rows to {@code output}. */
  void poll(Duration timeout, Consumer<RowBatch> output) {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(timeout);
    } catch (OffsetOutOfRangeException e) {
      e.offsetOutOfRangePartitions().forEach(this::handleMissingOffset);
      return;
    }
    for (TopicPartition partition : records.partitions()) {
      advance(
          partition,
          reader ->
              reader.readRecords(records.records(partition), cluster.lake().schema(), output));
    }
    Set<TopicPartition> paused = consumer.paused();
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              if (!paused.contains(partition)) {
                advance(partition, reader -> reader.passGap(next.offset()));
              }
            });
  }

  private void handleMissingOffset(TopicPartition partition, long offset) {
    long firstOffset = fetchFirstOffset(partition);
    checkTopicIds();
    advance(
        partition,
        reader -> {
          reader.passGap(offset);
          reader.skipOrStop(
              offset < firstOffset
                  ? "the broker has deleted offsets %d to %d".formatted(offset, firstOffset - 1)
                  : "the partition no longer reaches offset " + offset,
              reader.getPosition().topicId(),
              firstOffset);
          consumer.seek(partition, firstOffset);
        });
  }

  /** Runs {@code step}, and records whether it has stopped the partition or passed its stop. */
  private void advance(TopicPartition partition, Consumer<PartitionReader> step) {
    PartitionReader reader = readers.get(partition);
    if (reader == null) {
      return;
    }
    Stop previous = stops.get(partition);
    try {
      step.accept(reader);
      if (previous != null && !previous.position.equals(reader.getPosition())) {
        stops.remove(partition);
      }
    } catch (PartitionStoppedException e) {
      consumer.pause(Set.of(partition));
      KafkaPosition position = reader.getPosition();
      String reason = String.valueOf(e.getMessage());
      stops.put(
          partition,
          new Stop(
              position, reason, cluster.environment().monotonicMillis() + RETRY_INTERVAL_MILLIS));
      if (previous == null
          || !previous.position.equals(position)
          || !previous.reason.equals(reason)) {
        String table = requireNonNull(settings.sourcesByTopic().get(partition.topic())).table();
        Skip skip = new Skip(table, partition.topic(), partition.partition(), position.offset());
        LOG.atError()
            .addKeyValue("error", reason)
            .addKeyValue("position", Json.MAPPER.writeValueAsString(skip))
            .log(
                "Stopped a Kafka partition; remove the cause, or POST its position to"
                    + " /v1/kafka/skips");
      }
    }
  }

  /** Returns the updates that belong to the rows since the last call. */
  List<CursorUpdate> takeUpdates() {
    List<CursorUpdate> updates = new ArrayList<>();
    for (PartitionReader reader : readers.values()) {
      if (reader.hasProgress()) {
        updates.add(reader.takeUpdate());
      }
    }
    if (!updates.isEmpty()) {
      checkTopicIds();
    }
    return updates;
  }

  /** The consumer would continue in a recreated topic at the offsets of the old one. */
  private void checkTopicIds() {
    topicIds.forEach(
        (topic, topicId) -> {
          if (!fetchTopicId(topic).equals(topicId)) {
            throw new KafkaException("topic " + topic + " was recreated");
          }
        });
  }

  void updateStatistics(KafkaStatistics statistics) {
    statistics.assignedPartitionCount.set(consumer.assignment().size());
    statistics.stoppedPartitionCount.set(stops.size());
    statistics.lagOffsetCount.set(
        readers.keySet().stream()
            .filter(partition -> !stops.containsKey(partition))
            .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
            .sum());
  }

  String fetchTopicId(String topic) {
    DescribeTopicsOptions options =
        new DescribeTopicsOptions().timeoutMs((int) REQUEST_TIMEOUT.toMillis());
    try {
      Map<String, TopicDescription> topics =
          Futures.getUnchecked(admin.describeTopics(Set.of(topic), options).allTopicNames());
      return requireNonNull(requireNonNull(topics).get(topic)).topicId().toString();
    } catch (UncheckedExecutionException e) {
      throw new KafkaException("cannot describe topic " + topic + ": " + e.getCause(), e);
    }
  }

  private long fetchFirstOffset(TopicPartition partition) {
    return requireNonNull(
        consumer.beginningOffsets(Set.of(partition), REQUEST_TIMEOUT).get(partition));
  }
}
