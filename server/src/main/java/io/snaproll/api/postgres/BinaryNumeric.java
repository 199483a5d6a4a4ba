package io.snaproll.api.postgres;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.Numbers;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.LongStream;

/**
 * PostgreSQL's binary NUMERIC: the count of its digits, the power of the first, a sign, the scale,
 * and digits in base 10,000 without leading or trailing zeros. Stateless.
 */
final class BinaryNumeric {
  private static final int BASE = 10_000;
  private static final int DECIMALS_PER_DIGIT = 4;
  private static final int HEADER_BYTES = 8;
  private static final int NEGATIVE = 0x4000;
  private static final long[] POWERS =
      LongStream.iterate(1, power -> power * BASE).limit(5).toArray();

  private BinaryNumeric() {}

  /** Writes a field for an integer other than Long.MIN_VALUE. */
  static void write(long value, MessageWriter writer) {
    long magnitude = Math.abs(value);
    if (magnitude >= POWERS[4] || magnitude % BASE == 0) {
      write(BigDecimal.valueOf(value), writer);
      return;
    }
    long digits = 0;
    int digitCount = 0;
    for (; magnitude != 0; magnitude /= BASE, digitCount++) {
      digits = digits << Short.SIZE | magnitude % BASE;
    }
    writeHeader(digitCount, digitCount - 1, value < 0, 0, writer);
    for (int i = 0; i < digitCount; i++, digits >>>= Short.SIZE) {
      writer.writeShort((int) digits);
    }
  }

  /** Writes a field for a number whose scale is not negative. */
  static void write(BigDecimal number, MessageWriter writer) {
    int fractionCount = Math.ceilDiv(number.scale(), DECIMALS_PER_DIGIT);
    String decimals =
        number.abs().movePointRight(fractionCount * DECIMALS_PER_DIGIT).toPlainString();
    int[] digits = new int[Math.ceilDiv(decimals.length(), DECIMALS_PER_DIGIT)];
    int digitCount = 0;
    for (int i = 0; i < digits.length; i++) {
      int end = decimals.length() - (digits.length - 1 - i) * DECIMALS_PER_DIGIT;
      digits[i] = Integer.parseInt(decimals, Math.max(0, end - DECIMALS_PER_DIGIT), end, 10);
      digitCount = digits[i] == 0 ? digitCount : i + 1;
    }
    int weight = digitCount == 0 ? 0 : digits.length - 1 - fractionCount;
    writeHeader(digitCount, weight, number.signum() < 0, number.scale(), writer);
    for (int i = 0; i < digitCount; i++) {
      writer.writeShort(digits[i]);
    }
  }

  static BigDecimal read(MessageReader reader) {
    int digitCount = reader.readUnsignedShort();
    int weight = (short) reader.readUnsignedShort();
    int sign = reader.readUnsignedShort();
    int scale = reader.readUnsignedShort();
    if ((sign != 0 && sign != NEGATIVE)
        || Math.max(Math.max(digitCount, scale), Math.abs(weight)) > Numbers.MAX_DIGIT_COUNT) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "a numeric parameter is not finite or has too many digits");
    }
    BigInteger digits = BigInteger.ZERO;
    for (int i = 0; i < digitCount; i++) {
      digits =
          digits
              .multiply(BigInteger.valueOf(BASE))
              .add(BigInteger.valueOf(reader.readUnsignedShort()));
    }
    BigDecimal number =
        new BigDecimal(
            sign == 0 ? digits : digits.negate(), (digitCount - 1 - weight) * DECIMALS_PER_DIGIT);
    return Numbers.checkRange(number.setScale(scale, RoundingMode.DOWN));
  }

  private static void writeHeader(
      int digitCount, int weight, boolean isNegative, int scale, MessageWriter writer) {
    writer
        .writeInt(HEADER_BYTES + digitCount * Short.BYTES)
        .writeShort(digitCount)
        .writeShort(weight);
    writer.writeShort(isNegative ? NEGATIVE : 0).writeShort(scale);
  }
}
