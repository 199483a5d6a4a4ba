package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record has a new reader, so whatever a later record depends on must be in the cursor. */
final class DebeziumPartitionTest {
  private static final SchemaDefinition DEFINITION =
      SchemaDefinition.capture(
          """
          CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY, v BIGINT NOT NULL, cents BIGINT)
          WITH (version_column = 'v');
          CREATE MATERIALIZED VIEW c AS SELECT cents, COUNT(*) AS n FROM t GROUP BY 1;
          """);

  private record Row(long version, boolean deleted, String cents) {}

  private record Entry(int id, int changeIndex, @Nullable String value) {}

  private final Map<Long, Row> rowsById = new TreeMap<>();
  private final Map<Integer, String> cursorsByPartition = new HashMap<>();
  private final Map<String, String> headers = new HashMap<>();
  private Schema schema = DEFINITION.compile();
  private String keyFormat = "{'id':%d}";
  private int partitionCount = 1;
  private int partition;
  private int gapOffsetCount;

  @Test
  void ordersPostgresChangesByCommit() {
    readChange("u", 1, 100, formatWal(1, 50, 100));
    readChange("d", 1, 0, formatWal(1, 50, 300));
    readChange("c", 1, 500, formatWal(2, 400, 200));
    assertRows("1=500");
    readChange("d", 1, 0, formatWal(2, 400, 210));
    readChange("c", 1, 600, formatWal(2, 400, 220));
    // After a restart, the previous commit can be out of date.
    readChange("c", 2, 7, formatWal(3, 400, 150));
    assertRows("1=600 2=7");
  }

