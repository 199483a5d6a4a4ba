package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ByteWriter;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The dimension values of a table's series, for any thread. The writer appends series, which have
 * no cell at any published snapshot yet, and replaces a catalog whose columns are full. A series
 * exists once {@link #seriesCount} includes it.
 */
final class SeriesCatalog {
  private final TableLayout layout;

  /** By dimension index; the columns of dimensions that do not identify a series are empty. */
  private final ValueColumn[] columns;

  private volatile int seriesCount;

  /** The range of {@link SeriesFilter#computeHashPrefix} over the shard dimension's values. */
  private volatile int minHashPrefix = Integer.MAX_VALUE;

  private volatile int maxHashPrefix = Integer.MIN_VALUE;

  SeriesCatalog(TableLayout layout) {
    this.layout = layout;
    columns = new ValueColumn[layout.view().storedDimensions().size()];
    View view = layout.view();
    Arrays.setAll(
        columns,
        i -> {
          boolean isText = view.storedDimensions().get(i).type().isVarchar();
          return SeriesFilter.hasIndex(view, i)
              ? new DimensionColumn(isText)
              : new RowColumn(isText);
        });
  }

  private SeriesCatalog(SeriesCatalog source, ValueColumn[] columns) {
    this.columns = columns;
    layout = source.layout;
    seriesCount = source.seriesCount;
    minHashPrefix = source.minHashPrefix;
    maxHashPrefix = source.maxHashPrefix;
  }

  int seriesCount() {
    return seriesCount;
  }

  DimensionValue getValue(int dimension, int seriesIndex) {
    return columns[dimension].getValue(seriesIndex);
  }

  private DimensionColumn getIndex(int dimension) {
    return (DimensionColumn) columns[dimension];
  }

  int[] listSeries() {
    int[] series = new int[seriesCount];
    Arrays.setAll(series, i -> i);
    return series;
  }

  /** Loads the cache lines that {@link #findSeries} reads. */
  long prefetchList(int dimension, DimensionValue value) {
    return getIndex(dimension).prefetchList((int) value.computeShardHash());
  }

  /**
   * Returns the series that have {@code value}, or null if there are more than {@code maxCount}.
   */
  int @Nullable [] findSeries(int dimension, DimensionValue value, int maxCount) {
    DimensionColumn column = getIndex(dimension);
    int list = column.findList(value);
    int count = list == DimensionColumn.NO_LIST ? 0 : column.countSeries(list, seriesCount);
    if (count > maxCount) {
      return null;
    }
    int[] series = new int[count];
    if (count > 0) {
      column.copySeries(list, count, series, 0);
    }
    return series;
  }

  /**
   * Returns the {@code maxCount} lowest indexes, or fewer, of the series that have {@code value}.
   */
  int[] findFirstSeries(int dimension, DimensionValue value, int maxCount) {
    DimensionColumn column = getIndex(dimension);
    int list = column.findList(value);
    if (list == DimensionColumn.NO_LIST) {
      return IntArrays.EMPTY_ARRAY;
    }
    int[] series = new int[Math.min(maxCount, column.countSeries(list, seriesCount))];
    column.copySeries(list, series.length, series, 0);
    return series;
  }

  /** Returns whether at least {@code count} series with its shard value precede a series. */
  boolean hasPredecessors(int seriesIndex, int count) {
    DimensionColumn column = getIndex(layout.view().shardDimensionIndex());
    int list = column.findList(column.getValue(seriesIndex));
    return column.countSeries(list, seriesCount) > count
        && column.getSeriesIndex(list, count) <= seriesIndex;
  }

  /**
   * Returns the series that has {@code values}, by dimension index, or {@link Page#ABSENT}. It
   * searches the shortest posting list of one of them.
   */
  int findSeriesByValues(DimensionValue[] values) {
    int[] dimensions = layout.seriesDimensions();
    DimensionColumn column = null;
    int list = DimensionColumn.NO_LIST;
    int count = seriesCount;
    for (int dimension : dimensions) {
      if (columns[dimension] instanceof DimensionColumn index) {
        int otherList = index.findList(values[dimension]);
        if (otherList == DimensionColumn.NO_LIST) {
          return Page.ABSENT;
        }
        int otherCount = index.countSeries(otherList, seriesCount);
        if (otherCount < count) {
          column = index;
          list = otherList;
          count = otherCount;
        }
      }
    }
    for (int position = 0; position < count; position++) {
      int seriesIndex = column == null ? position : column.getSeriesIndex(list, position);
      int matchCount = 0;
      while (matchCount < dimensions.length
          && values[dimensions[matchCount]].equals(getValue(dimensions[matchCount], seriesIndex))) {
        matchCount++;
      }
      if (matchCount == dimensions.length) {
        return seriesIndex;
      }
    }
    return Page.ABSENT;
  }

  /**
   * Like {@link #findSeries} for a filter that {@link SeriesFilter#fixesOtherDimensions}, which
   * stops at the match. The series whose previous time is NULL is nearly always a shard value's
   * first.
   */
  int @Nullable [] findOneSeries(SeriesFilter filter, DimensionValue value, int maxCount) {
    DimensionColumn column = getIndex(filter.indexedDimension());
    int list = column.findList(value);
    int count = list == DimensionColumn.NO_LIST ? 0 : column.countSeries(list, seriesCount);
    int[] series = new int[1];
    for (int position = 0; position < Math.min(count, maxCount); position++) {
      series[0] = column.getSeriesIndex(list, position);
      if (retainMatches(series, filter.filters(), filter.indexedDimension()).length > 0) {
        return series;
      }
    }
    return count > maxCount ? null : IntArrays.EMPTY_ARRAY;
  }

  int[] selectSeries(SeriesFilter filter) {
    int dimension = filter.indexedDimension();
    int[] series = dimension < 0 ? listSeries() : readLists(filter);
    return retainMatches(series, filter.filters(), dimension);
  }

  /** Counts the series that {@link #visitIndexedSeries} passes. */
  int countIndexedSeries(SeriesFilter filter) {
    if (filter.indexedDimension() < 0) {
      return seriesCount;
    }
    DimensionColumn column = getIndex(filter.indexedDimension());
    int count = 0;
    for (DimensionValue value : findIndexedValues(filter)) {
      int list = column.findList(value);
      count += list == DimensionColumn.NO_LIST ? 0 : column.countSeries(list, seriesCount);
    }
    return count;
  }

  /** Passes the series that match in the filter's indexed dimension, or all if it has none. */
  void visitIndexedSeries(SeriesFilter filter, IntConsumer visitor) {
    int initialSeriesCount = seriesCount;
    if (filter.indexedDimension() < 0) {
      for (int index = 0; index < initialSeriesCount; index++) {
        visitor.accept(index);
      }
      return;
    }
    DimensionColumn column = getIndex(filter.indexedDimension());
    for (DimensionValue value : findIndexedValues(filter)) {
      int list = column.findList(value);
      int count =
          list == DimensionColumn.NO_LIST ? 0 : column.countSeries(list, initialSeriesCount);
      for (int position = 0; position < count; position++) {
        visitor.accept(column.getSeriesIndex(list, position));
      }
    }
  }

  /** Returns those of {@code series} that match; it may reuse the array. */
  @SuppressWarnings("ReferenceEquality") // Equal texts of a column share one instance.
  int[] retainMatches(int[] series, @Nullable DimensionFilter[] filters, int skippedDimension) {
    int count = series.length;
    for (int dimension : layout.seriesDimensions()) {
      DimensionFilter filter = filters[dimension];
      if (filter != null && dimension != skippedDimension) {
        int matchCount = 0;
        DimensionValue lastMatch = null;
        for (int i = 0; i < count; i++) {
          DimensionValue value = getValue(dimension, series[i]);
          if (value == lastMatch || filter.matches(value)) {
            lastMatch = value;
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

  /** Returns this catalog, or its replacement if a column was full. Writer only. */
  @SuppressWarnings("ReferenceEquality") // A column that had room is modified in place.
  SeriesCatalog addSeries(DimensionValue[] values) {
    int seriesIndex = seriesCount;
    SeriesCatalog target = this;
    for (int dimension : layout.seriesDimensions()) {
      DimensionValue value = values[dimension];
      ValueColumn column = columns[dimension].ensureCapacity(seriesIndex, value);
      if (column != columns[dimension]) {
        ValueColumn[] newColumns = target.columns.clone();
        newColumns[dimension] = column;
        target = new SeriesCatalog(target, newColumns);
      }
      column.addSeries(seriesIndex, value);
      if (dimension == layout.view().shardDimensionIndex()) {
        target.minHashPrefix = Math.min(minHashPrefix, SeriesFilter.computeHashPrefix(value));
        target.maxHashPrefix = Math.max(maxHashPrefix, SeriesFilter.computeHashPrefix(value));
      }
    }
    target.seriesCount = seriesIndex + 1;
    return target;
  }

  long estimateSizeBytes() {
    return Arrays.stream(columns).mapToLong(ValueColumn::estimateSizeBytes).sum();
  }

  /**
   * Estimates the columns that {@code current}, a later catalog of the dictionary, has replaced.
   */
  @SuppressWarnings("ReferenceEquality") // A column that had room is modified in place.
  long estimateReplacedBytes(SeriesCatalog current) {
    long sizeBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      sizeBytes += columns[i] == current.columns[i] ? 0 : columns[i].estimateArrayBytes();
    }
    return sizeBytes;
  }

  /** A shard has one range of hashes, which spares it the lookups of other shards' values. */
  private DimensionValue[] findIndexedValues(SeriesFilter filter) {
    return filter.listsShardValues()
        ? filter.findValues(minHashPrefix, maxHashPrefix)
        : filter.values();
  }

  private int[] readLists(SeriesFilter filter) {
    DimensionColumn column = getIndex(filter.indexedDimension());
    DimensionValue[] values = findIndexedValues(filter);
    int[] series = IntArrays.EMPTY_ARRAY;
    int length = 0;
    for (DimensionValue value : values) {
      int list = column.findList(value);
      if (list != DimensionColumn.NO_LIST) {
        int count = column.countSeries(list, seriesCount);
        if (length + count > series.length) {
          series = Arrays.copyOf(series, 2 * length + count);
        }
        column.copySeries(list, count, series, length);
        length += count;
      }
    }
    return IntArrays.trim(series, length);
  }
}
