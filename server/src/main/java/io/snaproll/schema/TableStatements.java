package io.snaproll.schema;

import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compiles the statements of a script that create and alter tables. One thread uses it. */
final class TableStatements {
  private final ScriptContext script;
  private final List<Table> tables;
  private final ViewStatements views;
  private final ArrangementPool arrangements;
  private final CurrentRowsStatements currentRows;

  private record CreatedTable(Table table, Map<String, String> options) {}

  /** {@code tables} is indexed by id, and the statements change it. */
  TableStatements(
      ScriptContext script,
      List<Table> tables,
      ViewStatements views,
      ArrangementPool arrangements) {
    this.script = script;
    this.tables = tables;
    this.views = views;
    this.arrangements = arrangements;
    currentRows = new CurrentRowsStatements(tables, views);
  }

  static @Nullable Table findTable(List<Table> tables, String name) {
    return tables.stream()
        .filter(table -> table.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  static Table getTable(List<Table> tables, String name) {
    Table table = findTable(tables, name);
    if (table == null) {
      throw new SchemaException("table " + name + " does not exist; the tables are " + tables);
    }
    return table;
  }

  /** Returns false, and reads nothing, if the statement is of another kind. */
  boolean tryCompileStatement(StatementText statement, DdlReader reader) {
    if (!currentRows.tryCompileStatement(reader) && !tryChangeTable(statement, reader.tokens)) {
      return false;
    }
    currentRows.updateViews();
    return true;
  }

  private boolean tryChangeTable(StatementText statement, TokenReader tokens) {
    if (tokens.acceptAll("create", "table")) {
      boolean skipsExisting = tokens.acceptAll("if", "not", "exists");
      CreatedTable created =
          DdlReader.compileInGrammar(statement, script.ddlVersion(), this::compileTable);
      Table table = created.table;
      if (!skipsExisting
          || (findTable(tables, table.name()) == null && views.findViews(table.name()).isEmpty())) {
        tables.add(table);
        currentRows.setOptions(table, created.options);
      }
      return true;
    }
    if (script.version() > 0 && tokens.peek(3).is("add") && tokens.acceptAll("alter", "table")) {
      Table table =
          DdlReader.compileInGrammar(statement, script.ddlVersion(), this::compileAddedColumn);
      tables.set(table.id(), table);
      // An earlier view could not read the new column from a shared arrangement's table.
      arrangements.stopSharing();
      return true;
    }
    return false;
  }

  private CreatedTable compileTable(DdlReader reader) {
    reader.tokens.acceptAll("create", "table");
    reader.tokens.acceptAll("if", "not", "exists");
    TableCompiler compiler = new TableCompiler(reader);
    Table table = compiler.compileTable(tables.size(), script.zones(), script.ddlVersion());
    return new CreatedTable(table, compiler.getOptions());
  }

  private Table compileAddedColumn(DdlReader reader) {
    reader.tokens.acceptAll("alter", "table");
    Table table = getTable(tables, reader.readName());
    reader.tokens.expect("add");
    reader.tokens.expect("column");
    Table changed = new TableCompiler(reader).compileAddedColumn(table);
    reader.tokens.expectEnd();
    return changed;
  }
}
