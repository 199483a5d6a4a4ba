package io.snaproll.ingest.source;

import com.google.common.base.Ascii;
import io.snaproll.schema.Column;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A table of the database and the lake's table that follows it. Columns correspond by name: exactly
 * or, failing that, in any case. The node fills the version column, so that has no counterpart.
 *
 * @param schemaName PostgreSQL's schema or MySQL's database; empty for the connection's default
 */
public record TableMapping(String schemaName, String tableName, Table table) {
  /** Marks a column of the database that the lake's table lacks. */
  public static final int IGNORED = -1;

  /** Types whose values never differ only in trailing spaces. */
  private static final Pattern PADDED_TYPE_NAME =
      Pattern.compile("(bpchar|char|character|uuid)(\\(\\d+\\))?");

  /**
   * Returns the index of the lake's column for each of {@code sourceColumns}, or {@link #IGNORED}.
   * A column that {@code ALTER TABLE} added to the lake may be missing while it has no value
   * ({@link AbsentColumns}). If the database later adds it with values, the connector throws {@link
   * CopyRequiredException}.
   *
   * @throws SourceStoppedException if another column is missing, or a type is not convertible
   */
  public int[] mapColumns(List<SourceColumn> sourceColumns) {
    List<String> names = sourceColumns.stream().map(SourceColumn::name).toList();
    int[] columnIndexes = new int[names.size()];
    Arrays.fill(columnIndexes, IGNORED);
    for (int i : table.listVisibleColumnIndexes()) {
      if (i == table.versionColumnIndex()) {
        continue;
      }
      Column column = table.columns().get(i);
      int sourceIndex = findName(names, column.name());
      if (sourceIndex >= 0) {
        requireConvertible(sourceColumns.get(sourceIndex), column);
        columnIndexes[sourceIndex] = i;
      } else if (i < table.initialColumnCount()) {
        throw createMissingColumnError(i);
      }
    }
    return columnIndexes;
  }

  /**
   * Like {@link #mapColumns}, for columns with the catalog's type names. It also refuses a key
   * column with which two rows of the database could get one key in the lake.
   */
  public int[] mapCatalogColumns(List<SourceColumn> sourceColumns) {
    int[] columnIndexes = mapColumns(sourceColumns);
    for (int i = 0; i < columnIndexes.length; i++) {
      SourceColumn column = sourceColumns.get(i);
      if (!table.keyColumnIndexes().contains(columnIndexes[i])) {
        continue;
      }
      if (sourceColumns.stream()
              .filter(c -> Ascii.equalsIgnoreCase(c.name(), column.name()))
              .count()
          > 1) {
        throw new SourceStoppedException(
            "%s has another column whose name differs from the key column %s only in case; rename it"
                .formatted(this, column.name()));
      }
      if (table.isPadded(columnIndexes[i])
          && column.kind() == SourceColumn.Kind.TEXT
          && !PADDED_TYPE_NAME.matcher(column.typeName()).matches()) {
        throw new SourceStoppedException(
            "key column %s of %s has type %s, whose trailing spaces count; table %s needs a VARCHAR"
                .formatted(column.name(), this, column.typeName(), table));
      }
    }
    return columnIndexes;
  }

  /** Throws {@link SourceStoppedException} unless both primary keys have the same columns. */
  public void requireKey(Collection<String> sourceKeyNames) {
    List<String> keyNames = RowText.listKeyNames(table);
    if (!toLowerCase(sourceKeyNames).equals(toLowerCase(keyNames))) {
      throw new SourceStoppedException(
          "the primary key of %s is %s, but that of table %s is %s; they need the same columns"
              .formatted(this, sourceKeyNames, table, keyNames));
    }
  }

  SourceStoppedException createMissingColumnError(int columnIndex) {
    return new SourceStoppedException(
        "%s has no column %s, which table %s declares; add it to the database, or drop it from that table"
            .formatted(this, table.columns().get(columnIndex).name(), table));
  }

  /** Returns the name of the database's table. */
  @Override
  public String toString() {
    return schemaName.isEmpty() ? tableName : schemaName + "." + tableName;
  }

  private void requireConvertible(SourceColumn sourceColumn, Column column) {
    if (!sourceColumn.kind().isConvertibleTo(column.type())) {
      throw new SourceStoppedException(
          "column %s of %s has type %s, which cannot be stored in the %s of table %s"
              .formatted(sourceColumn.name(), this, sourceColumn.typeName(), column.type(), table));
    }
  }

  private static int findName(List<String> names, String name) {
    return names.contains(name)
        ? names.indexOf(name)
        : IntStream.range(0, names.size())
            .filter(index -> Ascii.equalsIgnoreCase(names.get(index), name))
            .findFirst()
            .orElse(-1);
  }

  private static Set<String> toLowerCase(Collection<String> names) {
    return names.stream().map(Ascii::toLowerCase).collect(Collectors.toSet());
  }
}
