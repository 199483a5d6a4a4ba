package io.snaproll.sql.engine;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.schema.syntax.Operator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column that satisfy all conditions of any one alternative. An operation may
 * admit more values than its exact result, to bound its size. Immutable.
 */
record Restriction(List<List<ColumnCondition>> alternatives) {
  static final Restriction ALL_VALUES = new Restriction(List.of(List.of()));
  static final Restriction NO_VALUES = new Restriction(List.of());
  private static final int MAX_CONDITION_COUNT = 2_048;

  static Restriction of(ColumnCondition condition) {
    return new Restriction(List.of(List.of(condition)));
  }

  static Restriction unite(List<Restriction> operands) {
    return operands.stream().mapToLong(Restriction::countConditions).sum() > MAX_CONDITION_COUNT
        ? ALL_VALUES
        : create(operands.stream().flatMap(operand -> operand.alternatives.stream()));
  }

  Restriction intersect(Restriction other) {
    if (other.equals(ALL_VALUES) || alternatives.isEmpty()) {
      return this;
    }
    if (equals(ALL_VALUES) || other.alternatives.isEmpty()) {
      return other;
    }
    long conditionCount =
        countConditions() * other.alternatives.size()
            + other.countConditions() * alternatives.size();
    if (conditionCount > MAX_CONDITION_COUNT || repeatsArray(other) || other.repeatsArray(this)) {
      return other.alternatives.size() < alternatives.size() ? other : this;
    }
    return create(
        Lists.cartesianProduct(List.of(alternatives, other.alternatives)).stream()
            .map(pair -> pair.stream().flatMap(List::stream).toList()));
  }

  /** Returns a restriction that does not depend on whether an outer join has produced a NULL. */
  Restriction removeNullTests() {
    return create(
        alternatives.stream()
            .map(
                conditions ->
                    conditions.stream()
                        .filter(condition -> condition.operator() != Operator.IS_NULL)
                        .toList()));
  }

  /** Returns an equality with a constant that every admitted value satisfies, or null. */
  @Nullable ColumnCondition findEquality() {
    return alternatives.size() == 1
        ? Iterables.tryFind(alternatives.getFirst(), other -> other.operator() == Operator.IN)
            .orNull()
        : null;
  }

  private static Restriction create(Stream<List<ColumnCondition>> alternatives) {
    List<List<ColumnCondition>> distinct = alternatives.distinct().toList();
    return distinct.contains(List.<ColumnCondition>of()) ? ALL_VALUES : new Restriction(distinct);
  }

  private long countConditions() {
    return alternatives.stream().mapToLong(List::size).sum();
  }

  /** Returns whether an intersection would have several copies of an array, which may be large. */
  private boolean repeatsArray(Restriction other) {
    return other.alternatives.size() > 1
        && alternatives.stream()
            .flatMap(List::stream)
            .anyMatch(condition -> condition.operator() == Operator.EQUALS_ANY);
  }
}
