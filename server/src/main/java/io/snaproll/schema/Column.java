package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import java.util.List;

/** A column of a table, or a dimension of a view. */
public record Column(String name, ColumnType type, boolean nullable) {
  static int findIndex(List<Column> columns, String name) {
    return Iterables.indexOf(columns, column -> column.name.equals(name));
  }

  static int findIndexInAnyCase(List<Column> columns, String name) {
    return ColumnDetails.isDroppedName(name)
        ? -1
        : Iterables.indexOf(columns, column -> Ascii.equalsIgnoreCase(column.name, name));
  }
}
