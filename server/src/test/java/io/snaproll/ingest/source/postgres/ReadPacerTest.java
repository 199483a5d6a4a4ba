package io.snaproll.ingest.source.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model of a sender that takes 4 microseconds for a row, a socket, and a reader. */
final class ReadPacerTest {
  private static final int ROW_COUNT = 1_000_000;
  private static final int SEND_MICROS = 4;
  private static final long CLOCK_OFFSET_MICROS = 850_000_000_000_000L;

  @ParameterizedTest
  @CsvSource({
    // A backlog is read in pauses, at the sender's rate.
    "1000000, 1, 30000, 80, 140, 1.02",
    // A current stream never pauses.
    "1000, 1, 30000, 0, 0, 1.001",
    // A reader that is the limit does not pause.
    "1000000, 8, 30000, 0, 0, 2.001",
    // A small buffer stalls the sender in each pause.
    "1000000, 1, 500, 1, 15, 1.11"
  })
  void pausesWithoutDelayingTheSender(
      long lagMicros,
      int readMicros,
      int bufferRowCount,
      int minPauseCount,
      int maxPauseCount,
      double maxSlowdown) {
    ReadPacer pacer = new ReadPacer();
    long[] readTimes = new long[ROW_COUNT];
    long sendMicros = 0;
    long nowMicros = 0;
    int pauseCount = 0;
    for (int i = 0; i < ROW_COUNT; i++) {
      sendMicros =
          Math.max(
              sendMicros + SEND_MICROS, i < bufferRowCount ? 0 : readTimes[i - bufferRowCount]);
      nowMicros = Math.max(nowMicros, sendMicros) + readMicros;
      readTimes[i] = nowMicros;
      pacer.beginTransaction(CLOCK_OFFSET_MICROS + sendMicros - lagMicros);
      if (pacer.shouldPause(CLOCK_OFFSET_MICROS + sendMicros, nowMicros)) {
        nowMicros += ReadPacer.PAUSE_MICROS;
        pauseCount++;
      }
    }
    assertThat(pauseCount).isBetween(minPauseCount, maxPauseCount);
    assertThat((double) nowMicros / ROW_COUNT / SEND_MICROS).isLessThan(maxSlowdown);
  }
}
