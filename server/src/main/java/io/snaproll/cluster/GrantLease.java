package io.snaproll.cluster;

import io.snaproll.common.RequestException;
import io.snaproll.runtime.Environment;
import java.time.Duration;

/**
 * Bounds the age of the grants by which this node answers sellers. A node cannot tell an outage of
 * the lake from a partition behind which another node commits a REVOKE. So its grants hold for a
 * fixed time after it last confirmed the end of the log, by its own read or through the {@link
 * LogEndRelay}. A process has no lease before its first confirmation, and a pause counts against
 * it. So does a forward step of the wall clock, which is all that a guest notices if its hypervisor
 * has stopped its clocks. Thread-safe.
 */
public final class GrantLease {
  /** Outlasts an outage of the lake of 15 minutes. */
  public static final Duration DEFAULT_DURATION = Duration.ofMinutes(16);

  private static final long MIN_STEP_MILLIS = 1_000;

  /**
   * @param offsetMillis the wall clock less the monotonic clock
   * @param stepMillis the forward steps since the confirmation that preceded the last of them
   * @param detectionMillis the monotonic time at which that step was noticed
   */
  private record WallClock(long offsetMillis, long stepMillis, long detectionMillis) {}

  private final Environment environment;
  private final LogFollower follower;
  private final long durationMillis;
  private volatile WallClock wallClock;

  GrantLease(Environment environment, LogFollower follower, Duration duration) {
    this.environment = environment;
    wallClock = new WallClock(readOffsetMillis(), 0, 0);
    this.follower = follower;
    durationMillis = duration.toMillis();
  }

  /** The result covers only the grants that the caller reads afterwards. */
  public boolean isExpired() {
    if (Math.abs(readOffsetMillis() - wallClock.offsetMillis()) >= MIN_STEP_MILLIS) {
      recordStep();
    }
    return !follower.wasNewestWithin(Long.MAX_VALUE, durationMillis - countStepMillis(wallClock));
  }

  private long countStepMillis(WallClock clock) {
    return clock.stepMillis() == 0
            || follower.wasNewestWithin(
                Long.MAX_VALUE, environment.monotonicMillis() - clock.detectionMillis() - 1)
        ? 0
        : clock.stepMillis();
  }

  /** It reads the clocks again, because a pause between the two reads looks like a step. */
  private synchronized void recordStep() {
    long offsetMillis = readOffsetMillis();
    long stepMillis = offsetMillis - wallClock.offsetMillis();
    if (Math.abs(stepMillis) >= MIN_STEP_MILLIS) {
      long earlierMillis = countStepMillis(wallClock);
      wallClock =
          new WallClock(
              offsetMillis, Math.max(0, earlierMillis + stepMillis), environment.monotonicMillis());
    }
  }

  private long readOffsetMillis() {
    return environment.currentTimeMillis() - environment.monotonicMillis();
  }

  public RequestException createExpiryError() {
    return RequestException.unavailable(
        "this node has not confirmed the end of the lake's log within its --grant-lease of %d ms, so its grants may be outdated; retry"
            .formatted(durationMillis));
  }
}
