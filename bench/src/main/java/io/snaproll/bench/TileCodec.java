package io.snaproll.bench;

import io.netty.buffer.ByteBuf;

/**
 * The wire protocol of a {@link SerialConnection}, and its last complete response. Owned by the
 * connection's event loop.
 */
interface TileCodec extends TileResponse {
  void writeRequest(TileQuery query, ByteBuf output);

  /** Consumes {@code bytes} and returns whether the response is complete. */
  boolean readResponse(ByteBuf bytes);

  /** Whether the response announced that the server closes the connection. */
  default boolean isLastResponse() {
    return false;
  }
}
