package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.TimeZones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class SchemaDefinitionTest {
  private static final String TABLE =
      """
      CREATE TABLE t (k INT PRIMARY KEY, v BIGINT NOT NULL, s TEXT, ts TIMESTAMPTZ, d NUMERIC(9,2))
      WITH (version_column = 'v');
      """;

  private static SchemaDefinition captureExample(String fileName) throws IOException {
    return SchemaDefinition.capture(Files.readString(Path.of("../examples", fileName)));
  }

  @Test
  void compilesMarketplaceSchema() throws IOException {
    Schema schema = captureExample("marketplace.sql").compile();
    Table refunds = schema.findTable("refunds").orElseThrow();
    assertThat(refunds.keyColumnIndexes()).containsExactly(0);
    assertThat(refunds.versionColumnIndex()).isEqualTo(1);
    View view = schema.viewsOf(refunds).getFirst();
    assertThat(view.dimensions())
        .containsExactly(
            new Column("seller_id", ColumnType.BIGINT, false),
            new Column("day", ColumnType.DATE, false),
            new Column("currency", ColumnType.VARCHAR, false),
            new Column("reason", ColumnType.VARCHAR, true));
    assertThat(view.measures())
        .containsExactly(
            new Measure("refund_count", ColumnType.BIGINT, Measure.Rule.SUM, 0, -1, true),
            new Measure("refund_cents", ColumnType.BIGINT, Measure.Rule.SUM, 1, -1, false));
    assertThat(
            List.of(
                view.shardDimensionIndex(), view.timeDimensionIndex(), view.unitDimensionIndex()))
        .containsExactly(0, 1, 2);
    assertThat(view.selectSql()).startsWith("SELECT seller_id, CAST(").endsWith("1, 2, 3, 4");
  }

  @Test
  void compilesMeteringSchemaAfterJsonRoundTrip() throws IOException {
    SchemaDefinition definition = captureExample("metering.sql");
    JsonMapper mapper = JsonMapper.shared();
    SchemaDefinition copy =
        mapper.readValue(mapper.writeValueAsBytes(definition), SchemaDefinition.class);
    assertThat(copy).isEqualTo(definition);
    Schema schema = copy.compile();
    assertThat(schema.tables().getFirst().keyColumnIndexes()).containsExactly(0, 1);
    View view = schema.findView("regional_hourly_load").orElseThrow();
    assertThat(view.dimensions().get(1).type()).isEqualTo(ColumnType.TIMESTAMP);
    assertThat(view.timeBucketWidth()).isEqualTo(3_600_000_000L);
    assertThat(view.measures().get(2))
        .isEqualTo(
            new Measure("exported_kwh", ColumnType.decimal(38, 3), Measure.Rule.SUM, 2, 3, false));
  }

  @Test
  void acceptsAliasesQuotedNamesAndComments() {
    Schema schema =
        SchemaDefinition.capture(
                """
                create table "Order" ( -- a comment; with a semicolon
                  "group" character varying(3) constraint c check ("group" <> ';--'),



                  At_Time timestamp with time zone not null, /* another; */ n int8 null, b bool,
                  constraint pk primary key ("group"), check (n > -1.5AND b)
                ) with (version_column = 'at_time');
                create materialized view v as select count(*) n2, o."group", at_time::date as d, b
                from "ORDER" o group by "group", at_time::date, 4 -- the end\
                """)
            .compile();
    assertThat(schema.tables().getFirst().columns().getFirst().nullable()).isFalse();
    View view = schema.views().getFirst();
    assertThat(view.dimensions()).extracting(Column::name).containsExactly("group", "d", "b");
    assertThat(view.unitDimensionIndex()).isEqualTo(-1);
    assertThat(view.selectSql()).endsWith("at_time::date, 4");
  }

  @Test
  void bucketsWithStoredRulesOnly() {
    String ddl =
        TABLE
            + "CREATE MATERIALIZED VIEW w AS SELECT ts AT TIME ZONE 'Asia/Tokyo' AS local_time,"
            + " COUNT(*) AS n FROM t GROUP BY 1";
    ZoneDefinition stored = new ZoneDefinition(7, List.of(), List.of());
    View view =
        new SchemaDefinition(ddl, Map.of("Asia/Tokyo", stored)).compile().views().getFirst();
    RowBatch rows = new RowBatch(view.tables().getFirst());
    rows.setLong(3, rows.addRow(), 0);
    Contribution contribution = new Contribution(view.output());
    assertThat(view.output().evaluate(rows, 0, contribution)).isTrue();
    assertThat(contribution.getLong(0)).isEqualTo(7_000_000);
    assertThatThrownBy(() -> new SchemaDefinition(ddl, Map.of()).compile().views())
        .hasMessageContaining("no rules for time zone 'Asia/Tokyo'");
  }

  @Test
  void capturedZonesEqualJdkRules() {
    Random random = new Random(1);
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneRules rules = TimeZones.getRules(ZoneId.of(name));
      ZoneOffsets offsets = new ZoneOffsets(ZoneDefinition.capture(name));
      for (int i = 0; i < 100; i++) {
        long bound = i % 2 == 0 ? 2_500_000_000L : 253_000_000_000L;
        Instant instant = Instant.ofEpochSecond(random.nextLong(-3_000_000_000L, bound));
        ZoneOffsetTransition next = rules.nextTransition(instant);
        long second =
            next == null ? instant.getEpochSecond() : next.toEpochSecond() - random.nextInt(2);
        long expected = second + rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds();
        assertThat(offsets.toLocalMicros(second * 1_000_000))
            .as("%s at %d", name, second)
            .isEqualTo(expected * 1_000_000);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT k, SUM(v ORDER BY k) a FROM t GROUP BY 1 | ORDER BY
          SELECT k, SUM(v) FILTER (WHERE v) a FROM t GROUP BY 1 | expected a BOOLEAN
          SELECT k, SUM(v) OVER () a FROM t GROUP BY 1 | OVER
          SELECT t.k, SUM(u.v) a FROM t JOIN t u ON true GROUP BY 1 | cross join
          SELECT t.k, SUM(u.v) a FROM t, t u GROUP BY 1 | cross join
          SELECT k, SUM(v) a FROM t TABLESAMPLE SYSTEM (1) GROUP BY 1 | TABLESAMPLE
          SELECT k, SUM(v) a FROM t GROUP BY 1 ORDER BY 1 | ORDER BY
          SELECT k, SUM(v) a FROM t GROUP BY 1 LIMIT 1 | LIMIT
          SELECT k, SUM(v) a FROM t GROUP BY 1 WITH NO DATA | NO DATA
          SELECT k, SUM(v) a FROM t GROUP BY ROLLUP(k) | ROLLUP
          SELECT k, SUM(v) a FROM t GROUP BY GROUPING SETS ((k)) | SETS
          SELECT k, SUM(v) a FROM t WHERE k IN (SELECT 1) GROUP BY 1 | SELECT without FROM
          SELECT k, SUM(d / 3) a FROM t GROUP BY 1 | as in ROUND(d / 3, 2)
          SELECT k, SUM(ROUND(d / v * 2, 2)) a FROM t GROUP BY 1 | divide last
          SELECT k, SUM(ROUND(d, k)) a FROM t GROUP BY 1 | integer literal
          SELECT k, SUM(ROUND(d, -1)) a FROM t GROUP BY 1 | expected 0 to 18
          SELECT ts + INTERVAL '1.5 days' x, SUM(v) a FROM t GROUP BY 1 | integers with units
          SELECT k, SUM(v // 2) a FROM t GROUP BY 1 | //
          SELECT k, SUM(v * 1e3) a FROM t GROUP BY 1 | 1e3
          SELECT k, SUM(CAST(d AS INT)) a FROM t GROUP BY 1 | cast from DECIMAL(9,2) to INTEGER
          SELECT k, SUM(TRY_CAST(v AS INT)) a FROM t GROUP BY 1 | TRY_CAST
          SELECT k, SUM(s) a FROM t GROUP BY 1 | s has type VARCHAR
          SELECT k, SUM(x) a FROM t GROUP BY 1 | column x does not exist
          SELECT k + 1, SUM(v) FROM t GROUP BY 1 | needs a name
          SELECT k, SUM(v) k FROM t GROUP BY 1 | name k is used twice
          SELECT k AS tag, SUM(v) a FROM t GROUP BY 1 | query parameter
          SELECT k, s, SUM(v) a FROM t GROUP BY 1 | s is missing from GROUP BY
          SELECT k, SUM(v) a FROM t GROUP BY k, s | GROUP BY s
          SELECT k, SUM(v) a FROM t GROUP BY 1, 2 | GROUP BY 2
          SELECT 3 x, SUM(v) a FROM t GROUP BY 3 | outside the SELECT list
          SELECT ts::date AS ts, SUM(v) a FROM t GROUP BY ts | GROUP BY ts
          SELECT *, SUM(v) a FROM t GROUP BY 2 | k is missing from GROUP BY
          SELECT k, SUM(v) a FROM u GROUP BY 1 | table or view u
          SELECT k, SUM(v) a FROM t WHERE s LIKE s GROUP BY 1 | string literal
          SELECT k, SUM(v) a FROM t WHERE s = E'a' GROUP BY 1 | E'a'
          SELECT k, SUM(v) a FROM t WHERE s = 1 GROUP BY 1 | VARCHAR and INTEGER
          SELECT k, SUM(v) a FROM t WHERE s = NULL GROUP BY 1 | IS NULL
          SELECT k, SUM(v) a FROM t WHERE v BETWEEN SYMMETRIC 2 AND 1 GROUP BY 1 | SYMMETRIC
          SELECT k, SUM(v) a FROM t WHERE ts > '2027-01-01 00:00:00' GROUP BY 1 | offset
          SELECT k, SUM(v) a FROM t WHERE ts > now() GROUP BY 1 | now()
          SELECT ts AT TIME ZONE '+05:00' x, SUM(v) a FROM t GROUP BY 1 | '+05:00' is unknown
          SELECT date_trunc('decade', ts) x, SUM(v) a FROM t GROUP BY 1 | decade
          SELECT k, SUM(v) a FROM t WHERE s = 'a GROUP BY 1 | not closed
          SELECT k, SUM(v) a FROM t GROUP BY 1 ) | syntax error
          """)
  void refusesSelect(String select, String expectedMessage) {
    assertRefused(TABLE + "CREATE MATERIALIZED VIEW w AS " + select, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          x DOUBLE | DOUBLE
          x TIMESTAMP | type TIMESTAMP
          x INT[] | INT[]
          x INT UNSIGNED | UNSIGNED
          x NUMERIC | needs a precision
          x DECIMAL(39,2) | from 1 to 38
          x DECIMAL(38,18) | scale of at most 9
          x INT DEFAULT true | must be a constant of type INTEGER
          x INT UNIQUE | UNIQUE
          x INT REFERENCES t (k) | REFERENCES
          x TEXT COLLATE nocase | COLLATE
          x INT GENERATED ALWAYS AS (k + 1) | GENERATED
          x INT CHECK (x > 0) NOT ENFORCED | ENFORCED
          x INT CHECK (x + 1) | expected a BOOLEAN
          x INT PRIMARY KEY | one PRIMARY KEY
          UNIQUE (v) | UNIQUE
          FOREIGN KEY (v) REFERENCES t (k) | FOREIGN KEY
          _deleted BOOL | must start with a letter
          desc TEXT | reserved word
          K INT | name K is used twice
          """)
  void refusesTableElement(String element, String expectedMessage) {
    assertRefused(
        "CREATE TABLE u (k INT PRIMARY KEY, v INT NOT NULL, %s) WITH (version_column = 'v')"
            .formatted(element),
        expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DROP TABLE t | statement at line 3: 'DROP TABLE t' is not supported
          CREATE TABLE u (k INT, v INT NOT NULL) WITH (version_column = 'v') | PRIMARY KEY
          CREATE TABLE u (k INT PRIMARY KEY, v INT NOT NULL) | version_column
          CREATE TABLE u (k INT PRIMARY KEY, v INT) WITH (version_column = 'v') | NOT NULL
          CREATE TABLE u (k INT PRIMARY KEY) WITH (version_column = 'k') | outside the PRIMARY KEY
          CREATE TABLE u (k INT PRIMARY KEY) WITH (version_column = 'v') | column v
          CREATE TABLE u (k INT PRIMARY KEY) WITH (version_column = 'v', ttl = 1) | ttl
          CREATE TEMPORARY TABLE u (k INT PRIMARY KEY) | TEMPORARY
          CREATE TABLE u AS SELECT 1 | AS SELECT
          CREATE TABLE T (k INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v') | twice
          CREATE TEMP VIEW w AS SELECT k, SUM(v) a FROM t GROUP BY 1 | MATERIALIZED
          CREATE MATERIALIZED VIEW w (x, y) AS SELECT k, SUM(v) a FROM t GROUP BY 1 | (x, y)
          CREATE MATERIALIZED VIEW w WITH (ttl = 'k') AS SELECT k, SUM(v) a FROM t GROUP BY 1 | ttl
          CREATE MATERIALIZED VIEW w WITH (unit_column) AS SELECT k, SUM(v) a FROM t GROUP BY 1 | syntax error
          CREATE MATERIALIZED VIEW w WITH (unit_column = 'a') AS SELECT k, SUM(v) a FROM t GROUP BY 1 | dimension
          """)
  void refusesStatement(String statement, String expectedMessage) {
    assertRefused(TABLE + statement, expectedMessage);
  }

  private static void assertRefused(String ddl, String expectedMessage) {
    assertThatThrownBy(() -> SchemaDefinition.capture(ddl))
        .as(ddl)
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }
}
