package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CurrentRowsTest {
  private static final String ENABLE =
      "ALTER TABLE t SET (time_column = 'sold', sort_columns = 'Seller_id, id');";

  private final Schema base =
      SchemaDefinition.capture(
              """
              CREATE TABLE t (
                id BIGINT PRIMARY KEY, v BIGINT NOT NULL, seller_id BIGINT, sold TIMESTAMPTZ, "limit" DATE
              ) WITH (version_column = 'v')
              """)
          .compile();

  @Test
  void optionsAddAViewOfTheTablesNameAndUnlistedDigests() {
    Schema schema = applyChange(base, ENABLE);

    assertThat(base.hasCurrentRows()).isFalse();
    assertThat(schema.views()).extracting(View::name).containsExactly("t", "t$days");
    assertThat(schema.namedViews()).extracting(View::name).containsExactly("t");
    assertThat(getRows(schema).findRowKey()).isEqualTo(new RowKey(List.of(2, 0), 3, List.of(0)));
    assertThat(applyChange(schema, ENABLE).views()).isEqualTo(schema.views());
    assertThat(applyChange(schema, "ALTER TABLE t RESET (sort_columns, time_column)").views())
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE t ADD COLUMN extra INTEGER
          ALTER TABLE t SET (time_column = 'limit')
          ALTER TABLE IF EXISTS ONLY t SET (sort_columns = 'id')
          ALTER TABLE t ADD due DATE, SET (time_column = 'due'), RENAME v TO revision
          REFRESH MATERIALIZED VIEW t
          """)
  void changeReplacesBothViewsAndKeepsTheGrant(String ddl) {
    Schema granted = applyChange(base, ENABLE + "GRANT SELECT ON t TO seller");

    Schema changed = applyChange(granted, ddl);

    assertThat(getRows(changed)).isSameAs(getRows(granted));
    assertThat(changed.views().stream().filter(view -> changed.isReplacement(view.id())))
        .extracting(changed::getGrant)
        .containsExactly(Grant.OWN_ROWS, Grant.NONE);
  }

  @Test
  void discardRemovesTheRowsFromEarlierVersions() {
    Schema granted = applyChange(base, ENABLE + "GRANT SELECT ON t TO seller");

    Schema discarded =
        SchemaDefinition.ofDiscard(granted.tables().getFirst()).compileChange(granted);

    assertThat(granted.withoutDiscardedViews(discarded).views()).isEmpty();
    assertThat(discarded.views()).extracting(View::id).containsExactly(2, 3);
    assertThat(discarded.sellerViews()).containsExactly(getRows(discarded));
  }

  @Test
  void viewReadsTheTableAndNotItsRows() {
    Schema schema =
        applyChange(
            base, ENABLE + "CREATE MATERIALIZED VIEW n AS SELECT MAX(sold) AS latest FROM t");

    assertThat(schema.findView("n").orElseThrow().declaration().parents()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE t SET (time_column = 'v')                       | name a TIMESTAMPTZ or a DATE
          ALTER TABLE t SET (sort_columns = 'id,')                    | which is no column of table t
          ALTER TABLE t SET (sort_columns = 'id, sold')               | must be distinct
          ALTER TABLE t SET (version_column = 'v')                    | option version_column is not supported
          ALTER TABLE t RESET (time_column)                           | neither works alone
          ALTER TABLE t DISCARD CURRENT ROWS                          | unsupported SQL at 'DISCARD
          DROP MATERIALIZED VIEW t                                    | t is a table
          ALTER MATERIALIZED VIEW t RENAME TO u                       | t is a table
          CREATE OR REPLACE MATERIALIZED VIEW t AS SELECT id FROM t   | name t is used twice
          ALTER TABLE t RESET (time_column, sort_columns); ALTER TABLE t SET (time_column = 'sold') | need both
          """)
  void invalidStatementIsRefused(String ddl, String expectedMessage) {
    Schema schema = applyChange(base, ENABLE);

    assertThatThrownBy(() -> applyChange(schema, ddl))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Schema applyChange(Schema schema, String ddl) {
    return SchemaDefinition.capture(schema, ddl).compileChange(schema);
  }

  private static View getRows(Schema schema) {
    return schema.findView("t").orElseThrow();
  }
}
