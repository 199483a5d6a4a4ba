package io.snaproll.lake;

/**
 * A restore from a backup. The source lake may have used any id after the backup's for other
 * events, so the restored lake skips those ids: they are <em>lost</em>, and name no snapshot.
 *
 * @param backupSnapshotId the last snapshot that both lakes share
 * @param firstSnapshotId the next snapshot, which has the same rows
 */
public record Restoration(String sourceLakeId, long backupSnapshotId, long firstSnapshotId) {
  public boolean isLost(long snapshotId) {
    return backupSnapshotId < snapshotId && snapshotId < firstSnapshotId;
  }

  public String describeLoss(long snapshotId) {
    return ("snapshot=%d is of the history that was lost when this lake was restored from a backup"
            + " of snapshot %d; its own ids start at %d. Begin a new session.")
        .formatted(snapshotId, backupSnapshotId, firstSnapshotId);
  }
}
