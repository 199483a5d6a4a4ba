package io.snaproll.rollup.segment;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * One table of a {@link Segment}. Its series are sorted by key, and a bucket for the leading bits
 * of the key's hash narrows the search. Only the entries of a few pages are on the heap.
 * Thread-safe; any read may throw {@link MissingExtentException}.
 */
public final class SegmentTable {
  public static final int ABSENT = -1;

  private static final int MAX_CACHED_PAGE_COUNT = 64;

  private final Segment segment;
  private final SegmentFile file;
  private final SegmentFooter.TableEntry entry;
  private final int bucketCount;

  /** For each series and the end, twice the key's offset, plus 1 if the series has no block. */
  private final long keyOffsetsOffset;

  /** For each bucket and the end, the index of its first series. */
  private final long bucketsOffset;

  private final long pageEntriesOffset;

  /** The entries of the last pages of the cells, in reverse order; empty until one is read. */
  private volatile long[][] cachedPageEntries = {};

  SegmentTable(Segment segment, SegmentFile file, SegmentFooter.TableEntry entry) {
    this.segment = segment;
    this.file = file;
    this.entry = entry;
    bucketCount = computeBucketCount(entry.seriesCount());
    keyOffsetsOffset = entry.keysOffset() + entry.keysBytes();
    bucketsOffset = keyOffsetsOffset + (entry.seriesCount() + 1L) * Long.BYTES;
    pageEntriesOffset = bucketsOffset + (bucketCount + 1L) * Integer.BYTES;
  }

  /** The count is odd, so that the buckets and their end fill whole words. */
  static int computeBucketCount(int seriesCount) {
    return (seriesCount / 2) | 1;
  }

  static int computeBucket(byte[] key, int bucketCount) {
    return (int) ((Integer.toUnsignedLong(Ints.fromByteArray(key)) * bucketCount) >>> Integer.SIZE);
  }

  public int seriesCount() {
    return entry.seriesCount();
  }

  public Segment segment() {
    return segment;
  }

  public long keysBytes() {
    return entry.keysBytes();
  }

  public long blockCount() {
    return entry.blockCount();
  }

  public long cellCount() {
    return entry.cellCount();
  }

  public int countPages(boolean excess) {
    return excess ? entry.excessPageCount() : entry.pageCount();
  }

  /** Returns whether the whole segment is known to be on the local disk. */
  public boolean isLocal() {
    return file.isComplete();
  }

  public ByteRange getPagesRange() {
    return new ByteRange(file, entry.pagesOffset(), entry.keysOffset());
  }

  public ByteRange getIndexRange() {
    long end = getPageEntryOffset(true, entry.excessPageCount());
    return new ByteRange(file, entry.keysOffset(), end);
  }

  public byte[] getKey(int seriesIndex) {
    return file.getBytes(getKeyOffset(seriesIndex), getKeyLength(seriesIndex));
  }

  public int getKeyLength(int seriesIndex) {
    return (int) (getKeyOffset(seriesIndex + 1) - getKeyOffset(seriesIndex));
  }

  /** Like {@link #getKey} for many series, whose cache misses overlap. */
  public byte[][] getKeys(int[] series, LinePrefetcher prefetcher) {
    for (int seriesIndex : series) {
      prefetchKeyEntry(seriesIndex, prefetcher);
    }
    prefetcher.loadLines();
    long[] entries = new long[2];
    long[] starts = new long[series.length];
    int[] lengths = new int[series.length];
    for (int i = 0; i < series.length; i++) {
      file.copyWords(getKeyEntryOffset(series[i]), entries, entries.length);
      starts[i] = entries[0] >>> 1;
      lengths[i] = (int) ((entries[1] >>> 1) - starts[i]);
      prefetcher.addRange(file, starts[i], starts[i] + lengths[i]);
    }
    prefetcher.loadLines();
    byte[][] keys = new byte[series.length][];
    Arrays.setAll(keys, i -> file.getBytes(starts[i], lengths[i]));
    return keys;
  }

  /**
   * Returns both results of {@link #findPrefixBound} for each layer, whose cache misses overlap. It
   * first tries the ends of the bucket, which mostly has the series of one shard value only.
   */
  public static int[][] findPrefixRanges(
      List<SegmentTable> layers, byte[] prefix, LinePrefetcher prefetcher) {
    for (SegmentTable layer : layers) {
      long offset = layer.getBucketOffset(prefix);
      prefetcher.addRange(layer.file, offset, offset + 2 * Integer.BYTES);
    }
    prefetcher.loadLines();
    int[][] ranges = new int[layers.size()][];
    Arrays.setAll(ranges, i -> layers.get(i).readBucket(prefix));
    visitEnds(layers, ranges, (layer, index) -> layer.prefetchKeyEntry(index, prefetcher));
    prefetcher.loadLines();
    visitEnds(layers, ranges, (layer, index) -> layer.prefetchKey(index, prefetcher));
    prefetcher.loadLines();
    for (int i = 0; i < ranges.length; i++) {
      SegmentTable layer = layers.get(i);
      int[] range = ranges[i];
      if (range[0] < range[1]) {
        range[0] =
            layer.compareKey(range[0], prefix) >= 0
                ? range[0]
                : layer.findPrefixBound(prefix, false);
        range[1] =
            layer.compareKey(range[1] - 1, prefix) <= 0
                ? range[1]
                : layer.findPrefixBound(prefix, true);
      }
    }
    return ranges;
  }

