package io.snaproll.rollup;

import static io.snaproll.rollup.segment.RoundedBounds.createLeader;
import static io.snaproll.rollup.segment.RoundedBounds.getLeaderBound;
import static io.snaproll.rollup.segment.RoundedBounds.getLeaderIndex;

import io.snaproll.rollup.segment.RoundedBounds;
import io.snaproll.runtime.ArrayFootprint;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Upper bounds of the totals that the series of a {@link Page} have over any of its slots. For each
 * partition of the series and each accumulator, up to {@link #MAX_LEADER_COUNT} <em>leaders</em>
 * have a bound of their own, and the <em>floor</em> bounds all other series. A series' bound never
 * decreases, so it holds for every snapshot and needs no versions.
 *
 * <p>A partition is one array: each accumulator's floor, then each one's highest bound, then each
 * one's leaders. A leader is one long, as in {@link RoundedBounds}, or 0 if it is unused; most
 * changes leave its rounded bound as it is. The writer raises the floor before it replaces a
 * leader, and a reader reads the floor last.
 */
final class SeriesBounds {
  static final int MAX_LEADER_COUNT = 16;

  /** Units are numbered as they appear, so the later ones are rare and get fewer leaders. */
  private static final int LARGE_PARTITION_COUNT = 8;

  private static final int MAX_SMALL_LEADER_COUNT = 2;
  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final long[][] NO_PARTITIONS = {};
  private static final int HEADER_ROW_COUNT = 2;

  private static final int ARRAY_OVERHEAD_BYTES = 24;

  private final int width;
  private volatile long[][] partitions = NO_PARTITIONS;
  private volatile long sizeBytes;

  /**
   * Bit {@code i % 64} is set once accumulator i of a cell is negative. Until then, a block's last
   * row has the sum of its positive cells. Only {@link Page#bounds} maintains it.
   */
  private long negativeAccumulatorMask;

  SeriesBounds(int width) {
    this.width = width;
  }

  /**
   * Copies the leaders to {@link #MAX_LEADER_COUNT} elements of {@code leaders} from {@code
   * offset}, which are 0, and returns the floor.
   */
  long readLeaders(int partition, int accumulatorIndex, long[] leaders, int offset) {
    long[] array = getPartition(partition);
    if (array.length == 0) {
      return 0;
    }
    int leaderCount = array.length / width - HEADER_ROW_COUNT;
    int start = HEADER_ROW_COUNT * width + accumulatorIndex * leaderCount;
    for (int i = 0; i < leaderCount; i++) {
      leaders[offset + i] = (long) ELEMENTS.getAcquire(array, start + i);
    }
    return (long) ELEMENTS.getAcquire(array, accumulatorIndex);
  }

  /** Returns the highest bound of any series in a partition. */
  long findMaxBound(int partition, int accumulatorIndex) {
    long[] array = getPartition(partition);
    return array.length == 0 ? 0 : (long) ELEMENTS.getOpaque(array, width + accumulatorIndex);
  }

  /** Must be called for the cells of a new block, before {@link #raiseBounds}. Writer only. */
  void recordCells(long[] cells, int length) {
    long mask = 0;
    for (int offset = 0; offset < length; offset += width) {
      for (int i = 0; i < width; i++) {
        mask |= (cells[offset + i] >>> (Long.SIZE - 1)) << i;
      }
    }
    if (mask != 0) {
      negativeAccumulatorMask |= mask;
    }
  }

  /** Makes the bounds of a series cover its block in {@code page}. Writer only. */
  void raiseBounds(int partition, int seriesIndex, Page page) {
    long location = page.findLocation(seriesIndex);
    for (int i = 0; i < width; i++) {
      raiseBound(partition, seriesIndex, i, computeBound(page, location, i));
    }
  }

  /**
   * Like {@link #raiseBounds}, for a block in which only one cell has changed. Returns whether a
   * rounded bound of the series has risen. Writer only.
   */
  boolean recordChange(
      SeriesDictionary dictionary, int seriesIndex, Page page, long[] oldCell, long[] newCell) {
    recordCells(newCell, width);
    long location = page.findLocation(seriesIndex);
    boolean hasRisen = false;
    for (int i = 0; i < width; i++) {
      long increase = Math.max(0, newCell[i]) - Math.max(0, oldCell[i]);
      if (increase > 0) {
        long bound = computeBound(page, location, i);
        if (bound == increase || createLeader(0, bound) != createLeader(0, bound - increase)) {
          raiseBound(dictionary.getPartition(seriesIndex), seriesIndex, i, bound);
          hasRisen = true;
        }
      }
    }
    return hasRisen;
  }

  /** Returns a copy without the series that are mapped to {@link Page#ABSENT}. Writer only. */
  SeriesBounds renumberSeries(IntUnaryOperator mapping) {
    long[][] copies = Arrays.stream(partitions).map(long[]::clone).toArray(long[][]::new);
    for (long[] array : copies) {
      for (int i = HEADER_ROW_COUNT * width; i < array.length; i++) {
        int newIndex = array[i] == 0 ? Page.ABSENT : mapping.applyAsInt(getLeaderIndex(array[i]));
        array[i] = newIndex == Page.ABSENT ? 0 : createLeader(newIndex, getLeaderBound(array[i]));
      }
    }
    SeriesBounds result = new SeriesBounds(width);
    result.negativeAccumulatorMask = negativeAccumulatorMask;
    result.publishPartitions(copies);
    return result;
  }

  long estimateSizeBytes() {
    return sizeBytes;
  }

  private void publishPartitions(long[][] newPartitions) {
    long newSizeBytes = 0;
    for (long[] array : newPartitions) {
      newSizeBytes += ARRAY_OVERHEAD_BYTES + ArrayFootprint.estimateBytes(array.length, Long.BYTES);
    }
    sizeBytes = newSizeBytes;
    partitions = newPartitions;
  }

  private long[] getPartition(int partition) {
    long[][] current = partitions;
    return partition < current.length ? current[partition] : LongArrays.EMPTY_ARRAY;
  }

  /** Returns the sum of a block's positive cells. */
  private long computeBound(Page page, long location, int accumulatorIndex) {
    int rowCount = Blocks.countRows(location);
    if ((page.bounds().negativeAccumulatorMask & (1L << accumulatorIndex)) == 0) {
      return Blocks.sumAccumulator(page.slab(), location, width, 0, rowCount, accumulatorIndex);
    }
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum +=
          Math.max(
              0,
              Blocks.sumAccumulator(page.slab(), location, width, row, row + 1, accumulatorIndex));
    }
    return sum;
  }

  private void raiseBound(int partition, int seriesIndex, int accumulatorIndex, long bound) {
    long[] array = getPartition(partition);
    int maxLeaderCount =
        partition < LARGE_PARTITION_COUNT ? MAX_LEADER_COUNT : MAX_SMALL_LEADER_COUNT;
    while (bound > (array.length == 0 ? 0 : array[accumulatorIndex])
        && !tryRaiseBound(
            array, accumulatorIndex, createLeader(seriesIndex, bound), maxLeaderCount)) {
      array = growPartition(partition);
    }
  }

  /** Returns false if the array has to grow first. Leaders compare as their bounds do. */
  private boolean tryRaiseBound(
      long[] array, int accumulatorIndex, long leader, int maxLeaderCount) {
    int leaderCount = array.length / width - HEADER_ROW_COUNT;
    if (leaderCount <= 0) {
      return false;
    }
    int start = HEADER_ROW_COUNT * width + accumulatorIndex * leaderCount;
    int highestIndex = width + accumulatorIndex;
    ELEMENTS.setOpaque(array, highestIndex, Math.max(array[highestIndex], getLeaderBound(leader)));
    int lowest = start;
    for (int i = start; i < start + leaderCount; i++) {
      if (getLeaderIndex(array[i]) == getLeaderIndex(leader) && array[i] != 0) {
        ELEMENTS.setRelease(array, i, Math.max(array[i], leader));
        return true;
      }
      lowest = array[i] < array[lowest] ? i : lowest;
    }
    if (array[lowest] != 0 && leaderCount < maxLeaderCount) {
      return false;
    }
    long floor = Math.max(array[accumulatorIndex], getLeaderBound(Math.min(array[lowest], leader)));
    ELEMENTS.setRelease(array, accumulatorIndex, floor);
    ELEMENTS.setRelease(array, lowest, Math.max(array[lowest], leader));
    return true;
  }

  private long[] growPartition(int partition) {
    long[] old = getPartition(partition);
    int oldCount = Math.max(0, old.length / width - HEADER_ROW_COUNT);
    int newCount = Math.max(1, 2 * oldCount);
    long[] array = new long[width * (HEADER_ROW_COUNT + newCount)];
    for (int i = 0; i < width && oldCount > 0; i++) {
      array[i] = old[i];
      array[width + i] = old[width + i];
      System.arraycopy(
          old,
          HEADER_ROW_COUNT * width + i * oldCount,
          array,
          HEADER_ROW_COUNT * width + i * newCount,
          oldCount);
    }
    long[][] grown = Arrays.copyOf(partitions, Math.max(partitions.length, partition + 1));
    Arrays.fill(grown, partitions.length, grown.length, LongArrays.EMPTY_ARRAY);
    grown[partition] = array;
    publishPartitions(grown);
    return array;
  }
}
