package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import java.math.BigDecimal;
import java.util.Locale;

/** The types and values of the literals in DDL. */
final class Literals {
  private Literals() {}

  static String readString(Expression node) {
    if (!(node instanceof StringLiteral(String text))) {
      throw new SchemaException("expected a string literal, not " + node.getSource());
    }
    return text;
  }

  static Interval readInterval(Expression node) {
    try {
      return Interval.parse(readString(node));
    } catch (IllegalArgumentException e) {
      throw new SchemaException("INTERVAL " + node.getSource() + ": " + e.getMessage());
    }
  }

  static TypedExpression parseNumber(String text) {
    if (!text.matches("[0-9]*\\.?[0-9]*")) {
      throw new SchemaException("literal " + text + " is not supported; write digits and a point");
    }
    if (text.contains(".")) {
      return parse(TypeRules.createDecimal(text.length() - 1, new BigDecimal(text).scale()), text);
    }
    boolean small = new BigDecimal(text).toBigInteger().bitLength() < Integer.SIZE;
    return parse(small ? ColumnType.INTEGER : ColumnType.BIGINT, text);
  }

  /** A string literal that is compared with a time takes that type, unless it is only a date. */
  static TypedExpression adaptString(TypedExpression operand, TypedExpression other) {
    return other.type().isTemporal() && operand.literal() instanceof String text
        ? parse(text.matches("\\d{4}-\\d\\d-\\d\\d") ? ColumnType.DATE : other.type(), text)
        : operand;
  }

  static TypedExpression parse(ColumnType type, String text) {
    try {
      if (!text.equals(text.toUpperCase(Locale.ROOT))) {
        throw new IllegalArgumentException("write T and Z in upper case");
      }
      return TypedExpression.ofConstant(type, ValueText.parse(type, text));
    } catch (IllegalArgumentException e) {
      throw new SchemaException("literal " + ValueText.quote(text) + ": " + e.getMessage());
    }
  }
}
