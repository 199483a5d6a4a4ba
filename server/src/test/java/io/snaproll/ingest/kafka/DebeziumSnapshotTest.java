package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaced workers, and snapshots of a table whose record key is not its primary key. */
final class DebeziumSnapshotTest extends DebeziumFixture {
  private static final String SELLER_KEY_FORMAT = "{'seller':1,'id':%d}";

  @ParameterizedTest
  @CsvSource({
    "sequence,false", "binlog,false", "gtid,false",
    "sequence,true", "binlog,true", "gtid,true"
  })
  void dropsAnInitialSnapshotThatALaterRunHasReplaced(String shape, boolean hasStreamed) {
    selectRun(9_000);
    readChange("r", 2, 20, formatInitialPosition(shape, 9_000));
    if (hasStreamed) {
      readChange("u", 2, 20, formatPosition(shape, 9_001));
    }
    selectRun(1);
    readChange("r", 1, 10, formatInitialPosition(shape, 1));
    readChange("r", 2, 19, formatInitialPosition(shape, 1));
    readChange("c", 3, 30, formatPosition(shape, 2));
    recordIdle();
    assertRows("2=20");
  }

  @Test
  void completesAnInitialSnapshotAtTheSamePositionByARunWhoseClockIsBehind() {
    selectRun(9_000);
    readChange("r", 1, 10, formatInitialPosition("binlog", 9_000));
    selectRun(1);
    readChange("r", 1, 10, formatInitialPosition("binlog", 9_000));
    readChange("r", 2, 20, formatInitialPosition("binlog", 9_000));
    assertRows("1=10 2=20");
  }

  /** With so many partitions, the waiting rows of each have at most 1 KiB. */
  @Test
  @ExpectedFailure("1=11 ")
  void showsNoEarlierStateIfManyRowsWaitBehindABlockingSnapshot() {
    partitionCount = 4_096;
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("r", 1, 12, formatWal(1_000, 150, 150));
    for (int id = 1; id <= 50; id++) {
      readChange("u", id, 11, formatWal(2, 150, 200L * id));
    }
    assertThat(formatRows()).startsWith("1=12");
  }

  /** The first worker resumes before it reads the table, so its reads have the latest time. */
  @ParameterizedTest
  @CsvSource({"binlog,false", "binlog,true", "gtid,true"})
  void dropsAReplacedInitialSnapshotThatWasPausedBetweenTables(String shape, boolean hasStreamed) {
    selectRun(9_000);
    recordTimeMillis = 9_000;
    readChange("r", 2, 20, formatInitialPosition(shape, 9_000));
    if (hasStreamed) {
      readChange("u", 2, 20, formatPosition(shape, 9_001));
    }
    selectRun(1_000);
    recordTimeMillis = 20_000;
    readRecord(
        1,
        formatChange("r", 1, 10, formatBinlog("", 6, 100, 20_000))
            .replace("'op'", "'ts_ms':20000,'op'"));
    readChange("d", 1, 10, formatPosition(shape, 2_000));
    recordIdle();
    assertRows("2=20");
  }

  /** The second run repeats the initial snapshot, and finds all of its tables empty. */
  @Test
  @ExpectedFailure("1=10 2=20")
  void removesTheRowsOfATableThatIsEmptiedBetweenTwoInitialSnapshots() {
    selectRun(1);
    readChange("r", 1, 10, formatInitialPosition("sequence", 1));
    selectRun(9_000);
    readChange("c", 2, 20, formatPosition("sequence", 9_001));
    assertRows("2=20");
  }

  /** The gap is a transaction marker, and the first worker's clock is ahead. */
  @ParameterizedTest
  @ValueSource(ints = {1_999, 2_000})
  void stopsAtOverlappingRunsOnlyIfCompactionMayHaveReachedTheLaterOne(int compactedTimeMillis) {
    deleteRetention = Duration.ofDays(1);
    maxCompactedTimeMillis = compactedTimeMillis;
    selectRun(1);
    gapOffsetCount = 1;
    recordTimeMillis = 2_001;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    selectRun(2_000);
    Runnable read = () -> readChange("c", 2, 20, formatPosition("sequence", 2));
    if (compactedTimeMillis >= 2_000) {
      assertStopAndSkip("had started", read);
    } else {
      read.run();
    }
    assertRows("1=10 2=20");
  }

  /** The source deleted row 1 between the two snapshots. */
  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog"})
  void stopsAtAReplacedInitialSnapshotInAPartitionWithoutRecordsOfTheLaterRun(String shape) {
    partitionCount = 2;
    selectRun(9_000);
    readChange("r", 2, 20, "'snapshot':'last'," + formatInitialPosition(shape, 9_000));
    partition = 1;
    selectRun(1);
    for (int id : List.of(1, 3)) {
      readChange("r", id, 10, formatInitialPosition(shape, 1));
      assertStopAndSkip("no row for this partition", () -> checkSnapshots("t", true));
      checkSnapshots("t", true);
    }
  }

