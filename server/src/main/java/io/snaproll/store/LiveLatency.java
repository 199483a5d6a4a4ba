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
  private static final double MIN_SAMPLE_WEIGHT = 1.0 / 16;
  private static final double MAX_SAMPLE_WEIGHT = 0.4;

  /** A sample weighs its distance from the last over this time, so rare ones react as fast. */
  private static final double AVERAGING_NANOS = MILLISECONDS.toNanos(500);

  private static final double DELAYED_FACTOR = 1.5;
  private static final long ALLOWED_QUEUEING_NANOS = MILLISECONDS.toNanos(15);

  /** The delay of a quiet node's polls is that of the other nodes' commits on a shared store. */
  private static final long QUIET_ALLOWED_QUEUEING_NANOS = MILLISECONDS.toNanos(100);

  /** A node that neither commits nor merges stays below this with its polls. */
  private static final int MIN_ACTIVE_READS_PER_SECOND = 20;

  /** Every node has as many reads in this time, even when the store is slow. */
  private static final long QUIET_INTERVAL_NANOS = SECONDS.toNanos(20);

  private final LongSupplier clockNanos;
  private final long[] startNanos = new long[MIN_ACTIVE_READS_PER_SECOND];
  private long startCount;
  private long sampleCount;
  private long sampleNanos;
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
    long allowedNanos =
        hasStartsWithin(SECONDS.toNanos(1)) ? ALLOWED_QUEUEING_NANOS : QUIET_ALLOWED_QUEUEING_NANOS;
    boolean isDelayed = durationNanos > DELAYED_FACTOR * baselineNanos + allowedNanos;
    long nowNanos = clockNanos.getAsLong();
    double weight =
        Math.clamp(
            (nowNanos - sampleNanos) / AVERAGING_NANOS, MIN_SAMPLE_WEIGHT, MAX_SAMPLE_WEIGHT);
    delayedFraction += weight * ((isDelayed ? 1 : 0) - delayedFraction);
    sampleNanos = nowNanos;
    sampleCount++;
  }

  synchronized boolean hasLiveTraffic() {
    return hasStartsWithin(QUIET_INTERVAL_NANOS);
  }

  synchronized long getSampleCount() {
    return sampleCount;
  }

  private boolean hasStartsWithin(long intervalNanos) {
    return startCount >= startNanos.length
        && clockNanos.getAsLong() - startNanos[(int) (startCount % startNanos.length)]
            < intervalNanos;
  }

  synchronized long getBaselineNanos() {
    return (long) baselineNanos;
  }

  synchronized double getDelayedFraction() {
    return delayedFraction;
  }
}
