package io.snaproll.schema;

import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Inner joins, rearranged so that each joins one input to the result of the earlier ones. An
 * aggregate without GROUP BY has a row even if it has no input, which no arrangement does. So it
 * comes last, in a left join, whose NULLs stand for that row. Immutable.
 */
final class JoinChain {
  private final List<Expression> columns;
  private final List<Expression> scalarFilters = new ArrayList<>();
  private Relation chain;

  /** {@code conditions} are all that the rows of the join must pass. */
  JoinChain(JoinGraph graph, List<Field> fields, List<Expression> conditions) {
    List<Integer> order =
        new ArrayList<>(new JoinOrder(graph, fields, conditions).chooseInputIndexes());
    order.sort(Comparator.comparing(index -> isScalar(graph.inputs.get(index))));
    columns = new ArrayList<>(Expressions.listSlots(fields.size()));
    chain = graph.inputs.get(order.getFirst());
    setColumns(graph.getOffset(order.getFirst()), Expressions.listSlots(chain.fields().size()), 0);
    for (int inputIndex : order.subList(1, order.size())) {
      Relation input = graph.inputs.get(inputIndex);
      int offset = chain.fields().size();
      if (isScalar(input)) {
        setColumns(graph.getOffset(inputIndex), joinScalar(FlatSelect.flatten(input)), 0);
      } else {
        chain = new Relation.Join(JoinType.INNER, chain, input, TermCompiler.TRUE);
        setColumns(
            graph.getOffset(inputIndex), Expressions.listSlots(input.fields().size()), offset);
      }
    }
  }

  /** Returns the groups of one constant key, which has no row where {@code group} counts none. */
  static Relation.Group addConstantKey(Relation.Group group, Relation.Term key) {
    return new Relation.Group(group.input(), List.of(key), group.aggregates());
  }

  /** Returns the last join. None has a condition. */
  Relation.Join getJoin() {
    return (Relation.Join) chain;
  }

  /** Rewrites expressions over the row of the declared join as ones over that of the chain. */
  List<Expression> rewriteValues(List<Expression> values) {
    return Expressions.substituteSlots(values, columns);
  }

  List<Expression> rewriteConditions(List<Expression> conditions) {
    return Expressions.concat(rewriteValues(conditions), scalarFilters);
  }

  static boolean isScalar(Relation relation) {
    return FlatSelect.flatten(relation).base() instanceof Relation.Group group
        && group.keys().isEmpty();
  }

  /** Returns the columns of {@code select}, over the row of the longer chain. */
  private List<Expression> joinScalar(FlatSelect select) {
    Relation.Group group = (Relation.Group) select.base();
    List<Expression> aggregates = new ArrayList<>();
    for (Relation.Aggregate aggregate : group.aggregates()) {
      Expression slot = new Slot(chain.fields().size() + 1 + aggregates.size());
      aggregates.add(
          aggregate.field().nullable()
              ? slot
              : Expressions.createCall(Operator.COALESCE, slot, Expressions.ZERO));
    }
    chain =
        new Relation.Join(
            JoinType.LEFT, chain, addConstantKey(group, TermCompiler.TRUE), TermCompiler.TRUE);
    scalarFilters.addAll(Expressions.substituteSlots(select.filters(), aggregates));
    return Expressions.substituteSlots(select.values(), aggregates);
  }

  private void setColumns(int firstIndex, List<Expression> values, int distance) {
    for (int i = 0; i < values.size(); i++) {
      columns.set(firstIndex + i, Expressions.shiftSlots(values.get(i), distance));
    }
  }
}