  /** The first run ends within its snapshot, or after it and before its offset commit. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void stopsATableThatARepeatedSnapshotFindsEmpty(boolean firstFinished, boolean hasLaterChange) {
    readInitialRow(1, "orders", "first");
    if (firstFinished) {
      readInitialRow(1, "refunds", "last");
      assertStopAndSkip("a new snapshot begins", () -> readInitialRow(9_000, "refunds", "first"));
    } else {
      readInitialRow(9_000, "refunds", "first");
    }
    checkSnapshots("orders", true);
    if (hasLaterChange) {
      readChange("c", 2, 20, formatPosition("sequence", 9_001));
    } else {
      readInitialRow(9_000, "refunds", "last");
      checkSnapshots("orders", false);
    }
    assertStopAndSkip("no row for this partition", () -> checkSnapshots("orders", !hasLaterChange));
    readChange("c", 3, 30, formatPosition("sequence", 9_002));
    checkSnapshots("orders", true);
    checkSnapshots("refunds", true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"new table", "other connector", "blocking", "same position"})
  void continuesAfterALaterRunsSnapshotThatShowsNoDelete(String kind) {
    readInitialRow(1, "orders", "last");
    selectRun(9_000);
    partition = 1;
    String source =
        switch (kind) {
          case "new table" -> "'table':'refunds'," + formatInitialPosition("sequence", 9_000);
          case "other connector" ->
              "'name':'other','table':'orders'," + formatInitialPosition("sequence", 9_000);
          case "blocking" -> "'table':'orders'," + formatPosition("sequence", 9_000);
          default -> "'table':'orders'," + formatInitialPosition("sequence", 1);
        };
    readChange("r", 2, 20, "'snapshot':'last'," + source);
    partition = 0;
    checkSnapshots("orders", true);
    assertRows("1=10 2=20");
  }

  /** The connector has streamed no commit, so the blocking snapshot has no previous one. */
  @Test
  @ExpectedFailure("a new snapshot begins")
  void appliesABlockingSnapshotThatIsARestartedConnectorsFirstTransaction() {
    readInitialRow(1, "orders", "last");
    readInitialRow(9_000, "orders", "last");
    assertRows("1=10");
  }

  private void readInitialRow(int runStartMillis, String table, String marker) {
    selectRun(runStartMillis);
    cursorTableName = table;
    readChange(
        "r",
        1,
        10,
        "'table':'%s','snapshot':'%s',%s"
            .formatted(table, marker, formatInitialPosition("sequence", runStartMillis)));
  }

  /** Runs the periodic check of the table's current partition. */
  private void checkSnapshots(String table, boolean isAtEnd) {
    cursorTableName = table;
    PartitionReader reader = createReader(decodeCursor());
    reader.updateMissedSnapshot(
        () -> InitialSnapshots.collectSnapshots(cursorsByName.values()), () -> isAtEnd);
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
    checkState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoFailoverAfterASnapshotOfMovableRows(boolean incremental) {
    partitionCount = 2;
    keyFormat = SELLER_KEY_FORMAT;
    selectRun(1);
    readChange("c", 1, 10, formatPosition("gtid", 1));
    if (incremental) {
      readChange("r", 1, 10, formatReadPosition("gtid", 100));
    } else {
      selectRun(2);
      assertStopAndSkip(
          "a new snapshot", () -> readChange("r", 1, 10, formatInitialPosition("gtid", 100)));
    }
    partition = 1;
    selectRun(3);
    readChange("c", 2, 20, formatPosition("gtid", 101));
    assertRows("1=10 2=20");
  }

  @ParameterizedTest
  @CsvSource({"u,1,1=11", "u,2,1=11", "d,1,''", "d,2,''"})
  void stopsAtAnIncrementalReadIfTheReplicaIdentityMayLackTheRecordKey(
      String operation, int nextPartitionCount, String expected) {
    partitionCount = nextPartitionCount;
    keyFormat = SELLER_KEY_FORMAT;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    partition = partitionCount - 1;
    keyFormat = "{'seller':0,'id':%d}";
    readChange(operation, 1, 11, formatPosition("sequence", 2));
    partition = 0;
    keyFormat = SELLER_KEY_FORMAT;
    assertStop("REPLICA IDENTITY", () -> readChange("r", 1, 10, formatReadPosition("sequence", 3)));
    assertRows(expected);
  }

  /** The update has the whole old row; the delete, under the default identity, lacks its key. */
  @Test
  void stopsAtADeleteWithoutItsRecordKeyAfterAnUpdateWithAnOldRow() {
    readUpdateWithOldRow();
    keyFormat = "{'cents':0,'id':%d}";
    assertStopAndSkip(
        "REPLICA IDENTITY", () -> readChange("d", 1, 0, formatPosition("sequence", 2)));
    readChange("d", 2, 0, formatPosition("sequence", 3));
    assertRows("");
  }

  /** Row 9 is in a source partition with REPLICA IDENTITY FULL, and row 1 in one without. */
  @ParameterizedTest
  @CsvSource({"d,0,''", "u,11,1=11"})
  void stopsAtAChangeWithoutItsOldRecordKeyAfterADeleteWithIt(
      String operation, int cents, String expected) {
    readDeleteWithOldRow("");
    keyFormat = "{'cents':" + cents + ",'id':%d}";
    assertStopAndSkip(
        "REPLICA IDENTITY", () -> readChange(operation, 1, cents, formatPosition("sequence", 2)));
    assertRows(expected);
  }

  /** The identity may be an index on the record key, under which an update has no old row. */
  @Test
  void stopsOnlyAtADeleteWithoutItsRecordKeyAfterADeleteWithPartOfTheOldRow() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee BIGINT;")
            .compileChange(schema);
    readDeleteWithOldRow("'fee':null,");
    readChange("u", 1, 10, formatPosition("sequence", 2));
    assertRows("1=10");
    keyFormat = "{'cents':0,'id':%d}";
    assertStop("REPLICA IDENTITY", () -> readChange("d", 1, 0, formatPosition("sequence", 3)));
  }

