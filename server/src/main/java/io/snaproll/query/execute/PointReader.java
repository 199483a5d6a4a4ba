package io.snaproll.query.execute;

import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.RowOrder;
import io.snaproll.rollup.CellConsumer;
import io.snaproll.rollup.CellScanner;
import io.snaproll.rollup.SeriesSelection;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cells of a few series in the order of the result, without sorting rows. It orders the
 * series by their keys and their blocks by time, and interleaves the blocks that cover the same
 * times. One thread owns it, for one query.
 */
final class PointReader implements CellConsumer {
  /** The cells of one series in one page, whose rows start at {@code nextRow}. */
  private static final class Block {
    final int position;
    final long startTime;
    final int slotMask;
    int nextRow;

    Block(int position, long startTime, int slotMask, int firstRow) {
      this.position = position;
      this.startTime = startTime;
      this.slotMask = slotMask;
      nextRow = firstRow;
    }
  }

  /** The series of one listed value are adjacent, so most are inserted this near the end. */
  private static final int NEAR_SERIES_COUNT = 4;

  private static final FastThreadLocal<long[]> BUFFERS = new FastThreadLocal<>();

  private final Query query;
  private final int width;
  private final DimensionValue[] keyValues;
  private final Rows rows;

  /** The positions of the series, in the order of their keys. */
  private final int[] order;

  /** By position, the first index in {@code order} of a series with the same key. */
  private final int[] ranks;

  /** Like {@code ranks}, for the keys that take precedence over the time. */
  private final int[] leadingRanks;

  /** In the order of the rows. */
  private Block[] blocks = {};

  private int blockCount;

  /** {@code rows} are empty, and have the key of each series. */
  PointReader(Query query, Rows rows) {
    this.query = query;
    this.rows = rows;
    keyValues = rows.keyValues();
    width = rows.accumulatorCount();
    order = new int[rows.keyCount()];
    ranks = new int[order.length];
    leadingRanks = new int[order.length];
  }

  /**
   * Fills the rows, and returns the indexes of those of the result. Returns null if a row by time
   * would need several terms, or if pages overlap in time.
   */
  int @Nullable [] tryRead(SeriesSelection[] selections) {
    boolean byTime = query.isByTime();
    boolean keysAreDistinct = rankSeries();
    boolean combinesCells = !byTime && query.combinesExtremes();
    boolean readsCells = byTime || combinesCells;
    for (int i = 0; readsCells && i < selections.length; i++) {
      if ((byTime && !keysAreDistinct) || !selections[i].reader().hasOneTermPerCell()) {
        return null;
      }
    }
    for (int rank = 0; !byTime && rank < order.length; rank++) {
      rows.addRow(order[rank], 0);
    }
    CellConsumer consumer =
        combinesCells
            ? new CellReader(
                query.view(),
                (position, _, sums, index) -> rows.combineRow(ranks[position], sums, index))
            : this;
    CellScanner.scan(
        selections,
        readsCells,
        getBuffer(CellScanner.computeBufferLength(width, readsCells)),
        consumer);
    if (!byTime) {
      return orderTotals();
    }
    return hasAlignedBlocks() ? orderCells() : null;
  }

  @Override
  public void accept(int position, long startTime, int slotMask, long[] addends, int shift) {
    if (query.isByTime()) {
      insertBlock(new Block(position, startTime, slotMask, rows.size()));
      rows.addRows(position, startTime, slotMask, addends);
    } else {
      rows.sums().addAll(ranks[position] * width, addends, 0, width, shift);
    }
  }

  private static long[] getBuffer(int length) {
    long[] buffer = BUFFERS.get();
    if (buffer == null || buffer.length < length) {
      buffer = new long[length];
      BUFFERS.set(buffer);
    }
    return buffer;
  }

  /** Returns whether all keys are distinct. */
  private boolean rankSeries() {
    RowOrder rowOrder = query.order();
    for (int position = 1; position < order.length; position++) {
      int low = 0;
      int high = position;
      for (int middle = Math.max(position / 2, position - NEAR_SERIES_COUNT);
          low < high;
          middle = (low + high) >>> 1) {
        if (rowOrder.compareKeys(keyValues, order[middle], position) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(order, low, order, low + 1, position - low);
      order[low] = position;
    }
    boolean distinct = true;
    for (int rank = 1; rank < order.length; rank++) {
      int previous = order[rank - 1];
      int position = order[rank];
      boolean repeated = rowOrder.compareKeys(keyValues, previous, position) == 0;
      distinct &= !repeated;
      ranks[position] = repeated ? ranks[previous] : rank;
      if (query.isByTime()) {
        leadingRanks[position] =
            rowOrder.compareLeadingKeys(keyValues, previous, position) == 0
                ? leadingRanks[previous]
                : rank;
      }
    }
    return distinct;
  }

  /** Blocks arrive page by page, which is nearly their order. */
  private void insertBlock(Block block) {
    if (blockCount == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * (blockCount + order.length));
    }
    int index = blockCount++;
    for (; index > 0 && precedes(block, blocks[index - 1]); index--) {
      blocks[index] = blocks[index - 1];
    }
    blocks[index] = block;
  }

  private boolean precedes(Block left, Block right) {
    if (leadingRanks[left.position] != leadingRanks[right.position]) {
      return leadingRanks[left.position] < leadingRanks[right.position];
    }
    return left.startTime != right.startTime
        ? left.startTime < right.startTime
        : ranks[left.position] < ranks[right.position];
  }

  /** Times that are not multiples of the bucket width are in pages of their own. */
  private boolean hasAlignedBlocks() {
    long bucketWidth = query.view().timeBucketWidth();
    for (int i = 0; bucketWidth > 1 && i < blockCount; i++) {
      if (blocks[i].startTime % bucketWidth != 0) {
        return false;
      }
    }
    return true;
  }

  private int[] orderTotals() {
    int[] rowIndexes = new int[(int) Math.min(order.length, query.limit())];
    int count = 0;
    for (int row = 0; row < order.length && count < rowIndexes.length; row++) {
      rowIndexes[count] = row;
      count += rows.hasLiveRows(row) ? 1 : 0;
    }
    return IntArrays.trim(rowIndexes, count);
  }

  private int[] orderCells() {
    int[] rowIndexes = new int[(int) Math.min(rows.size(), query.limit())];
    for (int from = 0, to = 0, count = 0; from < blockCount; from = to) {
      Block first = blocks[from];
      int slotMask = 0;
      while (to < blockCount
          && blocks[to].startTime == first.startTime
          && leadingRanks[blocks[to].position] == leadingRanks[first.position]) {
        slotMask |= blocks[to++].slotMask;
      }
      count = interleaveBlocks(from, to, slotMask, rowIndexes, count);
    }
    return rowIndexes;
  }

  /**
   * Appends the rows of some blocks to the {@code start} in {@code rowIndexes}, and returns the
   * end.
   */
  private int interleaveBlocks(int from, int to, int slotMask, int[] rowIndexes, int start) {
    int end = start;
    for (int slots = slotMask; slots != 0; slots &= slots - 1) {
      int slot = Integer.numberOfTrailingZeros(slots);
      for (int i = from; i < to && end < rowIndexes.length; i++) {
        Block block = blocks[i];
        int cellCount = (block.slotMask >>> slot) & 1;
        rowIndexes[end] = block.nextRow;
        block.nextRow += cellCount;
        end += cellCount;
      }
    }
    return end;
  }
}
