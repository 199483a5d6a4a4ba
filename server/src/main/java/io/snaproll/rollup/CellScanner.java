package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.countRowsBefore;

import io.snaproll.rollup.PageSlices.Slice;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of some series at one snapshot, while the writer modifies them. A block is read
 * first and validated afterwards, as {@link Page} describes, so a scan takes no lock and never
 * waits. One thread owns it.
 *
 * <p>A cache miss that waits for another costs as much as 30 that overlap, and Java has no prefetch
 * instruction. Blocks are therefore read in batches, with one short loop for each level of
 * indirection.
 */
public final class CellScanner {
  private static final int MAX_BATCH_SIZE = 128;
  private static final int SPAN_LENGTH = 3;
  private static final int CACHE_LINE_LENGTH = 16;

  /** A directory that has fewer entries than 1/4 of a scan's series is traversed, not probed. */
  private static final int TRAVERSAL_RATIO = 4;

  private final SeriesSelection[] selections;
  private final boolean byTime;
  private final long[] terms;
  private final CellConsumer consumer;
  private final int shift;
  private final int width;
  private final long snapshotId;
  private final Slice[] slices;
  private final int[] positions;

  /** For each block of the batch, its series index and later its directory entry. */
  private final int[] entries;

  private final long[] locations;

  /**
   * For each block that has rows to read: its index in the batch, and its first and last slab
   * index.
   */
  private final int[] spans;

  private int batchSize;
  private boolean stampsAreAmbiguous;

  /** By selection; empty until a block turns out to be modified. */
  private @Nullable ModifiedBlocks[] modifiedBlocks = {};

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  private CellScanner(
      SeriesSelection[] selections,
      boolean byTime,
      long[] terms,
      CellConsumer consumer,
      int shift,
      int capacity) {
    this.selections = selections;
    this.byTime = byTime;
    this.terms = terms;
    this.consumer = consumer;
    this.shift = shift;
    width = selections[0].reader().layout().accumulatorCount();
    snapshotId = getReader(selections[0]).snapshotId();
    slices = new Slice[capacity];
    positions = new int[capacity];
    entries = new int[capacity];
    locations = new long[capacity];
    spans = new int[SPAN_LENGTH * capacity];
  }

  /** Returns the length of the buffer that {@link #scan} needs. */
  public static int computeBufferLength(int accumulatorCount, boolean byTime) {
    return byTime ? Blocks.SLOT_COUNT * accumulatorCount : accumulatorCount;
  }

  /**
   * Passes the cells of {@code selections}, which are of one view and snapshot, to {@code
   * consumer}. Positions count the series through all selections. Unless {@code byTime}, each call
   * has one term, which may cover many cells and whose time has no meaning.
   *
   * @throws SnapshotUnavailableException if a reader has outlived the retention of both its
   *     snapshot and the one that was the newest when it was opened, or retains too much heap
   */
  public static void scan(
      SeriesSelection[] selections, boolean byTime, long[] buffer, CellConsumer consumer) {
    for (SeriesSelection selection : selections) {
      if (selection.reader() instanceof LayeredReader) {
        scanSeparately(selections, byTime, buffer, consumer);
        return;
      }
    }
    for (int shift = 0; shift <= Blocks.CELL_BITS; shift += Blocks.CELL_BITS) {
      long blockCount = 0;
      for (SeriesSelection selection : selections) {
        blockCount +=
            (long) selection.series().length * getReader(selection).getSlices(shift != 0).size();
      }
      if (blockCount > 0) {
        int capacity = (int) Math.min(blockCount, MAX_BATCH_SIZE);
        new CellScanner(selections, byTime, buffer, consumer, shift, capacity).scanSelections();
      }
    }
  }

  private static void scanSeparately(
      SeriesSelection[] selections, boolean byTime, long[] buffer, CellConsumer consumer) {
    int nextPosition = 0;
    for (SeriesSelection selection : selections) {
      int firstPosition = nextPosition;
      nextPosition += selection.series().length;
      if (selection.reader() instanceof LayeredReader reader) {
        LayeredScanner.scanSeries(
            reader, selection.series(), firstPosition, byTime, buffer, consumer);
      } else {
        scan(
            new SeriesSelection[] {selection},
            byTime,
            buffer,
            (position, startTime, slotMask, addends, shift) ->
                consumer.accept(firstPosition + position, startTime, slotMask, addends, shift));
      }
    }
  }

  private static HeapReader getReader(SeriesSelection selection) {
    return (HeapReader) selection.reader();
  }

  private void scanSelections() {
    int firstPosition = 0;
    for (SeriesSelection selection : selections) {
      stampsAreAmbiguous |= getReader(selection).hasAmbiguousStamps();
      addBlocks(getReader(selection), selection.series(), firstPosition);
      firstPosition += selection.series().length;
    }
    readBatch();
    for (int i = 0; i < modifiedBlocks.length; i++) {
      ModifiedBlocks blocks = modifiedBlocks[i];
      if (blocks != null) {
        getReader(selections[i]).undoChanges(blocks, shift != 0);
        blocks.passCells(byTime, shift, consumer);
      }
    }
  }

