package io.snaproll.sql.engine;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Set;

/**
 * Finds the operands that a condition makes equal as units. Spellings that differ only in case or
 * padding count as one unit. Immutable.
 *
 * @param subject the operand of the simple CASE that has the condition, which may be absent
 */
record EqualOperands(EngineCatalog catalog, QueryTree subject) {
  private static final Set<String> SPELLING_FUNCTIONS =
      Set.of("lower", "upper", "btrim", "ltrim", "rtrim");
  private static final Set<String> LENGTH_CASTS = Set.of("varchar", "bpchar");
  private static final CharMatcher PATTERN_CHARACTERS = CharMatcher.anyOf("%_\\");

  /** {@code isNullSafe} is true for IS NOT DISTINCT FROM, which also holds for two NULLs. */
  record Pair(QueryTree left, QueryTree right, boolean isNullSafe) {}

  /** Returns the pairs of expressions that are equal if {@code condition} has {@code value}. */
  List<Pair> listPairs(QueryTree condition, boolean value) {
    List<QueryTree> operands = condition.getList("args");
    boolean isNegation = condition.get("boolop").is("not");
    if (isNegation || condition.get("boolop").is(value ? "and" : "or")) {
      return operands.stream()
          .flatMap(operand -> listPairs(operand, value != isNegation).stream())
          .toList();
    }
    // This is IS TRUE.
    if (value && condition.getInt("booltesttype") == 0) {
      return listPairs(condition.get("arg"), true);
    }
    if (!isEquality(condition, value)) {
      return List.of();
    }
    QueryTree left = operands.getFirst();
    QueryTree right = operands.getLast();
    return List.of(
        new Pair(
            unwrapOperand(left, right), unwrapOperand(right, left), condition.is("DISTINCTEXPR")));
  }

  /** Returns whether {@code call} changes only the case or the padding of its argument. */
  static boolean changesSpelling(QueryTree call, EngineCatalog catalog) {
    String name = catalog.findImmutableFunctionName(call);
    return name != null && SPELLING_FUNCTIONS.contains(name) && call.getList("args").size() == 1;
  }

  private boolean isEquality(QueryTree condition, boolean value) {
    if (!condition.is("OPEXPR")) {
      return condition.is("DISTINCTEXPR") && !value;
    }
    String operator = catalog.getOperatorName(condition);
    // These are LIKE and ILIKE.
    if ((value ? Set.of("~~", "~~*") : Set.of("!~~", "!~~*")).contains(operator)) {
      String pattern = condition.getList("args").getLast().findLiteralText();
      return pattern != null && PATTERN_CHARACTERS.matchesNoneOf(pattern);
    }
    return operator.equals(value ? "=" : "<>");
  }

  private QueryTree unwrapOperand(QueryTree operand, QueryTree other) {
    QueryTree node = ColumnCondition.removeExactCast(operand);
    if (node.is("CASETESTEXPR")) {
      return unwrapOperand(subject, other);
    }
    String name = catalog.findImmutableFunctionName(node);
    List<QueryTree> arguments = node.getList("args");
    boolean keepsUnit =
        name != null
            && !node.findFreeColumns().isEmpty()
            && (arguments.size() == 1
                ? changesSpelling(node, catalog)
                : LENGTH_CASTS.contains(name) && isShorter(other, arguments.get(1)));
    return keepsUnit ? unwrapOperand(arguments.getFirst(), other) : node;
  }

  /** A literal that fills the length of a cast also equals the longer units that it truncates. */
  private static boolean isShorter(QueryTree literal, QueryTree typeModifier) {
    String text = ColumnCondition.removeExactCast(literal).findLiteralText();
    if (text == null || !typeModifier.has("constvalue")) {
      return false;
    }
    // The modifier is little-endian, and includes the header of a value.
    List<Integer> bytes = typeModifier.listLiteralBytes();
    return text.length() + Integer.BYTES < ((bytes.get(0) & 0xff) | ((bytes.get(1) & 0xff) << 8));
  }
}
