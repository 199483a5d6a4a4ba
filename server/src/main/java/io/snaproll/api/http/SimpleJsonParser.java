package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses the usual body of a page: one line of printable ASCII without escapes, with an object of
 * counts, strings and arrays of strings. It refuses nothing: all other input is left to Jackson,
 * which would read what this accepts the same way.
 */
final class SimpleJsonParser {
  private static final int MAX_DIGIT_COUNT = 18;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final String text;
  private int index;

  private SimpleJsonParser(String text) {
    this.text = text;
  }

  static @Nullable JsonNode tryParse(byte[] bytes) {
    if (bytes.length > SimpleRequestParser.MAX_REQUEST_BYTES
        || SimpleRequestParser.findUnprintable(bytes, 0, bytes.length) < bytes.length) {
      return null;
    }
    String text = new String(bytes, ISO_8859_1);
    return text.indexOf('\\') >= 0 ? null : new SimpleJsonParser(text).tryReadObject();
  }

  private @Nullable JsonNode tryReadObject() {
    if (!trySkip('{')) {
      return null;
    }
    ObjectNode object = NODES.objectNode();
    do {
      String name = tryReadString();
      JsonNode value = name != null && trySkip(':') ? tryReadValue() : null;
      if (value == null || object.replace(name, value) != null) {
        return null;
      }
    } while (trySkip(','));
    return trySkip('}') && index == text.length() ? object : null;
  }

  private @Nullable JsonNode tryReadValue() {
    if (trySkip('[')) {
      return tryReadElements();
    }
    if (!text.startsWith("\"", index)) {
      return tryReadCount();
    }
    String value = tryReadString();
    return value == null ? null : NODES.stringNode(value);
  }

  private @Nullable JsonNode tryReadElements() {
    ArrayNode array = NODES.arrayNode();
    do {
      String element = tryReadString();
      if (element == null) {
        return null;
      }
      array.add(element);
    } while (trySkip(','));
    return trySkip(']') ? array : null;
  }

  private @Nullable JsonNode tryReadCount() {
    int start = index;
    long count = 0;
    for (; index < text.length() && Character.isDigit(text.charAt(index)); index++) {
      count = 10 * count + text.charAt(index) - '0';
    }
    int digitCount = index - start;
    if (digitCount == 0
        || digitCount > MAX_DIGIT_COUNT
        || (digitCount > 1 && text.charAt(start) == '0')) {
      return null;
    }
    return count > Integer.MAX_VALUE ? NODES.numberNode(count) : NODES.numberNode((int) count);
  }

  private @Nullable String tryReadString() {
    int end = trySkip('"') ? text.indexOf('"', index) : -1;
    if (end < 0) {
      return null;
    }
    String value = text.substring(index, end);
    index = end + 1;
    return value;
  }

  /** Skips spaces, and then {@code expected} if it follows. */
  private boolean trySkip(char expected) {
    while (index < text.length() && text.charAt(index) == ' ') {
      index++;
    }
    boolean follows = index < text.length() && text.charAt(index) == expected;
    index += follows ? 1 : 0;
    return follows;
  }
}
