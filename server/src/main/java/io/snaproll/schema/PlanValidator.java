package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Operator;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a new plan that is too large, or that would overflow on every row. */
final class PlanValidator {
  private PlanValidator() {}

  static void validatePlan(ViewPlan plan, TermCompiler terms) {
    List<Expression> expressions =
        Stream.concat(
                plan.output().flows().stream(),
                plan.arrangements().stream().flatMap(arrangement -> arrangement.flows().stream()))
            .flatMap(flow -> Stream.of(List.of(flow.filter()), flow.columns(), flow.addends()))
            .flatMap(List::stream)
            .map(Scalar::expression)
            .toList();
    DdlLimits.checkPlanSize(expressions.stream().mapToLong(Expression::nodeCount).sum());
    TermCompiler.Row row = terms.openRow(List.of());
    expressions.forEach(expression -> evaluateConstants(expression, row));
  }

  private static void evaluateConstants(Expression expression, TermCompiler.Row row) {
    if (!(expression instanceof Call call) || ExpressionCompiler.isInterval(call)) {
      return;
    }
    // A quotient has a value only together with the ROUND around it.
    if (Expressions.isConstant(call) && call.operator() != Operator.DIVIDE) {
      var _ = row.evaluateConstant(call);
    } else {
      call.operands().forEach(operand -> evaluateConstants(operand, row));
    }
  }
}
