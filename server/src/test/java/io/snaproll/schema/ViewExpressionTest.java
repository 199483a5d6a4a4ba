package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.snaproll.common.Json;
import io.snaproll.lake.Backfill;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values worked out from the documented rules, which the differential test takes as given. */
class ViewExpressionTest {
  private static final String TABLE =
      """
      CREATE TABLE t (k INT PRIMARY KEY, ts TIMESTAMPTZ NOT NULL, amount DECIMAL(19,4), code CHAR(3),
        zone TEXT) WITH (version_column = 'ts');
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ROUND(amount * 0.029, 2) | 0.15
          ROUND(-amount * 0.029, 2) | -0.15
          TRUNC(amount * 0.029, 2) | 0.14
          ROUND(amount / 3, 2) | 1.67
          ROUND(7 / 2, 1) | 3.0
          ROUND(9223372036854775807 / 9223372036854775.807, 6) | 1000.000000
          amount / 8 | 0.6250000
          FLOOR(-amount / 2) | -3
          CEIL(-amount / 2) | -2
          ROUND(7::numeric / 2, 1) | 3.5
          (amount > 1)::int | 1
          DATE(ts AT TIME ZONE zone) | 2027-02-01
          ts > '2027-01-31' AND ts < '2027-02-01' | true
          EXTRACT(epoch FROM date_trunc('day', ts) - ts) | -84600.000000
          -7 / 2 | -3
          -7 % 2 | -1
          ROUND(amount / k, 2) |
          1 % k |
          ts + INTERVAL '1 month' | 2027-02-28T23:30:00Z
          ts AT TIME ZONE zone - INTERVAL '4' HOUR | 2027-02-01T04:30:00
          UPPER('straße é') = 'STRAßE É' | true
          code = 'eu' AND rtrim(code) ILIKE 'E_' AND code NOT LIKE 'E%' | true
          """)
  void evaluatesExactly(String expression, String expected) {
    Schema schema = compileView(expression);
    View view = schema.views().getFirst();
    Contribution result = new Contribution(view.output());
    view.output().evaluate(createValidRow(schema, "eu  ", "Asia/Tokyo"), 0, result);
    ColumnType type = view.dimensions().getFirst().type();
    assertThat(result.isNull(0) ? null : ValueText.format(type, result.getLong(0)))
        .isEqualTo(expected);
  }

  @Test
  void storedViewMatchesACharWithoutItsPadding() {
    String ddl =
        TABLE + "CREATE VIEW v AS SELECT code ILIKE 'E_' AS x, COUNT(*) n FROM t GROUP BY 1";
    Schema schema =
        new SchemaDefinition(ddl, Map.of(), SchemaDefinition.RELEASE_4_DDL_VERSION, null, Map.of())
            .compile();
    View view = schema.views().getFirst();
    Contribution result = new Contribution(view.output());
    view.output().evaluate(createValidRow(schema, "eu  ", "UTC"), 0, result);
    assertThat(ValueText.format(ColumnType.BOOLEAN, result.getLong(0))).isEqualTo("true");
  }

  @Test
  void refusesAPaddedLiteralAsTheSubjectOfACaseOverChar() {
    assertThatThrownBy(() -> compileView("CASE 'eu ' WHEN code THEN 1 ELSE 0 END"))
        .hasMessageContaining("trailing spaces");
    assertThat(compileView("CASE WHEN 'eu ' = code THEN 1 ELSE 0 END").views()).isNotEmpty();
    assertThat(compileView("CASE code WHEN 'eu ' THEN 1 ELSE 0 END").views()).isNotEmpty();
  }

  /** With DuckDB's meaning of the text, {@code verify} would report a mismatch. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          false | NOT EXISTS (SELECT 1 FROM t r WHERE r.k = o.k AND o.code = 'eu ')
          true  | NOT EXISTS (SELECT 1 FROM t r WHERE r.k = o.k AND o.code = 'eu')
          false | (SELECT TRUE FROM t r WHERE r.zone = o.zone HAVING COALESCE(SUM(r.k), 0) < 100)
          """)
  void subqueryThatDuckDbEvaluatesDifferentlyIsTranslated(boolean isPortable, String condition) {
    String ddl = TABLE + "CREATE VIEW v AS SELECT COUNT(*) AS n FROM t o WHERE " + condition;
    View view = SchemaDefinition.capture(ddl).compile().views().getFirst();
    assertThat(view.declaration().isPortable()).isEqualTo(isPortable);
  }

  @Test
  void failureOfAnUnknownZoneLosesItsValuesToAnErasure() {
    Schema schema = compileView("ts AT TIME ZONE zone");
    assertThatThrownBy(() -> createValidRow(schema, "eu", "Mars/Olympus"))
        .extracting(failure -> Backfill.removeValues(failure.getMessage()), STRING)
        .endsWith("has an unknown time zone");
  }

  @Test
  void refusesValuesThatCannotBeStoredOrBucketed() {
    Schema schema = compileView("ts AT TIME ZONE zone");
    assertThatThrownBy(() -> createValidRow(schema, "euro", "UTC")).hasMessageContaining("CHAR(3)");
    assertThatThrownBy(() -> createValidRow(schema, "eu", "Mars/Olympus"))
        .hasMessageContainingAll("unknown time zone", "zone='Mars/Olympus'");
    ColumnType amount = schema.tables().getFirst().columns().get(2).type();
    assertThatThrownBy(() -> ValueText.parse(amount, "100000000000000.0000"))
        .hasMessageContaining("out of range");
  }

  /** A JDK with other mappings would move stored rows to other groups. */
  @ParameterizedTest
  @CsvSource({"UPPER, LOWER, -44062815", "UNICODE_16_UPPER, UNICODE_16_LOWER, -974126693"})
  void caseMappingsNeverChange(CaseMapping upper, CaseMapping lower, int expectedHash) {
    assertThat(
            Stream.of(upper, lower)
                .map(
                    mapping ->
                        mapping.listSourceCharacters()
                            + mapping.apply(mapping.listSourceCharacters()))
                .collect(joining())
                .hashCode())
        .isEqualTo(expectedHash);
  }

  private static Schema compileView(String expression) {
    SchemaDefinition definition =
        SchemaDefinition.capture(
            TABLE
                + "CREATE MATERIALIZED VIEW v AS SELECT %s AS x, COUNT(*) n FROM t GROUP BY 1"
                    .formatted(expression));
    byte[] stored = Json.MAPPER.writeValueAsBytes(definition);
    assertThat(stored.length).isLessThan(150_000);
    return Json.MAPPER.readValue(stored, SchemaDefinition.class).compile();
  }

  private static RowBatch createValidRow(Schema schema, String code, String zone) {
    Table table = schema.tables().getFirst();
    RowBatch rows = new RowBatch(table);
    rows.setLong(0, rows.addRow(), 0);
    rows.setLong(1, 0, ValueText.parse(ColumnType.TIMESTAMPTZ, "2027-01-31T23:30:00Z"));
    rows.setLong(2, 0, 50_000);
    rows.setBytes(3, 0, code.getBytes(UTF_8));
    rows.setBytes(4, 0, zone.getBytes(UTF_8));
    new RowValidator(schema, table).validate(rows, 0);
    return rows;
  }
}
