package io.snaproll.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The processor time that all maintenance threads of a process share: what other threads leave of a
 * target utilization, and at least a guaranteed rate. Unpaced, a pack and a checkpoint each take a
 * core for up to a second, which a busy node's queries then lack. The guarantee grows while
 * maintenance waits, so no backlog lasts, and returns to its minimum when maintenance is idle. See
 * journal/write-path-cost.md. All scans share a second budget. Thread-safe.
 */
final class MaintenanceBudget {
  private static final long GUARANTEE_DOUBLING_NANOS = SECONDS.toNanos(4);

  /** An interval without a charge that ends a backlog. Packs of one backlog are 1 s apart. */
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_200);

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A long step without a pause is not charged in full, or it would stall the other threads. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** All but {@code otherWeight}, which multiplies other threads' time, are utilizations. */
  record Policy(double target, double otherWeight, double minGuarantee, double maxGuarantee) {
    static final Policy MAINTENANCE = new Policy(0.7, 1, 0.04, 1);

    /**
     * Scans get all of an idle node, and leave other threads room for bursts of half their time.
     * Their demand has no bound, so their guarantee is fixed.
     */
    static Policy createForScans(int processorCount) {
      double guarantee = Math.max(0.125, 0.5 / processorCount);
      return new Policy(1, 1.5, guarantee, guarantee);
    }
  }

  private final Policy policy;
  private final int processorCount;
  private final LongSupplier clockNanos;
  private final LongSupplier processCpuNanos;
  private double guaranteedUtilization;
  private double spareUtilization;
  private long resumeNanos;
  private long sampleStartNanos;
  private long sampleStartCpuNanos;
  private long sampleStartChargedNanos;
  private long sampleDelayedNanos;
  private volatile double coreCount;
  private volatile long chargedNanos;

  MaintenanceBudget(
      Policy policy, int processorCount, LongSupplier clockNanos, LongSupplier processCpuNanos) {
    this.policy = policy;
    guaranteedUtilization = policy.minGuarantee();
    spareUtilization = policy.target();
    this.processorCount = processorCount;
    this.clockNanos = clockNanos;
    this.processCpuNanos = processCpuNanos;
    sampleStartNanos = clockNanos.getAsLong();
    resumeNanos = sampleStartNanos;
    coreCount = processorCount * spareUtilization;
  }

  /** Returns the processors that the budget had at its last charge. */
  double getCoreCount() {
    return coreCount;
  }

  /** Returns the sum of all charges. */
  long getChargedNanos() {
    return chargedNanos;
  }

  /** Charges {@code cpuNanos} that a thread has just used, and returns how long it must pause. */
  synchronized long chargeCpuTime(long cpuNanos) {
    long nowNanos = clockNanos.getAsLong();
    chargedNanos += cpuNanos;
    if (nowNanos - sampleStartNanos >= SAMPLE_INTERVAL_NANOS) {
      finishSample(nowNanos);
    }
    if (nowNanos - cpuNanos - resumeNanos > IDLE_TIMEOUT_NANOS) {
      guaranteedUtilization = policy.minGuarantee();
    }
    coreCount = processorCount * Math.max(guaranteedUtilization, spareUtilization);
    long startNanos = Math.max(resumeNanos, nowNanos - cpuNanos);
    resumeNanos = Math.min(startNanos + (long) (cpuNanos / coreCount), nowNanos + MAX_DELAY_NANOS);
    if (resumeNanos <= nowNanos) {
      return 0;
    }
    sampleDelayedNanos += resumeNanos - startNanos;
    return resumeNanos - nowNanos;
  }

  private void finishSample(long nowNanos) {
    double elapsedNanos = nowNanos - sampleStartNanos;
    long cpuNanos = processCpuNanos.getAsLong();
    long otherCpuNanos = cpuNanos - sampleStartCpuNanos - (chargedNanos - sampleStartChargedNanos);
    spareUtilization =
        policy.target() - policy.otherWeight() * otherCpuNanos / elapsedNanos / processorCount;
    double doublingCount = (2 * sampleDelayedNanos - elapsedNanos) / GUARANTEE_DOUBLING_NANOS;
    guaranteedUtilization =
        Math.clamp(
            guaranteedUtilization * Math.pow(2, doublingCount),
            policy.minGuarantee(),
            policy.maxGuarantee());
    sampleStartNanos = nowNanos;
    sampleStartCpuNanos = cpuNanos;
    sampleStartChargedNanos = chargedNanos;
    sampleDelayedNanos = 0;
  }
}
