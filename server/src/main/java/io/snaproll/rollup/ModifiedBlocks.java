package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A scan's copies of the blocks that changed after its snapshot, which one pass over the undo log
 * takes back to that snapshot. One thread owns it.
 */
final class ModifiedBlocks {
  private static final class BlockCopy {
    final int position;
    int slotMask;

    /** The accumulators of each slot in {@code slotMask}. */
    long[] cells = LongArrays.EMPTY_ARRAY;

    int selectedSlots;
    int undoneSlots;

    BlockCopy(int position) {
      this.position = position;
    }
  }

  private final TableLayout layout;
  private final int width;
  private final long[] buffer;
  private final CellIndex index = new CellIndex();
  private final List<BlockCopy> blocks = new ArrayList<>();
  private final BitSet series = new BitSet();
  private long firstTime = Long.MAX_VALUE;
  private long lastTime = Long.MIN_VALUE;

  ModifiedBlocks(TableLayout layout) {
    this.layout = layout;
    width = layout.accumulatorCount();
    buffer = new long[SLOT_COUNT * width];
  }

  /** The slices of one block arrive in ascending order. */
  void addBlock(int position, PageSlices.Slice slice, int entry) {
    int seriesIndex = slice.page().getSeriesIndex(entry);
    int number = index.intern(seriesIndex, slice.page().startTime());
    if (number == blocks.size()) {
      blocks.add(new BlockCopy(position));
      series.set(seriesIndex);
    }
    BlockCopy block = blocks.get(number);
    block.selectedSlots |= slice.getSlotMask();
    int fromSlot = Integer.numberOfTrailingZeros(block.selectedSlots);
    block.slotMask = slice.page().copyCells(entry, fromSlot, slice.toSlot(), buffer);
    block.cells = Arrays.copyOf(buffer, Integer.bitCount(block.slotMask) * width);
    firstTime = Math.min(firstTime, slice.computeFirstTime(layout));
    lastTime = Math.max(lastTime, slice.computeLastTime(layout));
  }

  /** A cell keeps its first image. The last log must be newer than the last {@link #addBlock}. */
  void undoChanges(UndoLog undoLog, long snapshotId) {
    undoLog.scanRecords(
        snapshotId, new UndoRuns.Selection(series, firstTime, lastTime), this::undoChange);
  }

  /** Passes the selected cells that exist, in the form of {@link TableReader#scan}. */
  void passCells(boolean byTime, int shift, CellConsumer consumer) {
    for (int number = 0; number < blocks.size(); number++) {
      BlockCopy block = blocks.get(number);
      int passedSlots = 0;
      int length = 0;
      for (int mask = block.slotMask, offset = 0; mask != 0; mask &= mask - 1, offset += width) {
        int slotBit = Integer.lowestOneBit(mask);
        if ((block.selectedSlots & slotBit) == 0 || Blocks.isZero(block.cells, offset, width)) {
          continue;
        }
        if (byTime || length == 0) {
          System.arraycopy(block.cells, offset, buffer, length, width);
          passedSlots |= slotBit;
          length += width;
        } else {
          for (int i = 0; i < width; i++) {
            buffer[i] += block.cells[offset + i];
          }
        }
      }
      if (passedSlots != 0) {
        consumer.accept(block.position, index.getTime(number), passedSlots, buffer, shift);
      }
    }
  }

  private void undoChange(int seriesIndex, long time, long[] records, int imageOffset) {
    int number = index.find(seriesIndex, layout.computeStartTime(time));
    if (number < 0) {
      return;
    }
    BlockCopy block = blocks.get(number);
    int slot = layout.computeSlot(time);
    if ((block.selectedSlots & ~block.undoneSlots & (1 << slot)) == 0) {
      return;
    }
    block.undoneSlots |= 1 << slot;
    int offset = Blocks.countRowsBefore(block.slotMask, slot) * width;
    if ((block.slotMask & (1 << slot)) == 0) {
      block.slotMask |= 1 << slot;
      long[] cells = Arrays.copyOf(block.cells, block.cells.length + width);
      System.arraycopy(block.cells, offset, cells, offset + width, block.cells.length - offset);
      block.cells = cells;
    }
    System.arraycopy(records, imageOffset, block.cells, offset, width);
  }
}
