package io.snaproll.merge;

import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.RankRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Returns the current entries of a range of ranks in order of rank and key, so the order does not
 * depend on when a replica flushed or compacted. It buffers one window of ranks at a time, and
 * narrows a window whose entries exceed a fixed size. One thread at a time uses it.
 */
final class OrderedScan {
  private static final long MAX_WINDOW_BYTES = 1L << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;
  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::getRank).thenComparing(Entry::key, Arrays::compareUnsigned);

  record Entry(long keyHash, byte[] key, byte[] value) {
    private long getRank() {
      return RankRange.getRank(keyHash);
    }

    private long estimateSizeBytes() {
      return (long) ENTRY_OVERHEAD_BYTES + key.length + value.length;
    }
  }

  private final BucketEntries entries;
  private final long endRank;
  private final NavigableSet<Entry> window = new TreeSet<>(ORDER);
  private long windowEndRank;
  private long windowBytes;
  private long nextWindowWidth;

  OrderedScan(BucketEntries entries, RankRange range) {
    this.entries = entries;
    endRank = range.end();
    windowEndRank = range.start();
    nextWindowWidth = range.end() - range.start();
  }

  /** Returns null after the last entry. */
  @Nullable Entry readNextEntry() throws IOException {
    while (window.isEmpty() && windowEndRank < endRank) {
      long startRank = windowEndRank;
      windowEndRank = Math.min(endRank, startRank + nextWindowWidth);
      windowBytes = 0;
      entries.scan(new RankRange(startRank, windowEndRank), this::addEntry);
      nextWindowWidth = (windowEndRank - startRank) * (windowBytes < MAX_WINDOW_BYTES / 2 ? 2 : 1);
    }
    return window.pollFirst();
  }

  /** The newest value of a key comes first. */
  private void addEntry(byte[] key, byte[] value) {
    Entry entry = new Entry(KeyBatch.computeHash(key, 0, key.length), key, value);
    if (entry.getRank() < windowEndRank && window.add(entry)) {
      windowBytes += entry.estimateSizeBytes();
    }
    while (windowBytes > MAX_WINDOW_BYTES
        && window.getLast().getRank() > window.getFirst().getRank()) {
      windowEndRank = window.getLast().getRank();
      while (window.getLast().getRank() == windowEndRank) {
        windowBytes -= window.removeLast().estimateSizeBytes();
      }
    }
  }
}
