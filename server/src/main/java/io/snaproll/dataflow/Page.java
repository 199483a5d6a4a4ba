package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows of one level of a {@link RowTree}, ordered by their values. Its stored value is the level
 * and the rows, or empty without rows. A change replaces that array, so a row that was read earlier
 * stays valid. One thread at a time uses it.
 */
final class Page {
  static final byte[] EMPTY_VALUE = {};
  static final int FIRST_ROW_OFFSET = 1;

  private static final int OVERHEAD_BYTES = 160;

  /** Listing the rows of a page costs about as much as this many searches. */
  private static final int SEARCH_COUNT_BEFORE_INDEX = 3;

  final byte[] key;

  /** Belongs to {@link PageCache}, like {@link #isUnread} and {@link #cachedBytes}. */
  boolean isDirty;

  /** Set until a reserved page has its stored value. */
  boolean isUnread;

  /** 0 unless the page is cached. */
  int cachedBytes;

  private int level;
  private byte[] value;
  private int searchCount;

  /** The start of each row, once a page above the leaves has been searched often. */
  private @Nullable IntArrayList rowOffsets;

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

  /** Returns the offset after the last row. */
  int getEndOffset() {
    return Math.max(FIRST_ROW_OFFSET, value.length);
  }

  int estimateHeapBytes() {
    return OVERHEAD_BYTES + key.length + value.length;
  }

  /** Returns null at the end. */
  @Nullable EncodedRow findRow(int offset) {
    return offset < value.length ? new EncodedRow(value, offset) : null;
  }

  PagePosition searchRow(EncodedRow row) {
    long prefix = EncodedRow.readPrefix(row.array, row.offset);
    int previousOffset =
        level > 0 && ++searchCount > SEARCH_COUNT_BEFORE_INDEX ? findRowBelowPrefix(prefix) : 0;
    int offset = previousOffset == 0 ? FIRST_ROW_OFFSET : EncodedRow.findEnd(value, previousOffset);
    int order = 1;
    while (offset < value.length
        && (EncodedRow.isBelowPrefix(value, offset, prefix)
            || (order = compareRows(row, prefix, offset)) > 0)) {
      previousOffset = offset;
      offset = EncodedRow.findEnd(value, offset);
    }
    return new PagePosition(this, offset, order == 0, previousOffset);
  }

  /** Replaces the rows from offset {@code start} to before {@code end} with at most one. */
  void replaceRows(int start, int end, @Nullable EncodedRow row) {
    int newEnd = start + (row == null ? 0 : row.countBytes());
    int tailBytes = getEndOffset() - end;
    if (newEnd + tailBytes == FIRST_ROW_OFFSET) {
      setContent(level, EMPTY_VALUE);
      return;
    }
    byte[] newValue = Arrays.copyOf(value, newEnd + tailBytes);
    newValue[0] = (byte) level;
    if (tailBytes > 0 && newEnd != end) {
      System.arraycopy(value, end, newValue, newEnd, tailBytes);
    }
    if (row != null) {
      System.arraycopy(row.array, row.offset, newValue, start, row.countBytes());
    }
    setContent(level, newValue);
  }

  /** Removes the rows from {@code offset} on, and returns the value of a page that has them. */
  byte[] removeTail(int offset) {
    if (offset == getEndOffset()) {
      return EMPTY_VALUE;
    }
    byte[] tail = Arrays.copyOfRange(value, offset - FIRST_ROW_OFFSET, value.length);
    tail[0] = (byte) level;
    replaceRows(offset, value.length, null);
    return tail;
  }

  /** Appends the rows of a page of this level, which is not empty. */
  void appendRows(Page following) {
    int length = following.value.length - FIRST_ROW_OFFSET;
    byte[] newValue = Arrays.copyOf(value, getEndOffset() + length);
    newValue[0] = (byte) level;
    System.arraycopy(following.value, FIRST_ROW_OFFSET, newValue, getEndOffset(), length);
    setContent(level, newValue);
  }

  /** Only a root changes its level. */
  void setContent(int newLevel, byte[] newValue) {
    level = newLevel;
    value = newValue;
    searchCount = 0;
    rowOffsets = null;
  }

  /** Returns the offset of the last row whose prefix is below {@code prefix}, or 0. */
  private int findRowBelowPrefix(long prefix) {
    if (rowOffsets == null) {
      rowOffsets = new IntArrayList(value.length / Long.BYTES);
      for (int offset = FIRST_ROW_OFFSET; offset < value.length; ) {
        rowOffsets.add(offset);
        offset = EncodedRow.findEnd(value, offset);
      }
    }
    int[] offsets = rowOffsets.elements();
    int low = 0;
    for (int high = rowOffsets.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(EncodedRow.readPrefix(value, offsets[middle]), prefix) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? 0 : offsets[low - 1];
  }

  private int compareRows(EncodedRow row, long prefix, int offset) {
    long storedPrefix = EncodedRow.readPrefix(value, offset);
    return prefix != storedPrefix
        ? Long.compareUnsigned(prefix, storedPrefix)
        : row.compareValues(new EncodedRow(value, offset));
  }
}
