package io.snaproll.schema;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Growable columnar rows of one table. A deleted row has only its key and version set. One thread
 * fills a batch; after safe publication any number may read it. VARCHAR arrays are shared between
 * rows and batches, so they are never modified.
 *
 * <p>A nullable column may be <em>absent</em>: it is NULL in every row, takes no memory of its own,
 * and must not be given a value. So a column that is added later does not enlarge earlier events.
 */
public final class RowBatch {
  /** A value or a reference, and the NULL flag. */
  public static final int CELL_BYTES = Long.BYTES + 1;

  /** Of one event. No reader splits a row, so the smallest heap must hold several copies of it. */
  public static final int MAX_ROW_BYTES = 8 << 20;

  /** Keeps a column with its header at a power of two, which wastes none of a collector's page. */
  private static final int HEADER_WORD_COUNT = 2;

  private static final int DEFAULT_CAPACITY = 16 - HEADER_WORD_COUNT;
  private static final int ARRAY_OVERHEAD_BYTES = 16;
  private static final byte[] EMPTY = new byte[0];
  private static final byte[] ERROR_TEXT = {1};

  private final Table table;
  private final boolean[] varchars;
  private final int[] presentIndexes;
  private final long[][] longs;
  private final byte[][][] bytes;
  private final boolean[][] nulls;
  private boolean[] deleted = new boolean[0];
  private int rowCount;
  private boolean hasErrors;

  public RowBatch(Table table) {
    this(table, DEFAULT_CAPACITY);
  }

  public RowBatch(Table table, int capacity) {
    this(table, capacity, _ -> true);
  }

  /** A nullable column is absent unless {@code hasValues} accepts its index. */
  public RowBatch(Table table, int capacity, IntPredicate hasValues) {
    this(table, i -> !table.columns().get(i).nullable() || hasValues.test(i), capacity);
  }

  private RowBatch(Table table, IntPredicate isPresent, int capacity) {
    this.table = table;
    int columnCount = table.columns().size();
    varchars = new boolean[columnCount];
    longs = new long[columnCount][0];
    bytes = new byte[columnCount][0][];
    nulls = new boolean[columnCount][0];
    int[] indexes = new int[columnCount];
    int presentCount = 0;
    for (int i = 0; i < columnCount; i++) {
      varchars[i] = table.columns().get(i).type().isVarchar();
      if (isPresent.test(i)) {
        indexes[presentCount++] = i;
      }
    }
    presentIndexes = Arrays.copyOf(indexes, presentCount);
    resize(capacity);
  }

  public Table table() {
    return table;
  }

  public int rowCount() {
    return rowCount;
  }

  public boolean isPresent(int columnIndex) {
    return Arrays.binarySearch(presentIndexes, columnIndex) >= 0;
  }

  public int countPresentColumns() {
    return presentIndexes.length;
  }

  /** Returns a copy of some rows, from which the columns without a value are absent. */
  public RowBatch copyRows(int start, int end) {
    RowBatch copy = new RowBatch(table, end - start, i -> hasValue(i, start, end));
    var _ = copy.addRows(end - start);
    copy.copyColumns(copy.presentIndexes, this, start, end, 0);
    return copy;
  }

  /** Appends a row that is all NULL and not deleted, and returns its index. */
  public int addRow() {
    return addRows(1);
  }

  /** Appends rows that are all NULL and not deleted, and returns the index of the first. */
  public int addRows(int count) {
    int firstIndex = rowCount;
    int newRowCount = Math.addExact(firstIndex, count);
    if (newRowCount > deleted.length) {
      int wordCount = 2 * Integer.highestOneBit(deleted.length + HEADER_WORD_COUNT);
      resize(Math.max(newRowCount, wordCount - HEADER_WORD_COUNT));
    }
    rowCount = newRowCount;
    return firstIndex;
  }

