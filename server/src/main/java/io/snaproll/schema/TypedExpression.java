package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression and its SQL type.
 *
 * @param bucketWidth the least distance between two values; 1 unless a timestamp is truncated
 * @param literal the Long or String of an integer or string literal, whose type adapts to its use
 */
record TypedExpression(
    Formula formula,
    boolean nullable,
    long bucketWidth,
    @Nullable Object literal,
    Evaluator evaluator) {
  private static final Evaluator NULL_EVALUATOR = (_, _, _) -> false;

  /** The NULL literal, which takes the type of the expressions that it is combined with. */
  static final TypedExpression NULL =
      new TypedExpression(new Formula.Constant(ColumnType.INTEGER, null), true, NULL_EVALUATOR);

  TypedExpression(Formula formula, boolean nullable, Evaluator evaluator) {
    this(formula, nullable, 1, null, evaluator);
  }

  static TypedExpression ofColumn(Column column, int columnIndex, long bucketWidth) {
    Evaluator evaluator = new ColumnEvaluator(columnIndex, column.type().isVarchar());
    return new TypedExpression(
        new Formula.ColumnValue(column.type(), column.name()),
        column.nullable(),
        bucketWidth,
        null,
        evaluator);
  }

  static TypedExpression ofConstant(ColumnType type, long value) {
    return new TypedExpression(
        new Formula.Constant(type, value),
        false,
        1,
        type.isInteger() ? value : null,
        (_, _, result) -> result.set(value));
  }

  /** Unlike {@link #NULL}, it keeps its type. */
  static TypedExpression ofNull(ColumnType type) {
    return new TypedExpression(new Formula.Constant(type, null), true, (_, _, _) -> false);
  }

  static TypedExpression ofString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    Evaluator evaluator =
        (_, _, result) -> {
          result.bytes = bytes;
          return true;
        };
    return new TypedExpression(
        new Formula.Constant(ColumnType.VARCHAR, value), false, 1, value, evaluator);
  }

  static List<Formula> listFormulas(List<TypedExpression> expressions) {
    return expressions.stream().map(TypedExpression::formula).toList();
  }

  ColumnType type() {
    return formula.type();
  }

  boolean isNullLiteral() {
    return evaluator.equals(NULL_EVALUATOR);
  }
}
