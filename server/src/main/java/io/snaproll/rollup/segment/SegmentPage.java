package io.snaproll.rollup.segment;

import static io.snaproll.rollup.segment.Block.SLOT_COUNT;

import io.snaproll.common.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * The blocks of a {@link SegmentTable} for one run of time buckets, at one snapshot. The blocks are
 * followed by their directory, in order of series, and by their {@link PageSummary}s. A block is a
 * row of running totals for each occupied slot, and then its <em>history</em>, if the table has
 * one: the changes that a reader of an earlier snapshot subtracts, newest first. One thread owns
 * it.
 */
public final class SegmentPage {
  static final int ALL_SLOTS = -1;

  // The words of a page entry are these fields, and an upper bound for each accumulator.
  static final int START_TIME_FIELD = 0;
  private static final int BLOCKS_OFFSET_FIELD = 1;
  private static final int DIRECTORY_OFFSET_FIELD = 2;
  private static final int BLOCK_COUNT_FIELD = 3;
  private static final int CELL_COUNT_FIELD = 4;
  private static final int BOUNDS_FIELD = 5;

  // A directory entry is the series index, the slot mask, and the result of createLocation.
  static final int DIRECTORY_ENTRY_LENGTH = 2;
  private static final int DIRECTORY_ENTRY_BYTES = DIRECTORY_ENTRY_LENGTH * Long.BYTES;
  private static final int UNIT_TAG_SHIFT = Long.SIZE - Character.SIZE;

  private static final int MAX_INTERPOLATION_COUNT = 6;

  @FunctionalInterface
  public interface TotalConsumer {
    void accept(int seriesIndex, long total);
  }

  @FunctionalInterface
  private interface ValueConsumer {
    void accept(int slot, int accumulatorIndex, long value);
  }

  private final SegmentFile file;
  private final List<Integer> partitionTags;
  private final long[] pageEntry;
  private final int width;
  private final int seriesCount;

  /** The number of snapshots from the one that is read to the segment's last. */
  private final long age;

  private final int blockCount;

  /** The directory entry of the block {@code entryIndex}, which was read last. */
  private final long[] directoryEntry = new long[DIRECTORY_ENTRY_LENGTH];

  private int entryIndex = -1;
  private long[] rowWords = LongArrays.EMPTY_ARRAY;

  SegmentPage(SegmentFile file, SegmentFooter.TableEntry table, long[] pageEntry, long age) {
    this.file = file;
    this.pageEntry = pageEntry;
    this.age = age;
    partitionTags = table.partitionTags();
    width = table.width();
    seriesCount = table.seriesCount();
    blockCount = (int) pageEntry[BLOCK_COUNT_FIELD];
  }

  static int computeEntryBytes(int width) {
    return (BOUNDS_FIELD + width) * Long.BYTES;
  }

  static long createLocation(int unitTag, long offset, boolean wide) {
    return ((long) unitTag << UNIT_TAG_SHIFT) | (offset << 1) | (wide ? 1 : 0);
  }

  public long startTime() {
    return pageEntry[START_TIME_FIELD];
  }

  public int blockCount() {
    return blockCount;
  }

  public long cellCount() {
    return pageEntry[CELL_COUNT_FIELD];
  }

  public ByteRange getRange() {
    long end = getSummaryOffset(hasSummaries() ? partitionTags.size() + 1 : 0, 0);
    return new ByteRange(file, pageEntry[BLOCKS_OFFSET_FIELD], end);
  }

  public int getSeriesIndex(int blockIndex) {
    return (int) readEntry(blockIndex)[0];
  }

  /** Adds a block's cells in {@code selectedSlots} to {@code target}. */
  void addCells(int blockIndex, int selectedSlots, Block target) {
    addCells(getSlotMask(blockIndex), getLocation(blockIndex), selectedSlots, target);
  }