  /**
   * Appends a copy of a row of the same table, and returns its index. The source may lack added
   * columns.
   */
  public int appendRow(RowBatch source, int rowIndex) {
    int targetIndex = addRow();
    for (int i : source.presentIndexes) {
      nulls[i][targetIndex] = source.nulls[i][rowIndex];
      if (varchars[i]) {
        bytes[i][targetIndex] = source.bytes[i][rowIndex];
      } else {
        longs[i][targetIndex] = source.longs[i][rowIndex];
      }
    }
    deleted[targetIndex] = source.deleted[rowIndex];
    return targetIndex;
  }

  /** Appends copies of the rows from {@code start} to before {@code end}; see {@link #addRows}. */
  public int appendRows(RowBatch source, int start, int end) {
    int targetIndex = addRows(end - start);
    copyColumns(source.presentIndexes, source, start, end, targetIndex);
    return targetIndex;
  }

  /**
   * Returns the rows without the later columns that have only their {@link Table#findMissingValue},
   * because they were read from a file of {@code columnCount} columns at most. It omits a NOT NULL
   * column too, so the result is only for writing such a file.
   */
  public RowBatch omitMissingValues(int columnCount) {
    IntPredicate isKept =
        i -> isPresent(i) && (i < columnCount || table.findMissingValue(i) == null);
    if (Arrays.stream(presentIndexes).allMatch(isKept)) {
      return this;
    }
    RowBatch copy = new RowBatch(table, isKept, rowCount);
    copy.copyColumns(copy.presentIndexes, this, 0, rowCount, copy.addRows(rowCount));
    return copy;
  }

  private void copyColumns(int[] indexes, RowBatch source, int start, int end, int targetIndex) {
    int count = end - start;
    for (int i : indexes) {
      System.arraycopy(source.nulls[i], start, nulls[i], targetIndex, count);
      if (varchars[i]) {
        System.arraycopy(source.bytes[i], start, bytes[i], targetIndex, count);
      } else {
        System.arraycopy(source.longs[i], start, longs[i], targetIndex, count);
      }
    }
    System.arraycopy(source.deleted, start, deleted, targetIndex, count);
  }

  private boolean hasValue(int columnIndex, int start, int end) {
    return isPresent(columnIndex)
        && IntStream.range(start, end).anyMatch(rowIndex -> !isNull(columnIndex, rowIndex));
  }

  /** Throws ArithmeticException for an error value, so that an expression that reads one fails. */
  public boolean isNull(int columnIndex, int rowIndex) {
    boolean isNull = nulls[columnIndex][rowIndex];
    if (isNull && hasErrors && isError(columnIndex, rowIndex)) {
      throw new ArithmeticException("an earlier step of the view overflowed");
    }
    return isNull;
  }

  /** Stores an error value, which only the rows of operators have, and which is never copied. */
  public void setError(int columnIndex, int rowIndex) {
    hasErrors = true;
    nulls[columnIndex][rowIndex] = true;
    if (varchars[columnIndex]) {
      bytes[columnIndex][rowIndex] = ERROR_TEXT;
    } else {
      longs[columnIndex][rowIndex] = 1;
    }
  }

  /** An error value is a NULL whose content is not empty or 0. */
  private boolean isError(int columnIndex, int rowIndex) {
    return varchars[columnIndex]
        ? getBytes(columnIndex, rowIndex).length > 0
        : getLong(columnIndex, rowIndex) != 0;
  }

  /** Returns the value of a column that is not a VARCHAR; 0 if it is NULL. */
  public long getLong(int columnIndex, int rowIndex) {
    return longs[columnIndex][rowIndex];
  }

  /** Returns the value of a VARCHAR column; empty if it is NULL. */
  public byte[] getBytes(int columnIndex, int rowIndex) {
    return bytes[columnIndex][rowIndex];
  }

  public void setLong(int columnIndex, int rowIndex, long value) {
    longs[columnIndex][rowIndex] = value;
    nulls[columnIndex][rowIndex] = false;
  }

  public void setBytes(int columnIndex, int rowIndex, byte[] value) {
    bytes[columnIndex][rowIndex] = value;
    nulls[columnIndex][rowIndex] = false;
  }

