package io.snaproll.schema;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A filter and expressions over the rows of a table or a join. Each row gives at most one {@link
 * Contribution}, which depends on that row alone, so a retraction reaches whatever the addition
 * reached: a group of the view, or a row of an {@link Arrangement}. Immutable and thread-safe.
 */
public final class Projection {
  /** An arrangement, and the index of a projection among its flows. */
  record Target(Arrangement arrangement, int flowIndex) {}

  private final Table input;
  private final Set<Integer> readColumnIndexes;
  private final Evaluator filter;
  private final List<Column> columns;
  private final Evaluator[] columnEvaluators;
  private final Evaluator[] accumulatorEvaluators;
  private final @Nullable Target target;

  /** {@code accumulators} omits accumulator 0, the row count. */
  Projection(
      Table input,
      Set<Integer> readColumnIndexes,
      Evaluator filter,
      List<Column> columns,
      List<TypedExpression> values,
      List<Evaluator> accumulators,
      @Nullable Target target) {
    this.input = input;
    this.readColumnIndexes = readColumnIndexes;
    this.filter = filter;
    this.columns = List.copyOf(columns);
    this.target = target;
    columnEvaluators = values.stream().map(TypedExpression::evaluator).toArray(Evaluator[]::new);
    accumulatorEvaluators = accumulators.toArray(Evaluator[]::new);
  }

  /** Returns the table as it was when the view was created, or the columns of a join. */
  public Table input() {
    return input;
  }

  /** Returns the view's dimensions, or the columns of {@link #findTarget}. */
  public List<Column> columns() {
    return columns;
  }

  /** Returns the arrangement that receives the rows, or null if the view's shards do. */
  public @Nullable Arrangement findTarget() {
    return target == null ? null : target.arrangement();
  }

  int flowIndex() {
    return target == null ? 0 : target.flowIndex();
  }

  boolean readsColumn(int columnIndex) {
    return readColumnIndexes.contains(columnIndex);
  }

  int accumulatorCount() {
    return accumulatorEvaluators.length + 1;
  }

  /**
   * Computes the contribution of a row that is not deleted. Only a change of case, a zone from a
   * column and a quotient of over 64 bits allocate.
   *
   * @return false if the filter drops the row, in which case {@code result} is unspecified
   * @throws ArithmeticException on overflow; ingestion refuses such rows
   */
  public boolean evaluate(RowBatch rows, int rowIndex, Contribution result) {
    Register register = result.register;
    if (!filter.evaluate(rows, rowIndex, register) || register.number == 0) {
      return false;
    }
    for (int i = 0; i < columnEvaluators.length; i++) {
      result.setDimension(i, columnEvaluators[i].evaluate(rows, rowIndex, register));
    }
    long[] accumulators = result.accumulators();
    accumulators[0] = 1;
    for (int i = 0; i < accumulatorEvaluators.length; i++) {
      accumulators[i + 1] =
          accumulatorEvaluators[i].evaluate(rows, rowIndex, register) ? register.number : 0;
    }
    return true;
  }
}
