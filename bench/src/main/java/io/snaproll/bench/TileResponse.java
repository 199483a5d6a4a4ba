package io.snaproll.bench;

/** A complete response to a {@link TileQuery}. Owned by its connection's event loop. */
interface TileResponse {
  /** The HTTP status, or its equivalent. */
  int getStatus();

  /** Returns -1 if the response names no snapshot. */
  long getSnapshotId();

  int getBodyLength();

  /** Returns the body in the JSON format of the HTTP API. Needs a sampled query or an error. */
  byte[] copyBody();

  /** Returns the answer to one tile of the query, as if that tile had been sent alone. */
  default byte[] copyAnswer(int tileIndex) {
    return copyBody();
  }
}
