package io.snaproll.ingest;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.cluster.PipelineProgress;
import io.snaproll.ingest.AdmissionWindow.Lag;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.function.Predicate;

/**
 * Measures the events that are committed but not visible, for an {@link AdmissionWindow}. The
 * slowest replica sets the pace, because a read waits there for a snapshot that its session saw
 * elsewhere. A reader counts only while it is the most advanced replica of a shard: one that lags
 * reports itself unready instead. While a shard has no replica that has caught up, a {@link
 * CatchUpBudget} applies too. The ingest executor owns it.
 */
final class VisibilityLag {
  /** A replica that is further behind the most advanced one is recovering, and sets no pace. */
  private static final long MAX_REPLICA_DELAY_MILLIS = 2_000;

  /** Rows times views: about a second of processor time, if the rows fall into few groups. */
  private static final long MIN_EXPENSIVE_EVALUATION_COUNT = 3_000_000;

  /** Half of the staleness at which a restore has caught up. */
  private static final long MAX_UNTHROTTLED_REPLAY_AGE_MILLIS = 500;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final PipelineProgress pipeline;
  private final CatchUpBudget catchUpBudget = new CatchUpBudget();
  private final AdmissionWindow window;
  private long laggingSnapshotId = -1;
  private long laggingSinceMillis;

  VisibilityLag(Environment environment, Lake lake, LogFollower log, Peers peers) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.peers = peers;
    pipeline = new PipelineProgress(lake, log::getState, peers);
    window = new AdmissionWindow(environment.monotonicMillis());
  }

  AdmissionWindow getWindow() {
    return window;
  }

  /** Returns how many more rows fit the window; negative if it is exceeded. */
  long computeFreeRowCount() {
    LakeState state = log.getState();
    Snapshot latest = state.getLatest();
    Lag lag = measureLag(state, latest);
    return Math.min(
        window.computeFreeRowCount(environment.monotonicMillis(), latest.totalRowCount(), lag),
        computeCatchUpRowCount(state, latest));
  }

  private long computeCatchUpRowCount(LakeState state, Snapshot latest) {
    long replayedId =
        pipeline.findServedSnapshotId(ServeProgress::hasCaughtUp) >= 0
            ? -1
            : Math.min(pipeline.findCatchUpSnapshotId(), latest.id());
    if (replayedId < 0 || measureAgeMillis(replayedId) <= MAX_UNTHROTTLED_REPLAY_AGE_MILLIS) {
      catchUpBudget.reset();
      return Long.MAX_VALUE;
    }
    return catchUpBudget.computeFreeRowCount(
        latest.totalRowCount(), countRowsAfter(state, replayedId, latest));
  }

  /**
   * Returns the newest snapshot that all shards have if it is overdue, and otherwise no limit. A
   * single replica that lags forwards its reads, so it delays no acknowledgement.
   */
  long findMaxAcknowledgeableId() {
    long completeId =
        findCompleteSnapshotId(listProgress(log.getState(), _ -> true), Long.MAX_VALUE);
    return log.wasNewestWithin(completeId, AdmissionWindow.MAX_AGE_MILLIS)
        ? Long.MAX_VALUE
        : completeId;
  }

  /**
   * Returns the first invisible snapshot whose merge may take seconds, or {@code Long.MAX_VALUE}.
   * The age of the views cannot show that before the merge has begun.
   */
  long findFirstExpensiveId() {
    LakeState state = log.getState();
    long completeId =
        findCompleteSnapshotId(listProgress(state, _ -> true), state.getLatest().id());
    Snapshot snapshot;
    for (long id = completeId + 1; (snapshot = state.findSnapshot(id)) != null; id++) {
      Schema schema = lake.schema();
      long evaluationCount = 0;
      for (Snapshot.CommittedFile committed : snapshot.files()) {
        Table table = schema.tables().get(committed.file().tableId());
        evaluationCount += committed.file().rowCount() * schema.viewsOf(table).size();
      }
      if (evaluationCount >= MIN_EXPENSIVE_EVALUATION_COUNT) {
        return id;
      }
    }
    return Long.MAX_VALUE;
  }

  private Lag measureLag(LakeState state, Snapshot latest) {
    long completeId = findCompleteSnapshotId(listProgress(state, _ -> true), latest.id());
    long visibleId =
        findVisibleSnapshotId(state, listProgress(state, member -> !member.isReader()), completeId);
    long rowCount = countRowsAfter(state, visibleId, latest);
    if (rowCount == 0) {
      return Lag.NONE;
    }
    return new Lag(
        rowCount,
        rowCount - countRowsAfter(state, completeId, latest),
        findLargestFileRowCount(state, visibleId),
        measureAgeMillis(visibleId));
  }

  private List<ServeProgress> listProgress(LakeState state, Predicate<Member> filter) {
    return state.getMembership().listMembers(Member.Role.SERVE).stream()
        .filter(filter)
        .map(peers::getServeProgress)
        .filter(ServeProgress::hasCaughtUp)
        .toList();
  }

  /** The age stops growing while the lake is unreachable, so a write fails with that cause. */
  private long measureAgeMillis(long visibleId) {
    return log.getStalenessMillis(visibleId) - log.getStalenessMillis(Long.MAX_VALUE);
  }

  /** A shard without a live replica does not count: events are saved while serving is down. */
  private long findCompleteSnapshotId(List<ServeProgress> progresses, long latestId) {
    long completeId = latestId;
    for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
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
    return completeId;
  }

  private long findVisibleSnapshotId(
      LakeState state, List<ServeProgress> progresses, long completeId) {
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
    long nowMillis = environment.monotonicMillis();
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

  /** Snapshots that the state no longer lists count as equal parts of their pack. */
  private static long countRowsAfter(LakeState state, long snapshotId, Snapshot latest) {
    if (snapshotId == latest.id()) {
      return 0;
    }
    long packedRowCount = 0;
    long nextId = snapshotId + 1;
    Snapshot next;
    while ((next = state.findSnapshot(nextId)) == null) {
      Pack pack = requireNonNull(state.findPack(nextId));
      double remainingShare =
          (pack.lastSnapshotId() - nextId + 1.0)
              / (pack.lastSnapshotId() - pack.firstSnapshotId() + 1);
      packedRowCount += (long) (pack.rowCount() * remainingShare);
      nextId = pack.lastSnapshotId() + 1;
    }
    return packedRowCount
        + next.files().stream().mapToLong(file -> file.file().rowCount()).sum()
        + (latest.totalRowCount() - next.totalRowCount());
  }
}