  public void setNull(int columnIndex, int rowIndex) {
    fillNull(columnIndex, rowIndex, rowIndex + 1);
  }

  public boolean isDeleted(int rowIndex) {
    return deleted[rowIndex];
  }

  public void setDeleted(int rowIndex) {
    setDeleted(rowIndex, true);
  }

  public void setDeleted(int rowIndex, boolean value) {
    deleted[rowIndex] = value;
  }

  /** Returns the backing array of a column that is not a VARCHAR, valid until the batch grows. */
  public long[] longArray(int columnIndex) {
    return longs[columnIndex];
  }

  /** Returns the backing array of a VARCHAR column, valid until the batch grows. */
  public byte[][] bytesArray(int columnIndex) {
    return bytes[columnIndex];
  }

  /** Returns a column's backing NULL flags (true is NULL), valid until the batch grows. */
  public boolean[] nullArray(int columnIndex) {
    return nulls[columnIndex];
  }

  /** Returns the backing delete flags, valid until the batch grows. */
  public boolean[] deletedArray() {
    return deleted;
  }

  /** Removes all rows and keeps the capacity. */
  public void clear() {
    for (int i : presentIndexes) {
      fillNull(i, 0, rowCount);
    }
    Arrays.fill(deleted, 0, rowCount, false);
    rowCount = 0;
  }

  /** Estimates the heap of the columns' initial arrays, which dominates in a batch of few rows. */
  public long estimateOverheadBytes() {
    return (long) varchars.length * (DEFAULT_CAPACITY * CELL_BYTES + 5 * ARRAY_OVERHEAD_BYTES);
  }

  /** Estimates the heap that the rows occupy, in time proportional to the row count. */
  public long estimateSizeBytes() {
    return estimateSizeBytes(0, rowCount);
  }

  /** Like {@link #estimateSizeBytes()}, for the rows from {@code start} to before {@code end}. */
  public long estimateSizeBytes(int start, int end) {
    long sizeBytes = (long) (end - start) * (1 + presentIndexes.length * CELL_BYTES);
    for (int i : presentIndexes) {
      if (varchars[i]) {
        for (int rowIndex = start; rowIndex < end; rowIndex++) {
          sizeBytes += ARRAY_OVERHEAD_BYTES + getBytes(i, rowIndex).length;
        }
      }
    }
    return sizeBytes;
  }

  /** Slots beyond the row count are kept NULL, so that adding a row writes nothing. */
  private void resize(int capacity) {
    int oldCapacity = deleted.length;
    deleted = Arrays.copyOf(deleted, capacity);
    for (int i : presentIndexes) {
      nulls[i] = Arrays.copyOf(nulls[i], capacity);
      if (varchars[i]) {
        bytes[i] = Arrays.copyOf(bytes[i], capacity);
      } else {
        longs[i] = Arrays.copyOf(longs[i], capacity);
      }
      fillNull(i, oldCapacity, capacity);
    }
    if (presentIndexes.length < varchars.length) {
      resizeAbsentColumns(capacity);
    }
  }

  private void resizeAbsentColumns(int capacity) {
    boolean[] sharedNulls = new boolean[capacity];
    long[] sharedLongs = new long[capacity];
    byte[][] sharedBytes = new byte[capacity][];
    Arrays.fill(sharedNulls, true);
    Arrays.fill(sharedBytes, EMPTY);
    for (int i = 0; i < varchars.length; i++) {
      if (!isPresent(i)) {
        nulls[i] = sharedNulls;
        longs[i] = sharedLongs;
        bytes[i] = sharedBytes;
      }
    }
  }

  private void fillNull(int columnIndex, int fromRowIndex, int toRowIndex) {
    Arrays.fill(nulls[columnIndex], fromRowIndex, toRowIndex, true);
    if (varchars[columnIndex]) {
      Arrays.fill(bytes[columnIndex], fromRowIndex, toRowIndex, EMPTY);
    } else {
      Arrays.fill(longs[columnIndex], fromRowIndex, toRowIndex, 0);
    }
  }
}
