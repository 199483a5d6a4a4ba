package io.snaproll.change;

/** A failure that belongs to no known group. All but the last refuse every read of the view. */
public enum ViewError {
  /** A condition, a key or a dimension overflowed. The row's retraction removes the error. */
  OVERFLOW(0),

  /** A join exceeded its budget of pairs. */
  JOIN_BUDGET(1),

  /** A join has yet to restate some rows. It removes the error when it has finished. */
  RESTATING(2),

  /** A partition has too many ranked rows. The error goes when it has fewer. */
  RANK_LIMIT(3),

  /**
   * The same, in a partition that reaches only the groups of one shard value. That value has a
   * count at {@link Changes#FAILED_SHARD_VALUE_TIME}, and only the reads that admit it are refused.
   */
  RANK_LIMIT_OF_SHARD_VALUE(4);

  private final int id;

  ViewError(int id) {
    this.id = id;
  }

  /** Returns the number that change records and shards store. */
  public int id() {
    return id;
  }
}
