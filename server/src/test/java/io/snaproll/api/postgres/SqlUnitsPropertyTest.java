package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A result of one currency does not depend on how finely the other currencies are divided. So if
 * each currency's amounts are multiplied by a prime of its own, and the rates divided by it, each
 * result of an accepted statement is multiplied by exactly one of those primes.
 */
class SqlUnitsPropertyTest {
  private static final long SEED = Long.getLong("snaproll.units.seed", 1);
  private static final int STATEMENT_COUNT = Integer.getInteger("snaproll.units.count", 800);
  private static final List<String> CURRENCIES = List.of("USD", "EUR", "JPY");
  private static final List<Long> SCALES = List.of(1L, 101L, 10_007L);
  private static final Pattern SYMBOL = Pattern.compile("<([a-z_]+)>");

  /** A rate applies only to the amounts of {@code a}, on whose currency it is joined. */
  private static final Map<String, String> ALTERNATIVES_BY_SYMBOL =
      Map.of(
          "statement",
          """
          SELECT <total> FROM <source> WHERE <filter>
          SELECT <total>, <key> FROM <source> WHERE <filter> GROUP BY 2 ORDER BY 2
          SELECT <total>, <key>, <key> FROM <source> WHERE <filter> GROUP BY 2, 3 ORDER BY 2, 3
          SELECT SUM(v), k FROM (SELECT <amount> v, <key> k FROM <source> WHERE <filter>) t GROUP BY 2 ORDER BY 2
          SELECT SUM(v), k FROM (SELECT <total> v, <key> k, <key> FROM <source> GROUP BY 2, 3) t GROUP BY 2 ORDER BY 2
          SELECT SUM(v), k FROM (SELECT <amount> v, (<key>)::text k FROM <source> WHERE <filter> UNION ALL SELECT <amount>, (<key>)::text FROM <source> WHERE <filter>) t GROUP BY 2 ORDER BY 2
          SELECT SUM(<amount>) OVER (PARTITION BY <key>) <operator> <amount> FROM <source> WHERE <filter> ORDER BY a.id, b.id
          """,
          "source",
          """
          VIEW a LEFT JOIN RATES ON code = a.currency <join> VIEW b ON <join_condition>
          VIEW a LEFT JOIN RATES ON code = a.currency <join> (SELECT * FROM VIEW WHERE currency = <currency>) b ON <join_condition>
          """,
          "join",
          "JOIN\nJOIN\nLEFT JOIN\nRIGHT JOIN\nFULL JOIN",
          "join_condition",
          """
          a.seller_id = b.seller_id
          a.seller_id = b.seller_id + 1 AND a.currency = b.currency
          a.seller_id = b.seller_id + 1 AND a.currency = b.currency
          """,
          "total",
          """
          SUM(<amount>)
          SUM(<amount>)
          MAX(<amount>)
          SUM(<amount>) FILTER (WHERE <filter>)
          SUM(<amount>) FILTER (WHERE <filter>) <operator> SUM(<amount>)
          SUM(<amount>) * COUNT(*) <operator> SUM(<amount>)
          """,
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
          """,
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
          """,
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
          """,
          "currency",
          "'USD'\n'EUR'\n'JPY'",
          "operator",
          "+\n-");

  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 1);
    String view =
        """
        CREATE MATERIALIZED VIEW %s %s AS SELECT id, seller_id, currency, SUM(cents * %3$s) AS cents,
        SUM(refund * %3$s) AS refund FROM payments GROUP BY 1, 2, 3;
        """;
    String unit = "WITH (unit_column = 'currency')";
    node.changeSchema(
        """
        CREATE TABLE payments (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL, currency VARCHAR NOT NULL, cents BIGINT NOT NULL,
        refund BIGINT NOT NULL, prime BIGINT NOT NULL) WITH (version_column = 'version');
        """
            + view.formatted("checked", unit, "1")
            + view.formatted("unchecked", "", "1")
            + view.formatted("rescaled", "", "prime"));
    SplittableRandom random = new SplittableRandom(SEED);
    StringBuilder lines = new StringBuilder();
    for (int id = 0; id < 24; id++) {
      int index = random.nextInt(CURRENCIES.size());
      lines.append(
          """
          {"id":%d,"version":1,"seller_id":%d,"currency":"%s","cents":%d,"refund":%d,"prime":%d}
          """
              .formatted(
                  id,
                  random.nextInt(8),
                  CURRENCIES.get(index),
                  random.nextInt(1_000, 100_000),
                  random.nextInt(1, 1_000),
                  SCALES.get(index)));
    }
    node.commitEvents("payments", lines.toString());
    connection = node.connect();
  }

  @Test
  void acceptedStatementsAreConsistentUnderRescaling() throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED);
    int acceptedCount = 0;
    int detectedCount = 0;
    for (int i = 0; i < STATEMENT_COUNT; i++) {
      String sql = expandSymbol("statement", random, 0);
      if (isAccepted(sql)) {
        acceptedCount++;
        assertThat(isConsistent(sql)).as("seed %d: %s", SEED, sql).isTrue();
      } else if (detectedCount < 20 && !isConsistent(sql)) {
        detectedCount++;
      }
    }
    assertThat(acceptedCount).as("accepted statements").isGreaterThan(STATEMENT_COUNT / 10);
    assertThat(detectedCount).as("refused statements that the oracle detects").isEqualTo(20);
  }

  private static boolean isAccepted(String sql) throws SQLException {
    try {
      queryView(sql, "checked");
      return true;
    } catch (SQLException e) {
      if (!String.valueOf(e.getMessage()).contains("different units")) {
        throw new SQLException(sql, e);
      }
      return false;
    }
  }

  private static boolean isConsistent(String sql) throws SQLException {
    List<String> originalRows = queryView(sql, "unchecked");
    List<String> rescaledRows = queryView(sql, "rescaled");
    assertThat(rescaledRows).hasSameSizeAs(originalRows);
    for (int i = 0; i < originalRows.size(); i++) {
      BigDecimal original = parseResult(originalRows.get(i));
      BigDecimal rescaled = parseResult(rescaledRows.get(i));
      if (SCALES.stream()
          .noneMatch(
              scale -> original.multiply(BigDecimal.valueOf(scale)).compareTo(rescaled) == 0)) {
        return false;
      }
    }
    return true;
  }

  private static BigDecimal parseResult(String row) {
    String text = Splitter.on('|').splitToList(row).getFirst();
    return text.equalsIgnoreCase("null") ? BigDecimal.ZERO : new BigDecimal(text);
  }

  private static List<String> queryView(String sql, String view) throws SQLException {
    boolean isRescaled = view.equals("rescaled");
    String rates =
        "(VALUES ('USD', 1, 5), ('EUR', %d, 7), ('JPY', %d, 11)) rates(code, rate, fee)"
            .formatted(isRescaled ? 2 : 2 * SCALES.get(1), isRescaled ? 3 : 3 * SCALES.get(2));
    // The oracle's statements have no units, so the check has no part in them.
    String text =
        view.equals("checked")
            ? sql
            : sql.replace("convert_unit(a.cents, rate, 'USD')", "(a.cents * rate)");
    return query(connection, text.replace("VIEW", view).replace("RATES", rates));
  }

  /** Beyond a depth of four, it takes one of the first three alternatives, which do not recurse. */
  private static String expandSymbol(String symbol, SplittableRandom random, int depth) {
    List<String> alternatives = ALTERNATIVES_BY_SYMBOL.get(symbol).lines().toList();
    int count = depth > 4 ? Math.min(3, alternatives.size()) : alternatives.size();
    return SYMBOL
        .matcher(alternatives.get(random.nextInt(count)))
        .replaceAll(
            match -> Matcher.quoteReplacement(expandSymbol(match.group(1), random, depth + 1)));
  }
}
