package io.snaproll.sql;

import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The type of a parameter. The value of an array is a List of values of {@code type}. */
public record ParameterType(SqlType type, boolean isArray, int oid) {
  public static final ParameterType UNKNOWN = new ParameterType(SqlType.UNKNOWN, false, 0);

  static final ParameterType CHAR = new ParameterType(SqlType.TEXT, false, 1_042);
  static final ParameterType VARCHAR = new ParameterType(SqlType.TEXT, false, 1_043);
  static final ParameterType CHAR_ARRAY = new ParameterType(SqlType.TEXT, true, 1_014);

  private static final Set<Integer> VARCHAR_OIDS = Set.of(1_043, 1_015);
  private static final Set<Integer> OTHER_TEXT_OIDS = Set.of(19, 1_042, 1_043);
  private static final Set<Integer> OTHER_TEXT_ARRAY_OIDS = Set.of(1_003, 1_014, 1_015);

  public ParameterType(SqlType type, boolean isArray) {
    this(type, isArray, isArray ? type.arrayOid() : type.oid());
  }

  public static ParameterType ofOid(int oid) {
    if (oid == UNKNOWN.oid) {
      return UNKNOWN;
    }
    if (OTHER_TEXT_OIDS.contains(oid) || OTHER_TEXT_ARRAY_OIDS.contains(oid)) {
      return new ParameterType(SqlType.TEXT, OTHER_TEXT_ARRAY_OIDS.contains(oid), oid);
    }
    for (SqlType type : SqlType.values()) {
      if (type != SqlType.INTERVAL
          && type != SqlType.DOUBLE
          && (oid == type.oid() || oid == type.arrayOid())) {
        return new ParameterType(type, oid == type.arrayOid());
      }
    }
    return ofEncoded(oid);
  }

  boolean isChar() {
    return equals(CHAR) || equals(CHAR_ARRAY);
  }

  /** Returns whether PostgreSQL ignores the padding of a value that is compared with a CHAR. */
  boolean convertsToChar() {
    return isChar() || VARCHAR_OIDS.contains(oid);
  }

  private static ParameterType ofEncoded(int oid) {
    return new ParameterType(SqlType.ENCODED, false, oid);
  }

  /** Leaves text that a tile cannot read, such as {@code infinity}, for the engine to decode. */
  public Object parseOrEncode(String text, SessionZone zone) {
    try {
      return parseValue(text, zone);
    } catch (SqlException e) {
      return EncodedValue.ofText(text);
    }
  }

  /** Like {@link #parseOrEncode}, but refuses a time that PostgreSQL would round or truncate. */
  public Object parseForInsert(String text, SessionZone zone) {
    if (isArray || !type.isTemporal()) {
      return parseOrEncode(text, zone);
    }
    if (type == SqlType.DATE
        && (Long) Values.parse(SqlType.TIMESTAMP, text) % Times.MICROS_PER_DAY != 0) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          "a date cannot hold the time of day of " + ValueText.quote(text));
    }
    return parseValue(text, zone);
  }

  Object parseValue(String text, SessionZone zone) {
    return isArray ? Values.parseArray(type, text, zone) : Values.parse(type, text, zone);
  }

  /** Returns {@code value}, which has this type, as the engine takes it. */
  @Nullable EncodedValue encodeValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case EncodedValue encoded -> encoded;
      case List<?> elements -> EncodedValue.ofText(Values.formatArray(type, elements));
      default -> EncodedValue.ofText(Values.format(type, value));
    };
  }
}