  /** Prefetches what {@link #addCells} or {@link #addTotals} reads of a block's rows. */
  public void prefetchRows(
      int slotMask,
      long location,
      int selectedSlots,
      boolean readsCells,
      LinePrefetcher prefetcher) {
    int fromRow = countRowsBefore(slotMask, Integer.numberOfTrailingZeros(selectedSlots));
    int toRow = countRowsBefore(slotMask, SLOT_COUNT - Integer.numberOfLeadingZeros(selectedSlots));
    if (fromRow < toRow) {
      long rowBytes = computeRowsBytes(location, 1);
      long start = getOffset(location) + Math.max(0, fromRow - 1) * rowBytes;
      long end = getOffset(location) + toRow * rowBytes;
      if (!readsCells && fromRow > 0) {
        prefetcher.addRange(file, start, start + rowBytes);
      }
      prefetcher.addRange(file, readsCells ? start : end - rowBytes, end);
    }
  }

  /** Adds the cells in {@code selectedSlots} of a block that a {@link BlockSearch} has found. */
  public void addCells(int slotMask, long location, int selectedSlots, Block target) {
    if ((slotMask & selectedSlots) != 0) {
      addRows(location, slotMask, slotMask & selectedSlots, target);
    }
    if (age > 0) {
      undoChanges(location, slotMask, selectedSlots, target::addValue);
    }
  }

