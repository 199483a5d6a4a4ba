package io.snaproll.rollup;

import static io.snaproll.rollup.DimensionColumn.NO_SERIES;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The dimension values of a table's series, for any thread. The writer appends series, which have
 * no cell at any published snapshot yet, and replaces a full catalog by a copy.
 *
 * <p>A <em>partition</em> is the series of one unit. {@link SeriesBounds} keeps partitions apart,
 * because a ranking compares the sums of one unit.
 */
final class SeriesCatalog {
  static final int MAX_PARTITION = 255;

  /** All shards share the instances of the units, which therefore stay in the CPU caches. */
  private static final Interner<DimensionValue> UNITS = Interners.newWeakInterner();

  private final TableLayout layout;

  /** By dimension index; the columns of dimensions that do not identify a series are empty. */
  private final DimensionColumn[] columns;

  private final byte[] partitions;
  private volatile int seriesCount;
  private volatile int partitionCount;

  /** The range of {@link SeriesFilter#computeHashPrefix} over the shard dimension's values. */
  private volatile int minHashPrefix = Integer.MAX_VALUE;

  private volatile int maxHashPrefix = Integer.MIN_VALUE;

  SeriesCatalog(TableLayout layout) {
    this.layout = layout;
    columns = new DimensionColumn[layout.view().dimensions().size()];
    Arrays.setAll(columns, _ -> new DimensionColumn());
    partitions = new byte[0];
  }

  private SeriesCatalog(SeriesCatalog source, int capacity) {
    layout = source.layout;
    columns = source.columns.clone();
    for (int dimension : layout.seriesDimensions()) {
      columns[dimension] = columns[dimension].copy(capacity);
    }
    partitions = Arrays.copyOf(source.partitions, capacity);
    seriesCount = source.seriesCount;
    partitionCount = source.partitionCount;
    minHashPrefix = source.minHashPrefix;
    maxHashPrefix = source.maxHashPrefix;
  }

  int seriesCount() {
    return seriesCount;
  }

  int partitionCount() {
    return partitionCount;
  }

  DimensionValue getValue(int dimension, int seriesIndex) {
    return columns[dimension].getValue(seriesIndex);
  }

  int getPartition(int seriesIndex) {
    return Byte.toUnsignedInt(partitions[seriesIndex]);
  }

  /** Returns the partition of a unit, or -1 if no series has it. */
  int findPartition(DimensionValue unit) {
    int seriesIndex = columns[layout.findUnitDimension()].findNewestSeries(unit);
    return seriesIndex == NO_SERIES ? -1 : getPartition(seriesIndex);
  }

  int[] listSeries() {
    int[] series = new int[seriesCount];
    Arrays.setAll(series, i -> i);
    return series;
  }

  int[] selectSeries(SeriesFilter filter) {
    int dimension = filter.indexedDimension();
    int[] series = dimension < 0 ? listSeries() : readLists(filter);
    return retainMatches(series, filter.filters(), dimension);
  }

  /** Returns those of {@code series} that match; it may reuse the array. */
  int[] retainMatches(int[] series, @Nullable DimensionFilter[] filters, int skippedDimension) {
    int count = series.length;
    for (int dimension : layout.seriesDimensions()) {
      DimensionFilter filter = filters[dimension];
      if (filter != null && dimension != skippedDimension) {
        int matchCount = 0;
        for (int i = 0; i < count; i++) {
          if (filter.matches(getValue(dimension, series[i]))) {
            series[matchCount++] = series[i];
          }
        }
        count = matchCount;
      }
    }
    return IntArrays.trim(series, count);
  }

  /** Returns the key of a series in a table whose series have only {@code dimensions}. */
  byte[] encodeKey(int seriesIndex, int[] dimensions) {
    ByteWriter writer = new ByteWriter();
    for (int dimension : dimensions) {
      getValue(dimension, seriesIndex).write(writer);
    }
    return writer.toByteArray();
  }

  /** Returns this catalog, or its replacement if it was full. Writer only. */
  SeriesCatalog addSeries(DimensionValue[] values, int partition) {
    int seriesIndex = seriesCount;
    boolean full = seriesIndex == partitions.length;
    for (DimensionColumn column : columns) {
      full |= column.isFull();
    }
    if (full) {
      return new SeriesCatalog(this, seriesIndex + seriesIndex / 4 + 4)
          .addSeries(values, partition);
    }
    partitions[seriesIndex] = (byte) partition;
    partitionCount = Math.max(partitionCount, partition + 1);
    for (int dimension : layout.seriesDimensions()) {
      DimensionValue value = values[dimension];
      columns[dimension].addSeries(
          seriesIndex, dimension == layout.findUnitDimension() ? UNITS.intern(value) : value);
      if (dimension == layout.view().shardDimensionIndex()) {
        minHashPrefix = Math.min(minHashPrefix, SeriesFilter.computeHashPrefix(value));
        maxHashPrefix = Math.max(maxHashPrefix, SeriesFilter.computeHashPrefix(value));
      }
    }
    seriesCount = seriesIndex + 1;
    return this;
  }

  long estimateSizeBytes() {
    return partitions.length
        + Arrays.stream(columns).mapToLong(DimensionColumn::estimateSizeBytes).sum();
  }

  /** A shard has one range of hashes, which spares it the lookups of other shards' values. */
  private int[] readLists(SeriesFilter filter) {
    DimensionColumn column = columns[filter.indexedDimension()];
    boolean isShardDimension = filter.indexedDimension() == layout.view().shardDimensionIndex();
    int from = isShardDimension ? filter.countValuesBelow(minHashPrefix) : 0;
    int to = isShardDimension ? filter.countValuesBelow(maxHashPrefix + 1L) : filter.valueCount();
    int[] series = new int[4];
    int count = 0;
    for (int rank = from; rank < to; rank++) {
      for (int seriesIndex = column.findNewestSeries(filter.getValue(rank));
          seriesIndex != NO_SERIES;
          seriesIndex = column.getPreviousSeries(seriesIndex)) {
        if (count == series.length) {
          series = Arrays.copyOf(series, 4 * count);
        }
        series[count++] = seriesIndex;
      }
    }
    // A series that is being added may be in one column only.
    int publishedCount = seriesCount;
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      series[keptCount] = series[i];
      keptCount += series[i] < publishedCount ? 1 : 0;
    }
    return IntArrays.trim(series, keptCount);
  }
}
