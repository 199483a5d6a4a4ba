package io.snaproll.sql.engine;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link UnitChecker} knows about an expression. Immutable.
 *
 * @param amount is null if the expression has no unit
 * @param isProportional whether it is proved that multiplying its unit's amounts by a positive
 *     number multiplies it by the same. Where it holds no amount, it is then 0 or NULL.
 * @param value the unit that it is equal to, if it is a unit column or a constant
 * @param key the unit that it tells as a grouping key: {@code value}, or that of the first operand
 *     of a COALESCE, which it need not equal where that operand is NULL
 * @param labeledUnit a unit that differs between two rows only if this text does
 * @param testedUnit the unit that it compares with a constant, if it is such a condition
 */
record Quantity(
    Origin origin,
    @Nullable Amount amount,
    boolean isProportional,
    @Nullable Unit value,
    @Nullable Unit key,
    @Nullable Unit labeledUnit,
    @Nullable Unit testedUnit) {
  /** The inputs of an expression. It has the last origin that any of its operands has. */
  enum Origin {
    /** Only literals and parameters of the expression itself. */
    LITERAL,
    /** Also counts of rows. */
    COUNT,
    /** Any other column or subquery. */
    DATA
  }

  static final Quantity LITERAL = of(Origin.LITERAL, null);
  static final Quantity COUNT = of(Origin.COUNT, null);
  static final Quantity DATA = of(Origin.DATA, null);

  private static Quantity of(Origin origin, @Nullable Amount amount) {
    return new Quantity(origin, amount, false, null, null, null, null);
  }

  static Quantity ofAmount(@Nullable Amount amount) {
    return of(Origin.DATA, amount);
  }

  /** Returns the quantity of a value that depends on the operands in any way. */
  static Quantity unite(List<Quantity> operands) {
    return of(
        operands.stream()
            .map(Quantity::origin)
            .max(Comparator.naturalOrder())
            .orElse(Origin.LITERAL),
        Amount.unite(listAmounts(operands)));
  }

  /** Returns the quantity of a value that is any one of the operands, or their sum. */
  static Quantity choose(List<Quantity> operands) {
    return unite(operands)
        .withProportionality(operands.stream().allMatch(Quantity::isProportional));
  }

  static List<Amount> listAmounts(List<Quantity> quantities) {
    return quantities.stream().map(Quantity::amount).filter(Objects::nonNull).toList();
  }

  /** Returns whether a product with this may have another unit than its other operand. */
  boolean isUndeclaredFactor() {
    return amount == null && origin == Origin.DATA;
  }

  /** Returns whether it holds amounts for which no common unit is proved. */
  boolean mayMixUnits() {
    return amount != null && amount.units().isEmpty();
  }

  /** A join or a filter can choose among the literals of a relation, as among rates. */
  Quantity readAsColumn() {
    return origin == Origin.LITERAL
        ? new Quantity(Origin.DATA, amount, isProportional, value, key, labeledUnit, testedUnit)
        : this;
  }

  Quantity mapUnits(UnaryOperator<Unit> mapper) {
    return new Quantity(
        origin,
        amount == null ? null : amount.mapUnits(mapper),
        isProportional,
        value == null ? null : mapper.apply(value),
        key == null ? null : mapper.apply(key),
        labeledUnit == null ? null : mapper.apply(labeledUnit),
        testedUnit == null ? null : mapper.apply(testedUnit));
  }

  Quantity mapAmount(UnaryOperator<Amount> mapper) {
    return of(origin, amount == null ? null : mapper.apply(amount))
        .withProportionality(isProportional);
  }

  Quantity removeAmount() {
    return of(origin, null);
  }

  Quantity withProportionality(boolean isProved) {
    return new Quantity(origin, amount, isProved, value, key, labeledUnit, testedUnit);
  }

  Quantity withValue(@Nullable Unit unit) {
    return new Quantity(origin, amount, isProportional, unit, unit, null, null);
  }

  Quantity withKey(@Nullable Unit unit) {
    return new Quantity(origin, amount, isProportional, value, unit, labeledUnit, testedUnit);
  }

  Quantity withLabeledUnit(@Nullable Unit unit) {
    return new Quantity(origin, amount, isProportional, value, key, unit, testedUnit);
  }

  Quantity withTestedUnit(@Nullable Unit unit) {
    return new Quantity(origin, amount, isProportional, value, key, labeledUnit, unit);
  }
}
