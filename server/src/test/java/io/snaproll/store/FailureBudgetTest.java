package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InterruptedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FailureBudgetTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final FailureBudget budget = new FailureBudget(clockNanos::get, 10, 0.5);

  @Test
  void requestsDoNotWaitWhileFewFail() throws InterruptedIOException {
    for (int i = 0; i < 1_000; i++) {
      budget.releasePermit(budget.acquirePermit(), i % 4 == 0);
    }

    assertThat(countAdmittedFailures()).isGreaterThanOrEqualTo(FailureBudget.MAX_TOKEN_COUNT - 1);
  }

  @Test
  void failuresAfterABurstFollowTheTimeAndTheSuccesses() throws InterruptedIOException {
    assertThat(countAdmittedFailures()).isEqualTo(FailureBudget.MAX_TOKEN_COUNT);

    clockNanos.addAndGet(SECONDS.toNanos(1));
    assertThat(countAdmittedFailures()).isEqualTo(10);

    clockNanos.addAndGet(MILLISECONDS.toNanos(100));
    for (int i = 0; i < 8; i++) {
      budget.releasePermit(budget.acquirePermit(), false);
    }
    assertThat(countAdmittedFailures()).isEqualTo(1 + 4);
  }

  @Test
  void batchIntervalFollowsTheThrottledFraction() {
    Throttling throttling = new Throttling(clockNanos::get);
    for (int i = 0; i < 1_000; i++) {
      throttling.recordResponse(i % 200 == 0);
    }
    assertThat(throttling.getIntervalMillis()).isBetween(1L, 10L);

    for (int i = 0; i < 1_000; i++) {
      throttling.recordResponse(i % 2 == 0);
    }
    assertThat(throttling.getIntervalMillis()).isEqualTo(Throttling.MAX_INTERVAL_MILLIS);

    clockNanos.addAndGet(SECONDS.toNanos(30));
    assertThat(throttling.getIntervalMillis()).isZero();
  }

  /** An interrupted thread gets an exception where it would wait. */
  private int countAdmittedFailures() {
    Thread.currentThread().interrupt();
    int count = 0;
    try {
      for (; count < 1_000; count++) {
        budget.releasePermit(budget.acquirePermit(), true);
      }
    } catch (InterruptedIOException _) {
      // The budget is empty.
    }
    assertThat(Thread.interrupted()).isTrue();
    return count;
  }
}
