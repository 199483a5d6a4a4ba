package io.snaproll.sql.engine;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a {@link UnitScope} which units a condition makes equal. One thread uses it. */
final class UnitEqualities {
  /**
   * Whether a FULL JOIN keeps a side's equality with the other, instead of its constant, and the
   * first operand of a COALESCE its latest equality.
   */
  boolean mergesConstants;

  /** Whether a view that the statement reads can have amounts whose unit is NULL. */
  boolean hasNullableUnit;

  /** The first constant fallbacks of a unit's COALESCE. Two names for NULL would become equal. */
  private List<HashCode> nullUnitHashes = List.of();

  private final EngineCatalog catalog;
  private final StatementConditions conditions;
  private final QueryScopes scopes;
  private final Function<QueryTree, @Nullable String> singleValueFinder;
  private final BiFunction<QueryTree, UnitScope, Quantity> evaluator;

  UnitEqualities(
      EngineCatalog catalog,
      StatementConditions conditions,
      Function<QueryTree, @Nullable String> singleValueFinder,
      BiFunction<QueryTree, UnitScope, Quantity> evaluator) {
    this.catalog = catalog;
    this.conditions = conditions;
    scopes = conditions.scopes;
    this.singleValueFinder = singleValueFinder;
    this.evaluator = evaluator;
  }

  /** Returns null unless {@code literal} is text. */
  static @Nullable Unit findLiteralUnit(QueryTree literal) {
    String text = literal.findLiteralText();
    return text == null ? null : Unit.createConstant("", text);
  }

  /** Returns null unless {@code operand} has one value in the whole statement. */
  @Nullable Unit findConstantUnit(QueryTree operand, String columnName) {
    String text = conditions.findText(operand);
    if (text != null) {
      return Unit.createConstant(columnName, text);
    }
    return isConstant(operand)
        ? Unit.createConstant(
            columnName, List.of(operand.hashStructure(), scopes.listFreeCommonTables(operand)))
        : null;
  }

  /**
   * Returns {@code result} with the value and the key of a COALESCE. That of a join's USING tells
   * the unit of both its sides, and any other COALESCE its first operand's.
   */
  Quantity assignCoalescedUnit(Quantity result, List<QueryTree> nodes, List<Quantity> operands) {
    Unit unit = operands.getFirst().value();
    if (unit == null) {
      return keepsKey(nodes.subList(1, nodes.size()))
          ? result.withKey(operands.getFirst().key())
          : result;
    }
    Unit key = unit.isPartialKey() ? operands.getFirst().key() : unit;
    for (int i = 1; i < operands.size(); i++) {
      Unit merged = findMergedUnit(unit, operands.get(i).value());
      if (merged == null && !keepsKey(nodes.subList(i, nodes.size()))) {
        return result.withValue(sharesConstant(unit, operands) ? unit : null);
      }
      if (merged == null) {
        boolean isEqual = keepsUnit(unit, nodes.getFirst(), nodes.subList(i, nodes.size()));
        return result
            .withValue(isEqual || sharesConstant(unit, operands) ? unit : null)
            .withKey(key);
      }
      unit = merged;
      key = merged.isPartialKey() ? key : merged;
    }
    return result.withValue(unit).withKey(key);
  }

  /** A fallback that varies would put the amounts whose unit is NULL with those of other units. */
  private boolean keepsKey(List<QueryTree> fallbacks) {
    return !hasNullableUnit || fallbacks.stream().allMatch(this::isConstant);
  }

  /** Returns the unit that {@code COALESCE(unit, other)} equals in all rows, or null. */
  private static @Nullable Unit findMergedUnit(Unit unit, @Nullable Unit other) {
    if (other == null || other.streamAncestors().anyMatch(unit::isSame)) {
      return other == null ? null : unit;
    }
    Unit parent = unit.parent();
    return parent != null
            && (parent.isSame(other)
                || parent.identity().equals(Set.of(unit.identity(), other.identity())))
        ? parent
        : unit.tryCoalesce(other);
  }

  /**
   * Returns whether {@code unit} is never NULL, or {@code fallbacks} only names its NULL. The
   * constant of IS NULL is the empty string.
   */
  private boolean keepsUnit(Unit unit, QueryTree first, List<QueryTree> fallbacks) {
    if (unit.kind() == Unit.Kind.CONSTANT && !unit.identity().equals("")) {
      return true;
    }
    if (unit.parent() != null
        || first.findFreeColumns().keySet().stream().anyMatch(QueryTree::isNulledByQuery)
        || !fallbacks.stream().allMatch(this::isConstant)) {
      return false;
    }
    List<HashCode> hashes = fallbacks.stream().map(QueryTree::hashStructure).toList();
    if (nullUnitHashes.isEmpty()) {
      nullUnitHashes = hashes;
    }
    return nullUnitHashes.equals(hashes);
  }

