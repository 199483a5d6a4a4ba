package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.snaproll.api.http.ApiResponse.BodyStream;
import io.snaproll.cluster.Sockets;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.RequestContext;
import java.util.function.Supplier;

/**
 * Writes one HTTP/1.1 response to a connection. It replaces Netty's encoder so that a tile, head
 * and body, is one buffer and one {@code send}. Runs on the connection's event loop, except that
 * the chunks of a stream are formatted on background threads.
 */
final class ResponseSender {
  private static final int PREFIX_BYTES = 192;
  private static final int INITIAL_BUFFER_BYTES = 8 * 1024;
  private static final byte[] CHUNK_END = "\r\n".getBytes(ISO_8859_1);
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(ISO_8859_1);

  /** How the client finds the end of a body. */
  enum Framing {
    LENGTH,
    CHUNKED,
    /** HTTP/1.0 has no chunks. Only JSON is sent so, because its syntax shows a truncation. */
    CLOSE
  }

  private final FairExecutor streamExecutor;

  ResponseSender(FairExecutor streamExecutor) {
    this.streamExecutor = streamExecutor;
  }

  static Framing selectFraming(HttpRequest request, ApiResponse response) {
    if (response.stream() == null) {
      return Framing.LENGTH;
    }
    return request.protocolVersion().equals(HttpVersion.HTTP_1_0) ? Framing.CLOSE : Framing.CHUNKED;
  }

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
  ChannelFuture send(
      ChannelHandlerContext context,
      ApiResponse response,
      Framing framing,
      boolean omitsBody,
      Supplier<RequestContext> requestContext) {
    ByteBuf body = response.body();
    BodyStream stream = response.stream();
    String framingLine =
        switch (framing) {
          case LENGTH ->
              response.status().equals(HttpResponseStatus.NO_CONTENT)
                  ? ""
                  : "content-length: " + body.readableBytes() + "\r\n";
          case CHUNKED -> "transfer-encoding: chunked\r\n";
          case CLOSE -> "";
        };
    String head =
        "HTTP/1.1 "
            + response.status().code()
            + " "
            + response.status().reasonPhrase()
            + "\r\n"
            + response.headerLines()
            + framingLine
            + "\r\n";
    ChannelFuture written =
        writeWithPrefix(context, head, omitsBody ? body.writerIndex(body.readerIndex()) : body);
    if (stream == null || omitsBody) {
      return written;
    }
    ChannelPromise sent = context.newPromise();
    requestChunk(new Transfer(context, stream, framing, requestContext.get(), sent));
    return sent;
  }

  private record Transfer(
      ChannelHandlerContext channelContext,
      BodyStream stream,
      Framing framing,
      RequestContext requestContext,
      ChannelPromise sent) {}

  /**
   * Has a chunk formatted only after the previous one has left. Its buffer is not pooled, because a
   * cancelled task may still write to it.
   */
  private void requestChunk(Transfer transfer) {
    ByteBuf chunk = Unpooled.buffer(PREFIX_BYTES).setIndex(PREFIX_BYTES, PREFIX_BYTES);
    var _ =
        streamExecutor
            .submit(transfer.requestContext(), () -> transfer.stream().writeChunk(chunk))
            .whenCompleteAsync(
                (hasMore, failure) -> {
                  if (failure == null) {
                    sendChunk(transfer, chunk, hasMore);
                  } else {
                    transfer.sent().setFailure(RequestException.from(failure));
                  }
                },
                Sockets.toExecutor(transfer.channelContext().executor()));
  }

  private void sendChunk(Transfer transfer, ByteBuf chunk, boolean hasMore) {
    String sizeLine = "";
    // A chunk of size 0 would end the body.
    if (transfer.framing() == Framing.CHUNKED && chunk.isReadable()) {
      sizeLine = Integer.toHexString(chunk.readableBytes()) + "\r\n";
      chunk.writeBytes(CHUNK_END);
    }
    if (transfer.framing() == Framing.CHUNKED && !hasMore) {
      chunk.writeBytes(LAST_CHUNK);
    }
    writeWithPrefix(transfer.channelContext(), sizeLine, chunk)
        .addListener(
            written -> {
              if (!written.isSuccess()) {
                transfer.sent().setFailure(written.cause());
              } else if (hasMore) {
                requestChunk(transfer);
              } else {
                transfer.sent().setSuccess();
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
