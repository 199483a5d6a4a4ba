package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a response's status, headers and date, and keeps the last result: all tiles of one
 * snapshot share it. The HPACK form uses no dynamic table, so it is valid on every connection.
 * Owned by one event loop.
 *
 * <p>Every head of both protocols comes from here, and forbids caches to store the response unless
 * it has a {@code cache-control} of its own. Sellers share their URLs, and some caches ignore the
 * {@code authorization} of a request.
 */
final class ResponseHeads {
  private static final String NO_STORE_LINE = "cache-control: no-store\r\n";

  private final Http2HeadersEncoder hpackEncoder =
      new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE);
  private long timeSeconds = Long.MIN_VALUE;
  private String dateLine = "";
  private int statusCode;
  private String headerLines = "";
  private byte @Nullable [] http1Bytes;
  private byte @Nullable [] http2Bytes;

  void setTime(long timeMillis) {
    if (TimeUnit.MILLISECONDS.toSeconds(timeMillis) != timeSeconds) {
      timeSeconds = TimeUnit.MILLISECONDS.toSeconds(timeMillis);
      dateLine =
          "date: " + DateFormatter.format(Date.from(Instant.ofEpochSecond(timeSeconds))) + "\r\n";
      clearCache();
    }
  }

  /** Returns the status line and header lines, without the empty line that ends them. */
  byte[] encodeForHttp1(ApiResponse response) {
    selectResponse(response);
    if (http1Bytes == null) {
      http1Bytes = ("HTTP/1.1 " + response.status() + "\r\n" + formatLines()).getBytes(ISO_8859_1);
    }
    return http1Bytes;
  }

  byte[] encodeForHttp2(ApiResponse response) {
    selectResponse(response);
    if (http2Bytes == null) {
      Http2Headers headers = new DefaultHttp2Headers().status(response.status().codeAsText());
      for (String line : formatLines().lines().toList()) {
        int colonIndex = line.indexOf(':');
        headers.add(
            Ascii.toLowerCase(line.substring(0, colonIndex)),
            line.substring(colonIndex + 1).strip());
      }
      ByteBuf block = Unpooled.buffer();
      try {
        hpackEncoder.encodeHeaders(1, headers, block);
      } catch (Http2Exception e) {
        throw new IllegalStateException("cannot encode " + headers, e);
      }
      http2Bytes = ByteBufUtil.getBytes(block);
    }
    return http2Bytes;
  }

  private String formatLines() {
    boolean hasPolicy = headerLines.lines().anyMatch(line -> line.startsWith("cache-control:"));
    return headerLines + (hasPolicy ? "" : NO_STORE_LINE) + dateLine;
  }

  private void selectResponse(ApiResponse response) {
    if (response.status().code() != statusCode || !response.headerLines().equals(headerLines)) {
      statusCode = response.status().code();
      headerLines = response.headerLines();
      clearCache();
    }
  }

  private void clearCache() {
    http1Bytes = null;
    http2Bytes = null;
  }
}
