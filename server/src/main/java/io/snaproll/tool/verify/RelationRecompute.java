package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;

import io.snaproll.schema.Relation;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewDeclaration;
import io.snaproll.tool.verify.TableSql.Stage;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Evaluates a whole view in DuckDB, over copies of its tables' live rows, and replaces the table
 * {@code _groups} with the result. It uses the view's declaration, and nothing of its plan. The
 * database's thread uses it.
 */
final class RelationRecompute {
  private final DuckDb database;
  private final PrintWriter log;
  private final List<String> workingTableNames = new ArrayList<>();

  RelationRecompute(DuckDb database, PrintWriter log) {
    this.database = database;
    this.log = log;
  }

  /** Returns the name of the copy of a table's live rows. */
  static String formatCopyName(Table table) {
    return "_rows_" + table.id();
  }

  /**
   * One statement may need more memory than its stages. DuckDB may also move an expression before
   * the filter that keeps it from overflowing.
   *
   * @return whether it ran the declared text
   */
  boolean evaluateView(View view) throws IOException {
    if (view.declaration().isPortable() && hasOneNaming(view.declaration().relation())) {
      try {
        storeGroups(view, "FROM " + evaluateText(view.declaration()));
        return true;
      } catch (IOException e) {
        log.printf("%s: recomputing in stages, after %s%n", view, e.getMessage());
      } finally {
        dropWorkingTables();
      }
    }
    evaluateRelation(view, view.relation());
    return false;
  }

  /** Returns the copy with the column names of {@code table}, which may be an earlier version. */
  private static String formatRenamedCopy(Table table) {
    List<Integer> indexes = IntStream.range(0, table.columns().size()).boxed().toList();
    return "(SELECT %s FROM %s AS _copy(%s))"
        .formatted(
            joinList(
                indexes, i -> "_c%d AS %s".formatted(i, quoteName(table.columns().get(i).name()))),
            formatCopyName(table),
            joinList(indexes, i -> "_c" + i));
  }

  /** A view and its parents have the tables of their own times, which a rename may separate. */
  private static boolean hasOneNaming(Relation relation) {
    Map<List<Integer>, String> namesByColumn = new HashMap<>();
    return relation
        .streamTables()
        .allMatch(
            table ->
                IntStream.range(0, table.columns().size())
                    .allMatch(
                        i -> {
                          String name = table.columns().get(i).name();
                          return namesByColumn
                              .computeIfAbsent(List.of(table.id(), i), _ -> name)
                              .equals(name);
                        }));
  }

  /** {@code relation} has the view's columns. */
  void evaluateRelation(View view, Relation relation) throws IOException {
    List<Stage> stages = new ArrayList<>();
    String query =
        RelationSql.formatStagedQuery(relation, RelationRecompute::formatRenamedCopy, stages);
    try {
      for (Stage stage : stages) {
        createWorkingTable(stage.name(), stage.query());
      }
      storeGroups(view, query);
    } finally {
      dropWorkingTables();
    }
  }

  /** Returns the name of a table with the result of the declared SELECT. */
  private String evaluateText(ViewDeclaration declaration) throws IOException {
    Map<String, String> queriesByName = new LinkedHashMap<>();
    for (ViewDeclaration parent : declaration.parents()) {
      queriesByName.put(quoteName(parent.name()), "FROM " + evaluateText(parent));
    }
    // A column that was added after the view could make one of its names ambiguous.
    for (Table table : DeclaredShape.listTables(declaration.relation())) {
      String columns = joinList(table.listVisibleColumns(), column -> quoteName(column.name()));
      queriesByName.put(
          quoteName(table.name()),
          "SELECT %s FROM %s".formatted(columns, formatRenamedCopy(table)));
    }
    String resultName = "_result_" + workingTableNames.size();
    try {
      for (Map.Entry<String, String> query : queriesByName.entrySet()) {
        database.execute("CREATE TEMPORARY VIEW " + query.getKey() + " AS " + query.getValue());
      }
      if (database.explainQuery(declaration.selectSql()).contains("BLOCKWISE_NL_JOIN")) {
        throw new IOException("DuckDB planned a join that takes quadratic time");
      }
      createWorkingTable(resultName, ViewSql.formatText(declaration));
    } finally {
      for (String name : queriesByName.keySet()) {
        database.execute("DROP VIEW IF EXISTS temp." + name);
      }
    }
    return resultName;
  }

  private void storeGroups(View view, String query) throws IOException {
    database.execute(
        "CREATE OR REPLACE TABLE _groups AS " + ViewSql.formatTypedColumns(view, query));
  }

  private void createWorkingTable(String name, String query) throws IOException {
    database.execute("CREATE TABLE " + name + " AS " + query);
    workingTableNames.add(name);
  }

  private void dropWorkingTables() throws IOException {
    while (!workingTableNames.isEmpty()) {
      database.execute("DROP TABLE " + workingTableNames.removeLast());
    }
  }
}
