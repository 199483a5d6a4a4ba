package io.snaproll.query;

import io.snaproll.common.RequestException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that follows from a query's {@code group_by} and {@code order_by}. Immutable, and shared by
 * the queries that have the same two texts.
 *
 * @param keyDimensions the {@code group_by} dimensions other than the time, which form a row's key
 * @param keyPositions for each dimension of the view, its index in {@code keyDimensions} or -1
 * @param jsonHeader the JSON that precedes the first row
 */
record ResultShape(
    List<ResultColumn> groupBy,
    RowLayout layout,
    int[] keyDimensions,
    int[] keyPositions,
    RowOrder order,
    byte[] jsonHeader) {
  /**
   * Parses the values of the two parameters; a null {@code groupByText} means every dimension.
   *
   * @throws RequestException if one of them is invalid
   */
  static ResultShape parse(ViewColumns columns, @Nullable String groupByText, String orderByText) {
    List<ResultColumn> groupBy =
        groupByText == null ? columns.dimensions() : parseGroupBy(columns, groupByText);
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
        new RowOrder(parseOrderBy(columns, groupBy, orderByText), groupBy),
        JsonWriter.formatHeader(List.of(layout.columns())));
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
