package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import io.snaproll.schema.syntax.Operator;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Comparisons, three-valued logic and conditional expressions. Only CASE skips operands. AND, OR
 * and COALESCE evaluate all of theirs, because DuckDB may reorder or hoist them and would then
 * overflow on a row that short-circuit evaluation had accepted.
 */
final class Logic {
  private Logic() {}

  static TypedExpression compare(TypedExpression left, Operator operator, TypedExpression right) {
    return switch (operator) {
      case EQUAL -> compare(left, "=", right, order -> order == 0);
      case NOT_EQUAL -> compare(left, "<>", right, order -> order != 0);
      case LESS -> compare(left, "<", right, order -> order < 0);
      case AT_MOST -> compare(left, "<=", right, order -> order <= 0);
      case GREATER -> compare(left, ">", right, order -> order > 0);
      case AT_LEAST -> compare(left, ">=", right, order -> order >= 0);
      default -> throw new IllegalArgumentException("operator=" + operator + " is no comparison");
    };
  }

  /** {@code accepts} receives a negative, zero or positive order. */
  private static TypedExpression compare(
      TypedExpression left, String symbol, TypedExpression right, IntPredicate accepts) {
    ColumnType type = TypeRules.findCommonType(List.of(left, right));
    boolean varchar = type.isVarchar();
    long leftFactor = Math.powExact(10L, type.scale() - left.type().scale());
    long rightFactor = Math.powExact(10L, type.scale() - right.type().scale());
    Evaluator leftEvaluator = left.evaluator();
    Evaluator rightEvaluator = right.evaluator();
    return new TypedExpression(
        new Formula.Infix(ColumnType.BOOLEAN, symbol, List.of(left.formula(), right.formula())),
        left.nullable() || right.nullable(),
        (rows, rowIndex, result) -> {
          boolean leftPresent = leftEvaluator.evaluate(rows, rowIndex, result);
          long leftNumber = result.number;
          byte[] leftBytes = result.bytes;
          if (!rightEvaluator.evaluate(rows, rowIndex, result) || !leftPresent) {
            return false;
          }
          int order =
              varchar
                  ? Arrays.compareUnsigned(leftBytes, result.bytes)
                  : compareProducts(leftNumber, leftFactor, result.number, rightFactor);
          return result.set(accepts.test(order));
        });
  }

  /** Compares in 128 bits, so that aligning the scales cannot overflow. */
  private static int compareProducts(long left, long leftFactor, long right, long rightFactor) {
    int order =
        Long.compare(Math.multiplyHigh(left, leftFactor), Math.multiplyHigh(right, rightFactor));
    return order != 0 ? order : Long.compareUnsigned(left * leftFactor, right * rightFactor);
  }

  static TypedExpression and(List<TypedExpression> operands) {
    return connect("AND", operands, 0);
  }

  static TypedExpression or(List<TypedExpression> operands) {
    return connect("OR", operands, 1);
  }

  /** Compiles IN for integer literals, in an eighth of the heap that its comparisons would take. */
  static TypedExpression matchIntegers(TypedExpression value, List<TypedExpression> literals) {
    long[] numbers =
        literals.stream().mapToLong(literal -> (Long) requireNonNull(literal.literal())).toArray();
    List<ColumnType> types = literals.stream().map(TypedExpression::type).toList();
    Formula operand = value.formula();
    List<Formula> comparisons =
        new AbstractList<>() {
          @Override
          public Formula get(int index) {
            Formula constant = new Formula.Constant(types.get(index), numbers[index]);
            return new Formula.Infix(ColumnType.BOOLEAN, "=", List.of(operand, constant));
          }

          @Override
          public int size() {
            return numbers.length;
          }
        };
    long[] sorted = Arrays.stream(numbers).sorted().toArray();
    Evaluator evaluator = value.evaluator();
    return new TypedExpression(
        new Formula.Infix(ColumnType.BOOLEAN, "OR", comparisons),
        value.nullable(),
        (rows, rowIndex, result) ->
            evaluator.evaluate(rows, rowIndex, result)
                && result.set(Arrays.binarySearch(sorted, result.number) >= 0));
  }

  /** One operand equal to {@code dominantValue} decides the result, even if another is NULL. */
  private static TypedExpression connect(
      String symbol, List<TypedExpression> operands, long dominantValue) {
    Evaluator[] evaluators = getEvaluators(operands);
    return new TypedExpression(
        new Formula.Infix(ColumnType.BOOLEAN, symbol, TypedExpression.listFormulas(operands)),
        operands.stream().anyMatch(TypedExpression::nullable),
        (rows, rowIndex, result) -> {
          boolean decided = false;
          boolean allPresent = true;
          for (Evaluator evaluator : evaluators) {
            boolean present = evaluator.evaluate(rows, rowIndex, result);
            decided |= present && result.number == dominantValue;
            allPresent &= present;
          }
          result.number = decided ? dominantValue : 1 - dominantValue;
          return decided || allPresent;
        });
  }

