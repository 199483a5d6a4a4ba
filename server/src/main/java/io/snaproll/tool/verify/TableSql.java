package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;

import io.snaproll.schema.ColumnDefault;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * DuckDB SQL that yields a table's live rows from {@code sources}, which are in event order.
 *
 * <p>Each event gets a unique position, ({@code _commit}, {@code _row}), that follows event order.
 * The live rows are the events that are neither deletes nor at a superseded position. Most keys
 * have one event, so only those with a repeated hash are ranked; a collision merely adds rows to
 * the ranking. journal/verify.md compares this with other forms.
 *
 * <p>Table columns are renamed by index, to {@code c0}, {@code c1} and so on, because a column
 * named {@code file_index} or {@code file_row_number} would hide DuckDB's virtual column.
 */
record TableSql(Table table, List<EventSource> sources) {
  /** A named query over {@code _events} and the preceding stage. */
  record Stage(String name, String query) {}

  /** Returns a statement that needs nothing but the files. */
  String formatCreateView() {
    return formatView("CREATE VIEW", table, table.listVisibleColumnIndexes(), listStages(), "");
  }

  /**
   * Returns a statement that defines the table with the column names of {@code shape}, and reads
   * the last stage from a table, as computed for all sources. A column that was added after a view
   * is left out, because it would hide an alias of the same name.
   */
  String formatCreateBatchView(Table shape) {
    return formatCreateBatchView(shape, shape.listVisibleColumnIndexes());
  }

  /** Like {@link #formatCreateBatchView(Table)}, with every column at its index in the table. */
  String formatCreateStoredView() {
    return formatCreateBatchView(table, listColumnIndexes());
  }

  private String formatCreateBatchView(Table shape, List<Integer> columnIndexes) {
    String filter =
        sources.isEmpty()
            ? "false"
            : "_commit BETWEEN %d AND %d"
                .formatted(sources.getFirst().firstCommit(), sources.getLast().lastCommit());
    // A view that a schema change created may overflow on a superseded row, so its WHERE clause
    // must not be pushed into the scan.
    return formatView(
        "CREATE TEMPORARY VIEW",
        shape,
        columnIndexes,
        List.of(new Stage("_superseded", "FROM main._superseded WHERE " + filter)),
        table.schemaVersion() > 0 ? " OFFSET 0" : "");
  }

  /** Returns the queries that lead to {@code _superseded}, the positions of the losing events. */
  List<Stage> listStages() {
    String key = joinList(table.keyColumnIndexes(), TableSql::formatAlias);
    String version = formatAlias(table.versionColumnIndex());
    return List.of(
        new Stage(
            "_repeated",
            "SELECT hash(%s) AS _hash FROM _events GROUP BY _hash HAVING count(*) > 1"
                .formatted(key)),
        new Stage(
            "_candidates",
            """
            SELECT %1$s, %2$s AS _version, _deleted, _commit, _row
              FROM _events SEMI JOIN _repeated ON hash(%1$s) = _hash\
            """
                .formatted(key, version)),
        new Stage(
            "_superseded",
            """
            SELECT _commit, _row FROM _candidates QUALIFY row_number() OVER (
                PARTITION BY %s ORDER BY _version DESC, _deleted DESC, _commit DESC, _row DESC) > 1\
            """
                .formatted(key)));
  }

  /**
   * Splits the sources into at least one batch; only a single source exceeds {@code maxRowCount}.
   */
  List<TableSql> splitIntoBatches(long maxRowCount) {
    List<TableSql> batches = new ArrayList<>();
    int startIndex = 0;
    long rowCount = 0;
    for (int index = 0; index < sources.size(); index++) {
      if (index > startIndex && rowCount + sources.get(index).rowCount() > maxRowCount) {
        batches.add(new TableSql(table, sources.subList(startIndex, index)));
        startIndex = index;
        rowCount = 0;
      }
      rowCount += sources.get(index).rowCount();
    }
    batches.add(new TableSql(table, sources.subList(startIndex, sources.size())));
    return batches;
  }

