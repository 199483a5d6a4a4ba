package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Throwables;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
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
  private static final long IDLE_MILLIS = 3_000;

  /** The body of {@code POST /v1/kafka/skips}. */
  private record Skip(
      String table,
      String topic,
      int partition,
      long offset,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int skipCount) {}

  record Topic(String id, int partitionCount) {}

  /** With {@code ofState}, no record is its cause, and opening the partition checks for it. */
  private record Stop(
      long offset, String reason, long retryMillis, boolean ofState, boolean assumesCompaction) {}

  private record StopReport(String error, Skip position) {}

  private final Cluster cluster;
  private final KafkaSettings settings;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final DeleteRetentions deleteRetentions;
  private final @Nullable DeadLetters deadLetters;

  private final Set<TopicPartition> assigned = new HashSet<>();
  private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
  private final Map<TopicPartition, Stop> stops = new HashMap<>();
  private final Map<TopicPartition, StopReport> stopReports = new HashMap<>();
  private final Map<TopicPartition, Long> idleDeadlinesMillis = new HashMap<>();

  /** Each topic as it was when its first current reader was opened. */
  private final Map<String, Topic> topicsByName = new HashMap<>();

  /** Their partitions stay assigned until a poll notices the deletion. */
  private final Set<String> deletedTopics = new HashSet<>();

  /** The next offset that the consumer returns, which may be before a reader's position. */
  private final Map<TopicPartition, Long> fetchOffsets = new HashMap<>();

  /** Caches {@link #loadInitialSnapshots} until the next periodic check. */
  private @Nullable Set<InitialSnapshots.Snapshot> initialSnapshots;

  private final Metric connectionCountMetric;
  private Object connectionCount = 0;
  private boolean schemaCurrent;
  private int checkedSchemaVersion;
  private long nextStateCheckMillis = Long.MIN_VALUE;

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
    deleteRetentions = new DeleteRetentions(admin, cluster.environment(), REQUEST_TIMEOUT);
    this.deadLetters = deadLetters;
    connectionCountMetric =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .collect(MoreCollectors.onlyElement());
  }

  /** Forgets all progress, so that each partition starts again at its cursor. */
  void closeReaders() {
    readers.clear();
    idleDeadlinesMillis.clear();
    fetchOffsets.clear();
    topicsByName.clear();
    consumer.pause(assigned);
  }

  /** Keeps new partitions from being fetched before they are opened. */
  void pauseAssigned(Collection<TopicPartition> partitions) {
    assigned.addAll(partitions);
    consumer.pause(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
  }

  /** Requires that the readers are closed. */
  void removeRevoked(Collection<TopicPartition> partitions) {
    assigned.removeAll(partitions);
  }

  /** Opens new partitions and retries stopped ones. No commit may be in flight. */
  void openReaders() {
    long nowMillis = cluster.environment().monotonicMillis();
    stops.keySet().retainAll(assigned);
    stopReports.keySet().retainAll(stops.keySet());
    stops.forEach(this::reportStop);
    boolean checksStates = nowMillis >= nextStateCheckMillis;
    if (checksStates) {
      nextStateCheckMillis = nowMillis + RETRY_INTERVAL_MILLIS;
      deletedTopics.clear();
      initialSnapshots = null;
    }
    for (TopicPartition partition : assigned) {
      Stop stop = stops.get(partition);
      PartitionReader reader = readers.get(partition);
      if (reader == null) {
        openReader(partition);
      } else if (stop != null
          && nowMillis >= stop.retryMillis
          && consumer.paused().contains(partition)
          && !reader.hasProgress()) {
        stops.put(
            partition,
            new Stop(
                stop.offset,
                stop.reason,
                nowMillis + RETRY_INTERVAL_MILLIS,
                stop.ofState,
                stop.assumesCompaction));
        openReader(partition);
      } else if (stop == null && checksStates) {
        checkState(partition, cluster.lake().schema());
      }
    }
  }

  /** Two topics of a table may have begun at once, each before the other's first commit. */
  private void checkState(TopicPartition partition, Schema schema) {
    advance(
        partition,
        true,
        reader -> {
          reader.updateLostCreates(() -> fetchEndOffsets(partition.topic()));
          reader.updateMissedSnapshot(
              this::loadInitialSnapshots,
              () -> isAtEnd(partition) && fetchEndOffset(partition) <= reader.getPosition().offset);
          reader.checkState(schema);
          stops.computeIfPresent(partition, (_, stop) -> stop.ofState ? null : stop);
        });
  }

  private Set<InitialSnapshots.Snapshot> loadInitialSnapshots() {
    if (initialSnapshots == null) {
      initialSnapshots =
          InitialSnapshots.collectSnapshots(
              cluster.state().findCursorPositions(KafkaPosition.CURSOR_PREFIX).values());
    }
    return initialSnapshots;
  }

  private void openReader(TopicPartition partition) {
    KafkaSettings.Source source = requireNonNull(settings.sourcesByTopic().get(partition.topic()));
    String cursorName =
        KafkaPosition.formatCursorName(source.table(), partition.topic(), partition.partition());
    Topic topic = findTopic(partition.topic());
    if (topic == null) {
      return;
    }
    String stored = cluster.state().findCursorPosition(cursorName);
    KafkaPosition position =
        stored == null
            ? KafkaPosition.createInitial(topic.id, fetchFirstOffset(partition))
            : KafkaPosition.decode(stored);
    DebeziumDecoder debezium =
        new DebeziumDecoder(
            topic.partitionCount,
            settings.countDebeziumTopics(),
            new CrossPartitionOrder(
                source.table(),
                partition.topic(),
                partition.partition(),
                prefix -> cluster.state().findCursorPositions(prefix)),
            () -> deleteRetentions.find(partition.topic(), position),
            timeMillis ->
                deleteRetentions.mayBeCompactedSince(partition.topic(), position, timeMillis));
    readers.put(
        partition,
        new PartitionReader(
            cursorName, source, debezium, this::fetchCurrentSchema, deadLetters, stored, position));
    advance(
        partition,
        reader -> {
          if (!position.topicId.equals(topic.id)) {
            reader.skipOrStop(
                "the topic was recreated: its id is %s, not %s"
                    .formatted(topic.id, position.topicId),
                topic.id,
                fetchFirstOffset(partition));
          }
          if (position.divergentOffset == null) {
            seek(partition, reader.findFetchStart(() -> fetchFirstOffset(partition)));
          } else {
            handleTruncation(partition, reader, position.divergentOffset);
          }
          consumer.resume(Set.of(partition));
        });
    if (!consumer.paused().contains(partition)) {
      checkState(partition, cluster.lake().schema());
    }
  }

  /** Returns null for a deleted topic, which must not keep the others from being polled. */
  private @Nullable Topic findTopic(String name) {
    try {
      return deletedTopics.contains(name)
          ? null
          : topicsByName.computeIfAbsent(name, this::fetchTopic);
    } catch (KafkaException e) {
      if (!(Throwables.getRootCause(e) instanceof UnknownTopicOrPartitionException)) {
        throw e;
      }
      deletedTopics.add(name);
      return null;
    }
  }

  private void seek(TopicPartition partition, OffsetAndMetadata offset) {
    consumer.seek(partition, offset);
    fetchOffsets.put(partition, offset.offset());
  }

  private Schema fetchCurrentSchema() {
    if (!schemaCurrent) {
      CompletableFuture<Boolean> sync = new CompletableFuture<>();
      cluster.log().sync(sync::complete);
      if (!sync.join()) {
        throw RequestException.unavailable(
            "cannot read the current schema, because the lake is unreachable");
      }
      schemaCurrent = true;
    }
    return cluster.lake().schema();
  }

  /** Fetches records for up to {@code timeout}, and hands their rows to {@code output}. */
  void poll(Duration timeout, Consumer<RowBatch> output) {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(timeout);
    } catch (OffsetOutOfRangeException e) {
      e.partitions().forEach(partition -> handleMissingOffset(partition, e));
      return;
    }
    schemaCurrent = false;
    // A new connection may lead to a broker that was restored, so each last record is read again.
    Object previousConnectionCount = connectionCount;
    connectionCount = connectionCountMetric.metricValue();
    boolean reconnected = !connectionCount.equals(previousConnectionCount);
    Schema schema = cluster.lake().schema();
    if (schema.version() != checkedSchemaVersion) {
      checkedSchemaVersion = schema.version();
      Sets.difference(readers.keySet(), consumer.paused())
          .forEach(partition -> checkState(partition, schema));
    }
    Set<TopicPartition> paused = consumer.paused();
    for (TopicPartition partition : readers.keySet()) {
      if (paused.contains(partition)) {
        continue;
      }
      advance(
          partition,
          reader -> {
            if (reconnected && reader.getPosition().lastRecord != null) {
              seek(partition, reader.findFetchStart(() -> fetchFirstOffset(partition)));
            } else {
              readPartition(partition, reader, records, schema, output);
            }
          });
    }
  }

  private void readPartition(
      TopicPartition partition,
      PartitionReader reader,
      ConsumerRecords<byte[], byte[]> polled,
      Schema schema,
      Consumer<RowBatch> output) {
    List<ConsumerRecord<byte[], byte[]>> records = polled.records(partition);
    OffsetAndMetadata next = polled.nextOffsets().get(partition);
    if (next != null) {
      long fetchOffset = requireNonNull(fetchOffsets.put(partition, next.offset()));
      reader.awaitCompactedKey(records, fetchOffset, next.offset());
      Long recheckOffset =
          reader.findRecheckOffset(records, millis -> fetchOffsetByTimestamp(partition, millis));
      if (recheckOffset == null) {
        recheckOffset = reader.startKeyRecovery(() -> fetchFirstOffset(partition));
      }
      if (recheckOffset != null) {
        seek(partition, new OffsetAndMetadata(recheckOffset));
        return;
      }
    }
    Long divergentOffset = reader.findDivergentOffset(records, () -> fetchFirstOffset(partition));
    if (divergentOffset == null
        && (endsBeforePosition(partition, reader) || endsWithoutAwaitedKey(partition, reader))) {
      divergentOffset = fetchFirstOffset(partition);
    }
    if (divergentOffset != null) {
      handleTruncation(partition, reader, divergentOffset);
      return;
    }
    if (next != null) {
      reader.checkDeleteRetention(
          records,
          next.offset(),
          cluster.lake().config().createTimeMillis(),
          cluster.environment().currentTimeMillis());
    }
    reader.readRecords(records, schema, output);
    long nowMillis = cluster.environment().monotonicMillis();
    if (next != null) {
      idleDeadlinesMillis.remove(partition);
      reader.passGap(next.offset(), next.leaderEpoch().orElse(null));
      if (isAtEnd(partition)) {
        reader.recordPartitionEnd(cluster.lake().schema(), output);
      }
    } else if (nowMillis
        >= idleDeadlinesMillis.computeIfAbsent(partition, _ -> nowMillis + IDLE_MILLIS)) {
      idleDeadlinesMillis.remove(partition);
      if (isAtEnd(partition)) {
        reader.recordIdle(schema, output);
      }
    }
  }

  /** A fetch from before the position does not notice that. A new leader's lag may be too low. */
  private boolean endsBeforePosition(TopicPartition partition, PartitionReader reader) {
    long offset = reader.getPosition().offset;
    return fetchOffsets.getOrDefault(partition, offset) < offset
        && isAtEnd(partition)
        && fetchEndOffset(partition) < offset;
  }

  /** Compaction removes a record only for a later one of its key, which a restored log lacks. */
  private boolean endsWithoutAwaitedKey(TopicPartition partition, PartitionReader reader) {
    KafkaPosition position = reader.getPosition();
    return position.awaitedKeyHash != null
        && isAtEnd(partition)
        && fetchEndOffset(partition) <= position.offset;
  }

  private boolean isAtEnd(TopicPartition partition) {
    return consumer.currentLag(partition).orElse(-1) == 0;
  }

  private void handleMissingOffset(TopicPartition partition, OffsetOutOfRangeException failure) {
    long offset = requireNonNull(failure.offsetOutOfRangePartitions().get(partition));
    long firstOffset = fetchFirstOffset(partition);
    checkTopics();
    // Drops the leader epoch, whose validation would fail every poll, even while paused.
    seek(partition, new OffsetAndMetadata(firstOffset));
    advance(
        partition,
        reader -> {
          if (failure instanceof LogTruncationException truncation) {
            OffsetAndMetadata divergent = truncation.divergentOffsets().get(partition);
            handleTruncation(
                partition, reader, divergent == null ? firstOffset : divergent.offset());
          } else if (offset >= firstOffset) {
            handleTruncation(partition, reader, firstOffset);
          } else if (reader.getPosition().offset < firstOffset) {
            reader.passGap(offset, null);
            reader.skipOrStop(
                "the broker has deleted offsets %d to %d"
                    .formatted(reader.getPosition().offset, firstOffset - 1),
                reader.getPosition().topicId,
                firstOffset);
          }
        });
  }

  /** Marks the cursor, so that the partition stays stopped when it grows past the offset again. */
  private void handleTruncation(
      TopicPartition partition, PartitionReader reader, long divergentOffset) {
    KafkaPosition position = reader.getPosition();
    position.divergentOffset = divergentOffset;
    reader.skipOrStop(
        "the partition was truncated below offset %d, and may have other records from offset %d on"
            .formatted(position.offset, divergentOffset),
        position.topicId,
        divergentOffset);
    seek(partition, new OffsetAndMetadata(divergentOffset));
  }

  private void advance(TopicPartition partition, Consumer<PartitionReader> step) {
    advance(partition, false, step);
  }

  /** Runs {@code step}, and records whether it has stopped the partition or passed its stop. */
  private void advance(TopicPartition partition, boolean ofState, Consumer<PartitionReader> step) {
    PartitionReader reader = readers.get(partition);
    if (reader == null) {
      return;
    }
    Stop previous = stops.get(partition);
    KafkaPosition position = reader.getPosition();
    boolean skipRequested = position.skipRequested;
    long assumptionCount = deleteRetentions.getAssumptionCount();
    try {
      step.accept(reader);
      if (previous != null
          && (previous.offset != position.offset || skipRequested != position.skipRequested)) {
        stops.remove(partition);
      }
    } catch (PartitionStoppedException e) {
      consumer.pause(Set.of(partition));
      String reason = String.valueOf(e.getMessage());
      stops.put(
          partition,
          new Stop(
              position.offset,
              reason,
              cluster.environment().monotonicMillis() + RETRY_INTERVAL_MILLIS,
              ofState,
              deleteRetentions.getAssumptionCount() > assumptionCount));
      position.recordStop(reason);
    }
  }

  /** Logs a new stop once the committed cursor has it, because a skip is refused until then. */
  private void reportStop(TopicPartition partition, Stop stop) {
    PartitionReader reader = readers.get(partition);
    if (reader == null || !reader.getPosition().hasStopReason(stop.reason)) {
      return;
    }
    KafkaPosition position = reader.getPosition();
    String table = requireNonNull(settings.sourcesByTopic().get(partition.topic())).table();
    StopReport report =
        new StopReport(
            stop.assumesCompaction
                ? stop.reason
                    + ". The topic counts as compacted because the Kafka user lacks"
                    + " DescribeConfigs on it; grant that first, which may end the stop"
                : stop.reason,
            new Skip(
                table,
                partition.topic(),
                partition.partition(),
                position.offset,
                position.getSkipCount()));
    if (!report.equals(stopReports.get(partition)) && !reader.hasProgress()) {
      stopReports.put(partition, report);
      LOG.atError()
          .addKeyValue("error", report.error)
          .addKeyValue("position", Json.MAPPER.writeValueAsString(report.position))
          .log(
              "Stopped a Kafka partition; remove the cause, or POST its position to"
                  + " /v1/kafka/skips");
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
      checkTopics();
    }
    return updates;
  }

  /** The consumer would continue in a recreated topic at the offsets of the old one. */
  private void checkTopics() {
    topicsByName.forEach(
        (name, topic) -> {
          if (!fetchTopic(name).equals(topic)) {
            throw new KafkaException("topic " + name + " was recreated or has new partitions");
          }
        });
  }

  void updateStatistics(KafkaStatistics statistics) {
    statistics.assignedPartitionCount.set(assigned.size());
    statistics.stoppedPartitionCount.set(Sets.intersection(stopReports.keySet(), assigned).size());
    statistics.lagOffsetCount.set(
        readers.keySet().stream()
            .filter(partition -> !stops.containsKey(partition))
            .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
            .sum());
  }

  Topic fetchTopic(String topic) {
    DescribeTopicsOptions options =
        new DescribeTopicsOptions().timeoutMs((int) REQUEST_TIMEOUT.toMillis());
    try {
      Map<String, TopicDescription> topics =
          Futures.getUnchecked(admin.describeTopics(Set.of(topic), options).allTopicNames());
      TopicDescription description = requireNonNull(requireNonNull(topics).get(topic));
      return new Topic(description.topicId().toString(), description.partitions().size());
    } catch (UncheckedExecutionException e) {
      throw new KafkaException("cannot describe topic " + topic + ": " + e.getCause(), e);
    }
  }

  /** Returns Long.MAX_VALUE if no offset has {@code timestampMillis} or a later timestamp. */
  private long fetchOffsetByTimestamp(TopicPartition partition, long timestampMillis) {
    OffsetAndTimestamp first =
        consumer
            .offsetsForTimes(Map.of(partition, timestampMillis), REQUEST_TIMEOUT)
            .get(partition);
    return first == null ? Long.MAX_VALUE : first.offset();
  }

  /** Returns the end offset of each of the topic's partitions, by the name of its cursor. */
  private Map<String, Long> fetchEndOffsets(String topic) {
    String table = requireNonNull(settings.sourcesByTopic().get(topic)).table();
    List<TopicPartition> partitions =
        IntStream.range(0, fetchTopic(topic).partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    return consumer.endOffsets(partitions, REQUEST_TIMEOUT).entrySet().stream()
        .collect(
            Collectors.toMap(
                end -> KafkaPosition.formatCursorName(table, topic, end.getKey().partition()),
                Map.Entry::getValue));
  }

  private long fetchEndOffset(TopicPartition partition) {
    return requireNonNull(consumer.endOffsets(Set.of(partition), REQUEST_TIMEOUT).get(partition));
  }

  private long fetchFirstOffset(TopicPartition partition) {
    return requireNonNull(
        consumer.beginningOffsets(Set.of(partition), REQUEST_TIMEOUT).get(partition));
  }
}
