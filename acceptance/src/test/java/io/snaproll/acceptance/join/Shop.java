package io.snaproll.acceptance.join;

import com.google.common.collect.ImmutableList;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.join.Table.ForeignKey;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** A normalized marketplace: a refund names only its order, and an order only its seller. */
final class Shop {
  static final Table SELLERS =
      createTable(
          "sellers",
          createKey("seller_id", ColumnType.BIGINT, 20, index -> index),
          List.of(),
          createColumn("region", ColumnType.TEXT, "east", "west", "north"));

  static final Table ORDERS =
      createTable(
          "orders",
          createKey("order_id", ColumnType.TEXT, 1_500, index -> "order-" + index),
          List.of(createForeignKey(SELLERS)),
          createColumn("currency", ColumnType.TEXT, "USD", "EUR"),
          new Column("email", ColumnType.TEXT, true, List.of("a@example.com", "b@example.com")));

  static final Table REFUNDS =
      createTable(
          "refunds",
          createKey("refund_id", ColumnType.TEXT, 6_000, index -> "refund-" + index),
          List.of(createForeignKey(ORDERS)),
          createColumn(
              "refund_time",
              ColumnType.TIMESTAMPTZ,
              "2027-01-05T04:59:59Z",
              "2027-01-05T05:00:00Z"),
          new Column("reason", ColumnType.TEXT, true, List.of("damaged", "late")),
          new Column(
              "amount_cents", ColumnType.BIGINT, false, LongStream.range(1, 999).boxed().toList()));

  static final List<Table> TABLES = List.of(SELLERS, ORDERS, REFUNDS);

  static final View SELLER_REFUNDS =
      new View(
          "seller_daily_refunds",
          "WITH (shard_column = 'seller_id', unit_column = 'currency')",
          """
          SELECT o.seller_id, CAST(r.refund_time AT TIME ZONE 'America/New_York' AS DATE) AS day,
                 o.currency, r.reason, COUNT(*) AS refund_count, SUM(r.amount_cents) AS refund_cents
          FROM refunds r JOIN orders o ON o.order_id = r.order_id GROUP BY 1, 2, 3, 4
          """,
          List.of("seller_id", "day", "currency", "reason"),
          List.of("refund_count", "refund_cents"));

  static final View REGION_REFUNDS = createRegionView("region_refunds");
  static final List<View> VIEWS = List.of(SELLER_REFUNDS, REGION_REFUNDS);

  private Shop() {}

  /** Returns a view that has two stages. */
  static View createRegionView(String name) {
    return new View(
        name,
        "WITH (shard_column = 'region', unit_column = 'currency')",
        """
        SELECT s.region, o.currency, COUNT(*) AS refund_count, SUM(r.amount_cents) AS refund_cents
        FROM refunds r JOIN orders o ON o.order_id = r.order_id
        JOIN sellers s ON s.seller_id = o.seller_id GROUP BY 1, 2
        """,
        List.of("region", "currency"),
        List.of("refund_count", "refund_cents"));
  }

  static Table createTable(
      String name, Table.Key key, List<ForeignKey> foreignKeys, Column... otherColumns) {
    ImmutableList.Builder<Column> columns = ImmutableList.<Column>builder().addAll(key.columns());
    foreignKeys.forEach(foreignKey -> columns.addAll(foreignKey.columns()));
    return new Table(name, key, columns.add(otherColumns).build(), foreignKeys);
  }

  /** The column's own value, which dangling references use, is not among the keys. */
  static Table.Key createKey(
      String name, ColumnType type, int keyCount, LongFunction<Object> valuesByIndex) {
    return new Table.Key(
        List.of(createColumn(name, type, valuesByIndex.apply(keyCount))),
        LongStream.range(0, keyCount).mapToObj(i -> List.of(valuesByIndex.apply(i))).toList());
  }

  static ForeignKey createForeignKey(Table parent) {
    return new ForeignKey(parent.key().columns(), parent.name(), parent.key());
  }

  static Column createColumn(String name, ColumnType type, Object... values) {
    return new Column(name, type, false, List.of(values));
  }
}
