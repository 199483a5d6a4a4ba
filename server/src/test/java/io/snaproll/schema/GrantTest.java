package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GrantTest {
  private static final String DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');"
          + formatView("a")
          + formatView("b");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON a TO seller                                      | [a]
          grant  select on table "B" , A /* both */ to SELLER              | [a, b]
          GRANT SELECT ON b TO "seller"; GRANT SELECT ON b TO seller       | [b]
          GRANT SELECT ON a, b TO seller; REVOKE SELECT ON a FROM seller   | [b]
          REVOKE SELECT ON TABLE a FROM seller                             | []
          REVOKE SELECT ON a FROM seller; GRANT SELECT ON a TO seller      | [a]
          """)
  void appliesStatementsInOrderAtInitAndInAChange(String statements, String expectedViews) {
    assertThat(compile(DDL + statements).sellerViews()).hasToString(expectedViews);
    assertThat(applyChange(compile(DDL), statements).sellerViews()).hasToString(expectedViews);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON c TO seller                           | view c does not exist
          REVOKE SELECT ON c FROM seller                        | view c does not exist
          GRANT SELECT ON t TO seller                           | view t does not exist
          GRANT SELECT ON other.a TO seller                     | other.a
          GRANT SELECT ON a TO analyst                          | use GRANT SELECT ON view TO seller
          GRANT SELECT ON a TO seller, writer                   | use GRANT SELECT ON view TO seller
          GRANT SELECT ON a TO PUBLIC                           | use GRANT SELECT ON view TO seller
          GRANT SELECT (id) ON a TO seller                      | use GRANT SELECT ON view TO seller
          GRANT ALL ON a TO seller                              | use GRANT SELECT ON view TO seller
          GRANT SELECT, INSERT ON a TO seller                   | use GRANT SELECT ON view TO seller
          GRANT SELECT ON a TO seller WITH GRANT OPTION         | use GRANT SELECT ON view TO seller
          GRANT SELECT ON ALL TABLES IN SCHEMA a TO seller      | use GRANT SELECT ON view TO seller
          GRANT analyst TO seller                               | use GRANT SELECT ON view TO seller
          REVOKE SELECT ON a FROM analyst                       | use REVOKE SELECT ON view FROM seller
          REVOKE GRANT OPTION FOR SELECT ON a FROM seller       | use REVOKE SELECT ON view FROM seller
          REVOKE SELECT ON a TO seller                          | syntax error
          GRANT SELECT ON a TO seller WHERE id = 1              | syntax error
          GRANT SELECT ON a TO seller REVOKE SELECT ON b FROM seller | syntax error
          """)
  void refusesOtherPrivilegesRolesAndOptions(String statement, String expectedMessage) {
    assertThatThrownBy(() -> compile(DDL + statement))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seller_id | GRANT SELECT ON rates TO seller                          | has no dimension seller_id. If every seller may read all of it
          shop_id   | GRANT SELECT ON sales, rates TO seller                   | has no dimension shop_id
          shop_id   | GRANT SELECT ON total TO seller                          | has no dimension to filter by
          seller_id | GRANT SELECT ON rates TO seller WITH ROWS BY region      | has no dimension region
          seller_id | GRANT SELECT ON rates TO seller WITH ALL ROWS BY currency | syntax error
          """)
  void refusesAGrantUnderWhichEveryReadWouldFail(
      String sellerColumn, String statement, String expectedMessage) {
    assertThatThrownBy(() -> compile(formatShop(sellerColumn) + statement))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON rates, total TO seller WITH ALL ROWS                                     | ALL_ROWS
          GRANT SELECT ON rates TO seller WITH ROWS BY Currency                                    | OWN_ROWS
          GRANT SELECT ON rates TO seller WITH ALL ROWS; REVOKE SELECT ON rates FROM seller        | NONE
          GRANT SELECT ON rates TO seller WITH ALL ROWS; GRANT SELECT ON rates TO seller WITH ROWS BY currency | OWN_ROWS
          """)
  void theLastGrantOfAViewDecides(String statements, Grant expected) {
    Schema schema = compile(formatShop("seller_id") + statements);
    assertThat(schema.getGrant(schema.findView("rates").orElseThrow())).isEqualTo(expected);
  }

  @Test
  void aStoredGrantIsNotValidatedAgain() {
    String ddl =
        DDL.replace("v BIGINT", "seller_id BIGINT, v BIGINT") + "GRANT SELECT ON a TO seller";
    assertThat(new SchemaDefinition(ddl, Map.of()).compile().sellerViews()).hasToString("[a]");
  }

  @Test
  void aDroppedViewHasNoMoreThanTheGrantOfItsSuccessor() {
    Schema initial = compile(DDL + "GRANT SELECT ON a TO seller WITH ALL ROWS");
    Schema changed =
        applyChange(
            initial, "DROP MATERIALIZED VIEW a;" + formatView("a") + "GRANT SELECT ON a TO seller");
    assertThat(
            initial.withLastGrants(List.of(initial, changed)).getGrant(initial.views().getFirst()))
        .isEqualTo(Grant.OWN_ROWS);
  }

  private static String formatShop(String sellerColumn) {
    return """
    CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, %1$s BIGINT, currency VARCHAR)
    WITH (version_column = 'v');
    CREATE MATERIALIZED VIEW sales AS SELECT %1$s, currency, COUNT(*) AS n FROM t GROUP BY 1, 2;
    CREATE MATERIALIZED VIEW rates AS SELECT currency, SUM(v) AS rate FROM t GROUP BY 1;
    CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS n FROM t;
    """
        .formatted(sellerColumn);
  }

  @Test
  void aViewThatReplacesAGrantedOneHasNoGrant() {
    Schema granted = compile(DDL + "GRANT SELECT ON a, b TO seller");
    assertThat(applyChange(granted, "DROP MATERIALIZED VIEW a;" + formatView("a")).sellerViews())
        .hasToString("[b]");
  }

  @Test
  void onlyViewsStoredWithoutADdlVersionAreGrantedImplicitly() {
    Schema initial = readDefinition(Map.of("ddl", DDL, "zones", Map.of())).compile();
    Schema changed =
        readDefinition(Map.of("ddl", formatView("c"), "zones", Map.of())).compileChange(initial);
    assertThat(changed.sellerViews()).hasToString("[a, b, c]");
    assertThat(
            applyChange(changed, formatView("d") + "REVOKE SELECT ON a FROM seller").sellerViews())
        .hasToString("[b, c]");
  }

  @Test
  void refusesALaterDdlVersion() {
    assertThatThrownBy(new SchemaDefinition(DDL, Map.of(), 99, null, Map.of())::compile)
        .hasMessageContaining("ddl_version=99");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ADD seller_id INT", "RENAME owner TO seller_id"})
  void refusesAViewWhoseReferenceTableHasGotTheSellersColumn(String action) {
    Schema base =
        compile(
            """
            CREATE TABLE sales (id INT PRIMARY KEY, v INT NOT NULL, seller_id INT, sku INT)
              WITH (version_column = 'v');
            CREATE TABLE products (sku INT PRIMARY KEY, v INT NOT NULL, owner INT, cost INT)
              WITH (version_column = 'v');
            CREATE VIEW costs AS SELECT SUM(cost) AS cost, seller_id
              FROM sales JOIN products USING (sku) GROUP BY seller_id;
            """);
    String grant = "GRANT SELECT ON costs TO seller SHARING products";

    assertThat(applyChange(base, grant).sellerViews()).hasToString("[costs]");
    Schema changed = applyChange(base, "ALTER TABLE products " + action);
    assertThatThrownBy(() -> applyChange(changed, grant))
        .hasMessageContaining("view costs cannot be granted to sellers");
  }

  private static String formatView(String name) {
    return "CREATE MATERIALIZED VIEW " + name + " AS SELECT id, COUNT(*) AS n FROM t GROUP BY 1;";
  }

  private static Schema compile(String ddl) {
    return readDefinition(SchemaDefinition.capture(ddl)).compile();
  }

  private static Schema applyChange(Schema base, String ddl) {
    return readDefinition(SchemaDefinition.capture(base, ddl)).compileChange(base);
  }

  private static SchemaDefinition readDefinition(Object stored) {
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(stored), SchemaDefinition.class);
  }
}
