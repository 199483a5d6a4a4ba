package io.snaproll.schema;

/** What the role seller may read of a view. */
public enum Grant {
  NONE,

  /** The groups that its token's filter admits. */
  OWN_ROWS,

  /** Every group, whatever the filter. It is meant for reference data. */
  ALL_ROWS;

  public boolean includes(Grant other) {
    return compareTo(other) >= 0;
  }
}
