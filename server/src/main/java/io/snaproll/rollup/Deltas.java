package io.snaproll.rollup;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The net change of each cell in the snapshot being applied, numbered from 0. Writer only. */
final class Deltas {
  /** Above this size the arrays of a large snapshot are not kept for the next. */
  private static final int MAX_REUSED_SIZE = 512;

  private final int width;
  private CellIndex cells = new CellIndex();
  private long[] addends = LongArrays.EMPTY_ARRAY;

  Deltas(int width) {
    this.width = width;
  }

  int size() {
    return cells.size();
  }

  int getSeriesIndex(int number) {
    return cells.getSeriesIndex(number);
  }

  long getTime(int number) {
    return cells.getTime(number);
  }

  /** Returns the addends of all deltas, by number; {@link #findOffset} may replace the array. */
  long[] addends() {
    return addends;
  }

  /** Returns the offset of a cell's addends, which are zeros if the cell is new. */
  int findOffset(int seriesIndex, long time) {
    int offset = Math.multiplyExact(cells.intern(seriesIndex, time), width);
    if (offset == addends.length) {
      addends = Arrays.copyOf(addends, Math.max(width, Math.multiplyExact(offset, 2)));
    }
    return offset;
  }

  void add(int seriesIndex, long time, long[] source, int sourceOffset) {
    int offset = findOffset(seriesIndex, time);
    for (int i = 0; i < width; i++) {
      addends[offset + i] += source[sourceOffset + i];
    }
  }

  void clear() {
    if (size() > MAX_REUSED_SIZE) {
      cells = new CellIndex();
      addends = LongArrays.EMPTY_ARRAY;
    } else if (size() > 0) {
      Arrays.fill(addends, 0, size() * width, 0);
      cells.clear();
    }
  }
}
