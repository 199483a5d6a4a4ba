package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.createSellerToken;
import static io.snaproll.acceptance.Fixtures.createToken;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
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
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tag keeps the views of its snapshot, and can name any past snapshot. */
@Order(3)
class ClosedPeriodTest {
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW %s AS SELECT seller_id, %s FROM orders GROUP BY 1;";

  @Test
  void tagsAnswerForReplacedViewsAndExpiredSnapshots(@TempDir Path directory) throws Exception {
    Path secretFile = Files.writeString(directory.resolve("secret"), "closed".repeat(6));
    try (Cluster cluster =
            Cluster.builder("closed-period")
                .setReplicas("1")
                .setRetention(Duration.ofSeconds(2))
                .setSecretFile(secretFile)
                .enableFrequentMaintenance()
                .addNodes(2)
                .startCluster();
        ApiClient seller =
            new ApiClient(cluster.getClient(1).getUrl(), createSellerToken(secretFile, 1))) {
      ApiClient admin = cluster.getClient(0);
      changeSchema(
          admin, formatViews("SUM(amount_cents) AS cents") + "GRANT SELECT ON payouts TO seller");
      admin.queryRollup("payouts").requireStatus(200);
      admin.queryRollup("margins").requireStatus(200);
      long firstId = commitOrders(admin, formatOrder("a", 1, 1, 100), formatOrder("b", 1, 2, 7));
      String firstTime =
          admin.queryRollup("payouts?min_snapshot=" + firstId).getField("committed_at").asString();
      long secondId = commitOrders(admin, formatOrder("a", 2, 1, 200));
      commitOrders(admin, formatOrder("a", 3, 1, 300));
      admin.sendWithRetries("PUT", "/v1/tags/third", "{}").requireStatus(201);
      changeSchema(
          admin,
          "DROP MATERIALIZED VIEW payouts; DROP MATERIALIZED VIEW margins;"
              + formatViews("COUNT(*) AS row_count")
              + "GRANT SELECT ON margins TO seller; GRANT SELECT ON payouts TO seller");
      assertTag(admin, seller, "third", 300);
      Waiting.waitUntil(
          "the snapshots expire",
          () -> admin.queryRollup("seller_daily_revenue?snapshot=" + secondId).status() == 410);

      admin
          .sendWithRetries("PUT", "/v1/tags/first", formatJson("{'as_of':'%s'}", firstTime))
          .requireStatus(201);
      admin
          .sendWithRetries("PUT", "/v1/tags/second", formatJson("{'snapshot_id':%d}", secondId))
          .requireStatus(201);

      assertProblem(
          admin.sendWithRetries(
              "PUT", "/v1/tags/future", formatJson("{'as_of':'2100-01-01T00:00:00Z'}")),
          400,
          "future");
      assertTag(admin, seller, "first", 100);
      assertTag(admin, seller, "second", 200);
      assertThat(admin.getPath("/v1/tags").getField("tags").findValuesAsString("state"))
          .containsOnly("ready");
      assertRows(admin.queryRollup("payouts"), "[[1,1],[2,1]]");
      assertSqlSession(admin, createToken(secretFile, "--role=analyst"));

      for (List<String> lostDirectories :
          List.of(List.<String>of(), List.of("changelog", "index", "checkpoints", "rollups"))) {
        cluster.killAllNodes();
        cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
        lostDirectories.forEach(
            name -> Directories.deleteDirectory(cluster.getLakeDirectory().resolve(name)));
        cluster.startAllNodes();
        assertTag(admin, seller, "first", 100);
        assertTag(admin, seller, "third", 300);
      }
      Launcher.Result result = cluster.runVerify("--tag", "second");
      assertThat(result.exitCode()).as("%s", result).isZero();
      assertThat(result.getOutput()).contains("payouts: comparing");

      changeSchema(admin, "REVOKE SELECT ON payouts FROM seller");
      assertProblem(seller.queryRollup("payouts?tag=third"), 404, "not granted");
    }
  }

  private static String formatViews(String measure) {
    return VIEW.formatted("payouts", measure) + VIEW.formatted("margins", measure);
  }

  private static void assertTag(ApiClient admin, ApiClient seller, String tag, int cents) {
    assertRows(
        admin.queryRollup("margins?order_by=cents&tag=" + tag), "[[2,7],[1,%d]]".formatted(cents));
    String rows = "[[1,%d]]".formatted(cents);
    assertRows(seller.queryRollup("payouts?tag=" + tag), rows);
    String page = formatJson("{'queries':['payouts'],'tag':'%s'}", tag);
    assertThat(seller.sendWithRetries("POST", "/v1/queries", page).body()).contains(rows);
    String sql = formatJson("{'query':'SELECT seller_id, cents FROM payouts','tag':'%s'}", tag);
    assertRows(seller.sendWithRetries("POST", "/v1/sql", sql), rows);

    assertProblem(seller.queryRollup("margins?tag=" + tag), 404, "not granted");
    assertProblem(
        seller.sendWithRetries("POST", "/v1/sql", sql.replace("payouts", "margins")), 404);
  }

  private static void assertSqlSession(ApiClient client, String token) throws SQLException {
    int port = URI.create(client.getUrl()).getPort() + 2;
    for (String mode : List.of("simple", "extended")) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/snaproll?preferQueryMode=%s".formatted(port, mode);
      try (Connection connection = DriverManager.getConnection(url, "analyst", token);
          Statement statement = connection.createStatement()) {
        statement.execute(
            "SET snaproll.tag = 'second'; SELECT SUM(cents) FROM payouts;"
                + " RESET snaproll.tag; SELECT SUM(row_count) FROM payouts");
        for (int expectedSum : List.of(207, 2)) {
          assertThat(statement.getMoreResults()).isTrue();
          ResultSet rows = statement.getResultSet();
          assertThat(rows.next()).isTrue();
          assertThat(rows.getInt(1)).isEqualTo(expectedSum);
          assertThat(statement.getMoreResults()).isFalse();
        }
      }
    }
  }
}
