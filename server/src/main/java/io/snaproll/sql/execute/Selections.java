package io.snaproll.sql.execute;

import java.util.Arrays;

/** Lists of row indexes in ascending order. Stateless. */
final class Selections {
  private Selections() {}

  static int[] listAll(int rowCount, Execution execution) {
    int[] rows = execution.allocateInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    return rows;
  }

  /** Returns the rows that have {@code value}, or unless {@code isEqual}, the others. */
  static int[] findRows(long[] values, long value, boolean isEqual, Execution execution) {
    int[] rows = execution.allocateInts(values.length);
    int count = 0;
    int increment = isEqual ? 1 : 0;
    for (int row = 0; row < values.length; row++) {
      rows[count] = row;
      count += values[row] == value ? increment : 1 - increment;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Returns the rows that are NULL, or unless {@code isNull}, the others. */
  static int[] findNulls(Vector values, boolean isNull, Execution execution) {
    if (!values.isBoxed) {
      return findRows(values.longs, Vector.NULL, isNull, execution);
    }
    int[] rows = execution.allocateInts(values.size());
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      count += (values.objects[row] == null) == isNull ? 1 : 0;
    }
    return Arrays.copyOf(rows, count);
  }

  /** Replaces each of {@code indexes} by that element of {@code rows}, and returns them. */
  static int[] compose(int[] rows, int[] indexes) {
    for (int i = 0; i < indexes.length; i++) {
      indexes[i] = rows[indexes[i]];
    }
    return indexes;
  }

  static Batch restrict(Batch batch, int[] rows, Execution execution) {
    return rows.length == batch.rowCount ? batch : batch.select(rows, execution);
  }
}
