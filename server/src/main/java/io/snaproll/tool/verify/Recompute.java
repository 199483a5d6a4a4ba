package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;

import io.snaproll.schema.Schema;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.TableSql.Stage;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;

/**
 * Finds the live rows of one table in DuckDB, and evaluates its additive views from their own SQL.
 *
 * <p>DuckDB can spill one large operator, but runs out of memory when a query has two. So each
 * stage is a statement of its own, and a view runs over batches of files that fit in memory, one
 * for each thread; counts and sums of batches add up. Working names start with an underscore, as no
 * name in a schema can. One thread uses it, and one instance at a time uses a database.
 */
public final class Recompute {
  private final DuckDb database;
  private final List<TableSql> batches;

  /** Finds the table's superseded events. */
  Recompute(DuckDb database, TableSql table, long maxBatchRowCount) throws IOException {
    this.database = database;
    batches = table.splitIntoBatches(maxBatchRowCount);
    database.execute("CREATE OR REPLACE VIEW _events AS " + table.formatEventQuery());
    List<Stage> stages = table.listStages();
    for (int index = 0; index < stages.size(); index++) {
      Stage stage = stages.get(index);
      database.execute("CREATE OR REPLACE TABLE " + stage.name() + " AS " + stage.query());
      if (index > 0) {
        database.execute("DROP TABLE " + stages.get(index - 1).name());
      }
    }
  }

  /**
   * Refuses a schema with a view that DuckDB cannot run, since it could never be verified, and
   * returns a warning for each time zone whose rules are in doubt.
   */
  public static List<String> checkViews(Schema schema) throws IOException {
    try (DuckDb database = new DuckDb()) {
      database.prepareForViews(schema);
      for (View view : schema.views()) {
        try {
          evaluateWithoutRows(database, view);
        } catch (IOException e) {
          throw new IOException("view " + view + " cannot be recomputed: " + e.getMessage(), e);
        }
      }
      return ZoneWarnings.listWarnings(database, schema);
    }
  }

  private static void evaluateWithoutRows(DuckDb database, View view) throws IOException {
    for (Table table : DeclaredShape.listTables(view.relation())) {
      Recompute recompute = new Recompute(database, new TableSql(table, List.of()), 1);
      if (new DeclaredShape(view).isAdditive()) {
        recompute.evaluateView(view);
        return;
      }
      recompute.copyLiveRows();
    }
    new RelationRecompute(database, new PrintWriter(Writer.nullWriter())).evaluateView(view);
  }

  /** Stores the table's live rows for {@link RelationRecompute}. */
  void copyLiveRows() throws IOException {
    Table table = batches.getFirst().table();
    String copyName = RelationRecompute.formatCopyName(table);
    String insert = " INSERT INTO %s FROM %s".formatted(copyName, quoteName(table.name()));
    database.execute(new TableSql(table, List.of()).formatCreateStoredView());
    database.execute(
        "CREATE OR REPLACE TABLE %s AS FROM %s".formatted(copyName, quoteName(table.name())));
    database.execute("DROP VIEW " + quoteName(table.name()));
    database.executeConcurrently(
        batches.stream().map(batch -> batch.formatCreateStoredView() + insert).toList());
  }

  /** Replaces the table {@code _groups} with the rows of an additive view. */
  void evaluateView(View view) throws IOException {
    Table table = view.relation().streamTables().findFirst().orElseThrow();
    boolean isSplit = batches.size() > 1;
    TableSql initial = isSplit ? new TableSql(table, List.of()) : batches.getFirst();
    database.execute(initial.formatCreateBatchView(table));
    try {
      database.execute("CREATE OR REPLACE TABLE _groups AS " + ViewSql.formatSelect(view));
    } finally {
      database.execute("DROP VIEW " + quoteName(table.name()));
    }
    if (isSplit) {
      database.executeConcurrently(
          batches.stream()
              .map(
                  batch ->
                      batch.formatCreateBatchView(table)
                          + " INSERT INTO _groups "
                          + ViewSql.formatSelect(view))
              .toList());
      database.execute(
          "CREATE OR REPLACE TABLE _groups AS SELECT %s, %s FROM _groups GROUP BY ALL"
              .formatted(
                  joinList(view.dimensions(), dimension -> quoteName(dimension.name())),
                  joinList(
                      view.measures(), m -> "sum(%1$s) AS %1$s".formatted(quoteName(m.name())))));
    }
  }
}
