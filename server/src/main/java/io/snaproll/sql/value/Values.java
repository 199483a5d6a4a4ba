package io.snaproll.sql.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.snaproll.change.DimensionValue;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.TextType;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text, order and conversions of the values that {@link SqlType} describes. Stateless. */
public final class Values {
  private static final int BYTES_PER_VALUE = 56;

  /** PostgreSQL's white space. Any other, such as U+3000, is part of a value. */
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\u000B");

  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]+");
  private static final Pattern ARRAY_ELEMENT =
      Pattern.compile(
          "\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"\\s*+|([^\",{}\\\\]++))(,(?!\\z)|\\z)",
          Pattern.DOTALL);
  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private Values() {}

  public static void reserveMemory(WorkLimits limits, long valueCount) {
    limits.reserve(valueCount * BYTES_PER_VALUE);
  }

  public static DimensionValue ofText(String text) {
    return DimensionValue.ofText(text.getBytes(UTF_8));
  }

  /** Returns a text or an array of texts without trailing spaces. */
  public static @Nullable Object trimPadding(@Nullable Object value) {
    return switch (value) {
      case DimensionValue text -> DimensionValue.ofText(TextType.trimPadding(text.text()));
      case List<?> elements -> elements.stream().map(Values::trimPadding).toList();
      case null, default -> value;
    };
  }

  /** Reads a TIMESTAMPTZ without an offset in UTC. */
  public static Object parse(SqlType type, String text) {
    return parse(type, text, SessionZone.UTC);
  }

  public static Object parse(SqlType type, String text, SessionZone zone) {
    return switch (type) {
      case ENCODED, DOUBLE -> EncodedValue.ofText(text);
      case TEXT, UNKNOWN -> ofText(text);
      case BOOLEAN -> parseBoolean(SPACE.trimFrom(text));
      case SMALLINT, INTEGER, BIGINT -> parseInteger(type, SPACE.trimFrom(text));
      case NUMERIC -> Numbers.parse(SPACE.trimFrom(text));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Times.parse(type, SPACE.trimFrom(text), zone);
      case INTERVAL -> Times.parseInterval(SPACE.trimFrom(text));
    };
  }

  /** Writes a TIMESTAMPTZ in UTC. */
  public static String format(SqlType type, Object value) {
    return format(type, value, SessionZone.UTC);
  }

  public static String format(SqlType type, Object value, SessionZone zone) {
    return switch (value) {
      case DimensionValue text -> new String(text.text(), UTF_8);
      case BigDecimal number -> number.toPlainString();
      case Long time when type.isTemporal() -> Times.format(type, time, zone);
      case Long key when type == SqlType.DOUBLE -> Floats.format(key);
      default -> value.toString();
    };
  }

  public static List<@Nullable Object> parseArray(
      SqlType type, String paddedText, SessionZone zone) {
    String text = SPACE.trimFrom(paddedText);
    boolean hasBraces = text.startsWith("{") && text.endsWith("}");
    String body = hasBraces ? SPACE.trimFrom(text.substring(1, text.length() - 1)) : "";
    List<@Nullable Object> elements = new ArrayList<>();
    Matcher matcher = ARRAY_ELEMENT.matcher(body);
    for (int index = 0; index < body.length() || !hasBraces; index = matcher.end()) {
      if (!matcher.region(index, body.length()).lookingAt()) {
        throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
            ValueText.quote(text) + " is not an array with one dimension, such as {1,2}");
      }
      String quoted = matcher.group(1);
      String element =
          quoted != null
              ? ESCAPE.matcher(quoted).replaceAll("$1")
              : SPACE.trimFrom(matcher.group(2));
      elements.add(
          quoted == null && Ascii.equalsIgnoreCase(element, "null")
              ? null
              : parse(type, element, zone));
    }
    return elements;
  }

  public static String formatArray(SqlType type, List<?> elements) {
    return elements.stream()
        .map(
            element ->
                element == null
                    ? "NULL"
                    : '"' + format(type, element).replaceAll("[\"\\\\]", "\\\\$0") + '"')
        .collect(joining(",", "{", "}"));
  }

  /** Compares two values of one type. */
  @SuppressWarnings("unchecked") // Every type's class is comparable with itself.
  public static int compare(Object left, Object right) {
    return ((Comparable<Object>) left).compareTo(right);
  }

  public static BiFunction<Object, SessionZone, Object> getCast(SqlType source, SqlType target) {
    if (source == target) {
      return (value, _) -> value;
    }

    if (target == SqlType.TEXT && source != SqlType.INTERVAL) {
      return (value, zone) -> ofText(format(source, value, zone));
    }
    if (!source.isComparableWith(target)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "type %s cannot be cast to %s".formatted(source, target));
    }
    if (source.isTemporal()) {
      return (value, zone) -> Times.convert((Long) value, source, target, zone);
    }
    if (target == SqlType.NUMERIC) {
      return (value, _) -> Numbers.toDecimal(value);
    }
    return source.compareTo(target) < 0
        ? (value, _) -> value
        : (value, _) -> Numbers.toInteger(Numbers.toDecimal(value), target);
  }

  private static long parseInteger(SqlType type, String text) {
    try {
      if (!INTEGER.matcher(text).matches()) {
        throw new IllegalArgumentException("expected digits");
      }
      return ValueText.parse(type.toColumnType(), text);
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
          "%s is not of type %s: %s".formatted(ValueText.quote(text), type, e.getMessage()));
    }
  }

  private static boolean parseBoolean(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "t", "true", "yes", "on", "1" -> true;
      case "f", "false", "no", "off", "0" -> false;
      default ->
          throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
              ValueText.quote(text) + " is not a boolean");
    };
  }
}
