package io.snaproll.rollup;

import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the part of a {@link Table} that is on the heap, which is all of it unless it has a base.
 */
final class HeapReader extends TableReader {
  /** Beyond this many snapshots, the stamps of the blocks are ambiguous. */
  private static final long MAX_STAMPED_AGE = 1L << 30;

  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int BLOCKS_PER_RETENTION_CHECK = 1 << 14;

  private final Shard shard;
  private final Table table;
  private final SeriesCatalog catalog;
  private final long snapshotId;
  private final long initialNewestId;
  private final UndoLog initialUndoLog;
  private final UndoLog initialExcessUndoLog;
  private final List<Slice> slices;
  private final List<Slice> excessSlices;
  private long uncheckedBlockCount;

  /** Null unless a scan with limits owns the reader. */
  private @Nullable ScanMemory memory;

  HeapReader(
      Shard shard, Table table, long snapshotId, long newestSnapshotId, TimeRanges timeRanges) {
    this.shard = shard;
    this.table = table;
    this.snapshotId = snapshotId;
    catalog = table.dictionary().catalog();
    initialNewestId = newestSnapshotId;
    initialUndoLog = table.cells().undoLog();
    initialExcessUndoLog = table.excess().undoLog();
    checkReadable(initialUndoLog, snapshotId);
    checkReadable(initialExcessUndoLog, snapshotId);
    long bucketWidth = table.layout().bucketWidth();
    slices = PageSlices.findSlices(table.cells().pages(), timeRanges, bucketWidth);
    PageTree excessPages = table.excess().pages();
    excessSlices =
        excessPages.isEmpty()
            ? List.of()
            : PageSlices.findSlices(excessPages, timeRanges, bucketWidth);
  }

  @Override
  public int[] selectSeries(SeriesFilter filter) {
    return catalog.selectSeries(filter);
  }

  @Override
  public int[] selectSeries(SeriesFilter filter, DimensionValue shardValue) {
    int dimension = filter.view().shardDimensionIndex();
    int[] series =
        Objects.requireNonNull(catalog.findSeries(dimension, shardValue, Integer.MAX_VALUE));
    return catalog.retainMatches(series, filter.filters(), dimension);
  }

  @Override
  public void forEachSeriesBatch(SeriesFilter filter, Consumer<int[]> action) {
    SeriesBatcher batcher =
        new SeriesBatcher(
            batch -> {
              recordExaminedSeries(batch.length);
              action.accept(retainMatches(batch, filter));
            });
    catalog.visitIndexedSeries(filter, batcher::addSeries);
    batcher.flushBatch();
  }

  @Override
  public void forEachRowBatch(SeriesFilter filter, boolean descending, Predicate<int[]> action) {
    IntIterator rows = selectRowsByTime(filter, descending);
    for (boolean continues = true; continues && rows.hasNext(); ) {
      continues = action.test(IntIterators.unwrap(rows, SERIES_BATCH_SIZE));
    }
  }

  /**
   * Returns the series of {@link #forEachRowBatch}. A binary heap sorts only those that are read.
   */
  IntIterator selectRowsByTime(SeriesFilter filter, boolean descending) {
    reserveBuffer((long) catalog.countIndexedSeries(filter) * (4 * Integer.BYTES + Long.BYTES));
    int[] series = selectSeries(filter);
    recordExaminedSeries(series.length);
    long[] times = new long[series.length];
    Arrays.setAll(times, i -> descending ? ~getRowTime(series[i]) : getRowTime(series[i]));
    IntHeapPriorityQueue positions =
        new IntHeapPriorityQueue(
            IntStream.range(0, series.length).toArray(),
            (left, right) -> Long.compare(times[left], times[right]));
    return new IntIterator() {
      @Override
      public boolean hasNext() {
        return !positions.isEmpty();
      }

      @Override
      public int nextInt() {
        return series[positions.dequeueInt()];
      }
    };
  }

