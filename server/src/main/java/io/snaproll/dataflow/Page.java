package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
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

  /** Of a value with short rows and its {@link Directory}. */
  private static final int HEAP_BYTES_PER_VALUE_BYTE = 4;

  /**
   * Speeds up a page above the leaves, which is searched far more often than it changes.
   *
   * @param offsets the start of each row, and then the end of the last
   * @param children the cached page before each row, and then the one after the last
   */
  private record Directory(int[] offsets, long[] prefixes, @Nullable Page[] children) {}

  final byte[] key;

  /** Belongs to {@link PageCache}, like {@link #cachedBytes}. */
  boolean isDirty;

  int cachedBytes;
  private int level;
  private byte[] value;
  private @Nullable Directory directory;

  /** The directory that last got this page as a child, at {@link #indexInParent}. */
  private @Nullable Directory parent;

  private int indexInParent;

  // Of the last search: the number of rows before the row, and the start of the last of those or 0.
  private int searchIndex;
  private int previousOffset;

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
    return OVERHEAD_BYTES
        + key.length
        + (level == 0 ? 1 : HEAP_BYTES_PER_VALUE_BYTE) * value.length;
  }

  /** Returns null at the end. */
  @Nullable EncodedRow findRow(int offset) {
    return offset < value.length ? new EncodedRow(value, offset) : null;
  }

  /** Returns the offset of the row with the values of {@code row}, or else ~insertionOffset. */
  int searchRow(EncodedRow row) {
    long prefix = EncodedRow.readPrefix(row.array, row.offset);
    if (level > 0) {
      return searchDirectory(row, prefix);
    }
    int previous = 0;
    int offset = FIRST_ROW_OFFSET;
    int order = 1;
    while (offset < value.length
        && (order = compareRows(row, prefix, offset, EncodedRow.readPrefix(value, offset))) > 0) {
      previous = offset;
      offset = EncodedRow.findEnd(value, offset);
    }
    previousOffset = previous;
    return order == 0 ? offset : ~offset;
  }

  /** Returns the row before the one of the last search, if any. */
  @Nullable EncodedRow findPreviousRow() {
    return previousOffset == 0 ? null : new EncodedRow(value, previousOffset);
  }

  /** Returns the page that the last search leads to, if {@link #linkChild} got it. */
  @Nullable Page findLinkedChild() {
    return getDirectory().children()[searchIndex];
  }

  /** Returns the index of the child that the last search leads to. */
  int getSearchIndex() {
    return searchIndex;
  }

  /** {@code child} is a cached page. */
  void linkChild(int childIndex, Page child) {
    child.unlinkFromParent();
    child.parent = getDirectory();
    child.indexInParent = childIndex;
    child.parent.children()[childIndex] = child;
  }

  void unlinkFromParent() {
    if (parent != null) {
      parent.children()[indexInParent] = null;
      parent = null;
    }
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
    directory = null;
  }

  private int compareRows(EncodedRow row, long prefix, int offset, long storedPrefix) {
    return prefix != storedPrefix
        ? Long.compareUnsigned(prefix, storedPrefix)
        : row.compareValues(new EncodedRow(value, offset));
  }

  private int searchDirectory(EncodedRow row, long prefix) {
    int[] offsets = getDirectory().offsets();
    long[] prefixes = getDirectory().prefixes();
    int low = 0;
    int order = 1;
    for (int high = prefixes.length; low < high && order != 0; ) {
      int middle = (low + high) >>> 1;
      order = compareRows(row, prefix, offsets[middle], prefixes[middle]);
      low = order > 0 ? middle + 1 : order == 0 ? middle : low;
      high = order < 0 ? middle : high;
    }
    searchIndex = low;
    previousOffset = low == 0 ? 0 : offsets[low - 1];
    return order == 0 ? offsets[low] : ~offsets[low];
  }

  private Directory getDirectory() {
    if (directory == null) {
      directory = createDirectory();
    }
    return directory;
  }

  private Directory createDirectory() {
    int rowCount = 0;
    for (int offset = FIRST_ROW_OFFSET; offset < value.length; rowCount++) {
      offset = EncodedRow.findEnd(value, offset);
    }
    int[] offsets = new int[rowCount + 1];
    long[] prefixes = new long[rowCount];
    offsets[0] = FIRST_ROW_OFFSET;
    for (int i = 0; i < rowCount; i++) {
      prefixes[i] = EncodedRow.readPrefix(value, offsets[i]);
      offsets[i + 1] = EncodedRow.findEnd(value, offsets[i]);
    }
    return new Directory(offsets, prefixes, new Page[rowCount + 1]);
  }
}
