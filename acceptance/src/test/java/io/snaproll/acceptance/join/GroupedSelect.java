package io.snaproll.acceptance.join;

import static java.util.stream.Collectors.joining;

import io.snaproll.acceptance.join.RandomAggregates.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A SELECT with aggregates. Its outputs are named d0, d1 and so on, and then m0, m1 and so on.
 *
 * @param having a condition, or the empty string
 */
record GroupedSelect(
    List<Value> dimensions,
    List<Aggregate> measures,
    String from,
    List<String> filters,
    String having,
    long maxInputRowCount,
    int scanCount) {
  List<String> listDimensionNames() {
    return IntStream.range(0, dimensions.size()).mapToObj(index -> "d" + index).toList();
  }

  List<String> listMeasureNames() {
    return IntStream.range(0, measures.size()).mapToObj(index -> "m" + index).toList();
  }

  String formatSql() {
    return formatSql(IntStream.range(0, dimensions.size()).boxed().toList(), filters, having);
  }

  /** Aggregates the rows of the groups that pass HAVING and {@code conditions}, by fewer keys. */
  String formatRegroupedSql(List<Integer> dimensionIndexes, List<String> conditions) {
    List<String> allConditions = new ArrayList<>(filters);
    allConditions.addAll(conditions);
    if (!having.isEmpty()) {
      // Unlike a row, an array equals one that has NULL in the same element.
      allConditions.add(
          "jsonb_build_array(%s) IN (SELECT jsonb_build_array(%s) FROM (%s) cells)"
              .formatted(
                  dimensions.stream().map(Value::sql).collect(joining(", ")),
                  String.join(", ", listDimensionNames()),
                  formatSql()));
    }
    return formatSql(dimensionIndexes, allConditions, "COUNT(*) > 0");
  }

  /** The server may read the outer tables once more for each subquery in an expression. */
  int countScans() {
    return scanCount * (1 + RandomSubqueries.countSubqueries(formatSql()));
  }

  /** Omits the measures that no expression may read. */
  Source toSource(String sql) {
    List<Value> columns = new ArrayList<>();
    dimensions.forEach(dimension -> columns.add(dimension.rename("d" + columns.size())));
    List<Value> keys = List.copyOf(columns);
    for (int index = 0; index < measures.size(); index++) {
      if (measures.get(index).isBounded()) {
        columns.add(measures.get(index).value().rename("m" + index));
      }
    }
    return new Source(
        sql, columns, keys, List.of(), keys.isEmpty() ? 1 : maxInputRowCount, countScans() + 2);
  }

  private String formatSql(List<Integer> keptIndexes, List<String> conditions, String condition) {
    List<String> outputs = new ArrayList<>();
    keptIndexes.forEach(index -> outputs.add(dimensions.get(index).sql() + " AS d" + index));
    for (int index = 0; index < measures.size(); index++) {
      outputs.add(measures.get(index).value().sql() + " AS m" + index);
    }
    String ordinals =
        IntStream.rangeClosed(1, keptIndexes.size())
            .mapToObj(Integer::toString)
            .collect(joining(", "));
    return "SELECT %s FROM %s".formatted(String.join(", ", outputs), from)
        + RandomFrom.formatWhere(conditions)
        + (ordinals.isEmpty() ? "" : " GROUP BY " + ordinals)
        + (condition.isEmpty() ? "" : " HAVING " + condition);
  }
}
