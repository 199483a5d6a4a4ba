package io.snaproll.schema;

import com.google.common.math.LongMath;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * Quotients that are rounded once, and remainders. A divisor of 0 gives NULL, so it neither refuses
 * an event nor fails the backfill of a view.
 */
final class Division {
  private Division() {}

  /**
   * Divides two integers as PostgreSQL does, or a number by a constant that leaves no remainder.
   */
  static TypedExpression divide(
      TypedExpression dividend, TypedExpression divisor, SqlFragment source) {
    if (dividend.type().isInteger() && divisor.type().isInteger()) {
      ColumnType type = TypeRules.findCommonType(List.of(dividend, divisor));
      return createQuotient(dividend, divisor, type, RoundingMode.DOWN, source);
    }
    int scale = findExactScale(dividend, divisor);
    if (scale >= 0) {
      return divideRounded(dividend, divisor, scale, RoundingMode.DOWN, source);
    }
    throw new SchemaException(
        "%1$s has no exact decimal value; divide last and round the quotient, as in ROUND(%1$s, 2)"
            .formatted(source.sql()));
  }

  /** Returns the scale of a quotient that needs no ROUND, and -1 for any other. */
  static int findExactScale(TypedExpression dividend, TypedExpression divisor) {
    if (dividend.type().isInteger() && divisor.type().isInteger()) {
      return 0;
    }
    if (divisor.formula() instanceof Formula.Constant(ColumnType type, Long value) && value != 0) {
      for (int digitCount = 0; digitCount <= ColumnType.MAX_COLUMN_PRECISION; digitCount++) {
        if (Math.powExact(10L, digitCount) % value == 0) {
          return dividend.type().scale() + Math.max(0, digitCount - type.scale());
        }
      }
    }
    return -1;
  }

  static TypedExpression divideRounded(
      TypedExpression dividend,
      TypedExpression divisor,
      long scale,
      RoundingMode rounding,
      SqlFragment source) {
    int maxScale =
        ColumnType.MAX_COLUMN_PRECISION
            - Math.max(0, divisor.type().scale() - dividend.type().scale());
    if (scale < 0 || scale > maxScale) {
      throw new SchemaException(
          "%s has %d fraction digits; expected 0 to %d".formatted(source.sql(), scale, maxScale));
    }
    ColumnType type = TypeRules.createWideDecimal((int) scale);
    return createQuotient(dividend, divisor, type, rounding, source);
  }

  static TypedExpression findRemainder(
      TypedExpression dividend, TypedExpression divisor, SqlFragment source) {
    ColumnType type = TypeRules.findCommonType(List.of(dividend, divisor));
    return Arithmetic.apply(
        (left, right) -> left % right,
        new Formula.Remainder(type, dividend.formula(), divisor.formula()),
        dividend,
        replaceZeroWithNull(divisor),
        source);
  }

  private static TypedExpression createQuotient(
      TypedExpression dividend,
      TypedExpression divisor,
      ColumnType type,
      RoundingMode rounding,
      SqlFragment source) {
    int exponent = type.scale() + divisor.type().scale() - dividend.type().scale();
    long dividendFactor = Math.powExact(10L, Math.max(0, exponent));
    long divisorFactor = Math.powExact(10L, Math.max(0, -exponent));
    return Arithmetic.apply(
        (left, right) ->
            isSmallProduct(left, dividendFactor) && isSmallProduct(right, divisorFactor)
                ? LongMath.divide(left * dividendFactor, right * divisorFactor, rounding)
                : BigDecimal.valueOf(left, -exponent)
                    .divide(BigDecimal.valueOf(right), 0, rounding)
                    .longValueExact(),
        new Formula.Quotient(type, dividend.formula(), divisor.formula(), rounding),
        dividend,
        replaceZeroWithNull(divisor),
        source);
  }

  /** Returns whether the product and its negation fit 64 bits. */
  private static boolean isSmallProduct(long value, long factor) {
    long product = value * factor;
    return Math.multiplyHigh(value, factor) == product >> (Long.SIZE - 1)
        && product != Long.MIN_VALUE;
  }

  private static TypedExpression replaceZeroWithNull(TypedExpression divisor) {
    if (divisor.formula() instanceof Formula.Constant(_, Long value) && value != 0) {
      return divisor;
    }
    Evaluator evaluator = divisor.evaluator();
    return new TypedExpression(
        divisor.formula(),
        true,
        (rows, rowIndex, result) ->
            evaluator.evaluate(rows, rowIndex, result) && result.number != 0);
  }
}
