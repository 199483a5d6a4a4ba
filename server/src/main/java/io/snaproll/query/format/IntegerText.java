package io.snaproll.query.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import tools.jackson.core.io.NumberOutput;

/**
 * Formats integers eight digits at a time, in the bytes of one {@code long}. It hardly branches on
 * the number of digits, which the processor cannot predict for sums. Stateless.
 */
public final class IntegerText {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long WORD_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private static final long LAST_DIGIT_BIT = 1L << 56;

  private IntegerText() {}

  /** Writes {@code value} and returns its end; 20 bytes from {@code offset} may be overwritten. */
  public static int format(long value, byte[] target, int offset) {
    return value >= 0 && value < WORD_LIMIT
        ? formatLeadingWord(value, target, offset)
        : formatLongValue(value, target, offset);
  }

  private static int formatLongValue(long value, byte[] target, int offset) {
    if (value < 0 || value >= WORD_LIMIT * WORD_LIMIT) {
      return NumberOutput.outputLong(value, target, offset);
    }
    int end = formatLeadingWord(value / WORD_LIMIT, target, offset);
    WORDS.set(target, end, splitDigits(value % WORD_LIMIT) | ASCII_ZEROS);
    return end + Long.BYTES;
  }

  private static int formatLeadingWord(long value, byte[] target, int offset) {
    long digits = splitDigits(value);
    int zeroCount = Long.numberOfTrailingZeros(digits | LAST_DIGIT_BIT) >>> 3;
    WORDS.set(target, offset, (digits | ASCII_ZEROS) >>> (zeroCount * Byte.SIZE));
    return offset + Long.BYTES - zeroCount;
  }

  /**
   * Returns the eight digits of {@code value}, the first in the lowest byte. Each step halves all
   * lanes at once; multiplications and shifts divide by 10,000, by 100 and by 10.
   */
  private static long splitDigits(long value) {
    long high = (value * 109_951_163) >>> 40;
    long quads = high | ((value - high * 10_000) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007F0000007FL;
    long pairs = hundreds | ((quads - hundreds * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000F000F000F000FL;
    return tens | ((pairs - tens * 10) << 8);
  }
}
