package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Tells a {@link UnitScope} which units a condition makes equal. One thread uses it. */
final class UnitEqualities {
  private static final Set<Integer> TEXT_OIDS = Set.of(25, 1_042, 1_043);

  /** Whether a FULL JOIN keeps a side's equality with the other, instead of its constant. */
  boolean mergesConstants;

  private final EngineCatalog catalog;
  private final Function<QueryTree, @Nullable String> singleValueFinder;
  private final BiFunction<QueryTree, UnitScope, Quantity> evaluator;

  UnitEqualities(
      EngineCatalog catalog,
      Function<QueryTree, @Nullable String> singleValueFinder,
      BiFunction<QueryTree, UnitScope, Quantity> evaluator) {
    this.catalog = catalog;
    this.singleValueFinder = singleValueFinder;
    this.evaluator = evaluator;
  }

  /** Returns null unless {@code literal} is text, whose bytes follow a header in brackets. */
  static @Nullable Unit findLiteralUnit(QueryTree literal) {
    if (!TEXT_OIDS.contains(literal.getTypeOid()) || !literal.has("constvalue")) {
      return null;
    }
    List<QueryTree> atoms = literal.children();
    int start = atoms.indexOf(literal.get("constvalue")) + 2 + Integer.BYTES;
    List<Integer> bytes =
        atoms.subList(start, atoms.size() - 1).stream()
            .map(atom -> Integer.valueOf(atom.tag()))
            .toList();
    return Unit.createConstant("", new String(Bytes.toArray(bytes), UTF_8));
  }

  /** The key of a join's USING tells the unit of both its sides, and any other COALESCE one's. */
  static @Nullable Unit findCoalescedUnit(List<Quantity> operands) {
    Unit unit = operands.getFirst().value();
    for (Quantity operand : Iterables.skip(operands, 1)) {
      Unit other = operand.value();
      Unit parent = unit == null ? null : unit.parent();
      if (unit == null || parent == null || other == null || unit.isSame(other)) {
        break;
      }
      if (!parent.isSame(other)
          && !parent.identity().equals(Set.of(unit.identity(), other.identity()))) {
        break;
      }
      unit = parent;
    }
    return unit;
  }

  /** {@code join} is the node that has {@code conjuncts} in its ON, WHERE or FILTER. */
  void addCondition(List<QueryTree> conjuncts, QueryTree join, UnitScope scope) {
    for (QueryTree conjunct : conjuncts) {
      List<QueryTree> sides =
          conjunct.is("NULLTEST") ? List.of(conjunct.get("arg")) : conjunct.getList("args");
      List<QueryTree> columns =
          sides.stream().filter(side -> !side.findFreeColumns().isEmpty()).toList();
      String value = columns.size() == 1 ? singleValueFinder.apply(conjunct) : null;
      if (value != null) {
        Unit unit = findUnit(columns.getFirst(), scope);
        // IS NULL also admits the rows that an outer join has added.
        if (unit != null && !(conjunct.is("NULLTEST") && unit.parent() != null)) {
          addEquality(unit, Unit.createConstant("", value), join, scope);
        }
      } else if (conjunct.is("OPEXPR") && catalog.getOperatorName(conjunct).equals("=")) {
        addComparison(sides.getFirst(), sides.getLast(), join, scope);
      }
    }
  }

  private void addComparison(QueryTree left, QueryTree right, QueryTree join, UnitScope scope) {
    Unit leftUnit = findUnit(left, scope);
    Unit rightUnit = findUnit(right, scope);
    if (leftUnit != null && rightUnit == null) {
      rightUnit = createUnit(right, leftUnit, scope);
    } else if (leftUnit == null && rightUnit != null) {
      leftUnit = createUnit(left, rightUnit, scope);
    }
    if (leftUnit != null && rightUnit != null) {
      addEquality(leftUnit, rightUnit, join, scope);
    }
  }

  private @Nullable Unit findUnit(QueryTree operand, UnitScope scope) {
    return operand.findAll("QUERY").isEmpty()
        ? evaluator.apply(ColumnCondition.removeExactCast(operand), scope).value()
        : null;
  }

  /** Returns a unit for an expression that is compared with {@code other}, or null. */
  private @Nullable Unit createUnit(QueryTree operand, Unit other, UnitScope scope) {
    Map<QueryTree, Integer> levelsByColumn = operand.findFreeColumns();
    String name = other.columnName();
    if (catalog.isVolatile(operand) || name.isEmpty()) {
      return null;
    }
    if (levelsByColumn.isEmpty() && !readsWorkingTable(operand)) {
      return Unit.createConstant(name, operand.hashStructure());
    }
    int level = levelsByColumn.values().stream().min(Integer::compare).orElse(0);
    if (levelsByColumn.size() != 1 || !operand.findAll("QUERY").isEmpty()) {
      // It has one value for each row of an enclosing level.
      return level == 0 ? null : scope.getAncestor(level).declareVariable(name, 0);
    }
    QueryTree column = levelsByColumn.keySet().iterator().next();
    UnitScope owner = scope.getAncestor(level);
    int number = column.getInt("varno");
    if (owner.findRelationNumber(other) == number) {
      return null;
    }
    Unit unit = owner.addJoinKey(number, name);
    int index = column.getInt("varattno") - 1;
    if (index >= 0 && ColumnCondition.removeExactCast(operand).equals(column)) {
      List<Quantity> columns = owner.relations.get(number - 1);
      columns.set(index, columns.get(index).withValue(unit));
    }
    return unit;
  }

  /** The working table of a recursive query changes with each iteration. */
  private static boolean readsWorkingTable(QueryTree operand) {
    return operand.findAll("RANGETBLENTRY").stream()
        .anyMatch(relation -> relation.get("self_reference").is("true"));
  }

  /** The condition of an outer join says nothing about the rows of its preserved side. */
  private void addEquality(Unit left, Unit right, QueryTree join, UnitScope scope) {
    if (!join.isOuterJoin()) {
      scope.addEquality(left, right);
      return;
    }
    if (join.isFullJoin()) {
      if (mergesConstants && !left.getRoot().isSame(right.getRoot())) {
        addFullJoinEquality(left.getRootVariable(), right.getRootVariable(), join, scope);
      } else {
        addFullJoinEquality(left.getRoot(), right.getRoot(), join, scope);
      }
    } else if (join.filtersInput(scope.findRelationNumber(left.getRoot()))) {
      scope.addParent(left, right);
    } else if (join.filtersInput(scope.findRelationNumber(right.getRoot()))) {
      scope.addParent(right, left);
    }
  }

  private static void addFullJoinEquality(Unit left, Unit right, QueryTree join, UnitScope scope) {
    int leftNumber = scope.findRelationNumber(left);
    int rightNumber = scope.findRelationNumber(right);
    QueryTree side = join.get("larg");
    if (join.containsRelation(leftNumber)
        && join.containsRelation(rightNumber)
        && side.containsRelation(leftNumber) != side.containsRelation(rightNumber)) {
      scope.addMergedParent(left, right);
    }
  }
}
