package io.snaproll.query.push;

import io.snaproll.common.RequestException;

/** The receiver of a page's versions. One refresher thread calls it, and no method may block. */
public interface Subscriber {
  /** Snapshots ascend from call to call. The subscriber may discard a version that is unsent. */
  void offerVersion(PageVersion version);

  /** Reports that the last offered version is also the answer at {@code snapshotId}. */
  void offerHeartbeat(long snapshotId, long stalenessMillis);

  /** This is the last call. */
  void endWithError(RequestException error);
}
