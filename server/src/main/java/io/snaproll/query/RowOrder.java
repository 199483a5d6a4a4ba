package io.snaproll.query;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.ResultColumn.Kind;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The total order of a result: the {@code order_by} columns, then the {@code group_by} columns
 * ascending. NULL is last in either direction. Immutable.
 */
final class RowOrder {
  /** One column of {@code order_by}. */
  record Key(ResultColumn column, boolean descending) {}

  /** The grid of times and keys may have this many slots beyond twice the number of rows. */
  private static final int EXTRA_GRID_SLOT_COUNT = 256;

  private final Key[] keys;

  /** The time, if it is the first or the last of {@code keys} and none of them is a measure. */
  private final @Nullable Key gridTimeKey;

  private final Key[] keysWithoutTime;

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
    gridTimeKey =
        all.isEmpty() || all.stream().anyMatch(key -> key.column.kind() == Kind.MEASURE)
            ? null
            : Stream.of(all.getFirst(), all.getLast())
                .filter(key -> key.column.kind() == Kind.TIME)
                .findFirst()
                .orElse(null);
  }

  @Nullable Key findLeadingMeasure() {
    return keys.length > 0 && keys[0].column.kind() == Kind.MEASURE ? keys[0] : null;
  }

  /** Returns the indexes of the first {@code limit} rows, in order. */
  int[] sort(Rows rows, long limit) {
    int[] indexes = gridTimeKey == null || rows.size() < 2 ? null : sortInGrid(rows, gridTimeKey);
    if (indexes == null) {
      indexes = new int[rows.size()];
      Arrays.setAll(indexes, i -> i);
      IntArrays.mergeSort(indexes, (left, right) -> compare(rows, left, right));
    }
    return limit < indexes.length ? Arrays.copyOf(indexes, (int) limit) : indexes;
  }

  int compare(Rows rows, int left, int right) {
    return compare(keys, rows, left, right);
  }

  /**
   * Sorts without comparing rows: no two have the same time and key, so each has its own slot in a
   * grid of times and key ranks. Returns null if the grid would be sparse.
   */
  private int @Nullable [] sortInGrid(Rows rows, Key timeKey) {
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    for (int row = 0; row < rows.size(); row++) {
      minTime = Math.min(minTime, rows.getTime(row));
      maxTime = Math.max(maxTime, rows.getTime(row));
    }
    int keyCount = rows.keyCount();
    int maxSlotCount = Ints.saturatedCast(2L * rows.size() + EXTRA_GRID_SLOT_COUNT);
    if (LongMath.saturatedSubtract(maxTime, minTime) >= maxSlotCount / keyCount) {
      return null;
    }
    int timeCount = (int) (maxTime - minTime) + 1;
    boolean timeLeads = keys[0].column.kind() == Kind.TIME;
    int timeStride = timeLeads ? keyCount : 1;
    int keyStride = timeLeads ? 1 : timeCount;
    int[] keyRanks = rankKeys(rows);
    int[] rowsPlusOne = new int[timeCount * keyCount];
    for (int row = 0; row < rows.size(); row++) {
      int timeRank =
          (int) (timeKey.descending ? maxTime - rows.getTime(row) : rows.getTime(row) - minTime);
      rowsPlusOne[timeRank * timeStride + keyRanks[rows.getKeyIndex(row)] * keyStride] = row + 1;
    }
    int count = 0;
    for (int rowPlusOne : rowsPlusOne) {
      rowsPlusOne[count] = rowPlusOne - 1;
      count += Integer.signum(rowPlusOne);
    }
    return count == rowsPlusOne.length ? rowsPlusOne : Arrays.copyOf(rowsPlusOne, count);
  }

  /** Returns the rank of each key index that has a row. Equal keys have the same rank. */
  private int[] rankKeys(Rows rows) {
    int[] ranks = new int[rows.keyCount()];
    int[] sampleRows = new int[ranks.length];
    int count = 0;
    for (int row = 0; row < rows.size(); row++) {
      if (ranks[rows.getKeyIndex(row)] == 0) {
        ranks[rows.getKeyIndex(row)] = -1;
        sampleRows[count++] = row;
      }
    }
    IntComparator comparator = (left, right) -> compare(keysWithoutTime, rows, left, right);
    IntArrays.mergeSort(sampleRows, 0, count, comparator);
    for (int i = 0, rank = 0; i < count; i++) {
      rank += i > 0 && comparator.compare(sampleRows[i - 1], sampleRows[i]) != 0 ? 1 : 0;
      ranks[rows.getKeyIndex(sampleRows[i])] = rank;
    }
    return ranks;
  }

  private static int compare(Key[] keys, Rows rows, int left, int right) {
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
