package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Orders the tables of a view so that no join multiplies rows. At each step, the rows so far belong
 * to distinct rows of some <em>root</em> tables. The join's keys must determine the primary key of
 * the new table, which keeps those roots, or that of a root, which makes the new table one. So no
 * result has more rows than the largest table. One thread uses it.
 */
final class JoinOrder {
  /** Joins one table to those of the earlier steps; the first step has no keys. */
  record Step(
      int inputIndex,
      List<Expression> keyConditions,
      List<Expression> leftKeys,
      List<Expression> rightKeys) {}

  private final ViewStatement statement;
  private final JoinExpressions expressions;
  private final List<Call> equalities;

  /** Pairs of masks, of the joined tables and of their roots, that lead to no order. */
  private final Set<List<Integer>> failedStates = new HashSet<>();

  JoinOrder(ViewStatement statement, JoinExpressions expressions, List<Expression> conditions) {
    this.statement = statement;
    this.expressions = expressions;
    equalities =
        conditions.stream()
            .filter(condition -> condition.isCallOf(Operator.EQUAL))
            .map(Call.class::cast)
            .toList();
  }

  /** Prefers the order of FROM. */
  List<Step> chooseSteps() {
    for (int inputIndex = 0; inputIndex < statement.tables().size(); inputIndex++) {
      List<Step> steps = findRemainingSteps(1 << inputIndex, 1 << inputIndex);
      if (steps != null) {
        steps.addFirst(new Step(inputIndex, List.of(), List.of(), List.of()));
        return steps;
      }
    }
    throw new SchemaException(
        "a many-to-many or cross join is not supported; join each table with = on all columns of"
            + " its own or of the other side's primary key. Compared values must have one scale,"
            + " and be CHAR(n) on both sides or on neither");
  }

  private @Nullable List<Step> findRemainingSteps(int joinedMask, int rootMask) {
    int inputCount = statement.tables().size();
    if (Integer.bitCount(joinedMask) == inputCount) {
      return new ArrayList<>();
    }
    if (!failedStates.add(List.of(joinedMask, rootMask))) {
      return null;
    }
    for (int inputIndex = 0; inputIndex < inputCount; inputIndex++) {
      if ((joinedMask & (1 << inputIndex)) == 0) {
        Step step = createStep(joinedMask, inputIndex);
        int newRootMask = step.leftKeys().isEmpty() ? 0 : findRoots(step, joinedMask, rootMask);
        List<Step> steps =
            newRootMask == 0
                ? null
                : findRemainingSteps(joinedMask | (1 << inputIndex), newRootMask);
        if (steps != null) {
          steps.addFirst(step);
          return steps;
        }
      }
    }
    return null;
  }

  private Step createStep(int joinedMask, int inputIndex) {
    Step step = new Step(inputIndex, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Call equality : equalities) {
      for (List<Expression> pair : List.of(equality.operands(), equality.operands().reversed())) {
        int leftMask = expressions.findInputMask(pair.getFirst());
        if (leftMask != 0
            && (leftMask & ~joinedMask) == 0
            && expressions.findInputMask(pair.getLast()) == 1 << inputIndex
            && expressions.haveSameRepresentation(pair.getFirst(), pair.getLast())) {
          step.keyConditions().add(equality);
          step.leftKeys().add(pair.getFirst());
          step.rightKeys().add(pair.getLast());
        }
      }
    }
    return step;
  }

  /** Returns the mask of the roots after {@code step}, which is 0 if it multiplies rows. */
  private int findRoots(Step step, int joinedMask, int rootMask) {
    int inputMask = 1 << step.inputIndex();
    return (determinesRow(step.rightKeys(), inputMask, inputMask) ? rootMask : 0)
        | (determinesRow(step.leftKeys(), joinedMask, rootMask) ? inputMask : 0);
  }

  /** Returns whether {@code keys} identify one row of the join of {@code joinedMask}. */
  private boolean determinesRow(List<Expression> keys, int joinedMask, int rootMask) {
    Set<Expression> fixedValues = listFixedValues(keys, joinedMask);
    for (int inputIndex = 0; inputIndex < statement.tables().size(); inputIndex++) {
      int offset = statement.scope().getOffset(inputIndex);
      if ((rootMask & (1 << inputIndex)) != 0
          && statement.tables().get(inputIndex).table().keyColumnIndexes().stream()
              .allMatch(index -> fixedValues.contains(new Slot(offset + index)))) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code keys}, and whatever the joined tables equate with them or with a constant. */
  private Set<Expression> listFixedValues(List<Expression> keys, int joinedMask) {
    Set<Expression> fixedValues = new HashSet<>(keys);
    for (int previousCount = -1; previousCount < fixedValues.size(); ) {
      previousCount = fixedValues.size();
      for (Call equality : equalities) {
        Expression left = equality.getOperand(0);
        Expression right = equality.getOperand(1);
        if ((expressions.findInputMask(equality) & ~joinedMask) != 0
            || (fixedValues.contains(left) && fixedValues.contains(right))) {
          continue;
        }
        if (expressions.findInputMask(left) == 0
            || expressions.findInputMask(right) == 0
            || ((fixedValues.contains(left) || fixedValues.contains(right))
                && expressions.haveSameRepresentation(left, right))) {
          fixedValues.addAll(equality.operands());
        }
      }
    }
    return fixedValues;
  }
}
