package io.snaproll.api.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Throwables;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares column names, column types and the text of every value with those of PostgreSQL. */
class PostgresDifferentialTest {
  private static final long SEED = Long.getLong("snaproll.sql.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("snaproll.sql.queries", 1_500);
  private static final String TEXT_FORMAT = "binaryTransfer=false";
  private static final List<String> DATA_EXCEPTION = List.of("SQLSTATE class 22");

  private static final List<String> ZONES =
      List.of(
          "UTC", "UTC", "Asia/Tokyo", "america/los_angeles", "Asia/Kathmandu", "GMT+06:00", "-6.5");

  /** Of equal numbers with different scales any may represent a group, so groups use ROUND. */
  private static final List<String> VIEW_TEMPLATES =
      List.of(
          "SELECT <v>, <x> FROM shipments WHERE <b>",
          "SELECT SUM(<n>), AVG(<n>), COUNT(<v>) FROM shipments WHERE currency = 'USD' AND (<b>)",
          "SELECT currency, 100 * SUM(<n>) / COUNT(*), COUNT(DISTINCT <v>) FROM shipments GROUP BY"
              + " 1",
          "SELECT <b>, <t>, currency, MIN(ROUND(<n>, 2)), MAX(<t>), MIN(<s>), MAX(size) / 2 FROM"
              + " shipments GROUP BY 1, 2, 3 HAVING SUM(<n>) > 0",
          "SELECT DISTINCT <s>, ROUND(<n>, 0) FROM shipments");

  @TempDir private static Path lakeDirectory;
  @TempDir private static Path postgresDirectory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;
  @AutoClose private static Connection reference;
  private static ReferencePostgres postgres;

  @BeforeAll
  static void startServers() throws Exception {
    assumeTrue(ReferencePostgres.isInstalled(), "PostgreSQL 18 is not first on the PATH");
    node = new SqlNode(lakeDirectory.resolve("lake"), 60_000, 120);
    connection = SqlNode.connect(node.port, TEXT_FORMAT);
    postgres = new ReferencePostgres(postgresDirectory);
    reference = postgres.connect(TEXT_FORMAT);
    ReferencePostgres.copyViews(node, reference);
    node.changeSchema(
        "CREATE MATERIALIZED VIEW numbers AS " + SqlNode.SELECTS_BY_VIEW.get("shipments"));
  }

  @AfterAll
  static void stopPostgres() throws Exception {
    if (postgres != null) {
      postgres.stopServer();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ABS(-7) / 2, 1 / 3.0, 100000 / 3.0, 0.0001 / 3, 1 / 0.3333333333333333333333, 5 %"
            + " 0.30",
        "SELECT 100 * SUM(CASE WHEN gift THEN 1 ELSE 0 END) / COUNT(*) FROM shipments",
        "SELECT CASE WHEN seller_id = 1 THEN 9 ELSE seller_id END FROM revenue ORDER BY seller_id",
        "SELECT (CASE WHEN gift THEN 9 ELSE size END)::text FROM shipments ORDER BY size",
        "SELECT -seller_id AS \"Seller_Id\" FROM revenue ORDER BY seller_id",
        "SELECT -seller_id AS \"Key\", seller_id AS key FROM revenue ORDER BY key",
        "SELECT current_timestamp, now(), current_date, 1::varchar::int WHERE false",
        "SELECT 1 FROM revenue HAVING true",
        "SELECT ROUND(7), ROUND(7) / 2",
        "SELECT ROUND(9007199254740993), FLOOR(9007199254740993 / 1)",
        "SELECT ROUND(COUNT(*) + 9007199254740992), ROUND(COUNT(*)) / 7 FROM shipments",
        "SELECT 'a'::varchar, COALESCE(NULL, 'abc'::varchar(2))",
        "SELECT SUM(sale_count) FROM revenue",
        "SELECT SUM(gross_cents) FROM revenue WHERE currency = 'none'",
        "SELECT COUNT(*) FROM revenue WHERE false GROUP BY 1 + 1"
      })
  void matchesOnChosenStatements(String sql) throws SQLException {
    assertThat(readResult(connection, sql, List.of(), true))
        .isEqualTo(readResult(reference, sql, List.of(), true))
        .isNotEqualTo(DATA_EXCEPTION);
  }

  /** Each filter is drawn anew, so the scans of one view differ in what the shards can evaluate. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT seller_id, currency, rank() OVER (PARTITION BY currency ORDER BY SUM(gross_cents -"
            + " refund_cents)), MAX(seller_id), SUM(sale_count) FROM revenue WHERE <f> GROUP BY 1,"
            + " 2",
        "SELECT to_char(day, 'YYYY-MM') || currency, extract(dow FROM day) / 2, SUM(gross_cents)"
            + " FILTER (WHERE seller_id > 2) FROM revenue WHERE <f> GROUP BY 1, 2, currency",
        "WITH t AS (SELECT seller_id, currency, SUM(gross_cents) g FROM revenue WHERE <f> GROUP BY"
            + " 1, 2) SELECT currency, SUM(g - gross_cents), COUNT(note) FROM t FULL JOIN shipments"
            + " USING (seller_id, currency) GROUP BY 1",
        "SELECT currency, SUM(g), COUNT(*) FROM (SELECT currency, gross_cents g FROM revenue WHERE"
            + " <f> UNION ALL SELECT currency, -refund_cents FROM revenue WHERE <f>) t GROUP BY 1",
        "SELECT day, SUM(sale_count) FROM revenue WHERE <f> GROUP BY 1 EXCEPT SELECT day,"
            + " SUM(sale_count) FROM revenue WHERE <f> GROUP BY 1",
        "SELECT * FROM revenue r WHERE <f> AND gross_cents > (SELECT AVG(gross_cents) FROM revenue"
            + " WHERE currency = r.currency AND <f>)",
        "SELECT s FROM shipments s WHERE NOT EXISTS (SELECT FROM revenue WHERE seller_id ="
            + " s.seller_id AND <f>)",
        "SELECT SUM(convert_unit(gross_cents, rate, 'USD')) FROM revenue JOIN (VALUES ('EUR',"
            + " 1.08), ('USD', 1)) r(code, rate) ON code = currency WHERE <f>",
        "SELECT SUM(convert_unit(gross_cents, CASE currency WHEN 'JPY' THEN 0.65 ELSE 1 END,"
            + " 'USD')), SUM(refund_cents) FILTER (WHERE currency = 'USD') FROM revenue WHERE <f>",
        "SELECT currency, day, SUM(gross_cents), COUNT(DISTINCT seller_id) FROM revenue WHERE <f>"
            + " GROUP BY currency, ROLLUP (day)",
        "SELECT DISTINCT currency, COUNT(*) OVER () FROM revenue WHERE <f>",
        "SELECT d, n FROM generate_series(0, 3) d, LATERAL (SELECT SUM(sale_count) n FROM revenue"
            + " WHERE seller_id = d AND <f>) t"
      })
  void matchesOnAnalystStatements(String template) throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED + template.hashCode());
    for (int i = 0; i < QUERY_COUNT / 50; i++) {
      String zone = assignRandomZone(random);
      String sql =
          Pattern.compile("<f>")
              .matcher(template)
              .replaceAll(_ -> createFilter(random) + " AND " + createFilter(random));
      assertThat(readResult(connection, sql, List.of(), false))
          .as("seed=%d zone=%s %s", SEED, zone, sql)
          .isEqualTo(readResult(reference, sql, List.of(), false))
          .isNotEqualTo(DATA_EXCEPTION);
    }
  }

  private static String assignRandomZone(SplittableRandom random) throws SQLException {
    String zone = ZONES.get(random.nextInt(ZONES.size()));
    for (Connection server : List.of(connection, reference)) {
      SqlNode.query(server, "SET TIME ZONE '" + zone + "'");
    }
    return zone;
  }

  private static String createFilter(SplittableRandom random) {
    String operator = List.of(" = ", " < ", " <= ", " > ", " >= ", " <> ").get(random.nextInt(6));
    LocalDate day = SqlNode.FIRST_DAY.plusDays(random.nextInt(12));
    return switch (random.nextInt(10)) {
      case 0, 1 -> "seller_id" + operator + random.nextInt(-1, 7);
      case 2 -> "seller_id IN (%d, %d, NULL)".formatted(random.nextInt(6), random.nextInt(6));
      case 3, 4 -> "day" + operator + "'" + day + "'";
      case 5 -> "day" + operator + "to_date('" + day + "', 'YYYY-MM-DD') + INTERVAL '1 hour'";
      case 6 -> "currency" + operator + "'JPY'";
      case 7 -> "extract(day FROM day)" + operator + day.getDayOfMonth();
      case 8 -> "refund_cents" + operator + 100;
      default -> "(" + createFilter(random) + " OR " + createFilter(random) + ")";
    };
  }

  @Test
  void matchesOnRandomClauses() throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED);
    for (int i = 0; i < QUERY_COUNT; i++) {
      String zone = assignRandomZone(random);
      RandomSelect select = new RandomSelect(random);
      // Either of 1 and 1.0 could represent their group.
      String sql = select.sql.replace("(tier, size)", "(tier, size * 1.0)");
      assertThat(readResult(connection, sql, select.parameters, select.isOrdered))
          .as("seed=%d zone=%s %s %s", SEED, zone, sql, select.parameters)
          .isEqualTo(readResult(reference, sql, select.parameters, select.isOrdered));
    }
  }

  /**
   * SQL leaves the order of evaluation open, so one server may skip the overflow or the division by
   * zero that the other reports. That must be rare, and wherever both answer they must agree.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesOnRandomExpressions(boolean usesColumns) throws SQLException {
    RandomExpressions expressions = new RandomExpressions(new SplittableRandom(SEED), usesColumns);
    SplittableRandom zoneRandom = new SplittableRandom(SEED + 1);
    int answeredCount = 0;
    int oneSidedErrorCount = 0;
    for (int i = 0; i < QUERY_COUNT; i++) {
      String zone = assignRandomZone(zoneRandom);
      String sql = expressions.expandAny(usesColumns ? VIEW_TEMPLATES : List.of("SELECT <v>"));
      List<String> expected = readResult(reference, sql, List.of(), false);
      List<String> actual = readWithUnitsIfAccepted(sql);
      if (expected.equals(DATA_EXCEPTION) != actual.equals(DATA_EXCEPTION)) {
        oneSidedErrorCount++;
      } else if (!expected.equals(DATA_EXCEPTION)) {
        assertThat(actual).as("seed=%d zone=%s %s", SEED, zone, sql).isEqualTo(expected);
        answeredCount++;
      }
    }
    assertThat(answeredCount).isGreaterThan(QUERY_COUNT / 2);
    assertThat(oneSidedErrorCount).isLessThan(QUERY_COUNT / 25);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2147483647 + 1",
        "ABS(-2147483648)",
        "32767::int2 * 2::int2",
        "-2147483648 / -1",
        "1 % 0",
        "'1.0'::int",
        "'1e2'::bigint"
      })
  void reportsTheSameDataExceptions(String expression) throws SQLException {
    assertThat(readResult(connection, "SELECT " + expression, List.of(), true))
        .isEqualTo(readResult(reference, "SELECT " + expression, List.of(), true))
        .isEqualTo(DATA_EXCEPTION);
  }

  /** The unit check refuses some random sums of products, which then read a view without a unit. */
  private static List<String> readWithUnitsIfAccepted(String sql) throws SQLException {
    try {
      return readResult(connection, sql, List.of(), false);
    } catch (SQLException e) {
      if (!Throwables.getStackTraceAsString(e).contains("different units")) {
        throw e;
      }
      return readResult(connection, sql.replace("shipments", "numbers"), List.of(), false);
    }
  }

  /** Returns a line of names and types, and then the rows. */
  private static List<String> readResult(
      Connection server, String sql, List<Object> parameters, boolean isOrdered)
      throws SQLException {
    try (PreparedStatement statement = server.prepareStatement(sql)) {
      for (int i = 0; i < parameters.size(); i++) {
        statement.setObject(i + 1, parameters.get(i));
      }
      ResultSet results = statement.executeQuery();
      ResultSetMetaData columns = results.getMetaData();
      List<String> lines = new ArrayList<>();
      while (results.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int i = 1; i <= columns.getColumnCount(); i++) {
          row.add(results.getString(i));
        }
        lines.add(row.toString());
      }
      if (!isOrdered) {
        Collections.sort(lines);
      }
      StringJoiner header = new StringJoiner("|");
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        header.add(columns.getColumnLabel(i) + " " + columns.getColumnTypeName(i));
      }
      lines.addFirst(header.toString());
      return lines;
    } catch (SQLException e) {
      if (e.getSQLState().startsWith("22")) {
        return DATA_EXCEPTION;
      }
      throw new SQLException("seed=%d %s: %s".formatted(SEED, sql, e.getMessage()), e);
    }
  }
}
