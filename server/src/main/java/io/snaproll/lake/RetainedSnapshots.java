package io.snaproll.lake;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a {@link LakeState} that are retained or not yet packed. Its lock guards them.
 * Those that are packed and not among the newest become {@link SnapshotTimes}.
 */
final class RetainedSnapshots {
  /** More than the default retention has at 100 commits a second. */
  private static final int MIN_WHOLE_SNAPSHOT_COUNT = 8_192;

  record Times(long commitTimeMillis, long logTimeMillis) {}

  private final NavigableMap<Long, Snapshot> snapshotsById = new TreeMap<>();
  private final NavigableMap<Long, SnapshotTimes> timesByFirstId = new TreeMap<>();

  RetainedSnapshots(List<SnapshotTimes> times, List<Snapshot> snapshots) {
    times.forEach(block -> timesByFirstId.put(block.firstSnapshotId(), block));
    snapshots.forEach(this::add);
  }

  void add(Snapshot snapshot) {
    snapshotsById.put(snapshot.id(), snapshot);
  }

  /** Discards what the state no longer needs of the snapshots up to {@code packedSnapshotId}. */
  void trim(long oldestRetainedSnapshotId, long packedSnapshotId) {
    snapshotsById.headMap(Math.min(oldestRetainedSnapshotId, packedSnapshotId + 1)).clear();
    timesByFirstId.headMap(oldestRetainedSnapshotId - SnapshotTimes.COUNT, true).clear();
    long lastId = Math.min(packedSnapshotId, snapshotsById.lastKey() - MIN_WHOLE_SNAPSHOT_COUNT);
    for (long firstId = snapshotsById.firstKey();
        firstId + SnapshotTimes.COUNT - 1 <= lastId;
        firstId += SnapshotTimes.COUNT) {
      Map<Long, Snapshot> block = snapshotsById.headMap(firstId + SnapshotTimes.COUNT);
      timesByFirstId.put(firstId, SnapshotTimes.encode(firstId, block.values()));
      block.clear();
    }
  }

  @Nullable Snapshot findSnapshot(long snapshotId) {
    return snapshotsById.get(snapshotId);
  }

  @Nullable Times findTimes(long snapshotId) {
    Snapshot snapshot = snapshotsById.get(snapshotId);
    if (snapshot != null) {
      return new Times(snapshot.commitTimeMillis(), snapshot.logTimeMillis());
    }
    Map.Entry<Long, SnapshotTimes> block = timesByFirstId.floorEntry(snapshotId);
    return block == null || snapshotId >= block.getKey() + SnapshotTimes.COUNT
        ? null
        : block.getValue().decode(snapshotId);
  }

  List<Snapshot> listSnapshots(long firstSnapshotId, long lastSnapshotId) {
    return List.copyOf(snapshotsById.subMap(firstSnapshotId, true, lastSnapshotId, true).values());
  }

  List<SnapshotTimes> listTimes() {
    return List.copyOf(timesByFirstId.values());
  }
}
