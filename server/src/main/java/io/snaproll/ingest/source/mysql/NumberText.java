package io.snaproll.ingest.source.mysql;

import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;

/** Formats MySQL's binary numbers as the server prints them. */
final class NumberText {
  private static final int GROUP_DIGITS = 9;
  private static final int[] BYTES_BY_DIGIT_COUNT = {0, 1, 1, 2, 2, 3, 3, 4, 4, 4};
  private static final int MAX_PLAIN_DIGITS = 15;

  private NumberText() {}

  static int getDecimalSize(int precision, int scale) {
    return getDigitsSize(precision - scale) + getDigitsSize(scale);
  }

  /**
   * Reads a DECIMAL: big-endian groups of nine digits, with shorter groups at both ends. The first
   * bit is set if it is not negative; otherwise all other bits are inverted.
   */
  static String readDecimal(ByteBuffer buffer, int precision, int scale) {
    byte[] bytes = Buffers.readBytes(buffer, getDecimalSize(precision, scale));
    boolean isNegative = bytes[0] >= 0;
    bytes[0] ^= (byte) 0x80;
    for (int i = 0; isNegative && i < bytes.length; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
    ByteBuffer groups = ByteBuffer.wrap(bytes);
    char[] digits = new char[precision];
    int integerDigits = precision - scale;
    boolean isZero = true;
    for (int start = 0; start < precision; ) {
      int count =
          start == 0 && integerDigits % GROUP_DIGITS > 0
              ? integerDigits % GROUP_DIGITS
              : Math.min(GROUP_DIGITS, precision - start);
      int group = (int) Buffers.readBigEndian(groups, BYTES_BY_DIGIT_COUNT[count]);
      isZero &= group == 0;
      for (int i = count - 1; i >= 0; i--, group /= 10) {
        digits[start + i] = (char) ('0' + group % 10);
      }
      start += count;
    }
    int first = 0;
    while (first < integerDigits && digits[first] == '0') {
      first++;
    }
    StringBuilder text = new StringBuilder(precision + 3).append(isNegative && !isZero ? "-" : "");
    text.append(first == integerDigits ? "0" : "").append(digits, first, integerDigits - first);
    return (scale == 0 ? text : text.append('.').append(digits, integerDigits, scale)).toString();
  }

  /** Returns the shortest decimal number that identifies a FLOAT. */
  static BigDecimal convertFloat(float value) {
    return new BigDecimal(Float.toString(value)).stripTrailingZeros();
  }

  /** Returns the shortest decimal number that identifies a DOUBLE. */
  static BigDecimal convertDouble(double value) {
    BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
    if (decimal.precision() == 2) {
      // Java prints a second digit even if one suffices, as in 4.9E-324.
      BigDecimal shorter = new BigDecimal(value).round(new MathContext(1));
      return shorter.doubleValue() == value ? shorter : decimal;
    }
    return decimal;
  }

  static String formatJsonDouble(double value) {
    BigDecimal magnitude = convertDouble(Math.abs(value));
    String sign = Double.doubleToRawLongBits(value) < 0 ? "-" : "";
    int pointIndex = magnitude.precision() - magnitude.scale();
    if (pointIndex > -MAX_PLAIN_DIGITS
        && (pointIndex <= MAX_PLAIN_DIGITS || magnitude.scale() > 0)) {
      return sign + magnitude.toPlainString() + (magnitude.scale() > 0 ? "" : ".0");
    }
    int exponent = pointIndex - 1;
    return sign + magnitude.scaleByPowerOfTen(-exponent).toPlainString() + "e" + exponent;
  }

  private static int getDigitsSize(int digitCount) {
    return digitCount / GROUP_DIGITS * Integer.BYTES
        + BYTES_BY_DIGIT_COUNT[digitCount % GROUP_DIGITS];
  }
}
