package io.snaproll.query.plan;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.ResultColumn.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The total order of a result: the {@code order_by} columns, then the {@code group_by} columns
 * ascending. NULL is last in either direction. Immutable.
 */
public final class RowOrder {
  /** One column of {@code order_by}. */
  public record Key(ResultColumn column, boolean descending) {}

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
  public boolean followsKeysAndTime() {
    return !hasMeasure && (timePosition == keys.length || !keys[timePosition].descending);
  }

  public boolean startsWithAscendingTime() {
    return timePosition == 0 && keys.length > 0 && !keys[0].descending;
  }

  /** Compares two of the keys that {@code keyValues} holds as consecutive tuples. */
  public int compareKeys(DimensionValue[] keyValues, int leftKeyIndex, int rightKeyIndex) {
    return compareKeys(keyValues, 0, keysWithoutTime.length, leftKeyIndex, rightKeyIndex);
  }

  /** Like {@link #compareKeys}, for the columns that take precedence over the time. */
  public int compareLeadingKeys(DimensionValue[] keyValues, int leftKeyIndex, int rightKeyIndex) {
    return compareKeys(keyValues, 0, timePosition, leftKeyIndex, rightKeyIndex);
  }

  /** Returns whether the first column is a dimension other than the time, in ascending order. */
  public boolean startsWithKey(int dimensionIndex) {
    return keys.length > 0
        && keys[0].column.kind() == Kind.KEY
        && keys[0].column.index() == dimensionIndex
        && !keys[0].descending;
  }

  public @Nullable Key findLeadingMeasure() {
    return keys.length > 0 && keys[0].column.kind() == Kind.MEASURE ? keys[0] : null;
  }

  public Key[] keys() {
    return keys;
  }

  public int timePosition() {
    return timePosition;
  }

  public boolean hasMeasure() {
    return hasMeasure;
  }

  /**
   * Like {@link #compareKeys}, for the columns other than the time from {@code from} up to {@code
   * to}.
   */
  public int compareKeys(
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
}
