package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.kafka.KafkaSettings.Source;
import io.snaproll.ingest.kafka.Topics.DeleteRetention;
import io.snaproll.ingest.kafka.Topics.Topic;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A table and its cursors in memory. Each step opens a new reader, as after a restart. */
abstract class DebeziumFixture {
  static final Schema SCHEMA =
      SchemaDefinition.capture(
              """
              CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY, v BIGINT NOT NULL, cents BIGINT, due DATE)
              WITH (version_column = 'v');
              CREATE MATERIALIZED VIEW c AS SELECT cents, COUNT(*) AS n FROM t GROUP BY 1;
              """)
          .compile();

  record Row(long version, boolean deleted, String cents) {}

  final Map<Long, Row> rowsById = new TreeMap<>();
  final Map<String, String> cursorsByName = new HashMap<>();
  Format format = Format.DEBEZIUM_WITH_OFFSET_VERSIONS;
  Schema schema = SCHEMA;
  String topicName = "topic";
  Topic topic = new Topic("id", 1);
  String keyFormat = "{'id':%d}";
  @Nullable DeleteRetention deleteRetention;
  long nowMillis = 1_000_000;
  long unreadOffsetCount;

  /** If set, the broker's reply to each request for the end offset. */
  @Nullable CompletableFuture<Long> pendingEndOffset;

  int gapOffsetCount;

  /** Of the last step. */
  int partition;

  void readChange(String operation, int id, int cents) {
    readRecord(
        id,
        "{'op':'%s','%s':{'id':%d,'cents':%d,'due':null}}"
            .formatted(operation, operation.equals("d") ? "before" : "after", id, cents));
  }

  int findPartition(int id) {
    return Utils.toPositive(Utils.murmur2(encodeJson(keyFormat.formatted(id))))
        % topic.partitionCount();
  }

  void readRecord(int id, @Nullable String value) {
    readRecord(findPartition(id), id, value);
  }

  void readRecord(int recordPartition, int id, @Nullable String value) {
    runStep(
        recordPartition,
        reader -> {
          ConsumerRecord<byte[], byte[]> record =
              new ConsumerRecord<>(
                  topicName,
                  partition,
                  reader.getPosition().offset + gapOffsetCount,
                  encodeJson(keyFormat.formatted(id)),
                  value == null ? null : encodeJson(value));
          reader.readRecords(List.of(record), schema, this::mergeRows);
        });
    gapOffsetCount = 0;
  }

  void openReader(int readerPartition) {
    runStep(readerPartition, _ -> {});
  }

  void runStep(int stepPartition, Consumer<PartitionReader> step) {
    partition = stepPartition;
    String name = getCursorName();
    KafkaPosition position = decodeCursor();
    Source source = new Source("t", format, ParseOptions.DEFAULT);
    Map<String, KafkaPosition> otherCursors =
        Maps.transformValues(
            Maps.filterKeys(cursorsByName, other -> !other.equals(name)), KafkaPosition::decode);
    PartitionReader reader =
        new PartitionReader(
            name,
            source,
            new VersionRules(topicName, topic, source, () -> otherCursors),
            new TombstoneRetention(
                () -> Optional.ofNullable(deleteRetention),
                () ->
                    pendingEndOffset != null
                        ? pendingEndOffset
                        : CompletableFuture.completedFuture(
                            position.offset + gapOffsetCount + unreadOffsetCount),
                () -> nowMillis),
            () -> schema,
            null,
            null,
            position);
    try {
      reader.applyFormat(this::mergeRows);
      if (!position.topicId.equals(topic.id())) {
        reader.skipOrStop("recreated", topic.id(), 0);
      }
      reader.checkState();
      step.accept(reader);
    } catch (PartitionStoppedException e) {
      position.recordStop(e);
      throw e;
    } finally {
      cursorsByName.put(name, position.encode());
    }
  }

  KafkaPosition decodeCursor() {
    String stored = cursorsByName.get(getCursorName());
    return stored == null
        ? KafkaPosition.createInitial(topic.id(), 0)
        : KafkaPosition.decode(stored);
  }

  private String getCursorName() {
    return KafkaPosition.formatCursorName("t", topicName, partition);
  }

  private void mergeRows(RowBatch batch) {
    for (int i = 0; i < batch.rowCount(); i++) {
      rowsById.merge(
          batch.getLong(0, i),
          new Row(
              batch.getLong(1, i),
              batch.isDeleted(i),
              batch.isNull(2, i) ? "null" : Long.toString(batch.getLong(2, i))),
          (old, next) ->
              next.version > old.version || (next.version == old.version && !old.deleted)
                  ? next
                  : old);
    }
  }

  void assertRows(String expected) {
    assertThat(formatRows()).isEqualTo(expected);
  }

  String formatRows() {
    return rowsById.entrySet().stream()
        .filter(entry -> !entry.getValue().deleted)
        .map(entry -> entry.getKey() + "=" + entry.getValue().cents)
        .collect(Collectors.joining(" "));
  }

  static void assertStop(String reason, Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOf(PartitionStoppedException.class)
        .hasMessageContaining(reason);
  }

  void assertStopAndSkip(String reason, Runnable read) {
    assertStop(reason, read);
    requestSkip();
    read.run();
  }

  void requestSkip() {
    KafkaPosition position = decodeCursor();
    position.requestSkip();
    cursorsByName.put(getCursorName(), position.encode());
  }

  private static byte[] encodeJson(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
