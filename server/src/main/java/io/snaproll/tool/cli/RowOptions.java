package io.snaproll.tool.cli;

import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The {@code --table} and {@code --where} options. */
@SuppressWarnings("NullAway.Init")
final class RowOptions {
  @Option(names = "--table", paramLabel = "NAME", required = true, description = "The table.")
  private String tableName;

  @Option(
      names = "--where",
      paramLabel = "COLUMN=VALUE",
      description = "Selects rows. Repeat it for further columns, or for other values of one.")
  private List<String> conditions = new ArrayList<>();

  Table getTable(Schema schema) {
    return schema
        .findTable(tableName)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--table '%s' is not one of %s".formatted(tableName, schema.namedTables())));
  }

  /** Returns the accepted values by column index. */
  Map<Integer, List<String>> parseFilter(Table table, boolean allowsDroppedColumns) {
    Map<Integer, List<String>> filter = new TreeMap<>();
    for (String condition : conditions) {
      String[] parts = condition.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("--where '" + condition + "' is not COLUMN=VALUE");
      }
      int columnIndex = getColumnIndex(table, parts[0], allowsDroppedColumns);
      filter
          .computeIfAbsent(columnIndex, _ -> new ArrayList<>())
          .add(RowValidator.removePadding(table, columnIndex, parts[1]));
    }
    return filter;
  }

  /** A name selects a dropped column only if no present one has it. */
  static int getColumnIndex(Table table, String name, boolean allowsDroppedColumns) {
    int index = table.findColumnIndex(name);
    if (index >= 0) {
      return index;
    }
    List<Integer> droppedIndexes = table.listIndexesEverNamed(name);
    if (!allowsDroppedColumns || droppedIndexes.isEmpty()) {
      throw new IllegalArgumentException("table %s has no column '%s'".formatted(table, name));
    }
    return droppedIndexes.getLast();
  }
}
