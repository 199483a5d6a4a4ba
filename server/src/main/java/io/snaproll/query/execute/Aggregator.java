package io.snaproll.query.execute;

import io.snaproll.change.DimensionValue;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds or creates the result row of a key and a time. Cells nearly always arrive in time order, so
 * two predictions precede the hash table, which is built only when both fail: a time beyond the
 * key's latest is a new row, and otherwise the row probably follows the previous one.
 */
final class Aggregator {
  private static final int HASHED_KEY_BYTES = 96;
  private static final int HASHED_ROW_BYTES = 32;

  private final Rows rows;
  private final boolean keysAreDistinct;
  private final int firstKeyIndex;
  private final int firstRow;
  private @Nullable Object2IntOpenHashMap<List<DimensionValue>> keyIndexes;
  private @Nullable RowIndex rowIndex;
  private int[] firstRows = new int[4];
  private int[] latestRows = new int[4];
  private int previousRow;

  /**
   * Creates an aggregator that adds to {@code rows} and ignores the keys and rows already there.
   *
   * @param keysAreDistinct whether {@link #findKey} never gets the same key twice
   */
  Aggregator(Rows rows, boolean keysAreDistinct) {
    this.rows = rows;
    this.keysAreDistinct = keysAreDistinct;
    firstKeyIndex = rows.keyCount();
    firstRow = rows.size();
  }

  /** Returns the index of {@code key}, which the caller may then reuse. */
  int findKey(DimensionValue[] key) {
    if (keysAreDistinct) {
      return addKey(key);
    }
    if (keyIndexes == null) {
      keyIndexes = new Object2IntOpenHashMap<>();
    }
    int keyIndex = keyIndexes.getOrDefault(Arrays.asList(key), -1);
    if (keyIndex < 0) {
      keyIndex = addKey(key);
      rows.addSizeBytes(HASHED_KEY_BYTES);
      keyIndexes.put(Arrays.asList(key.clone()), keyIndex);
    }
    return keyIndex;
  }

  /** Adds terms in the form of {@link io.snaproll.rollup.CellConsumer} to the rows of a key. */
  void addTerms(int keyIndex, long startTime, int slotMask, long[] addends, int shift) {
    int offset = 0;
    for (long slots = Integer.toUnsignedLong(slotMask); slots != 0; ) {
      int slot = Long.numberOfTrailingZeros(slots);
      int cellCount = Long.numberOfTrailingZeros(~(slots >>> slot));
      addCells(keyIndex, startTime + slot * rows.bucketWidth(), cellCount, addends, offset, shift);
      offset += cellCount * rows.accumulatorCount();
      slots &= -1L << (slot + cellCount);
    }
  }

  /** Adds the terms of {@code cellCount} consecutive time buckets. */
  private void addCells(
      int keyIndex, long time, int cellCount, long[] addends, int offset, int shift) {
    int width = rows.accumulatorCount();
    while (cellCount > 0) {
      int row = findRow(keyIndex, time);
      int rowCount = cellCount == 1 ? 1 : findAdjacentRows(row, cellCount);
      rows.sums().addAll(row * width, addends, offset, rowCount * width, shift);
      cellCount -= rowCount;
      offset += rowCount * width;
      time += rowCount * rows.bucketWidth();
    }
  }

  /** Returns how many rows from {@code row} on, found or created, are consecutive time buckets. */
  private int findAdjacentRows(int row, int maxCount) {
    int keyIndex = rows.getKeyIndex(row);
    int localIndex = keyIndex - firstKeyIndex;
    if (row == rows.size() - 1 && row == latestRows[localIndex]) {
      rows.addAdjacentRows(maxCount - 1);
      latestRows[localIndex] = rows.size() - 1;
      return maxCount;
    }
    int count = rows.countAdjacentRows(row, maxCount);
    previousRow = row + count - 1;
    return count;
  }

  int findRow(int keyIndex, long time) {
    int localIndex = keyIndex - firstKeyIndex;
    int row = latestRows[localIndex];
    if (row < 0 || time > rows.getTime(row)) {
      int addedRow = rows.addRow(keyIndex, time);
      if (row < 0) {
        firstRows[localIndex] = addedRow;
      }
      latestRows[localIndex] = addedRow;
      return addedRow;
    }
    if (time == rows.getTime(row)) {
      return row;
    }
    row = previousRow + 1;
    if (row >= rows.size() || rows.getKeyIndex(row) != keyIndex || rows.getTime(row) != time) {
      row =
          time == rows.getTime(firstRows[localIndex])
              ? firstRows[localIndex]
              : lookUpRow(keyIndex, time);
    }
    previousRow = row;
    return row;
  }

  private int lookUpRow(int keyIndex, long time) {
    if (rowIndex == null) {
      rowIndex = new RowIndex();
    }
    return rowIndex.findRow(keyIndex, time);
  }

  private int addKey(DimensionValue[] key) {
    int keyIndex = rows.addKey(key);
    int localIndex = keyIndex - firstKeyIndex;
    if (localIndex == latestRows.length) {
      latestRows = Arrays.copyOf(latestRows, 2 * localIndex);
      firstRows = Arrays.copyOf(firstRows, 2 * localIndex);
    }
    latestRows[localIndex] = -1;
    return keyIndex;
  }

  /** The rows by key index and time. Each lookup first adds the rows created since the last. */
  private final class RowIndex {
    private final Long2IntOpenHashMap timeIndexes = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap rowsByCell = new Long2IntOpenHashMap();
    private int nextRow = firstRow;

    int findRow(int keyIndex, long time) {
      rows.addSizeBytes((long) (rows.size() - nextRow) * HASHED_ROW_BYTES);
      for (; nextRow < rows.size(); nextRow++) {
        rowsByCell.put(encodeCell(rows.getKeyIndex(nextRow), rows.getTime(nextRow)), nextRow);
      }
      int row = rowsByCell.getOrDefault(encodeCell(keyIndex, time), -1);
      return row >= 0 ? row : rows.addRow(keyIndex, time);
    }

    private long encodeCell(int keyIndex, long time) {
      int timeIndex = timeIndexes.computeIfAbsent(time, _ -> timeIndexes.size());
      return ((long) keyIndex << Integer.SIZE) | timeIndex;
    }
  }
}
