package io.snaproll.sql.engine;

import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The unit of the result of a function, an operator or an aggregate. Immutable.
 *
 * <p>An operation that no list here names may add its operands, multiply them, and depend on them
 * in any way. So it is refused unless its amounts have one unit, and its result is neither {@link
 * Quantity#isProportional proportional} nor can it be added to an amount. Each list lifts one of
 * these restrictions. An omission can therefore cause a refusal, but no wrong result.
 */
final class UnitOperations {
  static final Set<Integer> FLOAT_OIDS = Set.of(700, 701);
  private static final int IMPLICIT_CAST_FORMAT = 2;

  /** The integers, floats and numeric, whose text is one number. */
  private static final Set<Integer> NUMBER_OIDS =
      Set.of(20, 21, 23, 700, 701, QueryTree.NUMERIC_OID);

  /** Boolean, json, xml and jsonb. With such a result or text, only a path does arithmetic. */
  private static final Set<Integer> NON_ARITHMETIC_OIDS = Set.of(16, 114, 142, 3_802);

  /** These copy or count the elements of a collection, so the elements can have several units. */
  private static final Set<String> COLLECTION_NAMES =
      Set.of(
          "||",
          "array_agg",
          "array_append",
          "array_cat",
          "array_remove",
          "unnest",
          "json_each",
          "json_each_text",
          "jsonb_each",
          "jsonb_each_text",
          "cardinality",
          "array_length",
          "json_array_length",
          "jsonb_array_length");

  /** These nodes copy their operands into or out of a container, or only group other nodes. */
  private static final Set<String> COPYING_TAGS =
      Set.of(
          "(",
          "ARRAYEXPR",
          "ROWEXPR",
          "SUBSCRIPTINGREF",
          "FIELDSELECT",
          "COLLATEEXPR",
          "NAMEDARGEXPR",
          "JSONCONSTRUCTOREXPR",
          "JSONVALUEEXPR",
          "XMLEXPR");

  /** These commute with a multiplication of all operands by one positive number. */
  private static final Set<String> PROPORTIONAL_NAMES = Set.of("+", "-", "@", "abs", "trim_scale");

  /** These round an amount, or step through amounts. No operand is a factor. */
  private static final Set<String> ROUNDING_NAMES =
      Set.of("round", "trunc", "ceil", "ceiling", "floor", "%", "mod", "generate_series");

  /** These return one of their inputs, or commute with their multiplication. */
  private static final Set<String> PROPORTIONAL_AGGREGATE_NAMES =
      Set.of(
          "sum",
          "avg",
          "min",
          "max",
          "stddev",
          "stddev_pop",
          "stddev_samp",
          "percentile_cont",
          "percentile_disc",
          "mode",
          "any_value",
          "first_value",
          "last_value",
          "nth_value",
          "lag",
          "lead");

  /** The second argument of lag, lead and nth_value chooses a row. */
  private static final int OFFSET_INDEX = 1;

  private final boolean namesFloatType;

  /** {@code namesFloatType} is whether the statement has such a cast or parameter. */
  UnitOperations(boolean namesFloatType) {
    this.namesFloatType = namesFloatType;
  }

  /** Returns whether {@code node} can show or test amounts of several units, but not add them. */
  static boolean hasNonArithmeticType(QueryTree node) {
    return node.isText() || NON_ARITHMETIC_OIDS.contains(node.getTypeOid());
  }

  /** Evaluates a function or an operator whose result may be arithmetic. */
  Quantity evaluateCall(QueryTree call, String name, List<Quantity> operands) {
    Quantity result =
        switch (name) {
          case "scale_amount" -> scaleAmount(operands);
          case "*" -> multiply(operands);
          case "/" -> divide(operands);
          case "div" -> divide(operands).withProportionality(false);
          // A sign is the same at any scale.
          case "sign" ->
              operands.getFirst().amount() == null ? Quantity.unite(operands) : Quantity.COUNT;
          default -> evaluateFunction(call, name, operands);
        };
    // Any other type rounds: an amount that is cast to an integer can be 1 at any scale.
    return call.getTypeOid() == QueryTree.NUMERIC_OID || FLOAT_OIDS.contains(call.getTypeOid())
        ? result
        : result.withProportionality(false);
  }

  /** The factor may be a quotient that has kept the amount's unit. */
  private static Quantity scaleAmount(List<Quantity> operands) {
    Quantity united = Quantity.unite(operands);
    if (operands.getFirst().amount() == null || united.mayMixUnits()) {
      return operands.getLast().amount() == null ? united : multiply(operands);
    }
    return united.withProportionality(
        operands.getFirst().isProportional() && operands.getLast().amount() == null);
  }

  private static Quantity divide(List<Quantity> operands) {
    if (operands.getLast().amount() == null) {
      return multiply(operands);
    }
    Quantity united = Quantity.choose(operands);
    if (operands.getFirst().amount() == null || united.mayMixUnits()) {
      return multiply(operands).withProportionality(false);
    }
    // The unit cancels only if it scales both operands: g / GREATEST(f, 1) is g where f is 0.
    return united.isProportional() ? Quantity.DATA : united;
  }

  private static Quantity multiply(List<Quantity> operands) {
    List<Quantity> factors = operands.stream().filter(other -> other.amount() != null).toList();
    if (factors.isEmpty()) {
      return Quantity.unite(operands);
    }
    boolean isProportional = factors.stream().allMatch(Quantity::isProportional);
    Amount product =
        Quantity.listAmounts(factors).stream()
            .reduce((left, right) -> left.multiplyBy(right, isProportional))
            .orElseThrow();
    return applyFactors(Quantity.ofAmount(product), operands)
        .withProportionality(isProportional && factors.size() == 1);
  }

  private static Quantity applyFactors(Quantity result, List<Quantity> operands) {
    return operands.stream().anyMatch(Quantity::isUndeclaredFactor)
        ? result.mapAmount(Amount::addUndeclaredFactor)
        : result;
  }

  private Quantity evaluateFunction(QueryTree call, String name, List<Quantity> operands) {
    Quantity result = Quantity.unite(operands);
    if (COLLECTION_NAMES.contains(name)) {
      return result;
    }
    boolean isCast = !call.removeCasts().equals(call);
    boolean keepsUnit =
        isCast || PROPORTIONAL_NAMES.contains(name) || ROUNDING_NAMES.contains(name);
    // A cast with a second operand has a scale, to which it rounds.
    if (PROPORTIONAL_NAMES.contains(name) || (isCast && operands.size() == 1)) {
      result = Quantity.choose(operands);
    }
    // One operand can hold several amounts, as a box does, whose width is their difference.
    if (result.mayMixUnits() && (!keepsUnit || Quantity.listAmounts(operands).size() > 1)) {
      throw createMixedUnitsError(result, "add", "join on");
    }
    if (result.amount() != null
        && !namesFloatType
        && call.getInt("funcformat") == IMPLICIT_CAST_FORMAT
        && FLOAT_OIDS.contains(call.getInt("funcresulttype"))) {
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "the query would convert an amount to floating point; cast it to float8 to accept that");
    }
    return keepsUnit ? result : result.mapAmount(Amount::addUndeclaredFactor);
  }

  /** Evaluates a JSON or XML path, which can add and multiply the elements of a document. */
  static Quantity evaluatePath(Quantity operands) {
    if (operands.mayMixUnits()) {
      throw createMixedUnitsError(operands, "add", "group by");
    }
    return operands.mapAmount(Amount::addUndeclaredFactor);
  }

  /** Evaluates a node without a rule of its own. The text of an interval, for one, is a sum. */
  static Quantity evaluateOtherNode(QueryTree node, Quantity operands) {
    QueryTree cast = node.is("ARRAYCOERCEEXPR") ? node.get("elemexpr") : node;
    boolean isCast = node.is("ARRAYCOERCEEXPR") || node.is("COERCEVIAIO");
    if (operands.mayMixUnits()
        && !COPYING_TAGS.contains(node.tag())
        && !hasNonArithmeticType(cast)
        && !(isCast && NUMBER_OIDS.contains(cast.getTypeOid()))) {
      throw createMixedUnitsError(operands, "add", "group by");
    }
    return operands;
  }

  /** Returns what an aggregate or a window computes from the {@code arguments} of one row. */
  static Quantity combineArguments(QueryTree call, String name, List<Quantity> arguments) {
    Quantity result = Quantity.unite(arguments);
    if (hasNonArithmeticType(call) || COLLECTION_NAMES.contains(name)) {
      return result;
    }
    if (!PROPORTIONAL_AGGREGATE_NAMES.contains(name)) {
      return applyFactors(result, arguments);
    }
    return result.withProportionality(
        IntStream.range(0, arguments.size())
            .allMatch(
                i ->
                    i == OFFSET_INDEX
                        ? arguments.get(i).amount() == null
                        : arguments.get(i).isProportional()));
  }

  /** {@code result} has only the units that all input rows of {@code call} share. */
  static void checkAggregate(QueryTree call, String name, Quantity result) {
    if (result.mayMixUnits() && !hasNonArithmeticType(call) && !COLLECTION_NAMES.contains(name)) {
      throw createMixedUnitsError(
          result, "aggregate", call.is("WINDOWFUNC") ? "partition by" : "group by");
    }
  }

  private static SqlException createMixedUnitsError(
      Quantity quantity, String operation, String clause) {
    Amount amount = Objects.requireNonNull(quantity.amount());
    String remedy =
        amount.hasUndeclaredFactor()
            ? "write a product as convert_unit(amount, rate, 'USD') if its factor is a rate, and"
                + " otherwise as scale_amount(amount, factor); select rows by FILTER (WHERE ...)"
            : "%1$s %2$s, select one %2$s by = in WHERE or FILTER, or use convert_unit(amount, rate, 'USD')"
                .formatted(clause, amount.columnName().isEmpty() ? "unit" : amount.columnName());
    if (!amount.hasUndeclaredFactor() && !quantity.isProportional()) {
      remedy += "; write a ratio as a / NULLIF(b, 0), with any default or rounding outside it";
    }
    return SqlState.GROUPING_ERROR.createError(
        "the query may %s values of different units; %s".formatted(operation, remedy));
  }
}