  /** Adds a block's total over {@code selectedSlots} to {@code totals}. */
  public void addTotals(int slotMask, long location, int selectedSlots, long[] totals) {
    for (long slots = Integer.toUnsignedLong(selectedSlots); slots != 0; ) {
      int toSlot = Long.numberOfTrailingZeros(slots + Long.lowestOneBit(slots));
      int fromRow = countRowsBefore(slotMask, Long.numberOfTrailingZeros(slots));
      int toRow = countRowsBefore(slotMask, toSlot);
      if (fromRow < toRow) {
        addRow(location, toRow - 1, 1, totals);
      }
      if (fromRow < toRow && fromRow > 0) {
        addRow(location, fromRow - 1, -1, totals);
      }
      slots &= -1L << toSlot;
    }
    if (age > 0) {
      undoChanges(location, slotMask, selectedSlots, (_, i, value) -> totals[i] += value);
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

  SegmentFile file() {
    return file;
  }

  List<Integer> partitionTags() {
    return partitionTags;
  }

  /** Returns a value, at least 0, that no block's total over any slots exceeds. */
  long getBound(int accumulatorIndex) {
    return pageEntry[BOUNDS_FIELD + accumulatorIndex];
  }

  boolean hasSummaries() {
    return SummaryWriter.hasSummaries(blockCount, partitionTags.size() + 1);
  }

  long getSummaryOffset(int partition, int accumulatorIndex) {
    return getDirectoryOffset(blockCount)
        + ((long) partition * width + accumulatorIndex) * PageSummary.SIZE_BYTES;
  }

  int seriesCount() {
    return seriesCount;
  }

  int width() {
    return width;
  }

  long age() {
    return age;
  }

  /** Returns the index of the first block whose series is at least {@code seriesIndex}. */
  int findFirstBlock(int seriesIndex) {
    int low = Math.max(0, seriesIndex - (seriesCount - blockCount));
    int high = Math.min(blockCount, seriesIndex);
    long overshoot = 0;
    for (int probeCount = 0; low < high; probeCount++) {
      long distance = seriesIndex - (entryIndex < 0 ? -1L : (int) directoryEntry[0]);
      long estimate = entryIndex + (distance + overshoot) * blockCount / seriesCount;
      int probe =
          probeCount < MAX_INTERPOLATION_COUNT
              ? Math.clamp(estimate, low, high - 1)
              : (low + high) >>> 1;
      // Adjacent blocks are at least one series apart.
      int remainder = seriesIndex - getSeriesIndex(probe);
      low = Math.max(low, remainder > 0 ? probe + 1 : probe + remainder);
      high = (int) Math.min(high, (long) probe + Math.max(0, remainder));
      overshoot = Integer.signum(remainder) * ((1L << probeCount) - 1) * seriesCount / blockCount;
    }
    return low;
  }

  /**
   * Copies the directory entries of {@code count} blocks, each a series with its slot mask, and a
   * location.
   */
  void copyEntries(int firstBlock, int count, long[] entries) {
    file.copyWords(getDirectoryOffset(firstBlock), entries, DIRECTORY_ENTRY_LENGTH * count);
  }

  static int getUnitTag(long location) {
    return (int) (location >>> UNIT_TAG_SHIFT);
  }

  long sumBlock(long location, int slotMask, int selectedSlots, int accumulatorIndex) {
    long total = sumSlots(location, slotMask, selectedSlots, accumulatorIndex);
    if (age == 0) {
      return total;
    }
    long[] changes = new long[width];
    undoChanges(location, slotMask, selectedSlots, (_, i, value) -> changes[i] += value);
    return total + changes[accumulatorIndex];
  }

  /** Copies the rows of {@code slots}, which are occupied, and the row before them, in one read. */
  private void addRows(long location, int slotMask, int slots, Block target) {
    int fromRow = Math.max(0, countRowsBefore(slotMask, Integer.numberOfTrailingZeros(slots)) - 1);
    int toRow = countRowsBefore(slotMask, SLOT_COUNT - Integer.numberOfLeadingZeros(slots));
    int offset = copyRows(location, fromRow, toRow);
    target.addRunningTotals(slotMask, slots, rowWords, offset);
  }

  private void addRow(long location, int row, int sign, long[] totals) {
    int offset = copyRows(location, row, row + 1) + row * width;
    for (int i = 0; i < width; i++) {
      totals[i] += sign * rowWords[offset + i];
    }
  }

  /**
   * Copies running totals to {@code rowWords}, and returns the index at which row 0 would start.
   */
  private int copyRows(long location, int fromRow, int toRow) {
    int shift = isWide(location) ? 0 : 1;
    int firstWord = (fromRow * width) >> shift;
    int wordCount = ((toRow * width + shift) >> shift) - firstWord;
    rowWords = LongArrays.ensureCapacity(rowWords, wordCount << shift, 0);
    file.copyWords(getOffset(location) + (long) firstWord * Long.BYTES, rowWords, wordCount);
    if (!isWide(location)) {
      widenTotals(rowWords, wordCount);
    }
    return -(firstWord << shift);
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
        ? file.getLong(getOffset(location) + index * Long.BYTES)
        : file.getInt(getOffset(location) + index * Integer.BYTES);
  }

  /** Passes the negation of each selected change that is later than the snapshot. */
  private void undoChanges(long location, int slotMask, int selectedSlots, ValueConsumer consumer) {
    long offset = getOffset(location) + computeRowsBytes(location, slotMask);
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

  long getLocation(int blockIndex) {
    return readEntry(blockIndex)[1];
  }

  private long computeRowsBytes(long location, int slotMask) {
    return (long) Integer.bitCount(slotMask)
        * width
        * (isWide(location) ? Long.BYTES : Integer.BYTES);
  }

  private int getSlotMask(int blockIndex) {
    return (int) (readEntry(blockIndex)[0] >>> Integer.SIZE);
  }

  private long[] readEntry(int blockIndex) {
    if (entryIndex != blockIndex) {
      entryIndex = -1; // A failed read leaves arbitrary words.
      file.copyWords(getDirectoryOffset(blockIndex), directoryEntry, DIRECTORY_ENTRY_LENGTH);
      entryIndex = blockIndex;
    }
    return directoryEntry;
  }

  long getDirectoryOffset(int blockIndex) {
    return pageEntry[DIRECTORY_OFFSET_FIELD] + (long) blockIndex * DIRECTORY_ENTRY_BYTES;
  }

  private static long getOffset(long location) {
    return (location << Character.SIZE) >>> (Character.SIZE + 1);
  }

  private static boolean isWide(long location) {
    return (location & 1) != 0;
  }

  /** Returns the number of occupied slots before {@code slot}, from 0 to the slot count. */
  private static int countRowsBefore(int slotMask, int slot) {
    return Long.bitCount(slotMask & ((1L << slot) - 1));
  }
}
