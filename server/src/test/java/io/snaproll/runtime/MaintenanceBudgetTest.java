package io.snaproll.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.runtime.MaintenanceBudget.Policy;
import io.snaproll.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Runs one maintenance thread on a simulated clock, beside a constant load on 4 processors. */
class MaintenanceBudgetTest {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(2);

  private long nowNanos;
  private long processCpuNanos;
  private double otherCoreCount = 3.5;
  private MaintenanceBudget budget =
      new MaintenanceBudget(Policy.MAINTENANCE, 4, () -> nowNanos, () -> processCpuNanos);

  @Test
  void nodeWithSpareProcessorsNeverPauses() {
    otherCoreCount = 1.5;

    assertThat(runTask(1_000)).isEqualTo(1_000);
  }

  @Test
  void busyNodeSpreadsATaskOverSeveralTimesItsProcessorTime() {
    assertThat(runTask(1_000)).isBetween(4_000L, 6_250L);
  }

  @Test
  void backlogGetsAWholeProcessorWithinAMinuteAndOnlyWhileItLasts() {
    assertThat(runTask(20_000)).isLessThan(60_000);
    assertThat(runTask(1_000)).isLessThan(1_100);

    advanceClock(SECONDS.toNanos(2));
    assertThat(runTask(1_000)).isGreaterThan(4_000);
  }

  @Test
  void longStepDelaysOtherThreadsOnlyBriefly() {
    runTask(1_000);
    advanceClock(SECONDS.toNanos(5));
    processCpuNanos += SECONDS.toNanos(5);

    assertThat(budget.chargeCpuTime(SECONDS.toNanos(5))).isEqualTo(MILLISECONDS.toNanos(200));
  }

  @Test
  void scansGetAnIdleNodeButOnlyHalfACoreOfABusyOne() {
    budget =
        new MaintenanceBudget(Policy.createForScans(4), 4, () -> nowNanos, () -> processCpuNanos);
    otherCoreCount = 1;
    assertThat(runTask(1_000)).isEqualTo(1_000);

    otherCoreCount = 2.5;
    assertThat(runTask(60_000)).isBetween(119_000L, 120_000L);
    assertThat(budget.getCoreCount()).isEqualTo(0.5);
  }

  @Test
  void largeScanMeetsItsTimeoutWhileHalfOfTheProcessorsAreIdle() {
    budget =
        new MaintenanceBudget(Policy.createForScans(4), 4, () -> nowNanos, () -> processCpuNanos);
    otherCoreCount = 2;

    assertThat(runTask(6_000)).isLessThan(10_000);
    assertThat(budget.getCoreCount()).isEqualTo(1);
  }

  /** Writes take three of the four processors, which leaves all scans half of one. */
  @Test
  @ExpectedFailure("the duration of a scan that needs 6 s of processor time")
  void largeScanMeetsItsTimeoutBesideHeavyWrites() {
    budget =
        new MaintenanceBudget(Policy.createForScans(4), 4, () -> nowNanos, () -> processCpuNanos);
    otherCoreCount = 3;

    assertThat(runTask(6_000))
        .as("the duration of a scan that needs 6 s of processor time")
        .isLessThan(10_000);
  }

  /** Returns the elapsed milliseconds. */
  private long runTask(long cpuMillis) {
    long startNanos = nowNanos;
    for (long i = 0; i < MILLISECONDS.toNanos(cpuMillis) / STEP_NANOS; i++) {
      advanceClock(STEP_NANOS);
      processCpuNanos += STEP_NANOS;
      advanceClock(budget.chargeCpuTime(STEP_NANOS));
    }
    return (nowNanos - startNanos) / 1_000_000;
  }

  private void advanceClock(long nanos) {
    nowNanos += nanos;
    processCpuNanos += (long) (nanos * otherCoreCount);
  }
}
