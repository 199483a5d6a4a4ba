package io.snaproll.sql.engine;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The units of the columns of a set operation, or of the rows of VALUES. Stateless. */
final class UnitUnion {
  private UnitUnion() {}

  /**
   * Amounts keep a unit that all branches share. Otherwise they have the unit of a column that
   * tells it in every branch, or else one that no grouping key can fix.
   */
  static List<Quantity> merge(List<List<Quantity>> branches, UnitScope scope) {
    int columnCount = branches.getFirst().size();
    List<Quantity> merged = new ArrayList<>(Collections.nCopies(columnCount, Quantity.DATA));
    Map<List<Set<Unit>>, Unit> unitsByBranchUnits = new HashMap<>();
    for (int i = 0; i < columnCount; i++) {
      List<Quantity> values = getColumn(branches, i);
      Quantity united = Quantity.unite(values);
      Amount amount = united.amount();
      if (amount == null) {
        merged.set(i, united.withValue(merged.get(i).value()));
        continue;
      }
      List<Amount> amounts = Quantity.listAmounts(values);
      Amount fixed = amount.retainUnits(scope::isFixed);
      if (!fixed.units().isEmpty()
          || amounts.stream().anyMatch(other -> other.units().isEmpty())
          || (amount.hasUndeclaredFactor() && amounts.size() > 1)) {
        merged.set(i, Quantity.ofAmount(fixed));
        continue;
      }
      Unit unit = null;
      for (int key = 0; key < columnCount; key++) {
        if (determinesUnit(getColumn(branches, key), values)) {
          Unit known = merged.get(key).value();
          unit = known != null ? known : unit != null ? unit : createVariable(amount);
          merged.set(key, Quantity.DATA.withValue(unit));
        }
      }
      if (unit == null) {
        unit =
            unitsByBranchUnits.computeIfAbsent(
                values.stream().map(UnitUnion::getUnits).toList(), _ -> createVariable(amount));
      }
      merged.set(i, Quantity.ofAmount(amount.withUnits(Set.of(unit))));
    }
    return merged;
  }

  private static Set<Unit> getUnits(Quantity quantity) {
    return quantity.amount() == null ? Set.of() : quantity.amount().units();
  }

  private static Unit createVariable(Amount amount) {
    return Unit.createVariable(amount.columnName());
  }

  private static List<Quantity> getColumn(List<List<Quantity>> branches, int index) {
    return Lists.transform(branches, branch -> branch.get(index));
  }

  private static boolean determinesUnit(List<Quantity> keys, List<Quantity> values) {
    if (!Quantity.listAmounts(keys).isEmpty()) {
      return false;
    }
    boolean holdsUnit = true;
    boolean isLabel = true;
    Map<Object, Amount> amountsByLabel = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      Unit key = keys.get(i).key();
      Amount amount = values.get(i).amount();
      if (amount != null) {
        holdsUnit &= amount.hasUnit(key);
        isLabel &= tryAddLabel(key, amount, amountsByLabel);
      }
    }
    return holdsUnit || isLabel;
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
