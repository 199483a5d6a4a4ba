package io.snaproll.merge.index;

import io.snaproll.common.StoredFormat;
import io.snaproll.lake.SnapshotKeys;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of a run file, with little-endian numbers:
 *
 * <ol>
 *   <li>The directory: a slot for each of {@code blockCount} equal ranges of ranks, and a last one
 *       that ends the last block; see {@link Slots}. One cache miss proves a key absent.
 *   <li>The blocks: the entries of a range in index order, then their checksum. An empty block has
 *       no bytes.
 *   <li>The {@link Footer} in its envelope, then the envelope's length in 4 bytes.
 * </ol>
 */
final class RunLayout {
  /** The version covers the encodings of keys and rows too. */
  static final StoredFormat FORMAT = new StoredFormat("key-index", 3);

  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** 2 directory bytes for each key: 0.2% of the probes for absent keys read a block. */
  private static final int ENTRIES_PER_BLOCK = 32;

  /** 1.6 bytes and 0.6%. Large runs are few, and their directories take nearly all the memory. */
  private static final int ENTRIES_PER_BLOCK_OF_LARGE_RUN = 40;

  private static final int MIN_LARGE_RUN_ENTRY_COUNT = 2_000_000;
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

  /**
   * {@code checksum} is derived from those of all blocks, and identifies the content. {@code
   * erasureCount} matters only in the first run, and is absent in release 1. {@code keyTags} are
   * those of its entries (see {@link IndexScan}), and are absent up to release 3.
   *
   * @param bulkSnapshotId in the first run, the snapshot up to which the index was built in bulk; 0
   *     if it was merged from the start. The two ways give texts other codes, so a run continues
   *     only a chain with the same value.
   */
  record Footer(
      Identity identity,
      int blockCount,
      long entryCount,
      long entryBytes,
      int checksum,
      Integer erasureCount,
      Long keyTags,
      Long bulkSnapshotId) {
    Footer {
      bulkSnapshotId = Objects.requireNonNullElse(bulkSnapshotId, 0L);
      keyTags = Objects.requireNonNullElse(keyTags, IndexScan.ALL_KEY_TAGS);
      erasureCount = Objects.requireNonNullElse(erasureCount, 0);
    }
  }

  private RunLayout() {}

  static int computeBlockCount(long entryCount, long entryBytes) {
    long countForLongEntries = Math.min(entryCount, entryBytes / MAX_MEAN_BLOCK_BYTES);
    int entriesPerBlock =
        entryCount < MIN_LARGE_RUN_ENTRY_COUNT ? ENTRIES_PER_BLOCK : ENTRIES_PER_BLOCK_OF_LARGE_RUN;
    return Math.clamp(
        Math.max(entryCount / entriesPerBlock, countForLongEntries), 1, Integer.MAX_VALUE - 1);
  }

  static int computeBlockIndex(long hash, int blockCount) {
    return (int) ((EntryCursor.getRank(hash) * blockCount) >>> Integer.SIZE);
  }

  static int computeBlockChecksum(long seed, int blockIndex, byte[] array, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) (checksum.getValue() ^ computeSalt(seed, blockIndex));
  }

  static long computeSalt(long seed, int blockIndex) {
    return seed + blockIndex * GOLDEN_RATIO;
  }
}
