package io.snaproll.schema;

import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * The inputs of an outer join, or of a whole tree of inner joins. A set of inputs is a mask with a
 * bit for each. Expressions are over the join's row, unless they are <em>localized</em> to an
 * input's. Immutable.
 */
final class JoinGraph {
  final List<Relation> inputs = new ArrayList<>();

  /** The conditions of ON. */
  final List<Expression> conditions = new ArrayList<>();

  private final List<Integer> offsets = new ArrayList<>(List.of(0));

  JoinGraph(Relation.Join join) {
    this(join, join.type() == JoinType.INNER);
  }

  private JoinGraph(Relation.Join join, boolean isFlattened) {
    addJoin(join, isFlattened);
  }

  /** Returns the two inputs of {@code join} itself. */
  static JoinGraph ofSides(Relation.Join join) {
    return new JoinGraph(join, false);
  }

  long getFullMask() {
    return (1L << inputs.size()) - 1;
  }

  int getOffset(int inputIndex) {
    return offsets.get(inputIndex);
  }

  /** Returns the inputs that {@code expression} reads. */
  long findMask(Expression expression) {
    BitSet slots = Expressions.findSlots(expression);
    long mask = 0;
    for (int i = 0; i < inputs.size(); i++) {
      int slot = slots.nextSetBit(offsets.get(i));
      mask |= slot >= 0 && slot < offsets.get(i + 1) ? 1L << i : 0;
    }
    return mask;
  }

  /** Returns whether {@code expression} reads a column, and only those of {@code mask}. */
  boolean readsOnly(Expression expression, long mask) {
    long readMask = findMask(expression);
    return readMask != 0 && (readMask & ~mask) == 0;
  }

  /** Returns those of {@code expressions} that read only that input, over its row. */
  List<Expression> localize(Collection<Expression> expressions, int inputIndex) {
    return expressions.stream()
        .filter(expression -> readsOnly(expression, 1L << inputIndex))
        .map(expression -> Expressions.shiftSlots(expression, -offsets.get(inputIndex)))
        .toList();
  }

  private void addJoin(Relation.Join join, boolean isFlattened) {
    int offset = offsets.getLast();
    for (Relation input : join.inputs()) {
      if (isFlattened && input instanceof Relation.Join inner && inner.type() == JoinType.INNER) {
        addJoin(inner, true);
      } else {
        inputs.add(input);
        offsets.add(offsets.getLast() + input.fields().size());
      }
    }
    conditions.addAll(
        Expressions.splitConditions(Expressions.shiftSlots(join.condition().expression(), offset)));
  }
}
