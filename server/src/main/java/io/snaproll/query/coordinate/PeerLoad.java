package io.snaproll.query.coordinate;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.snaproll.lake.Member;
import java.util.concurrent.atomic.LongAdder;

/**
 * What this node's remote reads show of the load of its peers. A hedge helps against one slow node,
 * but only adds work when all are slow, so its delay follows the latency of all replies. A node
 * that has failed sends none, and so does not raise it. Thread-safe.
 */
final class PeerLoad {
  private static final double HEDGE_LATENCY_FACTOR = 5;
  private static final double BATCH_LATENCY_SHARE = 1.0 / 3;
  private static final long MIN_BATCH_DELAY_MILLIS = 3;
  private static final long MAX_BATCH_DELAY_MILLIS = 20;
  private static final double SAMPLE_WEIGHT = 1.0 / 64;

  /** A sample counts as at most this multiple of the mean, so that outliers hardly move it. */
  private static final double MAX_SAMPLE_FACTOR = 4;

  /** After this time without a reply, the mean describes a load that has passed. */
  private static final long MEAN_LIFETIME_MILLIS = 1_000;

  private final Multiset<Long> pendingIncarnations = ConcurrentHashMultiset.create();
  private final LongAdder requestCount = new LongAdder();
  private volatile double meanLatencyMillis;
  private volatile long meanExpiryMillis = Long.MIN_VALUE;

  void recordStart(Member peer) {
    requestCount.increment();
    pendingIncarnations.add(peer.incarnation());
  }

  void recordEnd(Member peer) {
    pendingIncarnations.remove(peer.incarnation());
  }

  /** A race between threads loses one sample. */
  void recordReply(long startMillis, long nowMillis) {
    double meanMillis = getMeanLatencyMillis(nowMillis);
    double sampleMillis =
        Math.min((double) (nowMillis - startMillis), MAX_SAMPLE_FACTOR * (meanMillis + 1));
    meanLatencyMillis = meanMillis + SAMPLE_WEIGHT * (sampleMillis - meanMillis);
    meanExpiryMillis = nowMillis + MEAN_LIFETIME_MILLIS;
  }

  int countPendingReads(Member peer) {
    return pendingIncarnations.count(peer.incarnation());
  }

  long getRequestCount() {
    return requestCount.sum();
  }

  long getMinHedgeDelayMillis(long nowMillis) {
    return (long) (HEDGE_LATENCY_FACTOR * getMeanLatencyMillis(nowMillis));
  }

  /**
   * Returns how long a request may wait for others to share its message: 0 unless replies queue.
   */
  long getBatchDelayMillis(long nowMillis) {
    long delayMillis = (long) (BATCH_LATENCY_SHARE * getMeanLatencyMillis(nowMillis));
    return delayMillis < MIN_BATCH_DELAY_MILLIS ? 0 : Math.min(delayMillis, MAX_BATCH_DELAY_MILLIS);
  }

  private double getMeanLatencyMillis(long nowMillis) {
    return nowMillis < meanExpiryMillis ? meanLatencyMillis : 0;
  }
}
