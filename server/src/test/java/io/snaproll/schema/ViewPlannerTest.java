package io.snaproll.schema;

import static io.snaproll.schema.ShopSchema.compileView;
import static io.snaproll.schema.ShopSchema.declareView;
import static io.snaproll.schema.ShopSchema.formatPlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewPlannerTest {
  @Test
  void evaluatesEachExpressionAsEarlyAsItsTablesAllow() {
    assertThat(
            formatPlan(
                """
                SELECT o.seller_id, date_trunc('hour', o.order_time) AS hour, SUM(r.cents * 2) AS total
                FROM refunds r JOIN orders o USING (order_id)
                WHERE o.cents > 0 AND r.cents <= o.cents GROUP BY 1, 2
                """))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan refunds
                key: order_id
                columns: (cents * 2), cents
            Rows 2, stage 1
              scan orders where (cents > 0)
                key: order_id
                columns: seller_id, date_trunc('hour', order_time), cents
            Cells
              inner join of 1 and 2 where (#2 <= #6)
                key: #4, #5
                sums: #1
            """);
  }

  @Test
  void joinsTheGroupsOfAViewWithoutCopyingThem() {
    assertThat(
            formatPlan(
                """
                SELECT p.category, d.currency, SUM(d.cents) AS cents
                FROM daily d JOIN products p ON p.product_id = d.seller_id GROUP BY 1, 2
                """))
        .isEqualTo(
            """
            Groups 1, stage 1
              scan orders
                key: seller_id
                columns: cast(order_time, DATE), currency
                sums: cents
            Rows 2, stage 1
              scan products
                key: product_id
                columns: category
            Cells
              inner join of 1 and 2
                key: #5, #2
                sums: #3
            """);
  }

  @Test
  void evaluatesAnExpressionOfAPaddedSideAfterTheJoin() {
    assertThat(
            formatPlan(
                """
                SELECT seller_id, SUM(COALESCE(r.fee, 1)) AS fees
                FROM refunds r RIGHT JOIN orders o ON o.order_id = r.order_id AND o.cents > 0 AND r.cents > 0
                WHERE r.fee IS NULL GROUP BY 1
                """))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan orders
                key: order_id
                columns: seller_id, (cents > 0)
            Rows 2, stage 1
              scan refunds where (cents > 0)
                key: order_id
                columns: fee
            Cells
              left join of 1 and 2 on #2 where is_null(#4)
                key: #1
                sums: coalesce(#4, 1)
            """);
  }

  @Test
  void joinsASubqueryOnItsCorrelatedValues() {
    assertThat(
            formatPlan(
                """
                SELECT seller_id, SUM((SELECT COUNT(*) FROM items i WHERE i.order_id = o.order_id)) AS n
                FROM orders o WHERE NOT EXISTS (SELECT * FROM refunds WHERE order_id = o.order_id AND fee > 0)
                GROUP BY 1
                """))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan orders
                key: order_id
                columns: seller_id
            Groups 2, stage 1
              scan refunds where (fee > 0)
                key: order_id
            Rows 3, stage 2
              left join of 1 and 2 where not(not(is_null(#2)))
                key: #0
                columns: #1
            Groups 4, stage 2
              scan items
                key: order_id
            Cells
              left join of 3 and 4
                key: #1
                sums: coalesce(#3, coalesce(cast(0, BIGINT)))
            """);
  }

  @Test
  void joinsTheDistinctOuterValuesForAnInequality() {
    assertThat(
            formatPlan(
                """
                SELECT seller_id, COUNT(*) AS n FROM orders o
                WHERE EXISTS (SELECT 1 FROM refunds r WHERE r.order_id = o.order_id AND r.cents > o.cents)
                GROUP BY 1
                """))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan refunds
                key: order_id
                columns: cents
            Groups 2, stage 1
              scan orders
                key: order_id
                columns: cents
            Rows 3, stage 2
              scan orders
                key: order_id, cents
                columns: seller_id
            Groups 4, stage 2
              inner join of 1 and 2 (many to an aggregate) where (#1 > #3)
                key: #2, #3
            Cells
              inner join of 3 and 4
                key: #2
            """);
  }

  @Test
  void findsAJoinsKeyInEveryAlternative() {
    assertThat(
            formatPlan(
                """
                SELECT seller_id, COUNT(*) AS n FROM orders o, refunds r
                WHERE (r.order_id = o.order_id AND fee > 1) OR (r.order_id = o.order_id AND fee IS NULL)
                GROUP BY 1
                """))
        .contains("scan refunds where ((fee > 1) OR is_null(fee))\n    key: order_id");
  }

  @Test
  void filtersEachTableThatEveryAlternativeRestricts() {
    String query =
        "SELECT seller_id, COUNT(*) AS n FROM orders o JOIN refunds r USING (order_id) WHERE %s"
            + " GROUP BY 1";

    assertThat(
            formatPlan(
                query.formatted("(currency = 'USD' AND fee > 1) OR (email = 'a' AND fee > 2)")))
        .contains("scan orders where ((currency = 'USD') OR (email = 'a'))")
        .contains("scan refunds where ((fee > 1) OR (fee > 2))");
    assertThat(formatPlan(query.formatted("(currency = 'USD' AND fee * 9 > 1) OR fee > 2")))
        .contains("scan orders\n", "scan refunds\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          inner | r.fee > 1
          inner | r.cents + 1 = o.cents
          inner | r.fee IS NOT NULL
          inner | r.fee NOT IN (1, 2)
          left  | r.fee IS NULL
          left  | r.fee > 1 OR o.cents > 1
          left  | COALESCE(r.fee, 2) > 1
          left  | r.fee IS DISTINCT FROM 1
          left  | o.cents IN (r.cents, 1)
          left  | o.cents NOT BETWEEN r.cents AND 5
          """)
  void makesALeftJoinInnerIfNoPaddedRowPasses(String expectedType, String condition) {
    assertThat(
            formatPlan(
                "SELECT seller_id, COUNT(*) AS n FROM orders o LEFT JOIN refunds r USING (order_id) WHERE %s GROUP BY 1"
                    .formatted(condition)))
        .contains(expectedType + " join");
  }

  @Test
  void joinsAFilteredLookupToItsParentFirst() {
    assertThat(
            formatPlan(
                """
                SELECT seller_id, COUNT(*) AS n FROM items i, orders o, products p
                WHERE i.order_id = o.order_id AND p.product_id = o.seller_id AND category = 'toys'
                GROUP BY 1
                """))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan orders
                key: seller_id
                columns: order_id
            Rows 2, stage 1
              scan products where (category = 'toys')
                key: product_id
            Rows 3, stage 2
              scan items
                key: order_id
            Rows 4, stage 2
              inner join of 1 and 2
                key: #1
                columns: #0
            Cells
              inner join of 3 and 4
                key: #2
            """);
  }

  @Test
  void storesATableOnceForViewsWithDifferentFilters() {
    String query =
        "SELECT %s, COUNT(*) AS n FROM refunds r JOIN orders o USING (order_id) WHERE %s GROUP BY"
            + " 1";

    assertThat(
            formatPlan(
                query.formatted("seller_id", "o.cents > 0")
                    + "; CREATE MATERIALIZED VIEW w AS "
                    + query.formatted("currency", "email IS NULL")))
        .isEqualTo(
            """
            Rows 1, stage 1
              scan refunds
                key: order_id
            Rows 2, stage 1
              scan orders where ((cents > 0) OR is_null(email))
                key: order_id
                columns: seller_id, currency, (cents > 0), is_null(email)
            Cells
              inner join of 1 and 2 where #4
                key: #2
            """);
  }

  @Test
  void sharesArrangementsAmongTheViewsOfTheNormalizedSchema() throws IOException {
    Schema schema =
        SchemaDefinition.capture(Files.readString(Path.of("../examples/normalized.sql"))).compile();

    assertThat(schema.dataflow().arrangementIds()).hasSize(12);
    assertThat(schema.dataflow().stageCount()).isEqualTo(2);
    assertThat(schema.views())
        .filteredOn(view -> view.name().startsWith("seller_"))
        .hasSize(6)
        .allMatch(view -> view.isIsolatedBy("seller_id"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | orders o, products p, items i WHERE i.order_id = o.order_id AND p.product_id = i.product_id
          true  | orders o JOIN rates x ON x.currency = o.currency
          false | orders o JOIN (SELECT order_id, COUNT(*) c FROM items GROUP BY 1) i USING (order_id)
          true  | orders o JOIN refunds r ON r.fee = o.cents
          true  | orders o JOIN refunds USING (order_id) JOIN items USING (order_id)
          true  | orders o JOIN (SELECT seller_id, COUNT(*) c FROM orders GROUP BY 1) t USING (seller_id)
          true  | orders o WHERE email NOT IN (SELECT parent_id FROM orders)
          true  | orders o, (SELECT AVG(cents) mean FROM orders) t WHERE o.cents > t.mean
          """)
  void marksAJoinThatCanMultiplyChanges(boolean isMarked, String from) {
    String plan =
        formatPlan("SELECT o.seller_id, COUNT(*) AS n FROM %s GROUP BY 1".formatted(from));

    assertThat(plan.contains("(many to")).isEqualTo(isMarked);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          AVG(cents)                           |                     | AVERAGE
          AVG(cents)                           | HAVING COUNT(*) > 1 | AVERAGE
          MIN(order_time)                      | HAVING COUNT(*) > 1 | MINIMUM
          COUNT(DISTINCT email)                |                     | DISTINCT_COUNT
          COUNT(DISTINCT email)                | HAVING COUNT(*) > 1 | NONE
          SUM(cents) / 100.0 - 2 * COUNT(*)    |                     | SUM
          SUM(cents) + 1                       |                     | NONE
          COUNT(*) / 2                         |                     | NONE
          ROUND(SUM(cents) / COUNT(*), 2)      |                     | NONE
          SUM(cents) / COUNT(*)                |                     | NONE
          MAX(cents) - MIN(cents)              |                     | NONE
          SUM(cents) FILTER (WHERE cents > 1) - SUM(cents) |         | NONE
          """)
  void findsHowAMeasureCombines(String measure, String having, Measure.Rule expectedRule) {
    View view =
        compileView(
            "SELECT seller_id, %s AS m FROM orders GROUP BY 1 %s"
                .formatted(measure, having == null ? "" : having));

    assertThat(view.measures()).map(Measure::rule).containsExactly(expectedRule);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | SELECT order_id, cents FROM orders
          true  | SELECT seller_id, cents FROM orders
          false | SELECT DISTINCT seller_id, cents FROM orders
          false | SELECT seller_id FROM orders GROUP BY 1
          true  | SELECT seller_id FROM orders GROUP BY 1, email
          false | SELECT refund_id, seller_id FROM refunds JOIN orders USING (order_id)
          true  | SELECT order_id, fee FROM orders LEFT JOIN refunds USING (order_id)
          true  | SELECT order_id FROM orders UNION ALL SELECT order_id FROM orders
          """)
  void findsWhetherAViewWithoutAMeasureHasDuplicates(boolean hasDuplicates, String query) {
    View view = compileView(query);

    assertThat(view.measures()).isEmpty();
    assertThat(view.hasDuplicates()).isEqualTo(hasDuplicates);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          order_time, count | true  | order_time::date, COUNT(*) FILTER (WHERE cents > 0)
          date_trunc, sum   | true  | date_trunc('day', order_time), SUM(cents)
          extract, count    | false | EXTRACT(year FROM order_time), COUNT(DISTINCT email)
          position, max     | false | POSITION('@' IN email), MAX(cents)::bigint
          email, round      | false | CASE WHEN cents > 0 THEN 'a' ELSE email END, ROUND(AVG(cents))
          """)
  void namesAnOutputAsPostgresDoes(String expectedNames, boolean isPortable, String outputs) {
    View view = compileView("SELECT %s FROM orders GROUP BY 1".formatted(outputs));

    assertThat(view.dimensions().getFirst().name() + ", " + view.measures().getFirst().name())
        .isEqualTo(expectedNames);
    assertThat(view.declaration().isPortable()).isEqualTo(isPortable);
  }

  @Test
  void doesNotAddATotalThatAJoinRepeats() {
    View view =
        compileView(
            """
            WITH totals AS (SELECT seller_id, COUNT(*) AS total FROM orders GROUP BY 1)
            SELECT seller_id, day, currency, n, total FROM daily JOIN totals USING (seller_id)
            """);

    assertThat(view.measures())
        .map(Measure::rule)
        .containsExactly(Measure.Rule.SUM, Measure.Rule.NONE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1  | SELECT day, currency, SUM(cents) AS m FROM daily GROUP BY 1, 2
          -1 | SELECT day, SUM(n) AS m FROM daily GROUP BY 1
          -1 | SELECT day, SUM(cents) AS m FROM daily WHERE currency = 'USD' GROUP BY 1
          -1 | SELECT day, SUM(convert_unit(cents, 1.1, 'USD')) AS m FROM daily GROUP BY 1
          -1 | SELECT day, COUNT(*) FILTER (WHERE cents > 0) AS m FROM daily GROUP BY 1
          0  | SELECT currency, SUM(a.cents - b.cents) AS m FROM daily a JOIN daily b USING (day, currency) GROUP BY 1
          """)
  void inheritsTheUnitOfItsParent(int expectedIndex, String query) {
    assertThat(compileView(query).unitDimensionIndex()).isEqualTo(expectedIndex);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT p.product_id, upper(category), COUNT(*) FROM items JOIN products p USING (product_id) GROUP BY 1 | product_id, upper | SUM
          SELECT o.order_id, o.cents - SUM(r.cents) m FROM refunds r JOIN orders o USING (order_id) GROUP BY 1 | order_id | NONE
          SELECT o.order_id, MAX(fee) FROM orders o JOIN refunds USING (order_id) GROUP BY 1 HAVING SUM(fee) > o.cents | order_id | MAXIMUM
          SELECT seller_id, 'USD' AS unit, SUM(cents) FROM orders GROUP BY 1 | seller_id, unit | SUM
          SELECT seller_id, COALESCE(SUM(cents) / NULLIF(COUNT(email), 0), 0) m FROM orders GROUP BY 1 | seller_id | NONE
          SELECT seller_id, CASE WHEN COUNT(email) > 0 THEN COUNT(*)::numeric / COUNT(email) END m FROM orders GROUP BY 1 | seller_id | NONE
          SELECT seller_id, FLOOR(SUM(cents) / 100) m FROM orders GROUP BY 1 | seller_id | NONE
          """)
  void acceptsOutputsThatGroupByDetermines(String query, String dimensionNames, Measure.Rule rule) {
    View view = compileView(query);

    assertThat(view.dimensions()).map(Column::name).containsExactly(dimensionNames.split(", "));
    assertThat(view.measures()).map(Measure::rule).containsExactly(rule);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT day, SUM(cents) AS m FROM daily GROUP BY 1                                   | different units
          SELECT day, MAX(cents * 2) AS m FROM daily GROUP BY 1                               | different units
          SELECT day, SUM(c) AS m FROM (SELECT day, cents AS c FROM daily) d GROUP BY 1       | different units
          SELECT a.currency, SUM(a.cents - b.cents) m FROM daily a JOIN daily b USING (day) GROUP BY 1 | different units
          SELECT day, SUM(cents) m FROM (SELECT * FROM daily WHERE currency = 'USD' UNION ALL SELECT * FROM daily WHERE currency = 'EUR') u GROUP BY 1 | different units
          SELECT seller_id, COUNT(*) m FROM orders NATURAL JOIN refunds GROUP BY 1            | NATURAL JOIN is not supported
          SELECT seller_id, COUNT(*) m FROM orders, products GROUP BY 1                       | a cross join is not supported
          SELECT seller_id, COUNT(*) m FROM orders o JOIN refunds r ON r.cents < o.cents GROUP BY 1 | a cross join is not supported
          SELECT seller_id, COUNT(*) m FROM orders JOIN v ON true GROUP BY 1                  | v is not defined before
          SELECT seller_id, COUNT(*) m FROM orders JOIN rates USING (currency) GROUP BY 1     | have different types
          SELECT seller_id, COUNT(*) m FROM orders o JOIN refunds o USING (order_id) GROUP BY 1 | name o is used twice
          SELECT seller_id, SUM(cents) m FROM orders o JOIN refunds r USING (order_id) GROUP BY 1 | is ambiguous; write o.cents or r.cents
          SELECT seller_id, MAX(2147483647 + 1) m FROM orders GROUP BY 1                      | overflows INTEGER
          SELECT seller_id, MAX(email) m FROM orders GROUP BY 1                               | MAX(email) is not supported for type VARCHAR
          SELECT seller_id, MAX(SUM(cents)) m FROM orders GROUP BY 1                          | outside any other
          SELECT seller_id, SUM(DISTINCT cents) m FROM orders GROUP BY 1                      | DISTINCT in a function other than COUNT
          SELECT seller_id, SUM(cents) / COUNT(*) * 2 m FROM orders GROUP BY 1                | has no exact decimal value
          SELECT seller_id, MAX(cents) + 1 FROM orders GROUP BY 1                             | output 2 needs a name
          SELECT seller_id, email, MAX(cents) m FROM orders GROUP BY 1                        | email is missing from GROUP BY
          SELECT i.order_id, product_id, COUNT(*) FROM orders o JOIN items i USING (order_id) GROUP BY 1, o.order_id | product_id is missing from GROUP BY
          SELECT seller_id, MAX(cents) m FROM orders GROUP BY 1, email                        | can have the same dimensions
          SELECT seller_id AS measures, MAX(cents) m FROM orders GROUP BY 1                   | name of a query parameter
          SELECT seller_id, MAX(cents) m FROM orders GROUP BY 1 ORDER BY 2                    | ORDER BY is not supported
          SELECT seller_id, MAX(cents) m FROM orders GROUP BY ROLLUP (seller_id)              | ROLLUP is not supported
          SELECT seller_id, SUM(cents), SUM(version) FROM orders GROUP BY 1                   | name sum is used twice
          SELECT COUNT(*) m FROM orders HAVING COUNT(*) > 1                                   | not supported in a view without GROUP BY
          SELECT COUNT(*) + 1 m FROM orders                                                   | not supported without GROUP BY
          SELECT n, COUNT(*) m FROM (SELECT COUNT(*) n FROM orders) t GROUP BY 1              | only in an inner join
          WITH RECURSIVE t AS (SELECT 1) SELECT COUNT(*) m FROM t                             | WITH RECURSIVE is not supported
          SELECT COUNT(*) m FROM (SELECT cents FROM orders EXCEPT SELECT cents FROM refunds) t | EXCEPT is not supported
          SELECT COUNT(*) m FROM (SELECT cents FROM orders UNION ALL SELECT order_id FROM refunds) t | column cents of a UNION
          SELECT COUNT(*) m FROM (SELECT * FROM orders UNION ALL SELECT * FROM refunds) t     | same number of columns
          SELECT COUNT(*) m FROM orders, LATERAL (SELECT 1) t                                 | LATERAL is not supported
          SELECT COUNT(*) m FROM orders WHERE cents > ALL (SELECT cents FROM refunds)         | a comparison with ALL
          SELECT COUNT(*) m FROM orders WHERE cents > (SELECT cents FROM refunds)             | can have several rows
          SELECT COUNT(*) m FROM orders WHERE cents IN (SELECT cents, fee FROM refunds)       | must have one column
          SELECT COUNT(*) m FROM orders o WHERE EXISTS (SELECT 1 FROM refunds WHERE fee > o.cents) | a correlated subquery needs an =
          SELECT COUNT(*) m FROM orders JOIN refunds ON fee IN (SELECT cents FROM orders)     | a subquery in ON
          SELECT COUNT(*) m FROM generate_series(1, 2)                                        | not a function
          """)
  void refusesByName(String query, String expectedMessage) {
    assertThatThrownBy(() -> SchemaDefinition.capture(declareView(query)))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT a.c FROM t%1$d a JOIN t%1$d b USING (c)            | tables in a view
          SELECT c + c + c + c + c + c AS c FROM t%1$d              | once the columns of its subqueries are expanded
          SELECT COUNT(*) AS c FROM t%1$d GROUP BY c                | joins and aggregations in sequence
          SELECT *, * FROM t%1$d                                    | columns from *
          """)
  @Timeout(20)
  void refusesAQueryThatGrowsWithEachDefinition(String step, String expectedMessage) {
    StringBuilder query = new StringBuilder("WITH t0 AS (SELECT cents AS c FROM orders)");
    for (int i = 0; i < 60; i++) {
      query.append(", t%d AS (%s)".formatted(i + 1, step.formatted(i)));
    }
    query.append(" SELECT c, COUNT(*) AS n FROM t60 GROUP BY 1");

    assertThatThrownBy(() -> SchemaDefinition.capture(declareView(query.toString())))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void dropsAViewOnlyAfterThoseThatReadIt() {
    Schema schema =
        SchemaDefinition.capture(declareView("SELECT day, SUM(n) AS n FROM daily GROUP BY 1"))
            .compile();
    String dropParent = "DROP MATERIALIZED VIEW daily;";

    assertThatThrownBy(() -> SchemaDefinition.capture(schema, dropParent))
        .hasMessageContaining("the views [v] read it");
    assertThat(
            SchemaDefinition.capture(schema, "DROP MATERIALIZED VIEW v;" + dropParent)
                .compileChange(schema)
                .views())
        .isEmpty();
  }

  @Test
  void readsTheColumnsThatItNeedsOfItsParentsTables() {
    View view = compileView("SELECT day, SUM(n) AS n FROM daily GROUP BY 1");

    assertThat(view.tables()).map(Table::name).containsExactly("orders");
    assertThat(List.of(2, 5, 7))
        .map(columnIndex -> view.readsColumn(0, columnIndex))
        .containsExactly(true, true, false);
  }
}
