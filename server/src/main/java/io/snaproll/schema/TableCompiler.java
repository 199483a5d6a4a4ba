package io.snaproll.schema;

import static io.snaproll.schema.SqlSyntax.createUnsupportedError;
import static io.snaproll.schema.SqlSyntax.parseName;
import static io.snaproll.schema.SqlSyntax.requireForm;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.statement.create.table.CheckConstraint;
import net.sf.jsqlparser.statement.create.table.ColumnDefinition;
import net.sf.jsqlparser.statement.create.table.CreateTable;
import net.sf.jsqlparser.statement.create.table.Index;
import net.sf.jsqlparser.statement.create.table.TableElement;

/** Compiles one CREATE TABLE statement. */
final class TableCompiler {
  private static final Pattern VERSION_OPTION =
      Pattern.compile("WITH ?\\(version_column ?= ?'(\\w+)'\\)", Pattern.CASE_INSENSITIVE);
  private static final Pattern BOUNDED_VARCHAR =
      Pattern.compile(
          "(?:VARCHAR|CHARACTER VARYING) ?\\(([1-9]\\d{0,8})\\)", Pattern.CASE_INSENSITIVE);

  private final List<Column> columns = new ArrayList<>();
  private final List<String> keyNames = new ArrayList<>();
  private final List<Expression> conditions = new ArrayList<>();
  private final List<Check> checks = new ArrayList<>();

  private TableCompiler() {}

  static Table compile(int id, CreateTable statement, Function<String, ZoneDefinition> zones) {
    return new TableCompiler().compileTable(id, statement, zones);
  }

  /** Returns {@code table} with one more column, which its existing rows have as NULL. */
  static Table compileAddedColumn(Table table, String columnSql) {
    TableCompiler compiler = new TableCompiler();
    compiler.columns.addAll(table.columns());
    compiler.checks.addAll(table.checks());
    if (!(SqlSyntax.parseStatement("CREATE TABLE t (" + columnSql + ")")
            instanceof CreateTable statement
        && statement.getTableElements() != null
        && statement.getTableElements().getFirst() instanceof ColumnDefinition column)) {
      throw createUnsupportedError(columnSql);
    }
    requireForm(statement, "CREATE TABLE t (" + column + ")");
    compiler.addColumn(column);
    SqlSyntax.requireDistinct(compiler.columns.stream().map(Column::name));
    Column added = compiler.columns.getLast();
    if (!added.nullable() || !compiler.keyNames.isEmpty() || !compiler.conditions.isEmpty()) {
      throw new SchemaException(
          "added column "
              + added.name()
              + " cannot have NOT NULL, PRIMARY KEY or CHECK; it is NULL in the existing rows");
    }
    return new Table(
        table.id(),
        table.name(),
        table.schemaVersion(),
        compiler.columns,
        table.initialColumnCount(),
        table.keyColumnIndexes(),
        table.versionColumnIndex(),
        compiler.checks);
  }

  private Table compileTable(
      int id, CreateTable statement, Function<String, ZoneDefinition> zones) {
    String name = parseName(statement.getTable().getFullyQualifiedName());
    List<TableElement> elements =
        Objects.requireNonNullElse(statement.getTableElements(), List.of());
    String options =
        String.join(" ", Objects.requireNonNullElse(statement.getTableOptionsStrings(), List.of()));
    String elementsSql = String.join(", ", elements.stream().map(Object::toString).toList());
    requireForm(
        statement,
        "CREATE TABLE %s (%s) %s".formatted(statement.getTable(), elementsSql, options).strip());
    elements.forEach(this::addElement);
    SqlSyntax.requireDistinct(columns.stream().map(Column::name));

    if (keyNames.isEmpty()) {
      throw new SchemaException("table " + name + " needs a PRIMARY KEY");
    }
    SqlSyntax.requireDistinct(keyNames.stream());
    List<Integer> keyIndexes = keyNames.stream().map(this::resolveColumn).toList();
    for (int keyIndex : keyIndexes) {
      Column key = columns.get(keyIndex);
      columns.set(keyIndex, new Column(key.name(), key.type(), false));
    }
    int versionIndex = resolveVersionColumn(options, keyIndexes);

    ExpressionCompiler compiler = new ExpressionCompiler(name, columns, zones);
    conditions.forEach(condition -> checks.add(compiler.compileCheck(condition)));
    return new Table(id, name, 0, columns, columns.size(), keyIndexes, versionIndex, checks);
  }

