package io.snaproll.sql.value;

import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** Exact arithmetic. A result is never wrapped, and only division and ROUND round. Stateless. */
public final class Numbers {
  /** Of the integer part and of the fraction, each. It bounds the time of an operation. */
  public static final int MAX_DIGIT_COUNT = 100;

  private static final int MIN_QUOTIENT_DIGIT_COUNT = 16;
  private static final int DIGIT_GROUP_LENGTH = 4;
  private static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d++(\\.\\d*+)?|\\.\\d++)([eE][+-]?\\d{1,3})?");

  private Numbers() {}

  public static BigDecimal parse(String text) {
    if (text.length() > 3 * MAX_DIGIT_COUNT || !NUMBER.matcher(text).matches()) {
      throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
          ValueText.quote(text) + " is not a number");
    }
    return checkRange(new BigDecimal(text));
  }

  /** Returns {@code number} with a scale that is not negative. */
  public static BigDecimal checkRange(BigDecimal number) {
    if (number.scale() > MAX_DIGIT_COUNT || number.precision() - number.scale() > MAX_DIGIT_COUNT) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "a number has more than " + MAX_DIGIT_COUNT + " digits before or after its point");
    }
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  /** Converts an integer or a NUMERIC. */
  public static BigDecimal toDecimal(Object value) {
    return value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
  }

  /** Rounds half away from zero. */
  public static long toInteger(BigDecimal number, SqlType type) {
    BigInteger integer = number.setScale(0, RoundingMode.HALF_UP).toBigInteger();
    if (integer.bitLength() >= Long.SIZE || !type.toColumnType().canHold(integer.longValue())) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "%s is out of range for type %s".formatted(integer, type));
    }
    return integer.longValue();
  }

  /** A quotient of two integers is truncated, as in PostgreSQL. */
  public static Object apply(Operator operator, Object left, Object right, SqlType resultType) {
    BigDecimal first = toDecimal(left);
    BigDecimal second = toDecimal(right);
    boolean isInteger = resultType.isInteger();
    if ((operator == Operator.DIVIDE || operator == Operator.MODULO) && second.signum() == 0) {
      throw SqlState.DIVISION_BY_ZERO.createError("division by zero");
    }
    BigDecimal result =
        switch (operator) {
          case ADD -> first.add(second);
          case SUBTRACT -> first.subtract(second);
          case MULTIPLY -> first.multiply(second);
          case MODULO -> first.remainder(second).setScale(Math.max(first.scale(), second.scale()));
          default ->
              isInteger
                  ? first.divide(second, 0, RoundingMode.DOWN)
                  : first.divide(second, selectQuotientScale(first, second), RoundingMode.HALF_UP);
        };
    return isInteger ? (Object) toInteger(result, resultType) : checkRange(result);
  }

  /**
   * Returns the scale of PostgreSQL's quotient: that of either operand, or more if 16 significant
   * digits need it. PostgreSQL estimates them in groups of four, from each operand's first group.
   */
  private static int selectQuotientScale(BigDecimal dividend, BigDecimal divisor) {
    int exponent = findFirstGroupExponent(dividend) - findFirstGroupExponent(divisor);
    if (getFirstGroup(dividend) <= getFirstGroup(divisor)) {
      exponent -= DIGIT_GROUP_LENGTH;
    }
    return Math.max(
        MIN_QUOTIENT_DIGIT_COUNT - exponent, Math.max(dividend.scale(), divisor.scale()));
  }

  private static int findFirstGroupExponent(BigDecimal number) {
    int exponent = number.signum() == 0 ? 0 : number.precision() - number.scale() - 1;
    return exponent - Math.floorMod(exponent, DIGIT_GROUP_LENGTH);
  }

  private static int getFirstGroup(BigDecimal number) {
    return number.abs().movePointLeft(findFirstGroupExponent(number)).intValue();
  }

  public static BigDecimal round(BigDecimal number, long scale, RoundingMode mode) {
    if (scale < -MAX_DIGIT_COUNT || scale > MAX_DIGIT_COUNT) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "ROUND takes at most %d digits, not %d".formatted(MAX_DIGIT_COUNT, scale));
    }
    return checkRange(number.setScale((int) scale, mode));
  }
}
