package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The definition of one of the two views that keep a table's current rows. Neither has a stored
 * plan, so their dimensions and accumulators must stay as they are. Immutable.
 *
 * @param table as it was when the view was created
 */
record CurrentRows(Kind kind, Table table, Options options) {
  /** No declared name has this suffix. */
  static final String DAYS_SUFFIX = "$days";

  /** What a view of current rows contains. */
  enum Kind {
    /** Each column is a dimension. The view has the table's name. */
    ROWS,
    /** For each day in UTC, the number of rows and the sums of the halves of their hashes. */
    DAYS
  }

  /** The table's {@code time_column} and {@code sort_columns}, as column indexes. */
  record Options(int timeIndex, List<Integer> sortIndexes) {}

  /** Returns whether {@code other}, a version of the table, has the same columns and types. */
  boolean hasColumnsOf(Table other) {
    return table.columns().equals(other.columns())
        && table.constraints().textTypes().equals(other.constraints().textTypes());
  }

  String formatName() {
    return kind == Kind.ROWS ? table.name() : View.formatDayDigestsName(table.name());
  }

  /** The sums of the days stand for the digests, which no expression can state. */
  String formatStatement() {
    String select =
        kind == Kind.ROWS
            ? "SELECT %s FROM \"%s\""
                .formatted(
                    listColumnIndexes().stream()
                        .map(this::quoteColumn)
                        .collect(Collectors.joining(", ")),
                    table.name())
            : ("SELECT CAST(%s AS DATE) AS day, COUNT(*) AS row_count, SUM(2) AS digest_high,"
                    + " SUM(2) AS digest_low FROM \"%s\" GROUP BY 1")
                .formatted(quoteColumn(options.timeIndex), table.name());
    return "CREATE MATERIALIZED VIEW \"%s\" AS %s".formatted(table.name(), select);
  }

  private List<Integer> listColumnIndexes() {
    return table.listVisibleColumnIndexes();
  }

  private String quoteColumn(int columnIndex) {
    return '"' + table.columns().get(columnIndex).name() + '"';
  }

  /** {@code statement} is the parsed {@link #formatStatement}. */
  View compileView(
      int viewId,
      ViewStatement statement,
      ExpressionCompiler compiler,
      Supplier<ViewDeclaration> declaration) {
    QuerySyntax.Select select = (QuerySyntax.Select) statement.query();
    Expression filter = select.filter();
    Aggregation aggregation =
        new AggregationCompiler(compiler).compileAggregation(table, filter, select.outputs());
    List<Integer> columnIndexes = listColumnIndexes();
    RowKey rowKey = null;
    if (kind == Kind.ROWS) {
      rowKey =
          new RowKey(
              options.sortIndexes.stream().map(columnIndexes::indexOf).toList(),
              columnIndexes.indexOf(options.timeIndex),
              table.keyColumnIndexes().stream().map(columnIndexes::indexOf).toList());
    } else {
      aggregation =
          new Aggregation(
              aggregation
                  .projection()
                  .withAccumulators(
                      Set.copyOf(columnIndexes), RowHash.listHalves(table, columnIndexes)),
              aggregation.textTypes(),
              aggregation.bucketWidths(),
              aggregation.measures());
    }
    List<String> names = aggregation.projection().columns().stream().map(Column::name).toList();
    View.Query query =
        new View.Query(
            statement.header().sql(),
            declaration,
            compiler.getZoneUsage(),
            List.of(aggregation.projection()),
            List.of(),
            aggregation,
            names,
            1);
    int shardIndex = rowKey == null ? 0 : rowKey.sortIndexes().getFirst();
    View.Layout layout = new View.Layout(names.size(), shardIndex, -1, -1, -1, false, rowKey);
    return new View(viewId, formatName(), query, layout, true);
  }
}
