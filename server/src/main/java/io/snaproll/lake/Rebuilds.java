package io.snaproll.lake;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished {@link Rebuild}s of a {@link LakeState}, whose lock guards their changes. Any
 * thread reads.
 */
public final class Rebuilds {
  private final Map<Long, Rebuild> rebuildsBySnapshotId = new ConcurrentSkipListMap<>();

  Rebuilds(List<Rebuild> rebuilds) {
    rebuilds.forEach(this::putRebuild);
  }

  /** Returns the rebuilds in ascending order, in which each can continue from the one before. */
  public List<Rebuild> listRebuilds() {
    return List.copyOf(rebuildsBySnapshotId.values());
  }

  public boolean isEmpty() {
    return rebuildsBySnapshotId.isEmpty();
  }

  public @Nullable Rebuild findRebuild(long snapshotId) {
    return rebuildsBySnapshotId.get(snapshotId);
  }

  void startRebuild(long snapshotId, int shardCount) {
    putRebuild(new Rebuild(snapshotId, Collections.nCopies(shardCount, 0L)));
  }

  Outcome addReport(Command.ReportRebuild report) {
    Rebuild rebuild = findRebuild(report.snapshotId());
    if (rebuild != null) {
      putRebuild(rebuild.addReport(report));
    }
    return new Outcome.Applied();
  }

  void retainTagged(Holds tags) {
    rebuildsBySnapshotId.keySet().removeIf(id -> tags.findBySnapshot(id) == null);
  }

  private void putRebuild(Rebuild rebuild) {
    rebuildsBySnapshotId.compute(
        rebuild.snapshotId(), (_, _) -> rebuild.isComplete() ? null : rebuild);
  }
}
