package io.snaproll.sql;

import static io.snaproll.query.execute.ResultRows.NO_LONG;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows whose values are read by index. Immutable. */
public interface RowSet {
  int rowCount();

  @Nullable Object getValue(int row, int column);

  /**
   * Returns an integer, a time or a NUMERIC of scale 0 without allocating, or else {@link
   * ResultRows#NO_LONG}, which any value may give.
   */
  default long getLong(int row, int column) {
    return NO_LONG;
  }

  static RowSet createNullRow(int columnCount) {
    return of(List.<@Nullable Object[]>of(new Object[columnCount]));
  }

  static RowSet of(List<@Nullable Object[]> rows) {
    return new RowSet() {
      @Override
      public int rowCount() {
        return rows.size();
      }

      @Override
      public @Nullable Object getValue(int row, int column) {
        return rows.get(row)[column];
      }
    };
  }
}
