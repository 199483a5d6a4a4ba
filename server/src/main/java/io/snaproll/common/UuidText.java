package io.snaproll.common;

import java.util.Arrays;

/** Converts between the 36 characters of a lowercase UUID and its 16 bytes. */
public final class UuidText {
  public static final int PACKED_BYTES = 16;

  private static final int TEXT_LENGTH = 36;
  private static final int[] DIGIT_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };
  private static final byte[] HEX_VALUES = createHexValues();

  private UuidText() {}

  /** Returns whether {@code text} is a UUID, and if so, leaves its bytes in {@code packed}. */
  public static boolean pack(byte[] text, byte[] packed) {
    if (text.length != TEXT_LENGTH
        || text[8] != '-'
        || text[13] != '-'
        || text[18] != '-'
        || text[23] != '-') {
      return false;
    }
    int signs = 0;
    for (int i = 0; i < PACKED_BYTES; i++) {
      int offset = DIGIT_OFFSETS[i];
      int value = (HEX_VALUES[text[offset] & 0xFF] << 4) | HEX_VALUES[text[offset + 1] & 0xFF];
      packed[i] = (byte) value;
      signs |= value;
    }
    return signs >= 0;
  }

  public static byte[] unpack(byte[] array, int offset) {
    byte[] text = new byte[TEXT_LENGTH];
    Arrays.fill(text, (byte) '-');
    for (int i = 0; i < PACKED_BYTES; i++) {
      text[DIGIT_OFFSETS[i]] = (byte) Character.forDigit((array[offset + i] >> 4) & 0xF, 16);
      text[DIGIT_OFFSETS[i] + 1] = (byte) Character.forDigit(array[offset + i] & 0xF, 16);
    }
    return text;
  }

  private static byte[] createHexValues() {
    byte[] values = new byte[256];
    Arrays.fill(values, (byte) -1);
    for (byte digit = 0; digit < 16; digit++) {
      values[Character.forDigit(digit, 16)] = digit;
    }
    return values;
  }
}
