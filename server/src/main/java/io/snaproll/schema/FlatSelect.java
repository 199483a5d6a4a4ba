package io.snaproll.schema;

import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.syntax.Expression;
import java.util.List;
import java.util.stream.Stream;

/** A relation as filters and values over the first relation below it that is no SELECT. */
record FlatSelect(Relation base, List<Expression> filters, List<Expression> values) {
  static FlatSelect flatten(Relation relation) {
    return flatten(relation, List.of(), Expressions.listSlots(relation.fields().size()));
  }

  /** {@code filters} and {@code values} are over the row of {@code relation}. */
  static FlatSelect flatten(Relation relation, List<Expression> filters, List<Expression> values) {
    return relation instanceof Relation.Select select
        ? flatten(
            select.input(),
            combineFilters(select, filters),
            Expressions.substituteSlots(values, Term.listExpressions(select.values())))
        : new FlatSelect(relation, filters, values);
  }

  /** Returns the inputs of a union, and of the unions in it. */
  static List<FlatSelect> listBranches(Relation relation) {
    return flatten(relation).splitUnion();
  }

  /** Returns the select's own conditions and {@code filters}, over the row of its input. */
  static List<Expression> combineFilters(Relation.Select select, List<Expression> filters) {
    return Stream.concat(
            Stream.of(select.filter().expression()),
            Expressions.substituteSlots(filters, Term.listExpressions(select.values())).stream())
        .flatMap(filter -> Expressions.splitConditions(filter).stream())
        .distinct()
        .toList();
  }

  /** Rewrites an expression over {@link #values} as one over the base. */
  Expression expand(Expression expression) {
    return Expressions.substituteSlots(expression, values);
  }

  List<FlatSelect> splitUnion() {
    return base instanceof Relation.Union union
        ? union.inputs().stream()
            .flatMap(input -> flatten(input, filters, values).splitUnion().stream())
            .toList()
        : List.of(this);
  }
}
