package io.snaproll.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpBudgetTest {
  private final CatchUpBudget budget = new CatchUpBudget();

  @Test
  void backlogEndsAlthoughWritersAreFasterThanTheReplay() {
    long committedRowCount = 5_000_000;
    long backlogRowCount = 2_000_000;
    int stepCount = 0;
    for (; backlogRowCount > 0 && stepCount < 1_000; stepCount++) {
      if (budget.computeFreeRowCount(committedRowCount, backlogRowCount) >= 0) {
        committedRowCount += 40_000;
        backlogRowCount += 40_000;
      }
      backlogRowCount -= 10_000;
    }

    assertThat(stepCount).isBetween(400, 420);
    assertThat(committedRowCount).isBetween(7_000_000L, 7_200_000L);
  }

  @Test
  void restoreThatBeginsBehindTheMergeLosesNoBudget() {
    long freeRowCount = budget.computeFreeRowCount(5_000_000, 100_000);

    assertThat(budget.computeFreeRowCount(5_000_000, 1_000_000)).isEqualTo(freeRowCount);
    assertThat(budget.computeFreeRowCount(5_000_000, 800_000)).isEqualTo(freeRowCount + 100_000);
  }

  @Test
  void nextCatchUpHasANewBudget() {
    long freeRowCount = budget.computeFreeRowCount(0, 0);
    assertThat(budget.computeFreeRowCount(1_000_000, 1_000_000)).isNegative();

    budget.reset();

    assertThat(budget.computeFreeRowCount(1_000_000, 1_000_000)).isEqualTo(freeRowCount);
  }
}
