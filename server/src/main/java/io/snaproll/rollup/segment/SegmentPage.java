package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.Block.SLOT_COUNT;

import io.snaproll.common.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The blocks of a {@link SegmentTable} for one run of time buckets, at one snapshot. The blocks are
 * followed by their directory, in order of series. A block is a row of running totals for each
 * occupied slot, and then its <em>history</em>, if the table has one: the changes that a reader of
 * an earlier snapshot subtracts, newest first. One thread owns it.
 */
public final class SegmentPage {
  static final int ALL_SLOTS = -1;

  // A page entry is the start time, these fields, and an upper bound for each accumulator.
  private static final int BLOCKS_OFFSET_FIELD = 8;
  private static final int DIRECTORY_OFFSET_FIELD = 16;
  private static final int BLOCK_COUNT_FIELD = 24;
  private static final int CELL_COUNT_FIELD = 32;
  private static final int BOUNDS_FIELD = 40;

  // A directory entry is the series index, the slot mask, and twice the offset plus 1 if wide.
  private static final int SLOT_MASK_FIELD = 4;
  private static final int LOCATION_FIELD = 8;
  private static final int DIRECTORY_ENTRY_BYTES = 16;

  @FunctionalInterface
  public interface TotalConsumer {
    void accept(int seriesIndex, long total);
  }

  @FunctionalInterface
  private interface ValueConsumer {
    void accept(int slot, int accumulatorIndex, long value);
  }

  private final SegmentFile file;
  private final long entryOffset;
  private final int width;
  private final int seriesCount;

  /** The number of snapshots from the one that is read to the segment's last. */
  private final long age;

  private final long startTime;
  private final long directoryOffset;
  private final int blockCount;
  private long[] rowWords = LongArrays.EMPTY_ARRAY;

  SegmentPage(SegmentFile file, long entryOffset, int width, int seriesCount, long age) {
    this.file = file;
    this.entryOffset = entryOffset;
    this.width = width;
    this.seriesCount = seriesCount;
    this.age = age;
    startTime = file.getLong(entryOffset);
    directoryOffset = file.getLong(entryOffset + DIRECTORY_OFFSET_FIELD);
    blockCount = (int) file.getLong(entryOffset + BLOCK_COUNT_FIELD);
  }

  static int computeEntryBytes(int width) {
    return BOUNDS_FIELD + width * Long.BYTES;
  }

  public long startTime() {
    return startTime;
  }

  public int blockCount() {
    return blockCount;
  }

  public long cellCount() {
    return file.getLong(entryOffset + CELL_COUNT_FIELD);
  }

  /** Returns a value, at least 0, that no block's total over any slots exceeds. */
  public long getBound(int accumulatorIndex) {
    return file.getLong(entryOffset + BOUNDS_FIELD + (long) accumulatorIndex * Long.BYTES);
  }

  public ByteRange getRange() {
    return new ByteRange(
        file, file.getLong(entryOffset + BLOCKS_OFFSET_FIELD), getDirectoryEntry(blockCount));
  }

  public int getSeriesIndex(int blockIndex) {
    return file.getInt(getDirectoryEntry(blockIndex));
  }

