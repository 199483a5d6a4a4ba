package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** Each record has a new reader, so whatever a later record depends on must be in the cursor. */
abstract class DebeziumFixture {
  private static final SchemaDefinition DEFINITION =
      SchemaDefinition.capture(
          """
          CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY, v BIGINT NOT NULL, cents BIGINT)
          WITH (version_column = 'v');
          CREATE MATERIALIZED VIEW c AS SELECT cents, COUNT(*) AS n FROM t GROUP BY 1;
          """);

  static final String RUN_ID_HEADER = "__debezium.context.runId";

  record Row(long version, boolean deleted, String cents) {}

  final Map<Long, Row> rowsById = new TreeMap<>();
  final Map<String, String> cursorsByName = new HashMap<>();
  final Map<String, String> headers = new HashMap<>();
  Schema schema = DEFINITION.compile();
  String keyFormat = "{'id':%d}";
  String cursorTableName = "t";
  String topicName = "topic";
  int partitionCount = 1;
  int partition;
  int gapOffsetCount;
  long recordTimeMillis;
  @Nullable Duration deleteRetention;
  long maxCompactedTimeMillis = Long.MAX_VALUE;

  static String formatPosition(String shape, int transactionId) {
    long offset = 100L * transactionId;
    return switch (shape) {
      case "lsn" -> "'lsn':" + offset;
      case "sequence" -> formatWal(transactionId, offset - 50, offset);
      case "binlog" -> formatBinlog("", 6, offset, transactionId);
      default -> formatBinlog("a:" + transactionId, 6, offset, transactionId);
    };
  }

  /** Returns the source of an incremental read, whose watermark is that transaction. */
  static String formatReadPosition(String shape, int transactionId) {
    return "'snapshot':'incremental',"
        + (shape.equals("sequence")
            ? formatSequence(100L * transactionId - 50)
            : formatPosition(shape, transactionId));
  }

  /** Transactions commit in the order of their ids. */
  static String formatWal(int transactionId, long previousCommitLsn, long lsn) {
    return "'txId':%d,'ts_ms':%1$d,'sequence':'[%s,\\'%d\\']','lsn':%3$d"
        .formatted(
            transactionId,
            previousCommitLsn == 0 ? "null" : "\\'" + previousCommitLsn + "\\'",
            lsn);
  }

  /** Returns all that PostgreSQL's incremental reads have of their stream's position. */
  static String formatSequence(long commitLsn) {
    return "'sequence':'[\\'%d\\',\\'%1$d\\']'".formatted(commitLsn);
  }

  static String formatBinlog(String gtid, int fileNumber, long offset, long timeMillis) {
    return "'gtid':'%s','file':'db.bin.%06d','pos':%d,'ts_ms':%d"
        .formatted(gtid, fileNumber, offset, timeMillis);
  }

  void selectRun(int startMillis) {
    headers.put(RUN_ID_HEADER, "00000000-%04x-7000-8000-000000000000".formatted(startMillis));
  }

  void readWithDefault(int id, String cents, String snapshot) {
    readRecord(
        id,
        ("{'schema':{'fields':[{'field':'after','fields':[{'field':'cents','optional':true,'default':250}]}]},"
             + "'payload':{'op':'c','after':{'id':%d,'cents':%s},'source':{'lsn':%1$d,'snapshot':%s}}}")
            .formatted(id, cents, snapshot));
  }

  void readChange(String operation, int id, Number cents, String source) {
    readRecord(id, formatChange(operation, id, cents, source));
  }

  static String formatChange(String operation, int id, Number cents, String source) {
    return "{'op':'%s','%s':{'id':%d,'cents':%s},'source':{%s}}"
        .formatted(operation, operation.equals("d") ? "before" : "after", id, cents, source);
  }

  void readRecord(int id, @Nullable String value) {
    KafkaPosition position = decodeCursor();
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>(
            "topic",
            partition,
            position.offset + gapOffsetCount,
            recordTimeMillis,
            TimestampType.CREATE_TIME,
            0,
            0,
            encodeJson(keyFormat.formatted(id)),
            encodeJson(value),
            new RecordHeaders(),
            Optional.empty());
    gapOffsetCount = 0;
    headers.forEach((name, text) -> record.headers().add(name, text.getBytes(UTF_8)));
    PartitionReader reader = createReader(position);
    reader.readRecords(List.of(record), schema, this::mergeRows);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
    recordTimeMillis++;
  }

  void recordPartitionEnd() {
    PartitionReader reader = createReader(decodeCursor());
    reader.recordPartitionEnd(schema, this::mergeRows);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
  }

  void passGap() {
    PartitionReader reader = createReader(decodeCursor());
    reader.passGap(reader.getPosition().offset + gapOffsetCount, null);
    gapOffsetCount = 0;
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
  }

  void checkState() {
    PartitionReader reader = createReader(decodeCursor());
    reader.checkState(schema);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
  }

  void recordIdle() {
    PartitionReader reader = createReader(decodeCursor());
    reader.recordIdle(schema, this::mergeRows);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
  }

  PartitionReader createReader(KafkaPosition position) {
    return new PartitionReader(
        "cursor",
        new KafkaSettings.Source("t", true, ParseOptions.DEFAULT),
        new DebeziumDecoder(
            partitionCount,
            1,
            new CrossPartitionOrder(
                cursorTableName,
                topicName,
                partition,
                prefix -> Maps.filterKeys(cursorsByName, name -> name.startsWith(prefix))),
            () -> Optional.ofNullable(deleteRetention),
            timeMillis -> deleteRetention != null && timeMillis <= maxCompactedTimeMillis),
        () -> schema,
        null,
        null,
        position);
  }

  KafkaPosition decodeCursor() {
    return KafkaPosition.decode(cursorsByName.getOrDefault(getCursorName(), "{}"));
  }

  String getCursorName() {
    return KafkaPosition.formatCursorName(cursorTableName, topicName, partition);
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
    KafkaPosition position = decodeCursor();
    position.requestSkip();
    cursorsByName.put(getCursorName(), position.encode());
    read.run();
  }

  private static byte @Nullable [] encodeJson(@Nullable String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
  }
}
