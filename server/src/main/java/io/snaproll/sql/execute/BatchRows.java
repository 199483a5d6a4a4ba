package io.snaproll.sql.execute;

import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Materialized batches as the rows of a result. Immutable. */
public final class BatchRows implements RowSet {
  private final Batch[] batches;

  /** The first row of each batch, and then the number of rows. */
  private final int[] startRows;

  public BatchRows(List<Batch> parts) {
    batches = parts.stream().filter(part -> part.rowCount > 0).toArray(Batch[]::new);
    startRows = new int[batches.length + 1];
    for (int i = 0; i < batches.length; i++) {
      startRows[i + 1] = Batch.checkRowCount((long) startRows[i] + batches[i].rowCount);
    }
  }

  /** Throws for a value whose text only the engine knows, so that sending the rows cannot fail. */
  public static void checkPrintable(Batch batch, SessionZone zone) {
    for (int column = 0; column < batch.columnCount(); column++) {
      Vector vector = batch.getColumn(column);
      boolean isFloat = vector.type == SqlType.DOUBLE;
      if (isFloat || (vector.type == SqlType.TIMESTAMPTZ && !zone.isUtc())) {
        for (long value : vector.longs) {
          if (value != Vector.NULL && isFloat) {
            var _ = Floats.format(value);
          } else if (value != Vector.NULL) {
            var _ = zone.getOffset(value);
          }
        }
      }
    }
  }

  @Override
  public int rowCount() {
    return startRows[batches.length];
  }

  @Override
  public @Nullable Object getValue(int row, int column) {
    int index = findBatchIndex(row);
    return batches[index].getColumn(column).getValue(row - startRows[index]);
  }

  @Override
  public long getLong(int row, int column) {
    int index = findBatchIndex(row);
    Vector vector = batches[index].getColumn(column);
    return vector.isBoxed || vector.scale != 0 || vector.type == SqlType.BOOLEAN
        ? Vector.NULL
        : vector.longs[row - startRows[index]];
  }

  private int findBatchIndex(int row) {
    int index = batches.length == 1 ? 0 : Arrays.binarySearch(startRows, row);
    return index >= 0 ? index : -index - 2;
  }
}
