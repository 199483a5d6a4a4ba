package io.snaproll.lake;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The times of the snapshots, over all history. The state has those of the newest snapshots, and
 * the packs' indexes have the others. A lookup reads one object for each level of a pack's index.
 */
public final class SnapshotTimeline {
  /** A snapshot and its time. */
  public record Commit(long snapshotId, long commitTimeMillis) {
    Commit correctTime(CommitTimes times) {
      return new Commit(snapshotId, times.correctTime(snapshotId, commitTimeMillis));
    }
  }

  private SnapshotTimeline() {}

  /**
   * Returns the last snapshot committed at or before {@code timeMillis}, or null if the lake did
   * not exist yet.
   *
   * @throws RequestException if a restore has lost the history of that time
   */
  public static @Nullable Commit findAsOf(Lake lake, LakeState state, long timeMillis)
      throws IOException {
    // In this order, the corrections cover every snapshot that is searched.
    long latestId = state.getLatest().id();
    CommitTimes times = state.getCommitTimes();
    Predicate<Commit> isCommitted =
        commit ->
            commit.snapshotId() <= latestId
                && commit.correctTime(times).commitTimeMillis() <= timeMillis;
    Commit last = findLast(lake, state, isCommitted);
    Restoration restoration = lake.config().findRestorationAt(last.snapshotId());
    if (restoration != null && timeMillis > last.correctTime(times).commitTimeMillis()) {
      throw new RequestException(
          ErrorCode.SNAPSHOT_EXPIRED,
          "as_of=%s is in the history that was lost when this lake was restored from a backup of snapshot %d"
              .formatted(Instant.ofEpochMilli(timeMillis), restoration.backupSnapshotId()));
    }
    return isCommitted.test(last) ? last.correctTime(times) : null;
  }

  /** Returns the time in the entry of an existing snapshot, without later corrections. */
  public static long readRecordedTime(Lake lake, LakeState state, long snapshotId)
      throws IOException {
    return findLast(lake, state, commit -> commit.snapshotId() <= snapshotId).commitTimeMillis();
  }

  /** Returns the {@code commitIntervals} of a {@link PackIndex.Segment}. */
  public static byte[] encodeIntervals(List<Snapshot> snapshots) {
    ByteWriter writer = new ByteWriter();
    for (int i = 1; i < snapshots.size(); i++) {
      writer.writeUnsigned(
          snapshots.get(i).commitTimeMillis() - snapshots.get(i - 1).commitTimeMillis());
    }
    return writer.toByteArray();
  }

  /** Returns the end of the prefix of the history that {@code accepts} holds for, or snapshot 0. */
  private static Commit findLast(Lake lake, LakeState state, Predicate<Commit> accepts)
      throws IOException {
    long low = 0;
    long high = state.getLatest().id();
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (accepts.test(getLowerBound(state, middle))) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    if (low == 0) {
      return new Commit(0, lake.config().createTimeMillis());
    }
    Snapshot snapshot = state.findSnapshot(low);
    return snapshot != null
        ? new Commit(low, snapshot.commitTimeMillis())
        : findInPack(lake, requireNonNull(state.findPack(low)), accepts);
  }

  private static Commit getLowerBound(LakeState state, long snapshotId) {
    Snapshot snapshot = state.findSnapshot(snapshotId);
    return snapshot != null
        ? new Commit(snapshotId, snapshot.commitTimeMillis())
        : getFirstCommit(requireNonNull(state.findPack(snapshotId)));
  }

  private static Commit findInPack(Lake lake, Pack pack, Predicate<Commit> accepts)
      throws IOException {
    PackIndex.Segment segment =
        PackIndex.findLastSegment(lake.store(), pack, range -> accepts.test(getFirstCommit(range)));
    ByteReader differences = new ByteReader(segment.commitIntervals());
    Commit commit = getFirstCommit(segment);
    while (differences.hasRemaining()) {
      Commit next =
          new Commit(
              commit.snapshotId() + 1, commit.commitTimeMillis() + differences.readUnsigned());
      if (!accepts.test(next)) {
        break;
      }
      commit = next;
    }
    return commit;
  }

  private static Commit getFirstCommit(SnapshotRange range) {
    return new Commit(range.firstSnapshotId(), range.firstCommitTimeMillis());
  }
}
