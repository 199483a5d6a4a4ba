package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinPlanTest {
  private static final String TABLES =
      """
      CREATE TABLE orders (
        order_id VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        parent_id VARCHAR, currency CHAR(3) NOT NULL, order_time TIMESTAMPTZ NOT NULL,
        cents BIGINT NOT NULL, email VARCHAR
      ) WITH (version_column = 'version');
      CREATE TABLE refunds (
        refund_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, order_id VARCHAR NOT NULL,
        cents BIGINT NOT NULL, fee DECIMAL(10,2)
      ) WITH (version_column = 'version');
      CREATE TABLE items (
        order_id VARCHAR NOT NULL, line INTEGER NOT NULL, version BIGINT NOT NULL,
        product_id BIGINT NOT NULL, PRIMARY KEY (order_id, line)
      ) WITH (version_column = 'version');
      CREATE TABLE products (
        product_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, category VARCHAR NOT NULL
      ) WITH (version_column = 'version');
      CREATE TABLE rates (
        currency VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL
      ) WITH (version_column = 'version');
      """;
  private static final String VIEW = TABLES + "CREATE MATERIALIZED VIEW v AS ";
  private static final String REFUNDS_VIEW =
      VIEW
          + """
          SELECT o.seller_id, date_trunc('hour', o.order_time) AS hour, SUM(r.cents * 2) AS total
          FROM refunds r JOIN orders o USING (order_id)
          WHERE o.cents > 0 AND r.cents <= o.cents GROUP BY 1, 2;
          """;

  /** The stored form of version 1, which every later release must read. */
  private static final String REFUNDS_PLAN =
      """
      {"version":1,"arrangements":[{"id":1,"stage":1,"key_column_count":1,"fields":[{"name":"",
      "type":{"kind":"VARCHAR","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"VARCHAR","length":0},"bucket_width":1},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1}],"is_grouped":false,"measures":[],
      "flows":[{"source":{"operator":"scan","table_id":1},"filter":["boolean true"],
      "columns":[["column 2"],["column 3","number 2","call multiply 2 r.cents * 2"],["column 3"]],
      "addends":[]}]},
      {"id":2,"stage":1,"key_column_count":1,"fields":[{"name":"","type":{"kind":"VARCHAR",
      "precision":0,"scale":0},"nullable":false,"text_type":{"kind":"VARCHAR","length":0},
      "bucket_width":1},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1},
      {"name":"","type":{"kind":"TIMESTAMPTZ","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":3600000000},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1}],"is_grouped":false,"measures":[],
      "flows":[{"source":{"operator":"scan","table_id":0},"filter":["column 6","number 0",
      "call greater 2 o.cents > 0"],"columns":[["column 0"],["column 2"],["text hour","column 5",
      "call date_trunc 2 date_trunc('hour', o.order_time)"],["column 6"]],"addends":[]}]}],
      "output":{"dimensions":[{"name":"seller_id","type":{"kind":"BIGINT","precision":0,
      "scale":0},"nullable":false,"text_type":{"kind":"TEXT","length":0},"bucket_width":1},
      {"name":"hour","type":{"kind":"TIMESTAMPTZ","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":3600000000}],
      "declared_dimension_count":2,"measures":[{"name":"total","type":{"kind":"BIGINT",
      "precision":0,"scale":0},"rule":"SUM","accumulator_index":1,"non_null_count_index":-1,
      "is_count":false}],
      "flows":[{"source":{"operator":"join","type":"INNER","left_id":1,"right_id":2,
      "condition":["boolean true"],"pair_budget":0},"filter":["column 2","column 6",
      "call at_most 2 r.cents <= o.cents"],"columns":[["column 4"],["column 5"]],
      "addends":[["column 1"]]}],"shard_dimension_index":0,"unit_dimension_index":-1,
      "range_dimension_index":-1,"isolating_dimensions":["seller_id","hour"]}}
      """;

  @Test
  void evaluatesEachExpressionAsEarlyAsItsTablesAllow() {
    ViewPlan plan = SchemaDefinition.capture(REFUNDS_VIEW).plans().get(0);

    assertThat(Json.MAPPER.writeValueAsString(plan))
        .isEqualTo(Json.MAPPER.readTree(REFUNDS_PLAN).toString());
  }

  @Test
  void followsTheStoredPlanWithoutParsingTheQuery() {
    SchemaDefinition stored =
        new SchemaDefinition(
            VIEW + "SELECT what a later grammar lacks FROM refunds orders",
            Map.of(),
            SchemaDefinition.CURRENT_DDL_VERSION,
            null,
            Map.of(0, Json.MAPPER.readValue(REFUNDS_PLAN, ViewPlan.class)));

    View view = stored.compile().views().getFirst();

    assertThat(view.dimensions()).map(Column::name).containsExactly("seller_id", "hour");
    assertThat(view.timeBucketWidth()).isEqualTo(3_600_000_000L);
    assertThat(view.tables()).map(Table::name).containsExactly("refunds", "orders");
    assertThat(view.readsColumn(0, 0)).isTrue();
    assertThat(view.readsColumn(0, 7)).isFalse();
  }

  @Test
  void refusesAPlanOfALaterVersion() {
    String later = REFUNDS_PLAN.replace("\"version\":1", "\"version\":2");
    SchemaDefinition stored =
        new SchemaDefinition(
            REFUNDS_VIEW,
            Map.of(),
            SchemaDefinition.CURRENT_DDL_VERSION,
            null,
            Map.of(0, Json.MAPPER.readValue(later, ViewPlan.class)));

    assertThatThrownBy(stored::compile).hasMessageContaining("version=2");
  }

  @Test
  void neverReusesAnArrangementIdOrRemovesAStage() {
    Schema first =
        SchemaDefinition.capture(
                VIEW
                    + "SELECT category, COUNT(*) AS n FROM orders, products, items i WHERE"
                    + " i.order_id = orders.order_id AND products.product_id = i.product_id GROUP"
                    + " BY 1")
            .compile();
    String change = "DROP MATERIALIZED VIEW v;" + REFUNDS_VIEW.substring(TABLES.length());

    Schema second = SchemaDefinition.capture(first, change).compileChange(first);

    assertThat(first.dataflow().arrangementIds()).containsExactlyInAnyOrder(1, 2, 3, 4);
    assertThat(second.dataflow().arrangementIds()).containsExactlyInAnyOrder(5, 6);
    assertThat(second.dataflow().stageCount()).isEqualTo(2);
    assertThat(List.of(4, 5, 7))
        .map(second.dataflow()::isDropped)
        .containsExactly(true, false, false);
  }

  @Test
  void refusesAnEventThatOverflowsBeforeTheJoin() {
    Schema schema = SchemaDefinition.capture(REFUNDS_VIEW).compile();
    Table refunds = schema.findTable("refunds").orElseThrow();
    RowBatch rows = new RowBatch(refunds);
    int rowIndex = rows.addRow();
    List.of(0, 1, 3).forEach(column -> rows.setLong(column, rowIndex, Long.MAX_VALUE));
    rows.setBytes(2, rowIndex, new byte[] {'a'});

    assertThatThrownBy(() -> new RowValidator(schema, refunds).validate(rows, rowIndex))
        .hasMessage("view v: r.cents * 2 overflows BIGINT for cents=" + Long.MAX_VALUE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          COUNT(*) | orders o LEFT JOIN refunds r USING (order_id)                       | LEFT JOIN is not supported
          COUNT(*) | orders o NATURAL JOIN refunds                                       | NATURAL JOIN is not supported
          COUNT(*) | orders o JOIN (SELECT 1) r ON true                                  | a subquery or function is not supported
          COUNT(*) | orders o JOIN v ON true                                             | a view on a view is not supported
          COUNT(*) | orders o, products                                                  | many-to-many or cross join
          COUNT(*) | orders o JOIN refunds r ON r.cents = o.cents                        | many-to-many or cross join
          COUNT(*) | orders o JOIN refunds USING (order_id) JOIN items USING (order_id)  | many-to-many or cross join
          COUNT(*) | orders o JOIN rates x ON x.currency = o.currency                    | CHAR(n) on both sides
          COUNT(*) | orders o JOIN rates x USING (currency)                              | have different types
          COUNT(*) | orders o JOIN refunds o USING (order_id)                            | name o is used twice
          SUM(cents) | orders o JOIN refunds r USING (order_id)                          | is ambiguous; write o.cents or r.cents
          SUM(o.cents - r.cents) | orders o JOIN refunds r USING (order_id)              | o.cents - r.cents is not supported
          SUM(COALESCE(r.fee, o.cents)) | orders o JOIN refunds r USING (order_id)       | only one table of a join
          MAX(r.cents) | orders o JOIN refunds r USING (order_id)                        | MAX is not supported
          COUNT(DISTINCT r.cents) | orders o JOIN refunds r USING (order_id)             | DISTINCT is not supported
          COUNT(*) | orders o JOIN refunds r USING (order_id) WHERE EXISTS (SELECT 1)    | a subquery is not supported
          COUNT(*) | orders o JOIN refunds r ON r.cents IN (SELECT 1)                    | a subquery is not supported
          SUM(2147483647 + 1) | orders o JOIN refunds r USING (order_id)                 | overflows INTEGER
          """)
  void refusesByName(String measure, String from, String expectedMessage) {
    String ddl = VIEW + "SELECT o.seller_id, %s AS m FROM %s GROUP BY 1".formatted(measure, from);

    assertThatThrownBy(() -> SchemaDefinition.capture(ddl))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void grantsAJoinOnlyIfEveryColumnOfTheDimensionsNameIsEquated() {
    String ddl =
        TABLES.replace("fee DECIMAL(10,2)", "seller_id BIGINT")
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
          orders o JOIN refunds r USING (order_id)                                          | true
          orders o JOIN items i ON i.order_id = o.order_id AND i.line = 1                   | true
          orders o JOIN orders p ON p.order_id = o.parent_id AND p.seller_id = o.seller_id  | true
          orders p, refunds r JOIN orders o USING (order_id) WHERE p.order_id = o.parent_id | false
          orders o JOIN orders p ON p.order_id = o.parent_id                                | false
          orders o JOIN orders c ON c.parent_id = o.order_id                                | false
          orders o JOIN refunds r ON r.refund_id = o.cents                                  | false
          orders o JOIN items USING (order_id) JOIN products USING (product_id)             | false
          """)
  void provesThatASellersGroupsHaveOnlyItsRows(String from, boolean isIsolated) {
    String ddl = VIEW + "SELECT o.seller_id, COUNT(*) AS n FROM %s GROUP BY 1;".formatted(from);
    String grant = "GRANT SELECT ON v TO seller";

    View view = SchemaDefinition.capture(ddl).compile().views().getFirst();

    assertThat(view.isIsolatedBy("seller_id")).isEqualTo(isIsolated);
    if (isIsolated) {
      assertThat(SchemaDefinition.capture(ddl + grant).compile().sellerViews()).hasSize(1);
    } else {
      assertThatThrownBy(() -> SchemaDefinition.capture(ddl + grant))
          .hasMessageContaining("cannot be granted to sellers");
    }
  }
}
