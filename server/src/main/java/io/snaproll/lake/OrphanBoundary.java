package io.snaproll.lake;

/**
 * Proposals whose base snapshot is below {@code snapshotId} are refused.
 *
 * @param raiseSnapshotId the entry that last raised the boundary, which is its next target
 * @param raiseLogTimeMillis the log time of that entry
 */
public record OrphanBoundary(long snapshotId, long raiseSnapshotId, long raiseLogTimeMillis) {}
