package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The units of the columns of a set operation, or of the rows of VALUES. One thread uses it. */
final class UnitUnion {
  private final List<List<Quantity>> branches;
  private final List<Quantity> merged;
  private final Map<List<Set<Unit>>, Unit> unitsByBranchUnits = new HashMap<>();

  /** For each column of labels, the amounts that each of its labels stands for. */
  private final Map<Integer, Map<Object, Amount>> labeledAmountsByIndex = new HashMap<>();

  private UnitUnion(List<List<Quantity>> branches) {
    this.branches = branches;
    merged = new ArrayList<>();
    for (int i = 0; i < branches.getFirst().size(); i++) {
      merged.add(Quantity.choose(getColumn(i)));
    }
  }

  /**
   * Amounts keep a unit that all branches share. Otherwise they have the unit of each column that
   * tells it in every branch, and one that no grouping key can fix.
   */
  static List<Quantity> merge(List<List<Quantity>> branches, UnitScope scope) {
    UnitUnion union = new UnitUnion(branches);
    for (int i = 0; i < union.merged.size(); i++) {
      List<Quantity> values = union.getColumn(i);
      union.merged.set(i, union.assignUnits(union.merged.get(i), values, scope));
    }
    return union.merged;
  }

  private Quantity assignUnits(Quantity column, List<Quantity> values, UnitScope scope) {
    return column.amount() == null
        ? column
        : column.mapAmount(amount -> assignUnits(amount, values, scope));
  }

  private Amount assignUnits(Amount amount, List<Quantity> values, UnitScope scope) {
    List<Amount> amounts = Quantity.listAmounts(values);
    Amount fixed = amount.retainUnits(scope::isFixed);
    if (!fixed.units().isEmpty()
        || amounts.stream().anyMatch(other -> other.units().isEmpty())
        || (amount.hasUndeclaredFactor() && amounts.size() > 1)) {
      return fixed;
    }
    // The passes over a recursive query end when they repeat, so the order is deterministic.
    Set<Unit> units = new LinkedHashSet<>();
    units.add(
        unitsByBranchUnits.computeIfAbsent(
            values.stream().map(UnitUnion::getUnits).toList(), _ -> createVariable(amount)));
    for (int i = 0; i < merged.size(); i++) {
      Quantity key = merged.get(i);
      if (key.amount() != null) {
        continue;
      }
      // Two columns that equal this amount's unit may differ in a branch without the amount.
      if (holdsUnit(getColumn(i), values)) {
        Unit unit = requireNonNullElseGet(key.value(), () -> createVariable(amount));
        key = Quantity.DATA.withValue(unit).withLabeledUnit(key.labeledUnit());
        units.add(unit);
      }
      // A label is no unit: the same text may stand for another unit elsewhere.
      if (tryAddLabels(i, values)) {
        Unit unit = requireNonNullElseGet(key.labeledUnit(), () -> createVariable(amount));
        key = key.withLabeledUnit(unit);
        units.add(unit);
      }
      merged.set(i, key);
    }
    return amount.withUnits(units);
  }

  private static Set<Unit> getUnits(Quantity quantity) {
    return quantity.amount() == null ? Set.of() : quantity.amount().units();
  }

  private static Unit createVariable(Amount amount) {
    return Unit.createVariable(amount.columnName());
  }

  private List<Quantity> getColumn(int index) {
    return Lists.transform(branches, branch -> branch.get(index));
  }

  private static boolean holdsUnit(List<Quantity> keys, List<Quantity> values) {
    for (int i = 0; i < keys.size(); i++) {
      Amount amount = values.get(i).amount();
      if (amount != null && !amount.hasUnit(keys.get(i).key())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether each label at {@code index} still has one unit if {@code values} are added. */
  private boolean tryAddLabels(int index, List<Quantity> values) {
    Map<Object, Amount> amountsByLabel =
        new HashMap<>(labeledAmountsByIndex.getOrDefault(index, Map.of()));
    for (int i = 0; i < values.size(); i++) {
      Amount amount = values.get(i).amount();
      if (amount != null
          && !tryAddLabel(branches.get(i).get(index).value(), amount, amountsByLabel)) {
        return false;
      }
    }
    labeledAmountsByIndex.put(index, amountsByLabel);
    return true;
  }

  /** A label is a constant, such as 'dollars', in a branch that is filtered to one unit. */
  private static boolean tryAddLabel(
      @Nullable Unit label, Amount amount, Map<Object, Amount> amountsByLabel) {
    return label != null
        && label.kind() == Unit.Kind.CONSTANT
        && label.identity() instanceof String
        && amountsByLabel.merge(label.identity(), amount, Amount::uniteWith).units().stream()
            .anyMatch(Unit::isUniform);
  }
}
