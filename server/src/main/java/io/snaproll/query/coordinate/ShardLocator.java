package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import java.util.BitSet;

/** Tells where shards can be read, from the progress that the nodes have announced. Stateless. */
public final class ShardLocator {
  private static final long FRESH_MILLIS = 1_000;
  private static final long MAX_PREFERRED_STALENESS_MILLIS = 5_000;

  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;

  public ShardLocator(Lake lake, LogFollower log, Peers peers, Member self) {
    this.lake = lake;
    this.log = log;
    this.peers = peers;
    this.self = self;
  }

  /** Returns the newest snapshot at which every shard can be read, or -1. */
  public long getVisibleSnapshotId() {
    BitSet shardIds = new BitSet();
    shardIds.set(0, lake.config().shardCount());
    return Math.min(
        createRouter(0, false).chooseSnapshotId(shardIds), log.getState().getLatest().id());
  }

  ShardRouter createRouter(int rotation, boolean needsPeers) {
    return new ShardRouter(lake, log, peers, self, this, rotation, needsPeers);
  }

  /**
   * Returns whether to read local shards at {@code snapshotId} even if a peer is ahead. When every
   * node lags about equally, forwarding would only add work and overload the one that lags least.
   */
  boolean prefersLocal(long snapshotId, long stalenessMillis) {
    if (stalenessMillis <= FRESH_MILLIS) {
      return true;
    }
    if (snapshotId < log.getState().getOldestRetainedSnapshotId()) {
      return false;
    }
    for (Member member : log.getState().getMembership().members()) {
      ServeProgress peer = peers.getServeProgress(peers.resolveProcess(member));
      long peerSnapshotId = peer.hasCaughtUp() ? peer.snapshotId() : -1;
      if (stalenessMillis > MAX_PREFERRED_STALENESS_MILLIS
          ? peerSnapshotId > snapshotId
          : log.wasNewestWithin(peerSnapshotId, stalenessMillis / 2)) {
        return false;
      }
    }
    return true;
  }
}
