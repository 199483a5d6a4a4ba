package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the columns and constraints of CREATE TABLE, or of one ADD. One thread uses it. */
final class TableElements {
  /** A larger scale would leave a wide DECIMAL, stored in 18 digits, too few integer digits. */
  private static final int MAX_WIDE_DECIMAL_SCALE = 9;

  /** A declared type; {@code maxLength} is 0 unless it is CHAR(n) or VARCHAR(n). */
  record DeclaredType(ColumnType type, TextType textType, int maxLength, String sql) {}

  /** {@code notNullName} is empty if its NOT NULL has no name, and null if it is nullable. */
  record DeclaredColumn(
      String name,
      DeclaredType type,
      @Nullable String notNullName,
      @Nullable Expression defaultValue) {}

  /** {@code name} is empty if the statement gives none. */
  record DeclaredCheck(String name, Expression condition) {}

  final List<DeclaredColumn> columns = new ArrayList<>();
  final List<String> keyNames = new ArrayList<>();
  final List<DeclaredCheck> checks = new ArrayList<>();
  private final DdlReader reader;
  private final TokenReader tokens;

  TableElements(DdlReader reader) {
    this.reader = reader;
    tokens = reader.tokens;
  }

  void parseElement() {
    String constraintName = acceptConstraintName();
    if (!acceptCheck(constraintName)) {
      if (tokens.acceptAll("primary", "key", "(")) {
        setKey(tokens.readList(reader::readName));
        tokens.expect(")");
      } else if (constraintName != null || tokens.peek(1).is("(") || tokens.peek(1).is("key")) {
        throw tokens.createError("a column, PRIMARY KEY or CHECK");
      } else {
        parseColumn();
      }
    }
  }

  /** Returns null without the keyword, and an empty string if no name follows it. */
  private @Nullable String acceptConstraintName() {
    if (!tokens.accept("constraint")) {
      return null;
    }
    return tokens.peek().isIdentifier()
            && !tokens.peek().is("check")
            && !tokens.peek().is("primary")
        ? tokens.readName()
        : "";
  }

  private boolean acceptCheck(@Nullable String name) {
    boolean isPresent = tokens.acceptAll("check", "(");
    if (isPresent) {
      checks.add(new DeclaredCheck(name == null ? "" : name, reader.expressions.parseExpression()));
      tokens.expect(")");
    }
    return isPresent;
  }

  void parseColumn() {
    String name = reader.readName();
    DeclaredType type = resolveType(reader.expressions.parseType());
    String notNullName = null;
    Expression defaultValue = null;
    while (!isAtElementEnd()) {
      String constraintName = acceptConstraintName();
      if (tokens.acceptAll("not", "null")) {
        notNullName = constraintName == null ? "" : constraintName;
      } else if (tokens.acceptAll("primary", "key")) {
        setKey(List.of(name));
      } else if (defaultValue == null && tokens.accept("default")) {
        defaultValue = reader.expressions.parseExpression();
      } else if (!tokens.accept("null") && !acceptCheck(constraintName) && constraintName == null) {
        throw tokens.createError("NOT NULL, DEFAULT, PRIMARY KEY or CHECK after column " + name);
      }
    }
    columns.add(new DeclaredColumn(name, type, notNullName, defaultValue));
  }

  private boolean isAtElementEnd() {
    return tokens.isAtEnd() || tokens.peek().is(",") || tokens.peek().is(")");
  }

  static DeclaredType resolveType(TypeName typeName) {
    String sql = typeName.getSource().toString();
    boolean isPadded = typeName.name().equals("char") || typeName.name().equals("character");
    boolean isVarchar = typeName.name().equals("varchar");
    List<Integer> lengths =
        isPadded && typeName.modifiers().isEmpty() ? List.of(1) : typeName.modifiers();
    if ((isPadded || isVarchar)
        && !typeName.isArray()
        && lengths.size() == 1
        && lengths.getFirst() > 0) {
      int maxLength = lengths.getFirst();
      TextType textType = isPadded ? new TextType(TextType.Kind.CHAR, maxLength) : TextType.VARCHAR;
      return new DeclaredType(ColumnType.VARCHAR, textType, maxLength, sql);
    }
    ColumnType type = TypeRules.resolveType(typeName);
    if (type.precision() > ColumnType.MAX_COLUMN_PRECISION) {
      if (type.scale() > MAX_WIDE_DECIMAL_SCALE) {
        throw new SchemaException(
            "a column of type %s is stored in %d digits; use a scale of at most %d, or that precision"
                .formatted(type, ColumnType.MAX_COLUMN_PRECISION, MAX_WIDE_DECIMAL_SCALE));
      }
      type = ColumnType.decimal(ColumnType.MAX_COLUMN_PRECISION, type.scale());
    }
    return new DeclaredType(type, isVarchar ? TextType.VARCHAR : TextType.TEXT, 0, sql);
  }

  private void setKey(List<String> names) {
    if (!keyNames.isEmpty()) {
      throw new SchemaException(
          "a table has one PRIMARY KEY; list its columns as PRIMARY KEY (a, b)");
    }
    keyNames.addAll(names);
  }
}
