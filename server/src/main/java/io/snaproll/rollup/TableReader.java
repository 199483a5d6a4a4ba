package io.snaproll.rollup;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One table of a shard at one snapshot and within some time ranges, for a {@link CellScanner} or a
 * ranking. One thread owns it.
 */
public final class TableReader {
  /** Beyond this many snapshots, the stamps of the blocks are ambiguous. */
  private static final long MAX_STAMPED_AGE = 1L << 30;

  private static final DimensionValue[] NO_VALUES = {};

  private final Shard shard;
  private final Table table;
  private final SeriesCatalog catalog;
  private final long snapshotId;
  private final long initialNewestId;
  private final UndoLog initialUndoLog;
  private final UndoLog initialExcessUndoLog;
  private final List<Slice> slices;
  private final List<Slice> excessSlices;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  TableReader(
      Shard shard, Table table, long snapshotId, long newestSnapshotId, TimeRanges timeRanges) {
    this.shard = shard;
    this.table = table;
    this.snapshotId = snapshotId;
    catalog = table.dictionary().catalog();
    initialNewestId = newestSnapshotId;
    initialUndoLog = table.cells().undoLog();
    initialExcessUndoLog = table.excess().undoLog();
    shard.checkReadable(snapshotId);
    long bucketWidth = table.layout().bucketWidth();
    slices = PageSlices.findSlices(table.cells().pages(), timeRanges, bucketWidth);
    PageTree excessPages = table.excess().pages();
    excessSlices =
        excessPages.isEmpty()
            ? List.of()
            : PageSlices.findSlices(excessPages, timeRanges, bucketWidth);
  }

  /**
   * Opens the table of each shard that {@code filter} applies to.
   *
   * @throws SnapshotUnavailableException if a shard cannot read {@code snapshotId}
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
    }
    return readers;
  }

  /** Returns the indexes of the matching series. A series may have no cell at this snapshot. */
  public int[] selectSeries(SeriesFilter filter) {
    return catalog.selectSeries(filter);
  }

  /** Returns the matching series that have {@code shardValue} in the shard dimension. */
  public int[] selectSeries(SeriesFilter filter, DimensionValue shardValue) {
    int dimension = filter.view().shardDimensionIndex();
    int[] series =
        Objects.requireNonNull(catalog.findSeries(dimension, shardValue, Integer.MAX_VALUE));
    return catalog.retainMatches(series, filter.filters(), dimension);
  }

  /** Counts the time buckets within the time ranges for which the table has a page. */
  public long countTimeBuckets() {
    long count = 0;
    for (Slice slice : slices) {
      count += slice.toSlot() - slice.fromSlot();
    }
    return count;
  }

  /** Estimates the cells of all series within the time ranges. */
  public long estimateCellCount() {
    long count = 0;
    for (Slice slice : slices) {
      count += (long) slice.page().cellCount() * (slice.toSlot() - slice.fromSlot());
    }
    return count / Blocks.SLOT_COUNT;
  }

  /** Stores a dimension's value for each of {@code series}, {@code stride} elements apart. */
  public void copyValues(
      int dimensionIndex, int[] series, DimensionValue[] target, int offset, int stride) {
    for (int position = 0; position < series.length; position++) {
      target[offset + position * stride] = catalog.getValue(dimensionIndex, series[position]);
    }
  }

  /** Returns whether a scan passes each cell in a single term, and only cells that exist. */
  public boolean hasOneTermPerCell() {
    return excessSlices.isEmpty();
  }

  /** Runs {@link CellScanner#scan} on {@code series}, which are distinct. */
  public void scan(int[] series, boolean byTime, CellConsumer consumer) {
    long[] buffer =
        new long[CellScanner.computeBufferLength(table.layout().accumulatorCount(), byTime)];
    CellScanner.scan(
        new SeriesSelection[] {new SeriesSelection(this, series)}, byTime, buffer, consumer);
  }

  Table table() {
    return table;
  }

  SeriesCatalog catalog() {
    return catalog;
  }

  long snapshotId() {
    return snapshotId;
  }

  List<Slice> slices() {
    return slices;
  }

  List<Slice> getSlices(boolean excess) {
    return excess ? excessSlices : slices;
  }

  int[] listSeries() {
    return catalog.listSeries();
  }

  byte[] encodeKey(int seriesIndex) {
    return catalog.encodeKey(seriesIndex, table.layout().seriesDimensions());
  }

  boolean hasAmbiguousStamps() {
    return initialNewestId - snapshotId > MAX_STAMPED_AGE;
  }

  /** Returns whether what was just read from a block may be newer than the snapshot. */
  boolean isModified(Page page, int entry) {
    return page.isModifiedAfter(entry, snapshotId) || hasAmbiguousStamps();
  }

  /** Like {@link #isModified}, for the snapshot that was the newest when this was opened. */
  boolean isModifiedSinceOpening(Page page, int entry) {
    return page.isModifiedAfter(entry, initialNewestId) || hasAmbiguousStamps();
  }

  /** Passes undo records from the snapshot up to at least the opening; see {@link UndoLog}. */
  void scanInitialUndoLog(UndoRuns.Selection selection, UndoRuns.RecordConsumer consumer) {
    initialUndoLog.scanRecords(snapshotId, selection, consumer);
  }

  /**
   * Returns the series that have changed since the snapshot. Returns null if it cannot tell, or if
   * there were more than {@code maxChangeCount} changes.
   */
  @Nullable BitSet findModifiedSeries(int maxChangeCount) {
    UndoLog undoLog = table.cells().undoLog();
    return shard.canRead(snapshotId) ? undoLog.findSeries(snapshotId, maxChangeCount) : null;
  }

  /** Takes {@code blocks}, which are complete, back to the snapshot. */
  void undoChanges(ModifiedBlocks blocks, boolean excess) {
    UndoLog undoLog = (excess ? table.excess() : table.cells()).undoLog();
    if (shard.canRead(snapshotId)) {
      blocks.undoChanges(undoLog, snapshotId);
    } else {
      shard.checkReadable(initialNewestId);
      blocks.undoChanges(excess ? initialExcessUndoLog : initialUndoLog, snapshotId);
      blocks.undoChanges(undoLog, initialNewestId);
    }
  }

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
