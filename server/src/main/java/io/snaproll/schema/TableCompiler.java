package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.TokenReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses and compiles one CREATE TABLE statement or added column. */
final class TableCompiler {
  private static final String VERSION_OPTION = "version_column";

  /** A larger scale would leave a wide DECIMAL, stored in 18 digits, too few integer digits. */
  private static final int MAX_WIDE_DECIMAL_SCALE = 9;

  private final DdlReader reader;
  private final TokenReader tokens;
  private final List<Column> columns = new ArrayList<>();
  private final List<String> keyNames = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();
  private final List<TextType> textTypes = new ArrayList<>();
  private Map<String, String> options = Map.of();

  TableCompiler(DdlReader reader) {
    this.reader = reader;
    tokens = reader.tokens;
  }

  /** Returns {@code table} with one more column, which its existing rows have as NULL. */
  Table compileAddedColumn(Table table) {
    columns.addAll(table.columns());
    checks.addAll(table.constraints().checks());
    textTypes.addAll(table.constraints().textTypes());
    parseColumn();
    if (tokens.peek().is(",")) {
      throw tokens.createError("the end of the statement; use one statement for each column");
    }
    DdlReader.requireDistinct(columns.stream().map(Column::name));
    Column added = columns.getLast();
    if (!added.nullable() || !keyNames.isEmpty() || !conditions.isEmpty()) {
      throw new SchemaException(
          "added column "
              + added.name()
              + " cannot have NOT NULL, PRIMARY KEY or CHECK; it is NULL in the existing rows");
    }
    return new Table(
        table.id(),
        table.name(),
        table.schemaVersion(),
        columns,
        table.initialColumnCount(),
        table.keyColumnIndexes(),
        table.versionColumnIndex(),
        createConstraints());
  }

  /** Compiles what follows CREATE TABLE. */
  Table compileTable(int id, ZoneResolver zones, int ddlVersion) {
    String name = reader.readName();
    tokens.expect("(");
    do {
      parseElement();
    } while (tokens.accept(","));
    tokens.expect(")");
    options =
        reader.readOptions(
            VERSION_OPTION, CurrentRowsStatements.TIME_OPTION, CurrentRowsStatements.SORT_OPTION);
    String versionName = options.get(VERSION_OPTION);
    tokens.expectEnd();
    DdlReader.requireDistinct(columns.stream().map(Column::name));
    if (keyNames.isEmpty()) {
      throw new SchemaException("table " + name + " needs a PRIMARY KEY");
    }
    DdlReader.requireDistinct(keyNames.stream());
    List<Integer> keyIndexes = keyNames.stream().map(this::resolveColumn).toList();
    for (int keyIndex : keyIndexes) {
      Column key = columns.get(keyIndex);
      columns.set(keyIndex, new Column(key.name(), key.type(), false));
    }
    int versionIndex = resolveVersionColumn(versionName, keyIndexes);
    ExpressionCompiler compiler =
        new ExpressionCompiler(Scope.ofTable(name, columns, textTypes), zones, ddlVersion);
    conditions.forEach(condition -> checks.add(compiler.compileCheck(condition)));
    return new Table(
        id, name, 0, columns, columns.size(), keyIndexes, versionIndex, createConstraints());
  }

  /** Returns those of the CREATE TABLE statement that was compiled. */
  Map<String, String> getOptions() {
    return options;
  }

  private Table.Constraints createConstraints() {
    return new Table.Constraints(List.copyOf(checks), List.copyOf(textTypes));
  }

  private void parseElement() {
    boolean isNamed = acceptConstraintName();
    if (!acceptCheck()) {
      if (tokens.acceptAll("primary", "key", "(")) {
        setKey(tokens.readList(reader::readName));
        tokens.expect(")");
      } else if (isNamed || tokens.peek(1).is("(") || tokens.peek(1).is("key")) {
        throw tokens.createError("a column, PRIMARY KEY or CHECK");
      } else {
        parseColumn();
      }
    }
  }

