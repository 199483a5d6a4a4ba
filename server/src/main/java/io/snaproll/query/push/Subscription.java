package io.snaproll.query.push;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.snaproll.runtime.RequestContext;

/** What one subscriber was last offered. Owned by the thread of its {@link PageRefresher}. */
final class Subscription {
  final Subscriber subscriber;

  /** Ends with the subscription. Reads on its behalf use the same owner and memory pool. */
  final RequestContext context;

  private long snapshotId;
  private HashValue128 digest;
  private long offerMillis;

  Subscription(
      Subscriber subscriber, RequestContext context, PageVersion firstVersion, long nowMillis) {
    this.subscriber = subscriber;
    this.context = context;
    snapshotId = firstVersion.snapshotId();
    digest = firstVersion.digest();
    offerMillis = nowMillis;
  }

  long getSnapshotId() {
    return snapshotId;
  }

  /** Returns whether {@code version} was newer than the last one, and differed from it. */
  boolean offerIfChanged(PageVersion version, long nowMillis) {
    if (version.snapshotId() <= snapshotId) {
      return false;
    }
    snapshotId = version.snapshotId();
    if (version.digest().equals(digest)) {
      return false;
    }
    digest = version.digest();
    offerMillis = nowMillis;
    subscriber.offerVersion(version);
    return true;
  }

  void offerHeartbeatIfIdle(
      long equalSnapshotId, long stalenessMillis, long minIdleMillis, long nowMillis) {
    if (nowMillis - offerMillis >= minIdleMillis) {
      offerMillis = nowMillis;
      snapshotId = Math.max(snapshotId, equalSnapshotId);
      subscriber.offerHeartbeat(snapshotId, stalenessMillis);
    }
  }
}
