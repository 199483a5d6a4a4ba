package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Backfill;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

final class BackfillPacerTest {
  private static final int MAX_STEP_COUNT = Backfill.computeStepCount(810_000_000_000L);
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long IDLE_MILLIS = 20;

  @Test
  void stepsReachTheTargetLatencyAndNeverExceedIt() {
    List<Long> latencies = runBackfill(_ -> HOUR_MILLIS);

    assertThat(latencies)
        .allMatch(millis -> millis <= IDLE_MILLIS + BackfillPacer.TARGET_LATENCY_MILLIS + 5);
    assertThat((long) latencies.size())
        .isLessThan(2 * HOUR_MILLIS / BackfillPacer.TARGET_LATENCY_MILLIS * 11 / 10);
  }

  @Test
  void publicationDoesNotStartWithTheStepsOfACheapScan() {
    List<Long> latencies =
        runBackfill(position -> position < Backfill.PHASE_LENGTH ? 100 : HOUR_MILLIS);

    assertThat(latencies)
        .allMatch(millis -> millis <= IDLE_MILLIS + BackfillPacer.TARGET_LATENCY_MILLIS + 5);
  }

  @Test
  void onlyOneStepIsLongWhenTheClusterSlows() {
    List<Long> latencies =
        runBackfill(position -> position < Backfill.PHASE_LENGTH / 2 ? 60_000 : 240_000);

    assertThat(latencies)
        .filteredOn(millis -> millis > 2 * BackfillPacer.TARGET_LATENCY_MILLIS)
        .hasSize(1);
  }

  @Test
  void stepsGrowWhileEveryCommitTakesLongerThanTheTarget() {
    List<Long> latencies = runBackfill(500, _ -> HOUR_MILLIS);

    assertThat(latencies).allMatch(millis -> millis <= BackfillPacer.MAX_LATENCY_MILLIS + 5);
    assertThat((long) latencies.size()).isLessThan(2 * HOUR_MILLIS / 180);
  }

  @Test
  void lastStepHasAlmostNoWork() {
    assertThat(runBackfill(_ -> HOUR_MILLIS).getLast()).isEqualTo(IDLE_MILLIS);
  }

  @Test
  void viewOfAnEmptyTableTakesFewSteps() {
    assertThat(runBackfill(_ -> 0)).hasSizeLessThan(60);
    assertThat(new BackfillPacer(1).chooseEndPosition(0)).isEqualTo(Backfill.END_POSITION);
  }

  @Test
  void scanOfManyPairsStartsWithOneRowAndStaysBelowTheShortestStep() {
    int rowCount = 100_000;
    List<Long> latencies =
        runBackfill(
            new BackfillPacer(Backfill.computeStepCount(rowCount), rowCount),
            IDLE_MILLIS,
            position -> position < Backfill.PHASE_LENGTH ? HOUR_MILLIS : 0);

    assertThat(latencies).allMatch(millis -> millis <= BackfillPacer.MAX_SHORTENED_LATENCY_MILLIS);
    assertThat((long) latencies.size()).isLessThan(HOUR_MILLIS / 1_400);
  }

  @Test
  void scanOfFewPairsReachesTheShortestStepOnASlowCluster() {
    int rowCount = 1_000_000;
    int stepCount = Backfill.computeStepCount(rowCount);

    assertThat(runBackfill(new BackfillPacer(stepCount, rowCount), 800, _ -> 0))
        .hasSizeLessThan(2 * stepCount + 20);
  }

  @Test
  void scanOfFewPairsLeavesSingleRowsWhileOtherViewsDelayEachCommit() {
    int rowCount = 60_000;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      BackfillPacer pacer = new BackfillPacer(Backfill.computeStepCount(rowCount), rowCount);
      int stepCount = 0;
      for (long position = 0, end; position < Backfill.PHASE_LENGTH; position = end) {
        end = pacer.chooseEndPosition(position);
        pacer.recordStep(position, end, random.nextLong(2_000, 8_000));
        stepCount++;
      }

      assertThat(stepCount).as("seed=%d", seed).isLessThan(100);
    }
  }

  /** Returns each step's latency, given the time of a whole phase at the speed of a position. */
  private static List<Long> runBackfill(LongUnaryOperator phaseMillis) {
    return runBackfill(IDLE_MILLIS, phaseMillis);
  }

  private static List<Long> runBackfill(long baseMillis, LongUnaryOperator phaseMillis) {
    return runBackfill(new BackfillPacer(MAX_STEP_COUNT), baseMillis, phaseMillis);
  }

  private static List<Long> runBackfill(
      BackfillPacer pacer, long baseMillis, LongUnaryOperator phaseMillis) {
    List<Long> latencies = new ArrayList<>();
    for (long position = 0, end; position < Backfill.END_POSITION; position = end) {
      end = pacer.chooseEndPosition(position);
      latencies.add(
          baseMillis
              + (end - position) * phaseMillis.applyAsLong(position) / Backfill.PHASE_LENGTH);
      pacer.recordStep(position, end, latencies.getLast());
    }
    return latencies;
  }
}
