package io.snaproll.schema;

import io.snaproll.schema.CheckConstraint.State;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.TokenReader;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles the statements of a script that create, alter and drop tables. One thread uses it. */
final class TableStatements {
  private final ScriptContext script;
  private final List<Table> tables;
  private final ViewStatements views;
  private final SourceCompiler sources;
  private final CurrentRowsStatements currentRows;

  private record CreatedTable(Table table, Map<String, String> options) {}

  /** {@code tables} is indexed by id, and the statements change it. */
  TableStatements(
      ScriptContext script, List<Table> tables, ViewStatements views, SourceCompiler sources) {
    this.script = script;
    this.tables = tables;
    this.views = views;
    this.sources = sources;
    currentRows = new CurrentRowsStatements(script, tables, views);
  }

  static @Nullable Table findTable(List<Table> tables, String name) {
    return tables.stream()
        .filter(table -> !table.isDropped() && table.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  static Table getTable(List<Table> tables, String name) {
    Table table = findTable(tables, name);
    if (table == null) {
      throw new SchemaException(
          "table "
              + name
              + " does not exist; the tables are "
              + tables.stream().filter(other -> !other.isDropped()).toList());
    }
    return table;
  }

  /** Returns false, and reads nothing, if the statement is of another kind. */
  boolean tryCompileStatement(StatementText statement, DdlReader reader) {
    if (!tryChangeTable(statement, reader.tokens)) {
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
    if (tokens.acceptAll("alter", "table")) {
      List<Table> original = List.copyOf(tables);
      var _ =
          DdlReader.compileInGrammar(
              statement,
              script.ddlVersion(),
              reader -> {
                Collections.copy(tables, original);
                alterTable(reader);
                return true;
              });
      return true;
    }
    if (script.version() > 0 && tokens.peek(1).is("table") && tokens.accept("drop")) {
      dropTables(new DdlReader(statement));
      return true;
    }
    return false;
  }

  /**
   * Completes the script. A source writes NULL to a dropped column, whatever its database has, so
   * current rows that have such a column must not answer until their replacement is ready.
   */
  void finishScript() {
    for (SourceDeclaration source : sources.listSources()) {
      for (int tableId : source.listTableIds()) {
        Table table = tables.get(tableId);
        if (IntStream.range(0, table.columns().size())
            .anyMatch(
                i ->
                    table.isColumnDropped(i)
                        && !views.listRowViewsWithColumn(table, i).isEmpty())) {
          views.recreateCurrentRows(tableId);
        }
      }
    }
  }

  /** Records the outcome of each validation that {@code change} ends. */
  void applySwitch(ViewSwitch change) {
    for (Table table : List.copyOf(tables)) {
      for (Check check : table.constraints().checks()) {
        CheckConstraint constraint = check.constraint();
        if (constraint != null && change.droppedIds().contains(constraint.validationViewId())) {
          TableBuilder builder = new TableBuilder(script, tables.get(table.id()));
          boolean isValid = change.publishedIds().contains(constraint.validationViewId());
          if (!isValid && constraint.state() == State.ADDING) {
            builder.dropCheck(check);
          } else {
            builder.setCheckState(
                check, isValid ? State.VALID : State.NOT_VALID, CheckConstraint.NO_VIEW_ID);
          }
          tables.set(
              table.id(),
              table.withColumns(
                  table.columns(), builder.createConstraints(), table.getFenceVersion()));
        }
      }
    }
  }

  private CreatedTable compileTable(DdlReader reader) {
    reader.tokens.acceptAll("create", "table");
    reader.tokens.acceptAll("if", "not", "exists");
    TableCompiler compiler = new TableCompiler(reader);
    return new CreatedTable(compiler.compileTable(tables.size(), script), compiler.getOptions());
  }

  private void alterTable(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    tokens.acceptAll("alter", "table");
    boolean skipsMissing = tokens.acceptAll("if", "exists");
    tokens.accept("only");
    String name = reader.readName();
    if (skipsMissing && findTable(tables, name) == null) {
      return;
    }
    do {
      Table table = getTable(tables, name);
      if (!currentRows.tryCompileAction(reader, table)) {
        alterColumns(reader, table);
      }
    } while (tokens.accept(","));
    tokens.expectEnd();
  }

  private void alterColumns(DdlReader reader, Table table) {
    if (script.version() == 0) {
      throw new SchemaException(
          "ALTER TABLE of columns and constraints is not supported in a lake's first schema;"
              + " declare them in CREATE TABLE");
    }
    // The views before and after an action read different versions of the table.
    views.completePlans();
    new TableAlteration(script, tables, views, sources.findWriter(table), reader, table)
        .compileAction();
    views.completePlans();
  }

  private void dropTables(DdlReader reader) {
    TokenReader tokens = reader.tokens;
    tokens.acceptAll("drop", "table");
    boolean skipsMissing = tokens.acceptAll("if", "exists");
    List<String> names = tokens.readList(reader::readName);
    boolean cascades = reader.readCascade();
    tokens.expectEnd();
    for (String name : names) {
      if (!skipsMissing || findTable(tables, name) != null) {
        dropTable(getTable(tables, name), cascades);
      }
    }
  }

  private void dropTable(Table table, boolean cascades) {
    SourceDeclaration source = sources.findWriter(table);
    if (source != null) {
      throw new SchemaException(
          "table %s cannot be dropped, because source %s writes it; drop the source first"
              .formatted(table, source.name()));
    }
    table.listCheckConstraints().forEach(check -> views.dropValidation(check.validationViewId()));
    currentRows.dropViews(table);
    views.dropDependants("table " + table, views.listReaders(table), cascades);
    tables.set(table.id(), table.markDropped(script.version()));
  }
}
