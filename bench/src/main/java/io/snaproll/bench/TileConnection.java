package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a {@link ConnectionPool}, and the last handler of its channel. Every request
 * that it is sent gets exactly one callback. Owned by the pool's event loop.
 */
abstract class TileConnection extends ChannelInboundHandlerAdapter {
  final ConnectionPool pool;
  private @Nullable Channel channel;

  TileConnection(ConnectionPool pool) {
    this.pool = pool;
  }

  abstract boolean hasCapacity();

  abstract void sendRequest(ConnectionPool.Request request);

  /** Fails the open requests that were sent before {@code cutoffNanos}. */
  abstract void expireRequests(long cutoffNanos);

  final Channel getChannel() {
    return requireNonNull(channel);
  }

  final void setChannel(Channel channel) {
    this.channel = channel;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // channelInactive follows.
  final void closeChannel() {
    getChannel().close();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    pool.reportException(cause);
    closeChannel();
  }
}
