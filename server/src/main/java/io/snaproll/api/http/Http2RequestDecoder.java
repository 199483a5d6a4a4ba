package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.EmptyHttp2Headers;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a header block into the head that HTTP/1.1 would have. A malformed or oversized request is
 * refused on its own stream, because other callers may share the connection. Owned by one
 * connection.
 */
final class Http2RequestDecoder extends DefaultHttp2HeadersDecoder {
  static final int MAX_HEADER_LIST_BYTES = HttpServer.MAX_URL_BYTES + HttpServer.MAX_HEADER_BYTES;

  private @Nullable RequestException lastRefusal;

  Http2RequestDecoder() {
    super(true, false, MAX_HEADER_LIST_BYTES);
  }

  @Override
  public Http2Headers decodeHeaders(int streamId, ByteBuf block) throws Http2Exception {
    lastRefusal = null;
    try {
      return super.decodeHeaders(streamId, block);
    } catch (Http2Exception.HeaderListSizeException e) {
      lastRefusal = HttpServer.refuseLongHead(String.valueOf(e.getMessage()));
    } catch (Http2Exception.StreamException e) {
      lastRefusal = refuseMalformed(ValueText.quote(String.valueOf(e.getMessage())));
    }
    return EmptyHttp2Headers.INSTANCE;
  }

  /** Converts the last result of {@link #decodeHeaders}, or throws its refusal. */
  HttpRequest convertHeaders(Http2Headers fields) {
    if (lastRefusal != null) {
      throw lastRefusal;
    }
    CharSequence method = fields.method();
    CharSequence path = fields.path();
    if (method == null || path == null || fields.scheme() == null) {
      throw refuseMalformed("it needs :method, :scheme and :path");
    }
    String target = decodeValue(path);
    if (method.isEmpty()
        || HttpHeaderValidationUtil.validateToken(method) >= 0
        || target.indexOf(' ') >= 0
        || target.indexOf('\t') >= 0) {
      throw refuseMalformed(":method or :path has an invalid character");
    }
    HttpHeaders headers = SimpleRequestParser.UNVALIDATED_HEADERS.newHeaders();
    int headerBytes = 0;
    for (Map.Entry<CharSequence, CharSequence> field : fields) {
      if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(field.getKey())) {
        headers.add(field.getKey(), decodeValue(field.getValue()));
        headerBytes += field.getKey().length() + field.getValue().length();
      }
    }
    if (target.length() > HttpServer.MAX_URL_BYTES || headerBytes > HttpServer.MAX_HEADER_BYTES) {
      throw HttpServer.refuseLongHead(
          "they have %d and %d bytes".formatted(target.length(), headerBytes));
    }
    CharSequence authority = fields.authority();
    if (authority != null) {
      headers.set(HttpHeaderNames.HOST, decodeValue(authority));
    }
    return new DefaultHttpRequest(
        HttpVersion.HTTP_1_1,
        HttpMethod.valueOf(method.toString()),
        RequestTarget.decodeRawBytes(target),
        headers,
        false);
  }

  /** Returns {@link Exchange#UNKNOWN_LENGTH} without a Content-Length header. */
  static long readContentLength(HttpRequest head) {
    String text = head.headers().get(HttpHeaderNames.CONTENT_LENGTH);
    if (text == null) {
      return Exchange.UNKNOWN_LENGTH;
    }
    Long length = Longs.tryParse(text);
    if (length == null || length < 0) {
      throw refuseMalformed("content-length is " + ValueText.quote(text));
    }
    return length;
  }

  static RequestException refuseMalformed(String reason) {
    return RequestException.invalid("the request is not valid HTTP/2: " + reason);
  }

  private static String decodeValue(CharSequence value) {
    AsciiString text = AsciiString.of(value);
    int end = text.arrayOffset() + text.length();
    if (SimpleRequestParser.findUnprintable(text.array(), text.arrayOffset(), end) < end
        && HttpHeaderValidationUtil.validateValidHeaderValue(text) >= 0) {
      throw refuseMalformed("a header value has a control character");
    }
    return new String(text.array(), text.arrayOffset(), text.length(), ISO_8859_1);
  }
}
