package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawDistinct;
import static io.snaproll.acceptance.join.Draws.drawItem;

import io.snaproll.acceptance.join.RandomAggregates.Aggregate;
import io.snaproll.acceptance.join.RandomAggregates.Regrouping;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/**
 * Draws the subqueries and CTEs of one view. {@code depth} limits their nesting, and every source
 * has an integer column.
 */
final class RandomSources {
  private final Random random;
  private final List<Table> tables;
  private final List<Source> views;
  private final boolean mayOverflow;
  private final Map<Source, String> definitionsByCte = new LinkedHashMap<>();

  RandomSources(Random random, List<Table> tables, List<Source> views, boolean mayOverflow) {
    this.mayOverflow = mayOverflow;
    this.random = random;
    this.tables = tables;
    this.views =
        views.stream().filter(view -> hasInteger(view) && !view.uniqueColumns().isEmpty()).toList();
  }

  List<Table> getTables() {
    return tables;
  }

  /** Returns the definitions of the CTEs that {@code select} needs, or the empty string. */
  String formatWith(String select) {
    List<String> definitions = new ArrayList<>();
    for (Source cte : List.copyOf(definitionsByCte.keySet()).reversed()) {
      if (mentionsName(select + " " + definitions, cte.sql())) {
        definitions.addFirst(cte.sql() + " AS " + definitionsByCte.get(cte));
      }
    }
    return definitions.isEmpty() ? "" : "WITH " + String.join(", ", definitions) + " ";
  }

  static boolean mentionsName(String sql, String name) {
    return Pattern.compile("\\b" + name + "\\b").matcher(sql).find();
  }

  Source drawSource(int depth) {
    if (!views.isEmpty() && random.nextInt(6) == 0) {
      return drawItem(random, views);
    }
    if (!definitionsByCte.isEmpty() && random.nextInt(4) == 0) {
      return drawItem(random, List.copyOf(definitionsByCte.keySet()));
    }
    if (depth == 0 || random.nextInt(3) == 0) {
      return Source.describeTable(
          random.nextInt(3) == 0 ? tables.getLast() : drawItem(random, tables));
    }
    Source subquery = drawSubquery(depth - 1);
    if (!hasInteger(subquery)) {
      return drawSource(depth);
    }
    if (random.nextInt(3) > 0) {
      return subquery;
    }
    Source cte = subquery.rename("w" + definitionsByCte.size());
    definitionsByCte.put(cte, subquery.sql());
    return cte;
  }

  /** A subquery groups by keys, so that it can be joined; a view groups by anything. */
  GroupedSelect drawGroupedSelect(int depth, boolean isView) {
    RandomFrom from = new RandomFrom(random, this, depth, isView);
    RandomExpressions expressions = new RandomExpressions(random, from.listColumns(), mayOverflow);
    RandomAggregates aggregates = new RandomAggregates(random, expressions);
    Set<Value> dimensions = new LinkedHashSet<>();
    boolean hasGroups = !isView || random.nextInt(10) > 0;
    String having = hasGroups && random.nextInt(5) == 0 ? aggregates.drawCondition() : "";
    if (!having.isEmpty() && random.nextInt(4) == 0) {
      Source table = Source.describeTable(drawItem(random, tables));
      having =
          aggregates.drawInteger()
              + " <= "
              + new RandomSubqueries(random, table, List.of()).drawScalar(false).sql();
    }
    boolean hasExpression = random.nextInt(6) == 0;
    // HAVING or an expression limits every aggregate of its view to 64 bits.
    boolean mayExceed64Bits = isView && having.isEmpty() && !hasExpression;
    List<Aggregate> measures =
        new ArrayList<>(
            drawDistinct(random.nextInt(1, 4), () -> aggregates.drawMeasure(mayExceed64Bits)));
    if (hasExpression) {
      measures.add(random.nextInt(measures.size()), aggregates.drawComputedMeasure(hasGroups));
    }
    if (hasGroups) {
      dimensions.add(
          isView && random.nextBoolean()
              ? expressions.drawDimension()
              : expressions.drawKeyColumn());
      dimensions.addAll(drawDistinct(random.nextInt(isView ? 3 : 2), expressions::drawDimension));
      if (isView && random.nextInt(4) == 0) {
        dimensions.add(expressions.drawTime());
        measures.add(
            new Aggregate(aggregates.drawDistinctCount(), Regrouping.EXACT_OVER_TIME, true));
      }
    }
    return new GroupedSelect(
        List.copyOf(dimensions),
        measures,
        from.formatItems(),
        from.drawFilters(),
        having,
        from.getMaxRowCount(),
        from.countScans());
  }

  private Source drawSubquery(int depth) {
    if (random.nextInt(5) < 2) {
      GroupedSelect select = drawGroupedSelect(depth, false);
      return select.toSource("(" + select.formatSql() + ")");
    }
    Source rows = drawProjection(depth, List.of());
    for (int count = drawItem(random, List.of(0, 0, 0, 1, 1, 2)); count > 0; count--) {
      Source branch = drawProjection(depth, rows.columns());
      rows =
          new Source(
              rows.sql() + " UNION ALL " + branch.sql(),
              rows.columns(),
              List.of(),
              List.of(),
              rows.maxRowCount() + branch.maxRowCount(),
              rows.scanCount() + branch.scanCount());
    }
    return rows.rename("(" + rows.sql() + ")");
  }

  /** Its outputs have the types of {@code unitedColumns}, unless there are none. */
  private Source drawProjection(int depth, List<Value> unitedColumns) {
    RandomFrom from = new RandomFrom(random, this, depth, false);
    List<Value> inputs = from.listColumns();
    RandomExpressions expressions = new RandomExpressions(random, inputs);
    List<Value> values = new ArrayList<>();
    unitedColumns.forEach(column -> values.add(drawUnitedValue(column, inputs)));
    if (values.isEmpty()) {
      values.add(expressions.drawKeyColumn());
      values.add(expressions.drawValue(ColumnType::isIntegral));
      values.addAll(drawDistinct(random.nextInt(3), expressions::drawDimension));
      if (random.nextInt(4) == 0) {
        // An outer join must replace even a constant with NULL.
        values.add(new Value("7", ColumnType.INTEGER));
      }
    }
    List<Value> columns = new ArrayList<>();
    StringJoiner outputs = new StringJoiner(", ");
    for (Value value : values) {
      columns.add(value.rename("c" + columns.size()));
      outputs.add(value.sql() + " AS " + columns.getLast().sql());
    }
    // With DISTINCT, a bare NULL is text.
    boolean isDistinct =
        random.nextInt(3) == 0 && values.stream().noneMatch(value -> value.sql().equals("NULL"));
    return new Source(
        "SELECT %s%s FROM %s%s"
            .formatted(
                isDistinct ? "DISTINCT " : "",
                outputs,
                from.formatItems(),
                RandomFrom.formatWhere(from.drawFilters())),
        columns,
        isDistinct ? columns : List.of(),
        List.of(),
        from.getMaxRowCount(),
        from.countScans());
  }

  private Value drawUnitedValue(Value column, List<Value> inputs) {
    ColumnType type = column.type();
    List<Value> candidates = inputs.stream().filter(input -> type.canHold(input.type())).toList();
    List<Value> related =
        candidates.stream().filter(input -> input.domain().equals(column.domain())).toList();
    if (!candidates.isEmpty()) {
      return drawItem(random, related.isEmpty() ? candidates : related);
    }
    return new Value("NULL", type);
  }

  private static boolean hasInteger(Source source) {
    return source.columns().stream().anyMatch(column -> column.type().isIntegral());
  }
}
