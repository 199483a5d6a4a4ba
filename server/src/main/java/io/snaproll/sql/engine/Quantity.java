package io.snaproll.sql.engine;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link UnitChecker} knows about an expression. Immutable.
 *
 * @param amounts the units of the amounts from which it is computed
 * @param mentions the units whose value it depends on
 * @param value the unit that it is equal to, if it is a unit column or a constant
 */
record Quantity(Set<Unit> amounts, Set<Unit> mentions, @Nullable Unit value) {
  static final Quantity NONE = new Quantity(Set.of(), Set.of(), null);

  /** The unit column of one reference to a view, or with an empty {@code columnName}, one value. */
  record Unit(String columnName, Object identity) {
    /** The unit of an amount that an expression has converted. */
    static final Unit CONVERTED = new Unit("", "converted");

    static Unit createVariable(String columnName) {
      return new Unit(columnName, new Object());
    }

    boolean isConstant() {
      return columnName.isEmpty();
    }
  }

  static Quantity ofUnit(Unit unit) {
    return new Quantity(Set.of(), unit.isConstant() ? Set.of() : Set.of(unit), unit);
  }

  static Quantity ofAmount(Unit unit) {
    return new Quantity(Set.of(unit), Set.of(), null);
  }

  static Quantity combine(List<Quantity> operands) {
    return new Quantity(
        operands.stream().flatMap(operand -> operand.amounts.stream()).collect(toSet()),
        operands.stream().flatMap(operand -> operand.mentions.stream()).collect(toSet()),
        null);
  }

  Quantity mapUnits(UnaryOperator<Unit> mapper) {
    return new Quantity(
        amounts.stream().map(mapper).collect(toSet()),
        mentions.stream().map(mapper).collect(toSet()),
        value == null ? null : mapper.apply(value));
  }

  Quantity removeAmounts() {
    return new Quantity(Set.of(), mentions, null);
  }
}
