package io.snaproll.tool.load;

import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription.Field;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * A binary floating-point format, and the decimal value that one of its numbers means in a column:
 * the number itself if the column holds it, or else the one decimal that it was converted from.
 */
enum FloatFormat {
  FLOAT16(3),
  FLOAT(6),
  DOUBLE(15);

  /** Two decimals with this many significant digits never convert to the same number. */
  private final int distinctDigitCount;

  FloatFormat(int distinctDigitCount) {
    this.distinctDigitCount = distinctDigitCount;
  }

  /** Throws IllegalArgumentException if {@code number} has no single meaning in {@code column}. */
  String formatNumber(double number, Field column) {
    if (!Double.isFinite(number)) {
      throw createError(number, "is not a finite number");
    }
    BigDecimal exact = new BigDecimal(number);
    BigDecimal nearest = exact.setScale(column.scale(), RoundingMode.HALF_EVEN);
    boolean isText = column.type() == Kind.VARCHAR;
    // An identifier that went through a float may have lost digits, even if the column holds it.
    if ((!isText && exact.scale() <= column.scale()) || isOnlySource(nearest, number)) {
      return nearest.toPlainString();
    }
    if (isText) {
      throw createError(
          number, "has no single spelling as text; save the column as strings or integers");
    }
    BigDecimal shortest = exact.round(new MathContext(distinctDigitCount)).stripTrailingZeros();
    if (shortest.scale() <= column.scale() && convertsTo(shortest, number)) {
      return shortest.toPlainString();
    }
    throw createError(
        number,
        "is not exactly one value with %d fraction digits; round the column, or save it as decimals"
            .formatted(column.scale()));
  }

  private boolean isOnlySource(BigDecimal decimal, double number) {
    return convertsTo(decimal, number)
        && !convertsTo(decimal.add(decimal.ulp()), number)
        && !convertsTo(decimal.subtract(decimal.ulp()), number);
  }

  private boolean convertsTo(BigDecimal decimal, double number) {
    return switch (this) {
      case FLOAT16 -> Float.float16ToFloat(Float.floatToFloat16(decimal.floatValue())) == number;
      case FLOAT -> decimal.floatValue() == number;
      case DOUBLE -> decimal.doubleValue() == number;
    };
  }

  private IllegalArgumentException createError(double number, String reason) {
    return new IllegalArgumentException("the %s %s %s".formatted(this, number, reason));
  }
}
