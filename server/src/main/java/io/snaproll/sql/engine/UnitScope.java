package io.snaproll.sql.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.snaproll.sql.engine.Unit.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The relations of one query level, and the units that its conditions make equal. */
final class UnitScope {
  final QueryTree query;
  final List<List<Quantity>> relations = new ArrayList<>();
  final Map<String, List<Quantity>> commonTables = new HashMap<>();
  private final @Nullable UnitScope parent;

  /** The variables of this level, each with a range table entry whose rows have it. */
  private final Map<Object, Integer> relationNumbersByIdentity = new HashMap<>();

  private Map<Object, Unit> replacementsByIdentity = new HashMap<>();
  private Map<Object, Unit> parentsByIdentity = new HashMap<>();
  private Map<Object, UnitValues> valuesByIdentity = new HashMap<>();

  UnitScope(QueryTree query, @Nullable UnitScope parent) {
    this.query = query;
    this.parent = parent;
  }

  UnitScope getAncestor(int levelCount) {
    return levelCount == 0 ? this : requireNonNull(parent).getAncestor(levelCount - 1);
  }

  /** Gives the relation units of its own, so that two references to one table are independent. */
  void addRelation(List<Quantity> columns) {
    int number = relations.size() + 1;
    boolean isNullable =
        query.get("jointree").listJoins().stream().anyMatch(join -> join.nullsInput(number));
    Map<Object, Unit> copies = new HashMap<>();
    relations.add(
        new ArrayList<>(
            Lists.transform(
                columns,
                column ->
                    column
                        .readAsColumn()
                        .mapUnits(unit -> copyUnit(unit, number, isNullable, copies)))));
  }

  private Unit copyUnit(Unit unit, int number, boolean isNullable, Map<Object, Unit> copies) {
    boolean isShared = unit.kind() != Kind.VARIABLE || isDeclared(unit);
    if (isShared && !isNullable) {
      return unit;
    }
    Unit copy = copies.get(unit.identity());
    if (copy == null) {
      // An outer join can replace a constant, or a lateral reference, by NULL.
      Unit ancestor =
          isShared
              ? unit
              : unit.parent() == null ? null : copyUnit(unit.parent(), number, isNullable, copies);
      copy = declareVariable(unit.columnName(), number).withParent(ancestor);
      copies.put(unit.identity(), copy);
    }
    return copy;
  }

  Unit declareVariable(String columnName, int relationNumber) {
    Unit unit = Unit.createVariable(columnName);
    relationNumbersByIdentity.put(unit.identity(), relationNumber);
    return unit;
  }

  /** Returns whether {@code unit} is a variable of this level or of an enclosing one. */
  boolean isDeclared(Unit unit) {
    return relationNumbersByIdentity.containsKey(unit.identity())
        || (parent != null && parent.isDeclared(unit));
  }

  /** Returns whether amounts of a resolved unit have one unit in all rows of this level. */
  boolean isFixed(Unit unit) {
    return unit.isUniform() || (parent != null && parent.isDeclared(unit.getRoot()));
  }

  /** Returns the relation of a variable of this level, or 0. */
  int findRelationNumber(Unit unit) {
    return relationNumbersByIdentity.getOrDefault(unit.identity(), 0);
  }

  /** Records that a resolved unit has one of {@code values}, and returns those that remain. */
  UnitValues restrictValues(Unit unit, UnitValues values) {
    return valuesByIdentity.merge(unit.identity(), values, UnitValues::intersect);
  }

  Unit resolve(Unit original) {
    Unit unit = parent == null ? original : parent.resolve(original);
    if (unit.kind() != Kind.VARIABLE) {
      return unit;
    }
    Unit replacement = replacementsByIdentity.get(unit.identity());
    if (replacement != null) {
      return resolve(replacement).withColumnName(unit.columnName());
    }
    Unit ancestor = parentsByIdentity.getOrDefault(unit.identity(), unit.parent());
    return ancestor == null ? unit : unit.withParent(resolve(ancestor));
  }

  /** Records that two resolved units are equal in all rows, and so not NULL. */
  void addEquality(Unit left, Unit right) {
    Unit leftRoot = left.getRoot();
    Unit rightRoot = right.getRoot();
    if (leftRoot.isSame(rightRoot)) {
      return;
    }
    // The key of a FULL JOIN is recognized by the identity of its merged unit.
    boolean keepsLeft = leftRoot.identity() instanceof Set && findRelationNumber(rightRoot) > 0;
    if (findRelationNumber(leftRoot) > 0 && !keepsLeft) {
      replacementsByIdentity.put(leftRoot.identity(), rightRoot);
    } else if (findRelationNumber(rightRoot) > 0) {
      replacementsByIdentity.put(rightRoot.identity(), leftRoot);
    }
  }

  /** Records that a resolved unit equals {@code other} unless an outer join has made it NULL. */
  void addParent(Unit unit, Unit other) {
    if (!unit.getRoot().isSame(other.getRoot())) {
      parentsByIdentity.put(unit.getRoot().identity(), other);
    }
  }

  /** As {@link #addParent}, but says nothing about the former ancestors of {@code unit}. */
  void replaceParent(Unit unit, Unit other) {
    if (!unit.getRoot().isSame(other.getRoot())) {
      parentsByIdentity.put(unit.identity(), other);
    }
  }

  /**
   * Records the equality of two variables in a FULL JOIN, whose rows have either unit or both. It
   * replaces a parent that is constant.
   */
  void addMergedParent(Unit left, Unit right) {
    Object identity = Set.of(left.identity(), right.identity());
    relationNumbersByIdentity.put(identity, findRelationNumber(left));
    Unit merged = new Unit(Kind.VARIABLE, left.columnName(), identity, null);
    parentsByIdentity.put(left.identity(), merged);
    parentsByIdentity.put(right.identity(), merged);
  }

  /** Forgets afterwards the equalities that {@code evaluation} adds, as those of a FILTER. */
  <T> T evaluateInIsolation(Supplier<T> evaluation) {
    Map<Object, Unit> saved = replacementsByIdentity;
    replacementsByIdentity = new HashMap<>(saved);
    Map<Object, Unit> savedParents = parentsByIdentity;
    parentsByIdentity = new HashMap<>(savedParents);
    Map<Object, UnitValues> savedValues = valuesByIdentity;
    valuesByIdentity = new HashMap<>(savedValues);
    T result = evaluation.get();
    valuesByIdentity = savedValues;
    parentsByIdentity = savedParents;
    replacementsByIdentity = saved;
    return result;
  }
}