  private void addBlocks(HeapReader reader, int[] series, int firstPosition) {
    List<Slice> selectedSlices = reader.getSlices(shift != 0);
    Int2IntOpenHashMap seriesPositions = null;
    for (int i = 0; i < selectedSlices.size(); i++) {
      if (series.length > MAX_BATCH_SIZE) {
        reader.recordScannedBlocks(series.length);
      }
      Slice slice = selectedSlices.get(i);
      Page page = slice.page();
      if (series.length <= MAX_BATCH_SIZE
          || page.entryCapacity() >= series.length / TRAVERSAL_RATIO) {
        for (int position = 0; position < series.length; position++) {
          addBlock(slice, series[position], firstPosition + position);
        }
        continue;
      }
      seriesPositions = seriesPositions == null ? indexPositions(series) : seriesPositions;
      for (int entry = 0; entry < page.entryCapacity(); entry++) {
        int position = seriesPositions.getOrDefault(page.getSeriesIndex(entry), -1);
        if (position >= 0) {
          addBlock(slice, series[position], firstPosition + position);
        }
      }
    }
  }

  private void addBlock(Slice slice, int seriesIndex, int position) {
    if (batchSize == slices.length) {
      readBatch();
    }
    slices[batchSize] = slice;
    entries[batchSize] = seriesIndex;
    positions[batchSize++] = position;
  }

  private void readBatch() {
    int count = batchSize;
    batchSize = 0;
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= slices[i].page().prefetchEntry(entries[i]);
    }
    int end = findBlocks(count);
    for (int i = 0; i < end; i += SPAN_LENGTH) {
      int[] slab = slices[spans[i]].page().slab();
      bits |= slab[spans[i + 1]] | slab[spans[i + 2]];
    }
    for (int i = 0; byTime && i < end; i += SPAN_LENGTH) {
      int[] slab = slices[spans[i]].page().slab();
      for (int index = spans[i + 1] + CACHE_LINE_LENGTH;
          index < spans[i + 2];
          index += CACHE_LINE_LENGTH) {
        bits |= slab[index];
      }
    }
    prefetchedBits = bits;
    for (int i = 0; i < count; i++) {
      if (entries[i] != Page.ABSENT) {
        readBlock(slices[i], entries[i], locations[i], positions[i]);
      }
    }
  }

  /** Looks up the blocks of the batch, and returns the used length of {@code spans}. */
  private int findBlocks(int count) {
    int end = 0;
    for (int i = 0; i < count; i++) {
      Slice slice = slices[i];
      entries[i] = slice.page().findEntry(entries[i]);
      if (entries[i] != Page.ABSENT) {
        long location = slice.page().getLocation(entries[i]);
        locations[i] = location;
        int fromRow = countRowsBefore(Blocks.getSlotMask(location), slice.fromSlot());
        int toRow = countRowsBefore(Blocks.getSlotMask(location), slice.toSlot());
        int firstRow = fromRow > 0 || byTime ? Math.max(0, fromRow - 1) : toRow - 1;
        spans[end] = i;
        spans[end + 1] = Blocks.getSlabIndex(location, firstRow * width);
        spans[end + 2] = Blocks.getSlabIndex(location, toRow * width) - 1;
        end += toRow > 0 ? SPAN_LENGTH : 0;
      }
    }
    return end;
  }

  private void readBlock(Slice slice, int entry, long location, int position) {
    Page page = slice.page();
    int slotMask = Blocks.getSlotMask(location);
    int fromRow = countRowsBefore(slotMask, slice.fromSlot());
    int toRow = countRowsBefore(slotMask, slice.toSlot());
    if (fromRow < toRow && byTime) {
      Blocks.readCells(page.slab(), location, width, fromRow, toRow, terms);
    } else if (fromRow < toRow) {
      Blocks.sumRows(page.slab(), location, width, fromRow, toRow, terms);
    }
    if (page.isModifiedAfter(entry, snapshotId) || stampsAreAmbiguous) {
      findModifiedBlocks(position).addBlock(position, slice, entry);
    } else if (fromRow < toRow) {
      int selectedSlots = slotMask & slice.getSlotMask();
      consumer.accept(
          position,
          page.startTime(),
          byTime ? selectedSlots : Integer.lowestOneBit(selectedSlots),
          terms,
          shift);
    }
  }

  private ModifiedBlocks findModifiedBlocks(int position) {
    int index = 0;
    for (int end = selections[0].series().length; end <= position; ) {
      end += selections[++index].series().length;
    }
    if (modifiedBlocks.length == 0) {
      modifiedBlocks = new ModifiedBlocks[selections.length];
    }
    ModifiedBlocks blocks = modifiedBlocks[index];
    if (blocks == null) {
      blocks = new ModifiedBlocks(selections[index].reader().layout());
      modifiedBlocks[index] = blocks;
    }
    return blocks;
  }

  private static Int2IntOpenHashMap indexPositions(int[] series) {
    Int2IntOpenHashMap positions = new Int2IntOpenHashMap(series.length);
    for (int position = 0; position < series.length; position++) {
      positions.put(series[position], position);
    }
    return positions;
  }
}
