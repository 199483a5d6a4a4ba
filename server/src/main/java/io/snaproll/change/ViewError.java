package io.snaproll.change;

/** A failure that belongs to no known group, and therefore refuses every read of its view. */
public enum ViewError {
  /** A condition, a key or a dimension overflowed. The row's retraction removes the error. */
  OVERFLOW(0),

  /** A join exceeded its budget of pairs. */
  JOIN_BUDGET(1),

  /** A join has yet to restate some rows. It removes the error when it has finished. */
  RESTATING(2),

  /** A partition has too many ranked rows. The error goes when it has fewer. */
  RANK_LIMIT(3);

  private final int id;

  ViewError(int id) {
    this.id = id;
  }

  /** Returns the number that change records and shards store. */
  public int id() {
    return id;
  }
}
