package io.snaproll.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitIntervalTest {
  private static final long DURATION_MILLIS = 600_000;
  private static final long HIGH_ROWS_PER_SECOND = 87_000;

  private final CommitInterval interval = new CommitInterval(0);

  @ParameterizedTest(name = "{0} rows/s give {1} ms")
  @CsvSource({"0, 0", "19999, 0", "20000, 50", "30000, 100", "60000, 200", "1000000, 200"})
  void growsWithTheEventRate(long rowsPerSecond, long expectedMillis) {
    interval.recordStart(1_000, 0, rowsPerSecond);

    assertThat(interval.getEndMillis()).isEqualTo(1_000 + expectedMillis);
  }

  @ParameterizedTest(name = "a start at {0} gives {1} ms")
  @CsvSource({"4000, 200", "4001, 199", "4150, 50", "4199, 201"})
  void endsAtAMultipleOfItsLengthOnTheWallClock(long wallClockMillis, long expectedMillis) {
    interval.recordStart(77, wallClockMillis, HIGH_ROWS_PER_SECOND);

    assertThat(interval.getEndMillis()).isEqualTo(77 + expectedMillis);
  }

  @ParameterizedTest(name = "{0} writers that return after {1} ms")
  @CsvSource({"1, 5", "1, 150", "4, 5", "4, 60"})
  void hardlyDelaysWritersThatWaitForAcknowledgements(int writerCount, long cycleMillis) {
    long commitCount = 0;
    for (long nowMillis = 0; nowMillis < DURATION_MILLIS; nowMillis += cycleMillis) {
      if (nowMillis < interval.getEndMillis()) {
        interval.recordWait(writerCount, nowMillis);
        nowMillis = interval.getEndMillis();
      }
      interval.recordStart(nowMillis, nowMillis, HIGH_ROWS_PER_SECOND);
      commitCount++;
    }

    assertThat(commitCount).isGreaterThan(DURATION_MILLIS / cycleMillis * 98 / 100);
  }

  @Test
  void combinesRequestsThatArriveAtRandom() {
    Random random = new Random(1);
    long meanGapMillis = 60;
    long commitCount = 0;
    long arrivalMillis = 0;
    while (arrivalMillis < DURATION_MILLIS) {
      long startMillis = Math.max(arrivalMillis, interval.getEndMillis());
      boolean hasWaited = arrivalMillis < startMillis;
      int requestCount = 0;
      long lastArrivalMillis = arrivalMillis;
      for (; arrivalMillis <= startMillis; requestCount++) {
        lastArrivalMillis = arrivalMillis;
        arrivalMillis += Math.round(meanGapMillis * random.nextExponential());
      }
      if (hasWaited) {
        interval.recordWait(requestCount, lastArrivalMillis);
      }
      interval.recordStart(startMillis, startMillis, HIGH_ROWS_PER_SECOND);
      commitCount++;
    }

    assertThat(commitCount)
        .isLessThan(DURATION_MILLIS / CommitInterval.MAX_INTERVAL_MILLIS * 5 / 4);
  }
}
