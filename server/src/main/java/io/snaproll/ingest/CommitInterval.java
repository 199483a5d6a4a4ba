package io.snaproll.ingest;

/**
 * Spaces the groups of one node, because with operators a commit costs as much as a thousand events
 * in the buckets and shards that it passes. The interval grows with the event rate. Waiting helps
 * only if requests arrive whether or not earlier ones are answered, so it is suspended, for
 * doubling periods, when groups stop growing long before they start. See
 * journal/write-path-with-operators.md. The ingest executor owns it.
 */
final class CommitInterval {
  static final long MAX_INTERVAL_MILLIS = 200;

  private static final long MIN_ROWS_PER_SECOND = 20_000;
  private static final long ROWS_PER_SECOND_FOR_MAX_INTERVAL = 80_000;
  private static final int MAX_USELESS_WAIT_COUNT = 3;
  private static final long MIN_SUSPENSION_MILLIS = 2_000;
  private static final long MAX_SUSPENSION_MILLIS = 64_000;

  private long lastStartMillis;
  private long intervalMillis;
  private long suspensionEndMillis;
  private long suspensionMillis = MIN_SUSPENSION_MILLIS;
  private int uselessWaitCount;

  CommitInterval(long nowMillis) {
    lastStartMillis = nowMillis;
    suspensionEndMillis = nowMillis;
  }

  /** Returns the time from which a group that can still grow may start. */
  long getEndMillis() {
    return lastStartMillis + intervalMillis;
  }

  /** Begins the next interval. {@code rowsPerSecond} is that of the whole cluster. */
  void recordStart(long nowMillis, long rowsPerSecond) {
    lastStartMillis = nowMillis;
    intervalMillis =
        nowMillis < suspensionEndMillis || rowsPerSecond < MIN_ROWS_PER_SECOND
            ? 0
            : Math.min(
                MAX_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS * rowsPerSecond / ROWS_PER_SECOND_FOR_MAX_INTERVAL);
  }

  /** Evaluates a group that has waited until {@link #getEndMillis}, before it starts. */
  void recordWait(int requestCount, long lastArrivalMillis) {
    if (requestCount > 1 && lastArrivalMillis >= lastStartMillis + intervalMillis / 2) {
      uselessWaitCount = 0;
      suspensionMillis = MIN_SUSPENSION_MILLIS;
    } else if (++uselessWaitCount == MAX_USELESS_WAIT_COUNT) {
      uselessWaitCount = 0;
      suspensionEndMillis = getEndMillis() + suspensionMillis;
      suspensionMillis = Math.min(MAX_SUSPENSION_MILLIS, 2 * suspensionMillis);
    }
  }
}
