package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.List;

/** The table and the columns that an INSERT or a COPY FROM fills. Immutable. */
record EventTarget(Table table, List<Column> columns) {
  private static final Column DELETED = new Column("_deleted", ColumnType.BOOLEAN, true);

  /** Names match in any case. Without a list of columns, the target has all of the table's. */
  static EventTarget resolve(Statement.TableName name, Schema schema) {
    Table table =
        schema.namedTables().stream()
            .filter(candidate -> Ascii.equalsIgnoreCase(candidate.name(), name.table()))
            .findFirst()
            .orElseThrow(
                () ->
                    SqlState.UNDEFINED_TABLE.createError(
                        "table %s does not exist; the tables are %s"
                            .formatted(ValueText.quote(name.table()), schema.namedTables())));
    List<Column> fields = new ArrayList<>(table.listVisibleColumns());
    fields.add(DELETED);
    List<Column> columns = new ArrayList<>();
    for (String columnName : name.columns()) {
      Column column =
          fields.stream()
              .filter(field -> Ascii.equalsIgnoreCase(field.name(), columnName))
              .findFirst()
              .orElseThrow(
                  () ->
                      SqlState.UNDEFINED_COLUMN.createError(
                          "column %s of table %s does not exist"
                              .formatted(ValueText.quote(columnName), table)));
      if (columns.contains(column)) {
        throw SqlState.DUPLICATE_COLUMN.createError("column " + column.name() + " is repeated");
      }
      columns.add(column);
    }
    return new EventTarget(table, columns.isEmpty() ? table.listVisibleColumns() : columns);
  }

  /** As in PostgreSQL, an INSERT without a list of columns may omit the last ones. */
  static EventTarget resolve(Statement.TableName name, Schema schema, int valueCount) {
    EventTarget target = resolve(name, schema);
    int columnCount = target.columns.size();
    if (valueCount > columnCount || (valueCount < columnCount && !name.columns().isEmpty())) {
      throw SqlState.SYNTAX_ERROR.createError(
          "INSERT has %d values for %d columns".formatted(valueCount, columnCount));
    }
    return new EventTarget(target.table, target.columns.subList(0, valueCount));
  }

  SqlType getType(int column) {
    return SqlType.of(columns.get(column).type());
  }
}
