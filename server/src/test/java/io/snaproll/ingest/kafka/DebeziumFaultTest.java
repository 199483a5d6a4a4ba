package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @Test
  @ExpectedFailure("not to contain")
  void keepsNoValueOfAnUnfinishedReplayInTheCursor() {
    gapOffsetCount = 1;
    readChange("c", 1, 987_654_321, formatWal(1, 50, 100));
    readChange("c", 2, 20, formatWal(2, 150, 200));
    readChange("c", 1, 987_654_321, formatWal(1, 50, 100));
    recordIdle();
    assertThat(decodeCursor().encode()).doesNotContain("987654321");
  }

  /** With bigint.unsigned.handling.mode=long, the connector sends 2^64 - 1 like this. */
  @Test
  @ExpectedFailure("1=-1")
  void storesNoWrappedUnsignedValue() {
    readChange("c", 1, -1, formatPosition("gtid", 1));
    assertRows("");
  }

  /** Under REPLICA IDENTITY USING INDEX, SET id = 2 is one update without an old row. */
  @Test
  @ExpectedFailure("1=10 2=10")
  void removesTheOldKeyOfAnUpdateOutsideTheReplicaIdentity() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("u", 2, 10, formatWal(2, 150, 200));
    assertRows("2=10");
  }

  private void selectRun(int startMillis) {
    headers.put(RUN_ID_HEADER, "00000000-%04x-7000-8000-000000000000".formatted(startMillis));
  }

  /** Deletes as an operator would, with the row's version plus 1. */
  private void deleteRow(long id) {
    rowsById.computeIfPresent(id, (_, row) -> new Row(row.version() + 1, true, "null"));
  }
}
