package io.snaproll.schema;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a writer needs to know about a table in order to convert values for it.
 *
 * @param id tells it from a dropped table of its name; null from a node of an earlier release
 */
public record TableDescription(
    String name, List<Field> columns, String versionColumn, @Nullable Integer id) {
  public TableDescription(String name, List<Field> columns, String versionColumn) {
    this(name, columns, versionColumn, null);
  }

  /**
   * One column.
   *
   * @param scale the number of fraction digits of a DECIMAL, and otherwise 0
   * @param defaultValue the text of the value that an event gets if it omits the column
   * @param formerNames those that RENAME COLUMN has replaced
   */
  public record Field(
      String name,
      ColumnType.Kind type,
      int scale,
      boolean nullable,
      boolean primaryKey,
      @Nullable String defaultValue,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> formerNames) {
    public Field(
        String name, ColumnType.Kind type, int scale, boolean nullable, boolean primaryKey) {
      this(name, type, scale, nullable, primaryKey, null, List.of());
    }
  }

  private static final Field DELETED =
      new Field("_deleted", ColumnType.Kind.BOOLEAN, 0, true, false);

  public static TableDescription of(Table table) {
    return new TableDescription(
        table.name(),
        table.listVisibleColumnIndexes().stream().map(i -> describeColumn(table, i)).toList(),
        table.columns().get(table.versionColumnIndex()).name(),
        table.id());
  }

  public static Field describeColumn(Table table, int columnIndex) {
    Column column = table.columns().get(columnIndex);
    ColumnDefault defaultValue = table.getDetails(columnIndex).defaultValue();
    return new Field(
        column.name(),
        column.type().kind(),
        column.type().scale(),
        column.nullable(),
        table.keyColumnIndexes().contains(columnIndex),
        defaultValue == null ? null : defaultValue.getText(),
        table.getDetails(columnIndex).formerNames());
  }

  /** Returns a schema of only this table, without its constraints, that can parse its rows. */
  public Schema createSchema() {
    List<Column> tableColumns = new ArrayList<>();
    List<Integer> keyIndexes = new ArrayList<>();
    for (Field field : columns) {
      if (field.primaryKey) {
        keyIndexes.add(tableColumns.size());
      }
      int precision = field.type == ColumnType.Kind.DECIMAL ? ColumnType.MAX_COLUMN_PRECISION : 0;
      tableColumns.add(
          new Column(
              field.name, new ColumnType(field.type, precision, field.scale), field.nullable));
    }
    Table table =
        new Table(
            0,
            name,
            0,
            tableColumns,
            keyIndexes,
            Column.findIndex(tableColumns, versionColumn),
            Table.Constraints.ofTransientColumns(
                tableColumns, Collections.nCopies(columns.size(), TextType.TEXT)));
    return new Schema(
        0,
        List.of(table),
        ViewSet.EMPTY,
        List.of(),
        Schema.Dataflow.EMPTY,
        new ZoneResolver(null, null));
  }

  /** Matches {@code columnName} in any case, to a column or to {@code _deleted}. */
  public Optional<Field> findColumn(String columnName) {
    return Stream.concat(columns.stream(), Stream.of(DELETED))
        .filter(field -> Ascii.equalsIgnoreCase(field.name, columnName))
        .findFirst();
  }
}
