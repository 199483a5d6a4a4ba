package io.snaproll.schema;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unit of each amount of a view, from its {@code unit_column}, its conversions and the
 * amounts of its parents, and lists where it combines amounts of different units. Immutable once it
 * is constructed, which needs the stack of a {@link CompilerThread}.
 */
final class UnitLineage {
  /** The evidence for a unit. A sum has the last of its terms' kinds. */
  private enum Kind {
    /** A numeric dimension, which may as well be a quantity or a rate. */
    DIMENSION,
    AMOUNT,
    /** A converted amount that is multiplied or divided by a {@link #DIMENSION}. */
    SCALED,
    /** It also depends on a number of no declared unit, so a view's unit column overrides it. */
    PARTIAL
  }

  /**
   * The expressions that give the unit of an amount in its row; a text literal if all rows have the
   * same. None is left once the unit's column is dropped.
   */
  private record Unit(Set<Expression> values, Kind kind) {
    Unit withValues(Set<Expression> otherValues) {
      return new Unit(otherValues, kind);
    }

    Unit withMinimumKind(Kind minimum) {
      return new Unit(values, Comparators.max(kind, minimum));
    }

    boolean hasColumn() {
      return !values.stream().allMatch(StringLiteral.class::isInstance);
    }

    /** Returns whether its product with a dimension keeps this unit. */
    boolean isScalable() {
      return isConstant() && (kind == Kind.AMOUNT || kind == Kind.SCALED);
    }

    Unit intersect(Unit other) {
      return withValues(Set.copyOf(Sets.intersection(values, other.values)))
          .withMinimumKind(other.kind);
    }

    boolean isConstant() {
      return values.stream().anyMatch(StringLiteral.class::isInstance);
    }

    /** Returns this unit over the row whose columns are {@code columns}. */
    Unit project(List<Expression> columns) {
      Set<Expression> result = new HashSet<>(Sets.filter(values, StringLiteral.class::isInstance));
      for (int i = 0; i < columns.size(); i++) {
        if (values.contains(columns.get(i))) {
          result.add(new Slot(i));
        }
      }
      return withValues(result);
    }
  }

  private static final Set<Operator> PRODUCT_OPERATORS =
      Set.of(Operator.MULTIPLY, Operator.DIVIDE, Operator.SCALE_AMOUNT);

  private final IdentityHashMap<Relation, ViewDeclaration> parents = new IdentityHashMap<>();
  private final IdentityHashMap<ViewDeclaration, UnitLineage> ancestors;
  private final Set<String> violations = new LinkedHashSet<>();

  /** By the index among all columns. */
  private final Map<Integer, Unit> outputUnits;

  private final int unitColumnIndex;

  UnitLineage(ViewDeclaration view) {
    this(view, new IdentityHashMap<>());
  }

  private UnitLineage(
      ViewDeclaration view, IdentityHashMap<ViewDeclaration, UnitLineage> ancestors) {
    this.ancestors = ancestors;
    view.parents().forEach(parent -> parents.put(parent.relation(), parent));
    ViewOutputs outputs = new ViewOutputs(view.relation());
    outputUnits = new HashMap<>(findUnits(view.relation()));
    List<Integer> dimensions = outputs.dimensionIndexes();
    List<String> names = dimensions.stream().map(i -> outputs.getField(i).name()).toList();
    int optionIndex = ViewStatement.resolveOption(view.options(), ViewStatement.UNIT_OPTION, names);
    unitColumnIndex =
        resolveUnitColumn(outputs, optionIndex < 0 ? -1 : dimensions.get(optionIndex));
    if (unitColumnIndex >= 0) {
      Slot unitColumn = new Slot(unitColumnIndex);
      Unit rowUnit = new Unit(Set.of(unitColumn), Kind.AMOUNT);
      outputUnits.replaceAll(
          (_, unit) ->
              unit.kind() == Kind.PARTIAL
                      && (unit.isConstant() || unit.values().contains(unitColumn))
                  ? rowUnit
                  : unit);
      outputs.findAmounts().stream().forEach(index -> outputUnits.putIfAbsent(index, rowUnit));
      if (optionIndex >= 0) {
        Unit unit = new Unit(rowUnit.values(), Kind.DIMENSION);
        outputs.findDimensionAmounts().stream()
            .forEach(index -> outputUnits.putIfAbsent(index, unit));
      }
      outputUnits.remove(unitColumnIndex);
    }
  }

  /**
   * Returns the index among all columns of the view's unit, or -1. Without the option, it is the
   * dimension that has the unit of its parents' amounts.
   */
  int getUnitColumnIndex() {
    return unitColumnIndex;
  }

  /** Returns a message for each mix of units, including those of the parents. */
  List<String> listViolations() {
    return List.copyOf(violations);
  }