  long getRowTime(int seriesIndex) {
    return StoredKeys.toSortableTime(
        catalog.getValue(layout().findRowTimeDimension(), seriesIndex));
  }

  @Override
  public int estimateSeriesCount() {
    return catalog.seriesCount();
  }

  @Override
  public long estimateCellCount() {
    long count = 0;
    for (Slice slice : slices) {
      count += (long) slice.page().cellCount() * (slice.toSlot() - slice.fromSlot());
    }
    return count / Blocks.SLOT_COUNT;
  }

  @Override
  public long countTimeBuckets() {
    long count = 0;
    for (Slice slice : slices) {
      count += slice.toSlot() - slice.fromSlot();
    }
    return count;
  }

  @Override
  public void copyValues(
      int dimensionIndex, int[] series, DimensionValue[] target, int offset, int stride) {
    for (int position = 0; position < series.length; position++) {
      target[offset + position * stride] = catalog.getValue(dimensionIndex, series[position]);
    }
  }

  @Override
  long countKeyBytes(int seriesIndex) {
    long byteCount = 0;
    if (table.dictionary().hasLongKeys()) {
      for (int dimension : layout().seriesDimensions()) {
        byteCount += catalog.getValue(dimension, seriesIndex).countTextBytes();
      }
    }
    return byteCount;
  }

  @Override
  public boolean hasOneTermPerCell() {
    return excessSlices.isEmpty();
  }

  @Override
  boolean hasReservedPages() {
    return table.cells().pages().firstKey() < TimeRanges.MIN_TIME
        || table.excess().pages().firstKey() < TimeRanges.MIN_TIME;
  }

  @Override
  TableLayout layout() {
    return table.layout();
  }

  @Override
  int @Nullable [] trySelectSeries(
      SeriesFilter filter, @Nullable DimensionValue value, int maxCount) {
    if (value != null && filter.fixesOtherDimensions(layout())) {
      return catalog.findOneSeries(filter, value, maxCount);
    }
    return value != null
        ? catalog.findSeries(filter.indexedDimension(), value, maxCount)
        : catalog.seriesCount() <= maxCount ? catalog.listSeries() : null;
  }

  @Override
  int[] retainMatches(int[] series, SeriesFilter filter) {
    return catalog.retainMatches(series, filter.filters(), filter.indexedDimension());
  }

  @Override
  HeapReader getHeapReader() {
    return this;
  }

  void setMemory(ScanMemory memory) {
    this.memory = memory;
  }

  /**
   * Accounts for a buffer that is about to be allocated, until {@link ScanMemory#releaseBuffers}.
   */
  void reserveBuffer(long byteCount) {
    if (memory != null) {
      memory.reserveBuffer(byteCount);
    }
  }

  /** Every loop over the series of a table calls this, so that the scan notices an eviction. */
  void recordExaminedSeries(int seriesCount) {
    if (memory != null) {
      memory.recordExaminedSeries(seriesCount);
    }
  }

  /** Estimates the heap that this reader keeps reachable and the shard no longer accounts for. */
  long estimateRetainedBytes() {
    long sizeBytes =
        catalog.estimateReplacedBytes(table.dictionary().catalog())
            + estimateReplacedBytes(initialUndoLog, slices, table.cells())
            + estimateReplacedBytes(initialExcessUndoLog, excessSlices, table.excess());
    return shard.hasReplaced(table) ? sizeBytes + table.estimateSizeBytes() : sizeBytes;
  }

  @SuppressWarnings("ReferenceEquality") // A page that had room is modified in place.
  private static long estimateReplacedBytes(UndoLog undoLog, List<Slice> slices, Cells current) {
    long sizeBytes =
        undoLog == current.undoLog()
            ? 0
            : Math.max(0, undoLog.estimateSizeBytes() - current.undoLog().estimateSizeBytes());
    return sizeBytes
        + slices.stream()
            .map(Slice::page)
            .filter(page -> page != current.pages().find(page.startTime()))
            .distinct()
            .mapToLong(Page::estimateSizeBytes)
            .sum();
  }

