package io.snaproll.query.execute;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Sorts rows by small integer digits, which are added from the least significant; no two rows have
 * the same digits. Digits are combined while they fit one counting pass, and if all do, each row
 * simply takes its own slot. One thread owns it.
 */
final class RadixSorter {
  private static final int EXTRA_COUNTER_COUNT = 256;

  private final int[] digits;

  /** The order by the digits of earlier passes; empty before the first. */
  private int[] order = IntArrays.EMPTY_ARRAY;

  private int radix = 1;
  private int weight = 1;

  RadixSorter(int rowCount) {
    digits = new int[rowCount];
  }

  static int computeMaxRadix(int rowCount) {
    return (int) Math.min(1 << 30, 2L * rowCount + EXTRA_COUNTER_COUNT);
  }

  /** Starts a more significant digit, whose values are below {@code digitRadix}. */
  void startDigit(int digitRadix) {
    if ((long) radix * digitRadix > computeMaxRadix(digits.length)) {
      order = sortByCounting();
      Arrays.fill(digits, 0);
      radix = 1;
    }
    weight = radix;
    radix *= digitRadix;
  }

  void setDigit(int row, int digit) {
    digits[row] += digit * weight;
  }

  /** Returns the row indexes in order. */
  int[] sortRows() {
    if (order.length > 0) {
      return sortByCounting();
    }
    int[] rowsPlusOne = new int[radix];
    for (int row = 0; row < digits.length; row++) {
      rowsPlusOne[digits[row]] = row + 1;
    }
    for (int slot = 0, count = 0; count < digits.length; slot++) {
      digits[count] = rowsPlusOne[slot] - 1;
      count += Integer.signum(rowsPlusOne[slot]);
    }
    return digits;
  }

  private int[] sortByCounting() {
    int[] starts = new int[radix + 1];
    for (int digit : digits) {
      starts[digit + 1]++;
    }
    for (int digit = 1; digit < radix; digit++) {
      starts[digit] += starts[digit - 1];
    }
    int[] sorted = new int[digits.length];
    for (int i = 0; i < sorted.length; i++) {
      int row = order.length == 0 ? i : order[i];
      sorted[starts[digits[row]]++] = row;
    }
    return sorted;
  }
}
