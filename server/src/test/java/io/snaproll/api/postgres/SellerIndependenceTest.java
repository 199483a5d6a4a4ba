package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.schema.SchemaException;
import io.snaproll.testing.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A seller's answer is the one that a lake with only its rows would give. */
class SellerIndependenceTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;
  private static Secrets secrets;
  private static int port;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 600_000, 1);
    secrets = TestCredentials.createSecrets(directory, "sql");
    port = node.listen(new TokenAuthenticator(secrets, "lake", System::currentTimeMillis), null);
    node.changeSchema(
        """
        CREATE TABLE products (product_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
          owner_id BIGINT, cents INTEGER NOT NULL) WITH (version_column = 'version');
        CREATE TABLE orders (order_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
          seller_id BIGINT NOT NULL, product_id BIGINT NOT NULL, quantity INTEGER NOT NULL)
          WITH (version_column = 'version');
        """);
    node.commitEvents(
        "products", "{\"product_id\":1,\"version\":1,\"owner_id\":1,\"cents\":50000}");
    node.commitEvents(
        "orders",
        """
        {"order_id":1,"version":1,"seller_id":1,"product_id":1,"quantity":50000}
        {"order_id":2,"version":1,"seller_id":2,"product_id":1,"quantity":3}
        """);
  }

  /** Refusing the grant is right too. */
  @Test
  void grantShowsNoValueOfARowThatNamesItsSellerInAnotherColumn() throws Exception {
    node.changeSchema(
        """
        CREATE MATERIALIZED VIEW costs AS
        SELECT seller_id, SUM(cents) AS cents FROM orders JOIN products USING (product_id) GROUP BY 1
        """);
    try {
      node.changeSchema("GRANT SELECT ON costs TO seller");
    } catch (SchemaException e) {
      assertThat(e).hasMessageContaining("products");
      return;
    }

    try (Connection seller = connectAsSeller("seller_id=2")) {
      assertThat(query(seller, "SELECT cents FROM costs"))
          .as("the costs that seller 2 reads")
          .doesNotContain("50000");
    }
  }

  @Test
  @ExpectedFailure("view=order_values has no exact value.*overflowed")
  void overflowInADistinctCountRefusesOnlyItsSeller() throws Exception {
    node.changeSchema(
        """
        CREATE MATERIALIZED VIEW order_values AS
        SELECT seller_id, COUNT(DISTINCT quantity * cents) AS value_count
        FROM orders JOIN products USING (product_id) GROUP BY 1
        """);

    try (Connection connection = SqlNode.connect(node.port, formatSessionOption())) {
      assertThat(query(connection, "SELECT value_count FROM order_values WHERE seller_id = 2"))
          .containsExactly("1");
    }
  }

  @Test
  @ExpectedFailure("view=positions has no exact value.*over 10000 ranked rows")
  void rankLimitOfAComputedShardColumnRefusesOnlyItsSeller() throws Exception {
    node.changeSchema(
        """
        CREATE TABLE listings (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, shop TEXT NOT NULL)
          WITH (version_column = 'version');
        CREATE MATERIALIZED VIEW positions WITH (shard_column = 'shop_name') AS
        SELECT lower(shop) AS shop_name, id,
          ROW_NUMBER() OVER (PARTITION BY lower(shop) ORDER BY id) AS row_index FROM listings
        """);
    node.commitEvents(
        "listings",
        IntStream.rangeClosed(0, 10_001)
            .mapToObj(
                id ->
                    "{\"id\":%d,\"version\":1,\"shop\":\"%s\"}\n"
                        .formatted(id, id == 0 ? "small" : "large"))
            .collect(joining()));

    try (Connection connection = SqlNode.connect(node.port, formatSessionOption())) {
      assertThat(query(connection, "SELECT row_index FROM positions WHERE shop_name = 'small'"))
          .containsExactly("1");
    }
  }

  /** PostgreSQL caches each zone name until its backend exits. */
  @Test
  @ExpectedFailure("out of memory")
  void zoneNamesOfOneSellerLeaveTheEnginesMemoryToTheOthers() throws Exception {
    // A statement timeout replaces the backend, and so can void an attempt.
    for (int attempt = 0; attempt < 3; attempt++) {
      queryZoneNamesUntilRefused();

      try (Connection seller = connectAsSeller("seller_id=2")) {
        assertThat(query(seller, "SELECT length(repeat('x', 8000000))")).containsExactly("8000000");
      }
    }
  }

  private static void queryZoneNamesUntilRefused() throws SQLException {
    try (Connection seller = connectAsSeller("seller_id=1")) {
      SQLException refusal = null;
      for (int first = 0; first < 100_000 && refusal == null; first += 1_000) {
        String sql =
            """
            SELECT count(now() AT TIME ZONE ('<A' || i || '>0'))
            FROM (SELECT generate_series(%d, %d)) t(i)\
            """
                .formatted(first, first + 999);
        refusal = catchThrowableOfType(SQLException.class, () -> query(seller, sql));
      }
    }
  }

  private static Connection connectAsSeller(String filter) throws SQLException {
    Instant expiry = Instant.now().plusSeconds(600);
    String token = new Tokens(secrets).issue(TestCredentials.createSeller(filter), null, expiry);
    return SqlNode.connect(port, formatSessionOption() + "&password=" + token);
  }

  private static String formatSessionOption() {
    return "options=-c%20snaproll.min_snapshot=" + node.getCluster().state().getLatest().id();
  }
}
