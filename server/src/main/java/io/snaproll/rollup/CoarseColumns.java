package io.snaproll.rollup;

import static io.snaproll.rollup.Blocks.SLOT_COUNT;

import io.snaproll.rollup.segment.CellVisitor;
import io.snaproll.runtime.ArrayFootprint;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * One accumulator of a {@link Page} in the other layout: for each slot, a column over the series
 * with the 16 leading bits of the cells. A ranking of similar series, which {@link SeriesBounds}
 * cannot tell apart, streams 2 bytes for each cell and then reads only a few blocks. One more
 * column has the blocks' totals, for the pages that a long range covers entirely.
 *
 * <p>The writer changes an element after it has published the cell's undo record, and replaces the
 * columns when a cell does not fit. They are therefore valid for each series that has no undo
 * record after the reader's snapshot.
 */
final class CoarseColumns {
  /** The largest cell of a new column has this many bits, which leaves it room to grow fourfold. */
  private static final int INITIAL_BITS = Short.SIZE - 3;

  private static final int TOTAL_COLUMN = SLOT_COUNT;
  private static final int COLUMN_COUNT = SLOT_COUNT + 1;
  private static final int LANE_COUNT = Long.SIZE / Short.SIZE;
  private static final long LANE_MASK = 0xFFFF;
  private static final long SIGN_BITS = 0x8000_8000_8000_8000L;
  private static final long EVEN_LANE_ONES = 0x0000_0001_0000_0001L;

  private final int accumulatorIndex;
  private final int columnLength;

  /** By column, the number of low bits that its elements omit; they are rounded down. */
  private final byte[] shifts = new byte[COLUMN_COUNT];

  /** Each word has the elements of four series, so that one addition serves several. */
  private final long[] words;

  /** A hint for {@link CoarseColumnSet}, which needs no synchronization. */
  private boolean recentlyRead = true;

  /** Writer only. */
  CoarseColumns(Page page, int width, int accumulatorIndex, int seriesCount) {
    this(
        visitor -> visitCells(page, width, accumulatorIndex, visitor),
        accumulatorIndex,
        seriesCount);
  }

  /** {@code cells} passes each cell once. */
  CoarseColumns(Consumer<CellVisitor> cells, int accumulatorIndex, int seriesCount) {
    this.accumulatorIndex = accumulatorIndex;
    columnLength = computeColumnLength(seriesCount);
    words = new long[Math.multiplyExact(columnLength, COLUMN_COUNT)];
    long[] magnitudes = new long[COLUMN_COUNT];
    long[] totals = new long[seriesCount];
    cells.accept(
        (seriesIndex, slot, cell) -> {
          magnitudes[slot] |= Math.abs(cell);
          totals[seriesIndex] += cell;
        });
    for (long total : totals) {
      magnitudes[TOTAL_COLUMN] |= Math.abs(total);
    }
    for (int column = 0; column < COLUMN_COUNT; column++) {
      int bitCount = Long.SIZE - Long.numberOfLeadingZeros(magnitudes[column]);
      shifts[column] = (byte) Math.max(0, bitCount - INITIAL_BITS);
    }
    cells.accept(this::trySetElement);
    for (int seriesIndex = 0; seriesIndex < seriesCount; seriesIndex++) {
      trySetElement(seriesIndex, TOTAL_COLUMN, totals[seriesIndex]);
    }
  }

  static long estimateSizeBytes(int seriesCount) {
    return (long) computeColumnLength(seriesCount) * COLUMN_COUNT * Long.BYTES;
  }

  int accumulatorIndex() {
    return accumulatorIndex;
  }

  long estimateSizeBytes() {
    return ArrayFootprint.estimateBytes(words.length, Long.BYTES);
  }

  /** Returns the mask of the columns that add up to some slots. */
  static long selectColumns(int slotMask) {
    return slotMask == -1 ? 1L << TOTAL_COLUMN : Integer.toUnsignedLong(slotMask);
  }

  /** Returns false if the series, the cell or the total does not fit. Writer only. */
  boolean trySetCell(int seriesIndex, int slot, long cell, long blockTotal) {
    return trySetElement(seriesIndex, slot, cell)
        && trySetElement(seriesIndex, TOTAL_COLUMN, blockTotal);
  }

