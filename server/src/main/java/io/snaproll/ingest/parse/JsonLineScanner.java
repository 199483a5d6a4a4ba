package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * Finds the fields of a line that holds one flat JSON object. It accepts only valid JSON, but not
 * all of it, and reports no errors: the caller leaves a declined line to Jackson. It takes a
 * fraction of Jackson's time; see journal/write-path.md. The parsing thread owns it.
 */
final class JsonLineScanner {
  static final int DECLINED = -1;

  /** The number of readable bytes that must follow the line feed. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final int MAX_INTEGER_DIGITS = 18;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** The offsets of a name and a value, without quotes. The next line overwrites it. */
  static final class Field {
    int nameStart;
    int nameEnd;
    int valueStart;
    int valueEnd;
    JsonToken token = JsonToken.VALUE_NULL;

    /** The value of a VALUE_NUMBER_INT, unless it {@link #hasTooManyDigits}. */
    long integer;

    boolean hasTooManyDigits;

    /** The value of a string that has escapes. */
    char @Nullable [] unescaped;
  }

  private final Field[] fields;
  private int fieldCount;
  private boolean escaped;

  JsonLineScanner(int maxFieldCount) {
    fields = new Field[maxFieldCount];
    Arrays.setAll(fields, _ -> new Field());
  }

  /** Returns the number of fields of the last line, which is 0 if the line was blank. */
  int getFieldCount() {
    return fieldCount;
  }

  Field getField(int index) {
    return fields[index];
  }

  /** Scans a line that ends in a line feed, and returns the offset after it or DECLINED. */
  int scanLine(byte[] text, int start) {
    fieldCount = 0;
    int offset = skipBlanks(text, start);
    if (text[offset] == '{') {
      do {
        offset = scanField(text, skipBlanks(text, offset + 1));
        if (offset == DECLINED) {
          return DECLINED;
        }
        offset = skipBlanks(text, offset);
      } while (text[offset] == ',');
      if (text[offset] != '}') {
        return DECLINED;
      }
      offset = skipBlanks(text, offset + 1);
    }
    if (text[offset] == '\r') {
      offset++;
    }
    return text[offset] == '\n' ? offset + 1 : DECLINED;
  }

  private int scanField(byte[] text, int start) {
    if (text[start] != '"' || fieldCount == fields.length) {
      return DECLINED;
    }
    Field field = fields[fieldCount++];
    field.nameStart = start + 1;
    field.nameEnd = findClosingQuote(text, start + 1);
    if (field.nameEnd == DECLINED || escaped) {
      return DECLINED;
    }
    int colonOffset = skipBlanks(text, field.nameEnd + 1);
    if (text[colonOffset] != ':') {
      return DECLINED;
    }
    field.valueStart = skipBlanks(text, colonOffset + 1);
    field.unescaped = null;
    return switch (text[field.valueStart]) {
      case '"' -> scanString(text, field);
      case 't' -> scanLiteral(text, field, TRUE, JsonToken.VALUE_TRUE);
      case 'f' -> scanLiteral(text, field, FALSE, JsonToken.VALUE_FALSE);
      case 'n' -> scanLiteral(text, field, NULL, JsonToken.VALUE_NULL);
      default -> scanNumber(text, field);
    };
  }

  private int scanString(byte[] text, Field field) {
    field.token = JsonToken.VALUE_STRING;
    field.valueEnd = findClosingQuote(text, ++field.valueStart);
    if (field.valueEnd == DECLINED || (escaped && !tryUnescape(text, field))) {
      return DECLINED;
    }
    return field.valueEnd + 1;
  }

  private static boolean tryUnescape(byte[] text, Field field) {
    String quoted =
        new String(text, field.valueStart - 1, field.valueEnd - field.valueStart + 2, UTF_8);
    try (JsonParser parser =
        JsonLinesReader.JSON.createParser(ObjectReadContext.empty(), quoted.toCharArray())) {
      parser.nextToken();
      field.unescaped = parser.getString().toCharArray();
      return true;
    } catch (JacksonException _) {
      return false;
    }
  }

  /** Tests 8 bytes at a time for a quote, a backslash, a control character or a non-ASCII byte. */
  private int findClosingQuote(byte[] text, int start) {
    escaped = false;
    for (int offset = start; ; offset += Long.BYTES) {
      long word = (long) WORDS.get(text, offset);
      // A borrow can set a flag wrongly, but only above a byte that is flagged rightly.
      long flags =
          (word
                  | (word - ' ' * LOW_BITS)
                  | ((word ^ ('"' * LOW_BITS)) - LOW_BITS)
                  | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS))
              & HIGH_BITS;
      if (flags != 0) {
        int end = offset + Long.numberOfTrailingZeros(flags) / Byte.SIZE;
        return text[end] == '"' ? end : findClosingQuoteBytewise(text, end);
      }
    }
  }

  private int findClosingQuoteBytewise(byte[] text, int start) {
    int end = start;
    for (; text[end] != '"'; end++) {
      if (text[end] == '\\') {
        escaped = true;
        end++;
      }
      if (text[end] >= 0 && text[end] < ' ') {
        return DECLINED;
      }
    }
    return Utf8.isWellFormed(text, start, end - start) ? end : DECLINED;
  }

  private static int scanLiteral(byte[] text, Field field, byte[] literal, JsonToken token) {
    field.token = token;
    field.valueEnd = field.valueStart + literal.length;
    return Arrays.equals(text, field.valueStart, field.valueEnd, literal, 0, literal.length)
        ? field.valueEnd
        : DECLINED;
  }

  private static int scanNumber(byte[] text, Field field) {
    boolean negative = text[field.valueStart] == '-';
    int firstDigit = negative ? field.valueStart + 1 : field.valueStart;
    int end = firstDigit;
    long value = 0;
    for (; isDigit(text[end]); end++) {
      value = value * 10 + (text[end] - '0');
    }
    if (end == firstDigit || (text[firstDigit] == '0' && end > firstDigit + 1)) {
      return DECLINED;
    }
    field.hasTooManyDigits = end - firstDigit > MAX_INTEGER_DIGITS;
    boolean integer = true;
    if (text[end] == '.' && isDigit(text[end + 1])) {
      integer = false;
      do {
        end++;
      } while (isDigit(text[end]));
    }
    field.token = integer ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
    field.integer = negative ? -value : value;
    field.valueEnd = end;
    return end;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }

  private static int skipBlanks(byte[] text, int start) {
    int offset = start;
    while (text[offset] == ' ' || text[offset] == '\t') {
      offset++;
    }
    return offset;
  }
}
