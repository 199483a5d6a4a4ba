package io.snaproll.schema;

import static io.snaproll.schema.ColumnType.MAX_COLUMN_PRECISION;

import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.syntax.Expression.TypeName;
import java.util.List;

/**
 * Type names and result types. The result types are DuckDB's, because the type decides which rows
 * overflow, and DuckDB must be able to recompute a view over every row that ingestion accepted.
 */
final class TypeRules {
  static final int MAX_PRECISION = 38;

  /** Every unscaled value of 64 bits has this many digits at most. */
  private static final int LONG_PRECISION = 19;

  private TypeRules() {}

  static ColumnType resolveType(TypeName type) {
    String sql = type.getSource().toString();
    List<Integer> modifiers = type.modifiers();
    if (List.of("decimal", "numeric", "dec").contains(type.name())
        && !type.isArray()
        && (modifiers.size() == 1 || modifiers.size() == 2)) {
      int precision = modifiers.getFirst();
      int scale = modifiers.size() == 1 ? 0 : modifiers.getLast();
      if (precision < 1 || precision > MAX_PRECISION || scale > precision) {
        throw new SchemaException(
            "type %s needs a precision from 1 to %d and a scale up to the precision"
                .formatted(sql, MAX_PRECISION));
      }
      return createDecimal(precision, scale);
    }
    return switch (sql) {
      case "BOOLEAN", "BOOL" -> ColumnType.BOOLEAN;
      case "SMALLINT", "INT2" -> ColumnType.SMALLINT;
      case "INTEGER", "INT", "INT4" -> ColumnType.INTEGER;
      case "BIGINT", "INT8" -> ColumnType.BIGINT;
      case "DECIMAL", "NUMERIC", "DEC" ->
          throw new SchemaException(
              "type " + sql + " needs a precision and a scale, such as " + sql + "(12,2)");
      case "DATE" -> ColumnType.DATE;
      case "TIMESTAMPTZ" -> ColumnType.TIMESTAMPTZ;
      case "VARCHAR", "TEXT" -> ColumnType.VARCHAR;
      default ->
          throw new SchemaException(
              "type "
                  + sql
                  + " is not supported; use BOOLEAN, SMALLINT, INTEGER, BIGINT, DECIMAL(p,s), DATE,"
                  + " TIMESTAMPTZ or VARCHAR");
    };
  }

  static boolean fitsInteger(ColumnType type) {
    return type.isInteger() && !type.equals(ColumnType.BIGINT);
  }

  /** Returns the type of a sum or difference. */
  static ColumnType findSumType(TypedExpression left, TypedExpression right) {
    if (left.type().isInteger() && right.type().isInteger()) {
      return findCommonType(List.of(left, right));
    }
    int scale = Math.max(left.type().scale(), right.type().scale());
    int precision =
        Math.max(countIntegerDigits(left.type()), countIntegerDigits(right.type())) + scale + 1;
    return createDecimal(limitPrecision(precision, fitInLong(left, right)), scale);
  }

  static ColumnType findProductType(TypedExpression left, TypedExpression right) {
    if (left.type().isInteger() && right.type().isInteger()) {
      return findCommonType(List.of(left, right));
    }
    int scale = left.type().scale() + right.type().scale();
    int precision = countIntegerDigits(left.type()) + countIntegerDigits(right.type()) + scale;
    boolean narrow = fitInLong(left, right) && scale < MAX_COLUMN_PRECISION;
    return createDecimal(limitPrecision(precision, narrow), scale);
  }

  /** Returns the type that holds all the operands. Their order matters to integer literals. */
  static ColumnType findCommonType(List<TypedExpression> operands) {
    TypedExpression common = operands.getFirst();
    for (TypedExpression operand : operands.subList(1, operands.size())) {
      if (common.isNullLiteral() && operand.isNullLiteral()) {
        continue;
      }
      Evaluator evaluator = (common.isNullLiteral() ? operand : common).evaluator();
      common =
          new TypedExpression(
              new Formula.Constant(combineTypes(common, operand), null), true, evaluator);
    }
    if (common.isNullLiteral()) {
      throw new SchemaException("an expression that is always NULL has no type");
    }
    return common.type();
  }

  static ColumnType findCommonColumnType(List<ColumnType> types) {
    return findCommonType(
        types.stream()
            .map(type -> TypedExpression.ofColumn(new Column("", type, true), 0, 1))
            .toList());
  }

  /** Returns the DECIMAL that holds every unscaled value of 64 bits. */
  static ColumnType createWideDecimal(int scale) {
    return createDecimal(LONG_PRECISION, scale);
  }

  private static ColumnType combineTypes(TypedExpression left, TypedExpression right) {
    if (canAdapt(left, right)) {
      return right.type();
    }
    if (canAdapt(right, left) || left.type().equals(right.type())) {
      return left.type();
    }
    if (!left.type().isNumeric() || !right.type().isNumeric()) {
      throw new SchemaException(
          "types " + left.type() + " and " + right.type() + " cannot be combined");
    }
    int leftDigits = countIntegerDigits(left.type());
    int rightDigits = countIntegerDigits(right.type());
    if (left.type().isInteger() && right.type().isInteger()) {
      return leftDigits > rightDigits ? left.type() : right.type();
    }
    int scale = Math.max(left.type().scale(), right.type().scale());
    return createDecimal(Math.max(leftDigits, rightDigits) + scale, scale);
  }

  /** NULL takes any type; an integer literal takes an integer type that holds it. */
  private static boolean canAdapt(TypedExpression literal, TypedExpression target) {
    ColumnType type = target.type();
    return literal.isNullLiteral()
        || (literal.literal() instanceof Long value
            && target.literal() == null
            && !target.isNullLiteral()
            && type.isInteger()
            && type.canHold(value));
  }

  private static boolean fitInLong(TypedExpression left, TypedExpression right) {
    return countIntegerDigits(left.type()) + left.type().scale() <= MAX_COLUMN_PRECISION
        && countIntegerDigits(right.type()) + right.type().scale() <= MAX_COLUMN_PRECISION;
  }

  /** DuckDB does not widen 64-bit decimals to 128 bits; it checks for overflow instead. */
  private static int limitPrecision(int precision, boolean narrow) {
    return Math.min(precision, narrow ? MAX_COLUMN_PRECISION : MAX_PRECISION);
  }

  private static int countIntegerDigits(ColumnType type) {
    return type.kind() == Kind.DECIMAL
        ? type.precision() - type.scale()
        : Long.toString(type.maxValue()).length();
  }

  static ColumnType createDecimal(int precision, int scale) {
    ColumnType type = ColumnType.decimal(precision, scale);
    if (precision > MAX_PRECISION || scale > MAX_COLUMN_PRECISION) {
      throw new SchemaException(
          "an expression of type %s exceeds precision %d or scale %d"
              .formatted(type, MAX_PRECISION, MAX_COLUMN_PRECISION));
    }
    return type;
  }
}