  @Test
  void ignoresAReplayEvenAfterASnapshotRead() {
    readChange("r", 3, 1, "'lsn':500");
    readChange("u", 3, 300, formatWal(1, 0, 480));
    readChange("u", 3, 330, formatWal(2, 600, 490));
    readChange("u", 3, 333, formatWal(2, 600, 495));
    readChange("r", 4, 4, "'lsn':null,'snapshot':'incremental'");
    readChange("r", 5, 5, "'lsn':900");
    readChange("u", 3, 300, formatWal(1, 0, 480));
    assertRows("3=333 4=4 5=5");
    readChange("u", 3, 330, formatWal(2, 600, 490));
    readChange("r", 3, 1, "'lsn':500,'ts_ms':1");
    assertRows("3=333 4=4 5=5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void ignoresAReplayOfChangesThatNoGapOrTombstoneAffects(String shape) {
    for (int gapLength : new int[] {0, 2}) {
      for (int tombstoneIndex = 0; tombstoneIndex < 3; tombstoneIndex++) {
        rowsById.clear();
        cursorsByPartition.clear();
        readChange("c", 2, 200, formatPosition(shape, 1));
        List<Runnable> reads = new ArrayList<>();
        reads.add(() -> readChange("c", 3, 300, formatPosition(shape, 2)));
        reads.add(() -> readChange("u", 3, 333, formatPosition(shape, 3)));
        reads.add(
            tombstoneIndex,
            () -> {
              gapOffsetCount = gapLength;
              readRecord(2, null);
            });
        reads.forEach(Runnable::run);
        readChange("r", 4, 4, formatPosition(shape, 4));
        readChange("c", 3, 300, formatPosition(shape, 2));
        assertThat(formatRows())
            .as("gapLength=%d tombstoneIndex=%d", gapLength, tombstoneIndex)
            .isEqualTo("3=333 4=4");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void stopsAtAnUnmarkedSnapshotFromAnEarlierPosition(String shape) {
    readChange("u", 3, 333, formatPosition(shape, 3));
    String source = formatPosition(shape, 1).replace("'ts_ms':1", "'ts_ms':9");
    assertStopAndSkip("a new snapshot", () -> readChange("r", 4, 4, source));
    readChange("r", 5, 5, source);
    assertRows("3=333 4=4 5=5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lsn", "sequence", "binlog", "gtid"})
  void ignoresAReplayOfGapsAndTombstonesBeforeThePartitionEnd(String shape) {
    for (int i = 1; i <= 20; i++) {
      gapOffsetCount = 1;
      readRecord(100 + i, null);
      gapOffsetCount = 1;
      readChange("u", 3, i, formatPosition(shape, i));
    }
    recordPartitionEnd();
    for (int i = 2; i <= 20; i++) {
      gapOffsetCount = 1;
      readChange("u", 3, i, formatPosition(shape, i));
      assertRows("3=20");
    }
  }

  @Test
  void appliesACorrectionOfAnUnreadableRecordAfterThePartitionEnd() {
    readChange("c", 1, 10, "'lsn':100");
    assertStopAndSkip("invalid Debezium JSON", () -> readRecord(2, "{"));
    readChange("c", 3, 30, "'lsn':300");
    recordPartitionEnd();
    readChange("c", 2, 20, "'lsn':200");
    assertRows("1=10 2=20 3=30");
  }

  @Test
  void followsAMySqlFailoverByGtid() {
    readChange("c", 1, 10, formatBinlog("a:1", 6, 100, 1));
    readChange("c", 2, 20, formatBinlog("a:2", 6, 200, 2));
    readChange("u", 1, 11, formatBinlog("a:3", 6, 300, 3));
    readChange("c", 1, 10, formatBinlog("a:1", 1, 50, 1));
    assertRows("1=11 2=20");
    // The old primary's log ended within this transaction.
    readChange("u", 1, 11, formatBinlog("a:3", 1, 70, 3));
    readChange("c", 3, 30, formatBinlog("a:3", 1, 80, 3));
    readChange("u", 1, 12, formatBinlog("b:1", 1, 100, 2));
    readChange("d", 2, 20, formatBinlog("b:2", 1, 200, 2));
    readChange("u", 3, 31, formatBinlog("a:4", 7, 100, 5));
    readChange("u", 3, 32, formatBinlog("a:4", 7, 200, 5));
    readChange("u", 3, 31, formatBinlog("a:4", 7, 100, 5));
    assertRows("1=12 3=32");
  }

  @Test
  void appliesReorderedGtidsAndCompressedTransactions() {
    readChange("c", 1, 10, formatBinlog("a:2", 1, 100, 2));
    readChange("c", 2, 20, formatBinlog("a:1", 1, 200, 1));
    String compressed = formatBinlog("a:3", 1, 300, 3);
    readChange("u", 1, 11, compressed + ",'row':0");
    readChange("c", 3, 30, compressed + ",'row':1");
    readChange("d", 3, 30, compressed + ",'row':0");
    readChange("c", 3, 31, compressed + ",'row':0");
    assertRows("1=11 2=20 3=31");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mysql with reused GTIDs"})
  void stopsWhenTheSourceLogStartsAgain(String source) {
    List<String> positions =
        switch (source) {
          case "postgres" -> List.of(formatWal(1, 800, 900), formatWal(2, 100, 200));
          case "mysql" -> List.of(formatBinlog("", 6, 900, 1), formatBinlog("", 1, 200, 2));
          default -> List.of(formatBinlog("a:9", 6, 900, 1), formatBinlog("a:1", 1, 200, 2));
        };
    readChange("c", 1, 10, positions.get(0));
    assertStopAndSkip("log went back", () -> readChange("u", 1, 11, positions.get(1)));
    assertRows("1=11");
  }

  @Test
  void stopsAtTheSnapshotOfANewRunOnly() {
    headers.put("__debezium.context.runId", "first");
    readChange("c", 1, 10, formatWal(1, 800, 900));
    readChange("r", 1, 10, formatWal(2, 0, 950) + ",'snapshot':'first'");
    headers.put("__debezium.context.runId", "second");
    assertStopAndSkip(
        "a new snapshot",
        () -> readChange("r", 1, 11, formatWal(3, 0, 100) + ",'snapshot':'true'"));
    assertRows("1=11");
    readChange("u", 1, 12, formatWal(4, 0, 110));
    assertRows("1=12");
  }

  @Test
  void keepsARowWhoseRecordKeyChanges() {
    for (int i = 0; i < 2; i++) {
      keyFormat = "{'seller':1,'id':%d}";
      readChange("d", 1, 10, formatWal(1, 0, 100));
      readRecord(1, null);
      assertRows(i == 0 ? "" : "1=10");
      keyFormat = "{'seller':2,'id':%d}";
      readChange("c", 1, 10, formatWal(1, 0, 100));
      assertRows("1=10");
    }
  }

  @Test
  void ordersTheMovesOfARowBetweenPartitionsOrStops() {
    keyFormat = "{'seller':1,'id':%d}";
    partitionCount = 3;
    partition = 2;
    readChange("c", 1, 12, formatWal(1, 9000, 300));
    partition = 1;
    readChange("c", 1, 11, formatWal(1, 9000, 200));
    readChange("d", 1, 11, formatWal(1, 9000, 300));
    partition = 0;
    readChange("c", 1, 10, formatWal(1, 9000, 100));
    readChange("d", 1, 10, formatWal(1, 9000, 200));
    readRecord(1, null);
    readChange("c", 1, 10, formatWal(1, 9000, 100));
    readChange("d", 1, 10, formatWal(1, 9000, 200));
    assertRows("1=12");

    readChange("c", 2, 20, formatWal(2, 90_000_000, 400));
    assertStopAndSkip(
        "does not order", () -> readChange("d", 2, 20, formatWal(2, 90_000_000, 500)));
    assertStopAndSkip("compaction", () -> readRecord(1, null));
    assertRows("1=12 2=20");
  }

  @Test
  void stopsAtNewPartitionsIfVersionsAreAheadOfPositions() {
    readChange("c", 1, 10, formatBinlog("a:1", 6, 100, 1));
    partitionCount = 2;
    readChange("u", 1, 11, formatBinlog("a:2", 6, 200, 2));
    readChange("u", 1, 12, formatBinlog("b:1", 1, 100, 3));
    partitionCount = 3;
    assertStopAndSkip(
        "grew from 2 to 3", () -> readChange("u", 1, 13, formatBinlog("b:2", 1, 200, 4)));
    assertRows("1=13");
  }

  @Test
  void deletesTheOldKeyOfAnUpdateThatChangesThePrimaryKey() {
    readChange("c", 1, 10, "'lsn':100");
    readRecord(0, "{'op':'u','before':{'id':1},'after':{'id':2,'cents':10},'source':{'lsn':200}}");
    assertRows("2=10");
  }

  @Test
  void stopsAtADeleteWhoseKeyIsOutsideTheReplicaIdentity() {
    readChange("c", 0, 5, "'lsn':100");
    assertStopAndSkip("REPLICA IDENTITY", () -> readChange("d", 0, 10, "'lsn':200"));
    readRecord(0, null);
    assertRows("0=5");
    readChange("d", 0, 0, "'lsn':300");
    assertRows("");
  }

  @Test
  void stopsAtAnAbsentColumnUnlessItWasAddedAndNeverSent() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee BIGINT;")
            .compileChange(schema);
    readChange("c", 1, 10, "'lsn':100");
    assertStopAndSkip(
        "column cents is absent",
        () -> readRecord(1, "{'op':'u','after':{'id':1,'fee':1},'source':{'lsn':200}}"));
    assertRows("1=null");
    assertStopAndSkip("column fee is absent", () -> readChange("u", 1, 11, "'lsn':300"));
  }

  @Test
  void acceptsAColumnDefaultOnlyIfTheConverterIsKnownToKeepNulls() {
    readWithDefault(1, "7", "'false'");
    assertStop("replace.null.with.default", () -> readWithDefault(2, "250", "'false'"));
    readWithDefault(2, "250", "null");
    assertStop("replace.null.with.default", () -> readWithDefault(3, "250", "'false'"));
    headers.put("replace.null.with.default", "false");
    readWithDefault(3, "250", "'false'");
    headers.clear();
    assertStopAndSkip("default '250'", () -> readWithDefault(4, "250", "'false'"));
    readWithDefault(5, "250", "'false'");
    assertRows("1=7 2=250 3=250 4=250 5=250");
  }

  @Test
  void appliesATombstoneThatFollowsTheDeleteOfAnotherKey() {
    readChange("c", 1, 10, "'lsn':100");
    readChange("c", 2, 20, "'lsn':200");
    readChange("d", 1, 10, "'lsn':300");
    gapOffsetCount = 2;
    readRecord(2, null);
    assertRows("");
  }

  @Test
  void appliesATombstoneThatFollowsARepeatedDeleteAndAGap() {
    readChange("d", 1, 10, "'lsn':100");
    readChange("c", 1, 11, "'lsn':200");
    readChange("d", 1, 10, "'lsn':100");
    gapOffsetCount = 3;
    readRecord(1, null);
    assertRows("");
  }

  @Test
  void appliesAReplayOfChangesThatCompactionHasRemovedOrUndone() {
    readChange("c", 1, 10, "'lsn':100");
    gapOffsetCount = 1;
    readChange("c", 3, 30, "'lsn':300");
    readChange("c", 2, 20, "'lsn':200");
    readChange("d", 1, 10, "'lsn':400");
    readChange("c", 1, 11, "'lsn':500");
    gapOffsetCount = 1;
    readRecord(1, null);
    readChange("c", 1, 11, "'lsn':500");
    assertRows("1=11 2=20 3=30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mysql with GTIDs"})
  void equalsTheSourceAfterRandomReplaysFailoversAndCompactions(String source) {
    for (int seed = 0; seed < 2 * Integer.getInteger("debezium.seeds", 300); seed++) {
      Random random = new Random(seed / 2);
      List<Integer> ids = random.ints(12, 1, 5).boxed().toList();
      BitSet deletes = BitSet.valueOf(new long[] {random.nextLong()});
      Map<Integer, Integer> expected = new TreeMap<>();
      NavigableMap<Long, Entry> topic = new TreeMap<>();
      int fileNumber = 3;
      for (int i = 0; i < ids.size(); i++) {
        int id = ids.get(i);
        int transactionId = 1 + i / 3;
        String position =
            source.equals("postgres")
                ? formatWal(transactionId, 1000L * transactionId, 100 + i % 3)
                : formatBinlog(
                    source.equals("mysql") ? "" : "a:" + transactionId,
                    fileNumber,
                    100L * i,
                    transactionId);
        topic.put(
            (long) topic.size(),
            new Entry(id, i, formatChange(deletes.get(i) ? "d" : "c", id, i, position)));
        expected.put(id, i);
        if (deletes.get(i)) {
          topic.put((long) topic.size(), new Entry(id, i, null));
          expected.remove(id);
        }
        if (random.nextInt(6) == 0) {
          i = Math.max(-1, i - random.nextInt(8));
          fileNumber = source.endsWith("GTIDs") ? random.nextInt(1, 6) : fileNumber;
        }
      }
      if (seed % 2 == 0) {
        // With GTIDs, positions do not prove every repeat, even without a gap.
        assertThat(findRepeatsThatChangeRows(topic.values(), 1))
            .as("seed=%d", seed)
            .isEqualTo(
                source.endsWith("GTIDs")
                    ? findRepeatsThatChangeRows(topic.values(), 0)
                    : List.of());
      }
      rowsById.clear();
      cursorsByPartition.clear();
      // With an odd seed, the topic grows while it is read.
      long lastOffset = seed % 2 == 0 ? topic.lastKey() : 0;
      while (!topic.isEmpty()) {
        if (lastOffset < topic.firstKey()) {
          lastOffset = topic.firstKey() + random.nextInt(12);
        }
        if (random.nextInt(4) == 0) {
          Set<Integer> laterIds = new HashSet<>();
          topic
              .headMap(Math.min(lastOffset, topic.firstKey() + random.nextInt(20)), true)
              .descendingMap()
              .values()
              .removeIf(entry -> !laterIds.add(entry.id));
        }
        Map.Entry<Long, Entry> next = topic.pollFirstEntry();
        gapOffsetCount = Math.toIntExact(next.getKey() - decodeCursor().offset);
        readRecord(next.getValue().id, next.getValue().value);
        if (next.getKey() == lastOffset) {
          recordPartitionEnd();
        }
      }
      assertThat(formatRows())
          .as("seed=%d", seed)
          .isEqualTo(Joiner.on(' ').withKeyValueSeparator('=').join(expected));
    }
  }

  @Test
  void appliesACorrectedRecordUnlessItsKeyHasALaterChange() {
    for (int id : List.of(1, 2)) {
      assertStopAndSkip("fraction", () -> readChange("c", id, 1.5, "'lsn':" + 100 * id));
    }
    readChange("u", 2, 22, "'lsn':300");
    readChange("c", 1, 15, "'lsn':100");
    readChange("c", 2, 15, "'lsn':200");
    assertRows("1=15 2=22");
  }

  @Test
  void refusesOtherRecordsAndLaterCursorFormats() {
    for (String value :
        List.of(
            "",
            "[]",
            "{",
            "{'id':1}",
            "{'op':'c'}",
            "{'op':'c','source':{'lsn':'x'}}",
            "{'op':'t'}")) {
      assertStopAndSkip("", () -> readRecord(1, value));
    }
    assertRows("");
    assertThatThrownBy(() -> KafkaPosition.decode("{\"format\":3}"))
        .hasMessageContaining("format=3");
  }

  /** Reads {@code entries} without lag, with {@code gapLength} offsets before each change. */
  private List<Entry> findRepeatsThatChangeRows(Iterable<Entry> entries, int gapLength) {
    List<Entry> repeats = new ArrayList<>();
    rowsById.clear();
    cursorsByPartition.clear();
    int maxChangeIndex = -1;
    for (Entry entry : entries) {
      String previousRows = formatRows();
      gapOffsetCount = entry.value == null ? 0 : gapLength;
      readRecord(entry.id, entry.value);
      recordPartitionEnd();
      if (entry.changeIndex <= maxChangeIndex && !formatRows().equals(previousRows)) {
        repeats.add(entry);
      }
      maxChangeIndex = Math.max(maxChangeIndex, entry.changeIndex);
    }
    return repeats;
  }

  private static String formatPosition(String shape, int transactionId) {
    long offset = 100L * transactionId;
    return switch (shape) {
      case "lsn" -> "'lsn':" + offset;
      case "sequence" -> formatWal(transactionId, offset - 50, offset);
      case "binlog" -> formatBinlog("", 6, offset, transactionId);
      default -> formatBinlog("a:" + transactionId, 6, offset, transactionId);
    };
  }

  /** Transactions commit in the order of their ids. */
  private static String formatWal(int transactionId, long previousCommitLsn, long lsn) {
    return "'txId':%d,'ts_ms':%1$d,'sequence':'[%s,\\'%d\\']','lsn':%3$d"
        .formatted(
            transactionId,
            previousCommitLsn == 0 ? "null" : "\\'" + previousCommitLsn + "\\'",
            lsn);
  }

  private static String formatBinlog(String gtid, int fileNumber, long offset, long timeMillis) {
    return "'gtid':'%s','file':'db.bin.%06d','pos':%d,'ts_ms':%d"
        .formatted(gtid, fileNumber, offset, timeMillis);
  }

  private void readWithDefault(int id, String cents, String snapshot) {
    readRecord(
        id,
        ("{'schema':{'fields':[{'field':'after','fields':[{'field':'cents','optional':true,'default':250}]}]},"
             + "'payload':{'op':'c','after':{'id':%d,'cents':%s},'source':{'lsn':%1$d,'snapshot':%s}}}")
            .formatted(id, cents, snapshot));
  }

  private void readChange(String operation, int id, Number cents, String source) {
    readRecord(id, formatChange(operation, id, cents, source));
  }

  private static String formatChange(String operation, int id, Number cents, String source) {
    return "{'op':'%s','%s':{'id':%d,'cents':%s},'source':{%s}}"
        .formatted(operation, operation.equals("d") ? "before" : "after", id, cents, source);
  }

  private void readRecord(int id, @Nullable String value) {
    KafkaPosition position = decodeCursor();
    ConsumerRecord<byte[], byte[]> record =
        new ConsumerRecord<>(
            "topic",
            partition,
            position.offset + gapOffsetCount,
            encodeJson(keyFormat.formatted(id)),
            encodeJson(value));
    gapOffsetCount = 0;
    headers.forEach((name, text) -> record.headers().add(name, text.getBytes(UTF_8)));
    PartitionReader reader = createReader(position);
    reader.readRecords(List.of(record), schema, this::mergeRows);
    cursorsByPartition.put(partition, reader.takeUpdate().position());
  }

  private void recordPartitionEnd() {
    PartitionReader reader = createReader(decodeCursor());
    reader.recordPartitionEnd();
    cursorsByPartition.put(partition, reader.takeUpdate().position());
  }

  private PartitionReader createReader(KafkaPosition position) {
    return new PartitionReader(
        "cursor", new KafkaSettings.Source("t", true), partitionCount, null, null, position);
  }

  private KafkaPosition decodeCursor() {
    return KafkaPosition.decode(cursorsByPartition.getOrDefault(partition, "{}"));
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

  private void assertRows(String expected) {
    assertThat(formatRows()).isEqualTo(expected);
  }

  private String formatRows() {
    return rowsById.entrySet().stream()
        .filter(entry -> !entry.getValue().deleted)
        .map(entry -> entry.getKey() + "=" + entry.getValue().cents)
        .collect(Collectors.joining(" "));
  }

  private static void assertStop(String reason, Runnable read) {
    assertThatThrownBy(read::run)
        .isInstanceOf(PartitionStoppedException.class)
        .hasMessageContaining(reason);
  }

  private void assertStopAndSkip(String reason, Runnable read) {
    assertStop(reason, read);
    KafkaPosition position = decodeCursor();
    position.requestSkip();
    cursorsByPartition.put(partition, position.encode());
    read.run();
  }

  private static byte @Nullable [] encodeJson(@Nullable String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
  }
}
