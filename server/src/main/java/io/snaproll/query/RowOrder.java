package io.snaproll.query;

import com.google.common.math.LongMath;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.ResultColumn.Kind;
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

  /** A counting sort by time may have this many counters beyond twice the number of rows. */
  private static final int EXTRA_TIME_COUNT = 1_024;

  private final Key[] keys;
  private final Key[] keysWithoutTime;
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
    hasMeasure = all.stream().anyMatch(key -> key.column.kind() == Kind.MEASURE);
    timePosition = (int) all.stream().takeWhile(key -> key.column.kind() != Kind.TIME).count();
  }

  @Nullable Key findLeadingMeasure() {
    return keys.length > 0 && keys[0].column.kind() == Kind.MEASURE ? keys[0] : null;
  }

  /** Returns the indexes of the first {@code limit} rows, in order. */
  int[] sort(Rows rows, long limit) {
    int[] indexes = new int[rows.size()];
    for (int row = 0; row < indexes.length; row++) {
      indexes[row] = row;
    }
    if (indexes.length > 1) {
      int[] sorted = hasMeasure ? null : sortByCounting(rows, indexes);
      if (sorted != null) {
        indexes = sorted;
      } else {
        IntArrays.mergeSort(indexes, (left, right) -> compare(rows, left, right));
      }
    }
    return limit < indexes.length ? Arrays.copyOf(indexes, (int) limit) : indexes;
  }

  int compare(Rows rows, int left, int right) {
    for (Key key : keys) {
      boolean leftNull = rows.isNull(left, key.column);
      if (leftNull != rows.isNull(right, key.column)) {
        return leftNull ? 1 : -1;
      }
      int order = leftNull ? 0 : compareValues(rows, left, right, key.column);
      if (order != 0) {
        return key.descending ? -Integer.signum(order) : order;
      }
    }
    return 0;
  }

  /**
   * Compares only the keys, which many rows share, and then sorts the rows with a stable pass for
   * the key columns after the time, the time, and the key columns before it. Returns null if the
   * times are too far apart.
   */
  private int @Nullable [] sortByCounting(Rows rows, int[] indexes) {
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int row = 0; row < indexes.length; row++) {
      minTime = Math.min(minTime, rows.getTime(row));
      maxTime = Math.max(maxTime, rows.getTime(row));
    }
    long timeSpan = LongMath.saturatedSubtract(maxTime, minTime);
    if (timeSpan > Math.min(1 << 30, 2L * indexes.length + EXTRA_TIME_COUNT)) {
      return null;
    }
    int[] digits = new int[indexes.length];
    if (timePosition < keysWithoutTime.length) {
      int rankCount = rankKeys(rows, timePosition, keysWithoutTime.length, digits);
      indexes = sortByDigits(indexes, digits, rankCount);
    }
    if (timeSpan > 0) {
      boolean descending = keys[timePosition].descending;
      for (int row = 0; row < digits.length; row++) {
        digits[row] =
            (int) (descending ? maxTime - rows.getTime(row) : rows.getTime(row) - minTime);
      }
      indexes = sortByDigits(indexes, digits, (int) timeSpan + 1);
    }
    if (timePosition > 0) {
      indexes = sortByDigits(indexes, digits, rankKeys(rows, 0, timePosition, digits));
    }
    return indexes;
  }

  private static int[] sortByDigits(int[] indexes, int[] digits, int digitCount) {
    if (digitCount == 1) {
      return indexes;
    }
    int[] starts = new int[digitCount + 1];
    for (int digit : digits) {
      starts[digit + 1]++;
    }
    for (int digit = 1; digit < digitCount; digit++) {
      starts[digit] += starts[digit - 1];
    }
    int[] sorted = new int[indexes.length];
    for (int row : indexes) {
      sorted[starts[digits[row]]++] = row;
    }
    return sorted;
  }

  /**
   * Sets each row's digit to the rank of its key by {@code keysWithoutTime} from index {@code from}
   * up to {@code to}, and returns the number of ranks.
   */
  private int rankKeys(Rows rows, int from, int to, int[] digits) {
    int[] ranks = new int[rows.keyCount()];
    int[] keyIndexes = new int[Math.min(ranks.length, digits.length)];
    int count = 0;
    for (int row = 0; row < digits.length; row++) {
      if (ranks[rows.getKeyIndex(row)] == 0) {
        ranks[rows.getKeyIndex(row)] = -1;
        keyIndexes[count++] = rows.getKeyIndex(row);
      }
    }
    IntComparator comparator = (left, right) -> compareKeys(rows, from, to, left, right);
    IntArrays.mergeSort(keyIndexes, 0, count, comparator);
    int rank = 0;
    for (int i = 0; i < count; i++) {
      rank += i > 0 && comparator.compare(keyIndexes[i - 1], keyIndexes[i]) != 0 ? 1 : 0;
      ranks[keyIndexes[i]] = rank;
    }
    for (int row = 0; row < digits.length; row++) {
      digits[row] = ranks[rows.getKeyIndex(row)];
    }
    return rank + 1;
  }

  private int compareKeys(Rows rows, int from, int to, int leftKeyIndex, int rightKeyIndex) {
    for (int i = from; i < to; i++) {
      Key key = keysWithoutTime[i];
      DimensionValue left = rows.getKeyValue(leftKeyIndex, key.column);
      DimensionValue right = rows.getKeyValue(rightKeyIndex, key.column);
      int order = left.compareTo(right);
      if (order != 0) {
        return key.descending && !left.isNull() && !right.isNull() ? -Integer.signum(order) : order;
      }
    }
    return 0;
  }

  private static int compareValues(Rows rows, int left, int right, ResultColumn column) {
    return switch (column.kind()) {
      case KEY -> {
        DimensionValue leftValue = rows.getValue(left, column);
        yield leftValue.compareTo(rows.getValue(right, column));
      }
      case TIME -> Long.compare(rows.getTime(left), rows.getTime(right));
      case MEASURE ->
          rows.sums()
              .compare(
                  rows.getSumIndex(left, column.index()), rows.getSumIndex(right, column.index()));
    };
  }
}
