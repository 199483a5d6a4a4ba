package io.snaproll.cluster;

import io.snaproll.common.RequestException;
import java.time.Duration;

/**
 * Bounds the age of the grants by which this node answers sellers. A node cannot tell an outage of
 * the lake from a partition behind which another node commits a REVOKE. So its grants hold for a
 * fixed time after it last confirmed the end of the log, by its own read or through the {@link
 * LogEndRelay}. A process has no lease before its first confirmation, and a pause counts against
 * it. Thread-safe.
 */
public final class GrantLease {
  /** Outlasts an outage of the lake of 15 minutes. */
  public static final Duration DEFAULT_DURATION = Duration.ofMinutes(16);

  private final LogFollower follower;
  private final long durationMillis;

  GrantLease(LogFollower follower, Duration duration) {
    this.follower = follower;
    durationMillis = duration.toMillis();
  }

  /** The result covers only the grants that the caller reads afterwards. */
  public boolean isExpired() {
    return !follower.wasNewestWithin(Long.MAX_VALUE, durationMillis);
  }

  public RequestException createExpiryError() {
    return RequestException.unavailable(
        "this node has not confirmed the end of the lake's log within its --grant-lease of %d ms, so its grants may be outdated; retry"
            .formatted(durationMillis));
  }
}
