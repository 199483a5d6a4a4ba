package io.snaproll.sql.engine;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link UnitChecker} has proved about the unit of a value. Immutable.
 *
 * @param units each equals the value's unit wherever the value holds an amount. The set is empty if
 *     nothing is proved, as for an array of several units.
 * @param hasUndeclaredFactor whether a factor may have changed the unit since it was {@code units}
 * @param columnName a unit column for messages, or the empty string
 */
record Amount(Set<Unit> units, boolean hasUndeclaredFactor, String columnName) {
  static Amount of(Unit unit) {
    return new Amount(Set.of(unit), false, unit.columnName());
  }

  /** Returns the amount of a value that is any one of {@code amounts}, or null if there is none. */
  static @Nullable Amount unite(List<Amount> amounts) {
    return amounts.stream().reduce(Amount::uniteWith).orElse(null);
  }

  Amount uniteWith(Amount other) {
    boolean hasFactor = hasUndeclaredFactor || other.hasUndeclaredFactor;
    return new Amount(
        hasFactor ? Set.of() : findCommonUnits(other),
        hasFactor,
        columnName.isEmpty() ? other.columnName : columnName);
  }

  /**
   * The unit of a product varies with those of both operands. Unless both are proportional, either
   * may be 1 in some rows, where the product has the other's unit.
   */
  Amount multiplyBy(Amount other, boolean areProportional) {
    Amount varying =
        areProportional && other.isUniform()
            ? this
            : areProportional && isUniform() ? other : withUnits(findCommonUnits(other));
    return varying.addUndeclaredFactor();
  }

  Amount addUndeclaredFactor() {
    return new Amount(units, true, columnName);
  }

  /** Omits the parents of the added units, which may hold only under the caller's condition. */
  Amount addUnitsOf(Amount restricted) {
    Stream<Unit> added =
        restricted.units.stream()
            .flatMap(Unit::streamAncestors)
            .filter(unit -> !hasUnit(unit))
            .map(unit -> unit.withParent(null));
    return withUnits(Stream.concat(units.stream(), added).collect(toSet()));
  }

  Amount withUnits(Set<Unit> otherUnits) {
    return new Amount(otherUnits, hasUndeclaredFactor, columnName);
  }

  Amount mapUnits(UnaryOperator<Unit> mapper) {
    return withUnits(units.stream().map(mapper).collect(toSet()));
  }

  Amount retainUnits(Predicate<Unit> condition) {
    return withUnits(units.stream().filter(condition).collect(toSet()));
  }

  /** Returns whether {@code unit} is proved to equal the unit of this amount. */
  boolean hasUnit(@Nullable Unit unit) {
    return units.stream().flatMap(Unit::streamAncestors).anyMatch(other -> other.isSame(unit));
  }

  boolean isUniform() {
    return units.stream().anyMatch(Unit::isUniform);
  }

  private Set<Unit> findCommonUnits(Amount other) {
    return units.stream()
        .flatMap(unit -> other.units.stream().map(unit::findCommonAncestor))
        .filter(Objects::nonNull)
        .collect(toSet());
  }
}
