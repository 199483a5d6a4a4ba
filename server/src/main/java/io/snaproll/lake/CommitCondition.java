package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * The condition that no entry after {@code snapshotId} has changed the schema, or written to the
 * table {@code tableId}, if there is one. Once false, it stays false. It is not stored: the leader
 * evaluates it on the state that its next entry follows.
 */
public record CommitCondition(long snapshotId, @Nullable Integer tableId) {
  public boolean holdsIn(LakeState state, SchemaHistory history) {
    long latestId = state.getLatest().id();
    if (history.findVersion(latestId) != history.findVersion(snapshotId)) {
      return false;
    }
    for (long id = snapshotId + 1; tableId != null && id <= latestId; id++) {
      Snapshot snapshot = state.findSnapshot(id);
      if (snapshot == null || snapshot.countFiles(tableId) > 0) {
        return false;
      }
    }
    return true;
  }
}
