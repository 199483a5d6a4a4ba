package io.snaproll.sql;

import static java.util.stream.Collectors.joining;

import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.value.SqlType;
import java.util.List;
import java.util.Set;

/**
 * Empty tables in an engine's catalog, by which a client finds the columns that it can insert. No
 * statement reads them. Stateless.
 */
final class TableStubs {
  static final String DROP_SQL =
      """
      DO $$ DECLARE name regclass; BEGIN
        FOR name IN SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind = 'r'
        LOOP EXECUTE 'DROP TABLE ' || name; END LOOP;
      END $$\
      """;

  /** Each takes milliseconds and files in every engine. */
  private static final int MAX_TABLE_COUNT = 200;

  private static final int MAX_COLUMN_COUNT = 1_600;
  private static final int MAX_KEY_COLUMN_COUNT = 32;
  private static final Set<String> SYSTEM_COLUMN_NAMES =
      TokenReader.splitWords("tableoid xmin cmin xmax cmax ctid");

  private TableStubs() {}

  /** Returns a script for each of the first tables that PostgreSQL can have. */
  static List<String> formatScripts(List<Table> tables) {
    return tables.stream()
        .filter(
            table ->
                table.listVisibleColumns().size() <= MAX_COLUMN_COUNT
                    && table.keyColumnIndexes().size() <= MAX_KEY_COLUMN_COUNT
                    && table.listVisibleColumns().stream()
                        .noneMatch(column -> SYSTEM_COLUMN_NAMES.contains(column.name())))
        .limit(MAX_TABLE_COUNT)
        .map(TableStubs::formatScript)
        .toList();
  }

  /** No name of the lake has a space, so that of the key's index is free. */
  private static String formatScript(Table table) {
    return """
    CREATE TABLE public."%1$s" (%2$s, CONSTRAINT "key %3$d" PRIMARY KEY (%4$s));
    GRANT INSERT ON public."%1$s" TO PUBLIC\
    """
        .formatted(
            table.name(),
            table.listVisibleColumns().stream()
                .map(TableStubs::formatColumn)
                .collect(joining(", ")),
            table.id(),
            table.keyColumnIndexes().stream()
                .map(index -> '"' + table.columns().get(index).name() + '"')
                .collect(joining(", ")));
  }

  private static String formatColumn(Column column) {
    SqlType type = SqlType.of(column.type());
    return "\"%s\" %s%s"
        .formatted(
            column.name(),
            type == SqlType.NUMERIC ? column.type() : type,
            column.nullable() ? "" : " NOT NULL");
  }
}
