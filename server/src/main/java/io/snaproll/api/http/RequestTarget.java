package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;

/** The path and query of a request. Stateless. */
final class RequestTarget {
  private RequestTarget() {}

  /** Decodes UTF-8 that is not percent-encoded; {@code target} has one character for each byte. */
  static String decodeRawBytes(String target) {
    if (CharMatcher.ascii().matchesAllOf(target)) {
      return target;
    }
    byte[] bytes = target.getBytes(ISO_8859_1);
    return Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : target;
  }
}
