package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose first bytes have not yet shown its version of HTTP. A client of HTTP/2 sends
 * the same preface after ALPN as with prior knowledge, so both need only this check.
 */
final class ProtocolSelector extends HttpConnection {
  private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(ISO_8859_1);

  private final @Nullable DirectSocket socket;
  private int matchedBytes;

  ProtocolSelector(Services services, EventLoopState eventLoop, @Nullable DirectSocket socket) {
    super(services, eventLoop);
    this.socket = socket;
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    recordInput();
    ByteBuf input = (ByteBuf) message;
    int earlierBytes = matchedBytes;
    for (int index = input.readerIndex(); index < input.writerIndex(); index++) {
      if (input.getByte(index) != PREFACE[matchedBytes]) {
        MeteredRequestDecoder decoder = new MeteredRequestDecoder();
        context
            .pipeline()
            .addLast(
                decoder,
                new Http1Connection(services, eventLoop, decoder, context.channel(), socket));
        if (earlierBytes > 0) {
          context.fireChannelRead(Unpooled.copiedBuffer(PREFACE, 0, earlierBytes));
        }
        context.fireChannelRead(input).pipeline().remove(this);
        return;
      }
      if (++matchedBytes == PREFACE.length) {
        context
            .pipeline()
            .addLast(new Http2Connection(services, eventLoop, context.channel(), socket));
        context.fireChannelRead(input.readerIndex(index + 1)).pipeline().remove(this);
        return;
      }
    }
    input.release();
  }

  @Override
  boolean isAnswering() {
    return false;
  }

  @Override
  boolean hasIncompleteHead() {
    return matchedBytes > 0;
  }

  @Override
  void checkStalls() {}

  @Override
  void resumeProcessing() {}
}
