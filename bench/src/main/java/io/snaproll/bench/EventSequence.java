package io.snaproll.bench;

/** Chooses the events of each request of a workload. Thread-safe. */
interface EventSequence {
  long[] generateHistoryEvents(int count);

  long[] generateLiveEvents(int count);

  /** Makes every order equally likely to be amended, instead of favoring the recent ones. */
  void amendUniformly();
}
