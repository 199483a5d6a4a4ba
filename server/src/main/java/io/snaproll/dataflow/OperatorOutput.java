package io.snaproll.dataflow;

import io.snaproll.change.DimensionValue;
import io.snaproll.change.ViewError;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.View;

/** Receives the changes that operators compute, and bounds the work between two pauses. */
public interface OperatorOutput {
  /**
   * Adds {@code weight} copies of a contribution of {@code projection} to its target, or as many as
   * the sums of one change can hold. Returns that number, which has the sign of {@code weight}.
   */
  long append(View view, Projection projection, Contribution contribution, long weight);

  void appendViewError(View view, ViewError error, long weight);

  /** Counts a {@link ViewError#RANK_LIMIT_OF_SHARD_VALUE}. */
  void appendShardValueError(View view, DimensionValue shardValue, long weight);

  void recordInput(int sizeBytes);

  /** Returns whether the caller should return before its next change, and resume later. */
  boolean shouldYield();
}
