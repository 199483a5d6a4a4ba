package io.snaproll.bench;

/** Learns the events of each request and the snapshot that holds them. Thread-safe. */
interface CommitListener {
  /** Must be called before the request is sent. Returns its id; ids are consecutive from 0. */
  long registerRequest(long[] events);

  void acknowledgeRequest(long requestId, long snapshotId);
}
