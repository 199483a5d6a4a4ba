package io.snaproll.query.execute;

import io.snaproll.rollup.CellConsumer;
import io.snaproll.rollup.TableReader;
import io.snaproll.schema.View;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;

/**
 * Turns the terms of a scan by time into whole cells, which a minimum or a maximum needs. One
 * thread owns it.
 */
final class CellReader implements CellConsumer {
  @FunctionalInterface
  interface Target {
    /** The cell's accumulators start at {@code firstIndex}, and are valid during the call. */
    void acceptCell(int position, long time, Sums sums, int firstIndex);
  }

  private final int width;
  private final long bucketWidth;
  private final Target target;
  private final Sums terms = new Sums();

  CellReader(View view, Target target) {
    width = view.accumulatorCount();
    bucketWidth = view.timeBucketWidth();
    this.target = target;
  }

  /** Passes the cells of {@code series}. One whose row count is 0 may be among them. */
  void readCells(TableReader reader, int[] series) {
    if (reader.hasOneTermPerCell()) {
      reader.scan(series, true, this);
      return;
    }
    for (int position = 0; position < series.length; position++) {
      Sums cells = new Sums();
      Long2IntMap indexesByTime = new Long2IntLinkedOpenHashMap();
      reader.scan(
          new int[] {series[position]},
          true,
          (_, startTime, slotMask, addends, shift) -> {
            for (int slots = slotMask, offset = 0;
                slots != 0;
                slots &= slots - 1, offset += width) {
              long time = startTime + Integer.numberOfTrailingZeros(slots) * bucketWidth;
              int index = indexesByTime.computeIfAbsent(time, _ -> indexesByTime.size() * width);
              cells.reserve(index + width);
              cells.addAll(index, addends, offset, width, shift);
            }
          });
      for (Long2IntMap.Entry cell : indexesByTime.long2IntEntrySet()) {
        target.acceptCell(position, cell.getLongKey(), cells, cell.getIntValue());
      }
    }
  }

  /** Only for a reader that {@link TableReader#hasOneTermPerCell}. */
  @Override
  public void accept(int position, long startTime, int slotMask, long[] addends, int shift) {
    terms.wrap(addends);
    for (int slots = slotMask, offset = 0; slots != 0; slots &= slots - 1, offset += width) {
      long time = startTime + Integer.numberOfTrailingZeros(slots) * bucketWidth;
      target.acceptCell(position, time, terms, offset);
    }
  }
}
