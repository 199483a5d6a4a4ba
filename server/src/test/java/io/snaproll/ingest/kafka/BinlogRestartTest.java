package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Joiner;
import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A MySQL connector restarts within a transaction, which sets row 0 to 1 and back to 0 around each
 * insert, so that new changes equal earlier ones.
 */
final class BinlogRestartTest extends DebeziumFixture {
  private int fileNumber = 6;
  private int startOffset = 100_000;
  private int eventBytes = 100;

  /** A partition's share then holds about 25 deferred rows. */
  @BeforeEach
  void limitDeferredRows() {
    partitionCount = 1_024;
  }

  /** Another file or start offset is another server's; events of 0 bytes are compressed. */
  @ParameterizedTest
  @CsvSource({
    "6,6,9,6,100000,100",
    "60,60,66,6,100000,100",
    "60,60,300,6,100000,100",
    "61,61,300,6,100000,100",
    "60,60,300,6,100000,0",
    "60,0,300,6,100000,0",
    "150,10,300,6,100000,100",
    "60,60,300,1,500,100",
    "60,0,300,1,500,100",
    "150,150,300,6,85050,100"
  })
  void appliesTheRestOfTheTransaction(
      int sentCount,
      int resumeIndex,
      int changeCount,
      int nextFileNumber,
      int nextStartOffset,
      int nextEventBytes) {
    eventBytes = nextEventBytes;
    readChanges("first", 0, sentCount);
    fileNumber = nextFileNumber;
    startOffset = nextStartOffset;
    readChanges("second", resumeIndex, changeCount);
    recordIdle();
    assertThat(rowsById.keySet()).hasSize(1 + changeCount / 3);
    assertThat(formatRows()).startsWith("0=0 ");
  }

  @Test
  void appliesTheRestFromAnotherFileWithoutRunIds() {
    readChanges("", 0, 60);
    fileNumber = 1;
    readChanges("", 60, 300);
    recordIdle();
    assertThat(rowsById.keySet()).hasSize(101);
  }

  @Test
  void showsNoEarlierStateWhileTheSameServerRepeatsTheWholeTransaction() {
    readChanges("first", 0, 300);
    for (int i = 0; i < 300; i++) {
      readChanges("second", i, i + 1);
      recordIdle();
      assertThat(formatRows()).startsWith("0=0 ");
    }
  }

