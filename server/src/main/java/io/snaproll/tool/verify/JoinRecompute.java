package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;

import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewFormula;
import java.io.IOException;
import java.util.List;

/**
 * Evaluates a view over several tables in DuckDB, as one statement over copies of their live rows.
 * It uses the view's declaration, and nothing of its plan. Stateless.
 */
final class JoinRecompute {
  private JoinRecompute() {}

  /** Returns the name of the copy of a table's live rows. */
  static String formatCopyName(Table table) {
    return "_rows_" + table.id();
  }

  /** Returns the distinct tables of a view's FROM clause. */
  static List<Table> listTables(View view) {
    return view.formula().inputs().stream().map(ViewFormula.Input::table).distinct().toList();
  }

  /** Replaces the table {@code _groups} with the view's rows. Its tables must have copies. */
  static void evaluateView(DuckDb database, View view) throws IOException {
    for (Table table : listTables(view)) {
      // A column that was added after the view could make one of its names ambiguous.
      database.execute(
          "CREATE TEMPORARY VIEW %s AS SELECT %s FROM %s"
              .formatted(
                  quoteName(table.name()),
                  joinList(table.columns(), column -> quoteName(column.name())),
                  formatCopyName(table)));
    }
    database.execute("CREATE OR REPLACE TABLE _groups AS " + ViewSql.formatSelect(view));
    for (Table table : listTables(view)) {
      database.execute("DROP VIEW " + quoteName(table.name()));
    }
  }
}
