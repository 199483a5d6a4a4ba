package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static io.snaproll.tool.verify.Sql.quoteText;
import static java.util.stream.Collectors.joining;

import io.snaproll.common.Json;
import io.snaproll.lake.Lake;
import io.snaproll.schema.Column;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Searches the events of one table up to a snapshot in DuckDB. It scans the files in batches, so
 * the local disk never holds more than one batch of a lake on S3. One thread uses it.
 */
public final class RowHistory {
  private static final long BATCH_ROW_COUNT = 50_000_000;

  private final Workspace workspace;
  private final DuckDb database;
  private final LocalFiles files;
  private final SnapshotSql snapshot;
  private final Table table;
  private final List<EventSource> sources;
  private final String key;
  private final PrintWriter log;

  public RowHistory(
      Lake lake, SnapshotSql snapshot, Table table, Workspace workspace, PrintWriter log)
      throws IOException {
    this.workspace = workspace;
    this.snapshot = snapshot;
    this.table = table;
    this.log = log;
    database = workspace.openDatabase();
    files = new LocalFiles(lake.store(), workspace.getDirectory());
    sources = snapshot.selectTable(table, objectKey -> objectKey).sources();
    key = joinList(table.keyColumnIndexes(), TableSql::formatAlias);
  }

  /**
   * Returns the keys of which any version meets all {@code conditions}. A condition has the
   * accepted values by column index, and is met by any of its columns.
   */
  public List<List<String>> findKeys(List<Map<Integer, List<String>>> conditions)
      throws IOException {
    String filter =
        conditions.stream()
            .map(condition -> streamMatches(condition).collect(joining(" OR ", "(", ")")))
            .collect(joining(" AND "));
    scanEvents("_keys", "SELECT DISTINCT %s FROM _events WHERE %s".formatted(key, filter), 0);
    List<Integer> indexes = table.keyColumnIndexes();
    return database
        .queryStrings(
            "SELECT to_json([%s]) FROM (SELECT DISTINCT %s FROM (SELECT %s FROM _keys)) ORDER BY 1"
                .formatted(
                    joinList(
                        indexes,
                        i -> "CAST(%s AS VARCHAR)".formatted(quoteName(getColumn(i).name()))),
                    joinList(indexes, i -> AnswerComparator.formatText(getColumn(i))),
                    joinList(indexes, this::formatNamedColumn)))
        .stream()
        .map(json -> List.of(Json.MAPPER.readValue(json, String[].class)))
        .toList();
  }

  /**
   * Writes, as CSV, each row that differs from snapshot {@code fromId} and matches {@code filter}
   * before or after. Returns the number of such keys.
   */
  public long writeChanges(long fromId, Map<Integer, List<String>> filter, Writer output)
      throws IOException {
    long lastOldCommit = snapshot.findLastCommit(table, fromId);
    // A delete, or a move to another seller, matches the filter only by an earlier event.
    scanEvents(
        "_keys",
        "SELECT %s FROM _events WHERE %s"
            .formatted(key, filter.isEmpty() ? "_commit > " + lastOldCommit : formatFilter(filter)),
        filter.isEmpty() ? lastOldCommit : 0);
    scanEvents("_matches", "FROM _events SEMI JOIN _keys USING (%s)".formatted(key), 0);
    selectLiveRows("_old", lastOldCommit);
    selectLiveRows("_new", Long.MAX_VALUE);
    database.execute(
        """
        CREATE TABLE _changed AS
        SELECT %1$s, count(*) = 2 AS _is_update FROM (
          SELECT * EXCLUDE (_is_new), any_value(_is_new) AS _is_new
          FROM (SELECT *, false AS _is_new FROM _old UNION ALL SELECT *, true FROM _new)
          GROUP BY ALL HAVING count(*) = 1)
        GROUP BY %1$s HAVING bool_or(%2$s)
        """
            .formatted(key, formatFilter(filter)));
    Path file = workspace.getDirectory().resolve("changes.csv");
    database.execute(
        """
        COPY (
          SELECT _change, %1$s FROM (
            SELECT if(_is_update, 'update_before', 'delete') AS _change, %2$s
            FROM _old JOIN _changed USING (%3$s)
            UNION ALL SELECT if(_is_update, 'update_after', 'insert'), %2$s
            FROM _new JOIN _changed USING (%3$s)) AS _rows
          ORDER BY %4$s, _change DESC
        ) TO %5$s (FORMAT csv, HEADER true)
        """
            .formatted(
                joinList(table.listVisibleColumns(), RowHistory::formatCsvField),
                joinList(listColumnIndexes(), this::formatNamedColumn),
                key,
                joinList(RowText.listKeyNames(table), name -> "_rows." + quoteName(name)),
                quoteText(file.toString())));
    try (Reader reader = Files.newBufferedReader(file)) {
      reader.transferTo(output);
    }
    output.flush();
    return database.countRows("FROM _changed");
  }

