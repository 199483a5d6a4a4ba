package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses input that is exactly one small GET or POST of HTTP/1.1 whose head is printable ASCII. It
 * refuses nothing: all other input is left to Netty's decoder, and what it accepts, that decoder
 * would read the same way.
 */
final class SimpleRequestParser {
  static final HttpHeadersFactory UNVALIDATED_HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  static final int MAX_REQUEST_BYTES = 4 * 1024;
  private static final byte[] GET_PREFIX = "GET /".getBytes(ISO_8859_1);
  private static final byte[] POST_PREFIX = "POST /".getBytes(ISO_8859_1);
  private static final byte[] VERSION_SUFFIX = " HTTP/1.1".getBytes(ISO_8859_1);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private SimpleRequestParser() {}

  /** Returns a request that does not refer to {@code input}, or null. */
  static @Nullable FullHttpRequest tryParse(ByteBuf input) {
    return input.readableBytes() > MAX_REQUEST_BYTES ? null : tryParse(ByteBufUtil.getBytes(input));
  }

  /** Returns a request that refers to {@code bytes}, or null. */
  static @Nullable FullHttpRequest tryParse(byte[] bytes) {
    boolean isGet = matchesAt(bytes, 0, GET_PREFIX);
    int lineEnd = findLineEnd(bytes, 0);
    int targetEnd = lineEnd - VERSION_SUFFIX.length;
    if (!(isGet || matchesAt(bytes, 0, POST_PREFIX))
        || !matchesAt(bytes, targetEnd, VERSION_SUFFIX)) {
      return null;
    }
    String target = decodeText(bytes, (isGet ? GET_PREFIX : POST_PREFIX).length - 1, targetEnd);
    HttpHeaders headers = UNVALIDATED_HEADERS.newHeaders();
    int bodyStart = parseHeaders(bytes, lineEnd + 2, headers);
    int bodyLength = bytes.length - bodyStart;
    if (bodyStart < 0 || target.indexOf(' ') >= 0 || !declaresLength(headers, bodyLength)) {
      return null;
    }
    return new DefaultFullHttpRequest(
        HttpVersion.HTTP_1_1,
        isGet ? HttpMethod.GET : HttpMethod.POST,
        target,
        Unpooled.wrappedBuffer(bytes, bodyStart, bodyLength),
        headers,
        EmptyHttpHeaders.INSTANCE,
        false);
  }

  /** Returns the index of the first byte outside 0x20 to 0x7E, or {@code end}. */
  static int findUnprintable(byte[] bytes, int start, int end) {
    int index = start;
    for (; index <= end - Long.BYTES; index += Long.BYTES) {
      long word = (long) LONGS.get(bytes, index);
      // A carry or a borrow begins only at an unprintable byte, so the lowest flag is exact.
      long flags = (word | (word - 0x20 * EACH_BYTE) | (word + EACH_BYTE)) & (EACH_BYTE << 7);
      if (flags != 0) {
        return index + Long.numberOfTrailingZeros(flags) / Byte.SIZE;
      }
    }
    while (index < end && bytes[index] >= ' ' && bytes[index] <= '~') {
      index++;
    }
    return index;
  }

  /** Returns the index after the empty line, or -1. */
  private static int parseHeaders(byte[] bytes, int firstLineStart, HttpHeaders headers) {
    int start = firstLineStart;
    for (int end = findLineEnd(bytes, start); end != start; end = findLineEnd(bytes, start)) {
      int colonIndex = start;
      while (colonIndex < end && bytes[colonIndex] != ':') {
        colonIndex++;
      }
      if (colonIndex == start || colonIndex == end) {
        return -1;
      }
      AsciiString name = new AsciiString(bytes, start, colonIndex - start, false);
      if (HttpHeaderValidationUtil.validateToken(name) >= 0 || headers.contains(name)) {
        return -1;
      }
      int valueStart = bytes[colonIndex + 1] == ' ' ? colonIndex + 2 : colonIndex + 1;
      headers.add(name, decodeText(bytes, valueStart, end).trim());
      start = end + 2;
    }
    return start + 2;
  }

  /** Netty also takes the keys of an early WebSocket draft as the sign of a body. */
  private static boolean declaresLength(HttpHeaders headers, int bodyLength) {
    String declared = headers.get(HttpHeaderNames.CONTENT_LENGTH);
    return (declared == null ? bodyLength == 0 : declared.equals(Integer.toString(bodyLength)))
        && !headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
        && !headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY1);
  }

  /** Returns the index of the CRLF that follows printable bytes from {@code start}, or -1. */
  private static int findLineEnd(byte[] bytes, int start) {
    int index = findUnprintable(bytes, start, bytes.length);
    return index + 1 < bytes.length && bytes[index] == '\r' && bytes[index + 1] == '\n'
        ? index
        : -1;
  }

  private static boolean matchesAt(byte[] bytes, int index, byte[] expected) {
    return index >= 0
        && index + expected.length <= bytes.length
        && Arrays.equals(bytes, index, index + expected.length, expected, 0, expected.length);
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, ISO_8859_1);
  }
}
