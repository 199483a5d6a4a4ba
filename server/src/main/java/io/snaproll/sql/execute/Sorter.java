package io.snaproll.sql.execute;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** Orders rows by the ranks of {@link SortKey}s. Equal rows keep their order. Stateless. */
final class Sorter {
  private static final int MIN_RADIX_ROW_COUNT = 256;
  private static final int DIGIT_BITS = 11;

  private Sorter() {}

  /** Returns the indexes of the rows in order. */
  static int[] sortRows(List<long[]> ranks, int rowCount, Execution execution) {
    int[] order = Selections.listAll(rowCount, execution);
    if (rowCount < MIN_RADIX_ROW_COUNT) {
      IntArrays.mergeSort(order, (left, right) -> compareRows(ranks, left, right));
      return order;
    }
    for (long[] key : ranks.reversed()) {
      order = sortByKey(order, key, execution);
    }
    return order;
  }

  static int compareRows(List<long[]> ranks, int left, int right) {
    for (int i = 0; i < ranks.size(); i++) {
      long[] key = ranks.get(i);
      if (key[left] != key[right]) {
        return Long.compare(key[left], key[right]);
      }
    }
    return 0;
  }

  /** Returns the rows that are not after the first {@code count} by {@code ranks} alone. */
  static int[] findLeadingRows(long[] ranks, int count, Execution execution) {
    long[] copy = execution.allocateLongs(ranks.length);
    System.arraycopy(ranks, 0, copy, 0, copy.length);
    long threshold = selectValue(copy, 0, copy.length, count - 1);
    for (int row = 0; row < copy.length; row++) {
      copy[row] = ranks[row] <= threshold ? 1 : 0;
    }
    return Selections.findRows(copy, 1, true, execution);
  }

  /** Returns the value that a sort of the range would put at {@code index}. It reorders them. */
  static long selectValue(long[] values, int start, int end, int index) {
    int low = start;
    int high = end - 1;
    // Bad pivots end in a sort, which bounds the time.
    for (int round = 0; round < 2 * Integer.SIZE && low < high; round++) {
      long first = values[low];
      long middle = values[(low + high) >>> 1];
      long pivot = Math.clamp(values[high], Math.min(first, middle), Math.max(first, middle));
      int left = low;
      int right = high;
      while (left <= right) {
        while (values[left] < pivot) {
          left++;
        }
        while (values[right] > pivot) {
          right--;
        }
        if (left <= right) {
          long value = values[left];
          values[left++] = values[right];
          values[right--] = value;
        }
      }
      if (index > right && index < left) {
        return pivot;
      }
      low = index >= left ? left : low;
      high = index <= right ? right : high;
    }
    Arrays.sort(values, low, high + 1);
    return values[index];
  }

  /** A radix sort over the range that the ranks have, with NULL beside it. */
  private static int[] sortByKey(int[] order, long[] ranks, Execution execution) {
    long min = Long.MAX_VALUE - 1;
    long max = Long.MIN_VALUE + 1;
    for (long rank : ranks) {
      boolean isNull = rank == Long.MIN_VALUE || rank == Long.MAX_VALUE;
      min = isNull ? min : Math.min(min, rank);
      max = isNull ? max : Math.max(max, rank);
    }
    long lowest = Math.min(min, max) - 1;
    long highest = Math.max(min, max) + 1;
    long[] keys = execution.allocateLongs(order.length);
    long varyingBits = 0;
    for (int i = 0; i < keys.length; i++) {
      keys[i] = Math.max(lowest, Math.min(highest, ranks[order[i]])) - lowest;
      varyingBits |= keys[i] ^ keys[0];
    }
    int[] rows = order;
    int[] otherRows = execution.allocateInts(varyingBits == 0 ? 0 : order.length);
    long[] otherKeys = execution.allocateLongs(otherRows.length);
    int mask = (1 << DIGIT_BITS) - 1;
    int[] positions = new int[mask + 2];
    while (varyingBits != 0) {
      int shift = Long.numberOfTrailingZeros(varyingBits);
      varyingBits &= ~((long) mask << shift);
      Arrays.fill(positions, 0);
      for (long key : keys) {
        positions[((int) (key >>> shift) & mask) + 1]++;
      }
      for (int digit = 0; digit < mask; digit++) {
        positions[digit + 1] += positions[digit];
      }
      for (int i = 0; i < keys.length; i++) {
        int position = positions[(int) (keys[i] >>> shift) & mask]++;
        otherKeys[position] = keys[i];
        otherRows[position] = rows[i];
      }
      long[] sortedKeys = otherKeys;
      int[] sortedRows = otherRows;
      otherKeys = keys;
      otherRows = rows;
      keys = sortedKeys;
      rows = sortedRows;
    }
    return rows;
  }
}
