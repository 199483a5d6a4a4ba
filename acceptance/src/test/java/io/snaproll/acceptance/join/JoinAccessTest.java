package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.join.View.Query;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sellers, analysts and SQL read joined views. */
class JoinAccessTest extends ShopContract {
  /** Each has a group that depends on rows of another seller, or of none. */
  private static final List<String> UNSAFE_SELECTS =
      List.of(
          "SELECT o.seller_id, s.region, COUNT(*) AS n FROM orders o JOIN sellers s"
              + " ON s.seller_id = o.seller_id % 5 GROUP BY 1, 2",
          "SELECT o.seller_id, other.email, COUNT(*) AS n FROM orders o JOIN orders other"
              + " ON other.order_id = o.email GROUP BY 1, 2",
          "SELECT o.seller_id, SUM(r.amount_cents) AS n FROM orders o JOIN refunds r"
              + " ON r.refund_id = o.email GROUP BY 1",
          "SELECT o.seller_id, SUM(t.n) AS n FROM orders o JOIN (SELECT currency, COUNT(*) AS n"
              + " FROM orders GROUP BY 1) t USING (currency) GROUP BY 1",
          "SELECT o.seller_id, COUNT(*) AS n FROM orders o WHERE NOT EXISTS (SELECT 1 FROM refunds"
              + " r WHERE r.reason = o.email) GROUP BY 1",
          "SELECT seller_id, SUM(cents) AS n FROM (SELECT seller_id, 1 AS cents FROM orders"
              + " UNION ALL SELECT 3, amount_cents FROM refunds) u GROUP BY 1",
          "SELECT r.amount_cents AS seller_id, o.email, COUNT(*) AS n FROM refunds r JOIN orders o"
              + " USING (order_id) GROUP BY 1, 2");

  @Test
  void sellersReadOnlyTheirRowsThroughEveryInterface() throws IOException, SQLException {
    Path secretFile = Launcher.createRunDirectory("join-secret").resolve("secret");
    Files.writeString(secretFile, "joins".repeat(8));
    String sellerToken = createSellerToken(secretFile, 3);
    try (Cluster cluster =
            createBuilder("join-access")
                .setRetention(Duration.ofMinutes(10))
                .setSecretFile(secretFile)
                .setReplicas("1")
                .addNodes(3)
                .startCluster();
        ApiClient seller = new ApiClient(cluster.getClient(0).getUrl(), sellerToken)) {
      JoinClient client = new JoinClient(cluster, history);
      ApiClient admin = cluster.getClient(0);
      try (ShopLoad load = new ShopLoad(client)) {
        assertProblem(seller.queryRollup("seller_daily_refunds"), 404);
        client.applyDdl("GRANT SELECT ON seller_daily_refunds TO seller");
        load.waitForProgress();
        Query ownRows = Shop.SELLER_REFUNDS.selectGroups("seller_id", 3);
        addAnswer(seller.queryRollup("seller_daily_refunds"), ownRows);
        addAnswer(postSql(seller, "SELECT * FROM seller_daily_refunds"), ownRows);
        assertProblem(seller.queryRollup("seller_daily_refunds?seller_id=4"), 403);
        assertProblem(seller.queryRollup("region_refunds"), 404);
        assertUnsafeViewsAreRefused(client, admin, seller);

        // The first is pushed down, and the second runs in the SQL engine.
        for (String sql :
            List.of(
                "SELECT currency, SUM(refund_cents) FROM %s GROUP BY 1",
                "SELECT region, currency, RANK() OVER (PARTITION BY currency ORDER BY refund_cents)"
                    + " FROM %s")) {
          String source = "(" + Shop.REGION_REFUNDS.select() + ") v";
          addAnswer(
              postSql(admin, sql.formatted("region_refunds")),
              new Query("/v1/sql", sql.formatted(source)));
        }
      }
      long snapshotId = client.readLatest(Shop.SELLER_REFUNDS.selectAllGroups());
      readOverJdbc(
          admin, sellerToken, snapshotId, Shop.SELLER_REFUNDS.selectGroups("seller_id", 3));
      String analystToken = createToken(secretFile, "--role=analyst");
      readOverJdbc(admin, analystToken, snapshotId, Shop.SELLER_REFUNDS.selectAllGroups());

      JsonNode schema = admin.getPath("/v1/schema").parseJson();
      assertThat(schema.path("seller_views").toString()).isEqualTo("[\"seller_daily_refunds\"]");
      assertThat(schema.path("views").valueStream())
          .map(view -> view.path("name").asString() + " " + view.path("state").asString())
          .contains("seller_daily_refunds ready", "region_refunds ready");
      client.applyDdl("REVOKE SELECT ON seller_daily_refunds FROM seller");
      assertProblem(seller.queryRollup("seller_daily_refunds"), 404);
    }
  }

  /** A grant is valid if any dimension isolates sellers; a read needs the token's to do so. */
  private static void assertUnsafeViewsAreRefused(
      JoinClient client, ApiClient admin, ApiClient seller) {
    for (String select : UNSAFE_SELECTS) {
      client.applyDdl("CREATE MATERIALIZED VIEW unsafe AS " + select);
      admin.queryRollup("unsafe").requireStatus(200);
      Response grant = JoinClient.changeSchema(admin, "GRANT SELECT ON unsafe TO seller");
      int expectedStatus = grant.status() == 200 ? 403 : 404;
      if (grant.status() != 200) {
        assertProblem(grant, 400, "unsafe cannot be granted");
      }
      for (String parameters : List.of("", "?seller_id=3", "?format=csv", "?group_by=")) {
        assertProblem(seller.queryRollup("unsafe" + parameters), expectedStatus);
      }
      for (String sql :
          List.of("SELECT * FROM unsafe", "SELECT RANK() OVER (ORDER BY n) FROM unsafe")) {
        assertProblem(postSql(seller, sql), expectedStatus);
      }
      client.applyDdl("DROP MATERIALIZED VIEW unsafe");
    }
  }

  /** No write may be in progress, so that {@code snapshotId} has the current rows. */
  private void readOverJdbc(ApiClient node, String token, long snapshotId, Query expected)
      throws SQLException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/snaproll"
            .formatted(URI.create(node.getUrl()).getPort() + 2);
    try (Connection connection = DriverManager.getConnection(url, "user", token);
        Statement statement = connection.createStatement()) {
      statement.execute("SET snaproll.min_snapshot = " + snapshotId);
      try (ResultSet result = statement.executeQuery("SELECT * FROM seller_daily_refunds")) {
        history.addAnswer(snapshotId, url, expected, RowTexts.formatRows(result));
      }
    }
  }

  private static Response postSql(ApiClient client, String sql) {
    return client.sendWithRetries(
        "POST", "/v1/sql", JsonMapper.shared().writeValueAsString(Map.of("query", sql)));
  }

  private void addAnswer(Response response, Query expected) {
    List<String> rows = RowTexts.formatRows(response.getField("rows"));
    assertThat(rows).isNotEmpty();
    history.addAnswer(response.getSnapshotId(), "a token's client", expected, rows);
  }
}
