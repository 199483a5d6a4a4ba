package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;

import io.snaproll.schema.Column;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewDeclaration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives DuckDB a view's SELECT: as it was written if DuckDB reads it alike, which checks the view's
 * parser too, and otherwise translated by {@link RelationSql}. Stateless.
 */
public final class ViewSql {
  /**
   * Shadows DuckDB's AVG, which returns a DOUBLE. A macro cannot name its argument's scale, so it
   * takes the digits and the scale from the text of the sum.
   */
  private static final String AVERAGE_MACRO =
      """
      CREATE MACRO avg(_value) AS %s * cast_to_type(
        '0.00000' || repeat('0', length(split_part(CAST(sum(_value) AS VARCHAR), '.', 2))) || '1',
        sum(_value) * 0.000001)
      """
          .formatted(RelationSql.formatUnscaledAverage("sum(_value)", "count(_value)"));

  private ViewSql() {}

  /** Returns the statements that a database needs before it runs the views of {@code schema}. */
  public static List<String> listSetupStatements(Schema schema) {
    List<String> statements = new ArrayList<>(StoredZones.listStatements(schema));
    statements.add(AVERAGE_MACRO);
    return statements;
  }

  /**
   * Returns one statement over tables and views of the declared names. Its output names are those
   * of the view's dimensions and measures.
   */
  public static String formatSelect(View view) {
    return view.declaration().isPortable()
        ? formatText(view.declaration())
        : RelationSql.formatQuery(view.relation(), table -> quoteName(table.name()));
  }

  /** Returns the declared SELECT with its outputs' names, which DuckDB would choose otherwise. */
  static String formatText(ViewDeclaration declaration) {
    return "FROM (%s) AS _view(%s)"
        .formatted(
            declaration.selectSql(),
            joinList(declaration.relation().columns(), column -> quoteName(column.name())));
  }

  /** Returns the dimensions and then the measures. */
  public static List<Column> listColumns(View view) {
    return Stream.concat(
            view.dimensions().stream(),
            view.measures().stream()
                .map(measure -> new Column(measure.name(), measure.type(), true)))
        .toList();
  }

  /** Returns the view's columns from {@code query}, in their order and types. */
  static String formatTypedColumns(View view, String query) {
    return "SELECT %s FROM (%s)"
        .formatted(
            joinList(
                listColumns(view),
                column ->
                    "CAST(%1$s AS %2$s) AS %1$s"
                        .formatted(quoteName(column.name()), Sql.formatWideType(column.type()))),
            query);
  }
}
