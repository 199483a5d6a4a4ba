package io.snaproll.ingest.parse;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import io.snaproll.schema.ColumnDetails;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Refuses a row from before a RENAME COLUMN, whose value would be skipped as an unknown field. A
 * field with a former name may be skipped only beside the column's current name, and only if that
 * has never been the name of another column. The parsing thread owns it.
 */
public final class FormerNames {
  private final Table table;
  private final Supplier<ImmutableListMultimap<String, Integer>> columnIndexesByName;
  private final Set<String> skippedNames = new HashSet<>();

  FormerNames(Table table) {
    this.table = table;
    columnIndexesByName = Suppliers.memoize(() -> indexColumns(table));
  }

  /** Returns the indexes of the columns that are not dropped, by each of their former names. */
  private static ImmutableListMultimap<String, Integer> indexColumns(Table table) {
    ImmutableListMultimap.Builder<String, Integer> indexes = ImmutableListMultimap.builder();
    for (int columnIndex : table.listVisibleColumnIndexes()) {
      table.getDetails(columnIndex).formerNames().forEach(name -> indexes.put(name, columnIndex));
    }
    return indexes.build();
  }

  public static IllegalArgumentException createError(String name, String columnName) {
    return new IllegalArgumentException(
        "field %s is a former name of column %s".formatted(ValueText.quote(name), columnName));
  }

  void clearSkippedNames() {
    skippedNames.clear();
  }

  void addSkippedName(String name) {
    if (columnIndexesByName.get().containsKey(name)) {
      skippedNames.add(name);
    }
  }

  /** {@code claimed} tells, by column index, which columns the row has named. */
  void checkSkippedNames(boolean[] claimed) {
    if (skippedNames.isEmpty()) {
      return;
    }
    for (String name : skippedNames) {
      for (int columnIndex : columnIndexesByName.get().get(name)) {
        if (!claimed[columnIndex] || hasReusedName(columnIndex)) {
          throw createError(name, table.columns().get(columnIndex).name());
        }
      }
    }
  }

  private boolean hasReusedName(int columnIndex) {
    String name = table.columns().get(columnIndex).name();
    for (int i = 0; i < table.columns().size(); i++) {
      ColumnDetails details = table.getDetails(i);
      if (i != columnIndex
          && (name.equals(details.droppedName()) || details.formerNames().contains(name))) {
        return true;
      }
    }
    return false;
  }
}
