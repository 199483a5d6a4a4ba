package io.snaproll.sql.engine;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The values that a unit can have in the rows that a condition selects. Immutable.
 *
 * @param isFinite whether {@code texts} are the admitted values, instead of the excluded ones
 */
record UnitValues(boolean isFinite, Set<String> texts, boolean admitsNull) {
  UnitValues intersect(UnitValues other) {
    if (!isFinite && other.isFinite) {
      return other.intersect(this);
    }
    Sets.SetView<String> result =
        !isFinite
            ? Sets.union(texts, other.texts)
            : other.isFinite
                ? Sets.intersection(texts, other.texts)
                : Sets.difference(texts, other.texts);
    return new UnitValues(isFinite, result.immutableCopy(), admitsNull && other.admitsNull);
  }

  private UnitValues complement() {
    return new UnitValues(!isFinite, texts, !admitsNull);
  }

  private UnitValues unite(UnitValues other) {
    return complement().intersect(other.complement()).complement();
  }

  /**
   * Derives the values of units from comparisons with literals.
   *
   * @param unitFinder returns the unit that an operand equals, or null
   */
  record Deriver(EngineCatalog catalog, Function<QueryTree, @Nullable Unit> unitFinder) {
    /**
     * Returns the values in the rows in which {@code condition} is {@code expected}, or else NULL
     * if {@code orNull}. An absent unit can have any value.
     */
    Map<Unit, UnitValues> deriveValues(QueryTree condition, boolean expected, boolean orNull) {
      List<QueryTree> operands = condition.getList("args");
      if (condition.get("boolop").is("not")) {
        return deriveValues(operands.getFirst(), !expected, orNull);
      }
      if (condition.is("BOOLEXPR")) {
        boolean holdsForAll = condition.get("boolop").is("and") == expected;
        Map<Unit, UnitValues> result =
            new HashMap<>(deriveValues(operands.getFirst(), expected, orNull));
        for (QueryTree operand : operands.subList(1, operands.size())) {
          Map<Unit, UnitValues> next = deriveValues(operand, expected, orNull);
          if (holdsForAll) {
            next.forEach((unit, values) -> result.merge(unit, values, UnitValues::intersect));
          } else {
            result.keySet().retainAll(next.keySet());
            next.forEach(
                (unit, values) -> result.computeIfPresent(unit, (_, known) -> known.unite(values)));
          }
        }
        return result;
      }
      if (condition.is("NULLTEST")) {
        boolean isNull = (condition.getInt("nulltesttype") == 0) == expected;
        return assignValues(condition.get("arg"), new UnitValues(isNull, Set.of(), isNull));
      }
      return deriveFromComparison(condition, expected, orNull);
    }

    private Map<Unit, UnitValues> deriveFromComparison(
        QueryTree comparison, boolean expected, boolean orNull) {
      String operator = catalog.getOperatorName(comparison);
      boolean isEquality = operator.equals("=");
      boolean isList = comparison.is("SCALARARRAYOPEXPR");
      if (!(isEquality || operator.equals("<>"))
          || !(isList
              ? comparison.get("useOr").is("true") == isEquality
              : comparison.is("OPEXPR"))) {
        return Map.of();
      }
      List<QueryTree> operands = comparison.getList("args");
      if (!isList && operands.getFirst().is("CONST")) {
        operands = operands.reversed();
      }
      Set<String> texts = findTexts(operands.getLast());
      return texts == null
          ? Map.of()
          : assignValues(
              operands.getFirst(), new UnitValues(isEquality == expected, texts, orNull));
    }

    private Map<Unit, UnitValues> assignValues(QueryTree operand, UnitValues values) {
      Unit unit = unitFinder.apply(operand);
      return unit == null ? Map.of() : Map.of(unit, values);
    }

    /** Returns null unless {@code operand} is a literal or an array of them, without padding. */
    private static @Nullable Set<String> findTexts(QueryTree operand) {
      QueryTree node = operand.is("ARRAYCOERCEEXPR") ? operand.get("arg") : operand;
      if (operand.is("ARRAYCOERCEEXPR") && !operand.get("elemexpr").is("RELABELTYPE")) {
        return null;
      }
      Set<String> texts = new HashSet<>();
      for (QueryTree element : node.is("ARRAYEXPR") ? node.getList("elements") : List.of(node)) {
        String text = ColumnCondition.removeExactCast(element).findLiteralText();
        if (text == null || text.endsWith(" ")) {
          return null;
        }
        texts.add(text);
      }
      return texts;
    }
  }
}
