package io.snaproll.sql.engine;

import com.google.common.collect.Sets;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A value of a view's unit column, as {@link UnitChecker} knows it. Immutable.
 *
 * @param columnName for messages
 * @param identity is equal only for values that are equal in each row
 * @param parent a unit that this one equals except where an outer join has made it NULL
 */
record Unit(Kind kind, String columnName, Object identity, @Nullable Unit parent) {
  /** How the value varies. */
  enum Kind {
    /** The same in the whole statement. */
    CONSTANT,
    /** May differ between rows. */
    VARIABLE
  }

  /** The identity of a COALESCE of some, but not all, of the sides of outer joins on a unit. */
  private record PartialKey(Set<Object> operandIdentities) {}

  static Unit createVariable(String columnName) {
    return new Unit(Kind.VARIABLE, columnName, new Object(), null);
  }

  static Unit createConstant(String columnName, Object identity) {
    return new Unit(Kind.CONSTANT, columnName, identity, null);
  }

  Unit withParent(@Nullable Unit otherParent) {
    return new Unit(kind, columnName, identity, otherParent);
  }

  /** Returns a variable that equals this unit or is NULL. */
  Unit createNullableChild() {
    return createVariable(columnName).withParent(this);
  }

  Unit withColumnName(String otherName) {
    return new Unit(kind, otherName, identity, parent);
  }

  /**
   * Returns the value of {@code COALESCE(this, other)}, or null unless they have a common ancestor
   * that varies.
   */
  @Nullable Unit tryCoalesce(Unit other) {
    Unit ancestor = findCommonAncestor(other);
    if (ancestor == null || ancestor.isUniform()) {
      return null;
    }
    Set<Object> operands =
        Sets.union(getOperandIdentities(), other.getOperandIdentities()).immutableCopy();
    return includesAllSides(operands, ancestor.identity)
        ? ancestor
        : new Unit(Kind.VARIABLE, columnName, new PartialKey(operands), ancestor);
  }

  boolean isPartialKey() {
    return identity instanceof PartialKey;
  }

  private Set<Object> getOperandIdentities() {
    return identity instanceof PartialKey key ? key.operandIdentities : Set.of(identity);
  }

  /** The identity of a FULL JOIN's unit is the set of those of its two sides. */
  private static boolean includesAllSides(Set<Object> operands, Object identity) {
    return operands.contains(identity)
        || (identity instanceof Set<?> sides
            && sides.stream().allMatch(side -> includesAllSides(operands, side)));
  }

  boolean isSame(@Nullable Unit other) {
    return other != null && kind == other.kind && identity.equals(other.identity);
  }

  /** Returns this unit and its ancestors, any of which tells the unit of an amount. */
  Stream<Unit> streamAncestors() {
    return Stream.iterate(this, Objects::nonNull, unit -> unit.parent);
  }

  Unit getRoot() {
    return parent == null ? this : parent.getRoot();
  }

  /** Returns the last variable among this unit and its ancestors, or else this unit. */
  Unit getRootVariable() {
    return parent != null && parent.kind == Kind.VARIABLE ? parent.getRootVariable() : this;
  }

  /** Returns the nearest unit that amounts of both have, or null if they may differ. */
  @Nullable Unit findCommonAncestor(Unit other) {
    return streamAncestors()
        .filter(unit -> other.streamAncestors().anyMatch(unit::isSame))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether amounts of this unit have one unit in all rows of the statement. */
  boolean isUniform() {
    return getRoot().kind == Kind.CONSTANT;
  }
}