  /**
   * Returns the query behind {@code _events}: every accepted event, with its position. A count
   * decodes the first column, so that is the cheapest one.
   */
  String formatEventQuery() {
    if (sources.isEmpty()) {
      return "  SELECT false AS _deleted, %s, 0 AS _commit, 0 AS _row WHERE false"
          .formatted(joinList(listColumnIndexes(), index -> "NULL AS " + formatAlias(index)));
    }
    List<String> scans = new ArrayList<>();
    int startIndex = 0;
    for (int index = 1; index <= sources.size(); index++) {
      EventSource first = sources.get(startIndex);
      if (index == sources.size()
          || sources.get(index).isPacked() != first.isPacked()
          || sources.get(index).columnCount() != first.columnCount()) {
        List<EventSource> files = sources.subList(startIndex, index);
        scans.add(first.isPacked() ? formatPackedScan(files) : formatSmallScan(files));
        startIndex = index;
      }
    }
    return String.join("\n  UNION ALL\n", scans);
  }

  private String formatPackedScan(List<EventSource> files) {
    return formatScan(files, "_snapshot_id AS _commit, _ordinal AS _row")
        + "\n  WHERE _snapshot_id BETWEEN %d AND %d"
            .formatted(files.getFirst().firstCommit(), files.getLast().lastCommit());
  }

  private String formatSmallScan(List<EventSource> files) {
    String position =
        "%d + CAST(file_index AS BIGINT) AS _commit, file_row_number AS _row"
            .formatted(files.getFirst().firstCommit());
    return formatScan(files, position) + formatRejectionFilter(files);
  }

  private String formatView(
      String command, Table shape, List<Integer> columnIndexes, List<Stage> stages, String suffix) {
    return """
    %s %s AS
    WITH _events AS NOT MATERIALIZED (
    %s
    )%s
    SELECT
    %s
    FROM _events ANTI JOIN _superseded USING (_commit, _row)
    WHERE NOT _deleted%s;\
    """
        .formatted(
            command,
            quoteName(table.name()),
            formatEventQuery(),
            stages.stream()
                .map(stage -> ", %s AS (\n  %s\n)".formatted(stage.name, stage.query))
                .collect(Collectors.joining()),
            columnIndexes.stream()
                .map(index -> formatColumn(shape, index))
                .collect(Collectors.joining(",\n")),
            suffix);
  }

  /** A type of {@code shape} may be too narrow for the later values of a column that it ignores. */
  private String formatColumn(Table shape, int index) {
    return "  CAST(%s AS %s) AS %s"
        .formatted(
            formatAlias(index),
            table.columns().get(index).type(),
            quoteName(shape.columns().get(index).name()));
  }

  /** The files have the same columns, which may be fewer or more than the table's. */
  private String formatScan(List<EventSource> files, String position) {
    int columnCount = files.getFirst().columnCount();
    List<String> paths =
        files.stream()
            .map(EventSource::path)
            .distinct()
            .map(path -> "    " + Sql.quotePath(path))
            .toList();
    return """
      SELECT _deleted, %1$s, %2$s
      FROM read_parquet([
    %3$s
      ], hive_partitioning = false%5$s) AS _files(%4$s)\
    """
        .formatted(
            joinList(listColumnIndexes(), index -> formatValue(index, columnCount)),
            position,
            String.join(",\n", paths),
            joinList(IntStream.range(0, columnCount).boxed().toList(), TableSql::formatAlias),
            files.getFirst().mayBeNarrow() ? ", union_by_name = true" : "");
  }

  private String formatValue(int columnIndex, int fileColumnCount) {
    ColumnDefault missingValue = table.findMissingValue(columnIndex);
    return columnIndex < fileColumnCount
        ? formatAlias(columnIndex)
        : "CAST(%s AS %s) AS %s"
            .formatted(
                missingValue == null ? "NULL" : Sql.quoteText(missingValue.getText()),
                table.columns().get(columnIndex).type(),
                formatAlias(columnIndex));
  }

  private static String formatRejectionFilter(List<EventSource> files) {
    List<String> rejected = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      for (int requestIndex : files.get(fileIndex).rejectedRequestIndexes()) {
        rejected.add(Long.toString(((long) fileIndex << Integer.SIZE) + requestIndex));
      }
    }
    return rejected.isEmpty()
        ? ""
        : "\n  WHERE (CAST(file_index AS BIGINT) << 32) + _request NOT IN (SELECT unnest([%s]))"
            .formatted(String.join(", ", rejected));
  }

  private List<Integer> listColumnIndexes() {
    return IntStream.range(0, table.columns().size()).boxed().toList();
  }

  static String formatAlias(int columnIndex) {
    return "c" + columnIndex;
  }
}
