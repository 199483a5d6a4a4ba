package io.snaproll.sql.execute;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An expression that is evaluated for all rows of a batch at once. It either has PostgreSQL's value
 * or throws a {@code SqlException}, after which the engine decides. Immutable.
 */
public interface Scalar {
  SqlType type();

  Vector evaluate(Batch rows, Execution execution);

  /** Returns the scalars that it evaluates for the same rows. */
  List<Scalar> operands();

  /** Returns whether it has one value for all rows of an execution, and reads no relation. */
  default boolean isConstant() {
    return false;
  }

  /** Returns whether it reads the rows of another plan. */
  default boolean hasSubquery() {
    return operands().stream().anyMatch(Scalar::hasSubquery);
  }

  /** Returns {@code scalar}, evaluated once for a batch if all its operands are constant. */
  static Scalar fold(Scalar scalar) {
    return !scalar.operands().isEmpty()
            && scalar.operands().stream().allMatch(Scalar::isConstant)
            && !scalar.hasSubquery()
        ? new Constant(scalar.type(), execution -> scalar.evaluate(Batch.ONE_ROW, execution))
        : scalar;
  }

  /** Returns a constant, whose value has the form of {@link SqlType}. */
  static Scalar ofArgument(SqlType type, Function<Execution.Arguments, @Nullable Object> value) {
    return new Constant(
        type,
        execution ->
            Vector.ofValues(type, new Object[] {value.apply(execution.arguments())}, execution));
  }

  static Scalar ofValue(SqlType type, @Nullable Object value) {
    return ofArgument(type, _ -> value);
  }

  record Column(SqlType type, int index) implements Scalar {
    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      return rows.getColumn(index);
    }

    @Override
    public List<Scalar> operands() {
      return List.of();
    }
  }

  /** Is evaluated for no rows too, since PostgreSQL reports its error when it plans a statement. */
  record Constant(SqlType type, Function<Execution, Vector> value) implements Scalar {
    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      return value.apply(execution).repeatFirst(rows.rowCount, execution);
    }

    @Override
    public List<Scalar> operands() {
      return List.of();
    }

    @Override
    public boolean isConstant() {
      return true;
    }
  }

  record IsNull(Scalar operand) implements Scalar {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }

    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      Vector values = operand.evaluate(rows, execution);
      long[] results = execution.allocateLongs(rows.rowCount);
      for (int row = 0; row < results.length; row++) {
        results[row] = values.isNull(row) ? 1 : 0;
      }
      return Vector.ofLongs(SqlType.BOOLEAN, results);
    }

    @Override
    public List<Scalar> operands() {
      return List.of(operand);
    }
  }

  /** AND or OR. An operand is evaluated only for the rows that the earlier ones leave open. */
  record Junction(boolean isAnd, List<Scalar> operands) implements Scalar {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }

    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      long decisive = isAnd ? 0 : 1;
      long[] results = execution.allocateLongs(rows.rowCount);
      System.arraycopy(
          operands.getFirst().evaluate(rows, execution).longs, 0, results, 0, results.length);
      for (Scalar operand : operands.subList(1, operands.size())) {
        int[] open = Selections.findRows(results, decisive, false, execution);
        long[] values =
            operand.evaluate(Selections.restrict(rows, open, execution), execution).longs;
        for (int i = 0; i < open.length; i++) {
          results[open[i]] = values[i] == 1 - decisive ? results[open[i]] : values[i];
        }
      }
      return Vector.ofLongs(SqlType.BOOLEAN, results);
    }
  }

  /** CASE. {@code operands} are each condition and its result, and then the default. */
  record Case(SqlType type, List<Scalar> operands) implements Scalar {
    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      List<Vector> parts = new ArrayList<>();
      int[] positions = execution.allocateInts(rows.rowCount);
      int[] open = Selections.listAll(rows.rowCount, execution);
      int offset = 0;
      for (int i = 0; i < operands.size(); i += 2) {
        int[] chosen = open;
        if (i + 1 < operands.size()) {
          long[] tests =
              operands.get(i).evaluate(Selections.restrict(rows, open, execution), execution).longs;
          chosen = Selections.compose(open, Selections.findRows(tests, 1, true, execution));
          open = Selections.compose(open, Selections.findRows(tests, 1, false, execution));
        }
        Scalar result = operands.get(Math.min(i + 1, operands.size() - 1));
        parts.add(result.evaluate(Selections.restrict(rows, chosen, execution), execution));
        for (int row : chosen) {
          positions[row] = offset++;
        }
      }
      return Vector.concatenate(parts, execution).select(positions, execution);
    }
  }

  /** COALESCE. An operand is evaluated only for the rows in which the earlier ones are NULL. */
  record Coalesce(SqlType type, List<Scalar> operands) implements Scalar {
    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      List<Vector> parts = new ArrayList<>();
      int[] positions = execution.allocateInts(rows.rowCount);
      int[] open = Selections.listAll(rows.rowCount, execution);
      int offset = 0;
      for (Scalar operand : operands) {
        Vector values = operand.evaluate(Selections.restrict(rows, open, execution), execution);
        parts.add(values);
        for (int row : open) {
          positions[row] = offset++;
        }
        open = Selections.compose(open, Selections.findNulls(values, true, execution));
      }
      return Vector.concatenate(parts, execution).select(positions, execution);
    }
  }

  /** Evaluates each operand once, and then {@code body}, whose columns are their values. */
  record Apply(List<Scalar> operands, Scalar body) implements Scalar {
    @Override
    public SqlType type() {
      return body.type();
    }

    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      return body.evaluate(
          Operator.Project.evaluateAll(operands, rows, execution).materialize(), execution);
    }
  }

  /** {@code operand = ANY (candidates)}, which are the one column of a plan. */
  record Membership(Scalar operand, Operator.Shared candidates) implements Scalar {
    @Override
    public SqlType type() {
      return SqlType.BOOLEAN;
    }

    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      Vector members = candidates.execute(execution).getColumn(0);
      Vector values = operand.evaluate(rows, execution);
      Grouping groups = Grouping.ofPair(members, values, execution);
      int[] isMember = execution.allocateInts(groups.groupCount());
      long absent = 0;
      for (int row = 0; row < members.size(); row++) {
        isMember[groups.ids()[row]] = 1;
        absent = members.isNull(row) ? Vector.NULL : absent;
      }
      long[] results = execution.allocateLongs(rows.rowCount);
      for (int row = 0; row < results.length && members.size() > 0; row++) {
        results[row] =
            values.isNull(row)
                ? Vector.NULL
                : isMember[groups.ids()[members.size() + row]] == 1 ? 1 : absent;
      }
      return Vector.ofLongs(SqlType.BOOLEAN, results);
    }

    @Override
    public List<Scalar> operands() {
      return List.of(operand);
    }

    @Override
    public boolean hasSubquery() {
      return operand.hasSubquery() || !(candidates.input() instanceof Operator.Elements);
    }
  }

  /** The one value of a plan that reads no enclosing query. */
  record Subquery(SqlType type, Operator.Shared plan) implements Scalar {
    @Override
    public Vector evaluate(Batch rows, Execution execution) {
      Batch result = plan.execute(execution);
      if (result.rowCount > 1) {
        throw SqlState.CARDINALITY_VIOLATION.createError(
            "a subquery that is used as an expression has more than one row");
      }
      return result
          .getColumn(0)
          .select(new int[] {result.rowCount - 1}, execution)
          .repeatFirst(rows.rowCount, execution);
    }

    @Override
    public List<Scalar> operands() {
      return List.of();
    }

    @Override
    public boolean hasSubquery() {
      return true;
    }
  }
}
