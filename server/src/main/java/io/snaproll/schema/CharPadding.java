package io.snaproll.schema;

import com.google.common.collect.Lists;
import io.snaproll.schema.TextType.Kind;
import java.util.List;

/**
 * Removes the trailing spaces of the text that PostgreSQL converts to CHAR, because it is compared
 * with a CHAR(n) or is an alternative to one. One thread uses it.
 */
final class CharPadding {
  private final List<Column> columns;
  private final List<TextType> columnTypes;
  private final boolean isEnabled;
  private boolean hasTrimmedText;

  /** {@code columnTypes} has an element for each of {@code columns}. */
  CharPadding(List<Column> columns, List<TextType> columnTypes, int ddlVersion) {
    this.columns = columns;
    this.columnTypes = columnTypes;
    isEnabled = ddlVersion >= SchemaDefinition.POSTGRES_TEXT_DDL_VERSION;
  }

  /** Returns whether an expression now differs from its SQL as DuckDB reads it. */
  boolean hasTrimmedText() {
    return hasTrimmedText;
  }

  TypedExpression adaptOperand(TypedExpression operand, TypedExpression other) {
    return findType(other.formula()).isChar() && findType(operand.formula()).kind() != Kind.TEXT
        ? trimText(operand)
        : operand;
  }

  /** {@code results} are those of COALESCE, or those of CASE with its ELSE first. */
  List<TypedExpression> adaptResults(List<TypedExpression> results) {
    return findCommonType(TypedExpression.listFormulas(results)).isChar()
        ? results.stream().map(this::trimText).toList()
        : results;
  }

  TextType findType(Formula formula) {
    if (formula instanceof Formula.Constant) {
      return TextType.LITERAL;
    }
    return switch (formula) {
      case Formula.ColumnValue column -> columnTypes.get(Column.findIndex(columns, column.name()));
      case Formula.Trimmed _ -> TextType.CHAR;
      case Formula.Coalesce coalesce -> findCommonType(coalesce.operands());
      case Formula.Choice choice ->
          findCommonType(Lists.asList(choice.elseValue(), choice.values().toArray(Formula[]::new)));
      default -> TextType.TEXT;
    };
  }

  /** The first result that has a type decides. */
  private TextType findCommonType(List<Formula> results) {
    return results.stream()
        .filter(result -> isEnabled && result.type().isVarchar())
        .map(this::findType)
        .filter(type -> type.kind() != Kind.LITERAL)
        .findFirst()
        .map(type -> new TextType(type.kind(), 0))
        .orElse(TextType.TEXT);
  }

  private TypedExpression trimText(TypedExpression text) {
    if (!isEnabled
        || !text.type().isVarchar()
        || findType(text.formula()).isChar()
        || (text.literal() instanceof String literal && !literal.endsWith(" "))) {
      return text;
    }
    hasTrimmedText = true;
    return text.literal() instanceof String literal
        ? TypedExpression.ofString(TextFunctions.trimPadding(literal))
        : TextFunctions.trimPadding(text);
  }
}
