package io.snaproll.sql.execute;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.List;

/**
 * Numbers the distinct values of some rows from 0, in the order of their first rows. NULLs are
 * equal. Several columns are numbered one after another, so no key is ever built.
 */
@SuppressWarnings("ArrayRecordComponent")
record Grouping(int[] ids, int groupCount) {
  /** An array replaces the hash table if it needs at most this many slots for a row. */
  private static final int MAX_SLOTS_PER_ROW = 4;

  private static final int HASH_ENTRY_BYTES = 48;

  /** Without a column, all rows are one group. */
  static Grouping of(List<Vector> columns, int rowCount, Execution execution) {
    if (columns.isEmpty()) {
      return new Grouping(execution.allocateInts(rowCount), Math.min(1, rowCount));
    }
    Grouping result = of(columns.getFirst(), execution);
    for (Vector column : columns.subList(1, columns.size())) {
      result = result.refine(of(column, execution), execution);
    }
    return result;
  }

  static Grouping of(Vector values, Execution execution) {
    return values.isBoxed ? ofObjects(values, execution) : ofLongs(values.longs, execution);
  }

  /** Numbers the rows of {@code first}, and then those of {@code second}. */
  static Grouping ofPair(Vector first, Vector second, Execution execution) {
    return of(Vector.concatenate(List.of(first, second), execution), execution);
  }

  /** Returns the groups of the rows that are equal here and in {@code other}. */
  Grouping refine(Grouping other, Execution execution) {
    if (groupCount <= 1 || other.groupCount <= 1) {
      return groupCount <= 1 ? other : this;
    }
    long[] pairs = execution.allocateLongs(ids.length);
    for (int row = 0; row < pairs.length; row++) {
      pairs[row] = (long) ids[row] * other.groupCount + other.ids[row];
    }
    return ofLongs(pairs, execution);
  }

  int[] listFirstRows(Execution execution) {
    int[] rows = execution.allocateInts(groupCount);
    for (int row = 0, count = 0; count < groupCount; row++) {
      if (ids[row] == count) {
        rows[count++] = row;
      }
    }
    return rows;
  }

  /**
   * Returns where each group starts, and then where the last ends, if {@code rows} are ordered by
   * their groups.
   */
  int[] computeStarts(int[] rows, Execution execution) {
    int[] starts = execution.allocateInts(groupCount + 1);
    for (int row : rows) {
      starts[ids[row] + 1]++;
    }
    for (int id = 0; id < groupCount; id++) {
      starts[id + 1] += starts[id];
    }
    return starts;
  }

  /** Returns {@code rows} in the order of their groups, for which {@code starts} was computed. */
  int[] orderRows(int[] rows, int[] starts, Execution execution) {
    int[] positions = execution.allocateInts(groupCount);
    System.arraycopy(starts, 0, positions, 0, groupCount);
    int[] ordered = execution.allocateInts(rows.length);
    for (int row : rows) {
      ordered[positions[ids[row]]++] = row;
    }
    return ordered;
  }

  private static Grouping ofLongs(long[] values, Execution execution) {
    long min = Long.MAX_VALUE;
    long max = Vector.NULL;
    for (long value : values) {
      min = value == Vector.NULL ? min : Math.min(min, value);
      max = Math.max(max, value);
    }
    int[] ids = execution.allocateInts(values.length);
    int count = 0;
    if (max >= min && Long.compareUnsigned(max - min, (long) MAX_SLOTS_PER_ROW * ids.length) < 0) {
      int[] idsPlusOne = execution.allocateInts((int) (max - min) + 2);
      for (int row = 0; row < ids.length; row++) {
        int slot = values[row] == Vector.NULL ? 0 : (int) (values[row] - min) + 1;
        if (idsPlusOne[slot] == 0) {
          idsPlusOne[slot] = ++count;
        }
        ids[row] = idsPlusOne[slot] - 1;
      }
      return new Grouping(ids, count);
    }
    Long2IntOpenHashMap idsByValue = new Long2IntOpenHashMap();
    idsByValue.defaultReturnValue(-1);
    for (int row = 0; row < ids.length; row++) {
      int id =
          row > 0 && values[row] == values[row - 1]
              ? ids[row - 1]
              : idsByValue.putIfAbsent(values[row], count);
      if (id < 0) {
        id = count++;
        execution.reserve(1, HASH_ENTRY_BYTES);
      }
      ids[row] = id;
    }
    return new Grouping(ids, count);
  }

  @SuppressWarnings("ReferenceEquality") // The rows of a series share their key.
  private static Grouping ofObjects(Vector values, Execution execution) {
    int[] ids = execution.allocateInts(values.size());
    Object2IntOpenHashMap<Object> idsByValue = new Object2IntOpenHashMap<>();
    idsByValue.defaultReturnValue(-1);
    for (int row = 0; row < ids.length; row++) {
      Object value = values.objects[row];
      if (row > 0 && value == values.objects[row - 1]) {
        ids[row] = ids[row - 1];
        continue;
      }
      Object key = value instanceof BigDecimal number ? number.stripTrailingZeros() : value;
      int id = idsByValue.getInt(key);
      if (id < 0) {
        id = idsByValue.size();
        idsByValue.put(key, id);
        execution.reserve(1, HASH_ENTRY_BYTES + Execution.BOXED_BYTES);
      }
      ids[row] = id;
    }
    return new Grouping(ids, idsByValue.size());
  }
}
