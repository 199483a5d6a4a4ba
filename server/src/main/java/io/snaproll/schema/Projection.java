package io.snaproll.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A filter and expressions over the rows of a table or a join. Each row gives at most one {@link
 * Contribution}, which depends on that row alone, so a retraction reaches whatever the addition
 * reached: a group of the view, or a row of an {@link Arrangement}. Immutable and thread-safe.
 */
public final class Projection {
  /** What becomes of a row. {@link #FAILED} is an error of the whole view. */
  public enum Outcome {
    ACCEPTED,
    DROPPED,
    FAILED
  }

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

  private Projection(
      Projection other, Set<Integer> readColumnIndexes, List<Evaluator> accumulators) {
    this.readColumnIndexes = readColumnIndexes;
    input = other.input;
    filter = other.filter;
    columns = other.columns;
    target = other.target;
    columnEvaluators = other.columnEvaluators;
    accumulatorEvaluators = accumulators.toArray(Evaluator[]::new);
  }

  Projection withAccumulators(Set<Integer> newReadColumnIndexes, List<Evaluator> accumulators) {
    return new Projection(this, newReadColumnIndexes, accumulators);
  }

  /** Returns a projection that drops every row, and overflows on one that fails {@code check}. */
  Projection withValidation(Check check) {
    Evaluator validation =
        (rows, rowIndex, result) -> {
          check.checkRow(rows, rowIndex, result);
          return result.set(false);
        };
    return new Projection(
        input,
        Set.copyOf(check.source().columnIndexes()),
        validation,
        columns,
        columns.stream().map(column -> TypedExpression.ofNull(column.type())).toList(),
        List.of(accumulatorEvaluators),
        target);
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

  public boolean readsColumn(int columnIndex) {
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
    if (!evaluateValue(filter, rows, rowIndex, register) || register.number == 0) {
      return false;
    }
    for (int i = 0; i < columnEvaluators.length; i++) {
      result.setDimension(i, evaluateValue(columnEvaluators[i], rows, rowIndex, register));
    }
    long[] accumulators = result.accumulators();
    accumulators[0] = 1;
    for (int i = 0; i < accumulatorEvaluators.length; i++) {
      accumulators[i + 1] =
          evaluateValue(accumulatorEvaluators[i], rows, rowIndex, register) ? register.number : 0;
    }
    return true;
  }

  /** Like {@link #evaluate}, for a row of an operator. {@link ViewPlan} has the rules of errors. */
  public Outcome evaluateWithErrors(RowBatch rows, int rowIndex, Contribution result) {
    Outcome outcome;
    try {
      outcome = evaluate(rows, rowIndex, result) ? Outcome.ACCEPTED : Outcome.DROPPED;
    } catch (ArithmeticException _) {
      outcome = evaluateFailingRow(rows, rowIndex, result);
    }
    return outcome == Outcome.ACCEPTED && result.exceedsTextLimit() ? Outcome.FAILED : outcome;
  }

  public Outcome evaluateFilter(RowBatch rows, int rowIndex, Contribution result) {
    try {
      return filter.evaluate(rows, rowIndex, result.register) && result.register.number != 0
          ? Outcome.ACCEPTED
          : Outcome.DROPPED;
    } catch (ArithmeticException _) {
      return Outcome.FAILED;
    }
  }

  /** Most values are columns, for which this saves a virtual call. */
  private static boolean evaluateValue(
      Evaluator value, RowBatch rows, int rowIndex, Register result) {
    return value instanceof ColumnEvaluator column
        ? column.evaluate(rows, rowIndex, result)
        : value.evaluate(rows, rowIndex, result);
  }

  private Outcome evaluateFailingRow(RowBatch rows, int rowIndex, Contribution result) {
    Arrangement arrangement = findTarget();
    if (arrangement != null && evaluateFilter(rows, rowIndex, result) == Outcome.FAILED) {
      return Outcome.FAILED;
    }
    for (int i = 0; i < columnEvaluators.length; i++) {
      try {
        result.setDimension(i, columnEvaluators[i].evaluate(rows, rowIndex, result.register));
      } catch (ArithmeticException _) {
        if (arrangement == null || arrangement.isGrouped() || i < arrangement.getValueIndex()) {
          return Outcome.FAILED;
        }
        result.setError(i);
      }
    }
    // The last accumulator is the error count, or the weight of a plain arrangement.
    long[] accumulators = result.accumulators();
    Arrays.fill(accumulators, 0);
    accumulators[0] = 1;
    accumulators[accumulators.length - 1] = 1;
    return Outcome.ACCEPTED;
  }
}
