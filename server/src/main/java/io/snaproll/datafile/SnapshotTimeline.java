package io.snaproll.datafile;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.Snapshot;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a snapshot by time, over all history. Commit times never decrease. The state has those of
 * the newest snapshots, and the packs' indexes have the others.
 */
public final class SnapshotTimeline {
  /** A snapshot and its commit time. */
  public record Commit(long snapshotId, long commitTimeMillis) {}

  private SnapshotTimeline() {}

  /**
   * Returns the last snapshot committed at or before {@code timeMillis}, or null if the lake did
   * not exist yet. Reads one object for each level of a pack's index.
   */
  public static @Nullable Commit findAsOf(Lake lake, LakeState state, long timeMillis)
      throws IOException {
    if (timeMillis < lake.config().createTimeMillis()) {
      return null;
    }
    long low = 0;
    long high = state.getLatest().id();
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getCommitTimeLowerBound(state, middle) <= timeMillis) {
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
        : findInPack(lake, requireNonNull(state.findPack(low)), timeMillis);
  }

  static byte[] encodeIntervals(List<Snapshot> snapshots) {
    ByteWriter writer = new ByteWriter();
    for (int i = 1; i < snapshots.size(); i++) {
      writer.writeUnsigned(
          snapshots.get(i).commitTimeMillis() - snapshots.get(i - 1).commitTimeMillis());
    }
    return writer.toByteArray();
  }

  private static long getCommitTimeLowerBound(LakeState state, long snapshotId) {
    Snapshot snapshot = state.findSnapshot(snapshotId);
    return snapshot != null
        ? snapshot.commitTimeMillis()
        : requireNonNull(state.findPack(snapshotId)).firstCommitTimeMillis();
  }

  private static Commit findInPack(Lake lake, Pack pack, long timeMillis) throws IOException {
    PackIndex.Segment segment =
        PackIndex.findLastSegment(
            lake.store(), pack, range -> range.firstCommitTimeMillis() <= timeMillis);
    ByteReader differences = new ByteReader(segment.commitIntervals());
    Commit commit = new Commit(segment.firstSnapshotId(), segment.firstCommitTimeMillis());
    while (differences.hasRemaining()) {
      long nextTimeMillis = commit.commitTimeMillis() + differences.readUnsigned();
      if (nextTimeMillis > timeMillis) {
        break;
      }
      commit = new Commit(commit.snapshotId() + 1, nextTimeMillis);
    }
    return commit;
  }
}
