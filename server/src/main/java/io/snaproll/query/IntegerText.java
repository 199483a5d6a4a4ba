package io.snaproll.query;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import tools.jackson.core.io.NumberOutput;

/**
 * Formats integers eight digits at a time, in the bytes of one {@code long}. It hardly branches on
 * the number of digits, which the processor cannot predict for sums. Stateless.
 */
final class IntegerText {
  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long WORD_LIMIT = 100_000_000;
  private static final long ASCII_ZEROS = 0x3030303030303030L;

  private static final long LAST_DIGIT_BIT = 1L << 56;

  private static final int QUAD_LIMIT = 10_000;

  /** The four digits of each index; even from the L2 cache they are quicker than arithmetic. */
  private static final int[] QUADS =
      IntStream.range(0, QUAD_LIMIT).map(IntegerText::splitQuad).toArray();

  private IntegerText() {}

  /** Writes {@code value} and returns its end; 20 bytes from {@code offset} may be overwritten. */
  static int format(long value, byte[] target, int offset) {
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

  /** Returns the eight digits of {@code value}, the first in the lowest byte. */
  private static long splitDigits(long value) {
    int high = (int) value / QUAD_LIMIT;
    return QUADS[high] | ((long) QUADS[(int) value - high * QUAD_LIMIT] << Integer.SIZE);
  }

  private static int splitQuad(int value) {
    return (value / 1_000) | (value / 100 % 10) << 8 | (value / 10 % 10) << 16 | (value % 10) << 24;
  }
}
