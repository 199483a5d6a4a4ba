package io.snaproll.sql;

import io.snaproll.sql.value.RowSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of several parts, in order. Immutable. */
final class ConcatenatedRows implements RowSet {
  private final RowSet[] parts;

  /** The first row of each part, and then the number of rows. */
  private final int[] startRows;

  ConcatenatedRows(List<RowSet> allParts) {
    parts = allParts.stream().filter(part -> part.rowCount() > 0).toArray(RowSet[]::new);
    startRows = new int[parts.length + 1];
    for (int i = 0; i < parts.length; i++) {
      startRows[i + 1] = Math.addExact(startRows[i], parts[i].rowCount());
    }
  }

  @Override
  public int rowCount() {
    return startRows[parts.length];
  }

  @Override
  public @Nullable Object getValue(int row, int column) {
    int index = findPartIndex(row);
    return parts[index].getValue(row - startRows[index], column);
  }

  @Override
  public long getLong(int row, int column) {
    int index = findPartIndex(row);
    return parts[index].getLong(row - startRows[index], column);
  }

  @Override
  public byte @Nullable [] findBody(int row) {
    int index = findPartIndex(row);
    return parts[index].findBody(row - startRows[index]);
  }

  private int findPartIndex(int row) {
    int index = Arrays.binarySearch(startRows, row);
    return index >= 0 ? index : -index - 2;
  }
}
