package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;

import io.snaproll.rollup.PageSlices.Slice;

/**
 * One accumulator of a {@link Page} in the other layout: for each slot, a column over the series
 * with the 16 leading bits of the cells. A ranking of similar series, which {@link SeriesBounds}
 * cannot tell apart, streams 2 bytes for each cell and then reads only a few blocks.
 *
 * <p>The writer changes an element after it has published the cell's undo record, and replaces the
 * columns when a cell does not fit. They are therefore valid for each series that has no undo
 * record after the reader's snapshot.
 */
final class CoarseColumns {
  /** The largest cell of a new column has this many bits, which leaves it room to grow fourfold. */
  private static final int INITIAL_BITS = Short.SIZE - 3;

  private final int accumulatorIndex;
  private final int seriesCapacity;

  /** By slot, the number of low bits that its elements omit; they are rounded down. */
  private final byte[] shifts = new byte[SLOT_COUNT];

  private final short[] elements;

  /** A hint for {@link CoarseColumnSet}, which needs no synchronization. */
  private boolean recentlyRead = true;

  /** Writer only. */
  CoarseColumns(Page page, int width, int accumulatorIndex, int seriesCount) {
    this.accumulatorIndex = accumulatorIndex;
    seriesCapacity = computeCapacity(seriesCount);
    elements = new short[Math.multiplyExact(seriesCapacity, SLOT_COUNT)];
    long[] magnitudes = new long[SLOT_COUNT];
    visitCells(page, width, (_, slot, cell) -> magnitudes[slot] |= Math.abs(cell));
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      int bitCount = Long.SIZE - Long.numberOfLeadingZeros(magnitudes[slot]);
      shifts[slot] = (byte) Math.max(0, bitCount - INITIAL_BITS);
    }
    visitCells(page, width, this::trySetCell);
  }

  static long estimateSizeBytes(int seriesCount) {
    return (long) computeCapacity(seriesCount) * SLOT_COUNT * Short.BYTES;
  }

  int accumulatorIndex() {
    return accumulatorIndex;
  }

  long estimateSizeBytes() {
    return (long) elements.length * Short.BYTES;
  }

  /** Returns false if the series or the cell does not fit. Writer only. */
  boolean trySetCell(int seriesIndex, int slot, long cell) {
    long element = cell >> shifts[slot];
    if (seriesIndex >= seriesCapacity || element != (short) element) {
      return false;
    }
    elements[slot * seriesCapacity + seriesIndex] = (short) element;
    return true;
  }

  /** Returns whether the columns were read since the last call. */
  boolean takeRecentlyRead() {
    boolean result = recentlyRead;
    recentlyRead = false;
    return result;
  }

  int findMaxShift(Slice slice) {
    int maxShift = 0;
    for (int slot = slice.fromSlot(); slot < slice.toSlot(); slot++) {
      maxShift = Math.max(maxShift, shifts[slot]);
    }
    return maxShift;
  }

  /** Adds each cell of the slice, in units of 2^{@code shift} and rounded down, to its series. */
  void addCells(Slice slice, int shift, int[] totals, int seriesCount) {
    if (!recentlyRead) {
      recentlyRead = true;
    }
    for (int slot = slice.fromSlot(); slot < slice.toSlot(); slot++) {
      int extraShift = Math.min(Short.SIZE, shift - shifts[slot]);
      int offset = slot * seriesCapacity;
      for (int i = 0, count = Math.min(seriesCount, seriesCapacity); i < count; i++) {
        totals[i] += elements[offset + i] >> extraShift;
      }
    }
  }

  private static int computeCapacity(int seriesCount) {
    return seriesCount + seriesCount / 8 + 1;
  }

  private interface CellVisitor {
    void visitCell(int seriesIndex, int slot, long cell);
  }

  private void visitCells(Page page, int width, CellVisitor visitor) {
    for (int entry = 0; entry < page.entryCapacity(); entry++) {
      long location = page.getLocation(entry);
      int index = Blocks.getOffset(location) + accumulatorIndex;
      long previousTotal = 0;
      for (int slots = Blocks.getSlotMask(location); slots != 0; slots &= slots - 1) {
        long total = page.slab()[index];
        int slot = Integer.numberOfTrailingZeros(slots);
        visitor.visitCell(page.getSeriesIndex(entry), slot, total - previousTotal);
        previousTotal = total;
        index += width;
      }
    }
  }
}
