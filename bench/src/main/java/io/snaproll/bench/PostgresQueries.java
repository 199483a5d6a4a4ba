package io.snaproll.bench;

/**
 * The SQL of each tile. Every parameter is an integer: the first day, the last day, the currency,
 * then the sellers. The columns are those of the HTTP API. A group whose rows were all amended away
 * stays in a rollup table with zeros, so each query filters on the order count.
 */
final class PostgresQueries {
  static final int FIXED_PARAMETER_COUNT = 3;
  static final String SNAPSHOT_QUERY = "SELECT snapshot_id FROM snapshot";

  private static final String MEASURES =
      "order_count, gross_cents, refund_cents, gross_cents - refund_cents AS net_cents";
  private static final String SUMS =
      "sum(order_count)::bigint, sum(gross_cents)::bigint, sum(refund_cents)::bigint,"
          + " (sum(gross_cents) - sum(refund_cents))::bigint AS net_cents";
  private static final String SELLER_ROWS = "seller_daily_revenue WHERE day BETWEEN $1 AND $2";
  private static final String MARKETPLACE_ROWS =
      "marketplace_daily_revenue WHERE day BETWEEN $1 AND $2";
  private static final String TOP_ORDER =
      "net_cents DESC, seller_id LIMIT " + Tile.TOP_SELLER_COUNT;

  private PostgresQueries() {}

  /** With {@code isTopPrecomputed}, top sellers come from the last week's totals. */
  static String formatQuery(TileType type, boolean isTopPrecomputed) {
    return switch (type) {
      case SELLER_SERIES -> formatSeries(SELLER_ROWS + " AND seller_id = $4");
      case MARKETPLACE_SERIES -> formatSeries(MARKETPLACE_ROWS);
      case SELLER_TOTAL ->
          formatSums("currency", SELLER_ROWS + " AND seller_id = $4") + " ORDER BY 1";
      case MARKETPLACE_TOTAL -> formatSums("currency", MARKETPLACE_ROWS) + " ORDER BY 1";
      case TEN_SELLERS ->
          formatSums(
                  "seller_id, currency",
                  SELLER_ROWS + " AND seller_id IN ($4, $5, $6, $7, $8, $9, $10, $11, $12, $13)")
              + " ORDER BY 1, 2";
      case TOP_SELLERS ->
          isTopPrecomputed
              ? "SELECT seller_id, %s FROM seller_weekly_revenue WHERE currency = $3 AND order_count > 0 ORDER BY net_digit_count DESC, %s"
                  .formatted(MEASURES, TOP_ORDER)
              : formatSums("seller_id", SELLER_ROWS + " AND currency = $3")
                  + " ORDER BY "
                  + TOP_ORDER;
      default -> throw new IllegalArgumentException("type=" + type + " is not a standard tile");
    };
  }

  private static String formatSeries(String source) {
    return "SELECT day, currency, %s FROM %s AND order_count > 0 ORDER BY 1, 2"
        .formatted(MEASURES, source);
  }

  private static String formatSums(String groupBy, String source) {
    return "SELECT %s, %s FROM %s GROUP BY %s HAVING sum(order_count) > 0"
        .formatted(groupBy, SUMS, source, groupBy);
  }
}
