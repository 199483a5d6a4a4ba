package io.snaproll.query.execute;

import static io.snaproll.change.Changes.NULL_TIME;

import io.snaproll.change.DimensionValue;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ResultColumn;
import io.snaproll.rollup.TableReader;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Result rows in primitive arrays. A row is a key index, a time and its sums. A key is a tuple of
 * dimension values that all rows of a series share, so there is no object for each row. Their
 * memory is reserved as they grow. One thread fills the rows; after safe publication any number may
 * read them.
 */
public final class Rows {
  private static final int RESERVATION_STEP_BYTES = 8 * 1024;

  /** A row's key index and time, and its share of the arrays of a sort. */
  private static final int ROW_OVERHEAD_BYTES = 28;

  private static final int KEY_VALUE_BYTES = 32;
  private static final int MAX_RECYCLED_ROW_COUNT = 1_024;
  public static final long MAX_EXPORT_PARTITION_BYTES = 96 << 20;

  /** With fewer rows, the excess may be the key itself, which a split by time only copies. */
  private static final int MAX_UNDIVIDED_TIME_COUNT = 10_000;

  /**
   * A partition is in memory as encoded parts, as decoded parts and merged, beside other exports.
   */
  private static final int EXPORT_PARTITION_DIVISOR = 6;

  private final Query query;
  private final WorkLimits limits;
  private final int keyWidth;
  private final int accumulatorCount;
  private final long bucketWidth;
  private final Sums sums;
  private DimensionValue[] keyValues;
  private int keyCount;
  private int[] keyIndexes;
  private long[] times;
  private int size;
  private long sizeBytes;
  private long reservedBytes;

  public Rows(Query query, WorkLimits limits) {
    this(query, limits, IntArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY, new Sums());
  }

  private Rows(Query query, WorkLimits limits, int[] keyIndexes, long[] times, Sums sums) {
    this.keyIndexes = keyIndexes;
    this.times = times;
    this.sums = sums;
    this.limits = limits;
    this.query = query;
    keyWidth = query.keyDimensions().length;
    accumulatorCount = query.view().accumulatorCount();
    bucketWidth = query.view().timeBucketWidth();
    keyValues = new DimensionValue[4 * keyWidth];
  }

  /** Returns empty rows that take over the arrays of these, which are still in the CPU caches. */
  Rows recycle(Query nextQuery) {
    if (sums.hasCarries() || times.length > MAX_RECYCLED_ROW_COUNT) {
      return new Rows(nextQuery, WorkLimits.NONE);
    }
    sums.clear(0, size * accumulatorCount);
    sums.reserve(times.length * nextQuery.view().accumulatorCount());
    return new Rows(nextQuery, WorkLimits.NONE, keyIndexes, times, sums);
  }

