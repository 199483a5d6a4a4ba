package io.snaproll.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A response whose body is either in {@code body} or streamed from {@code stream}.
 *
 * @param headerLines ASCII lines that each end with CRLF, and never hold a caller's text
 * @param sizeBytes an estimate of the memory that it holds until it has been sent
 */
record ApiResponse(
    HttpResponseStatus status,
    String headerLines,
    ByteBuf body,
    @Nullable BodyStream stream,
    long sizeBytes) {
  static final String JSON_TYPE = "application/json";

  interface BodyStream {
    /** Writes the next part of the body, and returns whether another follows. */
    boolean writeChunk(ByteBuf target);
  }

  /** An RFC 9457 problem. */
  record Problem(String type, String title, int status, String code, String detail) {}

  static ApiResponse of(HttpResponseStatus status, String contentType, ByteBuf body) {
    return new ApiResponse(
        status, formatContentType(contentType), body, null, body.readableBytes());
  }

  static ApiResponse ofStream(String contentType, BodyStream stream, long sizeBytes) {
    return new ApiResponse(
        HttpResponseStatus.OK,
        formatContentType(contentType),
        Unpooled.EMPTY_BUFFER,
        stream,
        sizeBytes);
  }

  static ApiResponse ofJson(HttpResponseStatus status, Object value) {
    return of(status, JSON_TYPE, encodeJson(value));
  }

  static ApiResponse ofNoContent() {
    return new ApiResponse(HttpResponseStatus.NO_CONTENT, "", Unpooled.EMPTY_BUFFER, null, 0);
  }

  static ApiResponse ofRefusal(RequestException refusal) {
    ErrorCode code = refusal.code();
    HttpResponseStatus status = HttpResponseStatus.valueOf(code.httpStatus());
    Problem problem =
        new Problem(
            "about:blank", status.reasonPhrase(), status.code(), code.wireName(), refusal.detail());
    ApiResponse response = of(status, "application/problem+json", encodeJson(problem));
    return switch (code) {
      case OVERLOADED, UNAVAILABLE -> response.withHeader("retry-after", "1");
      case UNAUTHENTICATED -> response.withHeader("www-authenticate", "Bearer");
      default -> response;
    };
  }

  ApiResponse withHeader(String name, String value) {
    return new ApiResponse(
        status, headerLines + name + ": " + value + "\r\n", body, stream, sizeBytes);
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
