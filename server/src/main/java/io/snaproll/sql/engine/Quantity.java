package io.snaproll.sql.engine;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link UnitChecker} knows about an expression. Immutable.
 *
 * @param amounts the units of the amounts of which it is a product or a quotient
 * @param mentions the units whose value it depends on
 * @param value the unit that it is equal to, if it is a unit column or a constant
 * @param key the unit that it tells as a grouping key: {@code value}, or that of the first operand
 *     of a COALESCE, which it need not equal where that operand is NULL
 */
record Quantity(Set<Unit> amounts, Set<Unit> mentions, @Nullable Unit value, @Nullable Unit key) {
  static final Quantity NONE = new Quantity(Set.of(), Set.of(), null);

  private Quantity(Set<Unit> amounts, Set<Unit> mentions, @Nullable Unit value) {
    this(amounts, mentions, value, value);
  }

  static Quantity ofUnit(Unit unit) {
    return new Quantity(Set.of(), Set.of(unit), unit);
  }

  static Quantity ofAmount(Unit unit) {
    return new Quantity(Set.of(unit), Set.of(), null);
  }

  /** Returns the quantity of a product. */
  static Quantity combine(List<Quantity> operands) {
    return new Quantity(
        operands.stream().flatMap(operand -> operand.amounts.stream()).collect(toSet()),
        operands.stream().flatMap(operand -> operand.mentions.stream()).collect(toSet()),
        null);
  }

  /** Returns the quantity of a value that is any one of the operands, or holds them all. */
  static Quantity unite(List<Quantity> operands) {
    Quantity all = combine(operands);
    Set<Unit> common = Set.of();
    for (Quantity operand : operands) {
      common = findCommonUnits(common, operand.amounts);
      if (common == null) {
        return all.withAmounts(Set.of(Unit.createMixed(all.getColumnName())));
      }
    }
    return all.withAmounts(common);
  }

  /** Returns the units of a sum, or null if those of its terms may differ. */
  static @Nullable Set<Unit> findCommonUnits(Set<Unit> left, Set<Unit> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    Set<Unit> leftUnits = Sets.difference(left, Set.of(Unit.CONVERTED));
    Set<Unit> rightUnits = Sets.difference(right, Set.of(Unit.CONVERTED));
    if (leftUnits.isEmpty() || rightUnits.isEmpty()) {
      // A conversion's target is unknown, so it may be any one unit.
      Set<Unit> units = leftUnits.isEmpty() ? right : left;
      return units.stream().allMatch(Unit::isUniform) ? units : null;
    }
    Set<Unit> common = new HashSet<>();
    for (Unit unit : Sets.union(leftUnits, rightUnits)) {
      Unit ancestor = findAncestor(unit, leftUnits);
      ancestor = ancestor == null ? null : findAncestor(ancestor, rightUnits);
      if (ancestor == null) {
        return left.size() == 1 && right.size() == 1
            ? findConvertedUnits(left.iterator().next(), right.iterator().next())
            : null;
      }
      common.add(ancestor);
    }
    return common;
  }

  /**
   * Amounts of two known units that have different factors, as in usd + 1.08 * eur, are converted.
   */
  private static @Nullable Set<Unit> findConvertedUnits(Unit left, Unit right) {
    List<Object> leftFactors = left.listFactors();
    List<Object> rightFactors = right.listFactors();
    if (!left.isUniform() || !right.isUniform() || leftFactors.equals(rightFactors)) {
      return null;
    }
    return Set.of(leftFactors.isEmpty() ? left : rightFactors.isEmpty() ? right : Unit.CONVERTED);
  }

  private static @Nullable Unit findAncestor(Unit unit, Set<Unit> others) {
    for (Unit other : others) {
      Unit ancestor = unit.findCommonAncestor(other);
      if (ancestor != null) {
        return ancestor;
      }
    }
    return null;
  }

  /** Returns the name of a unit column of the amounts, for a message. */
  String getColumnName() {
    return amounts.stream()
        .map(Unit::columnName)
        .filter(name -> !name.isEmpty())
        .min(String::compareTo)
        .orElse("the unit");
  }

  Quantity mapUnits(UnaryOperator<Unit> mapper) {
    return new Quantity(
        amounts.stream().map(mapper).collect(toSet()),
        mentions.stream().map(mapper).collect(toSet()),
        value == null ? null : mapper.apply(value),
        key == null ? null : mapper.apply(key));
  }

  Quantity mapAmounts(UnaryOperator<Unit> mapper) {
    return withAmounts(amounts.stream().map(mapper).collect(toSet()));
  }

  Quantity withAmounts(Set<Unit> units) {
    return new Quantity(units, mentions, null);
  }

  Quantity withValue(@Nullable Unit unit) {
    return new Quantity(amounts, mentions, unit);
  }

  Quantity withKey(@Nullable Unit unit) {
    return new Quantity(amounts, mentions, value, unit);
  }

  Quantity withMentions(Set<Unit> units) {
    return new Quantity(amounts, Set.copyOf(Sets.union(mentions, units)), value, key);
  }

  Quantity removeAmounts() {
    return withAmounts(Set.of());
  }

  Quantity removeMentions() {
    return new Quantity(amounts, Set.of(), null);
  }

  /** Takes each amount whose unit the expression depends on to be converted. */
  Quantity convertAmounts() {
    return mapAmounts(unit -> findAncestor(unit, mentions) == null ? unit : Unit.CONVERTED);
  }
}
