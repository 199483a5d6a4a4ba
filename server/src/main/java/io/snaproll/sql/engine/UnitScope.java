package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.snaproll.sql.engine.Quantity.Unit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The relations of one query level, and the units that its conditions make equal. */
final class UnitScope {
  final QueryTree query;
  final List<List<Quantity>> relations = new ArrayList<>();
  final Map<String, List<Quantity>> commonTables = new HashMap<>();
  private final @Nullable UnitScope parent;
  private final Map<Unit, Integer> relationNumbersByUnit = new HashMap<>();
  private final Map<Unit, Unit> replacements = new HashMap<>();

  UnitScope(QueryTree query, @Nullable UnitScope parent) {
    this.query = query;
    this.parent = parent;
  }

  UnitScope getAncestor(int levelCount) {
    return levelCount == 0 ? this : requireNonNull(parent).getAncestor(levelCount - 1);
  }

  /** Gives the relation units of its own, so that two references to one table are independent. */
  void addRelation(List<Quantity> columns) {
    Map<Unit, Unit> copies = new HashMap<>();
    UnaryOperator<Unit> copier =
        unit ->
            unit.isConstant() || isDeclared(unit)
                ? unit
                : copies.computeIfAbsent(unit, _ -> Unit.createVariable(unit.columnName()));
    relations.add(new ArrayList<>(Lists.transform(columns, column -> column.mapUnits(copier))));
    copies.values().forEach(unit -> relationNumbersByUnit.put(unit, relations.size()));
  }

  private boolean isDeclared(Unit unit) {
    return relationNumbersByUnit.containsKey(unit) || (parent != null && parent.isDeclared(unit));
  }

  /** Returns whether a resolved unit can differ between the rows of this level. */
  boolean isVariable(Unit unit) {
    return !unit.isConstant() && (parent == null || !parent.isDeclared(unit));
  }

  Unit resolve(Unit unit) {
    Unit replacement = replacements.get(unit);
    return replacement == null ? unit : resolve(replacement);
  }

  /**
   * Records the equality of two resolved units, unless the first is not of one of the relations.
   */
  boolean tryReplace(Unit unit, Unit replacement, IntPredicate acceptsRelation) {
    Integer number = relationNumbersByUnit.get(unit);
    boolean isReplaced =
        number != null && acceptsRelation.test(number) && !unit.equals(replacement);
    if (isReplaced) {
      replacements.put(unit, replacement);
    }
    return isReplaced;
  }
}
