package io.snaproll.common;

import static java.nio.ByteOrder.BIG_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Converts between the 36 characters of a lowercase UUID and its 16 bytes. It handles 8 digits at a
 * time, one in each byte of a word.
 */
public final class UuidText {
  public static final int PACKED_BYTES = 16;
  private static final int TEXT_LENGTH = 36;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long LOW_NIBBLES = 0xF * LOW_BITS;
  private static final long EVEN_BYTES = 0x00FF00FF00FF00FFL;
  private static final long EVEN_SHORTS = 0x0000FFFF0000FFFFL;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, BIG_ENDIAN);

  private UuidText() {}

  /** Returns whether {@code text} is a UUID, and if so, leaves its bytes in {@code packed}. */
  public static boolean pack(byte[] text, byte[] packed) {
    return text.length == TEXT_LENGTH
        && text[8] == '-'
        && text[13] == '-'
        && text[18] == '-'
        && text[23] == '-'
        && tryPackDigits(text, 0, 4, packed, 0)
        && tryPackDigits(text, 9, 14, packed, 4)
        && tryPackDigits(text, 19, 24, packed, 8)
        && tryPackDigits(text, 28, 32, packed, 12);
  }

  public static byte[] unpack(byte[] array, int offset) {
    byte[] text = new byte[TEXT_LENGTH];
    text[8] = '-';
    text[13] = '-';
    text[18] = '-';
    text[23] = '-';
    unpackDigits(array, offset, text, 0, 4);
    unpackDigits(array, offset + 4, text, 9, 14);
    unpackDigits(array, offset + 8, text, 19, 24);
    unpackDigits(array, offset + 12, text, 28, 32);
    return text;
  }

  /**
   * Packs the 4 characters at each of two offsets, which are digits if they format to themselves.
   */
  private static boolean tryPackDigits(
      byte[] text, int highOffset, int lowOffset, byte[] packed, int packedOffset) {
    long digits =
        (long) (int) INT.get(text, highOffset) << Integer.SIZE
            | Integer.toUnsignedLong((int) INT.get(text, lowOffset));
    long nibbles = ((digits & LOW_NIBBLES) + 9 * ((digits >>> 6) & LOW_BITS)) & LOW_NIBBLES;
    long bytes = (nibbles | nibbles >>> 4) & EVEN_BYTES;
    long shorts = (bytes | bytes >>> Byte.SIZE) & EVEN_SHORTS;
    INT.set(packed, packedOffset, (int) (shorts | shorts >>> Short.SIZE));
    return formatDigits(nibbles) == digits;
  }

  private static void unpackDigits(
      byte[] packed, int packedOffset, byte[] text, int highOffset, int lowOffset) {
    long value = Integer.toUnsignedLong((int) INT.get(packed, packedOffset));
    long shorts = (value | value << Short.SIZE) & EVEN_SHORTS;
    long bytes = (shorts | shorts << Byte.SIZE) & EVEN_BYTES;
    long digits = formatDigits((bytes | bytes << 4) & LOW_NIBBLES);
    INT.set(text, highOffset, (int) (digits >>> Integer.SIZE));
    INT.set(text, lowOffset, (int) digits);
  }

  private static long formatDigits(long nibbles) {
    long letterFlags = ((nibbles + 6 * LOW_BITS) >>> 4) & LOW_BITS;
    return nibbles + '0' * LOW_BITS + ('a' - '0' - 10) * letterFlags;
  }
}
