package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts single values of a {@link RowBatch} from and to text. */
public final class RowText {
  private RowText() {}

  /**
   * Returns a batch of one row that has only its key.
   *
   * @throws IllegalArgumentException unless {@code texts} has a valid value for each key column
   */
  public static RowBatch parseKey(Table table, List<String> texts) {
    if (texts.size() != table.keyColumnIndexes().size()) {
      throw new IllegalArgumentException(
          "a key of table %s has the values of %s".formatted(table, listKeyNames(table)));
    }
    RowBatch rows = new RowBatch(table, 1);
    rows.addRow();
    for (int i = 0; i < texts.size(); i++) {
      int columnIndex = table.keyColumnIndexes().get(i);
      Column column = table.columns().get(columnIndex);
      if (column.type().isVarchar()) {
        rows.setBytes(
            columnIndex, 0, table.toStoredText(columnIndex, texts.get(i)).getBytes(UTF_8));
      } else {
        rows.setLong(columnIndex, 0, parseNumber(column, texts.get(i)));
      }
    }
    return rows;
  }

  public static List<String> listKeyNames(Table table) {
    return table.keyColumnIndexes().stream().map(i -> table.columns().get(i).name()).toList();
  }

  /** Like {@link ValueText#parse}, with an error that names the column and the text. */
  public static long parseNumber(Column column, String text) {
    try {
      return ValueText.parse(column.type(), text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid %s=%s: %s".formatted(column.name(), ValueText.quote(text), e.getMessage()), e);
    }
  }

  public static @Nullable String formatValue(RowBatch rows, int columnIndex, int rowIndex) {
    if (rows.isNull(columnIndex, rowIndex)) {
      return null;
    }
    ColumnType type = rows.table().columns().get(columnIndex).type();
    return type.isVarchar()
        ? new String(rows.getBytes(columnIndex, rowIndex), UTF_8)
        : ValueText.format(type, rows.getLong(columnIndex, rowIndex));
  }
}
