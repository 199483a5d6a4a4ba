package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Allocates response bodies, and frames them for HTTP/1.1. It replaces Netty's encoder so that a
 * tile, head and body, is one buffer and one {@code send}.
 */
final class ResponseBuffers {
  private static final int PREFIX_BYTES = 224;
  private static final int INITIAL_BUFFER_BYTES = 8 * 1024;
  private static final byte[] LINE_END = encodeText("\r\n");
  private static final byte[] LAST_CHUNK = encodeText("0\r\n\r\n");

  private ResponseBuffers() {}

  static ByteBuf allocateBody(ByteBufAllocator allocator) {
    return allocateBody(allocator, INITIAL_BUFFER_BYTES - PREFIX_BYTES);
  }

  /** Returns an empty buffer in which the head can be written before the body without a copy. */
  static ByteBuf allocateBody(ByteBufAllocator allocator, int byteCount) {
    return allocator.ioBuffer(PREFIX_BYTES + byteCount).setIndex(PREFIX_BYTES, PREFIX_BYTES);
  }

  /** The buffer is not pooled, because a cancelled task may still write to it. */
  static ByteBuf allocateChunk() {
    return Unpooled.buffer(PREFIX_BYTES).setIndex(PREFIX_BYTES, PREFIX_BYTES);
  }

  static ByteBuf frameInterimResponse(HttpResponseStatus status) {
    return Unpooled.wrappedBuffer(encodeText("HTTP/1.1 " + status + "\r\n\r\n"));
  }

  /** A negative {@code contentLength} is left out. */
  static ByteBuf frameResponse(ResponseHeads heads, ApiResponse response, int contentLength) {
    byte[] lastLines =
        contentLength < 0 ? LINE_END : encodeText("content-length: " + contentLength + "\r\n\r\n");
    return prependBytes(heads.encodeForHttp1(response), prependBytes(lastLines, response.body()));
  }

  static ByteBuf frameChunk(ByteBuf chunk, boolean hasMore) {
    String sizeLine = "";
    // A chunk of size 0 would end the body.
    if (chunk.isReadable()) {
      sizeLine = Integer.toHexString(chunk.readableBytes()) + "\r\n";
      chunk.writeBytes(LINE_END);
    }
    return prependBytes(encodeText(sizeLine), hasMore ? chunk : chunk.writeBytes(LAST_CHUNK));
  }

  private static ByteBuf prependBytes(byte[] prefix, ByteBuf content) {
    int start = content.readerIndex() - prefix.length;
    return start >= 0
        ? content.setBytes(start, prefix).readerIndex(start)
        : Unpooled.wrappedBuffer(Unpooled.wrappedBuffer(prefix), content);
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
