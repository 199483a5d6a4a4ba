package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one level of a {@link RowTree}, ordered by their values. Its stored value is the level
 * and the rows, or empty without rows. A change replaces that array, so a row that was read earlier
 * stays valid. One thread at a time uses it.
 */
final class Page {
  static final byte[] EMPTY_VALUE = {};

  private static final int HEADER_BYTES = 1;
  private static final int OVERHEAD_BYTES = 160;
  private static final int TYPICAL_ROW_BYTES = 6;

  final byte[] key;

  /** Belongs to {@link PageCache}, like {@link #cachedBytes}. */
  boolean isDirty;

  int cachedBytes;
  private int level;
  private byte[] value;

  /** The start of each row, and then the end of the last; null until it is needed. */
  private int @Nullable [] offsets;

  private int rowCount;

  Page(byte[] key, int level, byte[] value) {
    this.key = key;
    this.level = level;
    this.value = value;
  }

  static Page ofRoot(byte[] key, byte[] value) {
    return new Page(key, value.length == 0 ? 0 : value[0], value);
  }

  int getLevel() {
    return level;
  }

  byte[] getValue() {
    return value;
  }

  boolean isEmpty() {
    return value.length == 0;
  }

  int countRows() {
    var _ = getOffsets();
    return rowCount;
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES + key.length + 2 * value.length;
  }

  EncodedRow getRow(int index) {
    return new EncodedRow(value, getOffsets()[index]);
  }

  /** Returns the index of the row with the values of {@code row}, or else ~insertionIndex. */
  int searchRow(EncodedRow row) {
    int[] rowOffsets = getOffsets();
    int low = 0;
    for (int high = rowCount; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = -row.compareValues(value, rowOffsets[middle]);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return ~low;
  }

  /** Replaces the rows from {@code startIndex} to before {@code endIndex} with at most one. */
  void replaceRows(int startIndex, int endIndex, @Nullable EncodedRow row) {
    int[] rowOffsets = getOffsets();
    int start = rowOffsets[startIndex];
    int end = rowOffsets[endIndex];
    int newRowCount = rowCount - (endIndex - startIndex) + (row == null ? 0 : 1);
    if (newRowCount == 0) {
      setContent(level, EMPTY_VALUE);
      return;
    }
    int newEnd = start + (row == null ? 0 : row.countBytes());
    int tailBytes = rowOffsets[rowCount] - end;
    byte[] newValue = Arrays.copyOf(value, newEnd + tailBytes);
    newValue[0] = (byte) level;
    if (tailBytes > 0) {
      System.arraycopy(value, end, newValue, newEnd, tailBytes);
    }
    if (row != null) {
      System.arraycopy(row.array, row.offset, newValue, start, row.countBytes());
    }
    int tailIndex = newRowCount - (rowCount - endIndex);
    rowOffsets = IntArrays.grow(rowOffsets, newRowCount + 1);
    System.arraycopy(rowOffsets, endIndex, rowOffsets, tailIndex, rowCount - endIndex + 1);
    for (int i = tailIndex; i <= newRowCount; i++) {
      rowOffsets[i] += newEnd - end;
    }
    value = newValue;
    offsets = rowOffsets;
    rowCount = newRowCount;
  }

  /** Removes the rows from {@code index} on, and returns the value of a page that has them. */
  byte[] removeTail(int index) {
    if (index == countRows()) {
      return EMPTY_VALUE;
    }
    byte[] tail = Arrays.copyOfRange(value, getOffsets()[index] - HEADER_BYTES, value.length);
    tail[0] = (byte) level;
    replaceRows(index, rowCount, null);
    return tail;
  }

  /** Appends the rows of a page of this level, which is not empty. */
  void appendRows(Page following) {
    int end = Math.max(HEADER_BYTES, value.length);
    int length = following.value.length - HEADER_BYTES;
    byte[] newValue = Arrays.copyOf(value, end + length);
    newValue[0] = (byte) level;
    System.arraycopy(following.value, HEADER_BYTES, newValue, end, length);
    setContent(level, newValue);
  }

  /** Only a root changes its level. */
  void setContent(int newLevel, byte[] newValue) {
    level = newLevel;
    value = newValue;
    offsets = null;
  }

  private int[] getOffsets() {
    return offsets != null ? offsets : findOffsets();
  }

  private int[] findOffsets() {
    int[] found = new int[2 + Math.min(value.length / TYPICAL_ROW_BYTES, 256)];
    int count = 0;
    int offset = HEADER_BYTES;
    while (offset < value.length) {
      found[count++] = offset;
      if (count == found.length) {
        found = Arrays.copyOf(found, 2 * count);
      }
      offset = EncodedRow.findEnd(value, offset);
    }
    found[count] = offset;
    rowCount = count;
    offsets = found;
    return found;
  }
}
