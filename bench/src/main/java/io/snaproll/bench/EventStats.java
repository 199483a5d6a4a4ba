package io.snaproll.bench;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** What the event stream did in one interval. Not thread-safe. */
final class EventStats {
  private static final Duration VISIBLE_P99_LIMIT = Duration.ofSeconds(1);
  static final String STALENESS_REASON =
      "visible p99 above " + VISIBLE_P99_LIMIT.toMillis() + " ms";

  /** Leaves room for acknowledgements that fall just outside the interval. */
  private static final double MIN_EVENT_RATE_SHARE = 0.97;

  final Latencies acknowledgement = new Latencies();
  final Latencies visibility = new Latencies();
  final Set<Long> snapshotIds = new HashSet<>();
  long acknowledgedEventCount;
  long retryCount;

  /** The longest time without an acknowledgement of a newer snapshot. */
  long longestCommitGapNanos;

  /** The longest time without a newer acknowledged snapshot becoming visible. */
  long longestVisibilityGapNanos;

  /** Requests that were due but not sent, because too many earlier ones were unfinished. */
  long skippedRequestCount;

  boolean isFresh() {
    return visibility.countSlowerThan(VISIBLE_P99_LIMIT) * 100 <= visibility.getCount();
  }

  boolean hasSustainedRate(int eventRate, double seconds) {
    return skippedRequestCount == 0
        && acknowledgedEventCount >= MIN_EVENT_RATE_SHARE * eventRate * seconds;
  }

  String formatLine(double seconds) {
    return "  events  %,.0f/s acknowledged, %.1f commits/s, %,d retries, %,d requests skipped"
        .formatted(
            acknowledgedEventCount / seconds,
            snapshotIds.size() / seconds,
            retryCount,
            skippedRequestCount);
  }

  void add(EventStats other) {
    acknowledgement.add(other.acknowledgement);
    visibility.add(other.visibility);
    snapshotIds.addAll(other.snapshotIds);
    acknowledgedEventCount += other.acknowledgedEventCount;
    retryCount += other.retryCount;
    longestCommitGapNanos = Math.max(longestCommitGapNanos, other.longestCommitGapNanos);
    longestVisibilityGapNanos =
        Math.max(longestVisibilityGapNanos, other.longestVisibilityGapNanos);
    skippedRequestCount += other.skippedRequestCount;
  }
}
