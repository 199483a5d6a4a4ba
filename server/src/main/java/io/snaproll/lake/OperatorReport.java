package io.snaproll.lake;

import java.util.List;

/**
 * The views that one operator bucket has not kept exact, as of a snapshot. The log has the newest
 * report of each bucket. It only tells the leader to take steps, and users what is going on:
 * whether a read is refused is decided by the shards.
 *
 * @param restatingViewIds ascending; those with a restatement that needs further steps
 * @param failedViewIds ascending; those with a join that has stopped for good
 */
public record OperatorReport(
    long snapshotId, List<Integer> restatingViewIds, List<Integer> failedViewIds) {
  public static final String JOIN_FAILURE =
      "a join of many rows to many rows exceeded its budget of pairs";

  /** That of a bucket that has sent none. */
  public static final OperatorReport NONE = new OperatorReport(0, List.of(), List.of());

  /** Returns whether it is newer than {@code other}, and lists other views. */
  public boolean updates(OperatorReport other) {
    return snapshotId > other.snapshotId
        && !(restatingViewIds.equals(other.restatingViewIds)
            && failedViewIds.equals(other.failedViewIds));
  }
}
