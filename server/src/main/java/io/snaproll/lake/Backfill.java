package io.snaproll.lake;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a view that a schema change created. The range of key hashes is cut into {@code
 * stepCount} equal parts. At the end of the snapshot of step i, each bucket adds its current rows
 * of part i to the view, and from then on it applies the events of those keys too. So the view's
 * changes are a function of the log, like all others.
 *
 * @param schemaVersion the version that created the view
 * @param stepSnapshotIds the snapshot of each step so far, ascending
 * @param confirmedBucketIds the buckets that merged every step without an overflow
 * @param readySnapshotId the first snapshot at which the view can be read, or {@link #NOT_READY}
 * @param failure the overflow for which the view was dropped
 */
public record Backfill(
    int viewId,
    String viewName,
    int schemaVersion,
    int stepCount,
    List<Long> stepSnapshotIds,
    List<Integer> confirmedBucketIds,
    long readySnapshotId,
    @Nullable String failure) {
  public static final long NOT_READY = Long.MAX_VALUE;

  /** A step covers at most about this many keys, which bounds its memory and its delay. */
  public static final int STEP_ROW_COUNT = 20_000;

  /** Returns the steps for a lake that has {@code totalRowCount} events. */
  public static int computeStepCount(long totalRowCount) {
    return Math.toIntExact(totalRowCount / STEP_ROW_COUNT + 1);
  }

  /** Returns the description of a failure up to the row's values, such as {@code for a=1}. */
  public static String removeValues(String failure) {
    return failure.replaceFirst("(?s) for \\S+=.*", "");
  }

  /** Counts the steps up to and including {@code snapshotId}. */
  public int countSteps(long snapshotId) {
    if (stepSnapshotIds.isEmpty() || snapshotId >= stepSnapshotIds.getLast()) {
      return stepSnapshotIds.size();
    }
    int index = Collections.binarySearch(stepSnapshotIds, snapshotId);
    return index >= 0 ? index + 1 : -index - 1;
  }

  public boolean hasAllSteps() {
    return stepSnapshotIds.size() == stepCount;
  }

  public boolean isReady() {
    return readySnapshotId != NOT_READY;
  }

  public int computePercent() {
    return isReady() ? 100 : (int) (99L * stepSnapshotIds.size() / stepCount);
  }

  Backfill addStep(long snapshotId) {
    List<Long> snapshotIds =
        ImmutableList.<Long>builder().addAll(stepSnapshotIds).add(snapshotId).build();
    return new Backfill(
        viewId,
        viewName,
        schemaVersion,
        stepCount,
        snapshotIds,
        confirmedBucketIds,
        NOT_READY,
        null);
  }

  Backfill confirm(int bucketId, int bucketCount, long snapshotId) {
    List<Integer> bucketIds =
        Stream.concat(confirmedBucketIds.stream(), Stream.of(bucketId)).distinct().toList();
    long readyId = bucketIds.size() == bucketCount ? snapshotId : NOT_READY;
    return new Backfill(
        viewId, viewName, schemaVersion, stepCount, stepSnapshotIds, bucketIds, readyId, null);
  }

  Backfill fail(String reason) {
    return new Backfill(
        viewId,
        viewName,
        schemaVersion,
        stepCount,
        stepSnapshotIds,
        confirmedBucketIds,
        NOT_READY,
        reason);
  }
}
