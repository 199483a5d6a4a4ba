package io.snaproll.sql.value;

import io.snaproll.sql.error.SqlException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * PostgreSQL's double precision, for the fraction of a percentile and for a statement that casts to
 * it. No other class of SQL has floating point. A value is finite, and is held as a <em>key</em>: a
 * long that orders and compares as the value does. Stateless.
 */
public final class Floats {
  private static final MathContext CAST_PRECISION = new MathContext(15, RoundingMode.HALF_EVEN);

  /** Outside this range, PostgreSQL prints an exponent. */
  private static final double MIN_PLAIN_VALUE = 1e-4;

  private static final double MAX_PLAIN_VALUE = 1e15;

  private Floats() {}

  public static long fromBits(long bits) {
    return toKey(Double.longBitsToDouble(bits));
  }

  public static long toBits(long key) {
    return Double.doubleToLongBits(toDouble(key));
  }

  public static long fromInteger(long value) {
    return toKey((double) value);
  }

  public static long fromDecimal(BigDecimal value) {
    return toKey(value.doubleValue());
  }

  public static BigDecimal toDecimal(long key) {
    return Numbers.checkRange(new BigDecimal(toDouble(key), CAST_PRECISION).stripTrailingZeros());
  }

  /** Throws for a value that only the engine prints. */
  public static String format(long key) {
    double value = toDouble(key);
    if (value != 0 && (Math.abs(value) < MIN_PLAIN_VALUE || Math.abs(value) >= MAX_PLAIN_VALUE)) {
      throw SqlException.unsupported("a double precision with an exponent, outside the engine,");
    }
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  public static boolean isFraction(long key) {
    return toDouble(key) >= 0 && toDouble(key) <= 1;
  }

  /** Returns the index of {@code percentile_disc} among {@code count} ordered values. */
  public static int findDiscreteIndex(long fraction, int count) {
    return Math.max(0, (int) Math.ceil(toDouble(fraction) * count) - 1);
  }

  /** Returns the index of the lower or the upper value that {@code percentile_cont} reads. */
  public static int findContinuousIndex(long fraction, int count, boolean isUpper) {
    double position = toDouble(fraction) * (count - 1);
    return (int) (isUpper ? Math.ceil(position) : Math.floor(position));
  }

  /** Returns {@code percentile_cont} from the values at its two indexes. */
  public static long interpolate(long fraction, int count, long first, long second) {
    double position = toDouble(fraction) * (count - 1);
    double proportion = position - Math.floor(position);
    return toKey(toDouble(first) + proportion * (toDouble(second) - toDouble(first)));
  }

  private static long toKey(double value) {
    long bits = Double.doubleToLongBits(value);
    if (!Double.isFinite(value) || bits == Long.MIN_VALUE) {
      throw SqlException.unsupported("NaN, an infinity or -0, outside the engine,");
    }
    return bits < 0 ? -(bits & Long.MAX_VALUE) : bits;
  }

  private static double toDouble(long key) {
    return Double.longBitsToDouble(key < 0 ? -key | Long.MIN_VALUE : key);
  }
}
