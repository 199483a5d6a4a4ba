package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random statements with DuckDB, which computes the same views from the same rows. */
class SqlDifferentialTest {
  private static final long SEED = Long.getLong("snaproll.sql.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("snaproll.sql.queries", 500);

  @TempDir private static Path directory;
  private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 60_000, 600);
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "prepareThreshold=-1"})
  void answersLikeDuckDb(String mode) throws SQLException {
    SplittableRandom random = new SplittableRandom(SEED + mode.hashCode());
    int nonEmptyCount = 0;
    try (Connection reference = openDuckDb("true");
        Connection connection = SqlNode.connect(node.port, mode)) {
      for (int i = 0; i < QUERY_COUNT; i++) {
        nonEmptyCount += assertSameRows(new RandomSelect(random), connection, reference) ? 1 : 0;
      }
    }
    assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT / 3);
  }

  /** An admin sends each statement first, so that a cache has its answer if it can. */
  @Test
  void aSellerSeesALakeWithOnlyItsRows() throws Exception {
    Secrets secrets = TestCredentials.createSecrets(directory, "sql");
    int port =
        node.listen(new TokenAuthenticator(secrets, "lake", System::currentTimeMillis), null);
    String token =
        new Tokens(secrets)
            .issue(
                TestCredentials.createSeller("seller_id=3"),
                null,
                Instant.now().plusSeconds(3_600));
    SplittableRandom random = new SplittableRandom(SEED);
    int nonEmptyCount = 0;
    try (Connection reference = openDuckDb("seller_id = 3");
        Connection admin = node.connect();
        Connection seller = SqlNode.connect(port, "password=" + token)) {
      for (int i = 0; i < QUERY_COUNT; i++) {
        RandomSelect select = new RandomSelect(random);
        query(admin, select.sql, select.parameters.toArray());
        query(admin, select.sql, select.parameters.toArray());
        try {
          nonEmptyCount += assertSameRows(select, seller, reference) ? 1 : 0;
        } catch (SQLException e) {
          assertThat(e.getMessage()).as(select.sql).contains("names a value of seller_id outside");
        }
      }
      SqlNode.assertRefused(
          seller, "SELECT * FROM revenue WHERE seller_id IN (3, 4)", "42501", "seller_id=3");
      assertThat(query(seller, "SELECT * FROM revenue WHERE seller_id IN (NULL)")).isEmpty();
    }
    assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT / 4);
  }

  /** Returns whether there are rows. */
  private static boolean assertSameRows(
      RandomSelect select, Connection connection, Connection reference) throws SQLException {
    List<String> expected = query(reference, select.sql, select.parameters.toArray());
    List<String> actual = query(connection, select.sql, select.parameters.toArray());
    if (!select.isOrdered) {
      Collections.sort(expected);
      Collections.sort(actual);
    }
    assertThat(actual).as("seed=%d %s %s", SEED, select.sql, select.parameters).isEqualTo(expected);
    return !actual.isEmpty();
  }

  private static Connection openDuckDb(String condition) throws SQLException {
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    properties.put("threads", "1");
    Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    query(connection, "SET TimeZone = 'UTC'");
    query(connection, "SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
    query(connection, "CREATE TABLE sales (" + SqlNode.TABLE_COLUMNS + ")");
    for (Map<String, Object> sale : node.getSales()) {
      query(
          connection,
          "INSERT INTO sales VALUES (?" + ", ?".repeat(sale.size() - 1) + ")",
          sale.values().toArray());
    }
    query(connection, "DELETE FROM sales WHERE NOT (" + condition + ")");
    for (var view : SqlNode.SELECTS_BY_VIEW.entrySet()) {
      query(connection, "CREATE TABLE " + view.getKey() + " AS " + view.getValue());
    }
    return connection;
  }
}
