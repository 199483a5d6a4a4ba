package io.snaproll.ingest.kafka;

import static io.snaproll.ingest.kafka.Topics.REQUEST_TIMEOUT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Sets;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.KafkaConsumers.StopPosition;
import io.snaproll.ingest.kafka.Topics.Topic;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions that are assigned to this node. One is fetched only while it has a reader, which
 * starts at the lake's cursor, and is not stopped. A stopped one is opened again every few seconds,
 * so it continues once its cause is gone. The consumer's thread owns it.
 */
final class Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final long RETRY_INTERVAL_MILLIS = 3_000;
  private static final long IDLE_MILLIS = 3_000;

  /** With {@code ofState}, no record is its cause, and opening the partition checks for it. */
  private record Stop(
      long offset, String reason, long retryMillis, boolean ofState, boolean assumesCompaction) {}

  private record StopReport(String error, StopPosition position) {}

  private final Cluster cluster;
  private final KafkaSettings settings;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Topics topics;
  private final DeleteRetentions deleteRetentions;
  private final @Nullable DeadLetters deadLetters;

  private Set<TopicPartition> assigned = Set.of();
  private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
  private final Map<TopicPartition, Stop> stops = new HashMap<>();
  private final Map<TopicPartition, StopReport> stopReports = new HashMap<>();
  private final Map<TopicPartition, Long> idleDeadlinesMillis = new HashMap<>();

  private Map<String, Topic> topicsByName = Map.of();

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
      Topics topics,
      @Nullable DeadLetters deadLetters) {
    this.cluster = cluster;
    this.settings = settings;
    this.consumer = consumer;
    this.topics = topics;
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
    consumer.pause(assigned);
  }

  boolean hasAssignment(Set<TopicPartition> partitions, Map<String, Topic> topicsByName) {
    return assigned.equals(partitions) && this.topicsByName.equals(topicsByName);
  }

  /** Requires that the readers are closed. No partition is fetched before it is opened. */
  void assign(Set<TopicPartition> partitions, Map<String, Topic> topicsByName) {
    assigned = partitions;
    this.topicsByName = topicsByName;
    stops.keySet().retainAll(assigned);
    stopReports.keySet().retainAll(assigned);
    consumer.assign(assigned);
    consumer.pause(assigned);
    assigned.forEach(partition -> consumer.seek(partition, 0));
  }

  List<StopPosition> listStopPositions() {
    return stopReports.values().stream()
        .map(StopReport::position)
        .sorted(Comparator.comparing(StopPosition::topic).thenComparingInt(StopPosition::partition))
        .toList();
  }

  /** Opens new partitions and retries stopped ones. No commit may be in flight. */
  void openReaders() {
    long nowMillis = cluster.environment().monotonicMillis();
    stopReports.keySet().retainAll(stops.keySet());
    stops.forEach(this::reportStop);
    boolean checksStates = nowMillis >= nextStateCheckMillis;
    if (checksStates) {
      nextStateCheckMillis = nowMillis + RETRY_INTERVAL_MILLIS;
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
    Topic topic = requireNonNull(topicsByName.get(partition.topic()));
    String stored = cluster.state().findCursorPosition(cursorName);
    KafkaPosition position =
        stored == null
            ? KafkaPosition.createInitial(topic.id(), fetchFirstOffset(partition))
            : KafkaPosition.decode(stored);
    DebeziumDecoder debezium =
        new DebeziumDecoder(
            topic.partitionCount(),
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
          if (!position.topicId.equals(topic.id())) {
            reader.skipOrStop(
                "the topic was recreated: its id is %s, not %s"
                    .formatted(topic.id(), position.topicId),
                topic.id(),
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
            KafkaPosition position = reader.getPosition();
            if (reconnected && (position.lastRecord != null || position.startOffset != null)) {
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
      fetchOffsets.put(partition, next.offset());
    }
    if ((next != null
            && !reader.verifyFetch(records, next.offset(), () -> fetchFirstOffset(partition)))
        || endsBeforePosition(partition, reader)) {
      handleTruncation(partition, reader, fetchFirstOffset(partition));
      return;
    }
    Long recoveryOffset =
        next == null ? null : reader.startKeyRecovery(() -> fetchFirstOffset(partition));
    if (recoveryOffset != null) {
      seek(partition, new OffsetAndMetadata(recoveryOffset));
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

  private boolean isAtEnd(TopicPartition partition) {
    return consumer.currentLag(partition).orElse(-1) == 0;
  }

  private void handleMissingOffset(TopicPartition partition, OffsetOutOfRangeException failure) {
    long offset = requireNonNull(failure.offsetOutOfRangePartitions().get(partition));
    long firstOffset = fetchFirstOffset(partition);
    topics.checkUnchanged(topicsByName);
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
        ("the partition was truncated below offset %d, or compaction has removed the last record"
                + " that was read, so it may have other records from offset %d on. A skip continues"
                + " there")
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
            new StopPosition(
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
      topics.checkUnchanged(topicsByName);
    }
    return updates;
  }

  void updateStatistics(KafkaStatistics statistics) {
    statistics.assignedPartitionCount.set(assigned.size());
    statistics.stoppedPartitionCount.set(stopReports.size());
    statistics.lagOffsetCount.set(
        readers.keySet().stream()
            .filter(partition -> !stops.containsKey(partition))
            .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
            .sum());
  }

  /** Returns the end offset of each of the topic's partitions, by the name of its cursor. */
  private Map<String, Long> fetchEndOffsets(String topic) {
    String table = requireNonNull(settings.sourcesByTopic().get(topic)).table();
    List<TopicPartition> partitions =
        IntStream.range(0, requireNonNull(topicsByName.get(topic)).partitionCount())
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
