package io.snaproll.sql.bind;

import io.snaproll.sql.engine.EngineCatalog;
import io.snaproll.sql.engine.QueryTree;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.value.Values;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the constants that the engine has evaluated to analyze a statement. Immutable. */
public record ConstantBinder(EngineCatalog catalog) {
  /** Returns whether {@code node} reads the time of the transaction. */
  public boolean readsClock(QueryTree node) {
    return node.findAll("FUNCEXPR").stream()
        .anyMatch(call -> Functions.CLOCK_NAMES.contains(catalog.getFunctionName(call)));
  }

  /** Returns whether a constant has one value in all executions in one time zone. */
  public boolean isFixed(QueryTree node) {
    return node.findAll("PARAM").isEmpty()
        && node.findAll("VAR").isEmpty()
        && node.findAll("SUBLINK").isEmpty()
        && !readsClock(node);
  }

  /**
   * Returns what computes the text of an operand of a comparison, or null if it reads a column or a
   * subquery.
   */
  public @Nullable Function<Execution, @Nullable String> tryBindText(
      QueryTree node, boolean isArray) {
    ScalarBinder binder = ScalarBinder.createForConstants(catalog);
    try {
      if (isArray) {
        ScalarBinder.ConstantArray array = binder.bindArray(node);
        return array
            .elements()
            .andThen(values -> values == null ? null : Values.formatArray(array.type(), values));
      }
      Scalar scalar = binder.bindOperand(node);
      return execution -> {
        Object value = execution.evaluateConstant(scalar);
        return value == null ? null : Values.format(scalar.type(), value);
      };
    } catch (SqlException _) {
      return null;
    }
  }
}
