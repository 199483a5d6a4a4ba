package io.snaproll.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.ingest.AdmissionWindow.Lag;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Offers unlimited small requests to a model of the pipeline: a delay, then a fixed apply rate. */
class AdmissionWindowTest {
  private static final long TICK_MILLIS = 10;
  private static final long DURATION_MILLIS = 120_000;

  private record Commit(long rowCount, long commitMillis, double visibleMillis) {}

  @ParameterizedTest(name = "{0} rows/s after {1} ms")
  @CsvSource({
    "1000000, 50, 5000",
    "1000000, 400, 5000",
    "1000000, 700, 20000",
    "100000, 50, 0",
    "10000, 50, 15000",
    "2000, 50, 60000",
    "2000, 400, 60000"
  })
  void usesTheCapacityAndKeepsEventsVisibleInTime(
      long rowsPerSecond, long delayMillis, long settlingMillis) {
    AdmissionWindow window = new AdmissionWindow(0);
    Deque<Commit> invisible = new ArrayDeque<>();
    long committedRowCount = 0;
    long measuredRowCount = 0;
    double visibleMillis = 0;
    double maxAgeMillis = 0;
    double maxReadWaitMillis = 0;
    for (long nowMillis = 0; nowMillis < DURATION_MILLIS; nowMillis += TICK_MILLIS) {
      while (!invisible.isEmpty() && invisible.getFirst().visibleMillis() <= nowMillis) {
        invisible.remove();
      }
      Lag lag = measureLag(invisible, nowMillis);
      if (window.computeFreeRowCount(nowMillis, committedRowCount, lag) < 0) {
        continue;
      }
      long rowCount = Math.min(20_000, window.getMaxGroupRowCount());
      visibleMillis =
          Math.max(visibleMillis, (double) (nowMillis + delayMillis))
              + 1e3 * rowCount / rowsPerSecond;
      invisible.add(new Commit(rowCount, nowMillis, visibleMillis));
      committedRowCount += rowCount;
      if (nowMillis >= settlingMillis) {
        measuredRowCount += rowCount;
        maxAgeMillis = Math.max(maxAgeMillis, visibleMillis - nowMillis);
        maxReadWaitMillis =
            Math.max(
                maxReadWaitMillis,
                visibleMillis - nowMillis - window.getAcknowledgementDelayMillis());
      }
    }

    assertThat(measuredRowCount * 1_000 / (DURATION_MILLIS - settlingMillis))
        .isGreaterThan(rowsPerSecond * 8 / 10);
    assertThat(maxAgeMillis).isLessThan(rowsPerSecond < 100_000 ? 4_000 : 2_000);
    if (rowsPerSecond > 100_000) {
      assertThat(maxReadWaitMillis).isLessThan(700);
    }
  }

  @Test
  void oneOldRowClosesTheWindowEvenBehindALargeFile() {
    AdmissionWindow window = new AdmissionWindow(0);
    assertThat(window.computeFreeRowCount(0, 1, new Lag(1, 0, 1, 1_400))).isPositive();
    assertThat(window.computeFreeRowCount(0, 1, new Lag(1, 0, 1, 1_600))).isNegative();
    assertThat(window.computeFreeRowCount(0, 900_000, new Lag(900_000, 0, 900_000, 1_600)))
        .isNegative();
  }

  @Test
  void oneLowSampleShrinksTheWindowOnlyIfEventsAreLate() {
    for (long ageMillis : new long[] {600, 1_200}) {
      AdmissionWindow window = new AdmissionWindow(0);
      window.computeFreeRowCount(1_000, 0, Lag.NONE);
      window.computeFreeRowCount(2_000, 1_000_000, Lag.NONE);

      long freeRowCount =
          window.computeFreeRowCount(2_500, 1_700_000, new Lag(600_000, 0, 0, ageMillis));

      assertThat(freeRowCount > 0).isEqualTo(ageMillis < 1_000);
    }
  }

  @Test
  void windowFollowsTheFastestCommitOfTheLastMinute() {
    AdmissionWindow window = new AdmissionWindow(0);
    window.recordCommit(0, 5);
    window.computeFreeRowCount(59_000, 0, Lag.NONE);
    window.recordCommit(60_000, 200);
    assertThat(window.computeFreeRowCount(60_000, 1_300_000, new Lag(300_000, 0, 0, 300)))
        .isEqualTo(40_000);

    window.recordCommit(60_001, 200);
    assertThat(window.computeFreeRowCount(60_001, 1_900_000, new Lag(900_000, 0, 0, 900)))
        .isEqualTo(100_000);
  }

  @Test
  void replicaMayTrailAnotherByAQuarterOfTheWindow() {
    AdmissionWindow window = new AdmissionWindow(0);
    window.computeFreeRowCount(1_000, 0, Lag.NONE);
    window.computeFreeRowCount(2_000, 1_000_000, Lag.NONE);
    assertThat(window.computeFreeRowCount(2_000, 1_900_000, new Lag(900_000, 200_000, 0, 900)))
        .isPositive();
    assertThat(window.computeFreeRowCount(2_000, 1_300_000, new Lag(300_000, 300_000, 0, 300)))
        .isNegative();
  }

  private static Lag measureLag(Deque<Commit> invisible, long nowMillis) {
    if (invisible.isEmpty()) {
      return Lag.NONE;
    }
    var rowCounts = invisible.stream().mapToLong(Commit::rowCount).summaryStatistics();
    long ageMillis = nowMillis - invisible.getFirst().commitMillis();
    return new Lag(rowCounts.getSum(), 0, rowCounts.getMax(), ageMillis);
  }
}
