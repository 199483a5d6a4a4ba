package io.snaproll.schema;

import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses and compiles one CREATE TABLE statement. */
final class TableCompiler {
  private static final String VERSION_OPTION = "version_column";

  private final DdlReader reader;
  private final TokenReader tokens;
  private Map<String, String> options = Map.of();

  TableCompiler(DdlReader reader) {
    this.reader = reader;
    tokens = reader.tokens;
  }

  /** Compiles what follows CREATE TABLE. */
  Table compileTable(int id, ScriptContext script) {
    String name = reader.readName();
    TableElements elements = new TableElements(reader);
    tokens.expect("(");
    do {
      elements.parseElement();
    } while (tokens.accept(","));
    tokens.expect(")");
    options =
        reader.readOptions(
            VERSION_OPTION, CurrentRowsStatements.TIME_OPTION, CurrentRowsStatements.SORT_OPTION);
    String versionName = options.get(VERSION_OPTION);
    tokens.expectEnd();

    DdlReader.requireDistinct(elements.columns.stream().map(TableElements.DeclaredColumn::name));
    List<String> keyNames = elements.keyNames;
    if (keyNames.isEmpty()) {
      throw new SchemaException("table " + name + " needs a PRIMARY KEY");
    }
    DdlReader.requireDistinct(keyNames.stream());
    TableBuilder builder = new TableBuilder(script, name);
    for (TableElements.DeclaredColumn column : elements.columns) {
      builder.addColumn(column, keyNames.stream().anyMatch(column.name()::equalsIgnoreCase), false);
    }
    List<Column> columns = builder.listColumns();
    List<Integer> keyIndexes = keyNames.stream().map(key -> resolveColumn(columns, key)).toList();
    int versionIndex = resolveVersionColumn(columns, versionName, keyIndexes);
    var _ = builder.addChecks(elements.checks, CheckConstraint.State.VALID);
    return new Table(
        id, name, script.version(), columns, keyIndexes, versionIndex, builder.createConstraints());
  }

  /** Returns those of the CREATE TABLE statement that was compiled. */
  Map<String, String> getOptions() {
    return options;
  }

  private static int resolveVersionColumn(
      List<Column> columns, @Nullable String name, List<Integer> keyIndexes) {
    if (name == null) {
      throw new SchemaException("a table needs the option WITH (version_column = 'name')");
    }
    int versionIndex = resolveColumn(columns, name);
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

  private static int resolveColumn(List<Column> columns, String name) {
    int columnIndex = Column.findIndexInAnyCase(columns, name);
    if (columnIndex < 0) {
      throw new SchemaException("column " + name + " does not exist");
    }
    return columnIndex;
  }
}
