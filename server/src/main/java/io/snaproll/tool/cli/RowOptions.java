package io.snaproll.tool.cli;

import io.snaproll.schema.Column;
import io.snaproll.schema.RowText;
import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
  Map<Integer, List<String>> parseFilter(Table table) {
    Map<Integer, List<String>> filter = new TreeMap<>();
    groupValuesByName()
        .forEach(
            (name, values) -> {
              int index = table.findColumnIndex(name);
              if (index < 0) {
                throw refuseColumn(table, name);
              }
              filter.put(
                  index,
                  values.stream()
                      .map(value -> RowValidator.removePadding(table, index, value))
                      .toList());
            });
    return filter;
  }

  /**
   * Returns one condition for each name. It has the accepted values of every column, present or
   * dropped, that has the name and whose type can hold them.
   */
  List<Map<Integer, List<String>>> parseHistoryFilter(Table table) {
    List<Map<Integer, List<String>>> filter = new ArrayList<>();
    groupValuesByName()
        .forEach(
            (name, values) -> {
              List<Integer> indexes = listColumnIndexes(table, name);
              Map<Integer, List<String>> condition = new TreeMap<>();
              for (String value : values) {
                for (int index : selectColumnsForValue(table, indexes, value)) {
                  condition
                      .computeIfAbsent(index, _ -> new ArrayList<>())
                      .add(RowValidator.removePadding(table, index, value));
                }
              }
              filter.add(condition);
            });
    return filter;
  }

  /** Returns the present and the dropped columns that have {@code name}. */
  static List<Integer> listColumnIndexes(Table table, String name) {
    List<Integer> indexes = table.listIndexesEverNamed(name);
    if (indexes.isEmpty()) {
      throw refuseColumn(table, name);
    }
    return indexes;
  }

  /** A value that no column can hold selects them all, so that the search reports it. */
  private static List<Integer> selectColumnsForValue(
      Table table, List<Integer> indexes, String value) {
    List<Integer> selected =
        indexes.stream().filter(index -> canHold(table.columns().get(index), value)).toList();
    return selected.isEmpty() ? indexes : selected;
  }

  private static boolean canHold(Column column, String value) {
    try {
      if (!column.type().isVarchar()) {
        var _ = RowText.parseNumber(column, value);
      }
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private Map<String, List<String>> groupValuesByName() {
    Map<String, List<String>> valuesByName = new LinkedHashMap<>();
    for (String condition : conditions) {
      String[] parts = condition.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("--where '" + condition + "' is not COLUMN=VALUE");
      }
      valuesByName.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    return valuesByName;
  }

  private static IllegalArgumentException refuseColumn(Table table, String name) {
    return new IllegalArgumentException("table %s has no column '%s'".formatted(table, name));
  }
}
