package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.countRowsBefore;

import io.snaproll.rollup.PageSlices.Slice;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.List;

/**
 * Sums one accumulator of many series from their blocks, at a reader's snapshot. It reads the
 * blocks as of the snapshot that was the newest when the reader was opened, and replaces the cells
 * that changed in between by their images. A block that changes meanwhile leaves its series' total
 * unknown. One thread owns it, and uses it for all shards of a query.
 */
final class SeriesTotals {
  private static final int BATCH_SIZE = 128;
  private static final int MAX_REREAD_BLOCK_COUNT = 4;
  private static final long BYTES_PER_MAP_ENTRY = 32;

  /** A probe costs as much as passing this many entries of a directory. */
  private static final int PROBE_COST = 4;

  private static final int HAS_CELLS = 1;
  private static final int NEEDS_UNDO = 2;
  private static final int UNKNOWN = 4;

  private final int accumulatorIndex;
  private final int[] batchEntries = new int[BATCH_SIZE];
  private final int[] batchPositions = new int[BATCH_SIZE];
  private final int[] lastIndexes = new int[BATCH_SIZE];
  private final int[] previousIndexes = new int[BATCH_SIZE];
  private final long[] terms = new long[BATCH_SIZE];
  private long[] totals = LongArrays.EMPTY_ARRAY;
  private byte[] flags = ByteArrays.EMPTY_ARRAY;

  /** By 1 + series index, 1 + the series' position, or 0; empty until it is needed. */
  private int[] positions = IntArrays.EMPTY_ARRAY;

  private int modifiedBlockCount;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedBits;

  SeriesTotals(int accumulatorIndex) {
    this.accumulatorIndex = accumulatorIndex;
  }

  /** Sums {@code series}, which are distinct. The reader {@link TableReader#hasOneTermPerCell}. */
  void sumSeries(HeapReader reader, List<Slice> slices, int[] series) {
    reader.recordExaminedSeries(series.length);
    totals = new long[series.length];
    flags = new byte[series.length];
    positions = IntArrays.EMPTY_ARRAY;
    modifiedBlockCount = 0;
    for (Slice slice : slices) {
      if (series.length > BATCH_SIZE && slice.page().entryCapacity() / PROBE_COST < series.length) {
        traverseDirectory(reader, slice, series);
      } else {
        probeDirectory(reader, slice, series);
      }
    }
    if (modifiedBlockCount > 0) {
      undoChanges(reader, slices, series);
    }
  }

  /** Returns false only if the series has no cell, or a total outside the closed interval. */
  boolean mayBeWithin(int position, long min, long max) {
    return flags[position] >= UNKNOWN
        || (flags[position] != 0 && totals[position] >= min && totals[position] <= max);
  }

  /** Returns the total of a series, or Long.MAX_VALUE if it is unknown. */
  long getUpperBound(int position) {
    return flags[position] >= UNKNOWN ? Long.MAX_VALUE : totals[position];
  }

  /** Drops the result of {@link #sumSeries}. */
  void clearTotals() {
    totals = LongArrays.EMPTY_ARRAY;
    flags = ByteArrays.EMPTY_ARRAY;
    positions = IntArrays.EMPTY_ARRAY;
  }

  private void traverseDirectory(HeapReader reader, Slice slice, int[] series) {
    indexPositions(reader, series);
    Page page = slice.page();
    int count = 0;
    for (int entry = 0; entry < page.entryCapacity(); entry++) {
      // The last element is 0, and stands for the series that are newer than the reader.
      int position = positions[Math.min(page.getSeriesIndex(entry) + 1, positions.length - 1)] - 1;
      batchEntries[count] = entry;
      batchPositions[count] = position;
      count += ~position >>> (Integer.SIZE - 1);
      if (count == BATCH_SIZE) {
        addBatch(reader, slice, count);
        count = 0;
      }
    }
    addBatch(reader, slice, count);
  }

  private void probeDirectory(HeapReader reader, Slice slice, int[] series) {
    Page page = slice.page();
    for (int start = 0; start < series.length; start += BATCH_SIZE) {
      int end = Math.min(series.length, start + BATCH_SIZE);
      for (int position = start; position < end; position++) {
        prefetchedBits |= page.prefetchEntry(series[position]);
      }
      int count = 0;
      for (int position = start; position < end; position++) {
        batchEntries[count] = page.findEntry(series[position]);
        batchPositions[count] = position;
        count += batchEntries[count] == Page.ABSENT ? 0 : 1;
      }
      addBatch(reader, slice, count);
    }
  }

