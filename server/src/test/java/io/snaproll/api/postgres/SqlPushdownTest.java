package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which conditions reach the shards. The engine fails if it gets seller 9's note, a U+0000. */
class SqlPushdownTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 60);
    node.commitEvents(
        "sales",
        """
        {"id":900,"version":1,"seller_id":9,"day":"2027-01-01","currency":"CHF","note":"\\u0000","size":0,"cents":1,"refund":0}\
        """);
    connection = node.connect();
  }

  static Stream<String> listRestrictedStatements() {
    return """
    WITH t AS (TABLE shipments) SELECT MAX(note) FROM t WHERE seller_id < 3
    WITH t AS NOT MATERIALIZED (TABLE shipments) SELECT MAX(a.note) FROM t a, t b WHERE a.seller_id = 1 AND b.seller_id = 2
    SELECT MAX(note) FROM (SELECT seller_id, note FROM shipments UNION SELECT seller_id, 'a' FROM revenue) t WHERE seller_id = 1
    SELECT MAX(note) FROM revenue r JOIN shipments h ON h.seller_id = r.seller_id WHERE r.seller_id = 1
    SELECT MAX(note) FROM revenue LEFT JOIN shipments USING (seller_id) WHERE seller_id = 1
    WITH r AS (SELECT * FROM revenue WHERE seller_id = 1) SELECT MAX(note) FROM r JOIN shipments USING (seller_id)
    SELECT COUNT(*) FROM revenue r WHERE seller_id = 1 AND EXISTS (SELECT FROM shipments WHERE seller_id = r.seller_id AND note > '')
    SELECT COUNT(*) FROM revenue WHERE seller_id = 1 AND seller_id IN (SELECT seller_id FROM shipments WHERE note > '')
    SELECT MAX(note) FROM shipments WHERE seller_id = 1 OR seller_id = 2
    SELECT MAX(note) FROM shipments WHERE seller_id = 1 AND gift OR seller_id = 1 AND size = 0
    SELECT MAX(note) FROM shipments GROUP BY seller_id HAVING seller_id = 1
    SELECT * FROM (SELECT seller_id, MAX(note) OVER (PARTITION BY seller_id) FROM shipments) t WHERE seller_id = 1
    SELECT * FROM (SELECT DISTINCT ON (seller_id) seller_id, note FROM shipments) t WHERE seller_id = 1
    WITH p AS (SELECT 2 AS seller) SELECT MAX(note) FROM shipments, p WHERE seller_id < seller + 1
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE 'USD' IS NULL OR currency = 'USD'
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE 'All' IN ('USD', 'x') OR currency = 'USD'
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE currency = COALESCE(NULLIF('USD', ''), currency)
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE CASE WHEN 'USD' = '' THEN true ELSE currency = 'USD' END
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE currency = 'USD' AND gift OR currency = 'USD' AND size = 0
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE currency = 'USD' AND ('' = '' OR ship_time > ''::text::date)
    WITH p AS (SELECT upper('usd') AS code) SELECT MAX(note), SUM(gross_cents) FROM shipments, p WHERE currency = code
    SELECT MAX(note), SUM(gross_cents) FROM shipments WHERE 1 = 0
    SELECT COUNT(*) FROM (SELECT MAX(note), SUM(gross_cents) FROM shipments UNION SELECT 'a', 1 LIMIT 5) t WHERE 1 = 0
    SELECT MAX(note) FROM (SELECT currency, note FROM shipments UNION SELECT 'a'::text, 'b') t WHERE currency IN ('USD', 'EUR')
    SELECT MAX(note) FROM (SELECT currency::text, note FROM shipments GROUP BY 1, 2) t WHERE currency = 'USD'
    SELECT MAX(note) FROM (VALUES ('USD'), ('CHF')) c(currency) LEFT JOIN shipments USING (currency) WHERE currency = 'USD'
    SELECT MAX(note) FROM shipments JOIN (VALUES ('USD'), ('CHF')) c(currency) USING (currency) WHERE currency = 'USD'
    SELECT MAX(note) FROM shipments WHERE note = E'a\\\\b'
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("listRestrictedStatements")
  void readsOnlyTheRowsThatTheResultDependsOn(String sql) throws SQLException {
    assertThat(query(connection, sql)).as(sql).isNotEmpty();
  }

  @Test
  void anOptionalFilterWithoutAValueSelectsEveryUnit() throws SQLException {
    String sql = "SELECT SUM(gross_cents) FROM revenue WHERE ?::text IS NULL OR currency = ?";
    assertThat(query(connection, sql, "CHF", "CHF")).containsExactly("1");
    assertRefused(connection, sql.replace("?", "NULL"), "42803", "different units");
    assertRefused(connection, "SELECT MAX(note) FROM shipments", "22021", "U+0000");
  }

  /** PostgreSQL cannot type these parameters, but release 2 answered the statements as tiles. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(gross_cents) / $1 FROM revenue WHERE currency = 'CHF' AND day > DATE"
            + " '2027-01-05' - $1",
        "SELECT DATE '2027-01-05' - $1, day FROM revenue WHERE seller_id = 9 AND day > DATE"
            + " '2027-01-05' - $1",
        "SELECT day + $1 FROM revenue WHERE seller_id = 9",
        "SELECT $1, day FROM revenue WHERE seller_id = 9 AND seller_id > $1"
      })
  void aTileTypesAParameterByItsCondition(String sql) throws IOException {
    try (RawPostgresClient client = RawPostgresClient.logIn(node.port)) {
      assertThat(client.queryText(sql, List.of(0), List.of("7"))).hasSize(2);
    }
  }

  /** PostgreSQL does not see the constant in a materialized CTE, and evaluates the quotient. */
  @Test
  void keepsTheInputOfAnAggregateThatIsEvaluated() throws SQLException {
    assertThat(
            query(
                connection,
                """
                WITH p AS (SELECT 'count' AS mode)
                SELECT n FROM (SELECT 100 / COUNT(*) AS n FROM revenue) t, p WHERE mode = 'share'
                UNION ALL SELECT 7 FROM p WHERE mode = 'count'
                """))
        .containsExactly("7");
  }

  /** PostgreSQL evaluates the quotient for seller 3 too, before the join that rejects it. */
  @ParameterizedTest
  @ValueSource(strings = {"SELECT 2", "SELECT DISTINCT seller_id FROM revenue WHERE seller_id = 2"})
  void keepsTheInputOfACorrelatedAggregate(String definition) throws SQLException {
    String sql =
        """
        WITH p(id) AS (%s) SELECT (SELECT id FROM p) FROM (VALUES (2), (3)) v(seller_id), p
        WHERE 100 / (SELECT COUNT(*) FROM shipments WHERE seller_id = v.seller_id) > 0
        AND seller_id = p.id
        """
            .formatted(definition);
    assertThat(query(connection, sql)).containsExactly("2");
    assertRefused(connection, sql.replace("(3)", "(77)"), "22012", "division by zero");
  }

  /** No row of c matches, so none of d does. PostgreSQL 18.6 may drop the condition of d. */
  @Test
  void keepsTheConditionsOfChainedOuterJoins() throws SQLException {
    String sql =
        """
        SELECT COUNT(d.seller_id) FROM revenue a
        LEFT JOIN revenue b ON b.seller_id = a.seller_id
        LEFT JOIN revenue c ON c.seller_id = b.seller_id AND c.currency = 'CHF'
        LEFT JOIN revenue d ON d.seller_id = c.seller_id
        WHERE a.seller_id = 1
        """;
    assertThat(query(connection, sql)).containsExactly("0");
    assertThat(query(connection, sql.replace("= 1", "= 9"))).containsExactly("1");
  }

  @Test
  void boundsTheAnalysisOfChainedCtes() throws SQLException {
    StringBuilder sql = new StringBuilder("WITH t0 AS (SELECT seller_id, 1 AS n FROM revenue)");
    for (int i = 1; i <= 300; i++) {
      sql.append(
          ", t%d AS MATERIALIZED (SELECT seller_id, GREATEST(%s) AS n FROM t%d WHERE seller_id IN (9, 1) OR seller_id = n)"
              .formatted(i, String.join(",", Collections.nCopies(9, "n")), i - 1));
    }
    assertThat(query(connection, sql + " SELECT n FROM t300 WHERE seller_id = 9"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"0, 400, 1200", "150, 12, 40"})
  void limitsTheDepthOfChainedCtes(int operatorCount, int acceptedCount, int refusedCount)
      throws SQLException {
    assertThat(query(connection, formatChain(acceptedCount, operatorCount))).containsExactly("9");
    assertRefused(connection, formatChain(refusedCount, operatorCount), "54001", "chain of CTEs");
  }

  private static String formatChain(int tableCount, int operatorCount) {
    StringBuilder sql = new StringBuilder("WITH t0 AS (SELECT MAX(seller_id) s FROM revenue)");
    for (int i = 1; i <= tableCount; i++) {
      sql.append(
          ",t%d AS MATERIALIZED(SELECT s%s s FROM t%d)"
              .formatted(i, "+0".repeat(operatorCount), i - 1));
    }
    return sql + " SELECT LEAST(s, 9) FROM t" + tableCount + " WHERE s >= 9";
  }
}
