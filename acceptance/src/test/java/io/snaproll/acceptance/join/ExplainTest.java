package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Analysts read the plans of views, and sellers do not. */
class ExplainTest {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (order_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE TABLE refunds (refund_id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        order_id BIGINT NOT NULL, cents BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW order_counts AS SELECT seller_id, COUNT(*) FROM orders GROUP BY 1;
      CREATE MATERIALIZED VIEW refunded AS SELECT seller_id, SUM(cents)
        FROM refunds JOIN orders USING (order_id) WHERE cents > 0 GROUP BY 1;
      GRANT SELECT ON order_counts TO seller;
      GRANT SELECT ON refunded TO seller;
      """;
  private static final String PLAN =
      """
      Rows 1, stage 1 (keys=1 rows=2 bytes=6 snapshot=N lag_ms=N)
        scan refunds where (cents > 0)
          key: order_id
          columns: cents
      Rows 2, stage 1 (keys=1 rows=1 bytes=4 snapshot=N lag_ms=N)
        scan orders
          key: order_id
          columns: seller_id
      Cells (snapshot=N lag_ms=N)
        inner join of 1 and 2
          key: #3
          sums: #1
      """;

  private static final String EVENTS =
      Fixtures.formatJson(
          """
          {'_table':'orders','order_id':1,'version':1,'seller_id':3}
          {'_table':'refunds','refund_id':1,'version':1,'order_id':1,'cents':5}
          {'_table':'refunds','refund_id':2,'version':1,'order_id':1,'cents':6}
          {'_table':'refunds','refund_id':3,'version':1,'order_id':2,'cents':0}
          """);

  @TempDir Path directory;

  @Test
  void printsAPlanOnlyForAnalysts() throws IOException, SQLException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "plans".repeat(8));
    String analystToken = Fixtures.createToken(secretFile, "--role=analyst");
    String sellerToken = Fixtures.createSellerToken(secretFile, 3);
    try (Cluster cluster =
            Cluster.builder("explain")
                .setSchema(JoinClient.writeSchemaFile(SCHEMA))
                .setSecretFile(secretFile)
                .addInitArguments("--shards", 1, "--buckets", 2)
                .addNodes(1)
                .startCluster();
        ApiClient seller = new ApiClient(cluster.getClient(0).getUrl(), sellerToken)) {
      String url = seller.getUrl();
      long snapshotId = cluster.getClient(0).postEvents("/v1/events", EVENTS).getSnapshotId();
      seller.queryRollup("refunded?min_snapshot=" + snapshotId).requireStatus(200);
      assertThat(explainView(url, analystToken, "refunded")).isEqualTo(PLAN.lines().toList());
      assertThat(explainView(url, analystToken, "order_counts"))
          .containsExactly("Cells (snapshot=N lag_ms=N)", "  scan orders");
      assertThatThrownBy(() -> explainView(url, analystToken, "orders"))
          .hasMessageContaining("does not exist");
      assertThatThrownBy(() -> explainView(url, sellerToken, "refunded"))
          .hasMessageContaining("may not read the plans")
          .extracting(error -> ((SQLException) error).getSQLState())
          .isEqualTo("42501");

      Launcher.Result printed =
          Launcher.runCommandWithEnvironment(
              Map.of(Launcher.TOKEN_VARIABLE, analystToken),
              List.of("explain", "refunded", "--url", url));
      assertThat(removeTimes(printed.standardOutput())).isEqualTo(PLAN);
      Fixtures.assertProblem(seller.getPath("/v1/plans/refunded"), 403);
      Fixtures.assertProblem(cluster.getClient(0).getPath("/v1/plans/orders"), 404);
    }
  }

  private static String removeTimes(String text) {
    return text.replaceAll("(snapshot|lag_ms)=\\d+", "$1=N");
  }

  private static List<String> explainView(String url, String token, String viewName)
      throws SQLException {
    String jdbcUrl =
        "jdbc:postgresql://127.0.0.1:%d/snaproll".formatted(URI.create(url).getPort() + 2);
    List<String> lines = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(jdbcUrl, "user", token);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("EXPLAIN MATERIALIZED VIEW " + viewName)) {
      while (result.next()) {
        lines.add(removeTimes(result.getString("QUERY PLAN")));
      }
    }
    return lines;
  }
}