  private void selectLiveRows(String name, long lastCommit) throws IOException {
    database.execute(
        """
        CREATE TABLE %s AS SELECT %s FROM _matches WHERE _commit <= %d
        QUALIFY row_number() OVER (
          PARTITION BY %s ORDER BY %s DESC, _deleted DESC, _commit DESC, _row DESC) = 1 AND NOT _deleted
        """
            .formatted(
                name,
                joinList(listColumnIndexes(), TableSql::formatAlias),
                lastCommit,
                key,
                TableSql.formatAlias(table.versionColumnIndex())));
  }

  /** Stores the rows of a query over {@code _events}, for the files after {@code skippedCommit}. */
  private void scanEvents(String name, String query, long skippedCommit) throws IOException {
    defineEvents(List.of());
    database.execute("CREATE TABLE %s AS %s".formatted(name, query));
    List<EventSource> selected =
        sources.stream().filter(s -> s.lastCommit() > skippedCommit).toList();
    long totalCount = selected.stream().mapToLong(EventSource::rowCount).sum();
    long scannedCount = 0;
    for (int end = 0; end < selected.size(); ) {
      log.printf("%s: scanning events %,d of %,d%n", table, scannedCount, totalCount);
      int start = end;
      long endCount = scannedCount + BATCH_ROW_COUNT;
      do {
        scannedCount += selected.get(end++).rowCount();
      } while (end < selected.size()
          && (scannedCount < endCount
              || selected.get(end).path().equals(selected.get(end - 1).path())));
      defineEvents(selected.subList(start, end));
      database.execute("INSERT INTO %s %s".formatted(name, query));
      files.deleteDownloads();
    }
  }

  private void defineEvents(List<EventSource> batch) throws IOException {
    List<EventSource> local = files.prepareFiles(batch);
    database.execute(
        "CREATE OR REPLACE VIEW _events AS SELECT %s, _deleted, CAST(_commit AS BIGINT) AS _commit, CAST(_row AS BIGINT) AS _row FROM (%s)"
            .formatted(
                joinList(
                    IntStream.range(0, table.columns().size()).boxed().toList(),
                    i ->
                        "CAST(%1$s AS %2$s) AS %1$s"
                            .formatted(TableSql.formatAlias(i), getColumn(i).type())),
                new TableSql(table, local).formatEventQuery()));
  }

  private String formatFilter(Map<Integer, List<String>> filter) {
    return filter.isEmpty() ? "true" : streamMatches(filter).collect(joining(" AND "));
  }

  private Stream<String> streamMatches(Map<Integer, List<String>> textsByColumnIndex) {
    return textsByColumnIndex.entrySet().stream()
        .map(
            entry ->
                "%s IN (%s)"
                    .formatted(
                        TableSql.formatAlias(entry.getKey()),
                        joinList(
                            entry.getValue(),
                            text -> formatLiteral(getColumn(entry.getKey()), text))));
  }

  /** DuckDB's cast would round, so the text is checked first. */
  private static String formatLiteral(Column column, String text) {
    String exact =
        column.type().isVarchar()
            ? text
            : ValueText.format(column.type(), RowText.parseNumber(column, text));
    return "CAST(%s AS %s)".formatted(quoteText(exact), column.type());
  }

  private static String formatCsvField(Column column) {
    return column.type().isVarchar()
        ? AnswerComparator.escapeFormula(column.name())
        : AnswerComparator.formatText(column);
  }

  private String formatNamedColumn(int index) {
    return TableSql.formatAlias(index) + " AS " + quoteName(getColumn(index).name());
  }

  private Column getColumn(int index) {
    return table.columns().get(index);
  }

  private List<Integer> listColumnIndexes() {
    return table.listVisibleColumnIndexes();
  }
}
