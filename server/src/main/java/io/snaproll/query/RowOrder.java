package io.snaproll.query;

import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.ResultColumn.Kind;
import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The total order of a result: the {@code order_by} columns, then the {@code group_by} columns
 * ascending. NULL is last in either direction. Immutable.
 */
final class RowOrder {
  /** One column of {@code order_by}. */
  record Key(ResultColumn column, boolean descending) {}

  private final Key[] keys;
  private final Key[] keysWithoutTime;

  /** Unless the order has a measure, the position of each of {@code keysWithoutTime} in a key. */
  private final int[] keyPositions;

  private final boolean hasMeasure;

  /** The index of the time in {@code keys}, or their number if it is absent. */
  private final int timePosition;

  RowOrder(List<Key> orderBy, List<ResultColumn> groupBy) {
    List<Key> all = new ArrayList<>(orderBy);
    for (ResultColumn column : groupBy) {
      if (orderBy.stream().noneMatch(key -> key.column.equals(column))) {
        all.add(new Key(column, false));
      }
    }
    keys = all.toArray(Key[]::new);
    keysWithoutTime =
        all.stream().filter(key -> key.column.kind() != Kind.TIME).toArray(Key[]::new);
    List<ResultColumn> keyColumns =
        groupBy.stream().filter(column -> column.kind() == Kind.KEY).toList();
    keyPositions =
        Arrays.stream(keysWithoutTime).mapToInt(key -> keyColumns.indexOf(key.column)).toArray();
    hasMeasure = all.stream().anyMatch(key -> key.column.kind() == Kind.MEASURE);
    timePosition = (int) all.stream().takeWhile(key -> key.column.kind() != Kind.TIME).count();
  }

  /** Returns whether rows are ordered by their keys and by ascending time alone. */
  boolean followsKeysAndTime() {
    return !hasMeasure && (timePosition == keys.length || !keys[timePosition].descending);
  }

  boolean startsWithAscendingTime() {
    return timePosition == 0 && keys.length > 0 && !keys[0].descending;
  }

  /** Compares two of the keys that {@code keyValues} holds as consecutive tuples. */
  int compareKeys(DimensionValue[] keyValues, int leftKeyIndex, int rightKeyIndex) {
    return compareKeys(keyValues, 0, keysWithoutTime.length, leftKeyIndex, rightKeyIndex);
  }

  /** Like {@link #compareKeys}, for the columns that take precedence over the time. */
  int compareLeadingKeys(DimensionValue[] keyValues, int leftKeyIndex, int rightKeyIndex) {
    return compareKeys(keyValues, 0, timePosition, leftKeyIndex, rightKeyIndex);
  }

  /** Returns whether the first column is a dimension other than the time, in ascending order. */
  boolean startsWithKey(int dimensionIndex) {
    return keys.length > 0
        && keys[0].column.kind() == Kind.KEY
        && keys[0].column.index() == dimensionIndex
        && !keys[0].descending;
  }

  @Nullable Key findLeadingMeasure() {
    return keys.length > 0 && keys[0].column.kind() == Kind.MEASURE ? keys[0] : null;
  }

  /** Returns the indexes of the first {@code limit} rows, in order. */
  int[] sort(Rows rows, long limit, WorkLimits limits) {
    int[] indexes = hasMeasure || rows.size() < 2 ? null : sortByRanks(rows, limits);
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

  int compare(Rows rows, int left, Rows rightRows, int right) {
    for (Key key : keys) {
      boolean leftNull = rows.isNull(left, key.column);
      if (leftNull != rightRows.isNull(right, key.column)) {
        return leftNull ? 1 : -1;
      }
      int order = leftNull ? 0 : compareValues(rows, left, rightRows, right, key.column);
      if (order != 0) {
        return key.descending ? -Integer.signum(order) : order;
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
    addKeyRanks(rows, timePosition, keysWithoutTime.length, sorter, limits);
    if (timeSpan > 0) {
      boolean descending = keys[timePosition].descending;
      sorter.startDigit((int) timeSpan + 1);
      for (int row = 0; row < rows.size(); row++) {
        sorter.setDigit(
            row, (int) (descending ? maxTime - rows.getTime(row) : rows.getTime(row) - minTime));
      }
    }
    addKeyRanks(rows, 0, timePosition, sorter, limits);
    return sorter.sortRows();
  }

  /** Adds the ranks by {@code keysWithoutTime} from index {@code from} up to {@code to}. */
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
          return compareKeys(rows.keyValues(), from, to, left, right);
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

  private int compareKeys(
      DimensionValue[] keyValues, int from, int to, int leftKeyIndex, int rightKeyIndex) {
    for (int i = from; i < to; i++) {
      Key key = keysWithoutTime[i];
      DimensionValue left = keyValues[leftKeyIndex * keyPositions.length + keyPositions[i]];
      DimensionValue right = keyValues[rightKeyIndex * keyPositions.length + keyPositions[i]];
      int order = left.compareTo(right);
      if (order != 0) {
        return key.descending && !left.isNull() && !right.isNull() ? -Integer.signum(order) : order;
      }
    }
    return 0;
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
                  rows.getSumIndex(left, column.index()),
                  rightRows.sums(),
                  rightRows.getSumIndex(right, column.index()));
    };
  }
}
