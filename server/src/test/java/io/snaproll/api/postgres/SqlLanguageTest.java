package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;

/** What DuckDB cannot be the reference for: division, refusals, the catalog and the HTTP form. */
class SqlLanguageTest {
  @TempDir private static Path directory;
  private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 2_000);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          -7 / 2 => -3
          -7 % 2 => -1
          2 / 3.0 => 0.66666666666666666667
          1 / 30000.0 => 0.000033333333333333333333
          -100000000::numeric => -100000000
          10000.00010 => 10000.00010
          0.00 => 0.00
          ROUND(-2.5) => -3
          ROUND(1250, -2) => 1300
          9223372036854775807 * 2.0 + 1e2 => 18446744073709551714.0
          DATE '2024-03-31' - INTERVAL '1 month' => 2024-02-29 00:00:00
          date_trunc('quarter', TIMESTAMPTZ '2027-01-01 00:30+01') => 2026-10-01 00:00:00+00
          CURRENT_DATE - (CURRENT_DATE - 30) => 30
          CURRENT_DATE = now()::date => true
          'a\\' /* nested /* comment */ */ -- comment => a\\
          E'it\\'s' => it's
          'a_c' LIKE 'a\\_%' AND 'abc' NOT LIKE 'a\\_%' => true
          2 = ANY(ARRAY[1, 2]) AND NULLIF(1, 1) IS NULL => true
          DATE '9999-12-31' + 1 - DATE '2027-01-01' => 2912078
          1e99 * 1e99 / 1e197 = 10 => true
          DATE '2027-01-01' + INTERVAL '5 days 1' YEAR => 2028-01-01 00:00:00
          DATE '0027-01-03' - '00270101' => 2
          CURRENT_TIMESTAMP(0) = now()::timestamptz(0) AND LOCALTIMESTAMP(3) = now() => true
          LOCALTIME = now()::time AND CURRENT_TIME(2) = now()::timetz(2) => true
          AVG(3) => 3.0000000000000000
          """)
  void evaluatesExactlyInTextAndBinary(String expression, String expected) throws SQLException {
    for (String mode : List.of("binaryTransfer=false", "prepareThreshold=-1")) {
      try (Connection connection = SqlNode.connect(node.port, mode);
          ResultSet results =
              connection
                  .prepareStatement("SELECT " + expression + "\n, (" + expression + "\n)::text")
                  .executeQuery()) {
        results.next();
        assertThat(results.getString(2)).isEqualTo(expected);
        if (results.getObject(1) instanceof BigDecimal number) {
          assertThat(number.toPlainString()).isEqualTo(expected);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT * FROM revenue FOR UPDATE => 0A000 => FOR UPDATE
          SELECT 1 INTO copied => 0A000 => SELECT INTO
          WITH d AS (DELETE FROM pg_class RETURNING 1) TABLE d => 0A000 => write
          COPY revenue TO 'file' => 0A000 => TO STDOUT
          SELECT pg_read_file('PG_VERSION') => 42501 => pg_read_file
          SELECT lo_import('PG_VERSION') => 42501 => lo_import
          SELECT query_to_xml('SELECT 1', true, true, '') => 42501 => query_to_xml
          SELECT pg_sleep(1) => 42501 => pg_sleep
          SELECT * FROM pg_shards.revenue => 42501 => permission denied
          SELECT current_setting('data_directory') => 42501 => permission denied
          SELECT set_config('xmlbinary', 'hex', false) => 0A000 => xmlbinary
          SELECT set_config('TimeZone', 'Japan', false), now() => 0A000 => set_config
          SELECT length(repeat('x', 1073000000 + seller_id::int)) FROM revenue => 54000 => out of memory
          SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY gross_cents) FROM revenue GROUP BY currency => 0A000 => floating point
          SELECT SUM(g) FROM (SELECT SUM(gross_cents) g FROM revenue GROUP BY currency) t => 42803 => different units
          SELECT SUM(gross_cents) OVER (PARTITION BY day) FROM revenue => 42803 => partition by currency
          SELECT SUM(gross_cents) FROM revenue GROUP BY ROLLUP (currency) => 42803 => different units
          SELECT r.gross_cents - s.gross_cents FROM revenue r JOIN shipments s USING (seller_id) => 42803 => join on currency
          WITH t AS (TABLE revenue) SELECT SUM(b.gross_cents) FROM t a, t b GROUP BY a.currency => 42803 => different units
          SELECT SUM(gross_cents) FROM revenue LEFT JOIN (SELECT 1) t ON currency = 'USD' => 42803 => different units
          SELECT SUM(g) FROM (SELECT gross_cents g FROM revenue UNION SELECT 0) t => 42803 => different units
          DELETE FROM revenue => 0A000 => DELETE
          RELEASE s => 3B001 => 's'
          SET xmlbinary = hex => 0A000 => xmlbinary
          SET statement_timeout = soon => 22023 => statement_timeout
          SET TIME ZONE 'Asia/Kyoto' => 22023 => Asia/Kyoto
          SELECT * FROM sales => 42P01 => [revenue, shipments]
          SELECT cents FROM revenue => 42703 => cents
          SELECT day, SUM(sale_count) FROM revenue GROUP BY currency => 42803 => day
          SELECT 1 FROM revenue WHERE SUM(sale_count) > 1 => 42803 => WHERE
          SELECT SUM(SUM(sale_count)) FROM revenue GROUP BY currency => 42803 => aggregate
          SELECT SUM(gross_cents) FROM revenue => 42803 => different units
          SELECT MAX(gross_cents) FROM revenue WHERE currency <> 'USD' => 42803 => different units
          SELECT SUM(gross_cents + 1) FROM revenue WHERE currency IN ('USD', 'EUR') => 42803 => different units
          SELECT SUM(gross_cents) FROM revenue GROUP BY currency > 'F' => 42803 => different units
          SELECT day FROM revenue ORDER BY 2 => 42P10 => position 2
          SELECT * FROM revenue WHERE day = 5 => 42883 => date = integer
          SELECT * FROM revenue WHERE seller_id = '1,2' => 22P02 => 1,2
          SELECT * FROM revenue WHERE day = '2027-02-30' => 22008 => out of range
          SELECT * FROM revenue LIMIT -1 => 22023 => negative
          SELECT gross_cents / 0 FROM revenue => 22012 => zero
          SELECT 9223372036854775807 + 1 => 22003 => bigint out of range
          SELECT 1e99999 * 1e99999 => 22003 => overflows
          SELECT DATE '9999-12-31' + 2147483647 => 22008 => out of range
          SET DateStyle = 'ISO, DMY' => 22023 => always ISO, MDY
          SET extra_float_digits = 4 => 22023 => -15 to 3
          SELECT '1.0'::int => 22P02 => 1.0
          SELECT 1 1 => 42601 => syntax error
          """)
  void refusesByName(String sql, String sqlState, String fragment) throws SQLException {
    try (Connection connection = node.connect()) {
      assertRefused(connection, sql, sqlState, fragment);
      assertThat(query(connection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void boundsTheSizeOfAStatement() throws SQLException {
    try (Connection connection = node.connect()) {
      for (String expression : List.of("1" + "+1".repeat(20_000), "NOT ".repeat(500) + "true")) {
        assertRefused(connection, "SELECT " + expression, "54001", "");
      }
      assertRefused(
          connection,
          "SELECT " + "(".repeat(20_000) + "1" + ")".repeat(20_000),
          "42601",
          "memory exhausted");
      assertRefused(
          connection,
          "SELECT " + "(".repeat(40) + "true" + " BETWEEN false AND true)".repeat(40),
          "54000",
          "out of memory");
      assertRefused(connection, "SELECT *" + ", *".repeat(50) + " FROM revenue", "54001", "256");
      assertRefused(connection, "SELECT '" + "x".repeat(70_000) + "'", "54001", "65536");
      String sellers =
          IntStream.range(5, 9_000).mapToObj(Integer::toString).collect(Collectors.joining(","));
      assertThat(
              query(
                  connection,
                  "SELECT DISTINCT seller_id FROM revenue WHERE seller_id IN (" + sellers + ")"))
          .containsExactly("5");
    }
  }

  @Test
  void infersTypesFromTheWholeCondition() throws SQLException {
    try (Connection connection = node.connect()) {
      String sql = "SELECT DISTINCT day FROM revenue WHERE ";
      assertThat(query(connection, sql + "day IN ('2027-01-26 10:00', TIMESTAMP '2027-01-27')"))
          .containsExactly("2027-01-27");
      assertThat(
              query(connection, sql + "? IS NULL OR day = '2027-01-27'", (Object) new long[] {1}))
          .containsExactly("2027-01-27");
    }
  }

  @Test
  void aResultSpellsAColumnAsItsAliasOrTheSchemaDoes(@TempDir Path lake) throws Exception {
    try (SqlNode other = new SqlNode(lake, 60_000, 1);
        RawPostgresClient client = RawPostgresClient.logIn(other.port);
        Connection connection = other.connect()) {
      other.changeSchema(
          "CREATE MATERIALIZED VIEW Totals AS SELECT version AS Day, version - 1 AS xmin, COUNT(*)"
              + " AS \"Count\" FROM sales GROUP BY 1, 2");
      assertThat(
              client.queryText(
                  "SELECT *, \"DAY\" + 1 AS \"DAY\" FROM \"TOTALS\" WHERE \"Count\" > 0"))
          .last()
          .isEqualTo("1|0|1|2");
      assertThat(
              client.queryText(
                  "SELECT day, count(*), MAX(xmin) AS \"Xmin\" FROM totals GROUP BY 1"))
          .containsExactly("Day:20|count:20|Xmin:20", "1|1|0");
      assertThat(
              client.queryText(
                  "SELECT -\"Day\" AS \"Day\" FROM \"Totals\" GROUP BY \"Day\" HAVING true"))
          .containsExactly("Day:20", "-1");
      StringWriter csv = new StringWriter();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY totals TO STDOUT CSV HEADER", csv);
      assertThat(csv).hasToString("Day,xmin,Count\n1,0,1\n");
    }
  }

  @Test
  void aTileTakesAParameterThatOnlyTheEngineDecodes() throws SQLException {
    try (Connection connection = SqlNode.connect(node.port, "prepareThreshold=-1")) {
      assertThat(
              query(
                  connection,
                  "SELECT DISTINCT currency FROM revenue WHERE day <= ?",
                  LocalDate.MAX))
          .hasSize(3);
    }
  }

  @Test
  void listsViewsAndColumns() throws SQLException {
    try (Connection connection = node.connect()) {
      assertThat(
              query(
                  connection,
                  "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"
                      + " ORDER BY 1 DESC"))
          .containsExactly("shipments", "sales", "revenue");
      assertThat(
              query(
                  connection,
                  """
                  SELECT c.column_name, data_type, is_nullable, column_role FROM information_schema.columns c
                  WHERE table_name = ? ORDER BY ordinal_position OFFSET 1 FETCH FIRST 3 ROWS ONLY\
                  """,
                  "revenue"))
          .containsExactly(
              "day|date|NO|dimension",
              "currency|character varying|NO|unit",
              "sale_count|numeric|NO|measure");
    }
  }

  @Test
  void httpAnswersLikeARollup() throws Exception {
    try (var client = HttpClient.newHttpClient()) {
      // The second body is larger than a chunk.
      for (String view : List.of("revenue", "shipments")) {
        JsonNode expected = parseBody(send(client, "/v1/rollups/" + view, null));
        JsonNode actual =
            parseBody(send(client, "/v1/sql", "{\"query\":\"SELECT * FROM " + view + "\"}"));
        for (String field : List.of("snapshot_id", "committed_at", "columns", "rows")) {
          assertThat(actual.get(field)).isEqualTo(expected.required(field));
        }
      }
      String query =
          "{\"query\":\"SELECT COUNT(DISTINCT seller_id) n FROM revenue WHERE seller_id = ANY($1)"
              + " AND day > $2\",";
      assertThat(
              send(client, "/v1/sql", query + "\"parameters\":[[1,\"2\",null],\"2027-01-01\"]}")
                  .body())
          .endsWith("\"columns\":[\"n\"],\"rows\":[[2]]}");
      assertThat(send(client, "/v1/sql", query + "\"parameters\":[[1.5],null]}").body())
          .contains("send a fraction as a string");
      assertThat(
              send(client, "/v1/sql", query + "\"parameters\":[[],null],\"tag\":\"none\"}")
                  .statusCode())
          .isEqualTo(404);
      var refusal = send(client, "/v1/sql", "{\"query\":\"BEGIN\"}");
      assertThat(refusal.statusCode()).isEqualTo(400);
      assertThat(refusal.headers().firstValue("Sql-State")).contains("0A000");
    }
  }

  private static JsonNode parseBody(HttpResponse<String> response) {
    return Json.MAPPER.readTree(response.body());
  }

  private static HttpResponse<String> send(HttpClient client, String path, String body)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.httpPort + path));
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
