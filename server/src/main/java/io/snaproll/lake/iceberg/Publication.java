package io.snaproll.lake.iceberg;

import io.snaproll.lake.Hold;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.Snapshot;
import io.snaproll.schema.Table;
import java.util.List;

/**
 * The part of a lake's state that Iceberg can describe.
 *
 * @param snapshotId the newest snapshot whose events are all in {@code packs}
 * @param tags those of snapshots 1 to {@code snapshotId}
 */
record Publication(long snapshotId, List<Pack> packs, List<Hold> tags) {
  static Publication selectPacked(LakeState state) {
    List<Pack> packs = state.listPacks();
    long snapshotId =
        skipEmptySnapshots(state, packs.isEmpty() ? 0 : packs.getLast().lastSnapshotId());
    return new Publication(
        snapshotId,
        packs,
        state.getRetention().tags().stream()
            .filter(tag -> tag.snapshotId() > 0 && tag.snapshotId() <= snapshotId)
            .toList());
  }

  /** Leaves out the tags at which the name of {@code table} meant an earlier table. */
  Publication selectTagsOf(Table table, SchemaCatalog.Versions versions) {
    long firstSnapshotId =
        versions.getLatest().tables().stream()
                .limit(table.id())
                .anyMatch(earlier -> earlier.name().equals(table.name()))
            ? versions.history().getFirstSnapshotId(table.getCreateVersion())
            : 0;
    return new Publication(
        snapshotId,
        packs,
        tags.stream().filter(tag -> tag.snapshotId() >= firstSnapshotId).toList());
  }

  private static long skipEmptySnapshots(LakeState state, long snapshotId) {
    for (long id = snapshotId; ; id++) {
      Snapshot next = state.findSnapshot(id + 1);
      if (next == null || !next.files().isEmpty()) {
        return id;
      }
    }
  }
}
