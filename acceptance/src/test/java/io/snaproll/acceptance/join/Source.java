package io.snaproll.acceptance.join;

import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.List;

/**
 * An item of FROM: a table, a view, a CTE or a subquery in parentheses.
 *
 * @param uniqueColumns those in which no two rows agree, or none if that is not known
 * @param scanCount the tables that it reads, with repetitions, and 2 for each aggregation
 */
record Source(
    String sql,
    List<Value> columns,
    List<Value> uniqueColumns,
    List<ForeignKey> foreignKeys,
    long maxRowCount,
    int scanCount) {
  static Source describeTable(Table table) {
    // The name of a foreign key's column ends with its parent's.
    List<Value> columns =
        table.columns().stream()
            .map(c -> new Value(c.name(), c.type(), c.name().replaceFirst("^(f\\d+_)+", "")))
            .toList();
    return new Source(
        table.name(),
        columns,
        columns.subList(0, table.key().columns().size()),
        table.foreignKeys(),
        table.key().values().size(),
        1);
  }

  Source rename(String name) {
    return new Source(name, columns, uniqueColumns, foreignKeys, maxRowCount, scanCount);
  }

  List<Value> qualifyColumns(String alias) {
    return columns.stream().map(column -> column.rename(alias + "." + column.sql())).toList();
  }
}
