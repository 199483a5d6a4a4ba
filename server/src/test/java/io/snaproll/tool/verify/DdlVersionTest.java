package io.snaproll.tool.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import io.snaproll.ingest.parse.TimeSpellings;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowValidator;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.schema.ZoneDefinition;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New views have PostgreSQL's values and stored ones keep theirs, in a node and in a recompute. */
class DdlVersionTest {
  private static final String TABLE =
      """
      CREATE TABLE t (k INT PRIMARY KEY, ts TIMESTAMPTZ NOT NULL, code CHAR(4), label VARCHAR,
        note TEXT, zone TEXT) WITH (version_column = 'ts');
      """;
  private static final String TIME = "2027-01-01T07:30:00Z";
  private static final String VANCOUVER = "America/Vancouver";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          code = 'C7  ' | false | true
          'C7 ' <= code | false | true
          code IN ('x', 'C7 ') | false | true
          code BETWEEN 'C7 ' AND 'D' | false | true
          CASE code WHEN 'C7 ' THEN true ELSE false END | false | true
          NULLIF(code, 'C7 ') IS NULL | false | true
          COALESCE(code, 'x') = 'C7 ' | false | true
          CASE WHEN k = 0 THEN 'C7 ' ELSE code END = 'C7' | false | true
          code = label | false | true
          label IN (code, 'x') | false | true
          code = note | false | false
          label = 'C7' | false | false
          UPPER(code) = 'C7 ' | false | false
          COALESCE(note, code) = 'C7' | false | false
          """)
  void ignoresSpacesBesideAChar(String expression, String version2Value, String expected)
      throws IOException {
    SchemaDefinition definition = SchemaDefinition.capture(TABLE + formatView(expression));
    assertValue(definition.compile(), "UTC", expected);
    assertValue(compileAsVersion2(definition), "UTC", version2Value);
  }

  @Test
  void onlyNewViewsMapTheCaseOfAllScripts() throws IOException {
    SchemaDefinition definition =
        SchemaDefinition.capture(TABLE + formatView("LOWER('ÄႠ𐐀') = 'äⴀ𐐨'"));
    assertValue(definition.compile(), "UTC", "true");
    assertValue(compileAsVersion2(definition), "UTC", "false");
  }

  @Test
  void aCheckIgnoresSpacesBesideAChar() {
    createRow(
        SchemaDefinition.capture(TABLE.replace("CHAR(4)", "CHAR(4) CHECK (code IN ('C7  '))"))
            .compile(),
        "UTC");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CET", "EET", "MET", "WET"})
  void refusesAnAmbiguousZoneInAColumn(String zone) {
    SchemaDefinition definition =
        SchemaDefinition.capture(TABLE + formatView("ts AT TIME ZONE zone"));
    assertThatThrownBy(() -> createRow(definition.compile(), zone))
        .hasMessageContainingAll("fixed offset", "zone='" + zone + "'");
    createRow(compileAsVersion2(definition), zone);
  }

  /** British Columbia has stayed at UTC-7 since 2026, which the IANA database 2026a lacks. */
  @ParameterizedTest
  @ValueSource(strings = {"zone", "'America/Vancouver'"})
  void replacesOutdatedRulesOnceNoViewUsesThem(String zone) throws IOException {
    String view = formatView("ts AT TIME ZONE " + zone);
    Schema table =
        new SchemaDefinition(
                TABLE + formatView("ts AT TIME ZONE 'America/Vancouver'").replace(" v ", " old "),
                Map.of(VANCOUVER, new ZoneDefinition(-8 * 3_600, List.of(), List.of())))
            .compile();
    Schema outdated = applyChange(applyChange(table, view), "DROP MATERIALIZED VIEW old");
    assertThat(Recompute.checkViews(outdated).getFirst()).contains("outdated", VANCOUVER);

    Schema replaced = applyChange(outdated, "DROP MATERIALIZED VIEW v;" + view);
    assertThat(Recompute.checkViews(replaced)).noneMatch(warning -> warning.contains(VANCOUVER));
    assertValue(replaced, VANCOUVER, "2027-01-01T00:30:00");
    assertValue(outdated, VANCOUVER, "2026-12-31T23:30:00");
  }

  @Test
  void aLocalTimeInAFileFollowsTheSameRules() {
    assertThat(
            TimeSpellings.resolveLocalTime(
                LocalDateTime.parse("2027-01-01T00:30"), ZoneId.of(VANCOUVER)))
        .isEqualTo(TIME);
  }

  private static String formatView(String expression) {
    return "CREATE MATERIALIZED VIEW v AS SELECT %s AS x, COUNT(*) n FROM t GROUP BY 1"
        .formatted(expression);
  }

  private static Schema applyChange(Schema base, String ddl) {
    byte[] stored = Json.MAPPER.writeValueAsBytes(SchemaDefinition.capture(base, ddl));
    return Json.MAPPER.readValue(stored, SchemaDefinition.class).compileChange(base);
  }

  private static Schema compileAsVersion2(SchemaDefinition definition) {
    return new SchemaDefinition(
            definition.ddl(), definition.zones(), 2, definition.zoneDatabase(), Map.of())
        .compile();
  }

  private static void assertValue(Schema schema, String zone, String expected) throws IOException {
    View view = schema.views().getFirst();
    Contribution result = new Contribution(view.output());
    view.output().evaluate(createRow(schema, zone), 0, result);
    assertThat(ValueText.format(view.dimensions().getFirst().type(), result.getLong(0)))
        .isEqualTo(expected);
    try (DuckDb database = new DuckDb()) {
      database.prepareForViews(schema);
      database.execute(
          "CREATE TABLE t AS SELECT 0 k, TIMESTAMPTZ '%s' ts, 'C7' code, 'C7 ' AS label, 'C7 ' note, '%s' AS zone"
              .formatted(TIME, zone));
      assertThat(
              database.queryStrings(
                  "SELECT replace(x::VARCHAR, ' ', 'T') FROM (" + ViewSql.formatSelect(view) + ")"))
          .containsExactly(expected);
    }
  }

  private static RowBatch createRow(Schema schema, String zone) {
    Table table = schema.tables().getFirst();
    RowBatch rows = new RowBatch(table);
    rows.setLong(0, rows.addRow(), 0);
    rows.setLong(1, 0, ValueText.parse(ColumnType.TIMESTAMPTZ, TIME));
    for (int columnIndex = 2; columnIndex < 5; columnIndex++) {
      rows.setBytes(columnIndex, 0, "C7 ".getBytes(UTF_8));
    }
    rows.setBytes(5, 0, zone.getBytes(UTF_8));
    new RowValidator(schema, table).validate(rows, 0);
    return rows;
  }
}
