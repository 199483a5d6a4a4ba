package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/**
 * Decodes requests, and measures the input that no request answers for yet: a long head, and
 * pipelined requests that wait. Runs on the connection's event loop.
 */
final class MeteredRequestDecoder extends HttpRequestDecoder {
  private static final int REQUEST_LINE_OVERHEAD_BYTES = 32;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;
  private static final int UNCHARGED_BYTES = 8 * 1024;

  private boolean isBetweenRequests = true;
  private int lastReadBytes;
  private long undecodedBytes;

  /** Netty's line buffer never shrinks. */
  private long maxUndecodedBytes;

  MeteredRequestDecoder() {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpServer.MAX_URL_BYTES + REQUEST_LINE_OVERHEAD_BYTES)
            .setMaxHeaderSize(HttpServer.MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
    ByteBuf bytes = (ByteBuf) input;
    lastReadBytes = bytes.readableBytes();
    HttpRequest request = isBetweenRequests ? SimpleRequestParser.tryParse(bytes) : null;
    if (request != null) {
      bytes.release();
      context.fireChannelRead(request);
      return;
    }
    undecodedBytes += lastReadBytes;
    super.channelRead(context, input);
    maxUndecodedBytes = Math.max(maxUndecodedBytes, undecodedBytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    super.decode(context, input, messages);
    isBetweenRequests =
        !messages.isEmpty()
            && messages.getLast() instanceof LastHttpContent last
            && last.decoderResult().isSuccess()
            && !input.isReadable();
    if (!messages.isEmpty()) {
      undecodedBytes = 0;
      if (messages.getFirst() instanceof HttpRequest request) {
        maxUndecodedBytes = Math.max(maxUndecodedBytes, request.uri().length());
      }
    }
  }

  boolean isBetweenRequests() {
    return isBetweenRequests;
  }

  long computeChargedBytes(int waitingMessageCount) {
    long waitingBytes =
        waitingMessageCount == 0
            ? 0
            : lastReadBytes + (long) waitingMessageCount * MESSAGE_OVERHEAD_BYTES;
    return Math.max(0, undecodedBytes + maxUndecodedBytes + waitingBytes - UNCHARGED_BYTES);
  }
}
