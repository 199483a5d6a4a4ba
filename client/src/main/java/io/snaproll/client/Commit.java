package io.snaproll.client;

/** A durable write: all {@code rowCount} rows are in snapshot {@code snapshotId}. */
public record Commit(long snapshotId, long rowCount) {}
