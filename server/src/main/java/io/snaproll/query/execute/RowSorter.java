package io.snaproll.query.execute;

import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.ResultColumn;
import io.snaproll.query.plan.RowOrder;
import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Applies a {@link RowOrder} to {@link Rows}. */
record RowSorter(RowOrder rowOrder) {
  private static final int MAX_SELECTED_ROW_COUNT = 16;

  /** Returns the indexes of the first {@code limit} rows, in order. */
  int[] sort(Rows rows, long limit, WorkLimits limits) {
    if (rowOrder.hasMeasure() && limit <= MAX_SELECTED_ROW_COUNT && limit < rows.size() / 2) {
      return selectFirstRows(rows, (int) limit, limits);
    }
    int[] indexes = rowOrder.hasMeasure() || rows.size() < 2 ? null : sortByRanks(rows, limits);
    if (indexes == null) {
      indexes = new int[rows.size()];
      Arrays.setAll(indexes, i -> i);
      IntArrays.mergeSort(
          indexes,
          (left, right) -> {
            limits.checkActivePeriodically();
            return compare(rows, left, rows, right);
          });
    }
    return limit < indexes.length ? Arrays.copyOf(indexes, (int) limit) : indexes;
  }

  /** Keeps the first rows so far in order; most rows take one comparison, with the last of them. */
  private int[] selectFirstRows(Rows rows, int count, WorkLimits limits) {
    int[] first = new int[count];
    for (int row = 0; row < rows.size() && count > 0; row++) {
      limits.checkActivePeriodically();
      int index = Math.min(row, count);
      while (index > 0 && compare(rows, row, rows, first[index - 1]) < 0) {
        index--;
      }
      if (index < count) {
        System.arraycopy(first, index, first, index + 1, count - index - 1);
        first[index] = row;
      }
    }
    return first;
  }

  int compare(Rows rows, int left, Rows rightRows, int right) {
    for (RowOrder.Key key : rowOrder.keys()) {
      boolean leftNull = rows.isNull(left, key.column());
      if (leftNull != rightRows.isNull(right, key.column())) {
        return leftNull ? 1 : -1;
      }
      int order = leftNull ? 0 : compareValues(rows, left, rightRows, right, key.column());
      if (order != 0) {
        return key.descending() ? -Integer.signum(order) : order;
      }
    }
    return 0;
  }

  /**
   * Compares only the keys, which many rows share. Returns null if the times are too far apart for
   * a {@link RadixSorter}.
   */
  private int @Nullable [] sortByRanks(Rows rows, WorkLimits limits) {
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int row = 0; row < rows.size(); row++) {
      minTime = Math.min(minTime, rows.getTime(row));
      maxTime = Math.max(maxTime, rows.getTime(row));
    }
    long timeSpan = LongMath.saturatedSubtract(maxTime, minTime);
    if (timeSpan >= RadixSorter.computeMaxRadix(rows.size())) {
      return null;
    }
    RadixSorter sorter = new RadixSorter(rows.size());
    addKeyRanks(rows, rowOrder.timePosition(), rows.keyWidth(), sorter, limits);
    if (timeSpan > 0) {
      boolean descending = rowOrder.keys()[rowOrder.timePosition()].descending();
      sorter.startDigit((int) timeSpan + 1);
      for (int row = 0; row < rows.size(); row++) {
        sorter.setDigit(
            row, (int) (descending ? maxTime - rows.getTime(row) : rows.getTime(row) - minTime));
      }
    }
    addKeyRanks(rows, 0, rowOrder.timePosition(), sorter, limits);
    return sorter.sortRows();
  }

  /** Adds the ranks by the columns other than the time from index {@code from} up to {@code to}. */
  private void addKeyRanks(Rows rows, int from, int to, RadixSorter sorter, WorkLimits limits) {
    if (from == to) {
      return;
    }
    int[] ranks = new int[rows.keyCount()];
    int[] keyIndexes = new int[Math.min(ranks.length, rows.size())];
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      if (ranks[rows.getKeyIndex(row)] == 0) {
        ranks[rows.getKeyIndex(row)] = -1;
        keyIndexes[count++] = rows.getKeyIndex(row);
      }
    }
    IntComparator comparator =
        (left, right) -> {
          limits.checkActivePeriodically();
          return rowOrder.compareKeys(rows.keyValues(), from, to, left, right);
        };
    IntArrays.mergeSort(keyIndexes, 0, count, comparator);
    int rank = 0;
    for (int i = 0; i < count; i++) {
      rank += i > 0 && comparator.compare(keyIndexes[i - 1], keyIndexes[i]) != 0 ? 1 : 0;
      ranks[keyIndexes[i]] = rank;
    }
    sorter.startDigit(rank + 1);
    for (int row = 0; row < rows.size(); row++) {
      sorter.setDigit(row, ranks[rows.getKeyIndex(row)]);
    }
  }

  private static int compareValues(
      Rows rows, int left, Rows rightRows, int right, ResultColumn column) {
    return switch (column.kind()) {
      case KEY -> {
        DimensionValue leftValue = rows.getValue(left, column);
        yield leftValue.compareTo(rightRows.getValue(right, column));
      }
      case TIME -> Long.compare(rows.getTime(left), rightRows.getTime(right));
      case MEASURE ->
          rows.sums()
              .compare(
                  column.measure(),
                  rows.getSumIndex(left, 0),
                  rightRows.sums(),
                  rightRows.getSumIndex(right, 0));
    };
  }
}
