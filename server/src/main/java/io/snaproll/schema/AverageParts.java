package io.snaproll.schema;

import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds the sum and the count of each AVG to the groups of a SELECT, so that a coarser query can
 * combine them. The groups may be joined to the subqueries of HAVING or of the SELECT list, which
 * repeat no row; a subquery of FROM is never a bare {@link Relation.Group} with aggregates. An
 * aggregate that nothing reads is not stored. Immutable.
 */
final class AverageParts {
  private final TermCompiler terms;
  private final Map<Expression, List<Expression>> partsByAverage = new HashMap<>();
  private final FlatSelect select;

  /** The index of the first added column. */
  private int insertionIndex;

  AverageParts(FlatSelect original, TermCompiler terms) {
    this.terms = terms;
    select =
        new FlatSelect(
            extendRelation(original.base()),
            original.filters().stream().map(this::shiftSlots).toList(),
            original.values().stream().map(this::shiftSlots).toList());
  }

  /** Returns the same rows, over the extended groups. */
  FlatSelect getSelect() {
    return select;
  }

  /** Returns the sum and the count if {@code value} is an AVG, and else nothing. */
  List<Expression> findParts(Expression value) {
    return partsByAverage.getOrDefault(value, List.of());
  }

  private Relation extendRelation(Relation relation) {
    if (relation instanceof Relation.Group group) {
      return extendGroup(group);
    }
    if (!(relation instanceof Relation.Join join)) {
      return relation;
    }
    Relation left = extendRelation(join.left());
    if (partsByAverage.isEmpty()) {
      return join;
    }
    TermCompiler.Row row = terms.openRow(Expressions.concat(left.fields(), join.right().fields()));
    return new Relation.Join(
        join.type(),
        left,
        join.right(),
        row.compileCondition(shiftSlots(join.condition().expression())));
  }

  private Relation extendGroup(Relation.Group group) {
    int keyCount = group.keys().size();
    insertionIndex = group.fields().size();
    List<Aggregate> aggregates = new ArrayList<>(group.aggregates());
    for (int i = 0; i < group.aggregates().size(); i++) {
      Aggregate average = aggregates.get(i);
      if (average.function() == Aggregate.Function.AVG) {
        int sumIndex = keyCount + aggregates.size();
        partsByAverage.put(
            new Slot(keyCount + i), List.of(new Slot(sumIndex), new Slot(sumIndex + 1)));
        for (Aggregate.Function function :
            List.of(Aggregate.Function.SUM, Aggregate.Function.COUNT)) {
          aggregates.add(terms.createAggregate(function, average.argument(), keyCount == 0, ""));
        }
      }
    }
    return new Relation.Group(group.input(), group.keys(), aggregates);
  }

  private Expression shiftSlots(Expression expression) {
    int distance = 2 * partsByAverage.size();
    return expression.replace(
        node ->
            node instanceof Slot(int index) && index >= insertionIndex
                ? new Slot(index + distance)
                : null);
  }
}
