package io.snaproll.rollup;

/**
 * Operations on blocks. A block holds the cells of one series in {@link #SLOT_COUNT} consecutive
 * time buckets: one row of accumulators for each occupied slot. A row is the running total up to
 * and including its slot, so the total of a range of slots is the difference of two rows.
 *
 * <p>A block's <em>location</em> is one long, with the mask of its occupied slots and its offset in
 * the slab of its {@link Page}. The location of an empty block is 0.
 *
 * <p>A cell's magnitude is below 2^{@link #CELL_BITS}, so no running total or difference overflows.
 * A {@link Table} keeps the multiples of that bound elsewhere.
 */
final class Blocks {
  static final int SLOT_COUNT = Integer.SIZE;
  static final int CELL_BITS = 56;

  private static final int ROW_CAPACITY_STEP = 4;

  private Blocks() {}

  static long createLocation(int slotMask, int offset) {
    return ((long) slotMask << Integer.SIZE) | offset;
  }

  /** Returns the mask of the slots from {@code fromSlot} up to {@code toSlot}. */
  static int createSlotMask(int fromSlot, int toSlot) {
    return (int) ((1L << toSlot) - (1L << fromSlot));
  }

  static int getSlotMask(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  static int getOffset(long location) {
    return (int) location;
  }

  static int countRows(long location) {
    return Integer.bitCount(getSlotMask(location));
  }

  /** Returns the number of occupied slots before {@code slot}, from 0 to {@link #SLOT_COUNT}. */
  static int countRowsBefore(int slotMask, int slot) {
    return Long.bitCount(slotMask & ((1L << slot) - 1));
  }

  /** Returns the number of rows that a block of {@code rowCount} rows occupies in its slab. */
  static int computeRowCapacity(int rowCount) {
    return rowCount <= ROW_CAPACITY_STEP
        ? rowCount
        : (rowCount + ROW_CAPACITY_STEP - 1) & -ROW_CAPACITY_STEP;
  }

  /** Sets the start of {@code result} to the total of the rows, of which there is at least one. */
  static void sumRows(
      long[] slab, long location, int width, int fromRow, int toRow, long[] result) {
    int offset = getOffset(location);
    int last = offset + (toRow - 1) * width;
    int previous = fromRow == 0 ? last : offset + (fromRow - 1) * width;
    long previousMask = fromRow == 0 ? 0 : -1;
    for (int i = 0; i < width; i++) {
      result[i] = slab[last + i] - (slab[previous + i] & previousMask);
    }
  }

  /** Sets the start of {@code result} to the cells of the rows, of which there is at least one. */
  static void readCells(
      long[] slab, long location, int width, int fromRow, int toRow, long[] result) {
    sumRows(slab, location, width, fromRow, fromRow + 1, result);
    int start = getOffset(location) + fromRow * width;
    for (int i = width; i < (toRow - fromRow) * width; i++) {
      result[i] = slab[start + i] - slab[start + i - width];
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
