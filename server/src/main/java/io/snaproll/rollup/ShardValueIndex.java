package io.snaproll.rollup;

import static io.snaproll.rollup.segment.RankedTerms.MAX_BLOCK_COUNT_WITHOUT_LEADERS;
import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * For each shard value with many series, those that have an entry in one {@link Page}, and their
 * own {@link SeriesBounds}. A ranking within the value therefore depends neither on its series in
 * other pages nor on the shard's other values. A value is missing as long as the page has only its
 * first {@link #MAX_UNINDEXED_COUNT} series. Any thread may read it while the writer modifies it.
 */
final class ShardValueIndex {
  private static final int MAX_UNINDEXED_COUNT = MAX_BLOCK_COUNT_WITHOUT_LEADERS;
  private static final int OBJECT_BYTES = 40;
  private static final int VALUE_BYTES = 160;

  /** The series of one value, in the order of their entries' creation. */
  static final class ValueSeries {
    private volatile int[] series = IntArrays.EMPTY_ARRAY;
    private volatile int count;

    /** Null until there are more than {@code MAX_UNINDEXED_COUNT} series. */
    private volatile @Nullable SeriesBounds bounds;

    /** The first snapshot for which {@code bounds} hold. */
    private volatile long boundedSnapshotId = Long.MAX_VALUE;

    @Nullable SeriesBounds findBounds(long snapshotId) {
      return snapshotId >= boundedSnapshotId ? bounds : null;
    }

    int countSeries(long snapshotId) {
      return snapshotId >= boundedSnapshotId ? count : Math.min(count, MAX_UNINDEXED_COUNT);
    }

    /** The result may have series that are newer than the snapshot. */
    int[] listSeries(long snapshotId) {
      int length = countSeries(snapshotId);
      return Arrays.copyOf(series, length);
    }

    private long estimateSizeBytes() {
      SeriesBounds current = bounds;
      return VALUE_BYTES
          + (long) series.length * Integer.BYTES
          + (current == null ? 0 : current.estimateSizeBytes());
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    private void addSeries(int seriesIndex) {
      series = IntArrays.grow(series, count + 1);
      series[count] = seriesIndex;
      count++;
    }
  }

  /** Null while it would be empty. */
  private volatile @Nullable Map<DimensionValue, ValueSeries> seriesByValue;

  /** The series whose value has bounds, which spares the others' changes a lookup. Writer only. */
  private @Nullable BitSet boundedSeries;

  /** The sum of the values' sizes, which the evictor reads too often to visit them. */
  private volatile long valueBytes;

  /** Returns null if the page has at most the series of {@link #listUnindexedSeries}. */
  @Nullable ValueSeries findSeries(DimensionValue shardValue) {
    Map<DimensionValue, ValueSeries> map = seriesByValue;
    return map == null ? null : map.get(shardValue);
  }

  static int[] listUnindexedSeries(
      TableLayout layout, SeriesCatalog catalog, DimensionValue shardValue) {
    return catalog.findFirstSeries(
        layout.view().shardDimensionIndex(), shardValue, MAX_UNINDEXED_COUNT);
  }

  /** Must be called for each new entry of {@code page}, once it has its block. Writer only. */
  void addEntry(Table table, Page page, int seriesIndex, long snapshotId) {
    if (!table.layout().ranksWithinShardValues()) {
      return;
    }
    SeriesCatalog catalog = table.dictionary().catalog();
    DimensionValue shardValue = getShardValue(table, seriesIndex);
    ValueSeries value = findSeries(shardValue);
    if (value == null) {
      if (!catalog.hasPredecessors(seriesIndex, MAX_UNINDEXED_COUNT)) {
        return;
      }
      value = new ValueSeries();
      for (int index : listUnindexedSeries(table.layout(), catalog, shardValue)) {
        if (page.findEntry(index) != Page.ABSENT) {
          value.addSeries(index);
        }
      }
      putSeries(shardValue, value);
    }
    long oldSizeBytes = value.estimateSizeBytes();
    value.addSeries(seriesIndex);
    SeriesBounds bounds = value.bounds;
    if (bounds != null) {
      addBounds(bounds, table, page, seriesIndex);
    } else if (value.count > MAX_UNINDEXED_COUNT) {
      bounds = new SeriesBounds(table.layout().accumulatorCount());
      for (int index : Arrays.copyOf(value.series, value.count)) {
        addBounds(bounds, table, page, index);
      }
      value.bounds = bounds;
      value.boundedSnapshotId = snapshotId;
    }
    addValueBytes(value.estimateSizeBytes() - oldSizeBytes);
  }

  /** Must be called when {@link SeriesBounds#recordChange} returns true. Writer only. */
  void raiseBounds(Table table, Page page, int seriesIndex) {
    if (boundedSeries != null && boundedSeries.get(seriesIndex)) {
      ValueSeries value = requireNonNull(findSeries(getShardValue(table, seriesIndex)));
      SeriesBounds bounds = requireNonNull(value.bounds);
      long oldSizeBytes = bounds.estimateSizeBytes();
      bounds.raiseBounds(table.dictionary().getPartition(seriesIndex), seriesIndex, page);
      addValueBytes(bounds.estimateSizeBytes() - oldSizeBytes);
    }
  }

  /**
   * Returns a copy without the series that are mapped to {@link Page#ABSENT}. {@code mapping} keeps
   * the order of the others. Writer only.
   */
  ShardValueIndex renumberSeries(IntUnaryOperator mapping) {
    ShardValueIndex result = new ShardValueIndex();
    getSeriesByValue()
        .forEach(
            (shardValue, value) -> {
              ValueSeries copy = new ValueSeries();
              Arrays.stream(value.series, 0, value.count)
                  .map(mapping)
                  .filter(index -> index != Page.ABSENT)
                  .forEach(copy::addSeries);
              SeriesBounds bounds = value.bounds;
              copy.bounds = bounds == null ? null : bounds.renumberSeries(mapping);
              copy.boundedSnapshotId = value.boundedSnapshotId;
              for (int i = 0; i < copy.count && bounds != null; i++) {
                result.markBounded(copy.series[i]);
              }
              if (copy.count > 0) {
                result.putSeries(shardValue, copy);
              }
            });
    return result;
  }

  long estimateSizeBytes() {
    return OBJECT_BYTES + valueBytes;
  }

  private void addBounds(SeriesBounds bounds, Table table, Page page, int seriesIndex) {
    bounds.raiseBounds(table.dictionary().getPartition(seriesIndex), seriesIndex, page);
    markBounded(seriesIndex);
  }

  private void markBounded(int seriesIndex) {
    boundedSeries = boundedSeries == null ? new BitSet(0) : boundedSeries;
    long oldBitCount = boundedSeries.size();
    boundedSeries.set(seriesIndex);
    addValueBytes((boundedSeries.size() - oldBitCount) / Byte.SIZE);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void addValueBytes(long byteCount) {
    if (byteCount != 0) {
      valueBytes += byteCount;
    }
  }

  private Map<DimensionValue, ValueSeries> getSeriesByValue() {
    Map<DimensionValue, ValueSeries> map = seriesByValue;
    return map == null ? Map.of() : map;
  }

  private void putSeries(DimensionValue shardValue, ValueSeries value) {
    Map<DimensionValue, ValueSeries> map = seriesByValue;
    if (map == null) {
      map = new ConcurrentHashMap<>(2);
      seriesByValue = map;
    }
    map.put(shardValue, value);
    addValueBytes(value.estimateSizeBytes());
  }

  private static DimensionValue getShardValue(Table table, int seriesIndex) {
    return table
        .dictionary()
        .catalog()
        .getValue(table.layout().view().shardDimensionIndex(), seriesIndex);
  }
}
