package io.snaproll.schema;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.IdentityHashMap;
import java.util.List;

/** Analyzes valid expressions whose columns are indexes in a scope. One thread uses it. */
final class JoinExpressions {
  private final Scope scope;
  private final ExpressionCompiler compiler;
  private final IdentityHashMap<Expression, Integer> masksByCall = new IdentityHashMap<>();

  JoinExpressions(Scope scope, ExpressionCompiler compiler) {
    this.scope = scope;
    this.compiler = compiler;
  }

  static boolean isAggregate(Expression node) {
    return node.isCallOf(Operator.SUM)
        || node.isCallOf(Operator.COUNT)
        || node.isCallOf(Operator.FILTER);
  }

  static Expression shiftColumns(Expression expression, int distance) {
    return expression.replace(
        node -> node instanceof Slot(int index) ? new Slot(index + distance) : null);
  }

  /** Returns a bit for each input of the scope that {@code node} reads. */
  int findInputMask(Expression node) {
    if (!(node instanceof Call call)) {
      return node instanceof Slot(int index) ? 1 << scope.findInputIndex(index) : 0;
    }
    Integer mask = masksByCall.get(call);
    if (mask == null) {
      mask = 0;
      for (Expression operand : call.operands()) {
        mask |= findInputMask(operand);
      }
      masksByCall.put(call, mask);
    }
    return mask;
  }

  /** Returns whether two values are equal exactly if their stored forms are. */
  boolean haveSameRepresentation(Expression left, Expression right) {
    Formula leftFormula = compiler.compileValue(left).formula();
    Formula rightFormula = compiler.compileValue(right).formula();
    return leftFormula.type().scale() == rightFormula.type().scale()
        && compiler.padding.findType(leftFormula).isChar()
            == compiler.padding.findType(rightFormula).isChar();
  }

  /**
   * Refuses an operation on columns of several tables that can overflow, because ingestion sees the
   * row of only one.
   */
  void requireInfallible(Expression node) {
    if (!(node instanceof Call call) || Integer.bitCount(findInputMask(node)) == 1) {
      return;
    }
    if (!isAggregate(call) && findInputMask(call) == 0) {
      requireValidConstant(call);
      return;
    }
    if (!isAggregate(call)
        && (call.operator() == Operator.ABS
            || canOverflow(compiler.compileValue(call).formula()))) {
      throw new SchemaException(
          call.getSource()
              + " is not supported: arithmetic, and a conversion of a number or by a zone column,"
              + " may read the columns of only one table of a join");
    }
    call.operands().forEach(this::requireInfallible);
  }

  private void requireValidConstant(Call call) {
    RowBatch rows = new RowBatch(Table.describeRows(scope), 0);
    try {
      compiler.compileValue(call).evaluator().evaluate(rows, 0, new Register());
    } catch (ArithmeticException e) {
      throw new SchemaException(String.valueOf(e.getMessage()));
    }
  }

  /** Considers only the outermost operation. */
  private static boolean canOverflow(Formula formula) {
    return switch (formula) {
      case Formula.Infix _, Formula.Cast _ -> formula.type().isNumeric();
      case Formula.Quotient _, Formula.Remainder _, Formula.Shift _ -> true;
      case Formula.ZoneConversion conversion -> !(conversion.zone() instanceof Formula.Constant);
      case Formula.Coalesce coalesce -> canOverflowAtScale(coalesce.operands(), formula.type());
      case Formula.Choice choice ->
          canOverflowAtScale(
              Lists.asList(choice.elseValue(), choice.values().toArray(Formula[]::new)),
              formula.type());
      case Formula.ColumnValue _,
          Formula.Constant _,
          Formula.Test _,
          Formula.Like _,
          Formula.MappedCase _,
          Formula.Trimmed _,
          Formula.Truncation _ ->
          false;
    };
  }

  private static boolean canOverflowAtScale(List<Formula> results, ColumnType type) {
    for (Formula result : results) {
      long factor = Math.powExact(10L, type.scale() - result.type().scale());
      long maxValue =
          !(result instanceof Formula.Constant constant)
              ? result.type().maxValue()
              : constant.value() instanceof Long value ? Math.abs(value) : 0;
      if (factor > 1 && LongMath.saturatedMultiply(maxValue, factor) == Long.MAX_VALUE) {
        return true;
      }
    }
    return false;
  }
}
