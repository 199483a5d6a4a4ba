package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.syntax.Expression;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A constant of a column's type, which is not NULL. Immutable. */
public final class ColumnDefault {
  private final String text;
  private final long number;
  private final byte @Nullable [] utf8;

  private ColumnDefault(ColumnType type, String text) {
    utf8 = type.isVarchar() ? text.getBytes(UTF_8) : null;
    number = type.isVarchar() ? 0 : ValueText.parse(type, text);
    this.text = type.isVarchar() ? text : ValueText.format(type, number);
  }

  /** Evaluates the expression of a DEFAULT, and returns null if it is NULL. */
  static @Nullable ColumnDefault evaluate(
      Expression expression, Column column, TextType textType, ScriptContext script) {
    Scope scope = Scope.ofPositions(List.of());
    try {
      TypedExpression value =
          new ExpressionCompiler(scope, script.zones(), script.ddlVersion())
              .compileValue(expression);
      Register result = new Register();
      if (!value.evaluator().evaluate(new RowBatch(Table.describeRows(scope), 0), 0, result)) {
        return null;
      }
      ColumnType type = value.type();
      if (!(value.literal() instanceof String)
          && type.kind() != column.type().kind()
          && !(type.isNumeric() && column.type().isNumeric())) {
        throw new SchemaException("it has the type " + type);
      }
      return new ColumnDefault(
          column.type(),
          type.isVarchar()
              ? new String(
                  textType.isChar() ? TextType.trimPadding(result.bytes) : result.bytes, UTF_8)
              : ValueText.format(type, result.number));
    } catch (SchemaException | ArithmeticException | IllegalArgumentException e) {
      throw new SchemaException(
          "the DEFAULT of column %s must be a constant of type %s: %s"
              .formatted(column.name(), column.type(), e.getMessage()));
    }
  }

  /** Returns the value as an event spells it. */
  public String getText() {
    return text;
  }

  /** Returns the stored form of a value that is not text. */
  public long getNumber() {
    return number;
  }

  public void writeValue(RowBatch rows, int columnIndex, int rowIndex) {
    if (utf8 != null) {
      rows.setBytes(columnIndex, rowIndex, utf8);
    } else {
      rows.setLong(columnIndex, rowIndex, number);
    }
  }

  public boolean equalsValue(RowBatch rows, int columnIndex, int rowIndex) {
    return !rows.isNull(columnIndex, rowIndex)
        && (utf8 != null
            ? Arrays.equals(utf8, rows.getBytes(columnIndex, rowIndex))
            : number == rows.getLong(columnIndex, rowIndex));
  }
}
