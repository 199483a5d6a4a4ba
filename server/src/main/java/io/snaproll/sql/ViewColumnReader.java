package io.snaproll.sql;

import static io.snaproll.query.execute.ResultRows.NO_LONG;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.View;
import io.snaproll.sql.engine.ViewUsage;
import io.snaproll.sql.execute.Batch;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.Vector;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies the columns that a statement reads from the rows of a view. Immutable.
 *
 * @param isTile whether text may have U+0000, which must not depend on where a statement runs
 */
record ViewColumnReader(
    ViewRelation relation,
    ViewUsage usage,
    Map<Integer, DimensionValue> substitutes,
    boolean isTile) {

  /** {@code rows} is null if there are none. */
  Batch readBatch(@Nullable ResultRows rows, Execution execution) {
    List<Vector> columns = new ArrayList<>();
    for (ResultColumn column : relation.columns()) {
      columns.add(
          !usage.readsColumn(columns.size())
              ? Vector.UNREAD
              : rows == null
                  ? Vector.ofValues(column.type(), new Object[0], execution)
                  : readColumn(rows, columns.size(), column.type(), execution));
    }
    return Batch.of(rows == null ? 0 : rows.rowCount(), columns);
  }

  @SuppressWarnings("ReferenceEquality") // The rows of a series share their key.
  private Vector readColumn(ResultRows rows, int column, SqlType type, Execution execution) {
    View view = relation.view();
    int dimensionCount = view.dimensions().size();
    if (type == SqlType.TEXT) {
      @Nullable Object[] texts = execution.allocateObjects(rows.rowCount());
      DimensionValue substitute = substitutes.get(column);
      for (int row = 0; row < texts.length; row++) {
        DimensionValue text = substitute != null ? substitute : rows.getDimension(row, column);
        texts[row] = text.isNull() ? null : text;
        if (!isTile && !text.isNull() && (row == 0 || texts[row - 1] != text)) {
          ViewFileWriter.checkText(view.dimensions().get(column), text);
        }
      }
      return Vector.ofValues(type, texts, execution);
    }
    long[] values = execution.allocateLongs(rows.rowCount());
    ColumnType columnType;
    if (column < dimensionCount) {
      columnType = view.dimensions().get(column).type();
      readDimension(rows, column, values);
    } else {
      Measure measure = view.measures().get(column - dimensionCount);
      columnType = measure.type();
      for (int row = 0; row < values.length; row++) {
        values[row] = rows.getUnscaledValue(row, measure);
        if (values[row] == NO_LONG && rows.getDecimal(row, measure) != null) {
          return readBoxedColumn(relation.wrap(rows), column, type, execution);
        }
      }
    }
    if (type.isTemporal()) {
      checkYears(type, values);
    }
    return Vector.ofLongs(type, values, columnType.scale());
  }

  private void readDimension(ResultRows rows, int column, long[] values) {
    DimensionValue substitute = substitutes.get(column);
    if (substitute == null && column == relation.view().timeDimensionIndex()) {
      for (int row = 0; row < values.length; row++) {
        values[row] = rows.getTime(row);
      }
      return;
    }
    for (int row = 0; row < values.length; row++) {
      DimensionValue value = substitute != null ? substitute : rows.getDimension(row, column);
      values[row] = value.isNull() ? Vector.NULL : Vector.checkNotNull(value.number());
    }
  }

  private static Vector readBoxedColumn(
      RowSet rows, int column, SqlType type, Execution execution) {
    execution.reserve(rows.rowCount(), Execution.BOXED_BYTES);
    @Nullable Object[] values = new Object[rows.rowCount()];
    for (int row = 0; row < values.length; row++) {
      values[row] = rows.getValue(row, column);
    }
    return Vector.ofValues(type, values, execution);
  }

  /** A local bucket can fall in the year 0000 or +10000, which only the engine spells. */
  private static void checkYears(SqlType type, long[] times) {
    long min = 0;
    long max = 0;
    for (long time : times) {
      min = time == Vector.NULL ? min : Math.min(min, time);
      max = Math.max(max, time);
    }
    var _ = Times.add(type, min, 0);
    var _ = Times.add(type, max, 0);
  }
}