  /** Returns the index of a series' block, or {@link SegmentTable#ABSENT}. */
  public int findBlock(int seriesIndex) {
    // The fewer series a page lacks, the fewer blocks can be this one's.
    int low = Math.max(0, seriesIndex - (seriesCount - blockCount));
    int high = Math.min(blockCount - 1, seriesIndex);
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int found = getSeriesIndex(middle);
      if (found == seriesIndex) {
        return middle;
      }
      low = found < seriesIndex ? middle + 1 : low;
      high = found < seriesIndex ? high : middle - 1;
    }
    return SegmentTable.ABSENT;
  }

  /** Adds a block's cells in {@code selectedSlots} to {@code target}. */
  public void addCells(int blockIndex, int selectedSlots, Block target) {
    int slotMask = getSlotMask(blockIndex);
    long location = getLocation(blockIndex);
    if ((slotMask & selectedSlots) != 0) {
      addRows(location, slotMask, slotMask & selectedSlots, target);
    }
    if (age > 0) {
      undoChanges(location, slotMask, selectedSlots, target::addValue);
    }
  }

  /** Adds a block's total over {@code selectedSlots} to {@code totals}. */
  public void addTotals(int blockIndex, int selectedSlots, long[] totals) {
    int slotMask = getSlotMask(blockIndex);
    long location = getLocation(blockIndex);
    for (int i = 0; i < width; i++) {
      totals[i] += sumSlots(location, slotMask, selectedSlots, i);
    }
    if (age > 0) {
      undoChanges(location, slotMask, selectedSlots, (_, i, value) -> totals[i] += value);
    }
  }

  /**
   * Passes each block's total of one accumulator over {@code selectedSlots}, in one or more terms.
   */
  public void sumBlocks(int selectedSlots, int accumulatorIndex, TotalConsumer consumer) {
    long[] directory = new long[2 * blockCount];
    file.copyWords(directoryOffset, directory, directory.length);
    for (int i = 0; i < directory.length; i += 2) {
      int seriesIndex = (int) directory[i];
      int slotMask = (int) (directory[i] >>> Integer.SIZE);
      consumer.accept(
          seriesIndex, sumSlots(directory[i + 1], slotMask, selectedSlots, accumulatorIndex));
      if (age > 0) {
        undoChanges(
            directory[i + 1],
            slotMask,
            selectedSlots,
            (_, index, value) -> {
              if (index == accumulatorIndex) {
                consumer.accept(seriesIndex, value);
              }
            });
      }
    }
  }

  public void visitCells(int accumulatorIndex, CellVisitor visitor) {
    Block block = new Block(width);
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      int seriesIndex = getSeriesIndex(blockIndex);
      block.clear();
      addCells(blockIndex, ALL_SLOTS, block);
      for (int slots = block.slotMask(); slots != 0; slots &= slots - 1) {
        int slot = Integer.numberOfTrailingZeros(slots);
        visitor.visitCell(seriesIndex, slot, block.getValue(slot, accumulatorIndex));
      }
    }
  }

  /** Copies the rows of {@code slots}, which are occupied, and the row before them, in one read. */
  private void addRows(long location, int slotMask, int slots, Block target) {
    boolean wide = isWide(location);
    int totalsPerWord = wide ? 1 : 2;
    int fromRow = Math.max(0, countRowsBefore(slotMask, Integer.numberOfTrailingZeros(slots)) - 1);
    int toRow = countRowsBefore(slotMask, SLOT_COUNT - Integer.numberOfLeadingZeros(slots));
    int firstWord = fromRow * width / totalsPerWord;
    int wordCount = Math.ceilDiv(toRow * width, totalsPerWord) - firstWord;
    rowWords = LongArrays.ensureCapacity(rowWords, wordCount * totalsPerWord, 0);
    file.copyWords((location >>> 1) + (long) firstWord * Long.BYTES, rowWords, wordCount);
    if (!wide) {
      widenTotals(rowWords, wordCount);
    }
    target.addRunningTotals(slotMask, slots, rowWords, -firstWord * totalsPerWord);
  }

  private static void widenTotals(long[] words, int wordCount) {
    for (int i = wordCount - 1; i >= 0; i--) {
      long word = words[i];
      words[2 * i] = (int) word;
      words[2 * i + 1] = word >> Integer.SIZE;
    }
  }

  private long sumSlots(long location, int slotMask, int selectedSlots, int accumulatorIndex) {
    long total = 0;
    for (long slots = Integer.toUnsignedLong(selectedSlots); slots != 0; ) {
      int fromSlot = Long.numberOfTrailingZeros(slots);
      int toSlot = Long.numberOfTrailingZeros(slots + Long.lowestOneBit(slots));
      int fromRow = countRowsBefore(slotMask, fromSlot);
      int toRow = countRowsBefore(slotMask, toSlot);
      total += fromRow == toRow ? 0 : sumRows(location, fromRow, toRow, accumulatorIndex);
      slots &= -1L << toSlot;
    }
    return total;
  }

  private long sumRows(long location, int fromRow, int toRow, int accumulatorIndex) {
    long total = getTotal(location, toRow - 1, accumulatorIndex);
    return fromRow == 0 ? total : total - getTotal(location, fromRow - 1, accumulatorIndex);
  }

  private long getTotal(long location, int row, int accumulatorIndex) {
    long index = (long) row * width + accumulatorIndex;
    return isWide(location)
        ? file.getLong((location >>> 1) + index * Long.BYTES)
        : file.getInt((location >>> 1) + index * Integer.BYTES);
  }

  /** Passes the negation of each selected change that is later than the snapshot. */
  private void undoChanges(long location, int slotMask, int selectedSlots, ValueConsumer consumer) {
    long offset = (location >>> 1) + computeRowsBytes(location, slotMask);
    ByteReader history = new ByteReader(file.getBytes(offset + Integer.BYTES, file.getInt(offset)));
    while (history.hasRemaining()) {
      long header = history.readUnsigned();
      if (header / SLOT_COUNT >= age) {
        return;
      }
      int slot = (int) (header % SLOT_COUNT);
      for (int i = 0; i < width; i++) {
        long value = history.readSigned();
        if ((selectedSlots & (1 << slot)) != 0) {
          consumer.accept(slot, i, -value);
        }
      }
    }
  }

  private long getLocation(int blockIndex) {
    return file.getLong(getDirectoryEntry(blockIndex) + LOCATION_FIELD);
  }

  private long computeRowsBytes(long location, int slotMask) {
    return (long) Integer.bitCount(slotMask)
        * width
        * (isWide(location) ? Long.BYTES : Integer.BYTES);
  }

  private int getSlotMask(int blockIndex) {
    return file.getInt(getDirectoryEntry(blockIndex) + SLOT_MASK_FIELD);
  }

  private long getDirectoryEntry(int blockIndex) {
    return directoryOffset + (long) blockIndex * DIRECTORY_ENTRY_BYTES;
  }

  private static boolean isWide(long location) {
    return (location & 1) != 0;
  }

  /** Returns the number of occupied slots before {@code slot}, from 0 to the slot count. */
  private static int countRowsBefore(int slotMask, int slot) {
    return Long.bitCount(slotMask & ((1L << slot) - 1));
  }
}
