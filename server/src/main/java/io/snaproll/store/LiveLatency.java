package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The latency of a process's small live requests of one kind: their median on an idle link, and the
 * fraction of recent ones that took much longer. Thread-safe.
 */
final class LiveLatency {
  private static final double MEDIAN_STEP_FACTOR = 1.02;
  private static final double DELAYED_SAMPLE_WEIGHT = 1.0 / 16;
  private static final double DELAYED_FACTOR = 1.5;
  private static final long ALLOWED_QUEUEING_NANOS = MILLISECONDS.toNanos(15);

  /** A node that neither commits nor merges stays below this with its polls. */
  private static final int MIN_ACTIVE_READS_PER_SECOND = 20;

  private final LongSupplier clockNanos;
  private final long[] startNanos = new long[MIN_ACTIVE_READS_PER_SECOND];
  private long startCount;
  private double baselineNanos;
  private double delayedFraction;

  LiveLatency(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  synchronized void recordStart() {
    startNanos[(int) (startCount++ % startNanos.length)] = clockNanos.getAsLong();
  }

  /** {@code isBaselineSample} means that no reduction of transfers would have shortened it. */
  synchronized void recordDuration(long durationNanos, boolean isBaselineSample) {
    if (baselineNanos == 0) {
      baselineNanos = durationNanos;
    } else if (isBaselineSample) {
      baselineNanos *= durationNanos > baselineNanos ? MEDIAN_STEP_FACTOR : 1 / MEDIAN_STEP_FACTOR;
    }
    boolean isDelayed = durationNanos > DELAYED_FACTOR * baselineNanos + ALLOWED_QUEUEING_NANOS;
    delayedFraction += DELAYED_SAMPLE_WEIGHT * ((isDelayed ? 1 : 0) - delayedFraction);
  }

  synchronized boolean hasLiveTraffic() {
    return startCount >= startNanos.length
        && clockNanos.getAsLong() - startNanos[(int) (startCount % startNanos.length)]
            < SECONDS.toNanos(1);
  }

  synchronized long getBaselineNanos() {
    return (long) baselineNanos;
  }

  synchronized double getDelayedFraction() {
    return delayedFraction;
  }
}
