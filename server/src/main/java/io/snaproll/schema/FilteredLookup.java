package io.snaproll.schema;

import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two inputs of an inner join that are joined before all others: a filtered <em>child</em>, and the
 * only input that has a key of it. Their join is a part of that <em>parent</em>, so the filter of a
 * region reaches its nations and their suppliers before any fact is copied. An aggregate is no
 * child, because each of its changes would pass all later joins.
 */
record FilteredLookup(JoinGraph graph, int parentIndex, int childIndex) {
  /** {@code conditions} are all that the rows of the join must pass. */
  static @Nullable FilteredLookup findLookup(
      JoinGraph graph, List<Field> fields, List<Expression> conditions) {
    for (int i = 0; i < graph.inputs.size() && graph.inputs.size() > 2; i++) {
      Relation child = graph.inputs.get(i);
      if (JoinPlanner.hasGroups(child)
          || (graph.localize(conditions, i).isEmpty()
              && FlatSelect.flatten(child).filters().isEmpty())) {
        continue;
      }
      long childMask = 1L << i;
      long parentMask = 0;
      List<Expression> keys = new ArrayList<>();
      for (Expression condition : conditions) {
        List<Expression> pair = JoinPlanner.findKeyPair(graph, condition, ~childMask, childMask);
        if (pair != null) {
          parentMask |= graph.findMask(pair.getFirst());
          keys.add(pair.getLast());
        }
      }
      int parentIndex = Long.numberOfTrailingZeros(parentMask);
      if (Long.bitCount(parentMask) == 1
          && !JoinChain.isScalar(graph.inputs.get(parentIndex))
          && Uniqueness.isUnique(graph, fields, childMask, keys, conditions)) {
        return new FilteredLookup(graph, parentIndex, i);
      }
    }
    return null;
  }

  /** Returns the same rows from a join with one input fewer: the pair replaces the parent. */
  FlatSelect rewriteJoin(TermCompiler terms, List<Expression> conditions, List<Expression> values) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, graph.inputs.size()).boxed().toList());
    order.remove(Integer.valueOf(childIndex));
    order.add(order.indexOf(parentIndex) + 1, childIndex);
    long pairMask = (1L << parentIndex) | (1L << childIndex);
    List<Expression> pairConditions = new ArrayList<>();
    List<Expression> otherConditions = new ArrayList<>();
    for (Expression condition : conditions) {
      (graph.readsOnly(condition, pairMask) ? pairConditions : otherConditions).add(condition);
    }
    Relation pair = createJoin(graph.inputs.get(parentIndex), graph.inputs.get(childIndex));
    Term filter =
        terms
            .openRow(pair.fields())
            .compileCondition(
                Expressions.combineConditions(
                    moveSlots(pairConditions, List.of(parentIndex, childIndex))));
    Relation parent = new Relation.Select(pair, filter, SelectBinder.selectAll(pair).values());
    Relation join =
        order.stream()
            .filter(index -> index != childIndex)
            .map(index -> index == parentIndex ? parent : graph.inputs.get(index))
            .reduce(FilteredLookup::createJoin)
            .orElseThrow();
    return new FlatSelect(join, moveSlots(otherConditions, order), moveSlots(values, order));
  }

  private static Relation createJoin(Relation left, Relation right) {
    return new Relation.Join(JoinType.INNER, left, right, TermCompiler.TRUE);
  }

  /** Rewrites expressions as ones over a row that has the inputs of {@code order}. */
  private List<Expression> moveSlots(List<Expression> expressions, List<Integer> order) {
    int[] newIndexes = new int[graph.getOffset(graph.inputs.size())];
    int nextIndex = 0;
    for (int input : order) {
      for (int index = graph.getOffset(input); index < graph.getOffset(input + 1); index++) {
        newIndexes[index] = nextIndex++;
      }
    }
    return expressions.stream()
        .map(
            expression ->
                expression.replace(
                    node -> node instanceof Slot(int i) ? new Slot(newIndexes[i]) : null))
        .toList();
  }
}
