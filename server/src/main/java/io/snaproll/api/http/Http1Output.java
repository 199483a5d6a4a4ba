package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import org.jspecify.annotations.Nullable;

/** Writes the responses of one HTTP/1.1 connection in order. Owned by its event loop. */
final class Http1Output {
  private final Channel channel;
  private final @Nullable DirectSocket socket;
  private int pendingWriteCount;

  Http1Output(Channel channel, @Nullable DirectSocket socket) {
    this.channel = channel;
    this.socket = socket;
  }

  boolean hasPendingWrite() {
    return pendingWriteCount > 0;
  }

  /** Returns null if the socket has taken all of {@code bytes}. */
  @Nullable ChannelFuture writeBytes(ByteBuf bytes) {
    ChannelFuture written =
        socket == null ? channel.writeAndFlush(bytes) : socket.writeBytes(bytes);
    if (written == null || written.isSuccess()) {
      return null;
    }
    pendingWriteCount++;
    return written
        .addListener(_ -> pendingWriteCount--)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
