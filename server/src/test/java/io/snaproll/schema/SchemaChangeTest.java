package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangeTest {
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW daily AS SELECT CAST(ts AT TIME ZONE 'Europe/Paris' AS DATE) AS d,"
          + " COUNT(*) AS n FROM t GROUP BY 1;";
  private static final String NUMBERS_DDL =
      "CREATE TABLE u (id INT PRIMARY KEY, v INT NOT NULL, a INT, b INT, c INT)"
          + " WITH (version_column = 'v');";
  private static final Schema BASE =
      SchemaDefinition.capture(
              "CREATE TABLE t (id BIGINT PRIMARY KEY, ts TIMESTAMPTZ NOT NULL) WITH (version_column"
                  + " = 'ts');"
                  + VIEW_DDL)
          .compile();

  @Test
  void appendsAColumnWithItsLengthLimitAndKeepsTheViews() {
    Schema changed = applyChange("alter table T add column \"order\" VARCHAR(2) NULL");
    Table table = changed.tables().getFirst();
    assertThat(table.columns().getLast()).isEqualTo(new Column("order", ColumnType.VARCHAR, true));
    assertThat(table.schemaVersion()).isEqualTo(1);
    assertThat(changed.views()).containsExactlyElementsOf(BASE.views());
    RowBatch rows = new RowBatch(table);
    rows.setLong(0, rows.addRow(), 1);
    rows.setLong(1, 0, 1);
    new RowValidator(changed, table).validate(rows, 0);
    rows.setBytes(2, 0, "abc".getBytes(UTF_8));
    assertThatThrownBy(() -> new RowValidator(changed, table).validate(rows, 0))
        .hasMessageContaining("VARCHAR(2)");
  }

  @Test
  void givesAReplacedViewANewIdAndTheStoredZone() {
    String ddl = "DROP MATERIALIZED VIEW DAILY;" + VIEW_DDL;
    assertThat(SchemaDefinition.capture(BASE, ddl).zones()).isEmpty();
    assertThat(applyChange(ddl).views()).extracting(View::id).containsExactly(1);
    String otherZone = ddl.replace("Europe/Paris", "Asia/Tokyo");
    assertThat(SchemaDefinition.capture(BASE, otherZone).zones()).containsOnlyKeys("Asia/Tokyo");
    assertThat(applyChange(otherZone).zones()).containsOnlyKeys("Asia/Tokyo", "Europe/Paris");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE t ADD COLUMN c BIGINT NOT NULL           | cannot have NOT NULL
          ALTER TABLE t ADD COLUMN c BIGINT PRIMARY KEY        | PRIMARY KEY of table t cannot be changed
          ALTER TABLE t ADD COLUMN c BIGINT, d BIGINT          | unsupported SQL
          ALTER TABLE t ADD COLUMN c DOUBLE                    | DOUBLE
          ALTER TABLE t ADD COLUMN TS BIGINT                   | name TS is used twice
          ALTER TABLE u ADD COLUMN c BIGINT                    | table u does not exist
          ALTER TABLE t DROP COLUMN ts                         | is the version_column
          DROP TABLE t                                         | the views [daily] read it
          DROP MATERIALIZED VIEW other                         | view other does not exist
          DROP MATERIALIZED VIEW daily PURGE                   | unsupported SQL at 'PURGE'
          CREATE TABLE daily (a INT PRIMARY KEY, b INT NOT NULL) WITH (version_column = 'b') | used twice
          ;                                                    | has no statement
          """)
  void refusesByName(String ddl, String message) {
    assertThatThrownBy(() -> applyChange(ddl))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a, b    | a, b, c | SELECT c, COUNT(*) n FROM u WHERE EXISTS (SELECT 1 FROM parent WHERE a = c) GROUP BY 1 | the name c
          a, b, c | a, b    | SELECT b, COUNT(*) n FROM u WHERE EXISTS (SELECT 1 FROM parent WHERE a = c) GROUP BY 1 | the name c
          a, b    | a, b, c | SELECT c, MAX(n) m FROM (SELECT 1 c, COUNT(*) n FROM parent GROUP BY c) s GROUP BY 1   | the name c
          a, b    | b, a    | SELECT x, SUM(y) n FROM parent p (x, y) GROUP BY 1                                     | the column list of p
          a, b    | b, a    | SELECT a, SUM(b) n FROM (SELECT a, b FROM u UNION ALL SELECT * FROM parent) s GROUP BY 1 | UNION
          a, b    | a, b, c | SELECT a, COUNT(*) n FROM (SELECT DISTINCT * FROM parent) s GROUP BY 1                 | DISTINCT
          """)
  void refusesAParentThatRedirectsAReferenceOfItsDependant(
      String oldColumns, String newColumns, String childQuery, String reference) {
    String parent = "CREATE OR REPLACE VIEW parent AS SELECT %1$s FROM u GROUP BY %1$s;";
    String child = "CREATE OR REPLACE VIEW child AS " + childQuery;
    Schema base = applyChange(NUMBERS_DDL + parent.formatted(oldColumns) + child);

    assertThatThrownBy(() -> SchemaDefinition.capture(base, parent.formatted(newColumns)))
        .hasMessageContaining("dependent view child: " + reference + " would refer to other");
    assertThat(SchemaDefinition.capture(base, parent.formatted(newColumns) + child).plans())
        .hasSize(2);
    assertThat(SchemaDefinition.capture(base, parent.formatted(oldColumns)).plans()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SUM(b) / nullif(COUNT(*)%s, 0.0)
          SUM(ROUND(b / NULLIF(c%s, 0::numeric), 2))
          SUM(ROUND(b / NULLIF(c%s, a * 0.5), 2))
          """)
  void refusesANullIfThatWouldTruncateAQuotient(String measure) {
    String ddl = NUMBERS_DDL + "CREATE VIEW w AS SELECT a, " + measure + " q FROM u GROUP BY 1";

    assertThatThrownBy(() -> applyChange(ddl.formatted("")))
        .hasMessageContaining("divides decimals in PostgreSQL");
    assertThat(applyChange(ddl.formatted("::numeric")).views()).hasSize(2);
  }

  private static Schema applyChange(String ddl) {
    return SchemaDefinition.capture(BASE, ddl).compileChange(BASE);
  }
}
