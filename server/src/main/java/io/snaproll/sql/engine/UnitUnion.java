package io.snaproll.sql.engine;

import com.google.common.collect.Lists;
import io.snaproll.sql.engine.Unit.Kind;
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
    List<Quantity> merged = new ArrayList<>(Collections.nCopies(columnCount, Quantity.NONE));
    Map<List<Set<Unit>>, Unit> unitsByBranchUnits = new HashMap<>();
    for (int i = 0; i < columnCount; i++) {
      List<Quantity> values = getColumn(branches, i);
      Quantity united = Quantity.unite(values).removeMentions();
      if (united.amounts().stream().allMatch(scope::isFixed)) {
        merged.set(i, united.amounts().isEmpty() ? merged.get(i) : united);
        continue;
      }
      Unit unit = null;
      for (int key = 0; key < columnCount; key++) {
        if (determinesUnit(getColumn(branches, key), values)) {
          Unit known = merged.get(key).value();
          unit = known != null ? known : unit != null ? unit : createVariable(values);
          merged.set(key, Quantity.ofUnit(unit));
        }
      }
      boolean hasOneUnitPerRow =
          values.stream()
              .flatMap(value -> value.amounts().stream())
              .noneMatch(amount -> amount.kind() == Kind.MIXED);
      if (unit == null) {
        unit =
            hasOneUnitPerRow
                ? unitsByBranchUnits.computeIfAbsent(
                    List.copyOf(Lists.transform(values, Quantity::amounts)),
                    _ -> createVariable(values))
                : Unit.createMixed(united.getColumnName());
      }
      merged.set(i, Quantity.ofAmount(unit));
    }
    return merged;
  }

  private static Unit createVariable(List<Quantity> values) {
    return Unit.createVariable(Quantity.combine(values).getColumnName());
  }

  private static List<Quantity> getColumn(List<List<Quantity>> branches, int index) {
    return Lists.transform(branches, branch -> branch.get(index));
  }

  private static boolean determinesUnit(List<Quantity> keys, List<Quantity> values) {
    if (keys.stream().anyMatch(key -> !key.amounts().isEmpty())) {
      return false;
    }
    boolean holdsUnit = true;
    boolean isLabel = true;
    Map<Object, Unit> unitsByLabel = new HashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      Unit key = keys.get(i).key();
      for (Unit amount : values.get(i).amounts()) {
        holdsUnit &=
            amount.equals(Unit.CONVERTED)
                || amount.streamAncestors().anyMatch(unit -> unit.isSame(key));
        isLabel &= tryAddLabel(key, amount, unitsByLabel);
      }
    }
    return holdsUnit || isLabel;
  }

  /** A label is a constant, such as 'dollars', in a branch that is filtered to one unit. */
  private static boolean tryAddLabel(
      @Nullable Unit label, Unit amount, Map<Object, Unit> unitsByLabel) {
    return label != null
        && label.kind() == Kind.CONSTANT
        && label.identity() instanceof String
        && amount.isUniform()
        && unitsByLabel
            .computeIfAbsent(label.identity(), _ -> amount.getRoot())
            .isSame(amount.getRoot());
  }
}
