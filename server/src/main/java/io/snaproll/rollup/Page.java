package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.computeRowCapacity;
import static io.snaproll.rollup.Blocks.countRows;
import static io.snaproll.rollup.Blocks.countRowsBefore;
import static io.snaproll.rollup.Blocks.getOffset;
import static io.snaproll.rollup.Blocks.getSlotMask;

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
  private static final int CACHE_LINE_LENGTH = 8;
  private static final int GOLDEN_RATIO = 0x9E3779B9;
  private static final int OBJECT_BYTES = 160;

  private final long startTime;
  private final int width;
  private final long[] directory;
  private final int entryCapacity;
  private final long[] slab;
  private final SeriesBounds bounds;
  private volatile CoarseColumns[] columns = NO_COLUMNS;
  private volatile int freedBlockCount;

  /** By row capacity, 1 + the offset of a free block, whose first element continues the list. */
  private int[] freeLists = IntArrays.EMPTY_ARRAY;

  private int entryCount;
  private int blockCount;
  private int cellCount;
  private int usedLength;
  private int liveLength;

  /** Creates a page with room for {@code blockCount} blocks of {@code slabLength} in total. */
  Page(long startTime, int width, int blockCount, int slabLength, SeriesBounds bounds) {
    this.startTime = startTime;
    this.width = width;
    this.bounds = bounds;
    entryCapacity = blockCount + blockCount / 2 + 1;
    directory = new long[Math.multiplyExact(entryCapacity, ENTRY_LENGTH)];
    slab = new long[slabLength];
  }

  long startTime() {
    return startTime;
  }

  long[] slab() {
    return slab;
  }

  SeriesBounds bounds() {
    return bounds;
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

  /** Loads the cache lines of a block for the total of a range of slots, or for all its cells. */
  long prefetchRows(long location, int fromSlot, int toSlot, boolean allCells) {
    int toRow = countRowsBefore(getSlotMask(location), toSlot);
    if (toRow == 0) {
      return 0;
    }
    int fromRow = countRowsBefore(getSlotMask(location), fromSlot);
    int first = getOffset(location) + Math.max(0, fromRow - 1) * width;
    int last = getOffset(location) + toRow * width - 1;
    long bits = slab[last] | slab[fromRow > 0 || allCells ? first : last];
    for (int index = first + CACHE_LINE_LENGTH;
        allCells && index < last;
        index += CACHE_LINE_LENGTH) {
      bits |= slab[index];
    }
    return bits;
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
   */
  Page setCell(int seriesIndex, int slot, long[] cell, long snapshotId) {
    int entry = findEntry(seriesIndex);
    long location = entry == ABSENT ? 0 : getLocation(entry);
    int oldMask = getSlotMask(location);
    int newMask = Blocks.isZero(cell, 0, width) ? oldMask & ~(1 << slot) : oldMask | (1 << slot);
    int rowCapacity = computeRowCapacity(Integer.bitCount(newMask));
    boolean inPlace =
        newMask >>> slot == 1 && rowCapacity == computeRowCapacity(countRows(location));
    boolean directoryFull = entry == ABSENT && entryCount >= entryCapacity - entryCapacity / 5 - 1;
    if (directoryFull || !(inPlace || canAllocate(rowCapacity))) {
      Page replacement = copy(IntUnaryOperator.identity(), rowCapacity * width, bounds);
      replacement.columns = columns;
      return replacement.setCell(seriesIndex, slot, cell, snapshotId);
    }
    entry = entry == ABSENT ? claimEntry(seriesIndex) : entry;
    ELEMENTS.setRelease(directory, entry * ENTRY_LENGTH, createKey(seriesIndex, snapshotId));
    VarHandle.storeStoreFence();
    int offset = inPlace ? getOffset(location) : allocateBlock(rowCapacity);
    writeBlock(location, newMask, offset, slot, cell, inPlace);
    ELEMENTS.setRelease(
        directory, entry * ENTRY_LENGTH + 1, Blocks.createLocation(newMask, offset));
    if (!inPlace && location != 0) {
      freeBlock(location);
    }
    cellCount += Integer.bitCount(newMask) - Integer.bitCount(oldMask);
    return this;
  }

  /** Adds the block of a new series to an unpublished page that has room for it. */
  void addBlock(int seriesIndex, int slotMask, long[] rows, long snapshotId) {
    addBlock(createKey(seriesIndex, snapshotId), slotMask, rows, 0);
  }

  /**
   * Returns a copy in which series have new indexes, without those that are mapped to {@link
   * #ABSENT}, or null if none is left. Writer only.
   */
  @Nullable Page renumberSeries(IntUnaryOperator mapping) {
    Page page = copy(mapping, 0, bounds.renumberSeries(mapping));
    return page.entryCount == 0 ? null : page;
  }

  long estimateSizeBytes() {
    return OBJECT_BYTES
        + ((long) directory.length + slab.length) * Long.BYTES
        + bounds.estimateSizeBytes()
        + Arrays.stream(columns).mapToLong(CoarseColumns::estimateSizeBytes).sum();
  }

  /** Writes the rows of the block at {@code location}, with a new cell, at {@code offset}. */
  private void writeBlock(
      long location, int newMask, int offset, int slot, long[] cell, boolean inPlace) {
    int oldMask = getSlotMask(location);
    int source = getOffset(location);
    int start = countRowsBefore(oldMask, slot) * width;
    int oldEnd = countRowsBefore(oldMask, slot + 1) * width;
    int newEnd = countRowsBefore(newMask, slot + 1) * width;
    int oldLength = countRows(location) * width;
    if (!inPlace) {
      System.arraycopy(slab, source, slab, offset, start);
    }
    for (int i = 0; i < width; i++) {
      long newTotal = (start == 0 ? 0 : slab[source + start - width + i]) + cell[i];
      long change = newTotal - (oldEnd == 0 ? 0 : slab[source + oldEnd - width + i]);
      if (newEnd > start) {
        slab[offset + start + i] = newTotal;
      }
      for (int index = oldEnd + i; index < oldLength; index += width) {
        slab[offset + index + newEnd - oldEnd] = slab[source + index] + change;
      }
    }
  }

  /** The copy has a quarter more room than its contents need, and {@code extraLength} beyond. */
  private Page copy(IntUnaryOperator mapping, int extraLength, SeriesBounds newBounds) {
    int slabLength = Math.addExact(liveLength, liveLength / 4 + extraLength);
    Page page = new Page(startTime, width, entryCount + entryCount / 8 + 2, slabLength, newBounds);
    for (int entry = 0; entry < entryCapacity; entry++) {
      int oldIndex = getSeriesIndex(entry);
      int newIndex = oldIndex == ABSENT ? ABSENT : mapping.applyAsInt(oldIndex);
      if (newIndex != ABSENT) {
        long key = createKey(newIndex, directory[entry * ENTRY_LENGTH] >>> Integer.SIZE);
        long location = getLocation(entry);
        page.addBlock(key, getSlotMask(location), slab, getOffset(location));
      }
    }
    return page;
  }

  private void addBlock(long key, int slotMask, long[] rows, int rowsOffset) {
    int entry = claimEntry((int) key - 1);
    int offset = allocateBlock(computeRowCapacity(Integer.bitCount(slotMask)));
    System.arraycopy(rows, rowsOffset, slab, offset, Integer.bitCount(slotMask) * width);
    directory[entry * ENTRY_LENGTH] = key;
    directory[entry * ENTRY_LENGTH + 1] = Blocks.createLocation(slotMask, offset);
    cellCount += Integer.bitCount(slotMask);
  }

  private int claimEntry(int seriesIndex) {
    int entry = computeHomeEntry(seriesIndex);
    while (getSeriesIndex(entry) != ABSENT) {
      entry = getNextEntry(entry);
    }
    entryCount++;
    return entry;
  }

  private boolean canAllocate(int rowCapacity) {
    return hasFreeBlock(rowCapacity) || rowCapacity * width <= slab.length - usedLength;
  }

  private boolean hasFreeBlock(int rowCapacity) {
    return rowCapacity < freeLists.length && freeLists[rowCapacity] != 0;
  }

  private int allocateBlock(int rowCapacity) {
    if (rowCapacity == 0) {
      return 0;
    }
    blockCount++;
    liveLength += rowCapacity * width;
    if (hasFreeBlock(rowCapacity)) {
      int offset = freeLists[rowCapacity] - 1;
      freeLists[rowCapacity] = (int) slab[offset];
      return offset;
    }
    usedLength += rowCapacity * width;
    return usedLength - rowCapacity * width;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
  private void freeBlock(long location) {
    int rowCapacity = computeRowCapacity(countRows(location));
    blockCount--;
    liveLength -= rowCapacity * width;
    freedBlockCount++;
    VarHandle.storeStoreFence();
    freeLists = IntArrays.ensureCapacity(freeLists, rowCapacity + 1);
    slab[getOffset(location)] = freeLists[rowCapacity];
    freeLists[rowCapacity] = getOffset(location) + 1;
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