  /**
   * Accounts for memory that these rows, or an index of them, are about to take.
   *
   * @throws RequestException UNPROCESSABLE if an export should be divided by its keys or times
   */
  void addSizeBytes(long byteCount) {
    sizeBytes += byteCount;
    if (sizeBytes - reservedBytes < RESERVATION_STEP_BYTES) {
      return;
    }
    if (query.options().csv()
        && (keyCount > 1 || size > MAX_UNDIVIDED_TIME_COUNT)
        && sizeBytes
            > Math.min(
                MAX_EXPORT_PARTITION_BYTES, limits.getMaxBytes() / EXPORT_PARTITION_DIVISOR)) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE, "a partition of the export has " + sizeBytes + " bytes");
    }
    limits.reserve(sizeBytes - reservedBytes);
    reservedBytes = sizeBytes;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Ends the reservation of rows that are dropped before their request ends. */
  void releaseMemory() {
    limits.release(reservedBytes);
    reservedBytes = 0;
    sizeBytes = 0;
  }

  /** Drops the keys and the capacity that removed rows have left. Row indexes do not change. */
  void compact() {
    Rows copy = new Rows(query, limits);
    copy.reserve(size);
    for (int row = 0; row < size; row++) {
      copy.copyRow(this, row);
    }
    releaseMemory();
    sums.resize(size * accumulatorCount);
    keyValues = copy.keyValues;
    keyCount = copy.keyCount;
    keyIndexes = copy.keyIndexes;
    times = copy.times;
    sizeBytes = copy.sizeBytes;
    reservedBytes = copy.reservedBytes;
  }

  /** Appends a row of {@code source}, which shares its key with the last row if they are equal. */
  void copyRow(Rows source, int row) {
    int start = source.keyIndexes[row] * keyWidth;
    int end = keyCount * keyWidth;
    if (keyCount == 0
        || !Arrays.equals(
            source.keyValues, start, start + keyWidth, keyValues, end - keyWidth, end)) {
      addKey(Arrays.copyOfRange(source.keyValues, start, start + keyWidth));
    }
    int targetRow = addRow(keyCount - 1, source.times[row]);
    sums.setAll(
        getSumIndex(targetRow, 0), source.sums, source.getSumIndex(row, 0), accumulatorCount);
  }

  private void addKeyBytes(int firstKeyIndex) {
    long byteCount = (long) (keyCount - firstKeyIndex) * keyWidth * KEY_VALUE_BYTES;
    ColumnType[] types = query.shape().layout().keyTypes();
    for (int position = 0; position < keyWidth; position++) {
      for (int key = firstKeyIndex; types[position].isVarchar() && key < keyCount; key++) {
        DimensionValue value = getKeyValue(key, position);
        byteCount += value.isNull() ? 0 : value.text().length;
      }
    }
    addSizeBytes(byteCount);
  }

  int size() {
    return size;
  }

  public int keyCount() {
    return keyCount;
  }

  int keyWidth() {
    return keyWidth;
  }

  int accumulatorCount() {
    return accumulatorCount;
  }

  long bucketWidth() {
    return bucketWidth;
  }

  public Sums sums() {
    return sums;
  }

  /** Copies {@code key} and returns its index. */
  int addKey(DimensionValue[] key) {
    int offset = keyCount * keyWidth;
    if (offset + keyWidth > keyValues.length) {
      keyValues = Arrays.copyOf(keyValues, Math.multiplyExact(offset, 2));
    }
    for (int i = 0; i < keyWidth; i++) {
      keyValues[offset + i] = key[i];
    }
    int keyIndex = keyCount++;
    addKeyBytes(keyIndex);
    return keyIndex;
  }

  /** Adds the key of each of {@code series}, in order, and returns the index of the first. */
  int addKeys(TableReader reader, int[] series) {
    int firstKeyIndex = keyCount;
    keyCount += series.length;
    keyValues = ObjectArrays.grow(keyValues, Math.multiplyExact(keyCount, keyWidth));
    for (int i = 0; i < keyWidth; i++) {
      reader.copyValues(
          query.keyDimensions()[i], series, keyValues, firstKeyIndex * keyWidth + i, keyWidth);
    }
    addKeyBytes(firstKeyIndex);
    return firstKeyIndex;
  }

  /** Takes {@code values}, the tuples of {@code count} keys, as its only keys. */
  void setKeys(DimensionValue[] values, int count) {
    keyValues = values;
    keyCount = count;
  }

  /** Appends a row whose sums are 0 and returns its index. */
  int addRow(int keyIndex, long time) {
    reserve(1);
    keyIndexes[size] = keyIndex;
    times[size] = time;
    return size++;
  }

  /** Appends a row for each term, in the form of {@link io.snaproll.rollup.CellConsumer}. */
  void addRows(int keyIndex, long startTime, int slotMask, long[] addends) {
    int count = Integer.bitCount(slotMask);
    reserve(count);
    sums.setAll(size * accumulatorCount, addends, count * accumulatorCount);
    for (int row = size, slots = slotMask; slots != 0; row++, slots &= slots - 1) {
      keyIndexes[row] = keyIndex;
      times[row] = startTime + Integer.numberOfTrailingZeros(slots) * bucketWidth;
    }
    size += count;
  }

  /** Appends rows for the {@code count} time buckets after that of the last row, with its key. */
  void addAdjacentRows(int count) {
    reserve(count);
    int keyIndex = keyIndexes[size - 1];
    long time = times[size - 1];
    for (int row = size; row < size + count; row++) {
      time += bucketWidth;
      keyIndexes[row] = keyIndex;
      times[row] = time;
    }
    size += count;
  }

  /** Ensures the capacity for {@code rowCount} more rows. */
  void reserve(int rowCount) {
    if (times.length - size < rowCount) {
      int capacity = size + Math.max(rowCount, size < 1 << 16 ? size : size / 2);
      if ((long) capacity * accumulatorCount > Integer.MAX_VALUE / 2) {
        throw new RequestException(
            ErrorCode.UNPROCESSABLE,
            "the query needs more than " + size + " rows in memory; use format=csv");
      }
      addSizeBytes(
          (capacity - times.length) * ((long) accumulatorCount * Long.BYTES + ROW_OVERHEAD_BYTES));
      sums.growTo(Math.multiplyExact(capacity, accumulatorCount));
      keyIndexes = Arrays.copyOf(keyIndexes, capacity);
      times = Arrays.copyOf(times, capacity);
    }
  }

  /** Counts the rows from {@code row} on that have its key and consecutive time buckets. */
  int countAdjacentRows(int row, int maxCount) {
    int end = Math.min(size, row + maxCount);
    int next = row + 1;
    while (next < end
        && keyIndexes[next] == keyIndexes[row]
        && times[next] == times[next - 1] + bucketWidth) {
      next++;
    }
    return next - row;
  }

  public int getKeyIndex(int row) {
    return keyIndexes[row];
  }

  DimensionValue getKeyValue(int keyIndex, int keyPosition) {
    return keyValues[keyIndex * keyWidth + keyPosition];
  }

  /** Returns the values of all keys, tuple by tuple. */
  public DimensionValue[] keyValues() {
    return keyValues;
  }

  public long getTime(int row) {
    return times[row];
  }

  /** Returns the value of a column of kind KEY. */
  DimensionValue getValue(int row, ResultColumn column) {
    return getKeyValue(keyIndexes[row], query.getKeyPosition(column.index()));
  }

  public int getSumIndex(int row, int accumulatorIndex) {
    return row * accumulatorCount + accumulatorIndex;
  }

  /** Combines the cell or row whose sums start at {@code sourceIndex} into {@code row}. */
  void combineRow(int row, Sums source, int sourceIndex) {
    sums.combineRow(query.shape().layout(), getSumIndex(row, 0), source, sourceIndex);
  }

  boolean hasLiveRows(int row) {
    return countLiveRows(row) > 0;
  }

  long countLiveRows(int row) {
    return sums.getValue(getSumIndex(row, 0));
  }

  boolean isNull(int row, ResultColumn column) {
    return switch (column.kind()) {
      case KEY -> getValue(row, column).isNull();
      case TIME -> times[row] == NULL_TIME;
      case MEASURE -> sums.isNull(column.measure(), getSumIndex(row, 0));
    };
  }

  /**
   * Removes the rows from {@code fromRow} on that fail {@code filter}, and keeps the order of the
   * rest. The filter may read the row that it is given and the rows before {@code fromRow}.
   */
  void retainRows(int fromRow, IntPredicate filter) {
    int keptCount = fromRow;
    for (int row = fromRow; row < size; row++) {
      if (filter.test(row)) {
        if (keptCount < row) {
          keyIndexes[keptCount] = keyIndexes[row];
          times[keptCount] = times[row];
          sums.copy(getSumIndex(row, 0), getSumIndex(keptCount, 0), accumulatorCount);
        }
        keptCount++;
      }
    }
    sums.clear(getSumIndex(keptCount, 0), getSumIndex(size, 0));
    size = keptCount;
  }
}
