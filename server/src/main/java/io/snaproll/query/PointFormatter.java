package io.snaproll.query;

import io.netty.util.concurrent.FastThreadLocal;
import io.snaproll.change.DimensionValue;
import io.snaproll.rollup.CellConsumer;
import io.snaproll.rollup.CellScanner;
import io.snaproll.rollup.SeriesSelection;
import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Formats the cells of a few series as JSON, without {@link Rows} and without sorting rows. It
 * orders the series by their keys and their blocks by time, and interleaves the blocks that cover
 * the same times. One thread owns it, for one query.
 */
final class PointFormatter implements CellConsumer {
  private static final FastThreadLocal<Workspace> WORKSPACES =
      new FastThreadLocal<>() {
        @Override
        protected Workspace initialValue() {
          return new Workspace();
        }
      };

  /** The arrays that a thread reuses, so that they stay in the CPU caches. */
  private static final class Workspace {
    long[] buffer = LongArrays.EMPTY_ARRAY;
    final Sums cells = new Sums();
  }

  /** The cells of one series in one page, whose sums start at {@code nextSumIndex}. */
  private static final class Block {
    final int position;
    final long startTime;
    final int slotMask;
    int nextSumIndex;

    Block(int position, long startTime, int slotMask, int sumIndex) {
      this.position = position;
      this.startTime = startTime;
      this.slotMask = slotMask;
      nextSumIndex = sumIndex;
    }
  }

  private final Query query;
  private final int width;
  private final DimensionValue[] keyValues;
  private final Workspace workspace = WORKSPACES.get();
  private final Sums sums;

  /** The positions of the series, in the order of their keys. */
  private final int[] order;

  /** By position, the first index in {@code order} of a series with the same key. */
  private final int[] ranks;

  /** Like {@code ranks}, for the keys that take precedence over the time. */
  private final int[] leadingRanks;

  /** In the order of the rows. */
  private Block[] blocks = {};

  private int blockCount;
  private int sumCount;
  private int rowCount;

  /** {@code keyValues} has the key of each of {@code seriesCount} series. */
  PointFormatter(Query query, DimensionValue[] keyValues, int seriesCount) {
    this.query = query;
    this.keyValues = keyValues;
    width = query.view().accumulatorCount();
    sums = query.isByTime() ? workspace.cells : new Sums();
    order = new int[seriesCount];
    ranks = new int[seriesCount];
    leadingRanks = new int[seriesCount];
  }

  /** Returns null if a row by time would need several terms, or if pages overlap in time. */
  @Nullable QueryResult tryFormat(SeriesSelection[] selections) {
    boolean byTime = query.isByTime();
    boolean keysAreDistinct = rankSeries();
    for (int i = 0; byTime && i < selections.length; i++) {
      if (!keysAreDistinct || !selections[i].reader().hasOneTermPerCell()) {
        return null;
      }
    }
    sums.reserve(order.length * width);
    int bufferLength = CellScanner.computeBufferLength(width, byTime);
    if (workspace.buffer.length < bufferLength) {
      workspace.buffer = new long[bufferLength];
    }
    CellScanner.scan(selections, byTime, workspace.buffer, this);
    if (!hasAlignedBlocks()) {
      return null;
    }
    int maxRowCount = byTime ? sumCount / width : order.length;
    long rowBytes = query.shape().layout().estimateMaxRowBytes(keyValues, order.length);
    if (query.keepsRows() || maxRowCount * rowBytes > QueryResult.MAX_RETAINED_JSON_BYTES) {
      Rows rows = new Rows(query, WorkLimits.NONE);
      rows.setKeys(keyValues, order.length);
      rows.reserve(maxRowCount);
      writeRows(rows);
      return QueryResult.ofOrderedRows(query, rows);
    }
    JsonWriter writer = JsonWriter.startJson(query.shape(), keyValues);
    writeRows(writer);
    return QueryResult.ofJson(query, writer.finishJson(), rowCount);
  }

  private void writeRows(RowSink writer) {
    if (query.isByTime()) {
      writeCells(writer);
    } else {
      writeTotals(writer);
    }
  }

  @Override
  public void accept(int position, long startTime, int slotMask, long[] addends, int shift) {
    if (!query.isByTime()) {
      sums.addAll(ranks[position] * width, addends, 0, width, shift);
      return;
    }
    int length = Integer.bitCount(slotMask) * width;
    sums.reserve(sumCount + length);
    sums.setAll(sumCount, addends, length);
    insertBlock(new Block(position, startTime, slotMask, sumCount));
    sumCount += length;
  }

  /** Returns whether all keys are distinct. */
  private boolean rankSeries() {
    RowOrder rowOrder = query.order();
    for (int position = 1; position < order.length; position++) {
      int low = 0;
      int high = position;
      while (low < high) {
        int middle = (low + high) >>> 1;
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

  private void writeTotals(RowSink writer) {
    for (int rank = 0; rank < order.length && rowCount < query.limit(); rank++) {
      if (sums.getValue(rank * width) > 0) {
        writer.appendRow(query.shape().layout(), order[rank], 0, sums, rank * width);
        rowCount++;
      }
    }
  }

  private void writeCells(RowSink writer) {
    for (int from = 0, to = 0; from < blockCount; from = to) {
      Block first = blocks[from];
      int slots = 0;
      while (to < blockCount
          && blocks[to].startTime == first.startTime
          && leadingRanks[blocks[to].position] == leadingRanks[first.position]) {
        slots |= blocks[to++].slotMask;
      }
      interleaveBlocks(from, to, slots, writer);
    }
  }

  private void interleaveBlocks(int from, int to, int slotMask, RowSink writer) {
    RowLayout layout = query.shape().layout();
    long bucketWidth = query.view().timeBucketWidth();
    long limit = query.limit();
    for (int slots = slotMask; slots != 0; slots &= slots - 1) {
      int slot = Integer.numberOfTrailingZeros(slots);
      long time = blocks[from].startTime + slot * bucketWidth;
      for (int i = from; i < to; i++) {
        Block block = blocks[i];
        if ((block.slotMask & (1 << slot)) != 0 && rowCount < limit) {
          writer.appendRow(layout, block.position, time, sums, block.nextSumIndex);
          block.nextSumIndex += width;
          rowCount++;
        }
      }
    }
  }
}
