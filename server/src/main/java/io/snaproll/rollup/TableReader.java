package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.segment.MissingExtentException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One table of a shard at one snapshot and within some time ranges, for a scan or a ranking. Its
 * series indexes mean nothing to another reader. A read of a table with a base may throw {@link
 * MissingExtentException}, but never waits for the store. One thread owns it.
 */
public abstract sealed class TableReader permits HeapReader, LayeredReader {
  /** The series that a scan reads between two checks of its limits. */
  public static final int SERIES_BATCH_SIZE = 1_024;

  /** The keys that a read may decode before it reserves them; see {@link #countKeyBytes}. */
  static final int MAX_BATCH_KEY_BYTES = 1 << 20;

  private static final DimensionValue[] NO_VALUES = {};

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  private boolean hasFailedRows;

  /**
   * Opens the table of each shard that {@code filter} applies to.
   *
   * @throws SnapshotUnavailableException if a shard cannot read {@code snapshotId}
   * @throws RequestException if the view has a view-wide error
   */
  public static TableReader[] openAll(List<Shard> shards, SeriesFilter filter, long snapshotId) {
    return openAll(shards.toArray(Shard[]::new), NO_VALUES, filter, snapshotId);
  }

  /** Also prefetches each of {@code values} in the index of its shard. */
  static TableReader[] openAll(
      Shard[] shards, DimensionValue[] values, SeriesFilter filter, long snapshotId) {
    long bits = prefetchTables(shards, values, filter);
    TableReader[] readers = new TableReader[shards.length];
    for (int i = 0; i < readers.length; i++) {
      readers[i] =
          shards[i].openReader(filter.view(), filter.totals(), filter.timeRanges(), snapshotId);
      readers[i].prefetchedBits = bits;
      ErrorCounts errors = ErrorCounts.read(shards[i], readers[i]);
      errors.checkView(shards[i], filter, snapshotId);
      readers[i].hasFailedRows = errors.failedRowCount() != 0;
    }
    return readers;
  }

  /** Returns whether a row overflowed in some cell, perhaps outside the time ranges. */
  public final boolean hasFailedRows() {
    return hasFailedRows;
  }

  /**
   * Every read calls this for all series that it covers, those that a ranking skips included.
   *
   * @throws RequestException VIEW_OVERFLOW if one of their cells has a row that overflowed
   */
  public final void checkCells(int[] series) {
    if (hasFailedRows) {
      ErrorCounts.checkCells(this, series);
    }
  }

  /** Returns the indexes of the matching series. A series may have no cell at this snapshot. */
  public abstract int[] selectSeries(SeriesFilter filter);

  /**
   * Passes the series of {@link #selectSeries(SeriesFilter)} in any order, without listing them
   * all. A batch may be empty, and can be scanned only until {@code action} returns.
   */
  public abstract void forEachSeriesBatch(SeriesFilter filter, Consumer<int[]> action);

  /**
   * Like {@link #forEachSeriesBatch} for the current rows of one shard value, in the order of their
   * time, with NULL as the latest. It ends when {@code action} returns false.
   */
  public abstract void forEachRowBatch(
      SeriesFilter filter, boolean descending, Predicate<int[]> action);

  /** Returns the matching series that have {@code shardValue} in the shard dimension. */
  public abstract int[] selectSeries(SeriesFilter filter, DimensionValue shardValue);

  /** Frees the state of the series selected so far, which must be selected again before a scan. */
  public void clearSelection() {}

  /** Counts the time buckets within the time ranges for which the table has a page. */
  public abstract long countTimeBuckets();

  /** Returns whether the table has no mapped files, whose reads may wait for the disk. */
  public final boolean isOnHeap() {
    return this instanceof HeapReader;
  }

  /** Returns an upper bound of the number of series. */
  public abstract int estimateSeriesCount();

  /** Estimates the cells of all series within the time ranges. */
  public abstract long estimateCellCount();

  /** Stores a dimension's value for each of {@code series}, {@code stride} elements apart. */
  public abstract void copyValues(
      int dimensionIndex, int[] series, DimensionValue[] target, int offset, int stride);

  /**
   * Passes consecutive parts of {@code series}, each with one series or with at most {@link
   * #MAX_BATCH_KEY_BYTES} of keys.
   */
  public final void splitByKeyBytes(int[] series, Consumer<int[]> action) {
    int start = 0;
    long batchBytes = 0;
    for (int position = 0; position < series.length; position++) {
      long keyBytes = countKeyBytes(series[position]);
      if (position > start && batchBytes + keyBytes > MAX_BATCH_KEY_BYTES) {
        action.accept(Arrays.copyOfRange(series, start, position));
        start = position;
        batchBytes = 0;
      }
      batchBytes += keyBytes;
    }
    action.accept(start == 0 ? series : Arrays.copyOfRange(series, start, series.length));
  }

  /** Returns about the length of a series' key, or 0 if it is on the heap among short keys only. */
  abstract long countKeyBytes(int seriesIndex);

  /** Returns whether a scan by time passes each cell in one term, and only cells that exist. */
  public abstract boolean hasOneTermPerCell();

  /** Runs {@link CellScanner#scan} on {@code series}, which are distinct. */
  public void scan(int[] series, boolean byTime, CellConsumer consumer) {
    long[] buffer = new long[CellScanner.computeBufferLength(layout().accumulatorCount(), byTime)];
    CellScanner.scan(
        new SeriesSelection[] {new SeriesSelection(this, series)}, byTime, buffer, consumer);
  }

  abstract TableLayout layout();

  /** Returns whether the table has a page for {@link ErrorCounts}, whatever the time ranges. */
  abstract boolean hasReservedPages();

  /** Returns the reader of the part of the table that is on the heap. */
  abstract HeapReader getHeapReader();

  /**
   * Returns the series that have {@code value} in the filter's indexed dimension, or all if it has
   * none. It may omit those that do not match. Returns null instead of examining more than {@code
   * maxCount}.
   */
  abstract int @Nullable [] trySelectSeries(
      SeriesFilter filter, @Nullable DimensionValue value, int maxCount);

  /** Returns those of a result of {@link #trySelectSeries} that match; it may reuse the array. */
  abstract int[] retainMatches(int[] series, SeriesFilter filter);

  abstract int[] listSeries();

  /** Returns the key of a series as a {@link SeriesDictionary} takes it. */
  abstract byte[] encodeKey(int seriesIndex);

  /**
   * The objects of a shard are rarely in the CPU caches, so short loops over the shards, whose
   * cache misses overlap, load them first.
   */
  private static long prefetchTables(Shard[] shards, DimensionValue[] values, SeriesFilter filter) {
    Table[] tables = new Table[shards.length];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = shards[i].getTable(filter.view(), filter.totals());
    }
    long bits = 0;
    for (Table table : tables) {
      bits |= table.dictionary().catalog().seriesCount();
      bits |= table.cells().pages().children().length | table.excess().pages().children().length;
    }
    for (int i = 0; i < values.length; i++) {
      bits |= tables[i].dictionary().catalog().prefetchList(filter.indexedDimension(), values[i]);
    }
    TimeRanges timeRanges = filter.timeRanges();
    long lastTime = timeRanges.size() == 0 ? 0 : timeRanges.getLastTime(timeRanges.size() - 1);
    for (Table table : tables) {
      bits |= table.cells().pages().prefetchPages(lastTime);
    }
    return bits;
  }
}