  /**
   * Returns null unless the column is an amount. {@code unitDimensionIndex} is that of {@link
   * #getUnitColumnIndex} among the dimensions.
   */
  @Nullable ColumnUnit findColumnUnit(int columnIndex, int unitDimensionIndex) {
    Unit unit = outputUnits.get(columnIndex);
    if (unit == null) {
      return null;
    }
    if (unit.values().contains(new Slot(unitColumnIndex))) {
      return new ColumnUnit.Dimension(unitDimensionIndex);
    }
    return unit.values().stream()
        .flatMap(value -> Stream.ofNullable(Expressions.findText(value)))
        .min(Comparator.naturalOrder())
        .<ColumnUnit>map(ColumnUnit.Constant::new)
        .orElseGet(ColumnUnit.Unknown::new);
  }

  /** A query combines the measures of several rows, so only a dimension may lose its unit. */
  private int resolveUnitColumn(ViewOutputs outputs, int optionIndex) {
    int unitIndex = optionIndex;
    List<Integer> dimensions =
        outputs.findAmounts().isEmpty() ? outputs.dimensionIndexes() : List.of();
    for (int index : Iterables.concat(outputs.measureIndexes(), dimensions)) {
      Unit unit = outputUnits.get(index);
      if (unit == null || unit.isConstant()) {
        continue;
      }
      Optional<Integer> match =
          (unitIndex < 0 ? outputs.dimensionIndexes().stream() : Stream.of(unitIndex))
              .filter(dimension -> unit.values().contains(new Slot(dimension)))
              .findFirst();
      unitIndex = match.orElse(unitIndex);
      if (match.isEmpty() && !dimensions.contains(index)) {
        addViolation(outputs.getField(index).name());
      }
    }
    return unitIndex;
  }

  private void addViolation(CharSequence sql) {
    violations.add(
        sql
            + " would add amounts of different units. Keep the unit_column of the view that they"
            + " come from, as this view's own; or convert them, as in convert_unit(amount, rate,"
            + " 'USD')");
  }

  /** Returns the unit of each column that is an amount, by index. */
  private Map<Integer, Unit> findUnits(Relation relation) {
    ViewDeclaration parent = parents.get(relation);
    if (parent != null) {
      return findParentUnits(parent);
    }
    return switch (relation) {
      case Relation.TableRows _ -> Map.of();
      case Relation.Select select -> findSelectedUnits(select);
      case Relation.Group group -> findGroupedUnits(group);
      case Relation.Rank rank -> findUnits(rank.input());
      case Relation.Join join -> findJoinedUnits(join);
      case Relation.Union union -> {
        Map<Integer, Unit> units = new HashMap<>();
        List<Map<Integer, Unit>> inputs = union.inputs().stream().map(this::findUnits).toList();
        for (Map<Integer, Unit> input : inputs) {
          input.forEach((index, unit) -> units.merge(index, unit, Unit::intersect));
        }
        units.replaceAll(
            (index, unit) ->
                inputs.stream().allMatch(input -> input.containsKey(index))
                    ? unit
                    : unit.withMinimumKind(Kind.PARTIAL));
        yield units;
      }
    };
  }

  private Map<Integer, Unit> findParentUnits(ViewDeclaration parent) {
    UnitLineage lineage = ancestors.get(parent);
    if (lineage == null) {
      lineage = new UnitLineage(parent, ancestors);
      ancestors.put(parent, lineage);
    }
    violations.addAll(lineage.violations);
    return lineage.outputUnits;
  }

