package io.snaproll.ingest;

/**
 * Spaces the groups of one node, because with operators a commit costs as much as a thousand events
 * in the buckets and shards that it passes. The interval grows with the event rate. It ends at a
 * multiple of its length on the wall clock, so that the leader can combine the groups of all nodes.
 * Waiting helps only if requests arrive whether or not earlier ones are answered, so it is
 * suspended, for doubling periods, when groups stop growing long before they start. See
 * journal/commit-interval.md. The ingest executor owns it.
 */
final class CommitInterval {
  static final long MAX_INTERVAL_MILLIS = 200;

  /** The two clocks round differently, so a group can start just before the multiple. */
  private static final long CLOCK_TOLERANCE_MILLIS = 5;

  private static final int MAX_USELESS_WAIT_COUNT = 3;
  private static final long MIN_SUSPENSION_MILLIS = 2_000;
  private static final long MAX_SUSPENSION_MILLIS = 64_000;

  private long lastStartMillis;
  private long endMillis;
  private long intervalMillis;
  private long suspensionEndMillis;
  private long suspensionMillis = MIN_SUSPENSION_MILLIS;
  private int uselessWaitCount;

  CommitInterval(long nowMillis) {
    lastStartMillis = nowMillis;
    endMillis = nowMillis;
    suspensionEndMillis = nowMillis;
  }

  /** Returns the time from which a group that can still grow may start. */
  long getEndMillis() {
    return endMillis;
  }

  /** Returns 0 while groups start at once. */
  long getLengthMillis() {
    return intervalMillis;
  }

  /** Begins the next interval. {@code rowsPerSecond} is that of the whole cluster. */
  void recordStart(long nowMillis, long wallClockMillis, long rowsPerSecond) {
    lastStartMillis = nowMillis;
    intervalMillis = nowMillis < suspensionEndMillis ? 0 : chooseLengthMillis(rowsPerSecond);
    endMillis = nowMillis;
    if (intervalMillis > 0) {
      long phaseMillis = Math.floorMod(wallClockMillis + CLOCK_TOLERANCE_MILLIS, intervalMillis);
      endMillis += CLOCK_TOLERANCE_MILLIS + intervalMillis - phaseMillis;
    }
  }

  /** Each length divides the next, so nodes that estimate different rates still coincide. */
  private static long chooseLengthMillis(long rowsPerSecond) {
    if (rowsPerSecond < 20_000) {
      return 0;
    }
    return MAX_INTERVAL_MILLIS / (rowsPerSecond < 30_000 ? 4 : rowsPerSecond < 60_000 ? 2 : 1);
  }

  /** Evaluates a group that has waited until {@link #getEndMillis}, before it starts. */
  void recordWait(int requestCount, long lastArrivalMillis) {
    if (requestCount > 1 && lastArrivalMillis >= (lastStartMillis + endMillis) / 2) {
      uselessWaitCount = 0;
      suspensionMillis = MIN_SUSPENSION_MILLIS;
    } else if (++uselessWaitCount == MAX_USELESS_WAIT_COUNT) {
      uselessWaitCount = 0;
      suspensionEndMillis = getEndMillis() + suspensionMillis;
      suspensionMillis = Math.min(MAX_SUSPENSION_MILLIS, 2 * suspensionMillis);
    }
  }
}
