package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
