package io.snaproll.lake;

import java.util.List;

/**
 * What the buckets do for a {@link Backfill}, or for restatements, after the events of one
 * snapshot. It belongs to that snapshot as its events do: the state has it until it is packed, and
 * then the pack's index.
 *
 * @param viewIds views of one schema change, all at {@code startPosition}; possibly none
 * @param restatedPairCount the pairs by which each join may advance an unfinished restatement
 */
public record BackfillStep(
    long snapshotId,
    List<Integer> viewIds,
    long startPosition,
    long endPosition,
    long restatedPairCount) {
  public BackfillStep(
      long snapshotId, List<Integer> viewIds, long startPosition, long endPosition) {
    this(snapshotId, viewIds, startPosition, endPosition, 0);
  }
}
