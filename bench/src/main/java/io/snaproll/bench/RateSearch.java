package io.snaproll.bench;

/**
 * Finds the highest passing rate. It moves away from the start rate by a growing factor until the
 * verdict changes, then bisects, so a start rate within 13% of the result needs four steps.
 */
final class RateSearch {
  private static final int MAX_STEP_COUNT = 14;
  private static final int MAX_STEPS_WITHOUT_PASS = 6;
  private static final double FIRST_FACTOR = 1.16;
  private static final double MAX_FACTOR = 2;
  private static final double RESOLUTION = 0.04;

  /** Runs one step and returns whether it passed. */
  interface Step {
    boolean run(int stepNumber, int rate) throws InterruptedException;
  }

  private RateSearch() {}

  /** Returns a rate that was run and passed, or 0 if none did. */
  static int findHighestPassingRate(int startRate, Step step) throws InterruptedException {
    int passingRate = 0;
    int failingRate = Integer.MAX_VALUE;
    int rate = startRate;
    double factor = FIRST_FACTOR;
    for (int stepNumber = 1; stepNumber <= MAX_STEP_COUNT; stepNumber++) {
      if (step.run(stepNumber, rate)) {
        passingRate = rate;
      } else {
        failingRate = rate;
      }
      if (failingRate - passingRate <= Math.ceil(RESOLUTION * Math.max(1, passingRate))
          || (passingRate == 0 && stepNumber == MAX_STEPS_WITHOUT_PASS)) {
        break;
      }
      if (failingRate == Integer.MAX_VALUE) {
        rate = Math.max(rate + 1, (int) (rate * factor));
      } else if (passingRate == 0) {
        rate = Math.max(1, (int) (rate / factor));
      } else {
        rate = (passingRate + failingRate) / 2;
      }
      factor = Math.min(MAX_FACTOR, factor * factor);
    }
    return passingRate;
  }
}
