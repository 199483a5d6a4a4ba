package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
