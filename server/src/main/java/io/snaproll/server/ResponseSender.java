package io.snaproll.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.common.RequestException;
import io.snaproll.server.ApiResponse.BodyStream;
import java.util.concurrent.TimeUnit;

/**
 * Writes one HTTP/1.1 response to a connection. It replaces Netty's encoder so that a tile, head
 * and body, is one buffer and one {@code send}. Runs on the connection's event loop.
 */
final class ResponseSender {
  private static final int PREFIX_BYTES = 192;
  private static final int INITIAL_BUFFER_BYTES = 8 * 1024;
  private static final byte[] CHUNK_END = "\r\n".getBytes(ISO_8859_1);
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(ISO_8859_1);

  private ResponseSender() {}

  /** Returns an empty buffer in which the head can be written before the body without a copy. */
  static ByteBuf allocateBody(ByteBufAllocator allocator) {
    return allocator.ioBuffer(INITIAL_BUFFER_BYTES).setIndex(PREFIX_BYTES, PREFIX_BYTES);
  }

  static void sendContinue(ChannelHandlerContext context) {
    var _ = writeWithPrefix(context, "HTTP/1.1 100 Continue\r\n\r\n", Unpooled.EMPTY_BUFFER);
  }

  /**
   * Returns a future that completes when the whole response has been written to the socket.
   *
   * @param omitsBody whether the request's method is HEAD
   */
  static ChannelFuture send(
      ChannelHandlerContext context, ApiResponse response, boolean omitsBody) {
    ByteBuf body = response.body();
    BodyStream stream = response.stream();
    String framing =
        stream != null
            ? "transfer-encoding: chunked\r\n"
            : response.status().equals(HttpResponseStatus.NO_CONTENT)
                ? ""
                : "content-length: " + body.readableBytes() + "\r\n";
    String head =
        "HTTP/1.1 "
            + response.status().code()
            + " "
            + response.status().reasonPhrase()
            + "\r\n"
            + response.headerLines()
            + framing
            + "\r\n";
    ChannelFuture written =
        writeWithPrefix(context, head, omitsBody ? body.writerIndex(body.readerIndex()) : body);
    if (stream == null || omitsBody) {
      return written;
    }
    ChannelPromise sent = context.newPromise();
    sendChunk(context, stream, sent);
    return sent;
  }

  /**
   * Formats a chunk only after the previous one has left. A scheduled task, unlike a submitted one,
   * lets the event loop serve its other connections in between.
   */
  private static void sendChunk(
      ChannelHandlerContext context, BodyStream stream, ChannelPromise sent) {
    ByteBuf chunk = allocateBody(context.alloc());
    boolean hasMore;
    try {
      hasMore = stream.writeChunk(chunk);
    } catch (RuntimeException e) {
      chunk.release();
      sent.setFailure(RequestException.from(e));
      return;
    }
    // A chunk of size 0 would end the body.
    String sizeLine = "";
    if (chunk.isReadable()) {
      sizeLine = Integer.toHexString(chunk.readableBytes()) + "\r\n";
      chunk.writeBytes(CHUNK_END);
    }
    Runnable next = () -> sendChunk(context, stream, sent);
    writeWithPrefix(context, sizeLine, hasMore ? chunk : chunk.writeBytes(LAST_CHUNK))
        .addListener(
            written -> {
              if (!written.isSuccess()) {
                sent.setFailure(written.cause());
              } else if (hasMore) {
                var _ = context.executor().schedule(next, 0, TimeUnit.NANOSECONDS);
              } else {
                sent.setSuccess();
              }
            });
  }

  private static ChannelFuture writeWithPrefix(
      ChannelHandlerContext context, String prefix, ByteBuf content) {
    byte[] bytes = prefix.getBytes(ISO_8859_1);
    int start = content.readerIndex() - bytes.length;
    return context.writeAndFlush(
        start >= 0
            ? content.setBytes(start, bytes).readerIndex(start)
            : Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(bytes), content));
  }
}
