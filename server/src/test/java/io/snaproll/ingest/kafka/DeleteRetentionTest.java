package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Expired tombstones behind the cursors of formats 1 and 2, which have no record's timestamp. */
final class DeleteRetentionTest extends DebeziumFixture {
  private static final int DAY_MILLIS = 86_400_000;
  private static final int READ_MILLIS = 10 * DAY_MILLIS;
  private static final int BEFORE_EXPIRY_MILLIS = READ_MILLIS + 3_600_000;
  private static final int AFTER_EXPIRY_MILLIS = READ_MILLIS + DAY_MILLIS + 1;

  private long lakeCreateTimeMillis;

  @BeforeEach
  void enableCompaction() {
    deleteRetention = Duration.ofMillis(DAY_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"c,sequence", "c,gtid", "r,sequence", "r,binlog"})
  void stopsOnceAtAGapThatIsOlderThanTheRetention(String operation, String shape) {
    writeFormat2Cursor(operation, formatPosition(shape, READ_MILLIS));
    assertStopAndSkip("delete.retention.ms", () -> checkGap(AFTER_EXPIRY_MILLIS));
    checkGap(AFTER_EXPIRY_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"c,sequence", "c,gtid", "r,sequence", "r,binlog"})
  void passesAGapAfterABriefLag(String operation, String shape) {
    writeFormat2Cursor(operation, formatPosition(shape, READ_MILLIS));
    checkGap(BEFORE_EXPIRY_MILLIS);
  }

  @Test
  void stopsAtAnOldGapThatALaterFetchReaches() {
    writeFormat2Cursor("c", formatPosition("sequence", READ_MILLIS));
    checkFetch(AFTER_EXPIRY_MILLIS, List.of(createRecord(1, READ_MILLIS)));
    assertStop("delete.retention.ms", () -> checkGap(AFTER_EXPIRY_MILLIS));
  }

  @Test
  void passesARecentGapInAPartitionThatWasQuiet() {
    writeFormat2Cursor("c", formatPosition("sequence", 1));
    checkFetch(READ_MILLIS, List.of(createRecord(1, READ_MILLIS), createRecord(5, READ_MILLIS)));
  }

  @Test
  void passesAGapInALakeThatIsYoungerThanTheRetention() {
    lakeCreateTimeMillis = READ_MILLIS;
    writeFormat2Cursor("r", "'snapshot':'incremental'");
    checkGap(BEFORE_EXPIRY_MILLIS);
    assertStop("delete.retention.ms", () -> checkGap(AFTER_EXPIRY_MILLIS));
  }

  @Test
  void ignoresASourceTimeInTheFuture() {
    writeFormat2Cursor("c", formatPosition("sequence", 2 * READ_MILLIS));
    assertStop("delete.retention.ms", () -> checkGap(AFTER_EXPIRY_MILLIS));
  }

  @Test
  void passesAGapBeforeTheFirstRow() {
    checkGap(AFTER_EXPIRY_MILLIS);
  }

  @Test
  void usesTheRecordsThatAreFetchedAgainForFormat1() {
    cursorsByName.put(getCursorName(), "{\"offset\":1,\"versions\":{\"highest\":100}}");
    List<ConsumerRecord<byte[], byte[]>> records =
        List.of(createRecord(0, READ_MILLIS), createRecord(5, BEFORE_EXPIRY_MILLIS));
    assertStop("delete.retention.ms", () -> checkFetch(AFTER_EXPIRY_MILLIS, records));
    checkFetch(BEFORE_EXPIRY_MILLIS, records);
  }

