package io.snaproll.rollup;

import io.snaproll.rollup.segment.Block;

/**
 * Operations on blocks. A block holds the cells of one series in {@link #SLOT_COUNT} consecutive
 * time buckets: one row of accumulators for each occupied slot. A row is the running total up to
 * and including its slot, so the total of a range of slots is the difference of two rows.
 *
 * <p>A total is one int of the slab of the block's {@link Page}, or two if the block is
 * <em>wide</em>, because one of its totals needs more. A block's <em>location</em> is one long,
 * with the mask of its occupied slots, whether it is wide, and its offset. The location of an empty
 * block is 0.
 *
 * <p>A cell's magnitude is below 2^{@link #CELL_BITS}, so no running total or difference overflows.
 * A {@link Table} keeps the multiples of that bound elsewhere.
 */
final class Blocks {
  static final int SLOT_COUNT = Block.SLOT_COUNT;
  static final int CELL_BITS = Block.CELL_BITS;

  private static final int ROW_CAPACITY_STEP = 4;
  private static final long WIDE_FLAG = 1L << 31;

  private Blocks() {}

  static long createLocation(int slotMask, boolean wide, int offset) {
    return ((long) slotMask << Integer.SIZE) | (wide ? WIDE_FLAG : 0) | offset;
  }

  /** Returns the mask of the slots from {@code fromSlot} up to {@code toSlot}. */
  static int createSlotMask(int fromSlot, int toSlot) {
    return (int) ((1L << toSlot) - (1L << fromSlot));
  }

  static int getSlotMask(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  static int getOffset(long location) {
    return (int) location & Integer.MAX_VALUE;
  }

  static boolean isWide(long location) {
    return (location & WIDE_FLAG) != 0;
  }

  /** Returns the slab index of a block's total; totals are numbered row by row. */
  static int getSlabIndex(long location, int totalIndex) {
    return getOffset(location) + (isWide(location) ? 2 * totalIndex : totalIndex);
  }

  static long getTotal(int[] slab, long location, int totalIndex) {
    int index = getSlabIndex(location, totalIndex);
    return isWide(location)
        ? Integer.toUnsignedLong(slab[index]) | ((long) slab[index + 1] << Integer.SIZE)
        : slab[index];
  }

  /**
   * Stores the first {@code count} of {@code totals} in a block, from {@code firstTotalIndex} on.
   */
  static void setTotals(int[] slab, long location, int firstTotalIndex, long[] totals, int count) {
    int start = getSlabIndex(location, firstTotalIndex);
    if (isWide(location)) {
      for (int i = 0; i < count; i++) {
        slab[start + 2 * i] = (int) totals[i];
        slab[start + 2 * i + 1] = (int) (totals[i] >>> Integer.SIZE);
      }
    } else {
      for (int i = 0; i < count; i++) {
        slab[start + i] = (int) totals[i];
      }
    }
  }

  static boolean needsWideBlock(long[] totals, int count) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= totals[i] ^ (int) totals[i];
    }
    return bits != 0;
  }

  /** Turns the first {@code count} of {@code cells} into running totals. */
  static void accumulateCells(long[] cells, int count, int width) {
    for (int i = width; i < count; i++) {
      cells[i] += cells[i - width];
    }
  }

  static int countRows(long location) {
    return Integer.bitCount(getSlotMask(location));
  }

  /** Returns the number of occupied slots before {@code slot}, from 0 to {@link #SLOT_COUNT}. */
  static int countRowsBefore(int slotMask, int slot) {
    return Long.bitCount(slotMask & ((1L << slot) - 1));
  }

  /** Returns the number of rows that a block of {@code rowCount} rows has room for. */
  static int computeRowCapacity(int rowCount) {
    return rowCount <= ROW_CAPACITY_STEP
        ? rowCount
        : (rowCount + ROW_CAPACITY_STEP - 1) & -ROW_CAPACITY_STEP;
  }

  /** Returns the number of ints that a block occupies for each accumulator. */
  static int computeSizeClass(int slotMask, boolean wide) {
    return computeRowCapacity(Integer.bitCount(slotMask)) * (wide ? 2 : 1);
  }

  /** Returns one accumulator's total over some rows, which is 0 for none. */
  static long sumAccumulator(
      int[] slab, long location, int width, int fromRow, int toRow, int accumulatorIndex) {
    if (fromRow == toRow) {
      return 0;
    }
    long total = getTotal(slab, location, (toRow - 1) * width + accumulatorIndex);
    return fromRow == 0
        ? total
        : total - getTotal(slab, location, (fromRow - 1) * width + accumulatorIndex);
  }

  /** Sets the start of {@code result} to the total of the rows, of which there is at least one. */
  static void sumRows(int[] slab, long location, int width, int fromRow, int toRow, long[] result) {
    int last = (toRow - 1) * width;
    int previous = fromRow == 0 ? last : (fromRow - 1) * width;
    long previousMask = fromRow == 0 ? 0 : -1;
    for (int i = 0; i < width; i++) {
      result[i] =
          getTotal(slab, location, last + i)
              - (getTotal(slab, location, previous + i) & previousMask);
    }
  }

  /** Sets the start of {@code result} to the cells of the rows, of which there is at least one. */
  static void readCells(
      int[] slab, long location, int width, int fromRow, int toRow, long[] result) {
    sumRows(slab, location, width, fromRow, fromRow + 1, result);
    int start = fromRow * width;
    if (!isWide(location)) {
      int offset = getOffset(location) + start;
      for (int i = width, end = (toRow - fromRow) * width; i < end; i++) {
        result[i] = (long) slab[offset + i] - slab[offset + i - width];
      }
      return;
    }
    for (int i = width; i < (toRow - fromRow) * width; i++) {
      result[i] = getTotal(slab, location, start + i) - getTotal(slab, location, start + i - width);
    }
  }

  static boolean isZero(long[] values, int offset, int length) {
    long bits = 0;
    for (int i = offset; i < offset + length; i++) {
      bits |= values[i];
    }
    return bits == 0;
  }
}
