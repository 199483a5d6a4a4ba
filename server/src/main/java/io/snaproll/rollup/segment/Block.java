package io.snaproll.rollup.segment;

import static com.google.common.math.LongMath.saturatedAdd;

import io.snaproll.common.ByteWriter;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A buffer that adds up the terms of one series in {@link #SLOT_COUNT} consecutive time buckets.
 * <em>Packed</em> cells are the accumulators of the slots of a mask, slot by slot. One thread owns
 * it.
 *
 * <p>A restart runs these loops before they are optimized, when each call and branch updates a
 * profile counter that all threads share. They are therefore short, and call nothing.
 */
public final class Block {
  public static final int SLOT_COUNT = Integer.SIZE;

  /** The <em>excess</em> of a cell is in units of 2^CELL_BITS, and is stored apart from it. */
  public static final int CELL_BITS = 56;

  private final int width;
  private final long[] cells;
  private final ByteWriter history = new ByteWriter(0);

  /** By slot and accumulator, the magnitude of all negative changes in the history. */
  private long[] decreases = LongArrays.EMPTY_ARRAY;

  private int slotMask;

  public Block(int width) {
    this.width = width;
    cells = new long[SLOT_COUNT * width];
  }

  public void clear() {
    if (slotMask != 0) {
      Arrays.fill(
          cells,
          Integer.numberOfTrailingZeros(slotMask) * width,
          (SLOT_COUNT - Integer.numberOfLeadingZeros(slotMask)) * width,
          0);
    }
    slotMask = 0;
    if (history.size() > 0) {
      history.clear();
      Arrays.fill(decreases, 0);
    }
  }

  public void addValue(int slot, int accumulatorIndex, long value) {
    slotMask |= 1 << slot;
    cells[slot * width + accumulatorIndex] += value;
  }

  public void addPackedCells(int mask, long[] packed, int offset) {
    for (int slots = mask; slots != 0; slots &= slots - 1) {
      for (int i = Integer.numberOfTrailingZeros(slots) * width, end = i + width; i < end; i++) {
        cells[i] += packed[offset++];
      }
    }
    slotMask |= mask;
  }

  /**
   * Adds the cells in {@code mask} of a block that has a row for each of {@code occupiedMask}. Row
   * 0 would start at {@code offset} of {@code totals}, which has their rows and the one before.
   */
  void addRunningTotals(int occupiedMask, int mask, long[] totals, int offset) {
    for (long slots = Integer.toUnsignedLong(mask); slots != 0; ) {
      int fromSlot = Long.numberOfTrailingZeros(slots);
      int toSlot = Long.numberOfTrailingZeros(slots + Long.lowestOneBit(slots));
      int row = Integer.bitCount(occupiedMask & ((1 << fromSlot) - 1));
      int distance = offset + (row - fromSlot) * width;
      int i = fromSlot * width;
      for (int end = row == 0 ? i + width : i; i < end; i++) {
        cells[i] += totals[i + distance];
      }
      for (int end = toSlot * width; i < end; i++) {
        cells[i] += totals[i + distance] - totals[i + distance - width];
      }
      slots &= -1L << toSlot;
    }
    slotMask |= mask;
  }

  /** Adds the cells of {@code other}, and returns whether one of them may need a carry. */
  boolean addBlock(Block other) {
    long magnitudeBits = 0;
    int end = (SLOT_COUNT - Integer.numberOfLeadingZeros(other.slotMask)) * width;
    for (int i = Integer.numberOfTrailingZeros(other.slotMask) * width; i < end; i++) {
      long value = other.cells[i];
      cells[i] += value;
      magnitudeBits |= value ^ (value >> (Long.SIZE - 1));
    }
    slotMask |= other.slotMask;
    return magnitudeBits >>> (CELL_BITS - 1) != 0;
  }

  /**
   * Records that an added term belongs to the snapshot {@code age} before the segment's last, so
   * that a reader of an earlier one can subtract it. Calls are in ascending order of {@code age}.
   */
  public void recordChange(long age, int slot, long[] addends, int offset) {
    decreases = LongArrays.ensureCapacity(decreases, cells.length);
    history.writeUnsigned(age * SLOT_COUNT + slot);
    for (int i = 0; i < width; i++) {
      history.writeSigned(addends[offset + i]);
      decreases[slot * width + i] =
          saturatedAdd(decreases[slot * width + i], Math.max(0, -addends[offset + i]));
    }
  }

  /** Packs the cells that are not all zeros into {@code packed}, and returns their mask. */
  public int packCells(long[] packed) {
    int packedMask = 0;
    int length = 0;
    for (int slots = slotMask; slots != 0; slots &= slots - 1) {
      int offset = Integer.numberOfTrailingZeros(slots) * width;
      long bits = 0;
      for (int i = 0; i < width; i++) {
        packed[length + i] = cells[offset + i];
        bits |= cells[offset + i];
      }
      if (bits != 0) {
        packedMask |= Integer.lowestOneBit(slots);
        length += width;
      }
    }
    return packedMask;
  }

  /** Checks the invariant of a block that has all terms of its cells. */
  public void checkRowCounts(View view) {
    for (int slots = slotMask; slots != 0; slots &= slots - 1) {
      long rowCount = cells[Integer.numberOfTrailingZeros(slots) * width];
      if (rowCount < 0 && !view.allowsNegativeRowCounts()) {
        throw new IllegalStateException(
            "a stored group of view=%s has row_count=%d".formatted(view, rowCount));
      }
    }
  }

  int slotMask() {
    return slotMask;
  }

  long getValue(int slot, int accumulatorIndex) {
    return cells[slot * width + accumulatorIndex];
  }

  ByteWriter history() {
    return history;
  }

  /** Returns a value, at least 0, that an accumulator of a slot exceeds at no snapshot. */
  long computeBound(int slot, int accumulatorIndex) {
    int index = slot * width + accumulatorIndex;
    return saturatedAdd(Math.max(0, cells[index]), decreases.length == 0 ? 0 : decreases[index]);
  }
}
