package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The tables whose rows belong to sellers, and so are never reference data: those with a column of
 * the dimension's name, and those with columns that are named after the primary key of such a
 * table. For {@code orders.id} those names are {@code order_id} and {@code orders_id}, and for any
 * other key its own. One thread uses it.
 */
final class SellerTables {
  private SellerTables() {}

  static Set<Integer> findTableIds(List<Table> tables, String dimensionName) {
    ListMultimap<String, Table> tablesByColumn = ArrayListMultimap.create();
    for (Table table : Iterables.filter(tables, table -> !table.isDropped())) {
      table
          .columns()
          .forEach(column -> tablesByColumn.put(Ascii.toLowerCase(column.name()), table));
    }
    Set<Integer> ids = new HashSet<>();
    Deque<Table> pending = new ArrayDeque<>(tablesByColumn.get(Ascii.toLowerCase(dimensionName)));
    while (!pending.isEmpty()) {
      Table parent = pending.remove();
      if (!ids.add(parent.id())) {
        continue;
      }
      for (List<String> names : listKeyNames(parent)) {
        tablesByColumn.get(names.getFirst()).stream()
            .filter(table -> !ids.contains(table.id()))
            .filter(table -> hasColumns(table, names))
            .forEach(pending::add);
      }
    }
    return ids;
  }

  /**
   * Returns whether {@code table} names the key of another of the sellers' tables, which its
   * earlier version {@code declared} did not.
   */
  static boolean hasNewParent(
      Table declared, Table table, List<Table> tables, String dimensionName) {
    List<Table> others = tables.stream().filter(other -> other.id() != table.id()).toList();
    Set<Integer> ids = findTableIds(others, dimensionName);
    return others.stream()
        .filter(other -> ids.contains(other.id()))
        .flatMap(parent -> listKeyNames(parent).stream())
        .anyMatch(names -> hasColumns(table, names) && !hasColumns(declared, names));
  }

  private static boolean hasColumns(Table table, List<String> names) {
    return names.stream().allMatch(name -> Column.findIndexInAnyCase(table.columns(), name) >= 0);
  }

  /** Returns the column names by which a table can refer to one of {@code tables}. */
  static Stream<String> streamKeyNames(List<Table> tables) {
    return tables.stream().flatMap(table -> listKeyNames(table).stream()).flatMap(List::stream);
  }

  private static List<List<String>> listKeyNames(Table table) {
    List<String> names =
        table.keyColumnIndexes().stream()
            .map(index -> Ascii.toLowerCase(table.columns().get(index).name()))
            .toList();
    if (!names.equals(List.of("id"))) {
      return List.of(names);
    }
    String name = Ascii.toLowerCase(table.name());
    return List.of(List.of(name + "_id"), List.of(name.replaceFirst("s$", "") + "_id"));
  }
}