  /** Returns whether the snapshot is pinned or tagged, and so will probably be read again. */
  boolean isHeld() {
    return Arrays.binarySearch(initialUndoLog.segments().heldSnapshotIds(), snapshotId) >= 0;
  }

  /** Like a scan by time, for all slots of one page and whatever the time ranges. */
  void scanPage(long pageTime, boolean excess, int[] series, long[] buffer, CellConsumer consumer) {
    long lastTime =
        LongMath.saturatedAdd(pageTime, (Blocks.SLOT_COUNT - 1) * layout().bucketWidth());
    HeapReader reader =
        shard.openHeapReader(table, TimeRanges.createInterval(pageTime, lastTime), snapshotId);
    CellScanner.scan(
        new SeriesSelection[] {new SeriesSelection(reader, series)},
        true,
        buffer,
        (position, startTime, slotMask, addends, shift) -> {
          if (startTime == pageTime && (shift != 0) == excess) {
            consumer.accept(position, startTime, slotMask, addends, shift);
          }
        });
  }

  /** Returns an undo log with every record after {@code afterId}, up to at least the snapshot. */
  UndoLog getCompleteUndoLog(boolean excess, long afterId) {
    UndoLog undoLog = excess ? initialExcessUndoLog : initialUndoLog;
    if (afterId < undoLog.baseSnapshotId()) {
      throw new SnapshotUnavailableException(shard.shardId(), afterId, initialNewestId);
    }
    return undoLog;
  }

  /**
   * Throws SnapshotUnavailableException if the shard has evicted the table, or released {@code
   * oldestId}. A long read that went on would hold heap that the account has as free.
   */
  void checkNotFreed(long oldestId) {
    Table current = shard.findTable(layout().view(), layout().totals());
    if (!shard.canRead(oldestId)
        || (current != null && !current.listLayers().equals(table.listLayers()))) {
      throw new SnapshotUnavailableException(shard.shardId(), oldestId, shard.snapshotId());
    }
  }

  /**
   * Throws SnapshotUnavailableException if a long scan alone keeps too much heap reachable: pages
   * that have since grown or been evicted, and released undo records, are in no account. A reader
   * with a {@link ScanMemory} reserves them instead.
   */
  void recordScannedBlocks(int blockCount) {
    uncheckedBlockCount += blockCount;
    if (uncheckedBlockCount < BLOCKS_PER_RETENTION_CHECK + (long) slices.size()) {
      return;
    }
    uncheckedBlockCount = 0;
    if (memory != null) {
      memory.reserveRetainedBytes();
      return;
    }
    Cells current =
        Objects.requireNonNullElse(shard.findTable(layout().view(), layout().totals()), table)
            .cells();
    if (estimateReplacedBytes(initialUndoLog, slices, current) > MAX_RETAINED_BYTES) {
      throw new SnapshotUnavailableException(shard.shardId(), snapshotId, shard.snapshotId());
    }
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

  @Override
  int[] listSeries() {
    return catalog.listSeries();
  }

  @Override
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
    return undoLog.canUndoTo(snapshotId) ? undoLog.findSeries(snapshotId, maxChangeCount) : null;
  }

  /** Takes {@code blocks}, which are complete, back to the snapshot. */
  void undoChanges(ModifiedBlocks blocks, boolean excess) {
    UndoLog undoLog = (excess ? table.excess() : table.cells()).undoLog();
    if (undoLog.canUndoTo(snapshotId)) {
      blocks.undoChanges(undoLog, snapshotId);
    } else {
      checkReadable(undoLog, initialNewestId);
      blocks.undoChanges(excess ? initialExcessUndoLog : initialUndoLog, snapshotId);
      blocks.undoChanges(undoLog, initialNewestId);
    }
  }

  private void checkReadable(UndoLog undoLog, long id) {
    if (!undoLog.canUndoTo(id)) {
      throw new SnapshotUnavailableException(shard.shardId(), id, shard.snapshotId());
    }
  }
}
