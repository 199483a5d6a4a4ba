package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static java.util.Objects.requireNonNull;

import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.PublishedRows;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.AnswerComparator.Comparison;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Compares the Iceberg table of a table's current rows with a recompute from the events, at the
 * snapshot that Iceberg's names. A row must also be in the partition of its day. One thread uses
 * it.
 */
record PublishedRowsCheck(Lake lake, Workspace workspace, DuckDb database, PrintWriter log) {
  Comparison compareRows(String tableName, PublishedRows published, int maxListedCount)
      throws IOException {
    long snapshotId = published.snapshotId();
    SnapshotSql snapshot = SnapshotSql.load(lake, snapshotId);
    SchemaCatalog.Versions versions = lake.catalog().getVersions();
    View view =
        snapshot
            .getSchema()
            .findView(tableName)
            .filter(rows -> !versions.isDiscarded(rows, snapshotId) || !isBeingErased(rows))
            .orElseThrow(() -> new IOException("an erasure is replacing its rows"));
    Table table = snapshot.getSchema().tables().get(view.tables().getFirst().id());
    log.printf("%s: comparing the Iceberg table at snapshot %d%n", view, snapshotId);
    var context =
        new RecomputeEngine.Context(lake.store(), snapshot.getSchema(), workspace, database, log);
    loadFiles(view, published);
    try (RecomputeEngine engine = new DuckDbEngine(context)) {
      engine.openTable(table, snapshot.listSources(table)).retainRows();
      engine.evaluateView(view);
    }
    String time = view.dimensions().get(requireNonNull(view.findRowKey()).timeIndex()).name();
    database.execute(
        """
        CREATE OR REPLACE TABLE _differences AS
        SELECT * EXCLUDE (_weight), sum(_weight) AS _excess_count FROM (
          SELECT %s, CAST(%s AS DATE) AS _day, -1 AS _weight FROM _groups
          UNION ALL SELECT *, 1 FROM _published)
        GROUP BY ALL HAVING _excess_count <> 0;
        DROP TABLE _published
        """
            .formatted(formatColumns(view), quoteName(time)));
    return new Comparison(
        0,
        database.countRows("FROM _differences"),
        database.queryStrings(
            "SELECT concat(%s, _differences) FROM _differences ORDER BY ALL LIMIT %d"
                .formatted(Sql.quoteText("iceberg-current/" + tableName + " "), maxListedCount)));
  }

  /** It comes before the recompute, which may outlast the files. */
  private boolean isBeingErased(View rows) {
    Erasures erasures = lake.catalog().getErasures();
    return erasures.phase() != Erasures.Phase.COMPLETE
        && erasures.last().tableId() == rows.tables().getFirst().id();
  }

  private void loadFiles(View view, PublishedRows published) throws IOException {
    database.execute(
        "CREATE OR REPLACE TABLE _published (%s, _day DATE)"
            .formatted(
                joinList(
                    view.dimensions(), column -> quoteName(column.name()) + " " + column.type())));
    for (PublishedRows.File file : published.files()) {
      // DuckDB caches a file's content by its path.
      Path copy = workspace.getDirectory().resolve(Path.of(file.key()).getFileName());
      if (!lake.store().getFile(file.key(), copy)) {
        throw new IOException(lake.store().locate(file.key()) + " is missing");
      }
      database.execute(
          "INSERT INTO _published SELECT %s, DATE '1970-01-01' + CAST(%s AS INTEGER) FROM read_parquet(%s, hive_partitioning = false)"
              .formatted(formatColumns(view), file.epochDay(), Sql.quotePath(copy.toString())));
      Files.delete(copy);
    }
  }

  private static String formatColumns(View view) {
    return joinList(view.dimensions(), column -> quoteName(column.name()));
  }
}
