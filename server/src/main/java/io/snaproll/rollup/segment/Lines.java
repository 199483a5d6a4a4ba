package io.snaproll.rollup.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;

/**
 * The body of a segment is stored in <em>lines</em> of 7 little-endian words and their checksum. A
 * line is a cache line, so every read can check what it returns without another memory access.
 * Offsets within a segment count the words alone.
 *
 * <p>The checksum is a sum of one bijection of each word, so it detects every change within a word.
 * Its seed ties the line to its segment and position, and is not 0, so a hole fails too.
 */
final class Lines {
  static final int WORD_COUNT = 7;
  static final int CONTENT_BYTES = WORD_COUNT * Long.BYTES;
  static final int STORED_BYTES = CONTENT_BYTES + Long.BYTES;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Lines() {}

  static long hashKey(String key) {
    return Hashing.xxh3_64().hashBytesToLong(key.getBytes(UTF_8));
  }

  static long computeSeed(long keyHash, long lineIndex) {
    return (keyHash + 2 * lineIndex * GOLDEN_RATIO) | 1;
  }

  /** Returns what the word at {@code index} of a line adds to the checksum. */
  static long mixWord(long word, int index) {
    return (word ^ (word >>> Integer.SIZE)) * (Long.rotateLeft(GOLDEN_RATIO, 9 * index) | 1);
  }
}
