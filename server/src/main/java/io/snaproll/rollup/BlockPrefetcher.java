package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.countRowsBefore;

/**
 * Collects elements of slabs and then loads them in one short loop, so that their cache misses
 * overlap; Java has no prefetch instruction. One thread owns it.
 */
final class BlockPrefetcher {
  private static final int CACHE_LINE_LENGTH = 8;
  private static final int MAX_CAPACITY = 64;

  private final int width;
  private final long[][] slabs;
  private final int[] indexes;
  private int count;
  private long loadedBits;

  BlockPrefetcher(int width, int expectedLineCount) {
    this.width = width;
    indexes = new int[Math.clamp(expectedLineCount, 1, MAX_CAPACITY)];
    slabs = new long[indexes.length][];
  }

  /** Adds the two rows whose difference is the total of a range of slots. */
  void addTotal(Page page, long location, int fromSlot, int toSlot) {
    int fromRow = countRowsBefore(Blocks.getSlotMask(location), fromSlot);
    int toRow = countRowsBefore(Blocks.getSlotMask(location), toSlot);
    if (toRow > 0) {
      addElement(page, Blocks.getOffset(location) + toRow * width - 1);
      addElement(page, Blocks.getOffset(location) + ((fromRow > 0 ? fromRow : toRow) - 1) * width);
    }
  }

  /** Adds the rows from which the cells in a range of slots are computed. */
  void addCells(Page page, long location, int fromSlot, int toSlot) {
    int start = Math.max(0, countRowsBefore(Blocks.getSlotMask(location), fromSlot) - 1) * width;
    int end = countRowsBefore(Blocks.getSlotMask(location), toSlot) * width;
    for (int index = end - 1; index >= start; index -= CACHE_LINE_LENGTH) {
      addElement(page, Blocks.getOffset(location) + index);
    }
  }

  /** Returns a value that the caller must store, or the compiler would remove the loads. */
  long loadElements() {
    for (int i = 0; i < count; i++) {
      loadedBits |= slabs[i][indexes[i]];
    }
    count = 0;
    return loadedBits;
  }

  private void addElement(Page page, int index) {
    if (count == indexes.length) {
      loadElements();
    }
    slabs[count] = page.slab();
    indexes[count++] = index;
  }
}
