package io.snaproll.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.snaproll.common.RequestException;
import io.snaproll.rollup.DimensionFilter;
import io.snaproll.schema.RowKey;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * All that follows from a query's {@code group_by}, {@code measures}, {@code order_by} and {@code
 * offset}. Immutable, and shared by the queries that have the same {@link ShapeSpec}.
 *
 * @param keyDimensions the {@code group_by} dimensions other than the time, which form a row's key
 * @param keyPositions for each stored dimension of the view, its index in {@code keyDimensions} or
 *     -1
 * @param repeatsRows whether each row occurs as often as its accumulator 0 counts
 * @param jsonHeader the JSON that precedes the first row
 * @param parameterText the parameters as the start of a URL query string
 */
public record ResultShape(
    List<ResultColumn> groupBy,
    RowLayout layout,
    int[] keyDimensions,
    int[] keyPositions,
    RowOrder order,
    long offset,
    boolean repeatsRows,
    byte[] jsonHeader,
    String parameterText) {
  /**
   * Resolves {@code spec}.
   *
   * @throws RequestException if its text is invalid
   */
  static ResultShape of(ViewColumns columns, ShapeSpec spec) {
    return switch (spec) {
      case ShapeSpec.Text(
              String groupByText,
              String measuresText,
              String orderByText,
              long offset) -> {
        List<ResultColumn> groupBy =
            groupByText == null ? columns.dimensions() : parseGroupBy(columns, groupByText);
        List<ResultColumn> measures =
            measuresText == null ? columns.measures() : parseMeasures(columns, measuresText);
        if (groupBy.isEmpty() && measures.isEmpty()) {
          throw QueryBuilder.createError(
              "group_by", "", "without a measure the result has no column");
        }
        List<RowOrder.Key> orderBy = parseOrderBy(columns, groupBy, measures, orderByText);
        RowKey rowKey = columns.view().findRowKey();
        if (rowKey != null && groupByText == null) {
          appendRowKey(columns, rowKey, orderBy);
        }
        yield create(columns, groupBy, measures, orderBy, offset, groupByText != null);
      }
      case ShapeSpec.Columns(
              List<Integer> groupBy,
              List<Integer> measures,
              List<ShapeSpec.Order> orderBy,
              boolean isGrouped) ->
          create(
              columns,
              groupBy.stream().map(columns::getColumn).toList(),
              measures.stream().map(columns::getColumn).toList(),
              orderBy.stream()
                  .map(
                      order ->
                          new RowOrder.Key(
                              columns.getColumn(order.columnIndex()), order.descending()))
                  .toList(),
              0,
              isGrouped);
    };
  }

  /** Returns whether all cells in one result row have the same value of a stored dimension. */
  boolean isConstantInRow(View view, @Nullable DimensionFilter[] filters, int dimensionIndex) {
    return (dimensionIndex == view.timeDimensionIndex()
            ? layout.timeType() != null
            : keyPositions[dimensionIndex] >= 0)
        || (filters[dimensionIndex] instanceof DimensionFilter.ValueList list
            && list.values().length <= 1);
  }

  private static ResultShape create(
      ViewColumns columns,
      List<ResultColumn> groupBy,
      List<ResultColumn> measures,
      List<RowOrder.Key> orderBy,
      long offset,
      boolean isGrouped) {
    boolean repeatsRows = !isGrouped && columns.view().hasDuplicates();
    RowLayout layout = RowLayout.of(columns.view(), groupBy, measures);
    int[] keyDimensions =
        groupBy.stream()
            .filter(column -> column.kind() == ResultColumn.Kind.KEY)
            .mapToInt(ResultColumn::index)
            .toArray();
    int[] keyPositions = new int[columns.view().storedDimensions().size()];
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
        offset,
        repeatsRows,
        formatJsonHeader(List.of(layout.columns())),
        (repeatsRows ? "?measures=" : "?group_by=" + ResultColumn.joinNames(groupBy))
            + formatOrder(orderBy)
            + (offset == 0 ? "" : "&offset=" + offset)
            + (measures.equals(columns.measures())
                ? ""
                : "&measures=" + ResultColumn.joinNames(measures)));
  }

  /** Current rows follow their shard column, their time and their primary key. */
  private static void appendRowKey(ViewColumns columns, RowKey rowKey, List<RowOrder.Key> orderBy) {
    List<Integer> indexes = Lists.newArrayList(rowKey.sortIndexes().getFirst(), rowKey.timeIndex());
    indexes.addAll(rowKey.primaryKeyIndexes());
    for (int index : indexes) {
      if (orderBy.stream().noneMatch(key -> key.column().index() == index)) {
        orderBy.add(new RowOrder.Key(columns.getColumn(index), false));
      }
    }
  }

  private static String formatOrder(List<RowOrder.Key> orderBy) {
    StringJoiner order = new StringJoiner(",", "&order_by=", "").setEmptyValue("");
    orderBy.forEach(key -> order.add((key.descending() ? "-" : "") + key.column().name()));
    return order.toString();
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

  private static List<ResultColumn> parseMeasures(ViewColumns columns, String text) {
    List<ResultColumn> measures = new ArrayList<>();
    for (String name : splitList(text)) {
      ResultColumn measure = columns.columnsByName().get(name);
      if (measure == null || measure.kind() != ResultColumn.Kind.MEASURE) {
        throw QueryBuilder.createError(
            "measures",
            text,
            "'%s' is not a measure of %s; its measures are %s"
                .formatted(
                    name, columns.view().name(), ResultColumn.joinNames(columns.measures())));
      }
      if (measures.contains(measure)) {
        throw QueryBuilder.createError("measures", text, name + " is repeated");
      }
      measures.add(measure);
    }
    return measures;
  }

  private static List<RowOrder.Key> parseOrderBy(
      ViewColumns columns, List<ResultColumn> groupBy, List<ResultColumn> measures, String text) {
    List<RowOrder.Key> keys = new ArrayList<>();
    for (String item : splitList(text)) {
      boolean descending = item.startsWith("-");
      String name = descending ? item.substring(1) : item;
      ResultColumn column = columns.columnsByName().get(name);
      if (column == null || !(groupBy.contains(column) || measures.contains(column))) {
        throw QueryBuilder.createError(
            "order_by",
            text,
            "'%s' is neither in group_by=%s nor one of the measures %s"
                .formatted(
                    name, ResultColumn.joinNames(groupBy), ResultColumn.joinNames(measures)));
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
