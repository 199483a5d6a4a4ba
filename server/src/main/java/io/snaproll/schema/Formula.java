package io.snaproll.schema;

import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of a view's expression, free of any SQL dialect, for a recompute to translate.
 * Immutable.
 *
 * <p>On every row that ingestion accepts, the unscaled value of each number that is evaluated fits
 * 64 bits. So an engine may use any exact type with the node's scale that is at least as wide. Only
 * {@link Choice} and the view's filter keep an operand from being evaluated. A node is NULL if an
 * operand is, unless SQL says otherwise.
 */
public sealed interface Formula {
  ColumnType type();

  /** Returns whether a sum of {@code formula} counts rows, like that of a CASE of 1 and 0. */
  static boolean isZeroOrOne(Formula formula) {
    return switch (formula) {
      case Constant(ColumnType type, Object value) ->
          type.isInteger() && (value == null || value.equals(0L) || value.equals(1L));
      case Cast(_, Formula operand) -> operand.type().equals(ColumnType.BOOLEAN);
      case Choice choice ->
          isZeroOrOne(choice.elseValue())
              && choice.values().stream().allMatch(Formula::isZeroOrOne);
      default -> false;
    };
  }

  /** A column of the input row. */
  record ColumnValue(ColumnType type, String name) implements Formula {
    /** Returns the column's index in the input of a {@link Relation}. */
    public int parseIndex() {
      return Integer.parseInt(name.substring(1));
    }
  }

  /**
   * {@code value} is a String, a Long as {@link ColumnType.Kind} describes, or null for any type.
   */
  record Constant(ColumnType type, @Nullable Object value) implements Formula {}

  /** The same number with a scale that is not smaller, or a date or timestamp converted in UTC. */
  record Cast(ColumnType type, Formula operand) implements Formula {}

  /** Operands joined by AND, OR, a comparison, {@code +}, {@code -} or {@code *}. */
  record Infix(ColumnType type, String symbol, List<Formula> operands) implements Formula {}

  /** A condition; {@code template} is standard SQL with {@code %s} in place of the operand. */
  record Test(String template, Formula operand) implements Formula {
    @Override
    public ColumnType type() {
      return ColumnType.BOOLEAN;
    }
  }

  /** A searched CASE: {@code values} has one element for each condition. */
  record Choice(ColumnType type, List<Formula> conditions, List<Formula> values, Formula elseValue)
      implements Formula {}

  /** The first operand that is not NULL. */
  record Coalesce(ColumnType type, List<Formula> operands) implements Formula {}

  /**
   * The exact quotient, rounded once to the scale of {@code type} by HALF_UP or DOWN; NULL if the
   * divisor is 0. The type's scale plus the divisor's, less the dividend's, is from -18 to 18.
   */
  record Quotient(ColumnType type, Formula dividend, Formula divisor, RoundingMode rounding)
      implements Formula {}

  /**
   * The remainder of two numbers of scale 0, with the dividend's sign; NULL if the divisor is 0.
   */
  record Remainder(ColumnType type, Formula dividend, Formula divisor) implements Formula {}

  /** LIKE, in whose pattern a backslash escapes any character, and {@code _} is a code point. */
  record Like(Formula text, String pattern) implements Formula {
    @Override
    public ColumnType type() {
      return ColumnType.BOOLEAN;
    }
  }

  /** UPPER or LOWER, which replace single characters as {@code mapping} lists. */
  record MappedCase(Formula text, CaseMapping mapping) implements Formula {
    @Override
    public ColumnType type() {
      return ColumnType.VARCHAR;
    }
  }

  /** Text without its trailing U+0020 characters. */
  record Trimmed(Formula text) implements Formula {
    @Override
    public ColumnType type() {
      return ColumnType.VARCHAR;
    }
  }

  /** {@code date_trunc} of a timestamp in UTC, with {@code unit} in lower case. */
  record Truncation(ColumnType type, String unit, Formula time) implements Formula {}

  /** EXTRACT from a timestamp in UTC, with {@code field} in lower case. The year before 1 is 0. */
  record TimeField(ColumnType type, String field, Formula time) implements Formula {}

  /** The last timestamp, up to {@code time}, that is a multiple of the width after the origin. */
  record Bin(ColumnType type, long widthMicros, long originMicros, Formula time)
      implements Formula {}

  /** A function with the meaning of PostgreSQL's. */
  record Function(ColumnType type, Kind kind, List<Formula> operands) implements Formula {
    /** The operands are in the order of the function that PostgreSQL writes with commas. */
    public enum Kind {
      /** {@code ||} of two texts. */
      CONCATENATE,
      FORMAT_INTEGER,
      LENGTH,
      /** {@code strpos}. */
      POSITION,
      /** The text, the first position and the count. */
      SUBSTRING,
      LEFT,
      RIGHT,
      /** The text and the characters. */
      TRIM_LEFT,
      TRIM_RIGHT,
      REPLACE,
      SPLIT_PART,
      /** Of operands of one type. It skips NULLs, like {@link #LEAST}. */
      GREATEST,
      LEAST,
      /** The days from 1970-01-01 to a date. */
      TO_EPOCH_DAY,
      FROM_EPOCH_DAY
    }
  }

  /** A timestamp plus an interval, in UTC. */
  record Shift(ColumnType type, Formula time, Interval interval) implements Formula {}

  /**
   * AT TIME ZONE. The rules of a {@link Constant} zone are in {@link Schema#zones}, and those of
   * any other in {@link Schema#findZoneDatabase}.
   */
  record ZoneConversion(Formula instant, Formula zone) implements Formula {
    @Override
    public ColumnType type() {
      return ColumnType.TIMESTAMP;
    }
  }
}
