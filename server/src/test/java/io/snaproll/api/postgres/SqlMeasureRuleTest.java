package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.assertRefused;
import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.api.http.RawHttpClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In SQL a view is a relation, whatever the rules by which the shards can combine its measures. */
class SqlMeasureRuleTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  @AutoClose private static Connection connection;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 60_000, 600);
    node.changeSchema(
        """
        CREATE MATERIALIZED VIEW stats WITH (unit_column = 'currency') AS
        SELECT seller_id, day, currency, COUNT(*) AS n, AVG(refund) AS mean, MAX(cents) AS high,
               MIN(weight) AS light, MAX(ship_time) AS last_ship, COUNT(DISTINCT note) AS notes,
               MAX(refund) - MIN(refund) AS spread
        FROM sales GROUP BY 1, 2, 3;
        CREATE MATERIALIZED VIEW nothing AS
        SELECT COUNT(*) AS n, SUM(refund) AS total, MAX(day) AS last_day FROM sales WHERE id < 0;
        CREATE TABLE factors (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, owner BIGINT NOT NULL,
          partner BIGINT NOT NULL, factor BIGINT NOT NULL) WITH (version_column = 'v');
        CREATE MATERIALIZED VIEW products AS SELECT a.owner, SUM(a.factor * b.factor) AS product
        FROM factors a JOIN factors b ON b.id = a.partner GROUP BY 1;
        """);
    connection = node.connect();
  }

  /** The engine gets every group of a view that a subquery with OFFSET reads whole. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM %s WHERE seller_id = 1 ORDER BY mean DESC NULLS LAST, day, currency",
        "SELECT currency, MAX(high), MIN(light), MAX(last_ship), SUM(n) FROM %s GROUP BY 1 ORDER BY"
            + " 1",
        "SELECT seller_id FROM %s WHERE currency = 'USD' GROUP BY 1 ORDER BY MAX(high), 1 LIMIT 3",
        "SELECT MAX(high), MAX(last_ship) FROM %s WHERE currency = 'USD' AND seller_id = 99",
        "SELECT currency, MAX(high) FROM %s GROUP BY 1 HAVING MIN(light) < 100 ORDER BY 1",
        "SELECT currency, MAX(high) FILTER (WHERE seller_id < 2) FROM %s GROUP BY 1 ORDER BY 1",
        "SELECT currency, MAX(high), COUNT(*) FROM %s GROUP BY 1 ORDER BY 1",
        "SELECT currency, MIN(high), MAX(light), MIN(last_ship) FROM %s GROUP BY 1 ORDER BY 1",
        "SELECT currency, SUM(high), AVG(mean), SUM(mean), SUM(spread) FROM %s GROUP BY 1 ORDER BY"
            + " 1",
        "SELECT SUM(notes), MAX(notes), SUM(notes + n), MAX(last_ship) FROM %s",
        "SELECT to_char(day, 'YYYY-MM'), MAX(last_ship) FROM %s GROUP BY 1 ORDER BY 1",
        "SELECT DISTINCT seller_id FROM %s ORDER BY 1",
      })
  void anAggregateHasTheValueThatItHasOverTheViewsRows(String statement) throws SQLException {
    List<String> expected = query(connection, statement.formatted("(TABLE stats OFFSET 0) stats"));
    assertThat(query(connection, statement.formatted("stats"))).isNotEmpty().isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MAX(high)", "SUM(high)", "AVG(mean)", "MIN(light)"})
  void anAverageAndAnExtremeOfAmountsHaveTheirUnit(String aggregate) {
    assertRefused(connection, "SELECT " + aggregate + " FROM stats", "42803", "currency");
  }

  @Test
  void theCatalogHasTheTypesOfMeasuresAndNoHiddenDimension() throws SQLException {
    String columns =
        "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = ?";
    assertThat(query(connection, columns, "stats"))
        .hasSize(10)
        .contains("mean|numeric", "last_ship|timestamp with time zone");
    assertThat(query(connection, columns, "nothing"))
        .containsExactly("n|numeric", "total|numeric", "last_day|date");
  }

  @Test
  void anEmptyViewWithoutGroupByHasOneRow() throws SQLException {
    assertThat(query(connection, "SELECT * FROM nothing")).containsExactly("0|null|null");
    assertThat(query(connection, "SELECT * FROM nothing LIMIT 0")).isEmpty();
    assertThat(query(connection, "SELECT * FROM nothing OFFSET 1")).isEmpty();
    assertThat(query(connection, "SELECT COUNT(*), SUM(n) FROM nothing")).containsExactly("1|0");
  }

  @Test
  void anOverflowRefusesTheReadsOfItsGroupUntilItIsAmended() throws Exception {
    node.commitEvents("factors", formatFactor(1, 1, 3) + formatFactor(2, 1, 1L << 40));

    assertThat(query(connection, "SELECT product FROM products WHERE owner = 1"))
        .containsExactly("9");
    assertRefused(connection, "SELECT SUM(product) FROM products", "22003", "overflowed");
    assertRefused(connection, "SELECT COUNT(*) FROM products", "22003", "(owner=2)");
    for (String request :
        List.of(
            RawHttpClient.formatGet("/v1/rollups/products?owner=2"),
            RawHttpClient.formatGet("/v1/rollups/products?format=csv"),
            RawHttpClient.formatGet("/v1/rollups/products?order_by=-product&limit=1"),
            RawHttpClient.formatPost(
                "/v1/queries", "{\"queries\":[\"products?owner=1\",\"products\"]}"),
            RawHttpClient.formatPost("/v1/sql", "{\"query\":\"SELECT * FROM products\"}"))) {
      try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
        client.send(request);
        assertThat(client.readResponse().body()).contains("\"status\":409", "view_overflow");
      }
    }

    node.commitEvents("factors", formatFactor(2, 2, 4));
    assertThat(query(connection, "SELECT SUM(product) FROM products")).containsExactly("25");
  }

  private static String formatFactor(long id, long version, long factor) {
    return "{\"id\":%d,\"v\":%d,\"owner\":%1$d,\"partner\":%1$d,\"factor\":%d}\n"
        .formatted(id, version, factor);
  }
}
