package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Erasure;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single cases of resent batches, replaced runs and snapshots. */
final class DebeziumFaultTest extends DebeziumFixture {
  private static final String INCREMENTAL = "'snapshot':'incremental'";

  @ParameterizedTest
  @ValueSource(strings = {"", "run"})
  void ignoresAResentBatchThatBeginsWithATombstoneOrARead(String runId) {
    headers.put(RUN_ID_HEADER, runId);
    readChange("d", 1, 0, formatPosition("sequence", 1));
    for (int i = 0; i < 2; i++) {
      recordTimeMillis = 100;
      readRecord(1, null);
      readChange("r", 2, 20, INCREMENTAL);
      readChange("c", 1, 11, formatPosition("sequence", 2));
      readChange("u", 2, 21, formatPosition("sequence", 3));
      assertRows("1=11 2=21");
    }
    recordIdle();
    assertRows("1=11 2=21");
  }

  @Test
  void letsTheReadsOfAReplacedRunFillOnlyMissingRows() {
    selectRun(2);
    readChange("u", 1, 11, formatPosition("gtid", 2));
    selectRun(1);
    readChange("r", 1, 10, INCREMENTAL);
    readChange("r", 2, 20, INCREMENTAL);
    recordIdle();
    assertRows("1=11 2=20");
  }

  @Test
  void acceptsARunWithAnEarlierIdOnceItHasSentChangesAloneForAMinute() {
    selectRun(2);
    readChange("u", 1, 10, formatWal(1, 50, 100));
    selectRun(1);
    readChange("u", 1, 11, formatWal(2, 150, 200));
    gapOffsetCount = 1;
    readChange("r", 2, 20, INCREMENTAL);
    readChange("u", 1, 12, formatWal(70_000, 250, 300));
    recordPartitionEnd();
    assertRows("1=12 2=20");
  }

  @Test
  void continuesAtABlockingSnapshotOfANewRun() {
    selectRun(1);
    readChange("c", 1, 10, formatWal(1, 50, 100));
    selectRun(2);
    readChange("r", 1, 12, formatWal(4, 150, 150));
    readChange("u", 1, 11, formatWal(2, 150, 200));
    assertRows("1=12");
    readChange("u", 1, 12, formatWal(3, 250, 300));
    readChange("u", 1, 13, formatWal(5, 350, 400));
    recordIdle();
    assertRows("1=13");
  }

  @Test
  void keepsAnOperatorsDeleteOfARowThatWasDeferred() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    gapOffsetCount = 1;
    readChange("r", 2, 20, INCREMENTAL);
    recordIdle();
    deleteRow(2);
    gapOffsetCount = 1;
    readChange("c", 3, 30, formatWal(2, 150, 200));
    recordIdle();
    assertRows("1=10 3=30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void restoresARowThatAnOperatorHasDeletedByAnIncrementalSnapshot(String shape) {
    readChange("c", 1, 10, formatPosition(shape, 1));
    for (int i = 2; i <= 3; i++) {
      deleteRow(1);
      readChange("r", 1, 10, formatReadPosition(shape, i));
      recordIdle();
      assertRows("1=10");
    }
  }

  @Test
  void winsOverAnOperatorsDeleteAfterTheSourceWasRestored() {
    readChange("c", 1, 10, formatWal(1, 800, 900));
    assertStopAndSkip("log went back", () -> readChange("c", 2, 20, formatWal(2, 100, 200)));
    deleteRow(2);
    readChange("c", 2, 21, formatWal(3, 250, 300));
    assertRows("1=10 2=21");
  }

  @Test
  void stopsAtADeferredRowThatANewViewMakesInvalid() {
    gapOffsetCount = 1;
    readChange("r", 1, 5_000_000_000L, INCREMENTAL);
    readChange("r", 2, 20, INCREMENTAL);
    String ddl =
        "CREATE MATERIALIZED VIEW n AS SELECT id, SUM(CAST(cents AS INTEGER)) AS s FROM t GROUP BY"
            + " 1;";
    schema = SchemaDefinition.capture(schema, ddl).compileChange(schema);
    assertStop("overflows", this::recordIdle);
    assertStopAndSkip("overflows", this::checkState);
    recordIdle();
    assertRows("2=20");
  }

