package io.snaproll.api.postgres;

import static io.snaproll.api.postgres.SqlNode.query;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Secrets;
import io.snaproll.access.TestCredentials;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A grant by region does not open a view to seller_id tokens that the view does not isolate. */
class GrantByRegionTest {
  private static final String GRANT =
      "GRANT SELECT ON costs TO seller WITH ROWS BY region SHARING products";

  @TempDir private Path directory;
  @AutoClose private SqlNode node;
  private Secrets secrets;
  private int port;

  @BeforeEach
  void startNode() throws Exception {
    node = new SqlNode(directory.resolve("lake"), 600_000, 1);
    secrets = TestCredentials.createSecrets(directory, "sql");
    port = node.listen(new TokenAuthenticator(secrets, "lake", System::currentTimeMillis), null);
    node.changeSchema(
        """
        CREATE TABLE listings (listing_id INTEGER PRIMARY KEY, version BIGINT NOT NULL)
          WITH (version_column = 'version');
        CREATE TABLE products (sku INTEGER PRIMARY KEY, version BIGINT NOT NULL,
          listing_id INTEGER, cents INTEGER NOT NULL) WITH (version_column = 'version');
        CREATE TABLE orders (order_id INTEGER PRIMARY KEY, version BIGINT NOT NULL,
          seller_id INTEGER NOT NULL, region INTEGER NOT NULL, sku INTEGER NOT NULL)
          WITH (version_column = 'version');
        """);
    node.changeSchema(
        """
        CREATE MATERIALIZED VIEW costs AS
        SELECT region, o.seller_id, SUM(cents) AS cents
        FROM orders o JOIN products USING (sku) GROUP BY 1, 2
        """);
    node.commitEvents(
        "orders", "{\"order_id\":1,\"version\":1,\"seller_id\":1,\"region\":5,\"sku\":7}");
  }

  @Test
  void hidesAProductWhoseListingHasGainedASeller() throws Exception {
    node.changeSchema("ALTER TABLE listings ADD seller_id INTEGER");
    node.commitEvents("listings", "{\"listing_id\":2,\"version\":1,\"seller_id\":2}");
    node.commitEvents("products", "{\"sku\":7,\"version\":1,\"listing_id\":2,\"cents\":777777}");

    node.changeSchema(GRANT);

    assertThat(queryCostsAsSeller()).as("the response to seller 1").doesNotContain("777777");
  }

  @Test
  void hidesAProductWhoseSellerColumnIsRenamed() throws Exception {
    node.changeSchema("ALTER TABLE products ADD seller_id INTEGER");
    node.commitEvents("products", "{\"sku\":7,\"version\":1,\"seller_id\":2,\"cents\":777777}");
    node.changeSchema(GRANT);
    assertThat(queryCostsAsSeller()).isEqualTo("SQLSTATE 42501");

    node.changeSchema("ALTER TABLE products RENAME seller_id TO vendor_id");

    assertThat(queryCostsAsSeller()).as("the response after the rename").doesNotContain("777777");
  }

  /** Returns the rows that seller 1 reads, or the SQLSTATE of the refusal. */
  private String queryCostsAsSeller() throws SQLException {
    String token =
        new Tokens(secrets)
            .issue(
                TestCredentials.createSeller("seller_id=1"), null, Instant.now().plusSeconds(600));
    String options =
        "options=-c%%20snaproll.min_snapshot=%d&password=%s"
            .formatted(node.getCluster().state().getLatest().id(), token);
    try (Connection seller = SqlNode.connect(port, options)) {
      try {
        return query(seller, "SELECT cents FROM costs").toString();
      } catch (SQLException e) {
        return "SQLSTATE " + e.getSQLState();
      }
    }
  }
}
