package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredPlanTest {
  private static final String TABLES = ShopSchema.TABLES;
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
      {"version":1,"arrangements":[{"id":1,"stage":1,"key_column_count":1,"sort_orders":[],"fields":[{"name":"",
      "type":{"kind":"VARCHAR","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"VARCHAR","length":0},"bucket_width":1},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1},
      {"name":"","type":{"kind":"BIGINT","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":1}],"is_grouped":false,"measures":[],
      "flows":[{"source":{"operator":"scan","table_id":1},"filter":["boolean true"],
      "columns":[["column 2"],["column 3","number 2","call multiply 2 r.cents * 2"],["column 3"]],
      "addends":[]}],"distribution":"BY_KEY"},
      {"id":2,"stage":1,"key_column_count":1,"sort_orders":[],"fields":[{"name":"","type":{"kind":"VARCHAR",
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
      "call date_trunc 2 date_trunc('hour', o.order_time)"],["column 6"]],"addends":[]}],
      "distribution":"BY_KEY"}],
      "output":{"dimensions":[{"name":"seller_id","type":{"kind":"BIGINT","precision":0,
      "scale":0},"nullable":false,"text_type":{"kind":"TEXT","length":0},"bucket_width":1},
      {"name":"hour","type":{"kind":"TIMESTAMPTZ","precision":0,"scale":0},"nullable":false,
      "text_type":{"kind":"TEXT","length":0},"bucket_width":3600000000}],
      "declared_dimension_count":2,"measures":[{"name":"total","type":{"kind":"BIGINT",
      "precision":0,"scale":0},"rule":"SUM","accumulator_index":1,"non_null_count_index":-1,
      "is_count":false}],
      "flows":[{"source":{"operator":"join","type":"INNER","left_id":1,"right_id":2,
      "condition":["boolean true"],"id":0,"budgets":{"restated_pair_count":4194304,
      "max_pair_count":0,"sums_groups":false}},"filter":["column 2","column 6",
      "call at_most 2 r.cents <= o.cents"],"columns":[["column 4"],["column 5"]],
      "addends":[["column 1"]]}],"shard_dimension_index":0,"unit_dimension_index":-1,
      "range_dimension_index":-1,"has_duplicates":false,"isolating_dimensions":["seller_id","hour"]}}
      """;

  @Test
  void writesThePlanThatItRead() {
    ViewPlan plan = Json.MAPPER.readValue(REFUNDS_PLAN, ViewPlan.class);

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
    String later = REFUNDS_PLAN.replace("\"version\":1", "\"version\":3");
    SchemaDefinition stored =
        new SchemaDefinition(
            REFUNDS_VIEW,
            Map.of(),
            SchemaDefinition.CURRENT_DDL_VERSION,
            null,
            Map.of(0, Json.MAPPER.readValue(later, ViewPlan.class)));

    assertThatThrownBy(stored::compile).hasMessageContaining("version=3");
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
}