  static TypedExpression not(TypedExpression operand) {
    Evaluator evaluator = operand.evaluator();
    return new TypedExpression(
        new Formula.Test("NOT %s", operand.formula()),
        operand.nullable(),
        (rows, rowIndex, result) ->
            evaluator.evaluate(rows, rowIndex, result) && result.set(result.number == 0));
  }

  static TypedExpression isNotNull(TypedExpression operand) {
    Evaluator evaluator = operand.evaluator();
    return new TypedExpression(
        new Formula.Test("%s IS NOT NULL", operand.formula()),
        false,
        (rows, rowIndex, result) -> result.set(evaluator.evaluate(rows, rowIndex, result)));
  }

  static TypedExpression isTrue(TypedExpression operand) {
    Evaluator evaluator = operand.evaluator();
    return new TypedExpression(
        new Formula.Test("%s IS TRUE", operand.formula()),
        false,
        (rows, rowIndex, result) ->
            result.set(evaluator.evaluate(rows, rowIndex, result) && result.number != 0));
  }

  static TypedExpression coalesce(List<TypedExpression> operands, SqlFragment source) {
    ColumnType type = TypeRules.findCommonType(operands);
    Evaluator[] evaluators = coerceAll(operands.reversed(), type, source);
    return new TypedExpression(
        new Formula.Coalesce(type, TypedExpression.listFormulas(operands)),
        operands.stream().allMatch(TypedExpression::nullable),
        (rows, rowIndex, result) -> {
          boolean present = false;
          long number = 0;
          byte[] bytes = result.bytes;
          for (Evaluator evaluator : evaluators) {
            if (evaluator.evaluate(rows, rowIndex, result)) {
              present = true;
              number = result.number;
              bytes = result.bytes;
            }
          }
          result.number = number;
          result.bytes = bytes;
          return present;
        });
  }

  /** Compiles GREATEST or LEAST of numbers or times. */
  static TypedExpression findExtreme(
      List<TypedExpression> operands, boolean isGreatest, SqlFragment source) {
    ColumnType type = TypeRules.findCommonType(operands);
    if (!type.isNumeric() && !type.isTemporal()) {
      throw new SchemaException(source.sql() + " is not supported for type " + type);
    }
    List<TypedExpression> values =
        operands.stream().map(operand -> Arithmetic.coerce(operand, type, source)).toList();
    Evaluator[] evaluators = getEvaluators(values);
    return new TypedExpression(
        new Formula.Function(
            type,
            isGreatest ? Formula.Function.Kind.GREATEST : Formula.Function.Kind.LEAST,
            TypedExpression.listFormulas(values)),
        operands.stream().allMatch(TypedExpression::nullable),
        (rows, rowIndex, result) -> {
          boolean present = false;
          long extreme = isGreatest ? Long.MIN_VALUE : Long.MAX_VALUE;
          for (Evaluator evaluator : evaluators) {
            if (evaluator.evaluate(rows, rowIndex, result)) {
              present = true;
              extreme =
                  isGreatest ? Math.max(extreme, result.number) : Math.min(extreme, result.number);
            }
          }
          return result.set(extreme) && present;
        });
  }

  /** Compiles CASE: {@code values} has one element for each condition. */
  static TypedExpression choose(
      List<TypedExpression> conditions,
      List<TypedExpression> values,
      TypedExpression elseValue,
      SqlFragment source) {
    List<TypedExpression> branches = new ArrayList<>(values);
    branches.addFirst(elseValue);
    ColumnType type = TypeRules.findCommonType(branches);
    Evaluator[] conditionEvaluators = getEvaluators(conditions);
    Evaluator[] branchEvaluators = coerceAll(branches, type, source);
    return new TypedExpression(
        new Formula.Choice(
            type,
            TypedExpression.listFormulas(conditions),
            TypedExpression.listFormulas(values),
            elseValue.formula()),
        branches.stream().anyMatch(TypedExpression::nullable),
        (rows, rowIndex, result) -> {
          for (int i = 0; i < conditionEvaluators.length; i++) {
            if (conditionEvaluators[i].evaluate(rows, rowIndex, result) && result.number != 0) {
              return branchEvaluators[i + 1].evaluate(rows, rowIndex, result);
            }
          }
          return branchEvaluators[0].evaluate(rows, rowIndex, result);
        });
  }

  private static Evaluator[] coerceAll(
      List<TypedExpression> operands, ColumnType type, SqlFragment source) {
    return getEvaluators(
        operands.stream().map(operand -> Arithmetic.coerce(operand, type, source)).toList());
  }

  private static Evaluator[] getEvaluators(List<TypedExpression> operands) {
    return operands.stream().map(TypedExpression::evaluator).toArray(Evaluator[]::new);
  }
}