  private boolean trySetElement(int seriesIndex, int column, long value) {
    long element = value >> shifts[column];
    if (seriesIndex / LANE_COUNT >= columnLength || element != (short) element) {
      return false;
    }
    int index = column * columnLength + seriesIndex / LANE_COUNT;
    int laneShift = seriesIndex % LANE_COUNT * Short.SIZE;
    words[index] =
        (words[index] & ~(LANE_MASK << laneShift)) | ((element & LANE_MASK) << laneShift);
    return true;
  }

  /** Loads the cache line that {@link #trySetCell} would change. */
  long prefetchCell(int seriesIndex, int slot) {
    return words[slot * columnLength + Math.min(seriesIndex / LANE_COUNT, columnLength - 1)];
  }

  /** Returns whether the columns were read since the last call. */
  boolean takeRecentlyRead() {
    boolean result = recentlyRead;
    recentlyRead = false;
    return result;
  }

  int findMaxShift(int slotMask) {
    int maxShift = 0;
    for (long columns = selectColumns(slotMask); columns != 0; columns &= columns - 1) {
      maxShift = Math.max(maxShift, shifts[Long.numberOfTrailingZeros(columns)]);
    }
    return maxShift;
  }

  /** Returns the length of an array for the totals of {@code seriesCount} series. */
  static int computeTotalsLength(int seriesCount) {
    return 2 * Math.ceilDiv(seriesCount, LANE_COUNT);
  }

  /**
   * Adds each cell of some slots, in units of 2^{@code shift} and rounded down, to its series'
   * total. An element of {@code totals} holds two totals of 32 bits, for {@link #selectSeries}.
   */
  void addCells(int slotMask, int shift, long[] totals, int totalsLength) {
    if (!recentlyRead) {
      recentlyRead = true;
    }
    int wordCount = Math.min(totalsLength / 2, columnLength);
    for (long columns = selectColumns(slotMask); columns != 0; columns &= columns - 1) {
      int column = Long.numberOfTrailingZeros(columns);
      int extraShift = Math.min(Short.SIZE - 1, shift - shifts[column]);
      long mask = (LANE_MASK >>> extraShift) * EVEN_LANE_ONES;
      long bias = (1L << (Short.SIZE - 1 - extraShift)) * EVEN_LANE_ONES;
      int offset = column * columnLength;
      for (int i = 0; i < wordCount; i++) {
        long biased = (words[offset + i] ^ SIGN_BITS) >>> extraShift;
        totals[2 * i] += (biased & mask) - bias;
        totals[2 * i + 1] += ((biased >>> Short.SIZE) & mask) - bias;
      }
    }
  }

  static long getTotal(long[] totals, int seriesIndex) {
    long word = totals[seriesIndex / LANE_COUNT * 2 + seriesIndex % 2];
    return seriesIndex % LANE_COUNT < 2 ? (int) word : (word - (int) word) >> Integer.SIZE;
  }

  /** Adds to {@code series} those whose total is in the closed interval. */
  static void selectSeries(long[] totals, int totalsLength, long min, long max, BitSet series) {
    for (int i = 0; i < totalsLength; i++) {
      long low = (int) totals[i];
      long high = (totals[i] - low) >> Integer.SIZE;
      int seriesIndex = i / 2 * LANE_COUNT + i % 2;
      if (low >= min && low <= max) {
        series.set(seriesIndex);
      }
      if (high >= min && high <= max) {
        series.set(seriesIndex + 2);
      }
    }
  }

  private static int computeColumnLength(int seriesCount) {
    return (seriesCount + seriesCount / 8) / LANE_COUNT + 1;
  }

  private static void visitCells(Page page, int width, int accumulatorIndex, CellVisitor visitor) {
    for (int entry = 0; entry < page.entryCapacity(); entry++) {
      long location = page.getLocation(entry);
      int index = accumulatorIndex;
      long previousTotal = 0;
      for (int slots = Blocks.getSlotMask(location); slots != 0; slots &= slots - 1) {
        long total = Blocks.getTotal(page.slab(), location, index);
        int slot = Integer.numberOfTrailingZeros(slots);
        visitor.visitCell(page.getSeriesIndex(entry), slot, total - previousTotal);
        previousTotal = total;
        index += width;
      }
    }
  }
}
