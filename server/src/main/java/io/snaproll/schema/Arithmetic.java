package io.snaproll.schema;

import java.util.List;
import java.util.function.LongBinaryOperator;

/** Exact numeric operators. A result outside its SQL type, or outside 64 bits, is an overflow. */
final class Arithmetic {
  private Arithmetic() {}

  static TypedExpression add(TypedExpression left, TypedExpression right, SqlFragment source) {
    return applyAligned(Math::addExact, "+", left, right, source);
  }

  static TypedExpression subtract(TypedExpression left, TypedExpression right, SqlFragment source) {
    return applyAligned(Math::subtractExact, "-", left, right, source);
  }

  static TypedExpression multiply(TypedExpression left, TypedExpression right, SqlFragment source) {
    ColumnType type = TypeRules.findProductType(left, right);
    Formula formula = new Formula.Infix(type, "*", List.of(left.formula(), right.formula()));
    return apply(Math::multiplyExact, formula, left, right, source);
  }

  static TypedExpression negate(TypedExpression operand, SqlFragment source) {
    Formula zero = new Formula.Constant(operand.type(), 0L);
    Formula formula = new Formula.Infix(operand.type(), "-", List.of(zero, operand.formula()));
    return operand.literal() instanceof Long value
        ? TypedExpression.ofConstant(operand.type(), -value)
        : multiplyByConstant(operand, -1, formula, source);
  }

  /** Converts a number to a type whose scale is not smaller, so nothing is rounded. */
  static TypedExpression cast(TypedExpression operand, ColumnType type, SqlFragment source) {
    long factor = Math.powExact(10L, type.scale() - operand.type().scale());
    return multiplyByConstant(operand, factor, new Formula.Cast(type, operand.formula()), source);
  }

  /** Like {@link #cast} for a common type, which some operands already have. */
  static TypedExpression coerce(TypedExpression operand, ColumnType type, SqlFragment source) {
    return operand.isNullLiteral() || operand.type().equals(type)
        ? operand
        : cast(operand, type, source);
  }

  private static TypedExpression multiplyByConstant(
      TypedExpression operand, long factor, Formula formula, SqlFragment source) {
    TypedExpression constant = TypedExpression.ofConstant(ColumnType.BIGINT, factor);
    return apply(Math::multiplyExact, formula, operand, constant, source);
  }

  private static TypedExpression applyAligned(
      LongBinaryOperator operator,
      String symbol,
      TypedExpression left,
      TypedExpression right,
      SqlFragment source) {
    ColumnType type = TypeRules.findSumType(left, right);
    Formula formula = new Formula.Infix(type, symbol, List.of(left.formula(), right.formula()));
    return apply(
        operator, formula, coerce(left, type, source), coerce(right, type, source), source);
  }

  /** Evaluates both operands even if one is NULL, as a vectorized engine does. */
  static TypedExpression apply(
      LongBinaryOperator operator,
      Formula formula,
      TypedExpression left,
      TypedExpression right,
      SqlFragment source) {
    Evaluator leftEvaluator = left.evaluator();
    Evaluator rightEvaluator = right.evaluator();
    ColumnType type = formula.type();
    long minValue = type.minValue();
    long maxValue = type.maxValue();
    return new TypedExpression(
        formula,
        left.nullable() || right.nullable(),
        (rows, rowIndex, result) -> {
          boolean leftPresent = leftEvaluator.evaluate(rows, rowIndex, result);
          long leftValue = result.number;
          if (!rightEvaluator.evaluate(rows, rowIndex, result) || !leftPresent) {
            return false;
          }
          try {
            result.number = operator.applyAsLong(leftValue, result.number);
          } catch (ArithmeticException _) {
            throw source.createOverflowError(type, rows, rowIndex);
          }
          if (result.number < minValue || result.number > maxValue) {
            throw source.createOverflowError(type, rows, rowIndex);
          }
          return true;
        });
  }
}
