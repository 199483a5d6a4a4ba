package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.SegmentTable.ABSENT;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that start with a prefix in the layers of a table. A lookup reads a hash bucket,
 * then offsets, then keys; all layers take each of these steps together, after a common prefetch.
 */
public final class KeySearch {
  /** A larger bucket is searched instead of read. */
  private static final int MAX_BUCKET_SIZE = 48;

  /** The keys at the start of a large bucket, where a seller's series with NULLs is. */
  private static final int FIRST_KEY_COUNT = 2;

  private static final int MAX_LAYER_KEY_BYTES = 64 * 1024;
  private static final long[] NO_ENTRIES = {0};
  private static final byte[] NO_KEYS = {};

  private final SegmentTable table;
  private final byte[] prefix;

  /** The series whose keys are read, and whether their bucket has later ones. */
  private int firstSeries;

  private int keyCount;
  private boolean isTruncated;
  private long[] entries = NO_ENTRIES;
  private byte[] keys = NO_KEYS;

  /** The keys with the prefix that have not been passed are from this one up to the end. */
  private int position;

  private int endPosition;

  private KeySearch(SegmentTable table, byte[] prefix) {
    this.table = table;
    this.prefix = prefix;
  }

  /**
   * Passes each key, ascending, with each layer's index of it or {@link SegmentTable#ABSENT}.
   * Returns false instead if a layer has more than {@code maxCount} such keys, or long ones.
   */
  public static boolean tryVisitKeys(
      List<SegmentTable> layers,
      byte[] prefix,
      int maxCount,
      LinePrefetcher prefetcher,
      BiConsumer<byte[], int[]> visitor) {
    KeySearch[] searches = new KeySearch[layers.size()];
    for (int layer = 0; layer < searches.length; layer++) {
      SegmentTable table = layers.get(layer);
      searches[layer] = new KeySearch(table, prefix);
      long offset = table.getBucketOffset(prefix);
      prefetcher.addRange(table.file(), offset, offset + 2 * Integer.BYTES);
    }
    prefetcher.loadLines();
    for (KeySearch search : searches) {
      search.readBucket(prefetcher);
    }
    prefetcher.loadLines();
    for (KeySearch search : searches) {
      if (!search.tryReadEntries(prefetcher)) {
        return false;
      }
    }
    prefetcher.loadLines();
    for (KeySearch search : searches) {
      if (!search.tryReadKeys(maxCount, prefetcher)) {
        return false;
      }
    }
    for (byte[] key; (key = findLowestKey(searches)) != null; ) {
      int[] layerIndexes = new int[searches.length];
      for (int layer = 0; layer < searches.length; layer++) {
        KeySearch search = searches[layer];
        boolean hasKey =
            search.position < search.endPosition && search.compareKey(search.position, key) == 0;
        layerIndexes[layer] = hasKey ? search.firstSeries + search.position++ : ABSENT;
      }
      visitor.accept(key, layerIndexes);
    }
    return true;
  }

  private static byte @Nullable [] findLowestKey(KeySearch[] searches) {
    byte[] lowest = null;
    for (KeySearch search : searches) {
      if (search.position < search.endPosition
          && (lowest == null || search.compareKey(search.position, lowest) < 0)) {
        int start = search.getKeyStart(search.position);
        lowest = Arrays.copyOfRange(search.keys, start, search.getKeyStart(search.position + 1));
      }
    }
    return lowest;
  }

  private void readBucket(LinePrefetcher prefetcher) {
    long offset = table.getBucketOffset(prefix);
    firstSeries = table.file().getInt(offset);
    int bucketSize = table.file().getInt(offset + Integer.BYTES) - firstSeries;
    isTruncated = bucketSize > MAX_BUCKET_SIZE;
    keyCount = isTruncated ? FIRST_KEY_COUNT : bucketSize;
    if (keyCount > 0) {
      prefetcher.addRange(
          table.file(),
          table.getKeyEntryOffset(firstSeries),
          table.getKeyEntryOffset(firstSeries + keyCount + 1));
    }
  }

  private boolean tryReadEntries(LinePrefetcher prefetcher) {
    if (keyCount > 0) {
      entries = new long[keyCount + 1];
      table.file().copyWords(table.getKeyEntryOffset(firstSeries), entries, entries.length);
      prefetcher.addRange(table.file(), entries[0] >>> 1, entries[keyCount] >>> 1);
    }
    return (entries[keyCount] >>> 1) - (entries[0] >>> 1) <= MAX_LAYER_KEY_BYTES;
  }

  private boolean tryReadKeys(int maxCount, LinePrefetcher prefetcher) {
    keys = keyCount == 0 ? NO_KEYS : table.file().getBytes(entries[0] >>> 1, getKeyStart(keyCount));
    position = 0;
    while (position < keyCount && compareKey(position, prefix) < 0) {
      position++;
    }
    endPosition = position;
    while (endPosition < keyCount && compareKey(endPosition, prefix) == 0) {
      endPosition++;
    }
    if (!isTruncated || endPosition < keyCount) {
      return endPosition - position <= maxCount;
    }
    isTruncated = false;
    firstSeries =
        position < keyCount ? firstSeries + position : table.findPrefixBound(prefix, false);
    keyCount = table.findPrefixBound(prefix, true) - firstSeries;
    return keyCount <= maxCount && tryReadEntries(prefetcher) && tryReadKeys(maxCount, prefetcher);
  }

  /** Compares the start of a key with {@code other}, which may be a whole key. */
  private int compareKey(int keyPosition, byte[] other) {
    int start = getKeyStart(keyPosition);
    int end = Math.min(getKeyStart(keyPosition + 1), start + other.length);
    return Arrays.compareUnsigned(keys, start, end, other, 0, other.length);
  }

  private int getKeyStart(int keyPosition) {
    return (int) ((entries[keyPosition] >>> 1) - (entries[0] >>> 1));
  }
}
