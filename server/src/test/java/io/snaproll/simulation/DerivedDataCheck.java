package io.snaproll.simulation;

import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.SnapshotKeys;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks the order in which nodes write and delete derived data. The cluster rebuilds whatever is
 * missing, so a defect here would show in no answer, only in the time of a recovery.
 */
final class DerivedDataCheck implements Storage.Listener {
  private record Position(int bucketId, long snapshotId) {
    static Position parse(String key) {
      return new Position(Integer.parseInt(key.split("/", -1)[1]), SnapshotKeys.parse(key));
    }
  }

  private final Scheduler scheduler;
  private final History history;
  private final Storage storage;
  private final Set<Position> segmentEnds = new HashSet<>();
  private boolean damaged;

  DerivedDataCheck(Scheduler scheduler, History history, Storage storage) {
    this.storage = storage;
    this.scheduler = scheduler;
    this.history = history;
  }

  /** From now on a node may delete a checkpoint because it is corrupt. */
  void recordDamage() {
    damaged = true;
  }

  @Override
  public void onDurable(String key, byte[] content) {
    if (key.startsWith("changelog/")) {
      segmentEnds.add(Position.parse(key));
    } else if (key.startsWith("index/") && key.contains("/manifests/")) {
      scheduler.check(hasSegment(Position.parse(key)), "%s is ahead of the change log", key);
    }
  }

  @Override
  public void onDeleted(String key) {
    if (key.startsWith("changelog/")) {
      // A segment can expire between its write and its sync.
      segmentEnds.add(Position.parse(key));
    } else if (key.startsWith("checkpoints/") && !damaged) {
      long[] heldIds = history.getState().getRetention().listHeldSnapshotIds();
      long deletedId = SnapshotKeys.parse(key);
      long previousId =
          storage.list(key.substring(0, key.lastIndexOf('/') + 1)).stream()
              .mapToLong(SnapshotKeys::parse)
              .filter(id -> id < deletedId)
              .max()
              .orElse(0);
      scheduler.check(
          Arrays.stream(heldIds).noneMatch(id -> id > previousId && id <= deletedId),
          "%s was deleted while a pin or a tag holds one of its snapshots",
          key);
    }
  }

  /** Up to its split, a bucket may continue from a checkpoint of its parent. */
  private boolean hasSegment(Position end) {
    BucketLayout layout = history.getBucketLayout();
    return segmentEnds.contains(end)
        || (end.snapshotId() <= layout.getSplitSnapshotId(end.bucketId())
            && hasSegment(new Position(layout.getParentId(end.bucketId()), end.snapshotId())));
  }
}
