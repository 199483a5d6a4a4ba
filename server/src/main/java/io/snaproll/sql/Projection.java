package io.snaproll.sql;

import io.snaproll.query.execute.ResultRows;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The select list of a tile. Immutable.
 *
 * @param slots for each output, the slot that it repeats, or -1 if it is computed
 * @param rowCost the operations for each row; 0 if it only selects columns
 */
record Projection(List<Term> outputs, int[] slots, long rowCost) {
  /** About 100 microseconds. */
  private static final long MAX_INLINE_COST = 4_000;

  static Projection compile(List<Expression> outputs, ExpressionCompiler compiler) {
    return new Projection(
        outputs.stream().map(compiler::compileValue).toList(),
        outputs.stream()
            .mapToInt(output -> output instanceof Slot(int index) ? index : -1)
            .toArray(),
        outputs.stream()
            .mapToLong(output -> output instanceof Slot ? 0 : output.nodeCount())
            .sum());
  }

  /** Returns whether an event loop may evaluate it. */
  boolean isCheap(int rowCount) {
    return rowCost * Math.max(1, rowCount) <= MAX_INLINE_COST;
  }

  /** Returns the result's rows from {@code startRow} up to {@code endRow}; reading cannot fail. */
  RowSet evaluate(RowSet source, long startRow, long endRow, Frame frame, WorkLimits limits) {
    int firstRow = (int) Math.min(startRow, source.rowCount());
    int rowCount = (int) Math.min(endRow, source.rowCount()) - firstRow;
    frame.rows = source;
    @Nullable Object[][] computed = new Object[slots.length][];
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] < 0) {
        Values.reserveMemory(limits, rowCount);
        @Nullable Object[] values = new Object[rowCount];
        for (int row = 0; row < rowCount; row++) {
          limits.checkActivePeriodically();
          frame.row = firstRow + row;
          values[row] = outputs.get(i).evaluate(frame);
        }
        computed[i] = values;
      }
    }
    return new ProjectedRows(source, firstRow, rowCount, slots, computed);
  }

  private record ProjectedRows(
      RowSet source, int firstRow, int rowCount, int[] slots, @Nullable Object[][] computed)
      implements RowSet {
    @Override
    public @Nullable Object getValue(int row, int column) {
      return slots[column] < 0
          ? computed[column][row]
          : source.getValue(firstRow + row, slots[column]);
    }

    @Override
    public long getLong(int row, int column) {
      return slots[column] < 0 ? ResultRows.NO_LONG : source.getLong(firstRow + row, slots[column]);
    }
  }
}