  private Map<Integer, Unit> findSelectedUnits(Relation.Select select) {
    Map<Integer, Unit> inputUnits =
        addEqualValues(findUnits(select.input()), select.input(), select.filter());
    List<Expression> columns = Term.listExpressions(select.values());
    Map<Integer, Unit> units = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      Unit unit = findUnit(columns.get(i), inputUnits);
      if (unit != null && select.fields().get(i).type().isNumeric()) {
        units.put(i, unit.project(columns));
      }
    }
    return units;
  }

  private Map<Integer, Unit> findGroupedUnits(Relation.Group group) {
    Map<Integer, Unit> inputUnits = findUnits(group.input());
    List<Expression> keys = Term.listExpressions(group.keys());
    Map<Integer, Unit> units = new HashMap<>();
    for (int i = 0; i < keys.size() + group.aggregates().size(); i++) {
      Aggregate aggregate = i < keys.size() ? null : group.aggregates().get(i - keys.size());
      Unit unit =
          findUnit(aggregate == null ? keys.get(i) : aggregate.argument().expression(), inputUnits);
      if (unit != null && (aggregate == null || !aggregate.isCount())) {
        units.put(i, (aggregate == null ? unit : unit.withMinimumKind(Kind.AMOUNT)).project(keys));
        if (aggregate != null && unit.project(keys).values().isEmpty()) {
          addViolation(aggregate.field().name());
        }
      }
    }
    return units;
  }

  private Map<Integer, Unit> findJoinedUnits(Relation.Join join) {
    int offset = join.left().fields().size();
    Map<Integer, Unit> rightUnits = new HashMap<>();
    findUnits(join.right())
        .forEach(
            (index, unit) ->
                rightUnits.put(
                    offset + index,
                    unit.withValues(
                        unit.values().stream()
                            .map(value -> Expressions.shiftSlots(value, offset))
                            .collect(Collectors.toSet()))));
    Map<Integer, Unit> units = new HashMap<>(findUnits(join.left()));
    if (join.type() == JoinType.LEFT) {
      units.putAll(addEqualValues(rightUnits, join, join.condition()));
      return units;
    }
    units.putAll(rightUnits);
    if (join.type() == JoinType.INNER) {
      return addEqualValues(units, join, join.condition());
    }
    List<List<Expression>> pairs = findEqualities(join, join.condition()).listPairs();
    units.replaceAll(
        (_, unit) -> {
          Set<Expression> values = new HashSet<>(unit.values());
          pairs.stream()
              .filter(pair -> pair.stream().allMatch(Slot.class::isInstance))
              .filter(pair -> pair.stream().anyMatch(unit.values()::contains))
              .forEach(pair -> values.add(new Call(Operator.COALESCE, pair, "")));
          return unit.withValues(values);
        });
    return units;
  }

  private static Map<Integer, Unit> addEqualValues(
      Map<Integer, Unit> units, Relation row, Term condition) {
    Equalities equalities = findEqualities(row, condition);
    return Map.copyOf(
        Maps.transformValues(
            units, unit -> unit.withValues(equalities.findEqualValues(unit.values()))));
  }

  private static Equalities findEqualities(Relation row, Term condition) {
    return new Equalities(row.fields(), Expressions.splitConditions(condition.expression()));
  }

  /** Returns null unless {@code value} is an amount. */
  private @Nullable Unit findUnit(Expression value, Map<Integer, Unit> columnUnits) {
    if (!(value instanceof Call call)) {
      return value instanceof Slot(int index) ? columnUnits.get(index) : null;
    }
    List<Unit> units = new ArrayList<>();
    boolean hasUndeclaredOperand = false;
    for (int i = 0; i < call.operands().size(); i++) {
      Unit unit = findUnit(call.getOperand(i), columnUnits);
      if (unit != null) {
        units.add(unit);
      } else if (!isConditionOrFactor(call, i) && !Expressions.isConstant(call.getOperand(i))) {
        hasUndeclaredOperand = true;
      }
    }
    if (call.operator() == Operator.CONVERT_UNIT) {
      return new Unit(Set.of(call.getOperand(2)), Kind.AMOUNT);
    }
    if (units.isEmpty() || call.operator().isCondition()) {
      return null;
    }
    Unit unit =
        units.size() == 2 && PRODUCT_OPERATORS.contains(call.operator())
            ? findProductUnit(call, units.getFirst(), units.getLast())
            : findCommonUnit(call, units);
    return hasUndeclaredOperand ? unit.withMinimumKind(Kind.PARTIAL) : unit;
  }

  private static boolean isConditionOrFactor(Call call, int operandIndex) {
    return switch (call.operator()) {
      case CASE -> operandIndex % 2 == 0 && operandIndex < call.operands().size() - 1;
      case SCALE_AMOUNT -> operandIndex == 1;
      default -> false;
    };
  }

  /** A product or a quotient adds nothing, so its operands may have different units. */
  private Unit findProductUnit(Call call, Unit left, Unit right) {
    boolean hasCommonUnit = !left.intersect(right).values().isEmpty();
    if (right.kind() == Kind.DIMENSION) {
      if (left.isScalable() && !hasCommonUnit) {
        return left.withMinimumKind(Kind.SCALED);
      }
      if (call.operator() == Operator.SCALE_AMOUNT) {
        return left;
      }
    }
    if (left.kind() == Kind.DIMENSION
        && right.isScalable()
        && !hasCommonUnit
        && call.operator() == Operator.MULTIPLY) {
      return right.withMinimumKind(Kind.SCALED);
    }
    if (!hasCommonUnit && left.hasColumn() != right.hasColumn()) {
      Unit constant = left.hasColumn() ? right : left;
      if (constant.isConstant()) {
        return (left.hasColumn() ? left : right).withMinimumKind(Kind.AMOUNT);
      }
    }
    Unit common = findCommonUnit(call, List.of(left, right));
    if (call.operator() != Operator.DIVIDE || !common.isConstant()) {
      return common;
    }
    // The constant cancels: cents * usd / usd has the unit of cents, and usd / usd has none.
    return left.kind() == Kind.SCALED && right.kind() != Kind.SCALED
        ? common.withValues(Set.of())
        : common.withMinimumKind(Kind.PARTIAL);
  }

  private Unit findCommonUnit(Call call, List<Unit> units) {
    Unit common = units.stream().reduce(Unit::intersect).orElseThrow();
    if (units.size() > 1 && common.values().isEmpty()) {
      addViolation(call.getSource());
      // A stored view keeps its unit column when it is planned again.
      return units.stream().filter(unit -> !unit.isConstant()).findFirst().orElse(common);
    }
    return common;
  }
}
