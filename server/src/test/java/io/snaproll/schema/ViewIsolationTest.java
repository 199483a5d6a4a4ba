package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewIsolationTest {
  @Test
  void grantsAJoinOnlyIfEveryColumnOfTheDimensionsNameIsEquated() {
    String ddl =
        ShopSchema.TABLES.replace("fee DECIMAL(10,2)", "seller_id BIGINT")
            + "CREATE MATERIALIZED VIEW v AS SELECT o.seller_id, COUNT(*) AS n FROM refunds r JOIN"
            + " orders o ON o.order_id = r.order_id %s GROUP BY 1; GRANT SELECT ON v TO seller";

    assertThatThrownBy(() -> SchemaDefinition.capture(ddl.formatted("")))
        .hasMessageContaining("AND r.seller_id = o.seller_id");
    assertThat(
            SchemaDefinition.capture(ddl.formatted("AND r.seller_id = o.seller_id"))
                .compile()
                .sellerViews())
        .hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | orders o JOIN refunds r USING (order_id)
          true  | orders o LEFT JOIN refunds r USING (order_id)
          true  | refunds r LEFT JOIN orders o USING (order_id)
          true  | orders o JOIN items i ON i.order_id = o.order_id AND i.line = 1
          true  | orders o JOIN items USING (order_id) JOIN products USING (product_id)
          true  | orders o JOIN orders p ON p.order_id = o.parent_id AND p.seller_id = o.seller_id
          true  | orders o LEFT JOIN (SELECT order_id, SUM(cents) c FROM refunds GROUP BY 1) r USING (order_id)
          true  | orders o JOIN (SELECT seller_id, MAX(cents) c FROM orders GROUP BY 1) m USING (seller_id)
          true  | orders o JOIN daily d USING (seller_id)
          true  | (SELECT seller_id FROM daily UNION ALL SELECT seller_id FROM orders) o
          true  | (SELECT seller_id FROM daily FULL JOIN orders USING (seller_id)) o
          true  | (SELECT seller_id, RANK() OVER (PARTITION BY currency, seller_id ORDER BY cents) k FROM orders) o WHERE k < 3
          true  | orders o JOIN (SELECT order_id, RANK() OVER (PARTITION BY order_id ORDER BY cents) k FROM refunds) r USING (order_id) WHERE k = 1
          false | (SELECT seller_id, RANK() OVER (ORDER BY seller_id) k FROM orders) o WHERE k < 3
          false | (SELECT seller_id, RANK() OVER (PARTITION BY currency ORDER BY cents) k FROM orders) o WHERE k < 3
          false | (SELECT seller_id, cents, RANK() OVER (PARTITION BY seller_id % 2 ORDER BY cents) k FROM orders) o WHERE k < 3
          false | (SELECT seller_id, cents, RANK() OVER (PARTITION BY cents ORDER BY email) k FROM orders) o WHERE k < 3 AND cents = seller_id
          false | orders o JOIN (SELECT order_id, RANK() OVER (ORDER BY cents) k FROM refunds) r USING (order_id) WHERE k = 1
          false | orders p, refunds r JOIN orders o USING (order_id) WHERE p.order_id = o.parent_id
          false | orders o JOIN orders p ON p.order_id = o.parent_id
          false | orders o JOIN orders c ON c.parent_id = o.order_id
          false | orders o JOIN refunds r ON r.refund_id = o.cents
          false | orders o JOIN items i ON i.order_id = o.email AND i.line = 1
          false | orders o JOIN refunds r ON r.cents = o.cents
          false | orders o JOIN refunds r USING (order_id) JOIN refunds q ON q.refund_id = o.cents
          false | orders o JOIN (SELECT MAX(cents) c FROM orders) m ON o.cents = m.c
          false | orders o JOIN (SELECT cents, COUNT(*) n FROM refunds GROUP BY 1) r USING (cents)
          false | orders o JOIN (SELECT currency, MAX(n) n FROM daily GROUP BY 1) d USING (currency)
          false | orders o JOIN items i USING (order_id) JOIN (SELECT product_id, COUNT(*) n FROM items GROUP BY 1) p USING (product_id)
          false | (SELECT MAX(seller_id) AS seller_id FROM orders GROUP BY currency) o
          false | (SELECT seller_id FROM orders UNION ALL SELECT cents FROM orders) o
          false | (SELECT COALESCE(seller_id, 1) seller_id FROM refunds LEFT JOIN orders USING (order_id)) o
          false | orders o LEFT JOIN orders p ON p.order_id = o.parent_id
          """)
  void provesThatASellersGroupsHaveOnlyItsRows(boolean isIsolated, String from) {
    String query = "SELECT o.seller_id, COUNT(*) AS n FROM %s GROUP BY 1".formatted(from);
    String grant = ShopSchema.declareView(query) + "GRANT SELECT ON v TO seller SHARING products";

    assertThat(ShopSchema.compileView(query).isIsolatedBy("seller_id")).isEqualTo(isIsolated);
    if (isIsolated) {
      assertThat(SchemaDefinition.capture(grant).compile().sellerViews()).hasSize(1);
    } else {
      assertThatThrownBy(() -> SchemaDefinition.capture(grant))
          .hasMessageContaining("cannot be granted to sellers");
    }
  }
}
