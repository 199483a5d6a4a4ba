package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.snaproll.change.DimensionValue;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ValueText;
import java.math.BigDecimal;
import java.util.function.UnaryOperator;

/** The text, order and conversions of the values that {@link SqlType} describes. Stateless. */
public final class Values {
  private static final int BYTES_PER_VALUE = 56;

  private Values() {}

  static void reserveMemory(WorkLimits limits, long valueCount) {
    limits.reserve(valueCount * BYTES_PER_VALUE);
  }

  public static DimensionValue ofText(String text) {
    return DimensionValue.ofText(text.getBytes(UTF_8));
  }

  public static Object parse(SqlType type, String text) {
    return switch (type) {
      case TEXT, UNKNOWN -> ofText(text);
      case BOOLEAN -> parseBoolean(text.strip());
      case SMALLINT, INTEGER, BIGINT -> parseInteger(type, text.strip());
      case NUMERIC -> Numbers.parse(text.strip());
      case DATE, TIMESTAMP, TIMESTAMPTZ -> Times.parse(type, text.strip());
      case INTERVAL -> Times.parseInterval(text.strip());
    };
  }

  public static String format(SqlType type, Object value) {
    return switch (value) {
      case DimensionValue text -> new String(text.text(), UTF_8);
      case BigDecimal number -> number.toPlainString();
      case Long time when type.isTemporal() -> Times.format(type, time);
      default -> value.toString();
    };
  }

  /** Compares two values of one type. */
  @SuppressWarnings("unchecked") // Every type's class is comparable with itself.
  static int compare(Object left, Object right) {
    return ((Comparable<Object>) left).compareTo(right);
  }

  static UnaryOperator<Object> getCast(SqlType source, SqlType target) {
    if (source == target) {
      return UnaryOperator.identity();
    }
    if (source == SqlType.TEXT) {
      return value -> parse(target, format(source, value));
    }
    if (target == SqlType.TEXT && source != SqlType.INTERVAL) {
      return value -> ofText(format(source, value));
    }
    if (!source.isComparableWith(target)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "type %s cannot be cast to %s".formatted(source, target));
    }
    if (source.isTemporal()) {
      return value -> Times.convert((Long) value, source, target);
    }
    if (target == SqlType.NUMERIC) {
      return Numbers::toDecimal;
    }
    return source.compareTo(target) < 0
        ? UnaryOperator.identity()
        : value -> Numbers.toInteger(Numbers.toDecimal(value), target);
  }

  private static long parseInteger(SqlType type, String text) {
    try {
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
