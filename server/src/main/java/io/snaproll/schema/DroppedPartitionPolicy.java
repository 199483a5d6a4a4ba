package io.snaproll.schema;

/** What a source does when a partition of one of its tables is dropped or detached. */
public enum DroppedPartitionPolicy {
  /** Stops the source. This is the default, because either other choice may be a loss. */
  STOP,
  /** Keeps the partition's rows in the lake. */
  KEEP,
  /** Copies the tables again, which deletes the partition's rows. */
  RESYNC
}
