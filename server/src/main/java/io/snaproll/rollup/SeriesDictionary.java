package io.snaproll.rollup;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Gives each series key of a table a dense index. It only grows; a compaction replaces it. The
 * writer thread owns it, and readers use its {@link SeriesCatalog}.
 */
final class SeriesDictionary {
  private static final Hasher64 KEY_HASHER = Hashing.komihash5_0();
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  private final TableLayout layout;

  /** Each of the first units has its own partition, and all later ones share the last. */
  private final Object2IntOpenHashMap<DimensionValue> partitionsByUnit;

  /** {@link HashBuckets} of offsets in {@code entries}. */
  private long[] buckets = HashBuckets.create();

  /** For each series, its index and its key. No key is a prefix of another. */
  private byte[] entries = ByteArrays.EMPTY_ARRAY;

  private int entriesLength;
  private volatile SeriesCatalog catalog;

  SeriesDictionary(TableLayout layout) {
    this(layout, new Object2IntOpenHashMap<>());
  }

  private SeriesDictionary(
      TableLayout layout, Object2IntOpenHashMap<DimensionValue> partitionsByUnit) {
    this.layout = layout;
    this.partitionsByUnit = partitionsByUnit;
    catalog = new SeriesCatalog(layout);
  }

  /** Returns an empty dictionary that assigns the same partitions. */
  SeriesDictionary createSuccessor() {
    return new SeriesDictionary(layout, partitionsByUnit);
  }

  /** Returns a catalog with at least the series of all published snapshots, in any thread. */
  SeriesCatalog catalog() {
    return catalog;
  }

  int intern(byte[] key) {
    return intern(key, 0, key.length);
  }

  /** Returns the index of the series, which is added if it is new. */
  int intern(byte[] bytes, int offset, int length) {
    int hash = KEY_HASHER.hashBytesToInt(bytes, offset, length);
    int bucket = HashBuckets.getHomeBucket(buckets, hash);
    for (; buckets[bucket] != 0; bucket = HashBuckets.getNextBucket(buckets, bucket)) {
      int keyOffset = HashBuckets.getValue(buckets[bucket]) + Integer.BYTES;
      if (HashBuckets.getHash(buckets[bucket]) == hash
          && length <= entriesLength - keyOffset
          && Arrays.equals(
              entries, keyOffset, keyOffset + length, bytes, offset, offset + length)) {
        return (int) INTS.get(entries, keyOffset - Integer.BYTES);
      }
    }
    buckets[bucket] = HashBuckets.createElement(hash, entriesLength);
    return addSeries(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  long estimateSizeBytes() {
    return (long) buckets.length * Long.BYTES + entries.length + catalog.estimateSizeBytes();
  }

  private int addSeries(byte[] key) {
    int seriesIndex = catalog.seriesCount();
    int offset = entriesLength;
    entriesLength = Math.addExact(offset, Integer.BYTES + key.length);
    entries = ByteArrays.grow(entries, entriesLength);
    INTS.set(entries, offset, seriesIndex);
    System.arraycopy(key, 0, entries, offset + Integer.BYTES, key.length);
    if (HashBuckets.isFull(buckets, seriesIndex + 1)) {
      buckets = HashBuckets.grow(buckets);
    }
    DimensionValue[] values = new DimensionValue[layout.view().dimensions().size()];
    ByteReader reader = new ByteReader(key);
    for (int dimension : layout.seriesDimensions()) {
      values[dimension] = DimensionValue.read(reader);
    }
    int unitDimension = layout.findUnitDimension();
    catalog =
        catalog.addSeries(values, unitDimension < 0 ? 0 : findPartition(values[unitDimension]));
    return seriesIndex;
  }

  private int findPartition(DimensionValue unit) {
    if (partitionsByUnit.size() < SeriesCatalog.MAX_PARTITION) {
      partitionsByUnit.putIfAbsent(unit, partitionsByUnit.size());
    }
    return partitionsByUnit.getOrDefault(unit, SeriesCatalog.MAX_PARTITION);
  }
}