  /** A tombstone with the new key type does not remove the record of row 1. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void stopsAFirstReadAtAnExpiredGapBeforeANewKeyType(boolean expired, boolean changesType) {
    checkFetch(
        expired ? AFTER_EXPIRY_MILLIS : BEFORE_EXPIRY_MILLIS,
        List.of(createRecord(0, READ_MILLIS)));
    recordTimeMillis = READ_MILLIS;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    if (changesType) {
      keyFormat = "{'schema':{'fields':[{'field':'id','type':'int64'}]},'payload':{'id':%d}}";
    }
    for (int id : List.of(2, 3)) {
      gapOffsetCount = 2;
      passGap();
      Runnable read = () -> readChange("c", id, id, formatPosition("sequence", id));
      if (expired && changesType && id == 2) {
        assertStopAndSkip("earlier encoding", read);
      } else {
        read.run();
      }
    }
    assertRows("1=10 2=2 3=3");
  }

  @Test
  void stopsAFirstReadAtAnExpiredGapBeforeANewTypeOfOtherKeyColumns() {
    String format =
        "{'schema':{'fields':[{'field':'seller'},{'field':'id','type':'%s'}]},"
            + "'payload':{'seller':1,'id':%%d}}";
    assertStopAtNewKeyFormat(format.formatted("int32"), format.formatted("int64"));
  }

  @Test
  @ExpectedFailure("Expecting code to raise a throwable")
  void stopsAFirstReadAtAnExpiredGapBeforeANewTypeOfOtherKeyColumnsWithoutSchemas() {
    assertStopAtNewKeyFormat("{'seller':1,'id':%d}", "{'seller':'1','id':%d}");
  }

  private void assertStopAtNewKeyFormat(String oldKeyFormat, String newKeyFormat) {
    checkFetch(AFTER_EXPIRY_MILLIS, List.of(createRecord(0, READ_MILLIS)));
    recordTimeMillis = READ_MILLIS - 10;
    keyFormat = oldKeyFormat;
    for (int id : List.of(1, 2)) {
      readChange("c", id, id, formatPosition("sequence", id));
      gapOffsetCount = 2;
      passGap();
    }
    keyFormat = newKeyFormat;
    assertStop("earlier encoding", () -> readChange("c", 3, 3, formatPosition("sequence", 3)));
  }

  /** The missing offsets had the delete of row 1 and its tombstone, with a new key type. */
  @Test
  @ExpectedFailure("1=10")
  void omitsARowWhoseExpiredDeleteWasTheOnlyChangeWithANewKeyType() {
    checkFetch(AFTER_EXPIRY_MILLIS, List.of(createRecord(0, READ_MILLIS)));
    recordTimeMillis = READ_MILLIS;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    gapOffsetCount = 2;
    passGap();
    assertRows("");
  }

  /** The gap had the tombstone of row 1, which expired while the retention was a day. */
  @Test
  @ExpectedFailure("1=10")
  void removesARowWhoseTombstoneExpiredBeforeTheRetentionWasRaised() {
    writeFormat2Cursor("c", formatPosition("sequence", READ_MILLIS));
    deleteRetention = Duration.ofDays(7);
    checkGap(AFTER_EXPIRY_MILLIS);
    assertRows("");
  }

  private void writeFormat2Cursor(String operation, String source) {
    readChange(operation, 1, 10, source);
    ObjectNode cursor = Json.MAPPER.readTree(decodeCursor().encode()).asObject().put("format", 2);
    cursor.retain("format", "topic_id", "offset", "debezium");
    cursor.withObjectProperty("debezium").retain("sequencer", "run_id");
    cursorsByName.put(getCursorName(), cursor.toString());
    assertThat(decodeCursor().lacksZeroKeyColumns).as("decoded as format 2").isTrue();
  }

  private void checkGap(long nowMillis) {
    checkFetch(nowMillis, List.of(createRecord(5, nowMillis)));
  }

  private void checkFetch(long nowMillis, List<ConsumerRecord<byte[], byte[]>> records) {
    PartitionReader reader = createReader(decodeCursor());
    reader.checkDeleteRetention(
        records, records.getLast().offset() + 1, lakeCreateTimeMillis, nowMillis);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, long timestampMillis) {
    return new ConsumerRecord<>(
        "topic",
        0,
        offset,
        timestampMillis,
        TimestampType.CREATE_TIME,
        0,
        0,
        null,
        null,
        new RecordHeaders(),
        Optional.empty());
  }
}
