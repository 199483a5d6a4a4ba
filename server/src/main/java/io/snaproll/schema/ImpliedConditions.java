package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;

/** Derives what a join's conditions require of one input alone. */
final class ImpliedConditions {
  private ImpliedConditions() {}

  /**
   * Returns {@code conditions}, and a filter for each input that every alternative of an OR over
   * several inputs restricts. A filter cannot overflow, since it also gets rows without a match.
   */
  static List<Expression> addInputFilters(JoinGraph graph, List<Expression> conditions) {
    List<Expression> result = new ArrayList<>(conditions);
    for (Expression condition : conditions) {
      if (condition instanceof Call or
          && or.operator() == Operator.OR
          && Long.bitCount(graph.findMask(or)) > 1) {
        for (int i = 0; i < graph.inputs.size(); i++) {
          long mask = 1L << i;
          List<Expression> alternatives =
              or.operands().stream().map(operand -> restrictTo(graph, operand, mask)).toList();
          if (!alternatives.contains(Expressions.TRUE)) {
            result.addAll(
                Expressions.splitConditions(new Call(Operator.OR, alternatives, or.getSource())));
          }
        }
      }
    }
    return result.stream().distinct().toList();
  }

  /** Returns whether {@code condition} is never true if the inputs of {@code mask} are all NULL. */
  static boolean rejectsNulls(JoinGraph graph, Expression condition, long mask) {
    if (condition instanceof Call not
        && not.operator() == Operator.NOT
        && not.getOperand(0) instanceof Call test
        && test.operator() == Operator.IS_NULL) {
      return isNull(graph, test.getOperand(0), mask);
    }
    return isNull(graph, condition, mask);
  }

  private static Expression restrictTo(JoinGraph graph, Expression alternative, long mask) {
    return Expressions.combineConditions(
        Expressions.splitConditions(alternative).stream()
            .filter(part -> graph.readsOnly(part, mask) && !ArrangementPool.canOverflow(part))
            .toList());
  }

  private static boolean isNull(JoinGraph graph, Expression value, long mask) {
    if (!(value instanceof Call call)) {
      return value instanceof Slot && graph.readsOnly(value, mask);
    }
    return switch (call.operator()) {
      case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST, ADD, SUBTRACT, MULTIPLY, DIVIDE ->
          call.operands().stream().anyMatch(operand -> isNull(graph, operand, mask));
      case NOT, NEGATE, CAST, IN, LIKE, ILIKE -> isNull(graph, call.getOperand(0), mask);
      default -> false;
    };
  }
}
