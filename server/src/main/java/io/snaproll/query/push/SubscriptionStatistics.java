package io.snaproll.query.push;

import java.util.concurrent.atomic.LongAdder;

/** The counts of a node's subscriptions, for its metrics. Thread-safe. */
public final class SubscriptionStatistics {
  final LongAdder subscriptionCount = new LongAdder();
  final LongAdder readCount = new LongAdder();
  final LongAdder versionCount = new LongAdder();

  public long getSubscriptionCount() {
    return subscriptionCount.sum();
  }

  /** Counts the reads of pages, each of which serves all subscriptions of its page. */
  public long getReadCount() {
    return readCount.sum();
  }

  /** Counts the changed answers that were offered to subscribers. */
  public long getVersionCount() {
    return versionCount.sum();
  }
}
