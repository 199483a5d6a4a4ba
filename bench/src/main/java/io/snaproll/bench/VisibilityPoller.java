package io.snaproll.bench;

import java.time.Duration;

/** Lets all waiting requests share one poll of a reference's visible snapshot. Thread-safe. */
final class VisibilityPoller {
  interface Poll {
    long fetchVisibleSnapshotId() throws InterruptedException;
  }

  private final Duration interval;
  private final Poll poll;
  private volatile long visibleSnapshotId;
  private long nextPollNanos = System.nanoTime();

  VisibilityPoller(Duration interval, Poll poll) {
    this.interval = interval;
    this.poll = poll;
  }

  void awaitVisibility(long snapshotId) throws InterruptedException {
    while (visibleSnapshotId < snapshotId) {
      if (claimPoll()) {
        visibleSnapshotId = poll.fetchVisibleSnapshotId();
      } else {
        Thread.sleep(interval.dividedBy(10));
      }
    }
  }

  private synchronized boolean claimPoll() {
    if (System.nanoTime() - nextPollNanos < 0) {
      return false;
    }
    nextPollNanos = System.nanoTime() + interval.toNanos();
    return true;
  }
}
