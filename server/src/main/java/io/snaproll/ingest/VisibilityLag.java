package io.snaproll.ingest;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import java.util.List;

/**
 * Limits the rows that are committed but not visible to a window: those that serving applies in
 * {@link #TARGET_LAG_MILLIS} at its recent rate. The slowest replica sets the pace, because a read
 * waits there for a snapshot that its session saw elsewhere. The ingest executor owns it.
 */
final class VisibilityLag {
  private static final long MIN_WINDOW_ROW_COUNT = 50_000;
  private static final long TARGET_LAG_MILLIS = 250;
  private static final long RATE_INTERVAL_MILLIS = 500;

  /** A replica that is further behind the most advanced one is recovering, and sets no pace. */
  private static final long MAX_REPLICA_DELAY_MILLIS = 2_000;

  private final Cluster cluster;
  private long windowRowCount = MIN_WINDOW_ROW_COUNT;
  private long sampleMillis;
  private long sampleVisibleRowCount = Long.MAX_VALUE;
  private long laggingSnapshotId = -1;
  private long laggingSinceMillis;

  VisibilityLag(Cluster cluster) {
    this.cluster = cluster;
    sampleMillis = cluster.environment().monotonicMillis();
  }

  long getWindowRowCount() {
    return windowRowCount;
  }

  /**
   * Returns how many more rows fit the window; negative if it is exceeded. One large request is not
   * overload, so the largest file does not count, and a quarter as many rows may queue behind it.
   */
  long computeFreeRowCount() {
    LakeState state = cluster.state();
    Snapshot latest = state.getLatest();
    long visibleId = findVisibleSnapshotId(state, latest.id());
    long lagRowCount = visibleId == latest.id() ? 0 : countRowsAfter(state, visibleId);
    updateWindow(latest.totalRowCount() - lagRowCount);
    long largestRowCount =
        lagRowCount > windowRowCount / 2 ? findLargestFileRowCount(state, visibleId) : 0;
    return windowRowCount + largestRowCount + largestRowCount / 4 - lagRowCount;
  }

  private void updateWindow(long visibleRowCount) {
    long elapsedMillis = cluster.environment().monotonicMillis() - sampleMillis;
    if (elapsedMillis >= RATE_INTERVAL_MILLIS) {
      long appliedRowCount = Math.max(0, visibleRowCount - sampleVisibleRowCount);
      windowRowCount =
          Math.max(MIN_WINDOW_ROW_COUNT, appliedRowCount * TARGET_LAG_MILLIS / elapsedMillis);
      sampleMillis += elapsedMillis;
      sampleVisibleRowCount = visibleRowCount;
    }
  }

  /** A shard without a live replica does not count: events are saved while serving is down. */
  private long findVisibleSnapshotId(LakeState state, long latestId) {
    List<ServeProgress> progresses =
        state.getMembership().listMembers(Member.Role.SERVE).stream()
            .map(cluster.peers()::getServeProgress)
            .filter(progress -> progress.snapshotId() >= 0)
            .toList();
    long completeId = latestId;
    for (int shardId = 0; shardId < cluster.lake().config().shardCount(); shardId++) {
      long bestId = -1;
      for (ServeProgress progress : progresses) {
        if (progress.hasShard(shardId)) {
          bestId = Math.max(bestId, progress.snapshotId());
        }
      }
      if (bestId >= 0) {
        completeId = Math.min(completeId, bestId);
      }
    }
    long visibleId = completeId;
    for (ServeProgress progress : progresses) {
      long snapshotId = progress.snapshotId();
      if (snapshotId < visibleId
          && progress.shardIds().length > 0
          && isNear(state, snapshotId + 1, completeId)) {
        visibleId = snapshotId;
      }
    }
    return visibleId < completeId && isStalled(visibleId) ? completeId : visibleId;
  }

  /** Log time stops while ingest is held, so {@link #isNear} cannot detect a stalled replica. */
  private boolean isStalled(long snapshotId) {
    long nowMillis = cluster.environment().monotonicMillis();
    if (snapshotId != laggingSnapshotId) {
      laggingSnapshotId = snapshotId;
      laggingSinceMillis = nowMillis;
    }
    return nowMillis - laggingSinceMillis > MAX_REPLICA_DELAY_MILLIS;
  }

  private static boolean isNear(LakeState state, long earlierId, long laterId) {
    Snapshot earlier = state.findSnapshot(earlierId);
    Snapshot later = state.findSnapshot(laterId);
    return earlier != null
        && later != null
        && later.logTimeMillis() - earlier.logTimeMillis() <= MAX_REPLICA_DELAY_MILLIS;
  }

  private static long findLargestFileRowCount(LakeState state, long visibleId) {
    long largestRowCount = 0;
    Snapshot snapshot;
    for (long id = visibleId + 1; (snapshot = state.findSnapshot(id)) != null; id++) {
      for (Snapshot.CommittedFile file : snapshot.files()) {
        largestRowCount = Math.max(largestRowCount, file.file().rowCount());
      }
    }
    return largestRowCount;
  }

  /** Snapshots that the state no longer lists are counted by whole packs. */
  private static long countRowsAfter(LakeState state, long snapshotId) {
    long packedRowCount = 0;
    long nextId = snapshotId + 1;
    Snapshot next;
    while ((next = state.findSnapshot(nextId)) == null) {
      Pack pack = requireNonNull(state.findPack(nextId));
      packedRowCount += pack.rowCount();
      nextId = pack.lastSnapshotId() + 1;
    }
    return packedRowCount
        + next.files().stream().mapToLong(file -> file.file().rowCount()).sum()
        + (state.getLatest().totalRowCount() - next.totalRowCount());
  }
}