  private void readDeleteWithOldRow(String otherFields) {
    keyFormat = "{'cents':10,'id':%d}";
    readRecord(
        9,
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'cents'}]}]},'payload':%s}"
            .formatted(
                formatChange("d", 9, 10, formatPosition("sequence", 1))
                    .replace("'cents'", otherFields + "'cents'")));
  }

  @Test
  void stopsOnceAtAnIncrementalSnapshotWhoseRecordKeyLacksThePrimaryKey() {
    keyFormat = "{'seller':1}";
    readChange("r", 1, 10, formatInitialPosition("gtid", 1));
    assertStopAndSkip("may omit", () -> readChange("r", 2, 20, formatReadPosition("gtid", 3)));
    readChange("r", 3, 30, formatReadPosition("gtid", 4));
    recordIdle();
    assertRows("1=10 2=20 3=30");
  }

  private void readUpdateWithOldRow() {
    keyFormat = "{'cents':10,'id':%d}";
    readRecord(
        1,
        formatChange("u", 1, 10, formatPosition("sequence", 1))
            .replace("'after'", "'before':{'id':1,'cents':10},'after'"));
  }

  /** The delete's placeholder key selects a partition that has had no update. */
  @Test
  @ExpectedFailure("1=10")
  void restoresNoDeletedRowAfterTheReplicaIdentityReturnsToTheDefault() {
    partitionCount = 2;
    readUpdateWithOldRow();
    partition = 1;
    keyFormat = "{'cents':0,'id':%d}";
    readChange("d", 1, 0, formatPosition("sequence", 2));
    partition = 0;
    keyFormat = "{'cents':10,'id':%d}";
    readChange("r", 1, 10, formatReadPosition("sequence", 3));
    recordIdle();
    assertRows("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"update", "delete", "skip"})
  void appliesIncrementalReadsOnceAnyPartitionHasAnOldRecordKeyOrASkip(String cause) {
    partitionCount = 2;
    keyFormat = "{'cents':10,'id':%d}";
    String position = formatPosition("sequence", 1);
    Runnable read = () -> readChange("r", 1, 10, formatReadPosition("sequence", 3));
    switch (cause) {
      case "update" ->
          readRecord(
              1,
              formatChange("u", 1, 10, position)
                  .replace("'after'", "'before':{'id':1,'cents':10},'after'"));
      case "delete" ->
          readRecord(
              1,
              "{'schema':{'fields':[{'field':'after','fields':[{'field':'cents'}]}]},'payload':%s}"
                  .formatted(formatChange("d", 1, 10, position)));
      default -> assertStopAndSkip("REPLICA IDENTITY", read);
    }
    read.run();
    partition = 1;
    readChange("r", 2, 10, formatReadPosition("sequence", 3));
    recordIdle();
    assertRows("1=10 2=10");
  }

  /** An initial snapshot has neither a previous commit nor a GTID. */
  private static String formatInitialPosition(String shape, int transactionId) {
    return shape.equals("sequence")
        ? formatWal(transactionId, 0, 100L * transactionId)
        : formatPosition("binlog", transactionId);
  }
}
