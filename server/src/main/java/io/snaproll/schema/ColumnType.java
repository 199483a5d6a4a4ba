package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * The SQL type of a column, dimension or measure. Precision and scale are 0 unless the kind is
 * DECIMAL. A VARCHAR value is a UTF-8 {@code byte[]}; every other value is a {@code long}.
 */
@JsonIgnoreProperties({"varchar", "integer", "numeric", "temporal"})
public record ColumnType(Kind kind, int precision, int scale) {
  /** The widest DECIMAL column; its unscaled values fit a {@code long}. */
  public static final int MAX_COLUMN_PRECISION = 18;

  public static final ColumnType BOOLEAN = new ColumnType(Kind.BOOLEAN, 0, 0);
  public static final ColumnType SMALLINT = new ColumnType(Kind.SMALLINT, 0, 0);
  public static final ColumnType INTEGER = new ColumnType(Kind.INTEGER, 0, 0);
  public static final ColumnType BIGINT = new ColumnType(Kind.BIGINT, 0, 0);
  public static final ColumnType DATE = new ColumnType(Kind.DATE, 0, 0);
  public static final ColumnType TIMESTAMPTZ = new ColumnType(Kind.TIMESTAMPTZ, 0, 0);
  public static final ColumnType TIMESTAMP = new ColumnType(Kind.TIMESTAMP, 0, 0);
  public static final ColumnType VARCHAR = new ColumnType(Kind.VARCHAR, 0, 0);

  /** A type without its parameters. */
  public enum Kind {
    /** 0 or 1. */
    BOOLEAN,
    SMALLINT,
    INTEGER,
    BIGINT,
    /** The unscaled value. */
    DECIMAL,
    /** Days since 1970-01-01. */
    DATE,
    /** Microseconds since 1970-01-01T00:00:00Z. */
    TIMESTAMPTZ,
    /** Microseconds since 1970-01-01T00:00:00 in local time. Only a dimension has this kind. */
    TIMESTAMP,
    VARCHAR
  }

  public static ColumnType decimal(int precision, int scale) {
    return new ColumnType(Kind.DECIMAL, precision, scale);
  }

  public boolean isVarchar() {
    return kind == Kind.VARCHAR;
  }

  public boolean isInteger() {
    return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
  }

  public boolean isNumeric() {
    return isInteger() || kind == Kind.DECIMAL;
  }

  public boolean isTemporal() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMPTZ || kind == Kind.TIMESTAMP;
  }

  /** Returns whether the unscaled {@code value} is within the range of this numeric type. */
  public boolean canHold(long value) {
    return value >= minValue() && value <= maxValue();
  }

  /** Returns the largest value of a numeric type that a {@code long} can represent. */
  long maxValue() {
    return switch (kind) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case DECIMAL ->
          precision > MAX_COLUMN_PRECISION ? Long.MAX_VALUE : Math.powExact(10L, precision) - 1;
      default -> Long.MAX_VALUE;
    };
  }

  /** Returns the smallest value of a numeric type that a {@code long} can represent. */
  long minValue() {
    return kind == Kind.DECIMAL && precision <= MAX_COLUMN_PRECISION ? -maxValue() : ~maxValue();
  }

  /** Returns the type as SQL, such as {@code DECIMAL(12,2)}. */
  @Override
  public String toString() {
    return kind == Kind.DECIMAL ? "DECIMAL(" + precision + "," + scale + ")" : kind.name();
  }
}