  private static void visitEnds(
      List<SegmentTable> layers, int[][] ranges, ObjIntConsumer<SegmentTable> visitor) {
    for (int i = 0; i < ranges.length; i++) {
      if (ranges[i][0] < ranges[i][1]) {
        visitor.accept(layers.get(i), ranges[i][0]);
        visitor.accept(layers.get(i), ranges[i][1] - 1);
      }
    }
  }

  private int[] readBucket(byte[] prefix) {
    long offset = getBucketOffset(prefix);
    return new int[] {file.getInt(offset), file.getInt(offset + Integer.BYTES)};
  }

  private void prefetchKeyEntry(int seriesIndex, LinePrefetcher prefetcher) {
    prefetcher.addRange(file, getKeyEntryOffset(seriesIndex), getKeyEntryOffset(seriesIndex + 2));
  }

  private void prefetchKey(int seriesIndex, LinePrefetcher prefetcher) {
    long offset = getKeyOffset(seriesIndex);
    prefetcher.addRange(file, offset, offset + 1);
  }

  /** Returns the index of the series with {@code key}, or {@link #ABSENT}. */
  public int findSeries(byte[] key) {
    int index = findPrefixBound(key, false);
    return index < seriesCount() && compareKey(index, key) == 0 ? index : ABSENT;
  }

  /** Returns the start or the end of the series whose keys start with {@code prefix}. */
  public int findPrefixBound(byte[] prefix, boolean end) {
    long offset = getBucketOffset(prefix);
    int low = file.getInt(offset);
    int high = file.getInt(offset + Integer.BYTES);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, prefix) < (end ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public long getStartTime(boolean excess, int pageIndex) {
    return getPageEntry(excess, pageIndex)[SegmentPage.START_TIME_FIELD];
  }

  /** Returns the index of the first page that starts at or after {@code startTime}. */
  public int findFirstPage(boolean excess, long startTime) {
    int low = 0;
    int high = countPages(excess);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getStartTime(excess, middle) < startTime) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Opens a page at a snapshot that the segment's history covers, or at any later one. */
  public SegmentPage openPage(boolean excess, int pageIndex, long snapshotId) {
    long age =
        entry.hasHistory() ? Math.max(0, segment.reference().lastSnapshotId() - snapshotId) : 0;
    return new SegmentPage(file, entry, getPageEntry(excess, pageIndex), age);
  }

  /** Returns the terms at a snapshot, as for {@link #openPage}. */
  public TableSource openSource(long snapshotId) {
    return new Source(snapshotId);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SegmentTable table
        && segment.equals(table.segment)
        && entry.tableId() == table.entry.tableId();
  }

  @Override
  public int hashCode() {
    return 31 * segment.hashCode() + entry.tableId();
  }

  SegmentFile file() {
    return file;
  }

  long getKeyEntryOffset(int seriesIndex) {
    return keyOffsetsOffset + (long) seriesIndex * Long.BYTES;
  }

  long getBucketOffset(byte[] prefix) {
    return bucketsOffset + (long) computeBucket(prefix, bucketCount) * Integer.BYTES;
  }

  private long[] getPageEntry(boolean excess, int pageIndex) {
    int lastIndex = entry.pageCount() - 1;
    if (excess || lastIndex - pageIndex >= MAX_CACHED_PAGE_COUNT) {
      return readPageEntry(excess, pageIndex);
    }
    long[][] entries = cachedPageEntries;
    if (entries.length == 0) {
      entries = new long[Math.min(entry.pageCount(), MAX_CACHED_PAGE_COUNT)][];
      Arrays.setAll(entries, i -> readPageEntry(false, lastIndex - i));
      cachedPageEntries = entries;
    }
    return entries[lastIndex - pageIndex];
  }

  private long[] readPageEntry(boolean excess, int pageIndex) {
    long[] words = new long[SegmentPage.computeEntryBytes(entry.width()) / Long.BYTES];
    file.copyWords(getPageEntryOffset(excess, pageIndex), words, words.length);
    return words;
  }

  private int compareKey(int seriesIndex, byte[] prefix) {
    long offset = getKeyOffset(seriesIndex);
    int length = (int) Math.min(prefix.length, getKeyOffset(seriesIndex + 1) - offset);
    return Arrays.compareUnsigned(file.getBytes(offset, length), prefix);
  }

  private long getKeyOffset(int seriesIndex) {
    return getKeyEntry(seriesIndex) >>> 1;
  }

  private long getKeyEntry(int seriesIndex) {
    return file.getLong(getKeyEntryOffset(seriesIndex));
  }

  private long getPageEntryOffset(boolean excess, int pageIndex) {
    long index = (excess ? (long) entry.pageCount() : 0) + pageIndex;
    return pageEntriesOffset + index * SegmentPage.computeEntryBytes(entry.width());
  }

  private final class Source implements TableSource {
    private final long snapshotId;

    Source(long snapshotId) {
      this.snapshotId = snapshotId;
    }

    @Override
    public int width() {
      return entry.width();
    }

    @Override
    public int seriesCount() {
      return entry.seriesCount();
    }

    @Override
    public byte[] getKey(int seriesIndex) {
      return SegmentTable.this.getKey(seriesIndex);
    }

    @Override
    public boolean mayHaveBlocks(int seriesIndex) {
      return (getKeyEntry(seriesIndex) & 1) == 0;
    }

    @Override
    public Cursor openCursor(boolean excess) {
      return new PageCursor(SegmentTable.this, excess, snapshotId);
    }
  }
}
