package io.snaproll.acceptance.source;

import java.util.Optional;

/** The marketplace's table {@code orders} in PostgreSQL, and its totals on both sides. */
record PostgresOrders(SourceDatabase database, SourceCluster cluster) {
  static final String SOURCE_NAME = "shop";

  private static final String TOTALS_PATH = "/v1/rollups/seller_daily_revenue?group_by=currency";

  void createTable() {
    database.executeSql(
        """
        CREATE TABLE shop.orders (order_id text PRIMARY KEY, seller_id bigint NOT NULL,
          order_time timestamptz NOT NULL, currency text NOT NULL, status text NOT NULL,
          amount_cents bigint NOT NULL, refund_cents bigint NOT NULL)
        """);
  }

  void createSource() {
    cluster.changeSchema(cluster.formatSource(SOURCE_NAME, "orders")).requireStatus(200);
  }

  /** The arguments are SQL expressions. Sellers are skewed, and orders spread over 30 days. */
  static String formatInsert(Object firstNumber, Object lastNumber) {
    return """
    INSERT INTO shop.orders
    SELECT 'order-' || lpad(n::text, 12, '0'), (2000 * random() ^ 3)::int,
      '2027-01-01Z'::timestamptz + random() * interval '30 days', 'USD', 'placed',
      (random() * 50000)::int, 0
    FROM generate_series(%s, %s) n
    """
        .formatted(firstNumber, lastNumber);
  }

  /** Returns the count and the sum of all orders. */
  String queryDatabaseTotals() {
    return database.executeSql("SELECT count(*) || ',' || sum(amount_cents) FROM shop.orders");
  }

  /** Like {@link #queryDatabaseTotals}; empty text without orders, and nothing if it is refused. */
  Optional<String> queryLakeTotals(String parameters) {
    return cluster
        .queryView(TOTALS_PATH + parameters)
        .map(rows -> rows.isEmpty() ? "" : rows.get(0).get(1) + "," + rows.get(0).get(2));
  }

  void waitForTotals(String totals) {
    cluster.waitUnlessStopped(SOURCE_NAME, () -> queryLakeTotals(""), () -> Optional.of(totals));
  }
}
