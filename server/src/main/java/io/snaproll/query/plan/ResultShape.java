package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.common.RequestException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * All that follows from a query's {@code group_by} and {@code order_by}. Immutable, and shared by
 * the queries that have the same {@link ShapeSpec}.
 *
 * @param keyDimensions the {@code group_by} dimensions other than the time, which form a row's key
 * @param keyPositions for each dimension of the view, its index in {@code keyDimensions} or -1
 * @param jsonHeader the JSON that precedes the first row
 * @param parameterText the two parameters as the start of a URL query string
 */
public record ResultShape(
    List<ResultColumn> groupBy,
    RowLayout layout,
    int[] keyDimensions,
    int[] keyPositions,
    RowOrder order,
    byte[] jsonHeader,
    String parameterText) {
  /**
   * Resolves {@code spec}.
   *
   * @throws RequestException if its text is invalid
   */
  static ResultShape of(ViewColumns columns, ShapeSpec spec) {
    return switch (spec) {
      case ShapeSpec.Text(String groupByText, String orderByText) -> {
        List<ResultColumn> groupBy =
            groupByText == null ? columns.dimensions() : parseGroupBy(columns, groupByText);
        yield create(columns, groupBy, parseOrderBy(columns, groupBy, orderByText));
      }
      case ShapeSpec.Columns(List<Integer> groupBy, List<ShapeSpec.Order> orderBy) ->
          create(
              columns,
              groupBy.stream().map(columns::getColumn).toList(),
              orderBy.stream()
                  .map(
                      order ->
                          new RowOrder.Key(
                              columns.getColumn(order.columnIndex()), order.descending()))
                  .toList());
    };
  }

  private static ResultShape create(
      ViewColumns columns, List<ResultColumn> groupBy, List<RowOrder.Key> orderBy) {
    RowLayout layout = RowLayout.of(columns.view(), groupBy, columns.measures());
    int[] keyDimensions =
        groupBy.stream()
            .filter(column -> column.kind() == ResultColumn.Kind.KEY)
            .mapToInt(ResultColumn::index)
            .toArray();
    int[] keyPositions = new int[columns.dimensions().size()];
    Arrays.fill(keyPositions, -1);
    for (int i = 0; i < keyDimensions.length; i++) {
      keyPositions[keyDimensions[i]] = i;
    }
    return new ResultShape(
        groupBy,
        layout,
        keyDimensions,
        keyPositions,
        new RowOrder(orderBy, groupBy),
        formatJsonHeader(List.of(layout.columns())),
        formatParameters(groupBy, orderBy));
  }

  private static String formatParameters(List<ResultColumn> groupBy, List<RowOrder.Key> orderBy) {
    StringJoiner order = new StringJoiner(",", "&order_by=", "").setEmptyValue("");
    orderBy.forEach(key -> order.add((key.descending() ? "-" : "") + key.column().name()));
    return "?group_by=" + ResultColumn.joinNames(groupBy) + order;
  }

  private static byte[] formatJsonHeader(List<ResultColumn> columns) {
    StringBuilder header = new StringBuilder("\"columns\":[");
    for (int i = 0; i < columns.size(); i++) {
      header.append(i == 0 ? "\"" : ",\"");
      JsonStringEncoder.getInstance().quoteAsString(columns.get(i).name(), header);
      header.append('"');
    }
    return header.append("],\"rows\":[").toString().getBytes(UTF_8);
  }

  private static List<ResultColumn> parseGroupBy(ViewColumns columns, String text) {
    List<ResultColumn> dimensions = new ArrayList<>();
    for (String name : splitList(text)) {
      ResultColumn dimension = columns.findDimension(name);
      if (dimension == null) {
        throw QueryBuilder.createError("group_by", text, columns.describeUnknownDimension(name));
      }
      if (dimensions.contains(dimension)) {
        throw QueryBuilder.createError("group_by", text, name + " is repeated");
      }
      dimensions.add(dimension);
    }
    return dimensions;
  }

  private static List<RowOrder.Key> parseOrderBy(
      ViewColumns columns, List<ResultColumn> groupBy, String text) {
    List<RowOrder.Key> keys = new ArrayList<>();
    for (String item : splitList(text)) {
      boolean descending = item.startsWith("-");
      String name = descending ? item.substring(1) : item;
      ResultColumn column = columns.columnsByName().get(name);
      if (column == null || !(groupBy.contains(column) || columns.measures().contains(column))) {
        throw QueryBuilder.createError(
            "order_by",
            text,
            "'%s' is neither in group_by=%s nor one of the measures %s"
                .formatted(
                    name,
                    ResultColumn.joinNames(groupBy),
                    ResultColumn.joinNames(columns.measures())));
      }
      if (keys.stream().anyMatch(key -> key.column().equals(column))) {
        throw QueryBuilder.createError("order_by", text, name + " is repeated");
      }
      keys.add(new RowOrder.Key(column, descending));
    }
    return keys;
  }

  private static String[] splitList(String text) {
    return text.isEmpty() ? new String[0] : text.split(",", -1);
  }
}
