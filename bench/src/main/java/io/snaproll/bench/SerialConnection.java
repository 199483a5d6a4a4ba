package io.snaproll.bench;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/** A connection that carries one request at a time. */
final class SerialConnection extends TileConnection {
  private final TileCodec codec;
  private ConnectionPool.@Nullable Request openRequest;
  private long sentNanos;

  SerialConnection(ConnectionPool pool, TileCodec codec) {
    super(pool);
    this.codec = codec;
  }

  @Override
  boolean hasCapacity() {
    return openRequest == null;
  }

  // A failed write closes the channel, which fails the request.
  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  void sendRequest(ConnectionPool.Request request) {
    openRequest = request;
    sentNanos = System.nanoTime();
    Channel channel = getChannel();
    ByteBuf output = channel.alloc().ioBuffer();
    codec.writeRequest(request.createQuery(), output);
    channel.writeAndFlush(output, channel.voidPromise());
  }

  @Override
  void expireRequests(long cutoffNanos) {
    if (openRequest != null && sentNanos - cutoffNanos < 0) {
      closeChannel();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    pool.addConnection(this);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pool.removeConnection(this);
    if (openRequest != null) {
      pool.failRequest(openRequest);
      openRequest = null;
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      readBytes(bytes);
    } finally {
      bytes.release();
    }
  }

  private void readBytes(ByteBuf bytes) {
    ConnectionPool.Request request = openRequest;
    if (request == null) {
      closeChannel();
    } else if (codec.readResponse(bytes)) {
      openRequest = null;
      pool.completeRequest(request, codec);
      if (codec.isLastResponse()) {
        closeChannel();
      } else {
        pool.offerCapacity(this);
      }
    }
  }
}
