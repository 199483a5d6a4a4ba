package io.snaproll.sql.value;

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

  /** Returns the body of the row's message if the engine has written it, and otherwise null. */
  default byte @Nullable [] findBody(int row) {
    return null;
  }

  /** Returns the rows from {@code startRow} up to {@code endRow}, without copying them. */
  default RowSet slice(int startRow, int endRow, boolean isReversed) {
    RowSet source = this;
    return new RowSet() {
      @Override
      public int rowCount() {
        return endRow - startRow;
      }

      @Override
      public @Nullable Object getValue(int row, int column) {
        return source.getValue(isReversed ? endRow - 1 - row : startRow + row, column);
      }

      @Override
      public byte @Nullable [] findBody(int row) {
        return source.findBody(isReversed ? endRow - 1 - row : startRow + row);
      }

      @Override
      public long getLong(int row, int column) {
        return source.getLong(isReversed ? endRow - 1 - row : startRow + row, column);
      }
    };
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