  /**
   * Returns whether the root of {@code unit} is constant, and each operand equals it or is NULL.
   */
  private static boolean sharesConstant(Unit unit, List<Quantity> operands) {
    return unit.isUniform()
        && operands.stream()
            .map(Quantity::value)
            .allMatch(value -> value != null && unit.getRoot().isSame(value.getRoot()));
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
        Quantity column = evaluateOperand(columns.getFirst(), scope);
        Unit unit = column.value();
        Unit label = column.labeledUnit();
        // IS NULL also admits the rows that an outer join has added.
        if (unit != null && !(conjunct.is("NULLTEST") && unit.parent() != null)) {
          addEquality(unit, Unit.createConstant("", value), join, scope);
        } else if (unit == null
            && label != null
            && label.parent() == null
            && !conjunct.is("NULLTEST")) {
          // One label selects one unit, whose name is unknown.
          addEquality(
              label, Unit.createConstant("", List.of(label.identity(), value)), join, scope);
        }
      } else {
        for (EqualOperands.Pair pair :
            new EqualOperands(catalog, QueryTree.ABSENT).listPairs(conjunct, true)) {
          if (provesEquality(pair, false, scope)) {
            addComparison(pair.left(), pair.right(), join, scope);
          }
        }
      }
    }
    // An enclosing outer join can add NULLs to the values that an ON admits.
    if (!join.is("JOINEXPR")) {
      conjuncts.forEach(conjunct -> addValues(conjunct, true, QueryTree.ABSENT, scope));
    }
  }

  /** Records the values of units in the rows in which {@code condition} is true, or is not. */
  private void addValues(QueryTree condition, boolean isTrue, QueryTree subject, UnitScope scope) {
    UnitValues.Deriver deriver =
        new UnitValues.Deriver(
            catalog,
            operand -> {
              boolean isSubject = ColumnCondition.removeExactCast(operand).is("CASETESTEXPR");
              QueryTree column = ColumnCondition.removeExactCast(isSubject ? subject : operand);
              return column.is("VAR") ? evaluateOperand(column, scope).value() : null;
            });
    deriver
        .deriveValues(condition, isTrue, !isTrue)
        .forEach((unit, values) -> addValues(unit, scope.restrictValues(unit, values), scope));
  }

  private void addValues(Unit unit, UnitValues values, UnitScope scope) {
    if (!values.isFinite() || values.texts().size() != 1) {
      return;
    }
    Unit constant = Unit.createConstant("", values.texts().iterator().next());
    if (!values.admitsNull()) {
      scope.addEquality(scope.resolve(unit), constant);
    } else if (!hasNullableUnit) {
      // Only an outer join makes the unit NULL, and its amounts too.
      addKeyEquality(Quantity.DATA.withKey(unit), constant, QueryTree.ABSENT, scope);
    }
  }

  /** Returns {@code amount} with the further units that it has in the rows of {@code branch}. */
  Amount restrictToBranch(Amount amount, CaseBranch branch, UnitScope scope) {
    if (amount.units().stream().allMatch(Unit::isUniform)) {
      return amount;
    }
    QueryTree test = branch.test();
    EqualOperands equalOperands = new EqualOperands(catalog, branch.subject());
    return scope.evaluateInIsolation(
        () -> {
          List<QueryTree> conjuncts = test.listCommonConjuncts();
          if (branch.subject().equals(QueryTree.ABSENT)) {
            addCondition(conjuncts, test, scope);
            conjuncts.forEach(conjunct -> addBooleanColumn(conjunct, scope));
          } else if (branch.subject().is("VAR")) {
            addSingleValue(evaluateOperand(branch.subject(), scope).value(), test, scope);
          }
          for (EqualOperands.Pair pair : equalOperands.listPairs(test, true)) {
            if (provesEquality(pair, false, scope)) {
              addComparison(inlineConstant(pair.left()), inlineConstant(pair.right()), test, scope);
            }
          }
          for (QueryTree failedTest : branch.failedTests()) {
            for (EqualOperands.Pair pair : equalOperands.listPairs(failedTest, false)) {
              if (provesEquality(pair, true, scope)) {
                addComparison(pair.left(), pair.right(), test, scope);
              }
            }
            addValues(failedTest, false, branch.subject(), scope);
          }
          return amount.addUnitsOf(amount.mapUnits(scope::resolve));
        });
  }

  private QueryTree inlineConstant(QueryTree operand) {
    QueryTree definition = scopes.resolveDefinition(operand);
    return isConstant(definition) ? definition : operand;
  }

  /** Adds the equality that {@code column} implies if a subquery defines it as unit = constant. */
  private void addBooleanColumn(QueryTree column, UnitScope scope) {
    if (column.is("VAR")) {
      addSingleValue(
          evaluateOperand(column, scope).testedUnit(), scopes.resolveDefinition(column), scope);
    }
  }

  private void addSingleValue(@Nullable Unit unit, QueryTree condition, UnitScope scope) {
    String value = unit == null ? null : singleValueFinder.apply(condition);
    if (unit != null && value != null) {
      scope.addEquality(unit, Unit.createConstant("", value));
    }
  }

  /**
   * Returns whether no NULL can hide a difference between the units of a pair whose comparison is
   * true, or else NULL if {@code orNull}. Where an outer join makes a root unit NULL, its amounts
   * are NULL too; a unit with a parent is NULL beside the parent's amounts.
   */
  private boolean provesEquality(EqualOperands.Pair pair, boolean orNull, UnitScope scope) {
    if (!pair.isNullSafe() && !orNull) {
      return true;
    }
    List<QueryTree> unknownSides =
        Stream.of(pair.left(), pair.right())
            .filter(side -> conditions.findText(side) == null)
            .toList();
    boolean hasText = unknownSides.size() < 2;
    boolean hasRoots = unknownSides.stream().allMatch(side -> isRootUnit(side, scope));
    return pair.isNullSafe() ? hasText || hasRoots : hasText && hasRoots && !hasNullableUnit;
  }

  private boolean isRootUnit(QueryTree operand, UnitScope scope) {
    Unit unit = evaluateOperand(operand, scope).value();
    return unit != null && unit.parent() == null;
  }

  private void addComparison(QueryTree left, QueryTree right, QueryTree join, UnitScope scope) {
    Quantity leftQuantity = evaluateOperand(left, scope);
    Quantity rightQuantity = evaluateOperand(right, scope);
    Unit leftUnit = leftQuantity.value();
    Unit rightUnit = rightQuantity.value();
    if (rightUnit == null && leftQuantity.key() != null) {
      rightUnit = createUnit(right, leftQuantity.key(), scope);
    }
    if (leftUnit == null && rightQuantity.key() != null) {
      leftUnit = createUnit(left, rightQuantity.key(), scope);
    }
    if (leftUnit != null && rightUnit != null) {
      addEquality(leftUnit, rightUnit, join, scope);
    }
    addKeyEquality(leftQuantity, rightUnit, join, scope);
    addKeyEquality(rightQuantity, leftUnit, join, scope);
  }

  /** If a COALESCE equals {@code other}, so does its first operand, unless that is NULL. */
  private void addKeyEquality(
      Quantity operand, @Nullable Unit other, QueryTree join, UnitScope scope) {
    if (operand.value() != null || operand.key() == null || other == null) {
      return;
    }
    Unit key = scope.resolve(operand.key());
    int number = scope.findRelationNumber(key);
    if (number > 0 && join.filtersInput(number) && (key.parent() == null || mergesConstants)) {
      scope.replaceParent(key, scope.resolve(other));
    }
  }

  private Quantity evaluateOperand(QueryTree operand, UnitScope scope) {
    return operand.findAll("QUERY").isEmpty()
        ? evaluator.apply(ColumnCondition.removeExactCast(operand), scope)
        : Quantity.DATA;
  }

  /** Returns a unit for an expression that is compared with {@code other}, or null. */
  private @Nullable Unit createUnit(QueryTree operand, Unit other, UnitScope scope) {
    Map<QueryTree, Integer> levelsByColumn = operand.findFreeColumns();
    String name = other.columnName();
    if (hasHiddenInput(operand) || name.isEmpty()) {
      return null;
    }
    if (isConstant(operand)) {
      return findConstantUnit(operand, name);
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
    Unit unit = owner.declareVariable(name, number);
    int index = column.getInt("varattno") - 1;
    if (index >= 0 && ColumnCondition.removeExactCast(operand).equals(column)) {
      List<Quantity> columns = owner.relations.get(number - 1);
      columns.set(index, columns.get(index).withValue(unit));
    }
    return unit;
  }

  private boolean isConstant(QueryTree operand) {
    return operand.findFreeColumns().isEmpty() && !hasHiddenInput(operand);
  }

  /** Returns whether {@code operand} can vary although the columns that it names do not. */
  private boolean hasHiddenInput(QueryTree operand) {
    return catalog.isVolatile(operand)
        || !operand.isScalarExpression()
        || scopes.readsVaryingTable(operand)
        // The operand of an enclosing simple CASE, under a cast.
        || (!operand.findAll("CASETESTEXPR").isEmpty() && operand.findAll("CASEEXPR").isEmpty());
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
