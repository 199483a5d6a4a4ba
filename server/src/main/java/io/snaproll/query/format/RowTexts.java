package io.snaproll.query.format;

/**
 * The JSON of rows in ascending order of time, from which any range of times can be copied.
 * Immutable.
 *
 * @param text each row, followed by a comma
 * @param endOffsets for each row, its end in {@code text}
 */
public record RowTexts(byte[] text, int[] endOffsets, long[] times) {
  private static final int OBJECT_BYTES = 256;

  public long estimateSizeBytes() {
    return OBJECT_BYTES + text.length + (long) times.length * (Integer.BYTES + Long.BYTES);
  }

  int getStartOffset(int row) {
    return row == 0 ? 0 : endOffsets[row - 1];
  }

  int countRowsBefore(long time) {
    int low = 0;
    int high = times.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (times[middle] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
