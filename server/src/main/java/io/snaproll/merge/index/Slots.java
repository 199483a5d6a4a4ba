package io.snaproll.merge.index;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * The slots of a run's directory. A slot is one cache line: a Bloom filter of seven words, in each
 * of which a key sets one bit, then its block's file offset in 40 bits below a 24-bit check. Each
 * method takes the position of a slot in a segment.
 */
final class Slots {
  static final int SLOT_BYTES = 64;
  static final long MAX_OFFSET = (1L << 40) - 1;

  private static final int FILTER_WORD_COUNT = 7;
  private static final int BIT_INDEX_BITS = 6;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  private Slots() {}

  static void addKey(MemorySegment slots, long position, long hash) {
    long bitIndexes = multiplyAndFold(hash, GOLDEN_RATIO);
    for (int i = 0; i < FILTER_WORD_COUNT; i++) {
      long bit = 1L << (bitIndexes >>> (i * BIT_INDEX_BITS));
      slots.set(WORD, position + (long) i * Long.BYTES, getWord(slots, position, i) | bit);
    }
  }

  static boolean mayContain(MemorySegment slots, long position, long hash) {
    long bitIndexes = multiplyAndFold(hash, GOLDEN_RATIO);
    long bits = 1;
    for (int i = 0; i < FILTER_WORD_COUNT; i++) {
      bits &= getWord(slots, position, i) >>> (bitIndexes >>> (i * BIT_INDEX_BITS));
    }
    return bits != 0;
  }

  /** Completes a slot whose filter has all its keys. */
  static void seal(MemorySegment slots, long position, long salt, long blockOffset) {
    slots.set(
        WORD,
        position + FILTER_WORD_COUNT * Long.BYTES,
        computeLastWord(slots, position, salt, blockOffset));
  }

  static boolean isValid(MemorySegment slots, long position, long salt) {
    return getWord(slots, position, FILTER_WORD_COUNT)
        == computeLastWord(slots, position, salt, getBlockOffset(slots, position));
  }

  static long getBlockOffset(MemorySegment slots, long position) {
    return getWord(slots, position, FILTER_WORD_COUNT) & MAX_OFFSET;
  }

  private static long computeLastWord(
      MemorySegment slots, long position, long salt, long blockOffset) {
    long check = multiplyAndFold(salt ^ blockOffset, GOLDEN_RATIO);
    for (int i = 0; i < FILTER_WORD_COUNT; i++) {
      check = multiplyAndFold(check ^ getWord(slots, position, i), GOLDEN_RATIO);
    }
    return (check & ~MAX_OFFSET) | blockOffset;
  }

  private static long getWord(MemorySegment slots, long position, int wordIndex) {
    return slots.get(WORD, position + (long) wordIndex * Long.BYTES);
  }

  private static long multiplyAndFold(long first, long second) {
    return (first * second) ^ Math.multiplyHigh(first, second);
  }
}