  private void addElement(TableElement element) {
    switch (element) {
      case ColumnDefinition column -> addColumn(column);
      case CheckConstraint check -> {
        requireForm(check, formatPrefix(check) + "CHECK (" + check.getExpression() + ")");
        conditions.add(check.getExpression());
      }
      case Index key when key.getKind() == Index.Kind.PRIMARY_KEY -> {
        List<String> names = key.getColumns().stream().map(part -> part.columnName).toList();
        requireForm(key, formatPrefix(key) + "PRIMARY KEY (" + String.join(", ", names) + ")");
        setKey(names.stream().map(SqlSyntax::parseName).toList());
      }
      default -> throw createUnsupportedError(element);
    }
  }

  private static String formatPrefix(Index constraint) {
    return constraint.getName() == null ? "" : "CONSTRAINT " + constraint.getName() + " ";
  }

  private void addColumn(ColumnDefinition definition) {
    String name = parseName(definition.getColumnName());
    ColumnType type = parseColumnType(definition.getColDataType().toString());
    List<String> specs = Objects.requireNonNullElse(definition.getColumnSpecs(), List.of());
    boolean nullable = true;
    for (Iterator<String> words = specs.iterator(); words.hasNext(); ) {
      String keyword = words.next().toUpperCase(Locale.ROOT);
      String argument = !keyword.equals("NULL") && words.hasNext() ? words.next() : "";
      if (keyword.equals("NOT") && argument.equalsIgnoreCase("NULL")) {
        nullable = false;
      } else if (keyword.equals("PRIMARY") && argument.equalsIgnoreCase("KEY")) {
        setKey(List.of(name));
      } else if (keyword.equals("CHECK")
          && SqlSyntax.parseCondition(argument) instanceof ParenthesedExpressionList<?> list
          && list.size() == 1) {
        conditions.add(list.getFirst());
      } else if (!keyword.equals("NULL") && !keyword.equals("CONSTRAINT")) {
        throw new SchemaException(
            "column " + name + ": " + (keyword + " " + argument).strip() + " is not supported");
      }
    }
    requireForm(
        definition,
        "%s %s %s"
            .formatted(
                definition.getColumnName(), definition.getColDataType(), String.join(" ", specs))
            .strip());
    columns.add(new Column(name, type, nullable));
  }

  /** Parses the type of the next column; a VARCHAR(n) also adds its length check. */
  private ColumnType parseColumnType(String sql) {
    Matcher bounded = BOUNDED_VARCHAR.matcher(sql);
    if (!bounded.matches()) {
      return TypeRules.parseType(sql, ColumnType.MAX_COLUMN_PRECISION);
    }
    int maxLength = Integer.parseInt(bounded.group(1));
    int columnIndex = columns.size();
    checks.add(
        new Check(
            new SqlFragment("the length limit of VARCHAR(" + maxLength + ")", List.of(columnIndex)),
            (rows, rowIndex, result) ->
                result.set(countCodePoints(rows.getBytes(columnIndex, rowIndex)) <= maxLength)));
    return ColumnType.VARCHAR;
  }

  private static int countCodePoints(byte[] utf8) {
    int count = 0;
    for (byte unit : utf8) {
      if ((unit & 0xC0) != 0x80) {
        count++;
      }
    }
    return count;
  }

  private void setKey(List<String> names) {
    if (!keyNames.isEmpty()) {
      throw new SchemaException(
          "a table has one PRIMARY KEY; list its columns as PRIMARY KEY (a, b)");
    }
    keyNames.addAll(names);
  }

  private int resolveVersionColumn(String options, List<Integer> keyIndexes) {
    Matcher option = VERSION_OPTION.matcher(options);
    if (!option.matches()) {
      throw new SchemaException(
          "a table needs exactly the option WITH (version_column = 'name'), not "
              + ValueText.quote(options));
    }
    int versionIndex = resolveColumn(option.group(1));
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
    int columnIndex = SqlSyntax.findColumn(columns, name);
    if (columnIndex < 0) {
      throw new SchemaException("column " + name + " does not exist");
    }
    return columnIndex;
  }
}
