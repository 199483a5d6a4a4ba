package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs each accepted statement again with one currency at a time divided ten times as finely, and
 * the rates adjusted. A sum, a ratio or a product then changes by a power of ten. A constant or a
 * rounding can spoil that for the result's own currency, but only a mixed sum spoils it for two.
 */
class SqlUnitsPropertyTest {
  private static final long SEED = Long.getLong("snaproll.units.seed", 1);
  private static final int STATEMENT_COUNT = Integer.getInteger("snaproll.units.count", 600);
  private static final List<String> CURRENCIES = List.of("USD", "EUR", "JPY");
  private static final int SCALE = 10;
  private static final double RELATIVE_TOLERANCE = 1e-9;
  private static final Pattern SYMBOL = Pattern.compile("<([a-z_]+)>");

  /** A rate applies only to the amounts of {@code a}, on whose currency it is joined. */
  private static final Map<String, String> ALTERNATIVES_BY_SYMBOL =
      Map.ofEntries(
          entry(
              "statement",
              """
              SELECT <total> FROM <source> WHERE <filter>
              SELECT <total>, <key> FROM <source> WHERE <filter> GROUP BY 2 ORDER BY 2
              SELECT <total>, <key>, <key> FROM <source> WHERE <filter> GROUP BY 2, 3 ORDER BY 2, 3
              SELECT SUM(v), k FROM (SELECT <amount> v, <key> k FROM <source> WHERE <filter>) t GROUP BY 2 ORDER BY 2
              SELECT SUM(v), k FROM (SELECT <total> v, <key> k, <key> FROM <source> GROUP BY 2, 3) t GROUP BY 2 ORDER BY 2
              SELECT SUM(v), k FROM (SELECT <amount> v, (<key>)::text k FROM <source> WHERE <filter> UNION ALL SELECT <amount>, (<key>)::text FROM <source> WHERE <filter>) t GROUP BY 2 ORDER BY 2
              SELECT SUM(<amount>) OVER (PARTITION BY <key>) <operator> <amount> FROM <source> WHERE <filter> ORDER BY a.id, b.id
              <premise>
              <premise>
              SELECT SUM(<quotient>) FROM <pairs>
              SELECT SUM(<quotient>), <key> FROM <pairs> GROUP BY 2 ORDER BY 2
              """),
          entry(
              "premise",
              """
              SELECT SUM(CASE WHEN a.currency <comparison> <comparand> THEN 0 ELSE a.cents END) FROM <pairs>
              SELECT SUM(v) FROM (SELECT CASE WHEN a.currency = <varying_currency> THEN a.cents END v FROM VIEW a) t
              SELECT SUM((WITH t AS (SELECT <comparand> k) SELECT SUM(cents) FROM VIEW WHERE currency = (TABLE t))) FROM <pairs>
              SELECT SUM(a.cents), <key> FROM <pairs> GROUP BY 2 ORDER BY 2
              SELECT SUM(a.cents), COALESCE(a.currency, b.currency) FROM <relation> a JOIN VIEW b USING (seller_id) GROUP BY 2 ORDER BY 2
              SELECT SUM(v), k FROM (<branch> UNION ALL <branch>) t GROUP BY 2 ORDER BY 2
              SELECT SUM(x.v + y.v), k FROM (<branch> UNION ALL <branch>) x JOIN (<branch> UNION ALL <branch>) y USING (k) GROUP BY 2 ORDER BY 2
              SELECT SUM(v), k FROM (SELECT currency c, currency k, cents u, 0 v FROM VIEW UNION ALL SELECT a.currency, (<key>)::text, 0, a.cents FROM <pairs>) t GROUP BY 2 ORDER BY 2
              SELECT SUM(<factor> * <factor>) FROM VIEW a
              SELECT <hidden_sum> FROM <pairs> ORDER BY a.id, b.id
              SELECT SUM(<quotient>) FROM <pairs>
              SELECT SUM(x / NULLIF(y, 0)) FROM (SELECT <dividend> x, <grouped_divisor> y FROM VIEW a GROUP BY currency) t
              """),
          entry(
              "pairs",
              "<relation> a LEFT JOIN RATES ON code = a.currency <join> VIEW b ON"
                  + " <join_condition>"),
          entry("relation", "VIEW\nVIEW\nVIEW_nullable"),
          entry("comparison", "<>\n<>\nIS DISTINCT FROM"),
          entry(
              "comparand",
              """
              <currency>
              upper('usd')
              b.currency
              NULLIF('', '')
              (SELECT currency FROM VIEW WHERE false)
              """),
          entry(
              "varying_currency",
              """
              (ARRAY['USD', 'EUR'])[1]
              (ARRAY['USD', 'EUR'])[1 + row_number() OVER (ORDER BY a.id) % 2]
              (ARRAY['USD', 'EUR'])[1 + a.id % 2]
              """),
          entry(
              "branch",
              """
              SELECT 'home' k, cents v FROM VIEW WHERE currency = <currency>
              SELECT 'abroad' k, cents v FROM VIEW WHERE currency = <currency>
              SELECT <currency> k, cents v FROM VIEW WHERE currency = <currency>
              """),
          entry(
              "factor",
              """
              CASE WHEN a.currency = <currency> THEN a.cents ELSE 1 END
              CASE WHEN a.currency = <currency> THEN a.cents ELSE <default> END
              """),
          entry("default", "0\n0.0\nNULL\n1\n1\n0.5\ncos(0)::numeric"),
          entry(
              "hidden_sum",
              """
              jsonb_path_query_first(jsonb_build_array(COALESCE(a.cents, 0), COALESCE(b.cents, 0)), '$[0] + $[1]')
              DATE '2000-01-01' + a.refund::int + b.refund::int - DATE '2000-01-01'
              date_pli(DATE '2000-01-01' + a.refund::int, b.refund::int) - DATE '2000-01-01'
              extract(epoch FROM (a.refund || ' s ' || b.refund || ' min')::interval)
              width(box(point(a.refund::float8, 0), point(b.refund::float8, 1)))
              (float8_accum(ARRAY[1, COALESCE(a.refund, 0)::float8, 0], b.refund::float8))[2]
              """),
          entry("quotient", "<operand> / NULLIF(<divisor>, 0)"),
          entry(
              "operand",
              """
              a.cents
              a.cents
              (a.cents - a.refund)
              (100 * a.refund)
              (a.cents + <default>)
              """),
          entry(
              "divisor",
              """
              a.refund
              a.cents
              abs(a.refund) * 3
              COALESCE(NULLIF(<divisor>, 0), <default>)
              GREATEST(<divisor>, <default>)
              CASE WHEN <filter> THEN <divisor> ELSE <default> END
              (<divisor>) + <default>
              sign(<divisor>)
              ceil((<divisor>) / 1e9)
              1 / NULLIF(<divisor>, 0)
              (SELECT x FROM (VALUES (a.refund), (<default>)) t(x) ORDER BY x DESC NULLS LAST LIMIT 1)
              """),
          entry(
              "dividend",
              """
              SUM(cents)
              AVG(cents)
              COALESCE(SUM(cents), <default>)
              """),
          entry(
              "grouped_divisor",
              """
              SUM(refund)
              stddev(refund)
              variance(refund)
              lag(SUM(refund), 1, <default>) OVER (PARTITION BY currency)
              """),
          entry(
              "source",
              """
              VIEW a LEFT JOIN RATES ON code = a.currency <join> VIEW b ON <join_condition>
              VIEW a LEFT JOIN RATES ON code = a.currency <join> (SELECT * FROM VIEW WHERE currency = <currency>) b ON <join_condition>
              """),
          entry("join", "JOIN\nJOIN\nLEFT JOIN\nRIGHT JOIN\nFULL JOIN"),
          entry(
              "join_condition",
              """
              a.seller_id = b.seller_id
              a.seller_id = b.seller_id + 1 AND a.currency = b.currency
              a.seller_id = b.seller_id + 1 AND a.currency = b.currency
              """),
          entry(
              "total",
              """
              SUM(<amount>)
              SUM(<amount>)
              MAX(<amount>)
              SUM(<amount>) FILTER (WHERE <filter>)
              SUM(<amount>) FILTER (WHERE <filter>) <operator> SUM(<amount>)
              SUM(<amount>) * COUNT(*) <operator> SUM(<amount>)
              """),
          entry(
              "amount",
              """
              a.cents
              a.cents
              a.refund
              b.cents
              b.refund
              a.cents * rate
              convert_unit(a.cents, rate, 'USD')
              scale_amount(<amount>, fee)
              (<amount>) * fee
              (<amount>) * 3
              (<amount> <operator> <amount>)
              COALESCE(<amount>, <amount>)
              CASE WHEN <filter> THEN <amount> END
              CASE WHEN <filter> THEN 0 ELSE <amount> END
              CASE WHEN <filter> THEN <amount> ELSE <amount> END
              CASE b.currency WHEN <currency> THEN <amount> WHEN a.currency THEN <amount> END
              """),
          entry(
              "filter",
              """
              true
              true
              a.seller_id > 1
              a.currency = b.currency
              a.currency = <currency>
              b.currency = <currency>
              a.currency <> <currency>
              b.currency ILIKE <currency>
              a.currency IN (<currency>, <currency>)
              b.currency IN (<currency>, <currency>)
              b.currency NOT IN (<currency>, <currency>)
              (a.currency = <currency> OR a.currency IS NULL)
              (b.currency = <currency> OR b.currency IS NULL)
              (<filter> AND <filter>)
              (<filter> OR <filter>)
              NOT (<filter>)
              """),
          entry(
              "key",
              """
              a.currency
              a.currency
              b.currency
              code
              a.seller_id
              COALESCE(a.currency, b.currency)
              a.seller_id || ' ' || a.currency
              b.seller_id || ' ' || a.currency
              'in ' || b.currency
              """),
          entry("currency", "'USD'\n'EUR'\n'JPY'"),
          entry("operator", "+\n-"));

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 1);
    String unit = "WITH (unit_column = 'currency')";
    StringBuilder schema =
        new StringBuilder(
            """
            CREATE TABLE payments (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
            seller_id BIGINT NOT NULL, currency VARCHAR NOT NULL, cents BIGINT NOT NULL,
            refund BIGINT NOT NULL) WITH (version_column = 'version');
            """);
    schema.append(formatViews("checked", unit, "")).append(formatViews("unchecked", "", ""));
    CURRENCIES.forEach(
        currency -> schema.append(formatViews("rescaled_" + currency, "", currency)));
    node.changeSchema(schema.toString());
    SplittableRandom random = new SplittableRandom(SEED);
    StringBuilder lines = new StringBuilder();
    for (int id = 0; id < 24; id++) {
      lines.append(
          """
          {"id":%d,"version":1,"seller_id":%d,"currency":"%s","cents":%d,"refund":%d}
          """
              .formatted(
                  id,
                  random.nextInt(8),
                  CURRENCIES.get(random.nextInt(CURRENCIES.size())),
                  random.nextInt(1_000, 100_000),
                  id % 3 == 0 ? 0 : random.nextInt(1, 1_000)));
    }
    node.commitEvents("payments", lines.toString());
    connection = node.connect();
  }

  /** In the second view, the unit of yen is NULL. */
  private static String formatViews(String name, String options, String rescaledCurrency) {
    String view =
        """
        CREATE MATERIALIZED VIEW %s %s AS SELECT id, seller_id, %s AS currency,
        SUM(cents * %4$s) AS cents, SUM(refund * %4$s) AS refund FROM payments GROUP BY 1, 2, 3;
        """;
    String scale =
        "CASE WHEN currency = '%s' THEN %d ELSE 1 END".formatted(rescaledCurrency, SCALE);
    return view.formatted(name, options, "currency", scale)
        + view.formatted(name + "_nullable", options, "NULLIF(currency, 'JPY')", scale);
  }

  @Test
  void acceptedStatementsAreConsistentUnderRescaling() throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED);
    List<String> inconsistentStatements = new ArrayList<>();
    int acceptedCount = 0;
    int detectedCount = 0;
    for (int i = 0; i < STATEMENT_COUNT; i++) {
      String sql = expandSymbol("statement", random, 0);
      if (isAccepted(sql)) {
        acceptedCount++;
        if (!isConsistent(sql)) {
          inconsistentStatements.add(sql);
        }
      } else if (detectedCount < 20 && !isConsistent(sql)) {
        detectedCount++;
      }
    }
    assertThat(String.join("\n", inconsistentStatements))
        .as(
            "seed %d: %d of %d accepted statements",
            SEED, inconsistentStatements.size(), acceptedCount)
        .isEmpty();
    assertThat(acceptedCount).as("accepted statements").isGreaterThan(STATEMENT_COUNT / 10);
    assertThat(detectedCount).as("refused statements that the oracle detects").isEqualTo(20);
  }

  private static boolean isAccepted(String sql) throws SQLException {
    try {
      queryView(sql, "checked", "");
      return true;
    } catch (SQLException e) {
      if (!String.valueOf(e.getMessage()).contains("different units")) {
        throw new SQLException(sql, e);
      }
      return false;
    }
  }

  private static boolean isConsistent(String sql) throws SQLException {
    List<String> originalRows = queryView(sql, "unchecked", "");
    Set<Integer> irregularIndexes = new HashSet<>();
    for (String currency : CURRENCIES) {
      List<String> rescaledRows = queryView(sql, "rescaled_" + currency, currency);
      assertThat(rescaledRows).as(sql).hasSameSizeAs(originalRows);
      for (int i = 0; i < originalRows.size(); i++) {
        if (!isScaledByPower(parseResult(originalRows.get(i)), parseResult(rescaledRows.get(i)))
            && !irregularIndexes.add(i)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isScaledByPower(double original, double rescaled) {
    return IntStream.rangeClosed(-2, 2)
        .mapToDouble(exponent -> original * Math.pow(SCALE, exponent))
        .anyMatch(
            expected -> Math.abs(rescaled - expected) <= RELATIVE_TOLERANCE * Math.abs(expected));
  }

  private static double parseResult(String row) {
    String text = Splitter.on('|').splitToList(row).getFirst();
    return text.equalsIgnoreCase("null") ? 0 : Double.parseDouble(text);
  }

  private static List<String> queryView(String sql, String view, String rescaledCurrency)
      throws SQLException {
    double dollarScale = rescaledCurrency.equals("USD") ? SCALE : 1;
    String rates =
        "(VALUES ('USD', 1, 5), ('EUR', %s, 7), ('JPY', %s, 11)) rates(code, rate, fee)"
            .formatted(
                2 * dollarScale / (rescaledCurrency.equals("EUR") ? SCALE : 1),
                3 * dollarScale / (rescaledCurrency.equals("JPY") ? SCALE : 1));
    // The oracle's statements have no units, so the check has no part in them.
    String text =
        view.equals("checked")
            ? sql
            : sql.replace("convert_unit(a.cents, rate, 'USD')", "(a.cents * rate)");
    return query(connection, text.replace("VIEW", view).replace("RATES", rates));
  }

  /**
   * Beyond a depth of four, it takes one of the first three alternatives, which end the recursion.
   */
  private static String expandSymbol(String symbol, SplittableRandom random, int depth) {
    List<String> alternatives = ALTERNATIVES_BY_SYMBOL.get(symbol).lines().toList();
    int count = depth > 4 ? Math.min(3, alternatives.size()) : alternatives.size();
    return SYMBOL
        .matcher(alternatives.get(random.nextInt(count)))
        .replaceAll(
            match -> Matcher.quoteReplacement(expandSymbol(match.group(1), random, depth + 1)));
  }
}
