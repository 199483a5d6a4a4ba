package io.snaproll.ingest.kafka;

import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connector runs that end near transaction 2, which changes a row's key from 1 to 2. */
final class SplitUpdatesTest extends DebeziumFixture {
  private final Map<String, Long> laggingEndOffsets = new HashMap<>();
  private String shape = "sequence";

  @BeforeEach
  void selectFirstRun() {
    partitionCount = 2;
    selectRun(1);
  }

  @ParameterizedTest
  @CsvSource({"sequence,1,3", "sequence,2,3", "sequence,2,4", "binlog,2,3", "gtid,1,3", "gtid,2,4"})
  void stopsIfTheNextRunOmitsTheCreate(String nextShape, int nextPartitionCount, int nextId) {
    shape = nextShape;
    partitionCount = nextPartitionCount;
    readDelete();
    checkUpdates();
    selectRun(2);
    readRow("c", nextId, 3);
    assertStopAndSkip("did not send the create", this::checkUpdates);
    checkUpdates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sequence", "binlog", "gtid"})
  void continuesIfTheNextRunRepeatsTheUpdate(String nextShape) {
    shape = nextShape;
    readRow("c", 1, 1);
    readDelete();
    selectRun(2);
    readRow("c", 1, 1);
    readRow("c", 2, 2);
    readRow("c", 4, 3);
    checkUpdates();
    readDelete();
    checkUpdates();
    assertRows("2=10 4=10");
  }

  /** No fingerprint shows whether the second run repeats the transaction or resumes it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheUpdateOfARunThatResumesALongMySqlTransaction(boolean sendsCreate) {
    shape = "gtid";
    partitionCount = 1;
    for (int id = 100; id < 140; id++) {
      readRow("c", id, 2);
    }
    selectRun(2);
    readDelete();
    if (sendsCreate) {
      readRow("c", 2, 2);
    }
    selectRun(3);
    readRow("c", 3, 3);
    if (!sendsCreate) {
      assertStopAndSkip("did not send the create", this::checkUpdates);
    }
    checkUpdates();
  }

  /** All its events have one offset and the row index 0. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksAnUpdateInACompressedMySqlTransaction(boolean repeatsTransaction) {
    shape = "gtid";
    readRow("c", 4, 2);
    readDelete();
    checkUpdates();
    selectRun(2);
    if (repeatsTransaction) {
      readRow("c", 4, 2);
    } else {
      readRow("c", 3, 3);
      assertStopAndSkip("did not send the create", this::checkUpdates);
    }
    checkUpdates();
  }

  @Test
  void continuesIfOnlyAReplayEndsAtTheDelete() {
    readDelete();
    readRow("c", 2, 2);
    readRow("c", 3, 3);
    selectRun(2);
    readDelete();
    selectRun(3);
    readRow("c", 3, 3);
    checkUpdates();
    assertRows("2=10 3=10");
  }

  @Test
  void waitsForThePartitionOfTheCreate() {
    readDelete();
    selectRun(2);
    readRow("c", 3, 3);
    laggingEndOffsets.put(KafkaPosition.formatCursorName("t", topicName, 0), 1L);
    checkUpdates();
    selectRun(1);
    readRow("c", 2, 2);
    checkUpdates();
    assertRows("2=10 3=10");
  }

  @Test
  void continuesIfCompactionMayHaveRemovedTheCreate() {
    deleteRetention = Duration.ofDays(1);
    readDelete();
    selectRun(2);
    gapOffsetCount = 1;
    readRow("u", 2, 3);
    checkUpdates();
    assertRows("2=10");
  }

  @Test
  void continuesIfThePartitionOfTheCreateHasEvictedItsRun() {
    readDelete();
    readRow("c", 2, 2);
    for (int i = 3; i < 20; i++) {
      selectRun(i);
      readRow("u", 2, i);
    }
    checkUpdates();
    assertRows("2=10");
  }

  /** The missing offset had an earlier update of row 4. */
  @Test
  @ExpectedFailure("Expecting code to raise a throwable")
  void stopsIfTheNextRunOmitsTheCreateInACompactedBacklog() {
    deleteRetention = Duration.ofDays(1);
    readDelete();
    selectRun(2);
    gapOffsetCount = 1;
    readRow("u", 4, 3);
    assertStop("did not send the create", this::checkUpdates);
  }

  /** The second run has passed the update, and has nothing to send. */
  @Test
  @ExpectedFailure("Expecting code to raise a throwable")
  void stopsIfTheNextRunOmitsTheCreateAndTheTableHasNoLaterChange() {
    readDelete();
    recordIdle();
    assertStop("did not send the create", this::checkUpdates);
  }

  @Test
  void stopsIfTheCreateIsOmittedBeforeSevenRestarts() {
    assertStopAfterRestarts(7);
  }

  @Test
  @ExpectedFailure("Expecting code to raise a throwable")
  void stopsIfTheCreateIsOmittedBeforeEightRestarts() {
    assertStopAfterRestarts(8);
  }

  private void assertStopAfterRestarts(int restartCount) {
    readDelete();
    for (int i = 0; i < restartCount; i++) {
      selectRun(2 + i);
      readRow("u", 3, 3 + i);
    }
    assertStop("did not send the create", this::checkUpdates);
  }

  private void readDelete() {
    headers.put("__debezium.newkey", "{\"id\":2}");
    readRow("d", 1, 2);
    readRecord(1, null);
    headers.remove("__debezium.newkey");
  }

  private void readRow(String operation, int id, int transactionId) {
    partition = id % partitionCount;
    readRecord(
        id,
        formatChange(operation, id, 10, formatPosition(shape, transactionId))
            .replace("'op'", "'ts_us':" + (recordTimeMillis + 1) + ",'op'"));
  }

  /** Runs the periodic checks of the delete's partition. */
  private void checkUpdates() {
    partition = 1 % partitionCount;
    Map<String, Long> endOffsets = new HashMap<>(laggingEndOffsets);
    cursorsByName.forEach(
        (name, cursor) -> endOffsets.putIfAbsent(name, KafkaPosition.decode(cursor).offset));
    PartitionReader reader = createReader(decodeCursor());
    for (int i = 0; i < 3; i++) {
      reader.updateLostCreates(() -> endOffsets);
    }
    cursorsByName.put(getCursorName(), reader.takeUpdate().position());
    checkState();
  }
}
