package io.snaproll.bench;

/** The write path of the server under test. Thread-safe. */
interface EventSink {
  /** The snapshot of a durable commit, and the number of attempts that failed before it. */
  record Commit(long snapshotId, int retryCount) {}

  /** Events in the server's wire format. */
  interface Request {
    /** Returns once the events are durable. {@code requestId} is unique within the run. */
    Commit commitEvents(long requestId) throws InterruptedException;
  }

  /** A reference supports the encoder of one schema, which its options ensure. */
  Request encodeEvents(EventEncoder encoder, long[] events);

  /** Returns once the rollups include {@code snapshotId}. By default, the commit updates them. */
  default void awaitVisibility(long requestId, long snapshotId) throws InterruptedException {}
}
