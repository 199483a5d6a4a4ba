package io.snaproll.bench;

import io.netty.buffer.ByteBuf;

/**
 * The wire protocol of one tile connection, which carries one request at a time. The getters
 * describe the last complete response. Owned by the connection's event loop.
 */
interface TileCodec {
  /** Starts a request. {@link #copyBody} may be called if {@code isSampled} or after an error. */
  void writeRequest(Tile tile, long minSnapshotId, boolean isSampled, ByteBuf output);

  /** Consumes {@code bytes} and returns whether the response is complete. */
  boolean readResponse(ByteBuf bytes);

  /** The HTTP status, or its equivalent. */
  int getStatus();

  /** Returns -1 if the response names no snapshot. */
  long getSnapshotId();

  int getBodyLength();

  /** Returns the answer in the JSON format of the HTTP API. */
  byte[] copyBody();
}
