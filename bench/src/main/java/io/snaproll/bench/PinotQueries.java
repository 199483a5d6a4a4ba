package io.snaproll.bench;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The request bodies for Pinot's broker, and the rows of its answers. */
final class PinotQueries {
  /** Counts superseded rows too, so it grows with every row that was consumed. */
  static final String ROW_COUNT_REQUEST =
      formatRequest("SET skipUpsert = true; SELECT count(*) FROM events");

  private static final String REVENUE_SOURCE =
      "count(*), sum(gross_cents), sum(refund_cents), sum(net_cents) FROM events WHERE state ="
          + " 'PLACED'";
  private static final String REFUND_SOURCE =
      "count(*), sum(refund_cents) FROM events WHERE state = '" + PinotEventSink.REFUND_STATE + "'";

  /** Pinot returns 10 rows without a limit. These are above the size of any tile, or any slice. */
  private static final int MAX_TILE_ROW_COUNT = 1000;

  private static final int MAX_SLICE_ROW_COUNT = 1_000_000;

  private PinotQueries() {}

  static String formatTileRequest(Tile tile) {
    String groupBy = formatColumns(tile.type().getGroupBy());
    String filter = "\"day\" BETWEEN %d AND %d".formatted(tile.firstDay(), tile.lastDay());
    if (tile.sellerIds().length > 0) {
      filter +=
          Arrays.stream(tile.sellerIds())
              .mapToObj(Integer::toString)
              .collect(joining(", ", " AND seller_id IN (", ")"));
    }
    String order = groupBy + " LIMIT " + MAX_TILE_ROW_COUNT;
    if (tile.type() == TileType.TOP_SELLERS) {
      filter += " AND currency = " + tile.currency();
      order = "sum(net_cents) DESC, seller_id LIMIT " + Tile.TOP_SELLER_COUNT;
    }
    return formatRequest(
        "SELECT %s, %s AND %s GROUP BY %s ORDER BY %s"
            .formatted(groupBy, REVENUE_SOURCE, filter, groupBy, order));
  }

  static String formatSliceRequest(FinalStateCheck.Slice slice) {
    String groupBy = formatColumns(slice.view().getDimensions());
    return formatRequest(
        ("SET numGroupsLimit = %d; SELECT %s, %s AND seller_id BETWEEN %d AND %d"
                + " GROUP BY %s ORDER BY %s LIMIT %d")
            .formatted(
                MAX_SLICE_ROW_COUNT,
                groupBy,
                slice.view().getName().equals(Tile.VIEW_NAME) ? REVENUE_SOURCE : REFUND_SOURCE,
                Math.max(slice.minSellerId(), -Integer.MAX_VALUE),
                Math.min(slice.maxSellerId(), Integer.MAX_VALUE),
                groupBy,
                groupBy,
                MAX_SLICE_ROW_COUNT));
  }

  /** Pinot's sums are doubles, which are exact for this workload: it stays far below 2^53. */
  static List<List<@Nullable Object>> decodeRows(List<Dimension> groupBy, JsonNode answer) {
    if (hasFailed(answer)) {
      throw new RunFailedException("Pinot failed: " + answer.get("exceptions"));
    }
    return answer
        .path("resultTable")
        .path("rows")
        .valueStream()
        .map(row -> row.valueStream().mapToLong(value -> (long) value.doubleValue()).toArray())
        .map(row -> Dimension.decodeRow(groupBy, row))
        .toList();
  }

  static boolean hasFailed(JsonNode answer) {
    return !answer.required("exceptions").isEmpty();
  }

  private static String formatColumns(List<Dimension> dimensions) {
    return dimensions.stream().map(d -> '"' + d.getColumnName() + '"').collect(joining(", "));
  }

  private static String formatRequest(String sql) {
    return ApiClient.JSON.writeValueAsString(Map.of("sql", sql));
  }
}
