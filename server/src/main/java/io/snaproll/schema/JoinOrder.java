package io.snaproll.schema;

import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Orders the inputs of inner joins so that as few joins as possible multiply rows. From each first
 * input it takes the cheapest next one in turn; among equal orders it prefers that of FROM.
 */
final class JoinOrder {
  /** By ascending cost. The first two keep a result within the size of its larger input. */
  private enum Step {
    LOOKUP(0),
    EXPANSION(0),
    MANY_TO_MANY(1),
    CROSS(Long.SIZE);

    private final int penalty;

    Step(int penalty) {
      this.penalty = penalty;
    }
  }

  private final JoinGraph graph;
  private final List<Field> fields;
  private final List<Expression> conditions;

  /** {@code conditions} are all that the rows of the join must pass. */
  JoinOrder(JoinGraph graph, List<Field> fields, List<Expression> conditions) {
    this.graph = graph;
    this.fields = fields;
    this.conditions = conditions;
  }

  List<Integer> chooseInputIndexes() {
    List<Integer> bestOrder = List.of();
    int bestPenalty = Integer.MAX_VALUE;
    for (int firstIndex = 0; firstIndex < graph.inputs.size() && bestPenalty > 0; firstIndex++) {
      List<Integer> order = new ArrayList<>(List.of(firstIndex));
      int penalty = completeOrder(order);
      if (penalty < bestPenalty) {
        bestOrder = order;
        bestPenalty = penalty;
      }
    }
    return bestOrder;
  }

  /** Appends the other inputs to the first, and returns the sum of their penalties. */
  private int completeOrder(List<Integer> order) {
    int penalty = 0;
    for (long mask = 1L << order.getFirst(); mask != graph.getFullMask(); ) {
      TreeMap<Step, Integer> candidates = new TreeMap<>();
      for (int i = 0; i < graph.inputs.size() && !candidates.containsKey(Step.LOOKUP); i++) {
        if ((mask & (1L << i)) == 0) {
          candidates.putIfAbsent(classifyStep(mask, 1L << i), i);
        }
      }
      penalty += candidates.firstKey().penalty;
      order.add(candidates.firstEntry().getValue());
      mask |= 1L << order.getLast();
    }
    return penalty;
  }

  private Step classifyStep(long leftMask, long rightMask) {
    List<Expression> leftKeys = new ArrayList<>();
    List<Expression> rightKeys = new ArrayList<>();
    for (Expression condition : conditions) {
      List<Expression> pair = JoinPlanner.findKeyPair(graph, condition, leftMask, rightMask);
      if (pair != null) {
        leftKeys.add(pair.getFirst());
        rightKeys.add(pair.getLast());
      }
    }
    if (Uniqueness.isUnique(graph, fields, rightMask, rightKeys, conditions)) {
      return Step.LOOKUP;
    }
    if (Uniqueness.isUnique(graph, fields, leftMask, leftKeys, conditions)) {
      return Step.EXPANSION;
    }
    return leftKeys.isEmpty() ? Step.CROSS : Step.MANY_TO_MANY;
  }
}
