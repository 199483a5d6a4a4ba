package io.snaproll.schema;

import java.math.BigDecimal;
import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/** The text form of integers and decimals; see {@link ValueText}. */
final class NumberText {
  private static final int MAX_TEXT_LENGTH = 100;
  private static final int MAX_LONG_DIGITS = 19;

  private NumberText() {}

  static long parse(ColumnType type, char[] text, int start, int end) {
    long value = parseUnscaled(type, text, start, end);
    if (!type.canHold(value)) {
      throw createRangeError(type);
    }
    return value;
  }

  /** Handles plain numbers that certainly fit, and leaves all others to {@link #parseGeneral}. */
  private static long parseUnscaled(ColumnType type, char[] text, int start, int end) {
    boolean negative = start < end && text[start] == '-';
    long value = 0;
    int digitCount = 0;
    int pointIndex = -1;
    for (int i = negative ? start + 1 : start; i < end; i++) {
      char character = text[i];
      if (character >= '0' && character <= '9') {
        value = value * 10 + (character - '0');
        digitCount++;
      } else if (character == '.' && pointIndex < 0) {
        pointIndex = i;
      } else {
        return parseGeneral(type, text, start, end);
      }
    }
    int missingScale = type.scale() - (pointIndex < 0 ? 0 : end - pointIndex - 1);
    if (digitCount == 0 || missingScale < 0 || digitCount + missingScale >= MAX_LONG_DIGITS) {
      return parseGeneral(type, text, start, end);
    }
    return (negative ? -value : value) * Math.powExact(10L, missingScale);
  }

  private static long parseGeneral(ColumnType type, char[] text, int start, int end) {
    if (end - start > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException("a number has at most " + MAX_TEXT_LENGTH + " characters");
    }
    try {
      for (int i = start; i < end; i++) {
        if (text[i] > 'z') {
          throw new NumberFormatException("BigDecimal accepts digits that are not ASCII");
        }
      }
      BigDecimal number = new BigDecimal(text, start, end - start).stripTrailingZeros();
      if (number.scale() > type.scale()) {
        throw new IllegalArgumentException(
            type.scale() == 0
                ? type + " cannot hold a fraction"
                : type + " holds at most " + type.scale() + " fraction digits");
      }
      if ((long) number.precision() - number.scale() > MAX_LONG_DIGITS) {
        throw createRangeError(type);
      }
      return number.scaleByPowerOfTen(type.scale()).longValueExact();
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("expected a number of type " + type, e);
    } catch (ArithmeticException e) {
      throw createRangeError(type);
    }
  }

  private static IllegalArgumentException createRangeError(ColumnType type) {
    return new IllegalArgumentException("out of range for " + type);
  }

  static int format(long unscaled, int scale, byte[] target, int offset) {
    int end = NumberOutput.outputLong(unscaled, target, offset);
    if (scale == 0) {
      return end;
    }
    int firstDigit = unscaled < 0 ? offset + 1 : offset;
    int zeroCount = scale + 1 - (end - firstDigit);
    if (zeroCount > 0) {
      System.arraycopy(target, firstDigit, target, firstDigit + zeroCount, end - firstDigit);
      Arrays.fill(target, firstDigit, firstDigit + zeroCount, (byte) '0');
      end += zeroCount;
    }
    System.arraycopy(target, end - scale, target, end - scale + 1, scale);
    target[end - scale] = '.';
    return end + 1;
  }
}
