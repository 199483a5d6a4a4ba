package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Proves that a dimension <em>isolates</em> a join: every row of every table reaches groups of only
 * one value of it, so the groups of one seller show nothing of another's rows. A table is
 * <em>owned</em> if the conditions equate one of its values with the dimension, or if its row names
 * the primary key of an owned table, as a refund names its order. A column that has the dimension's
 * name claims its row for that value, so it must be equated with it. One thread uses it.
 */
final class SellerIsolation {
  private final ViewStatement statement;
  private final JoinExpressions expressions;
  private final List<Call> equalities;

  SellerIsolation(
      ViewStatement statement, JoinExpressions expressions, List<Expression> conditions) {
    this.statement = statement;
    this.expressions = expressions;
    equalities =
        conditions.stream()
            .filter(condition -> condition.isCallOf(Operator.EQUAL))
            .map(Call.class::cast)
            .filter(
                call -> expressions.haveSameRepresentation(call.getOperand(0), call.getOperand(1)))
            .toList();
  }

  boolean isIsolating(String dimensionName, Expression dimension) {
    Set<Expression> equalValues = listEqualValues(dimension);
    List<Integer> ownedIndexes = new ArrayList<>();
    Set<Integer> otherIndexes = new TreeSet<>();
    for (int index = 0; index < statement.tables().size(); index++) {
      int nameIndex = Column.findIndexInAnyCase(getTable(index).columns(), dimensionName);
      if (nameIndex >= 0 && !equalValues.contains(toSlot(index, nameIndex))) {
        return false;
      }
      (hasValueOf(index, equalValues) ? ownedIndexes : otherIndexes).add(index);
    }
    for (int i = 0; i < ownedIndexes.size(); i++) {
      int parentIndex = ownedIndexes.get(i);
      for (Integer index : List.copyOf(otherIndexes)) {
        if (namesRowOf(index, parentIndex) && isOnlyUseOfTable(index)) {
          otherIndexes.remove(index);
          ownedIndexes.add(index);
        }
      }
    }
    return otherIndexes.isEmpty() && hasOneOwnerValuePerTable(equalValues);
  }

  /** A table that is read twice must be owned by the same expression both times. */
  private boolean hasOneOwnerValuePerTable(Set<Expression> equalValues) {
    for (Expression value : equalValues) {
      int mask = expressions.findInputMask(value);
      if (Integer.bitCount(mask) != 1) {
        continue;
      }
      int index = Integer.numberOfTrailingZeros(mask);
      for (int otherIndex = 0; otherIndex < statement.tables().size(); otherIndex++) {
        int shift = statement.scope().getOffset(otherIndex) - statement.scope().getOffset(index);
        if (getTable(otherIndex).id() == getTable(index).id()
            && !equalValues.contains(JoinExpressions.shiftColumns(value, shift))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean namesRowOf(int index, int parentIndex) {
    return getTable(parentIndex).keyColumnIndexes().stream()
        .allMatch(column -> hasValueOf(index, listEqualValues(toSlot(parentIndex, column))));
  }

  private boolean isOnlyUseOfTable(int index) {
    int tableId = getTable(index).id();
    return statement.tables().stream().filter(input -> input.table().id() == tableId).count() == 1;
  }

  private boolean hasValueOf(int index, Set<Expression> values) {
    return values.stream().anyMatch(value -> expressions.findInputMask(value) == 1 << index);
  }

  private Set<Expression> listEqualValues(Expression value) {
    Set<Expression> values = new HashSet<>(Set.of(value));
    for (int previousCount = 0; previousCount < values.size(); ) {
      previousCount = values.size();
      for (Call equality : equalities) {
        if (equality.operands().stream().anyMatch(values::contains)) {
          values.addAll(equality.operands());
        }
      }
    }
    return values;
  }

  private Table getTable(int index) {
    return statement.tables().get(index).table();
  }

  private Slot toSlot(int index, int columnIndex) {
    return new Slot(statement.scope().getOffset(index) + columnIndex);
  }
}
