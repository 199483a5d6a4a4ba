package io.snaproll.rollup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import io.snaproll.runtime.ArrayFootprint;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each series key of a table a dense index. It only grows; a compaction replaces it. The
 * writer thread owns it, and readers use its {@link SeriesCatalog}.
 */
final class SeriesDictionary {
  /**
   * A longer key is a <em>long key</em>. Only the catalog has its values, because {@code entries}
   * grows by a copy that no account includes.
   */
  static final int MAX_INLINE_KEY_BYTES = 256;

  private static final Hasher64 KEY_HASHER = Hashing.komihash5_0();
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final TableLayout layout;

  /** {@link HashBuckets} of offsets in {@code entries}. */
  private long[] buckets = HashBuckets.create();

  /**
   * For each series, its index and its key, or only the complement of its index if the key is long.
   * No key is a prefix of another.
   */
  private byte[] entries = ByteArrays.EMPTY_ARRAY;

  private int entriesLength;
  private volatile long longKeyBytes;
  private byte[] partitions = ByteArrays.EMPTY_ARRAY;
  private volatile SeriesCatalog catalog;

  SeriesDictionary(TableLayout layout) {
    this.layout = layout;
    catalog = new SeriesCatalog(layout);
  }

  static int hashKey(byte[] bytes, int offset, int length) {
    return KEY_HASHER.hashBytesToInt(bytes, offset, length);
  }

  /** Returns a catalog with at least the series of all published snapshots, in any thread. */
  SeriesCatalog catalog() {
    return catalog;
  }

  /** Returns the partition of a series, as {@link UnitPartitions} numbers it. */
  int getPartition(int seriesIndex) {
    return Byte.toUnsignedInt(partitions[seriesIndex]);
  }

  /** Loads the cache lines of a key's bucket and of its probable entry, without a branch. */
  long prefetchKey(int hash) {
    int offset = HashBuckets.getValue(buckets[HashBuckets.getHomeBucket(buckets, hash)]);
    return entries.length == 0 ? 0 : entries[Math.max(0, offset)];
  }

  int intern(byte[] key) {
    return intern(key, 0, key.length, hashKey(key, 0, key.length));
  }

  /** Returns the index of the series, which is added if it is new; see {@link #hashKey}. */
  int intern(byte[] bytes, int offset, int length, int hash) {
    return intern(bytes, offset, length, hash, null);
  }

  /** Interns a series of another table of the view, whose values it shares instead of copying. */
  int intern(SeriesCatalog source, int sourceIndex) {
    byte[] key = source.encodeKey(sourceIndex, layout.seriesDimensions());
    return intern(
        key,
        0,
        key.length,
        hashKey(key, 0, key.length),
        dimension -> source.getValue(dimension, sourceIndex));
  }

  private int intern(
      byte[] bytes,
      int offset,
      int length,
      int hash,
      @Nullable IntFunction<DimensionValue> sharedValues) {
    int bucket = HashBuckets.getHomeBucket(buckets, hash);
    for (; buckets[bucket] != 0; bucket = HashBuckets.getNextBucket(buckets, bucket)) {
      if (HashBuckets.getHash(buckets[bucket]) == hash) {
        int seriesIndex = matchEntry(HashBuckets.getValue(buckets[bucket]), bytes, offset, length);
        if (seriesIndex >= 0) {
          return seriesIndex;
        }
      }
    }
    buckets[bucket] = HashBuckets.createElement(hash, entriesLength);
    return addSeries(Arrays.copyOfRange(bytes, offset, offset + length), sharedValues);
  }

  /** Returns the series of the entry at {@code entryOffset} if it has the given key, or else -1. */
  private int matchEntry(int entryOffset, byte[] bytes, int offset, int length) {
    int header = (int) INTS.get(entries, entryOffset);
    if (header < 0) {
      byte[] key = catalog.encodeKey(~header, layout.seriesDimensions());
      return Arrays.equals(key, 0, key.length, bytes, offset, offset + length) ? ~header : -1;
    }
    int keyOffset = entryOffset + Integer.BYTES;
    return length <= Math.min(MAX_INLINE_KEY_BYTES, entriesLength - keyOffset)
            && Arrays.equals(entries, keyOffset, keyOffset + length, bytes, offset, offset + length)
        ? header
        : -1;
  }

  /** Returns the total length of the keys. */
  long countKeyBytes() {
    return entriesLength + longKeyBytes;
  }

  /** Any thread may call it. */
  boolean hasLongKeys() {
    return longKeyBytes > 0;
  }

  long estimateSizeBytes() {
    return ArrayFootprint.estimateBytes(buckets.length, Long.BYTES)
        + ArrayFootprint.estimateBytes(entries.length, 1)
        + ArrayFootprint.estimateBytes(partitions.length, 1)
        + catalog.estimateSizeBytes();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the writer thread updates longKeyBytes.
  private int addSeries(byte[] key, @Nullable IntFunction<DimensionValue> sharedValues) {
    int seriesIndex = catalog.seriesCount();
    int offset = entriesLength;
    boolean isLong = key.length > MAX_INLINE_KEY_BYTES;
    entriesLength = Math.addExact(offset, Integer.BYTES + (isLong ? 0 : key.length));
    entries = ByteArrays.grow(entries, entriesLength);
    if (isLong) {
      INTS.set(entries, offset, ~seriesIndex);
      longKeyBytes += key.length;
    } else {
      INTS.set(entries, offset, seriesIndex);
      System.arraycopy(key, 0, entries, offset + Integer.BYTES, key.length);
    }
    if (HashBuckets.isFull(buckets, seriesIndex + 1)) {
      buckets = HashBuckets.grow(buckets);
    }
    DimensionValue[] values = new DimensionValue[layout.view().storedDimensions().size()];
    ByteReader reader = new ByteReader(key);
    for (int dimension : layout.seriesDimensions()) {
      values[dimension] =
          sharedValues == null ? DimensionValue.read(reader) : sharedValues.apply(dimension);
    }
    partitions = ByteArrays.grow(partitions, seriesIndex + 1);
    int unitDimension = layout.findUnitDimension();
    if (unitDimension >= 0) {
      UnitPartitions.Unit unit = layout.units().internUnit(values[unitDimension]);
      values[unitDimension] = unit.value();
      partitions[seriesIndex] = (byte) unit.partition();
    }
    catalog = catalog.addSeries(values);
    return seriesIndex;
  }
}
