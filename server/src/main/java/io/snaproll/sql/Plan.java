package io.snaproll.sql;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tile for one schema and any caller. Immutable.
 *
 * @param pushdown null without FROM
 */
record Plan(
    List<ResultColumn> columns,
    @Nullable Pushdown pushdown,
    Projection projection,
    Term offset,
    Term limit) {

  /** Throws unless {@code zone} has the offset of each TIMESTAMPTZ that will be sent as text. */
  void checkOffsets(RowSet rows, boolean[] isBinary, SessionZone zone) {
    for (int column = 0; !zone.isUtc() && column < columns.size(); column++) {
      if (columns.get(column).type() == SqlType.TIMESTAMPTZ
          && (isBinary.length == 0 || !isBinary[column])) {
        for (int row = 0; row < rows.rowCount(); row++) {
          if (rows.getValue(row, column) instanceof Long instant) {
            var _ = zone.getOffset(instant);
          }
        }
      }
    }
  }

  /** Returns OFFSET or LIMIT, or {@code defaultCount} if it is NULL. */
  static long evaluateCount(Term count, long defaultCount, Frame frame) {
    long value = count.evaluate(frame) instanceof Long number ? number : defaultCount;
    if (value < 0) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "LIMIT and OFFSET must not be negative; got " + value);
    }
    return value;
  }
}
