package io.snaproll.query.coordinate;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the unfinished reads, and those that are <em>late</em> because they wait for a snapshot, a
 * replica or a peer. Each occupies its client's connection, so if all wait until their timeout, the
 * client's further requests time out before they are sent. While many reads are late, only a few
 * may therefore wait, and they show when the cause has ended. Thread-safe.
 */
final class PendingReads {
  private static final int MIN_LATE_COUNT = 64;
  private static final int MAX_LIMITED_COUNT = 2 * MIN_LATE_COUNT;

  /** Longer than a read may wait, so that those under the limit can renew it. */
  private static final long LIMIT_DURATION_MILLIS = 1_000;

  private final AtomicInteger pendingCount = new AtomicInteger();
  private final AtomicInteger lateCount = new AtomicInteger();
  private volatile long limitEndMillis = Long.MIN_VALUE;

  /** Returns false if the read must be refused at once. */
  boolean tryAddRead(long nowMillis) {
    if (nowMillis < limitEndMillis && pendingCount.get() >= MAX_LIMITED_COUNT) {
      return false;
    }
    pendingCount.incrementAndGet();
    return true;
  }

  void removeRead() {
    pendingCount.decrementAndGet();
  }

  void addLateRead(long nowMillis) {
    if (lateCount.incrementAndGet() >= MIN_LATE_COUNT) {
      limitEndMillis = nowMillis + LIMIT_DURATION_MILLIS;
    }
  }

  void removeLateRead() {
    lateCount.decrementAndGet();
  }
}
