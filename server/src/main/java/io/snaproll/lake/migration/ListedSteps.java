package io.snaproll.lake.migration;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The steps of one view's backfill up to feature level 3. Step i scans part i of {@code stepCount}
 * equal parts of the key ranks, and publishes its changes at once. A replay must repeat them, so
 * the state keeps their snapshots. A view that lacks some continues with today's steps.
 *
 * @param snapshotIds ascending; empty for a view that was created from feature level 4 on
 */
public record ListedSteps(int stepCount, List<Long> snapshotIds) {
  public static final int LAST_FEATURE_LEVEL = 3;

  /** Returns the rank at which the steps up to and including {@code snapshotId} end. */
  public long computeEndRank(long snapshotId) {
    return ((long) countSteps(snapshotId) << Integer.SIZE) / stepCount;
  }

  public boolean hasStep(long snapshotId) {
    return countSteps(snapshotId) > countSteps(snapshotId - 1);
  }

  public boolean isComplete(long snapshotId) {
    return countSteps(snapshotId) == stepCount;
  }

  /** Applies an {@code advance_backfill}: an entry takes the next step at most. */
  public ListedSteps addStep(int stepIndex, long entryId) {
    return stepIndex < stepCount
            && stepIndex == snapshotIds.size()
            && stepIndex == countSteps(entryId - 1)
        ? new ListedSteps(
            stepCount, Stream.concat(snapshotIds.stream(), Stream.of(entryId)).toList())
        : this;
  }

  private int countSteps(long snapshotId) {
    if (snapshotIds.isEmpty() || snapshotId >= snapshotIds.getLast()) {
      return snapshotIds.size();
    }
    int index = Collections.binarySearch(snapshotIds, snapshotId);
    return index >= 0 ? index + 1 : -index - 1;
  }
}
