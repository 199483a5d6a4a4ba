package io.snaproll.schema;

import com.google.common.base.Splitter;
import io.snaproll.schema.CurrentRows.Kind;
import io.snaproll.schema.CurrentRows.Options;
import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the table options {@code time_column} and {@code sort_columns} into the views of {@link
 * CurrentRows}, and keeps those equal to their table through its later changes. The views are the
 * only record of the options. One thread uses it.
 */
final class CurrentRowsStatements {
  static final String TIME_OPTION = "time_column";
  static final String SORT_OPTION = "sort_columns";
  static final String DISCARD_SUFFIX = " DISCARD CURRENT ROWS";

  /** A read decodes all columns of each row. */
  private static final int MAX_COLUMN_COUNT = 1_000;

  private final ScriptContext script;
  private final List<Table> tables;
  private final ViewStatements views;

  /** {@code tables} is the list that the script's statements change. */
  CurrentRowsStatements(ScriptContext script, List<Table> tables, ViewStatements views) {
    this.script = script;
    this.tables = tables;
    this.views = views;
  }

  /**
   * Returns the statement by which an erasure replaces a table's rows at all snapshots. New DDL
   * cannot have it.
   */
  static String formatDiscard(Table table) {
    return "ALTER TABLE \"" + table.name() + '"' + DISCARD_SUFFIX;
  }

  /** Returns false, and reads nothing, if the action of ALTER TABLE is of another kind. */
  boolean tryCompileAction(DdlReader reader, Table table) {
    TokenReader tokens = reader.tokens;
    if (!script.isNew() && tokens.acceptAll("discard", "current", "rows")) {
      views.discardCurrentRows(table.id());
    } else if (tokens.acceptAll("set", "(")) {
      setOptions(table, reader.readOptionList(TIME_OPTION, SORT_OPTION));
    } else if (tokens.acceptAll("reset", "(")) {
      if (!Set.copyOf(tokens.readList(tokens::readName)).equals(Set.of(TIME_OPTION, SORT_OPTION))) {
        throw new SchemaException("use RESET (time_column, sort_columns); neither works alone");
      }
      tokens.expect(")");
      defineViews(table, null);
    } else {
      return false;
    }
    return true;
  }

  /** An absent option keeps its value. */
  void setOptions(Table table, Map<String, String> values) {
    String timeName = values.get(TIME_OPTION);
    String sortNames = values.get(SORT_OPTION);
    if (timeName == null && sortNames == null) {
      return;
    }
    Options previous = findOptions(table);
    if (previous == null && (timeName == null || sortNames == null)) {
      throw new SchemaException(
          "the current rows of table %s need both time_column and sort_columns".formatted(table));
    }
    int timeIndex =
        timeName == null
            ? Objects.requireNonNull(previous).timeIndex()
            : resolveColumn(table, TIME_OPTION, timeName);
    List<Integer> sortIndexes =
        sortNames == null
            ? Objects.requireNonNull(previous).sortIndexes()
            : Splitter.on(',')
                .splitToStream(sortNames)
                .map(name -> resolveColumn(table, SORT_OPTION, name))
                .toList();
    Column time = table.columns().get(timeIndex);
    if (!time.type().isTemporal()) {
      throw new SchemaException(
          "time_column %s is a %s; name a TIMESTAMPTZ or a DATE"
              .formatted(time.name(), time.type()));
    }
    if (sortIndexes.contains(timeIndex) || Set.copyOf(sortIndexes).size() < sortIndexes.size()) {
      throw new SchemaException(
          "sort_columns must be distinct, and not include time_column " + time.name());
    }
    if (previous == null) {
      // A failed backfill of the rows leaves their days.
      defineViews(table, null);
    }
    defineViews(table, new Options(timeIndex, sortIndexes));
  }

  void dropViews(Table table) {
    defineViews(table, null);
  }

  /** Follows a statement that may have changed a table. */
  void updateViews() {
    for (int tableId : views.listTablesWithCurrentRows()) {
      Table table = tables.get(tableId);
      defineViews(table, findOptions(table));
    }
  }

  private static int resolveColumn(Table table, String optionName, String columnName) {
    int index = Column.findIndexInAnyCase(table.columns(), columnName.strip());
    if (index < 0) {
      throw new SchemaException(
          "%s names %s, which is no column of table %s"
              .formatted(optionName, ValueText.quote(columnName), table));
    }
    return index;
  }

  private @Nullable Options findOptions(Table table) {
    CurrentRows rows = views.findCurrentRows(table.id(), Kind.ROWS);
    return rows == null ? null : rows.options();
  }

  private void defineViews(Table table, @Nullable Options options) {
    if (options != null && table.columns().size() > MAX_COLUMN_COUNT) {
      throw new SchemaException(
          "table %s has %d columns, and current rows can have %d"
              .formatted(table, table.columns().size(), MAX_COLUMN_COUNT));
    }
    for (Kind kind : Kind.values()) {
      CurrentRows previous = views.findCurrentRows(table.id(), kind);
      if (options == null) {
        views.dropCurrentRows(table.id(), kind);
      } else if (previous == null
          || !previous.options().equals(options)
          || !previous.hasColumnsOf(table)) {
        views.defineCurrentRows(new CurrentRows(kind, table, options));
      }
    }
  }
}
