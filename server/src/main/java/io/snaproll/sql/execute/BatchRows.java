package io.snaproll.sql.execute;

import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import org.jspecify.annotations.Nullable;

/** A materialized batch as the rows of a result. Immutable. */
public record BatchRows(Batch batch) implements RowSet {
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
    return batch.rowCount;
  }

  @Override
  public @Nullable Object getValue(int row, int column) {
    return batch.getColumn(column).getValue(row);
  }

  @Override
  public long getLong(int row, int column) {
    Vector vector = batch.getColumn(column);
    return vector.isBoxed || vector.scale != 0 || vector.type == SqlType.BOOLEAN
        ? Vector.NULL
        : vector.longs[row];
  }
}
