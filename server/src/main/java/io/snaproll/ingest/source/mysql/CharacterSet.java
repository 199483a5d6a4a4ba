package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one of MySQL's character sets as the server would. Java's tables differ from MySQL's,
 * even for latin1, so the table of each set other than Unicode is read from the server. Immutable.
 */
final class CharacterSet {
  static final String BINARY = "binary";

  private static final Map<String, Charset> UNICODE_CHARSETS =
      Map.of(
          BINARY,
          UTF_8,
          "utf8",
          UTF_8,
          "utf8mb3",
          UTF_8,
          "utf8mb4",
          UTF_8,
          "ucs2",
          StandardCharsets.UTF_16BE,
          "utf16",
          StandardCharsets.UTF_16BE,
          "utf16le",
          StandardCharsets.UTF_16LE,
          "utf32",
          StandardCharsets.UTF_32BE);

  /** The sets without a table. Java's agree with MySQL's in the letters, but not in all symbols. */
  private static final Map<String, String> APPROXIMATE_CHARSET_NAMES =
      Map.of("ujis", "EUC-JP", "eucjpms", "x-eucJP-Open", "gb18030", "GB18030");

  /** The letters that swe7 has in place of these symbols. */
  private static final String SWEDISH_SYMBOLS = "@[\\]^{|}~";

  private static final String SWEDISH_LETTERS = "ÉÄÖÅÜäöåü";
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';
  private static final int UNDEFINED = -1;
  private static final int BYTE_VALUE_COUNT = 256;

  private final String name;
  private final @Nullable Charset charset;

  /** The code point of each byte and each big-endian pair. It is empty for longer sequences. */
  private final int[] codePoints;

  private CharacterSet(String name, @Nullable Charset charset, int[] codePoints) {
    this.name = name;
    this.charset = charset;
    this.codePoints = codePoints;
  }

  static CharacterSet load(MySqlClient client, String name, int maxCharacterBytes)
      throws IOException {
    Charset charset = UNICODE_CHARSETS.get(name);
    if (charset != null || maxCharacterBytes > 2) {
      return new CharacterSet(name, charset, new int[0]);
    }
    int[] codePoints = new int[1 << (maxCharacterBytes * Byte.SIZE)];
    Arrays.fill(codePoints, UNDEFINED);
    String sql =
        """
        WITH RECURSIVE bytes(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM bytes WHERE n < 255),
          codes(n) AS (SELECT a.n * 256 + b.n FROM bytes a, bytes b WHERE a.n = 0 OR a.n > 127)
        SELECT n, CONVERT(CONVERT(CHAR(n) USING %s) USING utf8mb4) FROM codes WHERE n < %d\
        """
            .formatted(MySqlConnection.quoteName(name), codePoints.length);
    try (MySqlConnection connection = client.openConnection()) {
      for (List<String> row : connection.queryRows(sql)) {
        int code = Integer.parseInt(row.get(0));
        String text = row.get(1);
        if (text.length() == 1 && (code == '?' || (!text.equals("?") && !text.equals("\uFFFD")))) {
          codePoints[code] = text.charAt(0);
        }
      }
    }
    return new CharacterSet(name, null, codePoints);
  }

  boolean isSupported() {
    return charset != null || codePoints.length > 0;
  }

  boolean isBinary() {
    return name.equals(BINARY);
  }

  boolean isUtf8() {
    return UTF_8.equals(charset);
  }

  boolean isAsciiSuperset() {
    return isUtf8()
        || APPROXIMATE_CHARSET_NAMES.containsKey(name)
        || (codePoints.length > 0 && codePoints['['] == '[');
  }

  /**
   * Decodes a statement in an {@linkplain #isAsciiSuperset ASCII superset}, whose literals may have
   * any bytes. As in the server's lexer, only an ASCII byte that begins a character is a symbol.
   */
  String decodeStatement(byte[] bytes) {
    if (codePoints.length == 0) {
      return new String(
          bytes, Charset.forName(APPROXIMATE_CHARSET_NAMES.getOrDefault(name, UTF_8.name())));
    }
    StringBuilder text = new StringBuilder(bytes.length);
    for (int index = 0; index < bytes.length; ) {
      int code = bytes[index++] & 0xFF;
      if (codePoints[code] == UNDEFINED
          && codePoints.length > BYTE_VALUE_COUNT
          && index < bytes.length) {
        int pair = code << Byte.SIZE | (bytes[index] & 0xFF);
        if (codePoints[pair] != UNDEFINED) {
          code = pair;
          index++;
        }
      }
      int codePoint = code <= Ascii.MAX ? code : codePoints[code];
      text.append(
          code > Ascii.MAX && codePoint <= Ascii.MAX ? REPLACEMENT_CHARACTER : (char) codePoint);
    }
    return text.toString();
  }

  /** In swe7 a backtick is the letter é, but only if it is doubled within a quoted name. */
  static String decodeSwedishStatement(String bytes) {
    String text = bytes.replace("``", "é");
    for (int i = 0; i < SWEDISH_SYMBOLS.length(); i++) {
      text = text.replace(SWEDISH_SYMBOLS.charAt(i), SWEDISH_LETTERS.charAt(i));
    }
    return text;
  }

  /** Returns whether two byte sequences decode to the same character. */
  boolean hasDuplicateCharacters() {
    Set<Integer> seen = new HashSet<>();
    return Arrays.stream(codePoints).anyMatch(point -> point != UNDEFINED && !seen.add(point));
  }

  /** Returns null if a byte sequence is no Unicode character. */
  @Nullable String decodeText(byte[] bytes, int offset, int length) {
    if (charset != null) {
      try {
        String text =
            charset.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length)).toString();
        // Java's UTF-32BE alone drops a leading byte order mark, which MySQL treats as a character.
        boolean lostMark =
            charset.equals(StandardCharsets.UTF_32BE)
                && text.codePoints().count() * Integer.BYTES < length;
        return lostMark ? "\uFEFF" + text : text;
      } catch (CharacterCodingException e) {
        return null;
      }
    }
    if (!isSupported()) {
      return null;
    }
    StringBuilder text = new StringBuilder(length);
    for (int index = offset, end = offset + length; index < end; ) {
      int code = bytes[index++] & 0xFF;
      if (codePoints[code] == UNDEFINED && codePoints.length > BYTE_VALUE_COUNT && index < end) {
        code = code << Byte.SIZE | (bytes[index++] & 0xFF);
      }
      if (codePoints[code] == UNDEFINED) {
        return null;
      }
      text.appendCodePoint(codePoints[code]);
    }
    return text.toString();
  }

  @Override
  public String toString() {
    return name;
  }
}
