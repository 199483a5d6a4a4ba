package io.snaproll.sql;

import static io.snaproll.query.execute.ResultRows.NO_LONG;

import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a SELECT that is evaluated over the rows of the query path. Immutable.
 *
 * @param outputSlots for each output, the slot that it repeats, or -1 if it is computed
 * @param rowCost an estimate of the operations for each row; 0 if it only selects columns
 */
record Residual(
    List<Term> conditions,
    @Nullable Grouping grouping,
    List<Term> groupConditions,
    List<SortKey> sortKeys,
    List<Term> outputs,
    int[] outputSlots,
    long rowCost) {
  /** About 100 microseconds. */
  private static final long MAX_INLINE_COST = 4_000;

  record SortKey(Term term, boolean descending, boolean nullsFirst) {
    Comparator<@Nullable Object> createComparator() {
      Comparator<Object> ascending = Values::compare;
      Comparator<Object> order = descending ? ascending.reversed() : ascending;
      return nullsFirst ? Comparator.nullsFirst(order) : Comparator.nullsLast(order);
    }
  }

  /** The time of a match or of an array's search depends on values, so it is never cheap. */
  static long estimateCost(Expression expression) {
    boolean isUnbounded =
        expression.contains(
            node ->
                node.isCallOf(Operator.LIKE)
                    || node.isCallOf(Operator.ILIKE)
                    || node.isCallOf(Operator.REGEX)
                    || node.isCallOf(Operator.EQUALS_ANY));
    return isUnbounded ? MAX_INLINE_COST + 1 : expression.nodeCount();
  }

  /** Returns whether an event loop may evaluate it. */
  boolean isCheap(int rowCount) {
    return rowCost * Math.max(1, rowCount) <= MAX_INLINE_COST;
  }

  /** Returns the result's rows from {@code startRow} up to {@code endRow}; reading cannot fail. */
  RowSet evaluate(RowSet source, long startRow, long endRow, Frame frame, WorkLimits limits) {
    frame.rows = source;
    int[] rows = filter(listRows(source), conditions, frame, limits);
    if (grouping != null) {
      frame.rows = grouping.groupRows(rows, frame, limits);
      rows = listRows(frame.rows);
    }
    rows = sort(filter(rows, groupConditions, frame, limits), frame, limits);
    if (startRow > 0 || endRow < rows.length) {
      rows =
          Arrays.copyOfRange(
              rows, (int) Math.min(startRow, rows.length), (int) Math.min(endRow, rows.length));
    }
    @Nullable Object[][] computed = new Object[outputSlots.length][];
    for (int i = 0; i < computed.length; i++) {
      if (outputSlots[i] < 0) {
        computed[i] = evaluateColumn(outputs.get(i), rows, frame, limits);
      }
    }
    return new Projection(frame.rows, rows, outputSlots, computed);
  }

  private static int[] listRows(RowSet source) {
    return listIndexes(source.rowCount());
  }

  private static int[] listIndexes(int count) {
    int[] indexes = new int[count];
    for (int i = 0; i < count; i++) {
      indexes[i] = i;
    }
    return indexes;
  }

  private static int[] filter(int[] rows, List<Term> conditions, Frame frame, WorkLimits limits) {
    int count = rows.length;
    for (Term condition : conditions) {
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        limits.checkActivePeriodically();
        frame.row = rows[i];
        if (condition.isTrue(frame)) {
          rows[keptCount++] = rows[i];
        }
      }
      count = keptCount;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** The sort is stable, so ties keep the order of the groups. */
  private int[] sort(int[] rows, Frame frame, WorkLimits limits) {
    if (sortKeys.isEmpty()) {
      return rows;
    }
    List<@Nullable Object[]> columns =
        sortKeys.stream().map(key -> evaluateColumn(key.term(), rows, frame, limits)).toList();
    List<Comparator<@Nullable Object>> comparators =
        sortKeys.stream().map(SortKey::createComparator).toList();
    int[] order = listIndexes(rows.length);
    IntArrays.mergeSort(
        order,
        (left, right) -> {
          limits.checkActivePeriodically();
          int result = 0;
          for (int i = 0; result == 0 && i < columns.size(); i++) {
            result = comparators.get(i).compare(columns.get(i)[left], columns.get(i)[right]);
          }
          return result;
        });
    Arrays.setAll(order, i -> rows[order[i]]);
    return order;
  }

  private static @Nullable Object[] evaluateColumn(
      Term term, int[] rows, Frame frame, WorkLimits limits) {
    Values.reserveMemory(limits, rows.length);
    @Nullable Object[] values = new Object[rows.length];
    for (int i = 0; i < rows.length; i++) {
      limits.checkActivePeriodically();
      frame.row = rows[i];
      values[i] = term.evaluate(frame);
    }
    return values;
  }

  private record Projection(RowSet source, int[] rows, int[] slots, @Nullable Object[][] computed)
      implements RowSet {
    @Override
    public int rowCount() {
      return rows.length;
    }

    @Override
    public @Nullable Object getValue(int row, int column) {
      return slots[column] < 0 ? computed[column][row] : source.getValue(rows[row], slots[column]);
    }

    @Override
    public long getLong(int row, int column) {
      return slots[column] < 0 ? NO_LONG : source.getLong(rows[row], slots[column]);
    }
  }
}