  @Test
  void boundsTheCursorsOfManyPartitionsDuringASnapshotWithGaps() {
    partitionCount = 96;
    for (int id = 1; id <= 300; id++) {
      gapOffsetCount = 1;
      readChange("r", id, id, INCREMENTAL);
      assertThat(decodeCursor().encode().length() * partitionCount).isLessThan(1 << 20);
    }
    recordIdle();
    assertThat(rowsById).hasSize(300);
  }

  @Test
  void keepsNoValueOfAWrittenRowInTheCursor() {
    gapOffsetCount = 1;
    readChange("r", 1, 987_654_321, INCREMENTAL);
    recordIdle();
    assertRows("1=987654321");
    assertThat(decodeCursor().encode()).doesNotContain("987654321");
  }

  @ParameterizedTest
  @CsvSource({
    "BIGINT,987654321,null",
    "BIGINT NOT NULL,987654321,0",
    "DATE NOT NULL,20823,0",
    "BOOLEAN NOT NULL,1,0"
  })
  void erasesTheValueOfAnUnfinishedReplayInTheCursor(String type, long value, String expected) {
    schema =
        SchemaDefinition.capture(
                """
                CREATE TABLE t (id INTEGER PRIMARY KEY, v BIGINT NOT NULL, cents %s)
                WITH (version_column = 'v');
                CREATE MATERIALIZED VIEW c AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;
                """
                    .formatted(type))
            .compile();
    gapOffsetCount = 1;
    readChange("c", 1, value, formatWal(1, 50, 100));
    readChange("c", 2, value, formatWal(2, 150, 200));
    readChange("c", 3, value, formatWal(3, 250, 300));
    readChange("c", 1, value, formatWal(1, 50, 100));
    readChange("c", 2, value, formatWal(2, 150, 200));
    Table table = schema.tables().getFirst();
    Erasure erasure = new Erasure(table.id(), List.of(2), List.of(List.of("1")));
    CursorEraser.listUpdates(erasure, table, _ -> cursorsByName)
        .forEach(update -> cursorsByName.put(update.name(), update.position()));
    assertThat(CursorEraser.listUpdates(erasure, table, _ -> cursorsByName)).isEmpty();
    readChange("c", 3, value, formatWal(3, 250, 300));
    recordIdle();
    assertRows("1=%s 2=%d 3=%2$d".formatted(expected, value));
  }

