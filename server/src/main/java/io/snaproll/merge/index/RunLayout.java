package io.snaproll.merge.index;

import io.snaproll.common.StoredFormat;
import io.snaproll.lake.SnapshotKeys;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of a run file, with little-endian numbers:
 *
 * <ol>
 *   <li>The directory: a slot for each of {@code blockCount} equal ranges of ranks, and a last one
 *       that ends the last block. A slot is a Bloom filter of three words, then the block's file
 *       offset in 40 bits below a 24-bit check of the slot. So one cache miss proves a key absent.
 *   <li>The blocks: the entries of a range in index order, then their checksum. An empty block has
 *       no bytes.
 *   <li>The {@link Footer} in its envelope, then the envelope's length in 4 bytes.
 * </ol>
 */
final class RunLayout {
  /** The version covers the encodings of keys and rows too. */
  static final StoredFormat FORMAT = new StoredFormat("key-index", 2);

  static final int SLOT_BYTES = 4 * Long.BYTES;
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private static final int OFFSET_BITS = 40;
  static final long MAX_OFFSET = (1L << OFFSET_BITS) - 1;

  /** With 16 filter bits for each key, 0.2% of the probes for absent keys read a block. */
  private static final int ENTRIES_PER_BLOCK = 12;

  private static final int MAX_MEAN_BLOCK_BYTES = 4096;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** A run has each key that changed after the base snapshot, with its value at the last one. */
  record Range(long baseSnapshotId, long lastSnapshotId) {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{16})-(\\d{16})\\.run");

    static @Nullable Range parseFileName(String name) {
      Matcher matcher = FILE_NAME.matcher(name);
      return matcher.matches()
          ? new Range(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
          : null;
    }

    String formatFileName() {
      return SnapshotKeys.format(baseSnapshotId)
          + "-"
          + SnapshotKeys.format(lastSnapshotId)
          + ".run";
    }

    /** Returns whether this run takes an index at {@code snapshotId} to a later snapshot. */
    boolean continues(long snapshotId) {
      return baseSnapshotId <= snapshotId && snapshotId < lastSnapshotId;
    }
  }

  record Identity(String lakeId, int bucketId, Range range) {
    /** Enters each check, so that a slot or a block fails in another file or position. */
    long computeSeed() {
      long seed = (lakeId.hashCode() * GOLDEN_RATIO + bucketId) * GOLDEN_RATIO;
      return ((seed + range.baseSnapshotId()) * GOLDEN_RATIO + range.lastSnapshotId())
          * GOLDEN_RATIO;
    }
  }

  /** {@code checksum} is derived from those of all blocks, and identifies the content. */
  record Footer(
      Identity identity, int blockCount, long entryCount, long entryBytes, int checksum) {}

  private RunLayout() {}

  static int computeBlockCount(long entryCount, long entryBytes) {
    long countForLongEntries = Math.min(entryCount, entryBytes / MAX_MEAN_BLOCK_BYTES);
    return Math.clamp(
        Math.max(entryCount / ENTRIES_PER_BLOCK, countForLongEntries), 1, Integer.MAX_VALUE - 1);
  }

  static int computeBlockIndex(long hash, int blockCount) {
    return (int) ((EntryCursor.getRank(hash) * blockCount) >>> Integer.SIZE);
  }

  /** Returns a key's bits in filter word 0, 1 or 2: one in each half. */
  static long computeFilterBits(long hash, int wordIndex) {
    long bits = (hash * GOLDEN_RATIO) >>> (Long.SIZE - 10 * (wordIndex + 1));
    return (1L << (bits & 31)) | (1L << ((bits >>> 5) | 32));
  }

  /** Returns the last word of a slot: {@code offset} and the check. */
  static long sealSlot(long seed, int blockIndex, long word0, long word1, long word2, long offset) {
    long check =
        multiplyAndFold(word0 ^ 0xA0761D6478BD642FL, word1 ^ 0xE7037ED1A0B428DBL)
            ^ multiplyAndFold(word2 ^ 0x8EBC6AF09C88C6E3L, offset ^ computeSalt(seed, blockIndex));
    return (check & ~MAX_OFFSET) | offset;
  }

  static int computeBlockChecksum(long seed, int blockIndex, byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) (checksum.getValue() ^ computeSalt(seed, blockIndex));
  }

  private static long computeSalt(long seed, int blockIndex) {
    return seed + blockIndex * GOLDEN_RATIO;
  }

  private static long multiplyAndFold(long first, long second) {
    return (first * second) ^ Math.multiplyHigh(first, second);
  }
}
