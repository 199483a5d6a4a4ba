package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;

/** The text of an expression and the columns that it reads, for messages about a refused row. */
record SqlFragment(CharSequence sql, List<Integer> columnIndexes) {
  /** Returns the row's values of the columns, such as {@code for a=1, b=NULL}. */
  String describeValues(RowBatch rows, int rowIndex) {
    return columnIndexes.stream()
        .map(columnIndex -> describeValue(rows, columnIndex, rowIndex))
        .collect(joining(", ", columnIndexes.isEmpty() ? "for every row" : "for ", ""));
  }

  ArithmeticException createOverflowError(ColumnType type, RowBatch rows, int rowIndex) {
    String range = type.precision() > ColumnType.MAX_COLUMN_PRECISION ? "64 bits" : type.toString();
    return new ArithmeticException(
        sql + " overflows " + range + " " + describeValues(rows, rowIndex));
  }

  private static String describeValue(RowBatch rows, int columnIndex, int rowIndex) {
    Column column = rows.table().columns().get(columnIndex);
    if (rows.isNull(columnIndex, rowIndex)) {
      return column.name() + "=NULL";
    }
    return column.name()
        + "="
        + (column.type().isVarchar()
            ? ValueText.quote(new String(rows.getBytes(columnIndex, rowIndex), UTF_8))
            : ValueText.format(column.type(), rows.getLong(columnIndex, rowIndex)));
  }
}