  /** Under REPLICA IDENTITY USING INDEX, SET id = 2 is one update without an old row. */
  @Test
  @ExpectedFailure("1=10 2=10")
  void removesTheOldKeyOfAnUpdateOutsideTheReplicaIdentity() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("u", 2, 10, formatWal(2, 150, 200));
    assertRows("2=10");
  }

  @Test
  void dropsTheWaitingRowsOfATruncatedTable() {
    gapOffsetCount = 1;
    readChange("r", 1, 10, INCREMENTAL);
    assertStopAndSkip("truncated", () -> readTruncate(1));
    readChange("c", 2, 20, formatWal(2, 150, 200));
    recordIdle();
    assertRows("2=20");
  }

  /** A truncate has no key, so its repeat may be in another partition. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void passesTheRepeatOfASkippedTruncate(int repeatPartition) {
    partitionCount = 2;
    gapOffsetCount = 1;
    readChange("c", 1, 10, formatPosition("sequence", 1));
    assertStopAndSkip("truncated", () -> readTruncate(2));
    deleteRow(1);
    readChange("c", 2, 20, formatPosition("sequence", 3));
    partition = repeatPartition;
    if (repeatPartition == 0) {
      readChange("c", 1, 10, formatPosition("sequence", 1));
    }
    readTruncate(2);
    partition = 0;
    readChange("c", 2, 20, formatPosition("sequence", 3));
    recordIdle();
    assertRows("2=20");
    assertStop("truncated", () -> readTruncate(4));
  }

  /** Compaction has removed the newer run's update of key 1, because the stale record follows. */
  @ParameterizedTest
  @ValueSource(strings = {"r", "u", "tombstone"})
  void stopsAtARecordOfAReplacedRunThatMayHaveSupersededAnUnreadOne(String operation) {
    deleteRetention = Duration.ofDays(1);
    selectRun(1);
    readChange("c", 1, 10, formatPosition("sequence", 1));
    recordPartitionEnd();
    selectRun(2);
    gapOffsetCount = 1;
    readChange("c", 2, 20, formatPosition("sequence", 3));
    selectRun(1);
    String source = operation.equals("r") ? INCREMENTAL : formatPosition("sequence", 1);
    String value = operation.equals("tombstone") ? null : formatChange(operation, 1, 10, source);
    assertStopAndSkip("was replaced", () -> readRecord(1, value));
    gapOffsetCount = 1;
    readRecord(1, value);
  }

  /** Compaction has removed all that run 2 sent before the stale read, its update to 11 too. */
  @Test
  @ExpectedFailure("1=10 2=20")
  void noticesAStaleReadThatPrecedesEveryRemainingRecordOfTheNewerRun() {
    deleteRetention = Duration.ofDays(1);
    selectRun(1);
    gapOffsetCount = 1;
    readChange("r", 1, 10, INCREMENTAL);
    selectRun(2);
    readChange("c", 2, 20, formatPosition("sequence", 3));
    recordIdle();
    assertRows("1=11 2=20");
  }

  /** PostgreSQL has no previous commit before the stream's first transaction has ended. */
  @Test
  void holdsBackTheChangesBeforeABlockingSnapshotThatTheFirstTransactionRequested() {
    readChange("r", 1, 10, formatWal(1, 0, 100));
    readChange("r", 1, 12, formatWal(4_000, 0, 140));
    readChange("u", 1, 11, formatWal(3_000, 150, 200));
    assertRows("1=12");
    readChange("u", 1, 12, formatWal(3_500, 250, 300));
    readChange("u", 1, 13, formatWal(6_000, 350, 400));
    recordPartitionEnd();
    assertRows("1=13");
  }

  /** Under READ COMMITTED, each table's rows have the time at which the snapshot began. */
  @Test
  void holdsBackTheChangesUpToTheFirstReadOfABlockingSnapshot() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    String read = formatChange("r", 1, 12, formatWal(1_000, 150, 150));
    readRecord(1, read.replace("'op'", "'ts_ms':9000,'op'"));
    readChange("u", 1, 11, formatWal(7_000, 150, 200));
    assertRows("1=12");
    readChange("u", 1, 12, formatWal(8_000, 250, 300));
    readChange("u", 1, 13, formatWal(9_500, 350, 400));
    recordPartitionEnd();
    assertRows("1=13");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{'id':1,'cents':10}"})
  void keepsARowDeletedWhileAReplayStallsAtAnUpdateBeforeItsTombstone(String oldRow) {
    selectRun(1);
    readChange("c", 1, 10, formatWal(1, 50, 100));
    gapOffsetCount = 3;
    recordTimeMillis = 10;
    readRecord(1, null);
    recordIdle();
    selectRun(2);
    for (int i = 2; i <= 3; i++) {
      String update = formatChange("u", 1, 10 + i, formatPosition("sequence", i));
      readRecord(1, update.replace("'after'", "'before':" + oldRow + ",'after'"));
      recordIdle();
      assertRows("");
    }
    readChange("d", 1, 13, formatPosition("sequence", 4));
    readChange("c", 1, 15, formatPosition("sequence", 5));
    recordIdle();
    assertRows("1=15");
  }

  /** The first run's records are 10 s later than their commits, and its id is 9 s later. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtAnUnknownRunIfTheLastOnesClockMayBeAhead(boolean tombstone) {
    selectRun(10_000);
    recordTimeMillis = 10_001;
    readChange("c", 1, 10, formatWal(1, 50, 100));
    selectRun(1_000);
    recordTimeMillis = 1_001;
    gapOffsetCount = tombstone ? 1 : 0;
    String value = tombstone ? null : formatChange("r", 1, 11, INCREMENTAL);
    passGap();
    assertStopAndSkip("clock", () -> readRecord(1, value));
    recordIdle();
    assertRows(tombstone ? "" : "1=11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void appliesTheReadsOfANewRunWhoseClockIsBehind(String shape) {
    restartWithAnEarlierClock(shape);
    readChange("r", 2, 20, formatReadPosition(shape, 10_002));
    readChange("r", 1, 11, formatReadPosition(shape, 10_002));
    recordIdle();
    assertRows("1=11 2=20");
    readChange("r", 1, 12, formatPosition(shape, 10_003) + ",'server_id':1");
    recordIdle();
    assertRows("1=12 2=20");
  }

  /** The records equal those of a paused worker that resumes. */
  @Test
  @ExpectedFailure("1=10")
  void appliesAReadWithoutAPositionOfANewRunWhoseClockIsBehind() {
    selectRun(10_000);
    recordTimeMillis = 10_001;
    readChange("c", 1, 10, formatWal(10_001, 50, 100));
    selectRun(1_000);
    recordTimeMillis = 1_001;
    readChange("r", 1, 11, INCREMENTAL);
    recordIdle();
    assertRows("1=11");
  }

  @Test
  void stopsAtTheInitialSnapshotOfANewRunWhoseClockIsBehind() {
    restartWithAnEarlierClock("sequence");
    assertStopAndSkip(
        "a new snapshot", () -> readChange("r", 1, 11, formatWal(10_002, 0, 2_000_000)));
    recordIdle();
    assertRows("1=11");
  }

  @Test
  void stopsAtAReadWithAnEarlierRunIdAndAnotherGtidOrigin() {
    restartWithAnEarlierClock("gtid");
    String source = formatReadPosition("gtid", 1).replace("a:", "b:");
    assertStopAndSkip("clocks differ", () -> readChange("r", 1, 11, source));
    recordIdle();
    assertRows("1=11");
  }

  /** The paused run has the earlier id, or the later one if its successor's clock is behind. */
  @ParameterizedTest
  @CsvSource({"sequence,1", "binlog,1", "gtid,1", "sequence,3", "binlog,3", "gtid,3"})
  void ignoresAPausedRunsReadFromBeforeTheLatestChange(String shape, int pausedStartMillis) {
    selectRun(pausedStartMillis);
    readChange("c", 1, 10, formatPosition(shape, 1));
    selectRun(2);
    readChange("u", 1, 11, formatPosition(shape, 3));
    selectRun(pausedStartMillis);
    readChange("r", 1, 10, formatReadPosition(shape, 2));
    recordIdle();
    assertRows("1=11");
  }

  /** Compaction has removed all that the later run sent before the stale read. */
  @ParameterizedTest
  @ValueSource(ints = {1_999, 2_001})
  void stopsAtARunThatStartedBeforeItsPredecessorsRecordAfterAGap(int timestampMillis) {
    deleteRetention = Duration.ofDays(1);
    selectRun(1);
    gapOffsetCount = 1;
    recordTimeMillis = timestampMillis;
    readChange("r", 1, 10, INCREMENTAL);
    recordIdle();
    selectRun(2_000);
    Runnable read = () -> readChange("c", 2, 20, formatPosition("sequence", 3));
    if (timestampMillis > 2_000) {
      assertStopAndSkip("had started", read);
    } else {
      read.run();
    }
    assertRows("1=10 2=20");
  }

  private void restartWithAnEarlierClock(String shape) {
    selectRun(10_000);
    recordTimeMillis = 10_001;
    readChange("c", 1, 10, formatPosition(shape, 10_001));
    selectRun(1_000);
    recordTimeMillis = 1_001;
  }

  private void readTruncate(int transactionId) {
    readRecord(0, "{'op':'t','source':{%s}}".formatted(formatPosition("sequence", transactionId)));
  }

  /** Deletes as an operator would, with the row's version plus 1. */
  private void deleteRow(long id) {
    rowsById.computeIfPresent(id, (_, row) -> new Row(row.version() + 1, true, "null"));
  }
}