  /** The loads from the slab have a short loop of their own, so that their cache misses overlap. */
  private void addBatch(HeapReader reader, Slice slice, int count) {
    Page page = slice.page();
    int[] slab = page.slab();
    int width = reader.table().layout().accumulatorCount();
    for (int i = 0; i < count; i++) {
      long location = page.getLocation(batchEntries[i]);
      int fromRow = countRowsBefore(Blocks.getSlotMask(location), slice.fromSlot());
      int toRow = countRowsBefore(Blocks.getSlotMask(location), slice.toSlot());
      int emptyMask = (toRow - fromRow - 1) >> 31;
      flags[batchPositions[i]] |= (byte) (HAS_CELLS & ~emptyMask);
      terms[i] = 0;
      if (Blocks.isWide(location)) {
        terms[i] = Blocks.sumAccumulator(slab, location, width, fromRow, toRow, accumulatorIndex);
        emptyMask = -1;
      }
      int base = Blocks.getOffset(location) - width + accumulatorIndex;
      lastIndexes[i] = (base + toRow * width) | emptyMask;
      previousIndexes[i] = (base + fromRow * width) | emptyMask | ((fromRow - 1) >> 31);
    }
    for (int i = 0; i < count && slab.length > 0; i++) {
      terms[i] += readOrZero(slab, lastIndexes[i]) - readOrZero(slab, previousIndexes[i]);
    }
    for (int i = 0; i < count; i++) {
      addTerm(batchPositions[i], terms[i]);
      if (reader.isModified(page, batchEntries[i])) {
        modifiedBlockCount++;
        flags[batchPositions[i]] |=
            (byte) (reader.isModifiedSinceOpening(page, batchEntries[i]) ? UNKNOWN : NEEDS_UNDO);
      }
    }
  }

  /** Returns 0 for an index of -1, without a branch. */
  private static long readOrZero(int[] slab, int index) {
    return slab[index & ~(index >> 31)] & ~(index >> 31);
  }

  /** A term is below 2^61, so a total below 2^62 cannot overflow in the next. */
  private void addTerm(int position, long term) {
    totals[position] += term;
    flags[position] |= (byte) (Math.abs(totals[position]) >= 1L << 62 ? UNKNOWN : 0);
  }

  private void undoChanges(HeapReader reader, List<Slice> slices, int[] series) {
    TableLayout layout = reader.table().layout();
    // A few series are read exactly for less than a second pass over the log would cost.
    boolean undoes = modifiedBlockCount > MAX_REREAD_BLOCK_COUNT && slices.size() <= BATCH_SIZE;
    BitSet modifiedSeries = new BitSet();
    Int2IntMap modifiedPositions = new Int2IntOpenHashMap();
    reader.reserveBuffer(Math.min(modifiedBlockCount, series.length) * BYTES_PER_MAP_ENTRY);
    for (int position = 0; position < series.length; position++) {
      if ((flags[position] & (NEEDS_UNDO | UNKNOWN)) == NEEDS_UNDO && undoes) {
        modifiedSeries.set(series[position]);
        modifiedPositions.put(series[position], position);
      } else if ((flags[position] & NEEDS_UNDO) != 0) {
        flags[position] |= UNKNOWN;
      }
    }
    if (!undoes) {
      return;
    }
    long firstTime = Long.MAX_VALUE;
    long lastTime = Long.MIN_VALUE;
    for (Slice slice : slices) {
      firstTime = Math.min(firstTime, slice.computeFirstTime(layout));
      lastTime = Math.max(lastTime, slice.computeLastTime(layout));
    }
    int[][] undoneSlots = new int[slices.size()][];
    reader.scanInitialUndoLog(
        new UndoRuns.Selection(modifiedSeries, firstTime, lastTime),
        (seriesIndex, time, records, imageOffset) -> {
          int slot = layout.computeSlot(time);
          int sliceIndex = findSlice(slices, layout.computeStartTime(time), slot);
          if (sliceIndex >= 0) {
            if (undoneSlots[sliceIndex] == null) {
              reader.reserveBuffer((long) series.length * Integer.BYTES);
              undoneSlots[sliceIndex] = new int[series.length];
            }
            int position = modifiedPositions.get(seriesIndex);
            if ((undoneSlots[sliceIndex][position] & (1 << slot)) == 0) {
              undoneSlots[sliceIndex][position] |= 1 << slot;
              long image = records[imageOffset + accumulatorIndex];
              replaceCell(
                  reader, slices.get(sliceIndex).page(), seriesIndex, position, slot, image);
            }
          }
        });
  }

  private void replaceCell(
      HeapReader reader, Page page, int seriesIndex, int position, int slot, long image) {
    int entry = page.findEntry(seriesIndex);
    long location = entry == Page.ABSENT ? 0 : page.getLocation(entry);
    long cell =
        Blocks.sumAccumulator(
            page.slab(),
            location,
            reader.table().layout().accumulatorCount(),
            countRowsBefore(Blocks.getSlotMask(location), slot),
            countRowsBefore(Blocks.getSlotMask(location), slot + 1),
            accumulatorIndex);
    addTerm(position, image - cell);
    if (entry != Page.ABSENT && reader.isModifiedSinceOpening(page, entry)) {
      flags[position] |= UNKNOWN;
    }
  }

  /** Searches from the end, because most changes are recent. */
  private static int findSlice(List<Slice> slices, long startTime, int slot) {
    for (int i = slices.size() - 1; i >= 0; i--) {
      Slice slice = slices.get(i);
      if (slice.page().startTime() == startTime
          && slot >= slice.fromSlot()
          && slot < slice.toSlot()) {
        return i;
      }
    }
    return -1;
  }

  private void indexPositions(HeapReader reader, int[] series) {
    if (positions.length == 0) {
      reader.reserveBuffer((long) reader.catalog().seriesCount() * Integer.BYTES);
      positions = new int[reader.catalog().seriesCount() + 2];
      for (int position = 0; position < series.length; position++) {
        positions[series[position] + 1] = position + 1;
      }
    }
  }
}
