package io.snaproll.rollup;

/**
 * Receives the terms of a scan, in any order. A cell is the sum of its terms, and it exists exactly
 * when their row counts add up to more than 0.
 */
@FunctionalInterface
public interface CellConsumer {
  /**
   * Accepts a term for each bit of {@code slotMask}; bit i is the i-th time bucket from {@code
   * startTime}. The addends are at the start of {@code addends}, term by term, in units of 2^{@code
   * shift}. The array is reused after the call.
   *
   * @param position the index of the series in the array that was passed to the scan
   * @param shift from 0 to 63; it is 0 unless a sum is near or beyond the range of a long
   */
  void accept(int position, long startTime, int slotMask, long[] addends, int shift);
}
