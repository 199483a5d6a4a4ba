package io.snaproll.rollup;

import static io.snaproll.rollup.UndoRuns.IMAGE_OFFSET;
import static io.snaproll.rollup.UndoRuns.TIME_OFFSET;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * What each of a range of snapshots added to the cells of a table, or to their excess, in snapshot
 * order. A change is the difference between a cell's consecutive images in the {@link UndoLog}, so
 * the apply keeps no second record of it. Any thread may create one, and then owns it.
 */
final class CellChanges {
  private final HeapReader reader;
  private final boolean excess;
  private final long afterId;
  private final int width;
  private final int stride;

  /** Undo records whose images have been replaced by addends. */
  private final long[] records;

  /**
   * Reads the changes after {@code afterId}, up to {@code lastId}.
   *
   * @throws SnapshotUnavailableException if the table has released some of these snapshots
   */
  CellChanges(Shard shard, Table table, boolean excess, long afterId, long lastId) {
    this.excess = excess;
    this.afterId = afterId;
    reader = shard.openHeapReader(table, TimeRanges.NONE, lastId);
    UndoLog log = reader.getCompleteUndoLog(excess, afterId);
    width = table.layout().accumulatorCount();
    stride = log.stride();
    records = log.copyRecords(log.findFirstAfter(afterId), log.findFirstAfter(lastId));
    CellIndex cells = new CellIndex();
    for (int i = 0; i < size(); i++) {
      cells.intern(getSeriesIndex(i), getTime(i));
    }
    long[] values = readValues(cells);
    for (int i = size() - 1; i >= 0; i--) {
      int offset = cells.find(getSeriesIndex(i), getTime(i)) * width;
      for (int j = 0; j < width; j++) {
        long image = records[getOffset(i) + j];
        records[getOffset(i) + j] = values[offset + j] - image;
        values[offset + j] = image;
      }
    }
  }

  int size() {
    return records.length / stride;
  }

  long getSnapshotId(int index) {
    return afterId
        + Integer.toUnsignedLong((int) (records[index * stride] >>> Integer.SIZE) - (int) afterId);
  }

  int getSeriesIndex(int index) {
    return UndoRuns.getSeriesIndex(records, index * stride);
  }

  long getTime(int index) {
    return records[index * stride + TIME_OFFSET];
  }

  long[] addends() {
    return records;
  }

  /** Returns the offset of a change in {@link #addends}. */
  int getOffset(int index) {
    return index * stride + IMAGE_OFFSET;
  }

  /** Returns the accumulators of {@code cells} at the last snapshot. It reads only their blocks. */
  private long[] readValues(CellIndex cells) {
    TableLayout layout = reader.layout();
    Long2ObjectMap<Int2IntMap> slotMasksByPage = new Long2ObjectOpenHashMap<>();
    for (int number = 0; number < cells.size(); number++) {
      long time = cells.getTime(number);
      slotMasksByPage
          .computeIfAbsent(layout.computeStartTime(time), _ -> new Int2IntLinkedOpenHashMap(1))
          .mergeInt(cells.getSeriesIndex(number), 1 << layout.computeSlot(time), Integer::sum);
    }
    long[] values = new long[Math.multiplyExact(cells.size(), width)];
    for (Long2ObjectMap.Entry<Int2IntMap> page : slotMasksByPage.long2ObjectEntrySet()) {
      long pageTime = page.getLongKey();
      int[] series = page.getValue().keySet().toIntArray();
      int[] changedSlots = page.getValue().values().toIntArray();
      CellConsumer consumer =
          (position, startTime, slotMask, addends, shift) -> {
            for (int slots = slotMask & changedSlots[position]; slots != 0; slots &= slots - 1) {
              int slot = Integer.numberOfTrailingZeros(slots);
              int number = cells.find(series[position], layout.computeTime(startTime, slot));
              System.arraycopy(
                  addends,
                  Blocks.countRowsBefore(slotMask, slot) * width,
                  values,
                  number * width,
                  width);
            }
          };
      reader.scanPage(pageTime, excess, series, consumer);
    }
    return values;
  }
}
