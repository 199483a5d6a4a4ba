package io.snaproll.lake;

/**
 * The last comparison that {@code verify} reported.
 *
 * @param differenceCount the groups that differed from the recompute at {@code snapshotId}
 * @param reportTimeMillis the commit time of the report
 * @param totalMismatchCount the reports with a difference in the life of the lake, so that a later
 *     report cannot hide one from a monitor
 */
public record Verification(
    long snapshotId, long differenceCount, long reportTimeMillis, long totalMismatchCount) {
  Verification limitReportTime(long maxTimeMillis) {
    return new Verification(
        snapshotId, differenceCount, Math.min(reportTimeMillis, maxTimeMillis), totalMismatchCount);
  }
}
