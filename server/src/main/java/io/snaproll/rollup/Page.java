package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.computeRowCapacity;
import static io.snaproll.rollup.Blocks.countRows;
import static io.snaproll.rollup.Blocks.countRowsBefore;
import static io.snaproll.rollup.Blocks.getOffset;
import static io.snaproll.rollup.Blocks.getSlotMask;

import io.snaproll.runtime.ArrayFootprint;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Blocks} of all series for one run of time buckets, in one slab. A hash table, the
 * directory, has an entry of two longs for each series that has or had a block: the series and the
 * low bits of the snapshot that last modified it, then the block's location.
 *
 * <p>The writer modifies a page while readers read it. It stamps an entry before it changes the
 * block, so what a reader has read is valid if {@link #isModifiedAfter} is false afterwards.
 * Otherwise the reader takes {@link #copyCells} and corrects it from the {@link UndoLog}. Only a
 * block's last row changes in place, so only a cell that has an undo record can be torn; any other
 * change moves the block. A full page is replaced by a copy and never changes again.
 */
final class Page {
  static final int ABSENT = -1;

  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final CoarseColumns[] NO_COLUMNS = {};
  private static final int ENTRY_LENGTH = 2;

  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int OBJECT_BYTES = 160;

  private final long startTime;
  private final int width;
  private final long[] directory;
  private final int entryCapacity;
  private final int[] slab;
  private final long fixedBytes;
  private final SeriesBounds bounds;
  private final ShardValueIndex valueIndex;
  private volatile CoarseColumns[] columns = NO_COLUMNS;
  private volatile int freedBlockCount;

  /** By size class, 1 + the offset of a free block, whose first element continues the list. */
  private int[] freeLists = IntArrays.EMPTY_ARRAY;

  private int entryCount;
  private int blockCount;
  private int cellCount;
  private int usedLength;
  private int liveLength;

  /** Creates a page with room for {@code blockCount} blocks of {@code slabLength} in total. */
  Page(long startTime, int width, int blockCount, int slabLength, SeriesBounds bounds) {
    this(startTime, width, blockCount, slabLength, bounds, new ShardValueIndex());
  }

  private Page(
      long startTime,
      int width,
      int blockCount,
      int slabLength,
      SeriesBounds bounds,
      ShardValueIndex valueIndex) {
    this.valueIndex = valueIndex;
    this.startTime = startTime;
    this.width = width;
    this.bounds = bounds;
    entryCapacity = blockCount + blockCount / 2 + 1;
    directory = new long[Math.multiplyExact(entryCapacity, ENTRY_LENGTH)];
    slab = new int[slabLength];
    fixedBytes =
        OBJECT_BYTES
            + ArrayFootprint.estimateBytes(directory.length, Long.BYTES)
            + ArrayFootprint.estimateBytes(slabLength, Integer.BYTES);
  }

  long startTime() {
    return startTime;
  }

  int[] slab() {
    return slab;
  }

  SeriesBounds bounds() {
    return bounds;
  }

  ShardValueIndex valueIndex() {
    return valueIndex;
  }

  CoarseColumns[] listColumns() {
    return columns;
  }

  @Nullable CoarseColumns findColumns(int accumulatorIndex) {
    for (CoarseColumns candidate : columns) {
      if (candidate.accumulatorIndex() == accumulatorIndex) {
        return candidate;
      }
    }
    return null;
  }

  /** Adds, replaces or removes the columns of an accumulator. Writer only. */
  void setColumns(int accumulatorIndex, @Nullable CoarseColumns newColumns) {
    columns =
        Stream.concat(
                Arrays.stream(columns).filter(old -> old.accumulatorIndex() != accumulatorIndex),
                Stream.ofNullable(newColumns))
            .toArray(CoarseColumns[]::new);
  }

  /** Returns the size of the directory; entries are numbered from 0. */
  int entryCapacity() {
    return entryCapacity;
  }

  /** Returns the number of entries in use. Writer only. */
  int entryCount() {
    return entryCount;
  }

  /** Returns the number of blocks that are not empty. Writer only. */
  int blockCount() {
    return blockCount;
  }

  /** Returns the number of occupied slots, which may be outdated unless the writer calls it. */
  int cellCount() {
    return cellCount;
  }

  /** Returns the entry of a series, or {@link #ABSENT}. */
  int findEntry(int seriesIndex) {
    for (int entry = computeHomeEntry(seriesIndex); ; entry = getNextEntry(entry)) {
      int storedIndex = getSeriesIndex(entry);
      if (storedIndex == seriesIndex) {
        return entry;
      }
      if (storedIndex == ABSENT) {
        return ABSENT;
      }
    }
  }

  /** Loads the cache line of a series' entry, without a branch that depends on it. */
  long prefetchEntry(int seriesIndex) {
    return directory[computeHomeEntry(seriesIndex) * ENTRY_LENGTH];
  }

  /** Loads the cache lines of a block that a read of one slot needs. */
  long prefetchCell(long location, int slot) {
    int toRow = countRowsBefore(getSlotMask(location), slot + 1);
    return toRow == 0
        ? 0
        : slab[Blocks.getSlabIndex(location, Math.max(0, toRow - 2) * width)]
            | slab[Blocks.getSlabIndex(location, toRow * width) - 1];
  }

  /** Returns the location of a series' block, which is 0 if it has none. */
  long findLocation(int seriesIndex) {
    int entry = findEntry(seriesIndex);
    return entry == ABSENT ? 0 : getLocation(entry);
  }

  /** Returns {@link #ABSENT} for an unused entry. */
  int getSeriesIndex(int entry) {
    return (int) (long) ELEMENTS.getOpaque(directory, entry * ENTRY_LENGTH) - 1;
  }

  long getLocation(int entry) {
    return (long) ELEMENTS.getAcquire(directory, entry * ENTRY_LENGTH + 1);
  }

  /** Is exact within 2^31 snapshots of {@code snapshotId}. */
  boolean isModifiedAfter(int entry, long snapshotId) {
    VarHandle.acquireFence();
    long key = (long) ELEMENTS.getAcquire(directory, entry * ENTRY_LENGTH);
    return (int) (key >>> Integer.SIZE) - (int) snapshotId > 0;
  }

  /**
   * Copies to {@code cells} those from {@code fromSlot} up to {@code toSlot} of a block that may be
   * changing, and returns their slot mask.
   */
  int copyCells(int entry, int fromSlot, int toSlot, long[] cells) {
    while (true) {
      int expectedCount = freedBlockCount;
      long location = getLocation(entry);
      int fromRow = countRowsBefore(getSlotMask(location), fromSlot);
      int toRow = countRowsBefore(getSlotMask(location), toSlot);
      if (fromRow < toRow) {
        Blocks.readCells(slab, location, width, fromRow, toRow, cells);
      }
      VarHandle.acquireFence();
      if (freedBlockCount == expectedCount) {
        return getSlotMask(location) & Blocks.createSlotMask(fromSlot, toSlot);
      }
    }
  }

  /** Sets {@code cell} to the accumulators in a slot, or to zeros. Writer only. */
  void readCell(int seriesIndex, int slot, long[] cell) {
    long location = findLocation(seriesIndex);
    if ((getSlotMask(location) & (1 << slot)) == 0) {
      Arrays.fill(cell, 0);
    } else {
      int row = countRowsBefore(getSlotMask(location), slot);
      Blocks.sumRows(slab, location, width, row, row + 1, cell);
    }
  }

  /**
   * Stores a cell; zeros free the slot. Returns this page, or its replacement if it was full.
   * Writer only.
   *
   * @param totals a buffer for the totals of a block
   */
  Page setCell(int seriesIndex, int slot, long[] cell, long snapshotId, long[] totals) {
    int entry = findEntry(seriesIndex);
    long location = entry == ABSENT ? 0 : getLocation(entry);
    int oldMask = getSlotMask(location);
    int newMask = Blocks.isZero(cell, 0, width) ? oldMask & ~(1 << slot) : oldMask | (1 << slot);
    int row = countRowsBefore(oldMask, slot);
    if (newMask >>> slot == 1 && row < computeRowCapacity(countRows(location))) {
      for (int i = 0; i < width; i++) {
        totals[i] = Blocks.sumAccumulator(slab, location, width, 0, row, i) + cell[i];
      }
      boolean wide = Blocks.isWide(location);
      if (wide || !Blocks.needsWideBlock(totals, width)) {
        stampEntry(entry, seriesIndex, snapshotId);
        Blocks.setTotals(slab, location, row * width, totals, width);
        setLocation(entry, Blocks.createLocation(newMask, wide, getOffset(location)));
        return this;
      }
    }
    if (location != 0) {
      Blocks.readCells(slab, location, width, 0, countRows(location), totals);
    }
    int oldEnd = countRowsBefore(oldMask, slot + 1) * width;
    int newEnd = countRowsBefore(newMask, slot + 1) * width;
    System.arraycopy(totals, oldEnd, totals, newEnd, countRows(location) * width - oldEnd);
    System.arraycopy(cell, 0, totals, row * width, newEnd - row * width);
    return setBlock(seriesIndex, newMask, totals, snapshotId);
  }

  /**
   * Stores a series' block in a new location, and overwrites {@code cells}. Returns this page, or
   * its replacement if it was full. Writer only.
   */
  Page setBlock(int seriesIndex, int slotMask, long[] cells, long snapshotId) {
    int totalCount = Integer.bitCount(slotMask) * width;
    Blocks.accumulateCells(cells, totalCount, width);
    boolean wide = Blocks.needsWideBlock(cells, totalCount);
    Page page = ensureRoom(seriesIndex, Blocks.computeSizeClass(slotMask, wide));
    int entry = page.findEntry(seriesIndex);
    entry = entry == ABSENT ? page.claimEntry(seriesIndex) : entry;
    long oldLocation = page.getLocation(entry);
    page.stampEntry(entry, seriesIndex, snapshotId);
    long location = page.allocateBlock(slotMask, wide);
    Blocks.setTotals(page.slab, location, 0, cells, totalCount);
    page.setLocation(entry, location);
    if (oldLocation != 0) {
      page.freeBlock(oldLocation);
    }
    return page;
  }

  /**
   * Returns a copy in which series have new indexes, without those that are mapped to {@link
   * #ABSENT}, or null if none is left. Writer only.
   */
  @Nullable Page renumberSeries(IntUnaryOperator mapping) {
    Page page =
        copy(mapping, 0, bounds.renumberSeries(mapping), valueIndex.renumberSeries(mapping));
    return page.entryCount == 0 ? null : page;
  }

  long estimateSizeBytes() {
    long sizeBytes = fixedBytes + bounds.estimateSizeBytes() + valueIndex.estimateSizeBytes();
    for (CoarseColumns accumulatorColumns : columns) {
      sizeBytes += accumulatorColumns.estimateSizeBytes();
    }
    return sizeBytes;
  }

  private Page ensureRoom(int seriesIndex, int sizeClass) {
    boolean directoryFull =
        entryCount >= entryCapacity - entryCapacity / 5 - 1 && findEntry(seriesIndex) == ABSENT;
    if (!directoryFull
        && (hasFreeBlock(sizeClass) || sizeClass * width <= slab.length - usedLength)) {
      return this;
    }
    Page replacement = copy(IntUnaryOperator.identity(), sizeClass * width, bounds, valueIndex);
    replacement.columns = columns;
    return replacement;
  }

  private void stampEntry(int entry, int seriesIndex, long snapshotId) {
    ELEMENTS.setRelease(directory, entry * ENTRY_LENGTH, createKey(seriesIndex, snapshotId));
    VarHandle.storeStoreFence();
  }

  private void setLocation(int entry, long location) {
    cellCount += countRows(location) - countRows(getLocation(entry));
    ELEMENTS.setRelease(directory, entry * ENTRY_LENGTH + 1, location);
  }

  /** The copy has an eighth more room than its contents need, and {@code extraLength} beyond. */
  private Page copy(
      IntUnaryOperator mapping,
      int extraLength,
      SeriesBounds newBounds,
      ShardValueIndex newValueIndex) {
    int slabLength = Math.addExact(liveLength, liveLength / 8 + extraLength);
    Page page = new Page(startTime, width, entryCount + 4, slabLength, newBounds, newValueIndex);
    for (int entry = 0; entry < entryCapacity; entry++) {
      int oldIndex = getSeriesIndex(entry);
      int newIndex = oldIndex == ABSENT ? ABSENT : mapping.applyAsInt(oldIndex);
      if (newIndex != ABSENT) {
        long location = getLocation(entry);
        long newLocation = page.allocateBlock(getSlotMask(location), Blocks.isWide(location));
        int length =
            Blocks.getSlabIndex(location, countRows(location) * width) - getOffset(location);
        System.arraycopy(slab, getOffset(location), page.slab, getOffset(newLocation), length);
        int newEntry = page.claimEntry(newIndex);
        page.stampEntry(newEntry, newIndex, directory[entry * ENTRY_LENGTH] >>> Integer.SIZE);
        page.setLocation(newEntry, newLocation);
      }
    }
    return page;
  }

  private int claimEntry(int seriesIndex) {
    int entry = computeHomeEntry(seriesIndex);
    while (getSeriesIndex(entry) != ABSENT) {
      entry = getNextEntry(entry);
    }
    entryCount++;
    return entry;
  }

  private boolean hasFreeBlock(int sizeClass) {
    return sizeClass < freeLists.length && freeLists[sizeClass] != 0;
  }

  /** Returns the location of the new block. */
  private long allocateBlock(int slotMask, boolean wide) {
    if (slotMask == 0) {
      return 0;
    }
    int sizeClass = Blocks.computeSizeClass(slotMask, wide);
    blockCount++;
    liveLength += sizeClass * width;
    int offset = usedLength;
    if (hasFreeBlock(sizeClass)) {
      offset = freeLists[sizeClass] - 1;
      freeLists[sizeClass] = slab[offset];
    } else {
      usedLength += sizeClass * width;
    }
    return Blocks.createLocation(slotMask, wide, offset);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void freeBlock(long location) {
    int sizeClass = Blocks.computeSizeClass(getSlotMask(location), Blocks.isWide(location));
    blockCount--;
    liveLength -= sizeClass * width;
    freedBlockCount++;
    VarHandle.storeStoreFence();
    freeLists = IntArrays.ensureCapacity(freeLists, sizeClass + 1);
    slab[getOffset(location)] = freeLists[sizeClass];
    freeLists[sizeClass] = getOffset(location) + 1;
  }

  private static long createKey(int seriesIndex, long snapshotId) {
    return (snapshotId << Integer.SIZE) | (seriesIndex + 1L);
  }

  /** Fibonacci hashing, which spreads consecutive indexes almost without collisions. */
  private int computeHomeEntry(int seriesIndex) {
    return (int)
        ((Integer.toUnsignedLong(seriesIndex * GOLDEN_RATIO) * entryCapacity) >>> Integer.SIZE);
  }

  private int getNextEntry(int entry) {
    return entry + 1 == entryCapacity ? 0 : entry + 1;
  }
}
