package io.snaproll.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import net.sf.jsqlparser.statement.create.table.CreateTable;
import net.sf.jsqlparser.statement.create.view.CreateView;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the statements of a DDL script in order, into a lake's first schema or the successor of
 * a schema. A view follows its table.
 */
final class SchemaCompiler {
  private static final String NAME = "(\\w+|\"\\w+\")";
  private static final Pattern ADD_COLUMN =
      Pattern.compile(
          "ALTER TABLE " + NAME + " ADD COLUMN (.+)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  /** Matches the start of a second action, such as {@code , ADD}, but not {@code DECIMAL(9,2)}. */
  private static final Pattern NEXT_ACTION =
      Pattern.compile(", ?(ADD|ALTER|DROP|RENAME) ", Pattern.CASE_INSENSITIVE);

  private static final Pattern DROP_VIEW =
      Pattern.compile("DROP MATERIALIZED VIEW " + NAME, Pattern.CASE_INSENSITIVE);

  private final int version;
  private final List<Table> tables = new ArrayList<>();
  private final List<View> views = new ArrayList<>();
  private final Map<String, ZoneDefinition> zonesByName = new TreeMap<>();
  private final Function<String, ZoneDefinition> zones;
  private int nextViewId;

  /** {@code newZones} gives the rules of the zones that {@code base} does not have. */
  private SchemaCompiler(@Nullable Schema base, Function<String, ZoneDefinition> newZones) {
    version = base == null ? 0 : base.version() + 1;
    zones = name -> zonesByName.computeIfAbsent(name, newZones);
    if (base != null) {
      tables.addAll(base.tables());
      views.addAll(base.views());
      zonesByName.putAll(base.zones());
      nextViewId = base.nextViewId();
    }
  }

  static Schema compile(
      @Nullable Schema base, String ddl, Function<String, ZoneDefinition> newZones) {
    return new SchemaCompiler(base, newZones).compileScript(ddl);
  }

  private Schema compileScript(String ddl) {
    List<SqlScript.Statement> statements = SqlScript.split(ddl);
    for (SqlScript.Statement statement : statements) {
      try {
        compileStatement(statement.sql());
        SqlSyntax.requireDistinct(
            Stream.concat(tables.stream().map(Table::name), views.stream().map(View::name)));
      } catch (SchemaException e) {
        throw new SchemaException(
            "statement at line " + statement.lineNumber() + ": " + e.getMessage());
      }
    }
    if (tables.isEmpty()) {
      throw new SchemaException("the schema has no CREATE TABLE statement");
    }
    if (statements.isEmpty()) {
      throw new SchemaException("the schema change has no statement");
    }
    tables.replaceAll(table -> table.withSchemaVersion(version));
    return new Schema(version, tables, views, nextViewId, zonesByName);
  }

  private void compileStatement(String sql) {
    Matcher addColumn = ADD_COLUMN.matcher(sql);
    Matcher dropView = DROP_VIEW.matcher(sql);
    if (version > 0 && addColumn.matches()) {
      addColumn(SqlSyntax.parseName(addColumn.group(1)), addColumn.group(2));
    } else if (version > 0 && dropView.matches()) {
      String name = SqlSyntax.parseName(dropView.group(1));
      if (!views.removeIf(view -> view.name().equalsIgnoreCase(name))) {
        throw new SchemaException("view " + name + " does not exist; the views are " + views);
      }
    } else {
      switch (SqlSyntax.parseStatement(sql)) {
        case CreateTable table -> tables.add(TableCompiler.compile(tables.size(), table, zones));
        case CreateView view ->
            views.add(ViewCompiler.compile(nextViewId++, view, sql, tables, zones));
        default ->
            throw new SchemaException(
                ValueText.quote(sql)
                    + " is not supported; use CREATE TABLE"
                    + (version == 0
                        ? ""
                        : ", ALTER TABLE name ADD COLUMN, DROP MATERIALIZED VIEW name")
                    + " or CREATE MATERIALIZED VIEW");
      }
    }
  }

  private void addColumn(String tableName, String columnSql) {
    if (NEXT_ACTION.matcher(columnSql).find()) {
      throw new SchemaException(
          "ALTER TABLE %s has more than one action in %s; use one statement for each column"
              .formatted(tableName, ValueText.quote("ADD COLUMN " + columnSql)));
    }
    Table table =
        tables.stream()
            .filter(candidate -> candidate.name().equalsIgnoreCase(tableName))
            .findFirst()
            .orElseThrow(
                () ->
                    new SchemaException(
                        "table " + tableName + " does not exist; the tables are " + tables));
    tables.set(table.id(), TableCompiler.compileAddedColumn(table, columnSql));
  }
}
