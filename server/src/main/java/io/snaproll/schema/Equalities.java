package io.snaproll.schema;

import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The equalities among conditions, by which the value of one expression determines another's. */
final class Equalities {
  private final List<List<Expression>> pairs = new ArrayList<>();

  Equalities(List<Field> fields, List<Expression> conditions) {
    for (Expression condition : conditions) {
      if (condition instanceof Call call
          && call.operator() == Operator.EQUAL
          && isExact(fields, call.operands())) {
        pairs.add(call.operands());
        pairs.add(call.operands().reversed());
      }
    }
  }

  /** Returns each equality in both directions. */
  List<List<Expression>> listPairs() {
    return pairs;
  }

  /** Returns {@code values}, and whatever is equal to one of them. */
  Set<Expression> findEqualValues(Collection<Expression> values) {
    return findDeterminedValues(values, _ -> false);
  }

  /** Like {@link #findEqualValues}, with the expressions that are {@code isKnown} too. */
  Set<Expression> findDeterminedValues(
      Collection<Expression> values, Predicate<Expression> isKnown) {
    Set<Expression> result = new LinkedHashSet<>(values);
    pairs.stream().map(List::getFirst).filter(isKnown).forEach(result::add);
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (List<Expression> pair : pairs) {
        hasGrown |= result.contains(pair.getFirst()) && result.add(pair.getLast());
      }
    }
    return result;
  }

  /** A CHAR(n) equals many other texts, which differ in their trailing spaces. */
  private static boolean isExact(List<Field> fields, List<Expression> operands) {
    Predicate<Expression> isChar =
        node -> node instanceof Slot(int index) && fields.get(index).textType().isChar();
    return operands.stream().noneMatch(operand -> operand.contains(isChar))
        || operands.stream().allMatch(isChar.or(Expressions::isConstant));
  }
}
