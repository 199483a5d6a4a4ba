package io.snaproll.query.coordinate;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.NodeHealth;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.StableSnapshots;
import io.snaproll.cluster.StableSnapshots.Publication;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Restoration;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.rollup.replica.ServedShards;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Turns the read options of a request into the one snapshot at which it is answered. A session
 * carries that snapshot to its next node, so it gets one of the {@link StableSnapshots}, unless its
 * min_snapshot is later. A read without min_snapshot, or with max_staleness_ms, gets the newest.
 */
public final class SnapshotSelector {
  static final long VISIBILITY_LIMIT_MILLIS = 10_000;

  record Selection(long snapshotId, long commitTimeMillis) {}

  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final NodeHealth health;
  private final StableSnapshots stableSnapshots;

  public SnapshotSelector(
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      NodeHealth health,
      StableSnapshots stableSnapshots) {
    this.lake = lake;
    this.log = log;
    this.peers = peers;
    this.self = self;
    this.health = health;
    this.stableSnapshots = stableSnapshots;
  }

  /**
   * Selects a snapshot, given the newest that the needed shards have.
   *
   * @throws RequestException UNAVAILABLE, NOT_FOUND or SNAPSHOT_EXPIRED, which a newer state may
   *     change
   */
  Selection select(ReadOptions options, long appliedSnapshotId) {
    checkSessionToken(options);
    LakeState state = log.getState();
    long latestId = state.getLatest().id();
    long requiredId = Math.max(options.minSnapshot(), options.snapshot().orElse(0));
    if (requiredId > latestId) {
      throw RequestException.unavailable(
          "%s=%d is ahead of this node, whose newest snapshot is %d"
              .formatted(
                  requiredId == options.minSnapshot() ? "min_snapshot" : "snapshot",
                  requiredId,
                  latestId));
    }
    if (options.tag().isPresent()) {
      Hold tag = state.findTag(options.tag().get());
      if (tag == null) {
        throw new RequestException(
            ErrorCode.NOT_FOUND, "tag=" + options.tag().get() + " does not exist");
      }
      return new Selection(tag.snapshotId(), tag.commitTimeMillis());
    }
    long oldestId = Math.max(options.minSnapshot(), state.getOldestRetainedSnapshotId());
    Publication stable = findStable(options);
    // A node that lags forwards the read at a peer's snapshot, which its own history must not
    // lower.
    boolean isLocal = appliedSnapshotId <= peers.getServeProgress(self).snapshotId();
    long newestId = stable != null && isLocal ? stable.snapshotId() : latestId;
    long snapshotId =
        options.snapshot().orElse(Math.max(oldestId, Math.min(appliedSnapshotId, newestId)));
    OptionalLong commitTimeMillis = state.findQueryableCommitTime(snapshotId);
    if (commitTimeMillis.isEmpty()) {
      throw new RequestException(
          options.snapshot().isPresent() ? ErrorCode.SNAPSHOT_EXPIRED : ErrorCode.UNAVAILABLE,
          state.describeExpiry(snapshotId));
    }
    return new Selection(snapshotId, commitTimeMillis.getAsLong());
  }

  /** Selects without the lock of the lake's state, for a read that fixes no snapshot. */
  Selection selectServed(ReadOptions options, ServedShards served) {
    checkSessionToken(options);
    Publication stable = findStable(options);
    return stable != null && stable.snapshotId() < served.snapshotId()
        ? new Selection(stable.snapshotId(), stable.commitTimeMillis())
        : new Selection(served.snapshotId(), served.commitTimeMillis());
  }

  private void checkSessionToken(ReadOptions options) {
    Restoration loss = lake.config().findLoss(options.minSnapshot());
    if (loss != null) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED, loss.describeLoss(options.minSnapshot()));
    }
  }

  private @Nullable Publication findStable(ReadOptions options) {
    return options.minSnapshot() > 0 && options.maxStalenessMillis().isEmpty()
        ? stableSnapshots.findStable(options.minSnapshot())
        : null;
  }

  /** Returns the staleness of {@code snapshotId}, or throws if it exceeds max_staleness_ms. */
  public long checkStaleness(ReadOptions options, long snapshotId) {
    long stalenessMillis = log.getStalenessMillis(snapshotId);
    if (stalenessMillis == LogFollower.UNBOUNDED_STALENESS_MILLIS
        && !options.fixesSnapshot()
        && !isCatchingUp()) {
      throw RequestException.unavailable(
          "snapshot " + snapshotId + " was superseded before this node started");
    }
    if (stalenessMillis > options.maxStalenessMillis().orElse(Long.MAX_VALUE)) {
      throw RequestException.unavailable(
          "snapshot %d is %d ms stale, above max_staleness_ms=%d"
              .formatted(snapshotId, stalenessMillis, options.maxStalenessMillis().getAsLong()));
    }
    if (stalenessMillis > VISIBILITY_LIMIT_MILLIS && hasDefaultLimit(options)) {
      throw RequestException.unavailable(
          "snapshot %d is %d ms stale; retry, or allow that with max_staleness_ms"
              .formatted(snapshotId, stalenessMillis));
    }
    return stalenessMillis;
  }

  /**
   * Dashboards keep their last figures while the lake or a merge node is unreachable, and while the
   * node catches up after a start at which no other node had later ones.
   */
  private boolean hasDefaultLimit(ReadOptions options) {
    return !options.fixesSnapshot()
        && options.maxStalenessMillis().isEmpty()
        && !health.hasFeedOutage()
        && !isCatchingUp();
  }

  private boolean isCatchingUp() {
    return peers.getServeProgress(self).servesBeforeCatchUp();
  }
}
