package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** Keys that move between rows, partitions and topics. */
final class DebeziumKeyTest extends DebeziumFixture {
  private static final String WIDENED_KEY =
      "{'schema':{'fields':[{'field':'id','type':'int64'}]},'payload':{'id':%d}}";

  @Test
  void ordersAKeyThatItsNewTypeMovesToAnotherPartition() {
    partitionCount = 2;
    readChange("c", 2, 20, formatBinlog("a:1", 6, 100, 1));
    partition = 1;
    readChange("c", 1, 10, formatBinlog("a:2", 6, 900_000, 2));
    keyFormat = WIDENED_KEY;
    partition = 0;
    readChange("u", 1, 11, formatBinlog("a:4", 6, 901_000, 4));
    assertRows("1=11 2=20");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ordersTheChangesAroundANewKeyTypeWithinOneTransaction(int usedPartition) {
    partitionCount = 2;
    partition = usedPartition;
    readChange("c", 2, 20, formatWal(1, 50, 100));
    readChangesAroundANewKeyType();
    assertRows("1=12 2=20");
  }

  @Test
  @ExpectedFailure("1=11")
  void ordersTheChangesAroundANewKeyTypeInTheFirstTransactionOfBothPartitions() {
    partitionCount = 2;
    readChangesAroundANewKeyType();
    assertRows("1=12");
  }

  @Test
  @ExpectedFailure("1=11 2=20")
  void ordersANewKeyTypeAfterManyDeletesOfItsTransactionInALaggingPartition() {
    partitionCount = 2;
    readChange("c", 2, 20, formatWal(1, 50, 100));
    readChangesAroundANewKeyType();
    for (int i = 1; i <= 9; i++) {
      readChange("d", 1, 0, formatWal(2, 900, 200 + 10L * i));
      readChange("c", 1, 11, formatWal(2, 900, 205 + 10L * i));
    }
    assertRows("1=12 2=20");
  }

  @Test
  @ExpectedFailure("1=11 2=20")
  void ordersTheChangesAroundASecondNewKeyTypeOfOneTransaction() {
    partitionCount = 2;
    readChange("c", 1, 10, formatWal(1, 50, 100));
    partition = 1;
    readChange("c", 2, 20, formatWal(1, 50, 150));
    keyFormat = WIDENED_KEY;
    readChange("u", 1, 12, formatWal(2, 900, 300));
    partition = 0;
    keyFormat = WIDENED_KEY.replace("int64", "int32");
    readChange("u", 1, 11, formatWal(2, 900, 200));
    assertRows("1=12 2=20");
  }

  @Test
  @ExpectedFailure("but was: \"1=10\"")
  void keepsEqualRowsThatExchangeADeferrableKey() {
    readWithSchema("c", 1, 10, formatWal(1, 50, 100));
    readWithSchema("c", 2, 10, formatWal(1, 50, 200));
    moveRow(1, 2, 10, 300);
    moveRow(2, 1, 10, 400);
    assertRows("1=10 2=10");
  }

  /**
   * Under the default identity, Debezium fills a NOT NULL timetz, interval or hstore with these.
   */
  @ParameterizedTest
  @ValueSource(strings = {"00:00:00Z", "P0Y0M0DT0H0M0S", "{}"})
  void appliesADeleteWithATextPlaceholder(String placeholder) {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN cutoff VARCHAR;")
            .compileChange(schema);
    readRecord(0, "{'op':'c','after':{'id':0,'cents':1,'cutoff':'x'},'source':{'lsn':100}}");
    readRecord(
        0,
        "{'op':'d','before':{'id':0,'cents':0,'cutoff':'%s'},'source':{'lsn':200}}"
            .formatted(placeholder));
    assertRows("");
  }

  @Test
  void recoversTheZeroKeysBeforeACursorOfFormat2() {
    String create = formatChange("c", 0, 10, formatWal(1, 50, 100));
    readRecord(0, create);
    ObjectNode cursor = Json.MAPPER.readTree(decodeCursor().encode()).asObject().put("format", 2);
    cursor.remove(List.of("last_record", "timestamp_bound"));
    cursor.withObjectProperty("debezium").retain("sequencer", "run_id");
    PartitionReader reader = createReader(KafkaPosition.decode(cursor.toString()));
    assertThat(reader.startKeyRecovery(() -> 0)).isZero();
    assertThat(reader.startKeyRecovery(() -> 0)).isNull();
    byte[] value = create.replace('\'', '"').getBytes(UTF_8);
    reader.readRecords(List.of(new ConsumerRecord<>("topic", 0, 0, null, value)), schema, _ -> {});
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
    readChange("d", 0, 0, formatWal(2, 150, 200));
    assertRows("");
  }

  /** Both changes precede another transaction's commit, and the later one is read first. */
  private void readChangesAroundANewKeyType() {
    String firstFormat = keyFormat;
    keyFormat = WIDENED_KEY;
    partition = 0;
    readChange("u", 1, 12, formatWal(2, 900, 300));
    keyFormat = firstFormat;
    partition = 1;
    readChange("c", 1, 11, formatWal(2, 900, 200));
  }

  @Test
  void stopsAtANewKeyTypeWithinATransactionWhoseDeletesHaveRaisedItsVersions() {
    partitionCount = 2;
    for (int i = 0; i < 20; i++) {
      readChange("d", 1, 0, formatWal(1, 9_000, 100L * i));
      readChange("c", 1, 11, formatWal(1, 9_000, 100L * i + 50));
    }
    keyFormat = WIDENED_KEY;
    partition = 1;
    assertStopAndSkip("key's type", () -> readChange("u", 1, 12, formatWal(1, 9_000, 5_000)));
    assertRows("1=12");
  }

  @Test
  void stopsAtAGapInACompactedTopicWhoseRecordKeyLacksThePrimaryKey() {
    keyFormat = "{'seller':2}";
    gapOffsetCount = 1;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    deleteRetention = Duration.ofDays(1);
    for (int id : List.of(3, 5)) {
      recordPartitionEnd();
      gapOffsetCount = 1;
      passGap();
      assertStopAndSkip(
          "lacks a key column", () -> readChange("c", id, id, formatPosition("sequence", id)));
    }
    assertRows("1=10 3=3 5=5");
  }

  @Test
  void stopsAtANewKeyTypeIfAnotherPartitionIsAheadAfterAFailover() {
    partitionCount = 2;
    readChange("c", 1, 10, formatBinlog("a:100", 6, 100, 1));
    keyFormat = WIDENED_KEY;
    partition = 1;
    assertStopAndSkip(
        "the record key's type", () -> readChange("u", 1, 11, formatBinlog("b:2", 1, 100, 2)));
    assertRows("1=11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void startsALaggingPartitionAfterAnotherHasReadASnapshotWithANewKeyType(String shape) {
    partitionCount = 2;
    String firstFormat = keyFormat;
    readChange("c", 2, 20, formatPosition(shape, 1));
    keyFormat = WIDENED_KEY;
    String time = shape.equals("sequence") ? ",'ts_ms':100" : "";
    readChange("r", 1, 11, formatReadPosition(shape, 100) + time);
    keyFormat = firstFormat;
    partition = 1;
    readChange("c", 1, 10, formatPosition(shape, 2));
    assertRows("1=11 2=20");
  }

  @Test
  void stopsAtATombstoneWhoseDeleteHadANewKeyType() {
    partitionCount = 2;
    readChange("c", 2, 20, formatWal(1, 50, 100));
    keyFormat = WIDENED_KEY;
    gapOffsetCount = 1;
    assertStop("the record key has changed", () -> readRecord(1, null));
  }

  @Test
  void stopsAtASecondSourceTableUntilOneOfItsPartitionsIsSkipped() {
    readChange("c", 1, 10, formatWal(1, 9000, 9100) + ",'name':'old'");
    readChange("c", 2, 20, formatWal(2, 9200, 9300) + ",'name':'old'");
    topicName = "new";
    partitionCount = 2;
    assertStopAndSkip(
        "also has rows from topic topic",
        () -> readChange("u", 1, 11, formatWal(3, 50, 100) + ",'name':'new'"));
    partition = 1;
    readChange("d", 2, 0, formatWal(4, 150, 200) + ",'name':'new'");
    assertRows("1=11");
    topicName = "topic";
    partition = 0;
    checkState();
  }

  @Test
  void stopsTwoSourceTablesThatBeganAtOnce() {
    readChange("c", 1, 10, formatWal(1, 50, 100) + ",'table':'orders'");
    String name = getCursorName();
    String uncommitted = cursorsByName.remove(name);
    topicName = "archive";
    readChange("c", 2, 20, formatWal(2, 150, 200) + ",'table':'archive'");
    cursorsByName.put(name, uncommitted);
    assertStopAndSkip("also has rows from topic topic", this::checkState);
  }

  @Test
  void stopsAtANewTopicOfTheSameTableWithLowerPositions() {
    readChange("c", 1, 10, formatWal(1, 9000, 9100));
    topicName = "new";
    assertStopAndSkip("versions are ahead", () -> readChange("u", 1, 11, formatWal(2, 50, 100)));
    assertRows("1=11");
  }

  @Test
  void stopsAtACreateOfAMovableRowAfterAFailoverToLowerPositions() {
    keyFormat = "{'seller':%d}";
    partitionCount = 2;
    readChange("c", 1, 10, formatBinlog("a:1", 6, 100, 1));
    assertStopAndSkip(
        "before a failover", () -> readChange("c", 2, 20, formatBinlog("b:1", 1, 100, 2)));
    readChange("c", 3, 30, formatBinlog("b:2", 1, 200, 3));
    assertRows("1=10 2=20 3=30");
  }

  @Test
  void keepsRowsThatExchangeADeferrableKeyAcrossPartitions() {
    partitionCount = 2;
    readWithSchema("c", 1, 10, formatWal(1, 50, 100));
    readWithSchema("c", 2, 20, formatWal(1, 50, 200));
    moveRow(1, 2, 10, 300);
    moveRow(2, 1, 20, 400);
    assertRows("1=20 2=10");
  }

  @Test
  void stopsAtAShiftOfDeferrableKeysByMoreThanItRemembers() {
    for (int id = 1; id <= 100; id++) {
      moveRow(id, id + 100, id, 1000 + id);
    }
    assertStop("DEFERRABLE", () -> moveRow(101, 201, 101, 1101));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtTheDeleteOfAMovedRowWhoseUpdateMayBeMissing(boolean compacted) {
    moveRow(1, 2, 10, 300);
    if (compacted) {
      deleteRetention = Duration.ofDays(1);
      gapOffsetCount = 1;
      passGap();
    } else {
      assertStopAndSkip("fraction", () -> readChange("u", 2, 10.5, formatWal(2, 250, 400)));
    }
    assertStopAndSkip("compacted", () -> readWithSchema("d", 2, 11, formatWal(2, 250, 500)));
    assertRows("");
  }

  /** SET id = id + 11 moves even keys to odd ones, so no two rows share a key. */
  @Test
  @ExpectedFailure("may exchange over 64 values")
  void appliesManyMovesToUnusedKeysBetweenTheOldOnes() {
    for (int id = 2; id <= 200; id += 2) {
      moveRow(id, id + 11, id, 1000 + id);
    }
    assertThat(formatRows()).startsWith("13=2 15=4").endsWith("209=198 211=200");
  }

  @Test
  void appliesManyMovesToUnusedKeys() {
    for (int id = 1; id <= 100; id++) {
      moveRow(id, id + 1000, id, 1000 + id);
    }
    assertThat(rowsById.values()).filteredOn(row -> !row.deleted()).hasSize(100);
  }

  @Test
  void stopsAtTheDeleteOfARowWhoseKeyAnInsertHasTaken() {
    readWithSchema("c", 1, 10, formatWal(1, 50, 100));
    readWithSchema("c", 1, 11, formatWal(2, 150, 200));
    assertStopAndSkip("DEFERRABLE", () -> readWithSchema("d", 1, 10, formatWal(2, 150, 300)));
    readRecord(1, null);
    assertRows("1=11");
  }

  @Test
  void appliesTheDeleteOfAnotherRowWithTheRecordKeyOfAMovedOne() {
    keyFormat = "{'seller':2}";
    readChange("c", 5, 50, formatWal(1, 50, 100));
    moveRow(1, 2, 10, 300);
    readWithSchema("d", 5, 50, formatWal(2, 250, 400));
    assertRows("2=10");
  }

  @Test
  void stopsAtTheDeleteOfAZeroKeyThatNoRowHasHad() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    assertStopAndSkip("REPLICA IDENTITY", () -> readChange("d", 0, 0, formatWal(2, 150, 200)));
    readChange("d", 0, 0, formatWal(3, 250, 300));
  }

  /** PostgreSQL refuses ALTER TABLE while two rows share a key. */
  @Test
  void appliesTheChangesOfArrivedRowsAfterAColumnWasAdded() {
    moveRow(1, 2, 10, 300);
    readWithSchema("c", 3, 30, formatWal(2, 250, 400));
    addFeeColumn();
    String format =
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'cents'},"
            + "{'field':'fee','optional':true}]}]},'payload':{'op':'%s','before':"
            + "{'id':%d,'cents':%d,'fee':7},'after':%s,'source':{%s}}}";
    readRecord(
        3, format.formatted("u", 3, 30, "{'id':3,'cents':31,'fee':7}", formatWal(2, 250, 500)));
    readRecord(2, format.formatted("d", 2, 10, "null", formatWal(2, 250, 600)));
    assertRows("3=31");
  }

  @Test
  void stopsAtADifferingOldRowOfAnInsertDespiteAnotherRowsMove() {
    moveRow(1, 2, 10, 300);
    readWithSchema("c", 3, 30, formatWal(2, 250, 400));
    assertStop("DEFERRABLE", () -> readWithSchema("d", 3, 31, formatWal(2, 250, 500)));
  }

  @Test
  void appliesManyMovesOfKeysThatAreSentAsTextToUnusedOnes() {
    for (int id = 1; id <= 100; id++) {
      String source = formatWal(2, 250, 1000 + id);
      String format = "{'op':'%s','%s':{'id':'%d','cents':7},'source':{%s}}";
      readRecord(id, format.formatted("d", "before", 50_000 + id, source));
      readRecord(
          id, format.formatted("c", "after", id % 2 == 0 ? 60_000 + id : 600_000 + id, source));
    }
    assertThat(rowsById.values()).filteredOn(row -> !row.deleted()).hasSize(100);
  }

  /** The replica also sends the old primary's last transactions from its own, lower positions. */
  @ParameterizedTest
  @CsvSource({"b:1,true", "a:3,true", "b:1,false"})
  void stopsAtACreateOfAMovableRowInAQuietPartitionAfterAFailover(
      String gtid, boolean deleteIsRead) {
    keyFormat = "{'seller':%d}";
    partitionCount = 2;
    headers.put(RUN_ID_HEADER, "first");
    readChange("c", 2, 20, formatBinlog("a:1", 1, 100, 1));
    if (deleteIsRead) {
      partition = 1;
      readChange("d", 1, 10, formatBinlog("a:2", 2, 100, 2));
      partition = 0;
    }
    headers.put(RUN_ID_HEADER, "second");
    assertStop("failover", () -> readChange("c", 1, 11, formatBinlog(gtid, 1, 900, 3)));
  }

  /** With message.key.columns, a change of the primary key is one update. */
  @ParameterizedTest
  @CsvSource({"5>999 7>5 999>7", "5>7 7>5"})
  void exchangesPrimaryKeysUnderOneRecordKey(String moves) {
    keyFormat = "{'seller':2}";
    headers.put("__debezium.oldkey", "{'seller':1}");
    readWithSchema("c", 5, 50, formatWal(2, 250, 300));
    readWithSchema("c", 7, 70, formatWal(moves.contains("999") ? 2 : 3, 250, 310));
    headers.clear();
    long lsn = 400;
    for (String move : Splitter.on(' ').split(moves)) {
      List<String> ids = Splitter.on('>').splitToList(move);
      int cents = ids.getLast().equals("5") ? 70 : 50;
      readRecord(
          0,
          ("{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'cents'}]}]},"
                  + "'payload':{'op':'u','before':{'id':%s,'cents':%d},"
                  + "'after':{'id':%3$s,'cents':%2$d},'source':{%4$s}}}")
              .formatted(
                  ids.getFirst(),
                  cents,
                  ids.getLast(),
                  formatWal(moves.contains("999") ? 2 : 4, 250, lsn++)));
    }
    assertRows("5=70 7=50");
  }

  /** Each row stays in the partition of its cents, so neither sees the other's arrival. */
  @ParameterizedTest
  @CsvSource({
    "true,5>7>51 7>5>70", "false,5>7>51 7>5>70",
    "true,5>9>51 7>5>70 9>7>51", "false,5>9>51 7>5>70 9>7>51",
    "true,7>8>70 5>8>51 8>5>70 8>7>51", "false,7>8>70 5>8>51 8>5>70 8>7>51"
  })
  void exchangesPrimaryKeysUnderRecordKeysOfDifferentPartitions(boolean hasIdInKey, String moves) {
    partitionCount = 2;
    readMovableChange(hasIdInKey, 0, 5, 51, formatWal(1, 9000, 100));
    readMovableChange(hasIdInKey, 0, 7, 70, formatWal(1, 9000, 200));
    long lsn = 300;
    for (String move : Splitter.on(' ').split(moves)) {
      int[] values = Splitter.on('>').splitToStream(move).mapToInt(Integer::parseInt).toArray();
      lsn += 100;
      readMovableChange(hasIdInKey, values[0], values[1], values[2], formatWal(2, 9100, lsn));
    }
    assertRows("5=70 7=51");
  }

  @Test
  void removesTheTemporaryKeysOfMoreMovableRowsThanItRemembers() {
    partitionCount = 2;
    readMovableChange(false, 0, 1, 0, formatWal(1, 50, 100));
    for (int id = 2; id <= 100; id++) {
      readMovableChange(false, 0, id, 2 * id, formatWal(2, 150, 100L * id));
    }
    readMovableChange(false, 2, 1002, 4, formatWal(2, 150, 20_000));
    assertThat(formatRows()).startsWith("1=0 3=6").endsWith("1002=4");
  }

  /** With 1,024 partitions, each cursor keeps 64 upserts. */
  @ParameterizedTest
  @ValueSource(ints = {2, 1_024})
  void exchangesPrimaryKeysAroundMoreUpsertsThanItRemembers(int nextPartitionCount) {
    partitionCount = nextPartitionCount;
    readHalfOfAnExchange();
    readMovableChange(false, 5, 7, 51, formatWal(2, 91_000, 20_000));
    assertThat(formatRows()).as("the exchanged rows").startsWith("5=70 7=51");
  }

  @Test
  void stopsAtAChangedPrimaryKeyAmongTheUpsertsThatItHasEvicted() {
    partitionCount = 1_024;
    readHalfOfAnExchange();
    readMovableChange(false, 0, 1, 51, formatWal(2, 91_000, 19_000));
    assertStopAndSkip(
        "DEFERRABLE", () -> readMovableChange(false, 5, 7, 51, formatWal(2, 91_000, 20_000)));
    assertThat(formatRows()).contains(" 7=51 ");
  }

  /** Row 7 moves to key 5, and 100 rows are inserted into the partition of that key's row. */
  private void readHalfOfAnExchange() {
    readMovableChange(false, 0, 5, 51, formatWal(1, 90_000, 100));
    readMovableChange(false, 0, 7, 70, formatWal(1, 90_000, 200));
    readMovableChange(false, 7, 5, 70, formatWal(2, 91_000, 300));
    for (int id = 10; id < 110; id++) {
      readMovableChange(
          false, 0, id, 51 + partitionCount * (75 + id), formatWal(2, 91_000, 100L * id));
    }
  }

  /** Row 1 has moved while no connector ran; an LSN of 60 is that of a restored source. */
  @ParameterizedTest
  @CsvSource({"true,900", "false,900", "true,60", "false,60"})
  void appliesANewSnapshotOfARowThatHasMovedToAnotherPartition(boolean wasEmpty, long lsn) {
    keyFormat = "{'seller':%d}";
    partitionCount = 2;
    headers.put(RUN_ID_HEADER, "first");
    partition = wasEmpty ? 1 : 0;
    readChange("c", 2, 20, formatWal(1, 50, 100));
    partition = 1;
    readChange("c", 1, 10, formatWal(2, 150, 200));
    headers.put(RUN_ID_HEADER, "second");
    partition = 0;
    Runnable read = () -> readChange("r", 1, 11, formatWal(3, 0, lsn));
    if (wasEmpty) {
      read.run();
    } else {
      assertStopAndSkip("a new snapshot", read);
    }
    assertRows("1=11 2=20");
  }

  /** Under the default replica identity, the delete's record key has 0 cents. */
  @Test
  void stopsAtADeleteWithoutItsRecordKeyInALongTransaction() {
    partitionCount = 2;
    readMovableChange(true, 0, 1, 11, formatWal(1, 9_000_000, 100));
    assertStop(
        "does not order", () -> readMovableChange(true, 1, 0, 0, formatWal(1, 9_000_000, 200)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"binlog", "gtid"})
  void keepsARowThatACompressedTransactionInsertsAgainInAnotherPartition(String shape) {
    partitionCount = 2;
    readMovableChange(true, 0, 1, 10, formatPosition(shape, 1));
    readMovableChange(true, 0, 1, 11, formatPosition(shape, 2) + ",'row':0");
    for (int i = 0; i < 2; i++) {
      readMovableChange(true, 1, 0, 10, formatPosition(shape, 2) + ",'row':5");
      readMovableChange(true, 0, 2, 20, formatPosition(shape, 3));
      assertRows("1=11 2=20");
    }
  }

  @Test
  void stopsAtTheDeleteOfAMovableRowThatItsCompressedTransactionHasInserted() {
    partitionCount = 2;
    readMovableChange(true, 0, 1, 10, formatPosition("gtid", 1) + ",'row':3");
    assertStop(
        "does not order",
        () -> readMovableChange(true, 1, 0, 10, formatPosition("gtid", 1) + ",'row':5"));
  }

  @ParameterizedTest
  @CsvSource({"sequence,id", "binlog,id", "gtid,id", "sequence,seller", "gtid,seller"})
  void appliesAReadOfAKeyThatItsNewTypeMovesToAQuietPartition(String shape, String keyName) {
    partitionCount = 2;
    keyFormat = keyFormat.replace("id", keyName);
    readChange("c", 2, 20, formatPosition(shape, 1));
    partition = 1;
    readChange("c", 1, 10, formatPosition(shape, 2));
    keyFormat = WIDENED_KEY.replace("id", keyName);
    partition = 0;
    Runnable read = () -> readChange("r", 1, 11, formatReadPosition(shape, 4));
    if (keyName.equals("seller")) {
      assertStop("may omit rows", read);
      cursorsByName.replaceAll(
          (_, cursor) -> cursor.replace("shared_keys\":false", "shared_keys\":true"));
    }
    if (shape.equals("sequence") && keyName.equals("seller")) {
      assertStopAndSkip("REPLICA IDENTITY", read);
    } else {
      read.run();
    }
    recordIdle();
    assertRows("1=11 2=20");
    readChange("d", 1, 11, formatPosition(shape, 5));
    assertRows("2=20");
  }

  /** The same two records follow an insert at a free key, which the delete must remove. */
  @Test
  @ExpectedFailure("1=10")
  void keepsTheRowAtADeferrableKeyThatAnotherRowPassesThrough() {
    readWithSchema("c", 1, 10, formatWal(1, 50, 100));
    readWithSchema("c", 1, 11, formatWal(2, 150, 200));
    readWithSchema("d", 1, 11, formatWal(2, 150, 300));
    assertRows("1=10");
  }

  @Test
  void appliesManyChangesOfARecordKeyThatIsNotThePrimaryKey() {
    for (int i = 1; i <= 100; i++) {
      int id = 1 + 37 * i % 101;
      keyFormat = "{'cents':1}";
      readWithSchema("d", id, 1, formatWal(2, 250, 1000 + i));
      keyFormat = "{'cents':2}";
      headers.put("__debezium.oldkey", "{'cents':1}");
      readWithSchema("c", id, 2, formatWal(2, 250, 1000 + i));
      headers.clear();
    }
    assertThat(rowsById.values()).filteredOn(row -> !row.deleted()).hasSize(100);
  }

  @Test
  void appliesAReadAndStopsAtATombstoneAfterTheKeyTypeHasReturned() {
    partitionCount = 2;
    String firstFormat = keyFormat;
    readChange("c", 1, 10, formatWal(1, 50, 100));
    keyFormat = WIDENED_KEY;
    readChange("c", 2, 20, formatWal(2, 150, 200));
    keyFormat = firstFormat;
    gapOffsetCount = 1;
    assertStopAndSkip("the record key has changed", () -> readRecord(3, null));
    readChange("r", 1, 11, "'snapshot':'incremental'");
    recordIdle();
    assertRows("1=11 2=20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void appliesANewRunsReadAfterTheKeyTypeHasReturned(String shape) {
    restartWithTheFirstKeyType(shape);
    readChange("r", 1, 11, formatReadPosition(shape, 3));
    recordIdle();
    assertRows("1=11 2=20");
  }

  @Test
  @ExpectedFailure("1=10 2=20")
  void appliesANewRunsReadWithoutAPositionAfterTheKeyTypeHasReturned() {
    restartWithTheFirstKeyType("sequence");
    readChange("r", 1, 11, "'snapshot':'incremental'");
    recordIdle();
    assertRows("1=11 2=20");
  }

  @Test
  void stopsAtAReadOfAnotherGtidOriginAfterTheKeyTypeHasReturned() {
    restartWithTheFirstKeyType("gtid");
    String source = formatReadPosition("gtid", 3).replace("a:", "b:");
    assertStopAndSkip("has returned", () -> readChange("r", 1, 11, source));
    recordIdle();
    assertRows("1=11 2=20");
  }

  private void restartWithTheFirstKeyType(String shape) {
    partitionCount = 2;
    String firstFormat = keyFormat;
    readChange("c", 1, 10, formatPosition(shape, 1));
    keyFormat = WIDENED_KEY;
    readChange("c", 2, 20, formatPosition(shape, 2));
    keyFormat = firstFormat;
    headers.put(RUN_ID_HEADER, "second");
  }

  /** The leaf tables of a partitioned table each have a key schema of their own name. */
  @Test
  void appliesTheTombstoneOfOneOfSeveralTablesThatShareTheTopic() {
    partitionCount = 2;
    for (int id = 1; id <= 2; id++) {
      keyFormat = WIDENED_KEY.replace("'fields'", "'name':'leaf" + id + "','fields'");
      readChange("c", id, 10 * id, formatPosition("sequence", id));
    }
    keyFormat = WIDENED_KEY.replace("'fields'", "'name':'leaf1','fields'");
    gapOffsetCount = 1;
    readRecord(1, null);
    recordIdle();
    assertRows("2=20");
  }

  /** An identity of cents alone gives the same delete for a row with any id. */
  @Test
  @ExpectedFailure("key column id is '0' in the old row")
  void deletesAZeroKeyUnderAnIdentityIndexOnTheRecordKey() {
    addFeeColumn();
    readUnderIdentityIndex("c", 0, formatWal(1, 50, 100));
    readUnderIdentityIndex("d", 0, formatWal(2, 150, 200));
    assertRows("");
  }

  /** Under FULL, a displaced row whose fee is 0 gives the same delete. */
  @Test
  @ExpectedFailure("DEFERRABLE")
  void deletesAMovedRowUnderAnIdentityIndexOnTheRecordKey() {
    addFeeColumn();
    readUnderIdentityIndex("c", 1, formatWal(1, 50, 100));
    readUnderIdentityIndex("d", 1, formatWal(2, 150, 200));
    readRecord(1, null);
    headers.put("__debezium.oldkey", keyFormat.formatted(1).replace('\'', '"'));
    readUnderIdentityIndex("c", 2, formatWal(2, 150, 200));
    headers.clear();
    readUnderIdentityIndex("d", 2, formatWal(2, 150, 300));
    assertRows("");
  }

  /** The record key and the identity are cents and id, so a delete has the placeholder 0 as fee. */
  private void readUnderIdentityIndex(String operation, int id, String source) {
    keyFormat = "{'cents':10,'id':%d}";
    readRecord(
        id,
        ("{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'cents'},"
                + "{'field':'fee'}]}]},'payload':%s}")
            .formatted(
                formatChange(operation, id, 10, source)
                    .replace(
                        "'cents'", "'fee':%d,'cents'".formatted(operation.equals("d") ? 0 : 7))));
  }

  private void addFeeColumn() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee BIGINT;")
            .compileChange(schema);
  }

  /** An id of 0 stands for no row. The record key is cents, or cents and id. */
  private void readMovableChange(
      boolean hasIdInKey, int oldId, int newId, int cents, String source) {
    keyFormat = "{'cents':" + cents + (hasIdInKey ? ",'id':%d}" : "}");
    if (hasIdInKey && oldId != 0 && newId != 0) {
      headers.put("__debezium.newkey", keyFormat.formatted(newId).replace('\'', '"'));
      readMovableChange(true, oldId, 0, cents, source);
      readRecord(oldId, null);
      headers.clear();
      headers.put("__debezium.oldkey", keyFormat.formatted(oldId).replace('\'', '"'));
      readMovableChange(true, 0, newId, cents, source);
      headers.clear();
      return;
    }
    partition = cents % partitionCount;
    readRecord(
        Math.max(oldId, newId),
        ("{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'cents'}]}]},"
                + "'payload':{'op':'%s','before':%s,'after':%s,'source':{%s}}}")
            .formatted(
                oldId == 0 ? "c" : newId == 0 ? "d" : "u",
                oldId == 0 ? "null" : "{'id':%d,'cents':%d}".formatted(oldId, cents),
                newId == 0 ? "null" : "{'id':%d,'cents':%d}".formatted(newId, cents),
                source));
  }

  private void moveRow(int oldId, int newId, int cents, long lsn) {
    readWithSchema("d", oldId, cents, formatWal(2, 250, lsn));
    readRecord(oldId, null);
    headers.put("__debezium.oldkey", keyFormat.formatted(oldId));
    readWithSchema("c", newId, cents, formatWal(2, 250, lsn));
    headers.clear();
  }

  private void readWithSchema(String operation, int id, int cents, String source) {
    partition = id % partitionCount;
    readRecord(
        id,
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'id'},{'field':'cents'}]}]},'payload':%s}"
            .formatted(formatChange(operation, id, cents, source)));
  }
}
