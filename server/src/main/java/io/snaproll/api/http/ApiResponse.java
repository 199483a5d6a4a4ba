package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.WorkLimits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A response whose body is either in {@code body} or streamed from {@code stream}.
 *
 * @param headerLines ASCII lines that each end with CRLF, and never hold a caller's text
 */
record ApiResponse(
    HttpResponseStatus status, String headerLines, ByteBuf body, @Nullable BodyStream stream) {
  static final String JSON_TYPE = "application/json";
  static final int CHUNK_BYTES = 32 * 1024;

  /** A chunk, its copy in the socket's queue, and the buffer of its formatter. */
  private static final long STREAM_BYTES = 256 * 1024;

  /** One thread at a time calls it. */
  interface BodyStream {
    /** Writes the next part of the body, and returns whether another follows. */
    boolean writeChunk(ByteBuf target);
  }

  /** A stream whose chunks are small, and arrive over time. The event loop writes them. */
  interface PushedStream extends BodyStream {
    /** Submits {@code chunkWriter} to {@code executor} once, when a chunk is ready. */
    void awaitChunk(Executor executor, Runnable chunkWriter);
  }

  /** An RFC 9457 problem. */
  record Problem(String type, String title, int status, String code, String detail) {}

  private record EncodedProblem(Problem problem, byte[] json) {}

  /** An overloaded node repeats one refusal. Immutable, so threads need no synchronization. */
  private static @Nullable EncodedProblem lastProblem;

  static ApiResponse of(HttpResponseStatus status, String contentType, ByteBuf body) {
    return new ApiResponse(status, formatContentType(contentType), body, null);
  }

  static ApiResponse ofStream(String contentType, BodyStream stream, WorkLimits limits) {
    reserveStream(limits);
    return new ApiResponse(
        HttpResponseStatus.OK, formatContentType(contentType), Unpooled.EMPTY_BUFFER, stream);
  }

  /** A handler calls this before a commit, after which its response must not be refused. */
  static void reserveStream(WorkLimits limits) {
    limits.reserve(STREAM_BYTES);
  }

  /**
   * Streams {@code value}, unless its JSON takes less memory than a stream.
   *
   * @param retainedBytes the heap that only {@code value} keeps reachable
   */
  static ApiResponse ofUnboundedJson(Record value, long retainedBytes, WorkLimits limits) {
    ByteBuf body = Unpooled.buffer();
    BodyStream stream = new RecordJsonStream(value);
    while (stream.writeChunk(body)) {
      if (body.readableBytes() > STREAM_BYTES) {
        limits.reserve(retainedBytes);
        return ofStream(JSON_TYPE, new RecordJsonStream(value), limits);
      }
    }
    return of(HttpResponseStatus.OK, JSON_TYPE, body.capacity(body.writerIndex()));
  }

  /** Like {@link #ofUnboundedJson}, for a body that is already encoded. */
  static ApiResponse ofUnboundedBytes(String contentType, byte[] content, WorkLimits limits) {
    ByteBuf body = Unpooled.wrappedBuffer(content);
    if (content.length <= STREAM_BYTES) {
      return of(HttpResponseStatus.OK, contentType, body);
    }
    limits.reserve(content.length);
    BodyStream stream =
        target -> {
          target.writeBytes(body, Math.min(CHUNK_BYTES, body.readableBytes()));
          return body.isReadable();
        };
    return ofStream(contentType, stream, limits);
  }

  /** For a {@code value} of a small, bounded size. */
  static ApiResponse ofJson(HttpResponseStatus status, Object value) {
    return of(status, JSON_TYPE, encodeJson(value));
  }

  static ApiResponse ofNoContent() {
    return new ApiResponse(HttpResponseStatus.NO_CONTENT, "", Unpooled.EMPTY_BUFFER, null);
  }

  static ApiResponse ofRefusal(RequestException refusal) {
    ErrorCode code = refusal.code();
    HttpResponseStatus status = HttpResponseStatus.valueOf(code.httpStatus());
    Problem problem =
        new Problem(
            "about:blank", status.reasonPhrase(), status.code(), code.wireName(), refusal.detail());
    EncodedProblem encoded = lastProblem;
    if (encoded == null || !encoded.problem().equals(problem)) {
      encoded = new EncodedProblem(problem, Json.MAPPER.writeValueAsBytes(problem));
      lastProblem = encoded;
    }
    ApiResponse response =
        of(status, "application/problem+json", Unpooled.wrappedBuffer(encoded.json().clone()));
    return switch (code) {
      case OVERLOADED, UNAVAILABLE -> response.withHeader("retry-after", "1");
      case UNAUTHENTICATED -> response.withHeader("www-authenticate", "Bearer");
      default -> response;
    };
  }

  /** Returns -1 if the response has no Content-Length header. */
  int getContentLength() {
    return stream != null || status.equals(HttpResponseStatus.NO_CONTENT)
        ? -1
        : body.readableBytes();
  }

  ApiResponse withHeader(String name, String value) {
    return new ApiResponse(status, headerLines + name + ": " + value + "\r\n", body, stream);
  }

  CompletableFuture<ApiResponse> toFuture() {
    return CompletableFuture.completedFuture(this);
  }

  private static String formatContentType(String contentType) {
    return "content-type: " + contentType + "\r\n";
  }

  private static ByteBuf encodeJson(Object value) {
    return Unpooled.wrappedBuffer(Json.MAPPER.writeValueAsBytes(value));
  }
}
