package io.snaproll.bench;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Sums of a fixed number of values for each non-negative key, in one open-addressing array. A group
 * whose sums are all zero keeps its slot and counts as absent. Concurrent reads are safe while
 * nothing is added.
 */
final class GroupTable {
  private static final int INITIAL_SLOT_COUNT = 8;

  /** A slot is the complement of its key, or 0 if it is free, followed by the sums. */
  private long[] cells = new long[0];

  private int slotLength = 1;
  private int slotCount;
  private int usedSlotCount;

  /** Every call must pass the same number of {@code values}. */
  void addToGroup(long key, long[] values) {
    if (usedSlotCount * 5L >= slotCount * 4L) {
      growSlots(1 + values.length);
    }
    int offset = findOffset(key);
    if (cells[offset] == 0) {
      cells[offset] = ~key;
      usedSlotCount++;
    }
    for (long value : values) {
      offset++;
      cells[offset] = Math.addExact(cells[offset], value);
    }
  }

  /** Returns 0 for an absent group. */
  long getSum(long key, int valueIndex) {
    return slotCount == 0 ? 0 : cells[findOffset(key) + 1 + valueIndex];
  }

  /** Returns a copy of the sums of an existing group. */
  long[] getSums(long key) {
    return copySums(findOffset(key), new long[slotLength - 1]);
  }

  /** Calls {@code consumer} unless the group is absent. */
  void readGroup(long key, DenseHistory.GroupConsumer consumer) {
    if (slotCount > 0 && hasGroup(findOffset(key))) {
      consumer.acceptGroup(key, getSums(key));
    }
  }

  /** Reads all groups in no order. {@code consumer} must not keep the array of sums. */
  void readGroups(DenseHistory.GroupConsumer consumer) {
    long[] sums = new long[slotLength - 1];
    for (int offset = 0; offset < cells.length; offset += slotLength) {
      if (hasGroup(offset)) {
        consumer.acceptGroup(~cells[offset], copySums(offset, sums));
      }
    }
  }

  LongStream streamKeys() {
    return IntStream.range(0, slotCount)
        .map(slot -> slot * slotLength)
        .filter(this::hasGroup)
        .mapToLong(offset -> ~cells[offset]);
  }

  private boolean hasGroup(int offset) {
    for (int index = 1; index < slotLength; index++) {
      if (cells[offset + index] != 0) {
        return true;
      }
    }
    return false;
  }

  private long[] copySums(int offset, long[] sums) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] = cells[offset + 1 + index];
    }
    return sums;
  }

  /** Returns the offset of the slot of {@code key}, or of the free slot that it would take. */
  private int findOffset(long key) {
    int offset =
        (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), slotCount) * slotLength;
    while (cells[offset] != 0 && cells[offset] != ~key) {
      offset = offset + slotLength == cells.length ? 0 : offset + slotLength;
    }
    return offset;
  }

  private void growSlots(int newSlotLength) {
    long[] oldCells = cells;
    slotLength = newSlotLength;
    slotCount = Math.max(INITIAL_SLOT_COUNT, slotCount + slotCount / 2);
    cells = new long[Math.multiplyExact(slotCount, slotLength)];
    for (int offset = 0; offset < oldCells.length; offset += slotLength) {
      if (oldCells[offset] != 0) {
        System.arraycopy(oldCells, offset, cells, findOffset(~oldCells[offset]), slotLength);
      }
    }
  }
}