  @Test
  void correctsTheRowsOfAnAbandonedReplayInTheNextOne() {
    readChanges("first", 0, 150);
    readInserts(150, 300);
    readChanges("second", 3, 4);
    recordIdle();
    readChanges("third", 0, 150);
    readInserts(150, 300);
    recordIdle();
    assertThat(formatRows()).startsWith("0=0 ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTheLastRowAfterAReplayFromTheMiddle(boolean pauses) {
    for (String runId : List.of("first", "second")) {
      readChanges(runId, 0, runId.equals("first") ? 1 : 0);
      readChange("u", 0, 2, formatSource(1));
      if (pauses) {
        recordIdle();
      }
      readInserts(2, 100);
      readChange("u", 0, 3, formatSource(100));
    }
    recordIdle();
    assertThat(formatRows()).startsWith("0=3 ");
  }

  @Test
  void showsNoEarlierStateInASecondReplayOfEventsWithSeveralRows() {
    for (String runId : List.of("first", "second", "third")) {
      headers.put(RUN_ID_HEADER, runId);
      for (int i = 0; i < 60; i++) {
        readChange("u", 0, i % 20, formatSource(i / 10) + ",'row':" + i % 10);
        recordIdle();
        assertRows("0=" + (runId.equals("first") ? i % 20 : 19));
      }
    }
  }

  @Test
  void restoresTheLastRowAfterAReplayThatAnOperatorHasAccepted() {
    for (String runId : List.of("first", "second")) {
      readChanges(runId, 0, 1);
      gapOffsetCount = runId.equals("first") ? 1 : 0;
      for (int i = 1; i < 100; i++) {
        int index = i;
        readAndAcceptReplay(() -> readInserts(index, index + 1));
      }
      readChange("u", 0, 3, formatSource(100));
    }
    recordIdle();
    assertThat(formatRows()).startsWith("0=3 ");
  }

  @Test
  void keepsTheDeferredNewRowsWhenAnotherRunContinuesTheirTransaction() {
    readChanges("first", 0, 60);
    readChanges("second", 57, 58);
    readChanges("third", 57, 61);
    headers.put(RUN_ID_HEADER, "fourth");
    readInserts(61, 100);
    recordIdle();
    assertThat(formatRows()).startsWith("0=1 ");
  }

  @Test
  void passesTwoLongReplaysWithoutReachingThePartitionEnd() {
    readChanges("first", 0, 150);
    readChanges("second", 0, 160);
    assertThatCode(() -> readChanges("third", 0, 160)).doesNotThrowAnyException();
    recordIdle();
    assertThat(rowsById.keySet()).hasSize(54);
    assertThat(formatRows()).startsWith("0=1 ");
  }

  /** A second delete with a higher version could remove the row's create in another partition. */
  @Test
  void stopsAtTheLastDeleteOfAMovableRowThatAReplayHasRestored() {
    keyFormat = "{'region':%d}";
    readChanges("first", 0, 2);
    readChange("d", 1, 100, formatSource(2));
    readChanges("second", 1, 2);
    recordIdle();
    assertStop("does not order the change", () -> readChange("d", 1, 100, formatSource(2)));
  }

  /** The first change at the only offset may also be an equal, new change. */
  @Test
  @ExpectedFailure("0=1")
  void showsNoEarlierStateInAPausedReplayOfACompressedTransaction() {
    eventBytes = 0;
    readChanges("first", 0, 3);
    readChanges("second", 0, 1);
    recordIdle();
    assertRows("0=0 1=100");
  }

  /**
   * Each statement writes or deletes all rows, so equal changes recur. Each run resumes at the
   * committed offset, which is anywhere between the previous one and the last record.
   */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void equalsTheSourceAfterRandomRestarts(int seed) {
    record RowChange(
        String operation, int id, int cents, int transactionNumber, int eventIndex, int rowIndex) {}
    SplittableRandom random = new SplittableRandom(seed);
    eventBytes = random.nextInt(3) == 0 ? 0 : 100;
    int eventRowCount = random.nextInt(1, 8);
    int rowCount = random.nextInt(1, 60);
    List<RowChange> changes = new ArrayList<>();
    Map<Integer, Integer> expected = new TreeMap<>();
    int transactionNumber = 1;
    int eventIndex = -1;
    for (int statementCount = random.nextInt(2, 6); statementCount > 0; statementCount--) {
      String operation = expected.isEmpty() ? "c" : random.nextBoolean() ? "u" : "d";
      transactionNumber += random.nextInt(4) == 0 ? 1 : 0;
      for (int id = 1; id <= rowCount; id++) {
        int rowIndex = (id - 1) % eventRowCount;
        eventIndex += rowIndex == 0 ? 1 : 0;
        int cents = 1 - expected.getOrDefault(id, 0);
        changes.add(new RowChange(operation, id, cents, transactionNumber, eventIndex, rowIndex));
        expected.compute(id, (_, _) -> operation.equals("d") ? null : cents);
      }
    }
    int committedCount = 0;
    int runCount = random.nextInt(2, 5);
    for (int run = 1; run <= runCount; run++) {
      headers.put(RUN_ID_HEADER, "run" + run);
      int endIndex =
          run == runCount || random.nextBoolean()
              ? changes.size()
              : random.nextInt(committedCount, changes.size() + 1);
      for (int i = committedCount; i < endIndex; i++) {
        RowChange change = changes.get(i);
        long offset = 100_000L * change.transactionNumber + (long) eventBytes * change.eventIndex;
        String source =
            formatBinlog(
                    "a:" + change.transactionNumber, fileNumber, offset, change.transactionNumber)
                + ",'row':"
                + change.rowIndex;
        readAndAcceptReplay(() -> readChange(change.operation, change.id, change.cents, source));
        if (random.nextInt(100) == 0) {
          recordIdle();
        } else if (random.nextInt(20) == 0) {
          recordPartitionEnd();
        }
      }
      committedCount =
          switch (random.nextInt(3)) {
            case 0 -> committedCount;
            case 1 -> endIndex;
            default -> random.nextInt(committedCount, endIndex + 1);
          };
      if (run < runCount && random.nextInt(5) == 0) {
        fileNumber--;
      }
    }
    readChange("c", 100, 1, formatBinlog("a:9", fileNumber, 900_000, 9));
    expected.put(100, 1);
    recordPartitionEnd();
    assertRows(Joiner.on(' ').withKeyValueSeparator('=').join(expected));
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, Integer.getInteger("snaproll.binlogRestartSeeds", 100));
  }

  private void readAndAcceptReplay(Runnable read) {
    try {
      read.run();
    } catch (PartitionStoppedException _) {
      assertStopAndSkip("repeats changes", read);
    }
  }

  private void readChanges(String runId, int startIndex, int endIndex) {
    headers.put(RUN_ID_HEADER, runId);
    for (int i = startIndex; i < endIndex; i++) {
      if (i % 3 == 1) {
        readInserts(i, i + 1);
      } else {
        readChange("u", 0, i % 3 == 0 ? 1 : 0, formatSource(i));
      }
    }
  }

  private void readInserts(int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      readChange("c", i, 100, formatSource(i));
    }
  }

  private String formatSource(long changeIndex) {
    return formatBinlog("a:1", fileNumber, startOffset + eventBytes * changeIndex, 1);
  }
}
