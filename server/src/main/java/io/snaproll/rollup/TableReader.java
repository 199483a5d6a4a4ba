package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;
import static io.snaproll.rollup.Blocks.countRowsBefore;

import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.PageSlices.Slice;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one table of a shard at one snapshot and within some time ranges, while the writer modifies
 * it. A block is read first and validated afterwards, as {@link Page} describes, so a reader takes
 * no lock and never waits. One thread owns it.
 */
public final class TableReader {
  /** A scan of up to this many blocks loads all their cache lines at once. */
  private static final int MAX_PREFETCHED_BLOCK_COUNT = 1_024;

  /** A directory that has fewer entries than 1/4 of a scan's series is traversed, not probed. */
  private static final int TRAVERSAL_RATIO = 4;

  /** Beyond this many snapshots, the stamps of the blocks are ambiguous. */
  private static final long MAX_STAMPED_AGE = 1L << 30;

  private final Shard shard;
  private final Table table;
  private final SeriesCatalog catalog;
  private final long snapshotId;
  private final long initialNewestId;
  private final UndoLog initialUndoLog;
  private final UndoLog initialExcessUndoLog;
  private final int width;
  private final List<Slice> slices;
  private final List<Slice> excessSlices;
  private @Nullable ModifiedBlocks modifiedBlocks;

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
    width = table.layout().accumulatorCount();
    long bucketWidth = table.layout().bucketWidth();
    slices = PageSlices.findSlices(table.cells().pages(), timeRanges, bucketWidth);
    PageTree excessPages = table.excess().pages();
    excessSlices =
        excessPages.isEmpty()
            ? List.of()
            : PageSlices.findSlices(excessPages, timeRanges, bucketWidth);
  }

  /**
   * Opens each shard like {@link Shard#openReader}. The objects of a shard are rarely in the CPU
   * caches, so short loops over the shards, whose cache misses overlap, load them first.
   */
  public static TableReader[] openAll(
      List<Shard> shards,
      View view,
      boolean totals,
      TimeRanges timeRanges,
      SeriesFilter filter,
      long snapshotId) {
    long bits = shards.size() > 1 ? prefetchTables(shards, view, totals, timeRanges, filter) : 0;
    TableReader[] readers = new TableReader[shards.size()];
    for (int i = 0; i < readers.length; i++) {
      readers[i] = shards.get(i).openReader(view, totals, timeRanges, snapshotId);
      readers[i].prefetchedBits = bits;
    }
    return readers;
  }

  /** Returns the indexes of the matching series. A series may have no cell at this snapshot. */
  public int[] selectSeries(SeriesFilter filter) {
    return catalog.selectSeries(filter);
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

  /**
   * Estimates the number of cells of {@code series}. For few blocks, it loads the cache lines of a
   * subsequent scan, in loops whose cache misses overlap.
   */
  public int prepareScan(int[] series, boolean byTime) {
    if ((long) series.length * slices.size() > MAX_PREFETCHED_BLOCK_COUNT) {
      return series.length;
    }
    long bits = 0;
    for (int i = 0; i < slices.size(); i++) {
      Page page = slices.get(i).page();
      for (int seriesIndex : series) {
        bits |= page.prefetchEntry(seriesIndex);
      }
    }
    int cellCount = 0;
    BlockPrefetcher prefetcher =
        new BlockPrefetcher(width, series.length * slices.size() * (byTime ? 6 : 2));
    for (int i = 0; i < slices.size(); i++) {
      Slice slice = slices.get(i);
      for (int seriesIndex : series) {
        long location = slice.page().findLocation(seriesIndex);
        cellCount += Integer.bitCount(Blocks.getSlotMask(location) & slice.getSlotMask());
        if (byTime) {
          prefetcher.addCells(slice.page(), location, slice.fromSlot(), slice.toSlot());
        } else {
          prefetcher.addTotal(slice.page(), location, slice.fromSlot(), slice.toSlot());
        }
      }
    }
    prefetchedBits = bits | prefetcher.loadElements();
    return cellCount;
  }

  /**
   * Passes the cells of {@code series}, which are distinct, to {@code consumer}. Unless {@code
   * byTime}, each call has one term, which may cover many cells and whose time has no meaning.
   *
   * @throws SnapshotUnavailableException if the reader has outlived the retention of both its
   *     snapshot and the one that was the newest when it was opened
   */
  public void scan(int[] series, boolean byTime, CellConsumer consumer) {
    scanCells(table.cells(), slices, 0, series, byTime, consumer);
    if (!excessSlices.isEmpty()) {
      scanCells(table.excess(), excessSlices, Blocks.CELL_BITS, series, byTime, consumer);
    }
  }

  Table table() {
    return table;
  }

  SeriesCatalog catalog() {
    return catalog;
  }

  List<Slice> slices() {
    return slices;
  }

  int[] listSeries() {
    return catalog.listSeries();
  }

  byte[] encodeKey(int seriesIndex) {
    return catalog.encodeKey(seriesIndex, table.layout().seriesDimensions());
  }

  /** Returns whether what was just read from a block may be newer than the snapshot. */
  boolean isModified(Page page, int entry) {
    return page.isModifiedAfter(entry, snapshotId)
        || initialNewestId - snapshotId > MAX_STAMPED_AGE;
  }

  /**
   * Returns the series that have changed since the snapshot. Returns null if it cannot tell, or if
   * there were more than {@code maxChangeCount} changes.
   */
  @Nullable BitSet findModifiedSeries(int maxChangeCount) {
    UndoLog undoLog = table.cells().undoLog();
    return shard.canRead(snapshotId) ? undoLog.findSeries(snapshotId, maxChangeCount) : null;
  }

  private static long prefetchTables(
      List<Shard> shards, View view, boolean totals, TimeRanges timeRanges, SeriesFilter filter) {
    Table[] tables = new Table[shards.size()];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = shards.get(i).getTable(view, totals);
    }
    long bits = 0;
    for (Table table : tables) {
      bits |= table.dictionary().catalog().seriesCount();
      bits |= table.cells().pages().keys().length | table.excess().pages().keys().length;
    }
    long lastTime = timeRanges.size() == 0 ? 0 : timeRanges.getLastTime(timeRanges.size() - 1);
    for (Table table : tables) {
      bits |= table.cells().pages().prefetchPages(lastTime);
    }
    for (Table table : tables) {
      bits |= table.dictionary().catalog().prefetchSeries(filter);
    }
    return bits;
  }

  private void scanCells(
      Cells cells,
      List<Slice> cellSlices,
      int shift,
      int[] series,
      boolean byTime,
      CellConsumer consumer) {
    long[] terms = byTime ? new long[SLOT_COUNT * width] : new long[width];
    Int2IntOpenHashMap positions = null;
    for (int i = 0; i < cellSlices.size(); i++) {
      Slice slice = cellSlices.get(i);
      Page page = slice.page();
      boolean traverses = page.entryCapacity() < series.length / TRAVERSAL_RATIO;
      if (traverses && positions == null) {
        positions = indexPositions(series);
      }
      for (int step = 0; step < (traverses ? page.entryCapacity() : series.length); step++) {
        int entry = traverses ? step : page.findEntry(series[step]);
        int position =
            traverses && positions != null
                ? positions.getOrDefault(page.getSeriesIndex(entry), -1)
                : step;
        int slotMask =
            entry == Page.ABSENT || position < 0
                ? 0
                : readBlock(position, slice, entry, byTime, terms);
        if (slotMask != 0) {
          consumer.accept(position, page.startTime(), slotMask, terms, shift);
        }
      }
    }
    if (modifiedBlocks != null) {
      ModifiedBlocks blocks = modifiedBlocks;
      modifiedBlocks = null;
      UndoLog undoLog = cells.undoLog();
      if (shard.canRead(snapshotId)) {
        blocks.undoChanges(undoLog, snapshotId);
      } else {
        shard.checkReadable(initialNewestId);
        blocks.undoChanges(shift == 0 ? initialUndoLog : initialExcessUndoLog, snapshotId);
        blocks.undoChanges(undoLog, initialNewestId);
      }
      blocks.passCells(byTime, shift, consumer);
    }
  }

  /** Fills {@code terms} and returns their slot mask, or 0 if the block needs the undo log. */
  private int readBlock(int position, Slice slice, int entry, boolean byTime, long[] terms) {
    Page page = slice.page();
    long location = page.getLocation(entry);
    int slotMask = Blocks.getSlotMask(location);
    int fromRow = countRowsBefore(slotMask, slice.fromSlot());
    int toRow = countRowsBefore(slotMask, slice.toSlot());
    if (fromRow < toRow && byTime) {
      Blocks.readCells(page.slab(), Blocks.getOffset(location), width, fromRow, toRow, terms);
    } else if (fromRow < toRow) {
      Blocks.sumRows(page.slab(), Blocks.getOffset(location), width, fromRow, toRow, terms);
    }
    if (isModified(page, entry)) {
      if (modifiedBlocks == null) {
        modifiedBlocks = new ModifiedBlocks(table.layout());
      }
      modifiedBlocks.addBlock(position, slice, entry);
      return 0;
    }
    int selectedSlots = slotMask & slice.getSlotMask();
    return byTime ? selectedSlots : Integer.lowestOneBit(selectedSlots);
  }

  private static Int2IntOpenHashMap indexPositions(int[] series) {
    Int2IntOpenHashMap positions = new Int2IntOpenHashMap(series.length);
    for (int position = 0; position < series.length; position++) {
      positions.put(series[position], position);
    }
    return positions;
  }
}
