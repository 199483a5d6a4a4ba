package io.snaproll.bench;

import java.util.HashSet;
import java.util.Set;

/** What the event stream did in one interval. Not thread-safe. */
final class EventStats {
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
