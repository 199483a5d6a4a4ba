package io.snaproll.ingest.kafka;

import static io.snaproll.ingest.kafka.Topics.REQUEST_TIMEOUT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.MoreCollectors;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.kafka.KafkaConsumers.StopPosition;
import io.snaproll.ingest.kafka.Topics.Topic;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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

  /** With {@code ofState}, no record is its cause, and opening the partition checks for it. */
  private record Stop(long offset, String reason, long retryMillis, boolean ofState) {}

  private record StopReport(String error, StopPosition position) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final KafkaSettings settings;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Topics topics;
  private final @Nullable DeadLetters deadLetters;

  private Set<TopicPartition> assigned = Set.of();
  private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
  private final Map<TopicPartition, Stop> stops = new HashMap<>();
  private final Map<TopicPartition, StopReport> stopReports = new HashMap<>();

  private Map<String, Topic> topicsByName = Map.of();

  /** The next offset that the consumer returns, which may be before a reader's position. */
  private final Map<TopicPartition, Long> fetchOffsets = new HashMap<>();

  /** The committed cursors of each table by name, decoded once for all its partitions. */
  private final Map<String, Map<String, KafkaPosition>> cursorsByTable = new HashMap<>();

  private final Metric connectionCountMetric;
  private Object connectionCount = 0;
  private boolean schemaCurrent;
  private long nextStateCheckMillis = Long.MIN_VALUE;

  Partitions(
      Environment environment,
      Lake lake,
      LogFollower log,
      KafkaSettings settings,
      KafkaConsumer<byte[], byte[]> consumer,
      Topics topics,
      @Nullable DeadLetters deadLetters) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.settings = settings;
    this.consumer = consumer;
    this.topics = topics;
    this.deadLetters = deadLetters;
    connectionCountMetric =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
            .collect(MoreCollectors.onlyElement());
  }

  /** Forgets all progress, so that each partition starts again at its cursor. */
  void closeReaders() {
    readers.clear();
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

  /**
   * Opens new partitions and those whose cursor has changed, and retries stopped ones. No commit
   * may be in flight.
   */
  void openReaders(Consumer<RowBatch> output) {
    cursorsByTable.clear();
    long nowMillis = environment.monotonicMillis();
    stopReports.keySet().retainAll(stops.keySet());
    stops.forEach(this::reportStop);
    boolean checksStates = nowMillis >= nextStateCheckMillis;
    if (checksStates) {
      nextStateCheckMillis = nowMillis + RETRY_INTERVAL_MILLIS;
      topics.clearRetentions();
    }
    for (TopicPartition partition : assigned) {
      Stop stop = stops.get(partition);
      PartitionReader reader = readers.get(partition);
      if (reader == null) {
        openReader(partition, output);
      } else if (stop != null
          && nowMillis >= stop.retryMillis
          && consumer.paused().contains(partition)
          && !reader.hasProgress()) {
        stops.put(
            partition,
            new Stop(stop.offset, stop.reason, nowMillis + RETRY_INTERVAL_MILLIS, stop.ofState));
        openReader(partition, output);
      } else if (stop == null && reader.isOutdated(log.getState()::findCursorPosition)) {
        readers.remove(partition);
        consumer.pause(Set.of(partition));
        openReader(partition, output);
      } else if (stop == null && checksStates) {
        checkState(partition);
      }
    }
  }

  /** Two topics of a table may have begun at once, each before the other's first commit. */
  private void checkState(TopicPartition partition) {
    advance(
        partition,
        true,
        reader -> {
          checkTableIsWritable(settings.getSource(partition.topic()).table());
          reader.checkState();
          stops.computeIfPresent(partition, (_, stop) -> stop.ofState ? null : stop);
        });
  }

  /** A refused commit would also hold back the node's other topics. */
  private void checkTableIsWritable(String table) {
    Optional<String> refusal =
        lake.schema().findTable(table).map(log.getState().getSources()::findWriteRefusal);
    if (refusal.isPresent()) {
      throw PartitionStoppedException.createUnskippable(refusal.get());
    }
  }

  private Map<String, KafkaPosition> loadCursors(String table) {
    return cursorsByTable.computeIfAbsent(
        table,
        _ ->
            new TreeMap<>(
                Maps.transformValues(
                    log.getState().findCursorPositions(KafkaPosition.formatCursorPrefix(table)),
                    KafkaPosition::decode)));
  }

  private void openReader(TopicPartition partition, Consumer<RowBatch> output) {
    KafkaSettings.Source source = settings.getSource(partition.topic());
    String cursorName =
        KafkaPosition.formatCursorName(source.table(), partition.topic(), partition.partition());
    Topic topic = requireNonNull(topicsByName.get(partition.topic()));
    String stored = log.getState().findCursorPosition(cursorName);
    if (stored == null && isKnownToLackLeader(partition)) {
      // The request for its first offset would time out, and rewind all other partitions.
      return;
    }
    KafkaPosition position =
        stored == null
            ? KafkaPosition.createInitial(topic.id(), fetchFirstOffset(partition))
            : KafkaPosition.decode(stored);
    VersionRules versionRules =
        new VersionRules(
            partition.topic(),
            topic,
            source,
            () -> Maps.filterKeys(loadCursors(source.table()), name -> !name.equals(cursorName)));
    TombstoneRetention tombstoneRetention =
        new TombstoneRetention(
            () -> topics.findDeleteRetention(partition.topic()),
            () -> topics.requestEndOffset(partition),
            environment::currentTimeMillis);
    readers.put(
        partition,
        new PartitionReader(
            cursorName,
            source,
            versionRules,
            tombstoneRetention,
            this::fetchCurrentSchema,
            deadLetters,
            stored,
            position));
    advance(
        partition,
        true,
        reader -> {
          reader.applyFormat(output);
          if (!position.topicId.equals(topic.id())) {
            reader.skipOrStop(
                "the topic was recreated: its id is %s, not %s"
                    .formatted(topic.id(), position.topicId),
                topic.id(),
                fetchFirstOffset(partition));
          }
          if (position.divergentOffset == null) {
            seek(partition, reader.findFetchStart());
          } else {
            handleTruncation(
                partition, reader, Math.min(position.divergentOffset, fetchFirstOffset(partition)));
          }
          consumer.resume(Set.of(partition));
        });
    if (!consumer.paused().contains(partition)) {
      checkState(partition);
    }
  }

  /** The consumer's metadata lacks an added partition until a request needs it. */
  private boolean isKnownToLackLeader(TopicPartition partition) {
    return consumer.partitionsFor(partition.topic(), REQUEST_TIMEOUT).stream()
        .filter(info -> info.partition() == partition.partition())
        .anyMatch(info -> info.leader() == null || info.leader().isEmpty());
  }

  private void seek(TopicPartition partition, OffsetAndMetadata offset) {
    consumer.seek(partition, offset);
    fetchOffsets.put(partition, offset.offset());
  }

  private Schema fetchCurrentSchema() {
    if (!schemaCurrent) {
      CompletableFuture<Boolean> sync = new CompletableFuture<>();
      log.sync(sync::complete);
      if (!sync.join()) {
        throw RequestException.unavailable(
            "cannot read the current schema, because the lake is unreachable");
      }
      schemaCurrent = true;
    }
    return lake.schema();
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
    Schema schema = lake.schema();
    Set<TopicPartition> paused = consumer.paused();
    for (TopicPartition partition : readers.keySet()) {
      if (paused.contains(partition)) {
        continue;
      }
      advance(
          partition,
          reader -> {
            if (reconnected) {
              seek(partition, reader.findFetchStart());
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
    reader.readRecords(records, schema, output);
    if (next != null) {
      reader.passGap(next.offset(), next.leaderEpoch().orElse(null));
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
          // A restored broker uses its epochs again, so the divergence that it reports may be late.
          if (failure instanceof LogTruncationException || offset >= firstOffset) {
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
    try {
      step.accept(reader);
      if (previous != null
          && (previous.offset != position.offset || skipRequested != position.skipRequested)) {
        stops.remove(partition);
      }
    } catch (PartitionStoppedException e) {
      consumer.pause(Set.of(partition));
      stops.put(
          partition,
          new Stop(
              position.offset,
              e.getReason(),
              environment.monotonicMillis() + RETRY_INTERVAL_MILLIS,
              ofState));
      position.recordStop(e);
    }
  }

  /** Logs a new stop once the committed cursor has it, because a skip is refused until then. */
  private void reportStop(TopicPartition partition, Stop stop) {
    PartitionReader reader = readers.get(partition);
    if (reader == null || !reader.getPosition().hasStopReason(stop.reason)) {
      return;
    }
    KafkaPosition position = reader.getPosition();
    String table = settings.getSource(partition.topic()).table();
    StopReport report =
        new StopReport(
            stop.reason,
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

  private long fetchEndOffset(TopicPartition partition) {
    return requireNonNull(consumer.endOffsets(Set.of(partition), REQUEST_TIMEOUT).get(partition));
  }

  private long fetchFirstOffset(TopicPartition partition) {
    return requireNonNull(
        consumer.beginningOffsets(Set.of(partition), REQUEST_TIMEOUT).get(partition));
  }
}