  private boolean acceptConstraintName() {
    boolean isPresent = tokens.accept("constraint");
    if (isPresent
        && tokens.peek().isIdentifier()
        && !tokens.peek().is("check")
        && !tokens.peek().is("primary")) {
      tokens.readName();
    }
    return isPresent;
  }

  private boolean acceptCheck() {
    boolean isPresent = tokens.acceptAll("check", "(");
    if (isPresent) {
      conditions.add(reader.expressions.parseExpression());
      tokens.expect(")");
    }
    return isPresent;
  }

  private void parseColumn() {
    String name = reader.readName();
    ColumnType type = resolveColumnType(reader.expressions.parseType());
    boolean nullable = true;
    while (!tokens.isAtEnd() && !tokens.peek().is(",") && !tokens.peek().is(")")) {
      if (tokens.acceptAll("not", "null")) {
        nullable = false;
      } else if (tokens.acceptAll("primary", "key")) {
        setKey(List.of(name));
      } else if (!tokens.accept("null") && !acceptConstraintName() && !acceptCheck()) {
        throw tokens.createError("NOT NULL, PRIMARY KEY or CHECK after column " + name);
      }
    }
    columns.add(new Column(name, type, nullable));
  }

  /** Resolves the type of the next column; a length adds its check. */
  private ColumnType resolveColumnType(TypeName typeName) {
    boolean isPadded = typeName.name().equals("char") || typeName.name().equals("character");
    List<Integer> lengths =
        isPadded && typeName.modifiers().isEmpty() ? List.of(1) : typeName.modifiers();
    if ((isPadded || typeName.name().equals("varchar"))
        && !typeName.isArray()
        && lengths.size() == 1
        && lengths.getFirst() > 0) {
      int columnIndex = columns.size();
      int maxLength = lengths.getFirst();
      checks.add(
          new Check(
              new SqlFragment("the length limit of " + typeName.getSource(), List.of(columnIndex)),
              (rows, rowIndex, result) -> {
                byte[] text = rows.getBytes(columnIndex, rowIndex);
                return result.set(
                    text.length <= maxLength || TextFunctions.countCodePoints(text) <= maxLength);
              }));
      textTypes.add(isPadded ? new TextType(TextType.Kind.CHAR, maxLength) : TextType.VARCHAR);
      return ColumnType.VARCHAR;
    }
    textTypes.add(typeName.name().equals("varchar") ? TextType.VARCHAR : TextType.TEXT);
    ColumnType type = TypeRules.resolveType(typeName);
    if (type.precision() <= ColumnType.MAX_COLUMN_PRECISION) {
      return type;
    }
    if (type.scale() > MAX_WIDE_DECIMAL_SCALE) {
      throw new SchemaException(
          "a column of type %s is stored in %d digits; use a scale of at most %d, or that precision"
              .formatted(type, ColumnType.MAX_COLUMN_PRECISION, MAX_WIDE_DECIMAL_SCALE));
    }
    return ColumnType.decimal(ColumnType.MAX_COLUMN_PRECISION, type.scale());
  }

  private void setKey(List<String> names) {
    if (!keyNames.isEmpty()) {
      throw new SchemaException(
          "a table has one PRIMARY KEY; list its columns as PRIMARY KEY (a, b)");
    }
    keyNames.addAll(names);
  }

  private int resolveVersionColumn(@Nullable String name, List<Integer> keyIndexes) {
    if (name == null) {
      throw new SchemaException("a table needs the option WITH (version_column = 'name')");
    }
    int versionIndex = resolveColumn(name);
    Column version = columns.get(versionIndex);
    boolean ordered = version.type().isInteger() || version.type().equals(ColumnType.TIMESTAMPTZ);
    if (!ordered || version.nullable() || keyIndexes.contains(versionIndex)) {
      throw new SchemaException(
          "version_column "
              + version.name()
              + " must be a NOT NULL integer or TIMESTAMPTZ outside the PRIMARY KEY");
    }
    return versionIndex;
  }

  private int resolveColumn(String name) {
    int columnIndex = Column.findIndexInAnyCase(columns, name);
    if (columnIndex < 0) {
      throw new SchemaException("column " + name + " does not exist");
    }
    return columnIndex;
  }
}
