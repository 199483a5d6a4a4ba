package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** One price that 100,000 sales join, in views whose budget is a hundredth of its pairs. */
class RestatementBudgetTest {
  private static final long SALE_COUNT = 100_000;
  private static final long TOTAL_QUANTITY = SALE_COUNT * (SALE_COUNT - 1) / 2;

  private static final String SCHEMA =
      """
      CREATE TABLE sales (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, seller_id BIGINT NOT NULL,
        product_id BIGINT NOT NULL, quantity BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE TABLE prices (product_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
        cents BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW quantities AS SELECT seller_id, SUM(quantity) FROM sales GROUP BY 1;
      CREATE MATERIALIZED VIEW revenue WITH (restatement_budget = '2000') AS
        SELECT seller_id, SUM(quantity * cents) AS cents
        FROM sales JOIN prices USING (product_id) GROUP BY 1;
      CREATE MATERIALIZED VIEW best_revenue WITH (restatement_budget = '2000') AS
        SELECT MAX(cents) AS cents FROM revenue;
      GRANT SELECT ON revenue TO seller SHARING prices;
      """;

  private static Path secretFile;
  @AutoClose private static Cluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    secretFile = Launcher.createRunDirectory("restatement-secret").resolve("secret");
    Files.writeString(secretFile, "budget".repeat(8));
    cluster =
        Cluster.builder("restatement-budget")
            .setSchema(JoinClient.writeSchemaFile(SCHEMA))
            .setRetention(Duration.ofMinutes(10))
            .setSecretFile(secretFile)
            .enableFrequentMaintenance()
            .addNodes(3)
            .startCluster();
    commitPrice(1, 2);
    commitRows(
        "sales",
        LongStream.range(0, SALE_COUNT)
            .mapToObj(
                id ->
                    formatJson(
                        "{'id':%d,'version':1,'seller_id':7,'product_id':1,'quantity':%d}", id, id))
            .collect(joining("\n")));
  }

  @Test
  void refusesOnlyTheRestatingViewsAndFinishesThroughALostDisk() {
    ApiClient client = cluster.getClient(0);
    client.sendWithRetries("PUT", "/v1/tags/before", "").requireStatus(201);

    long changedId = commitPrice(2, 3);

    assertThat(client.queryRollup("revenue?snapshot=" + changedId).status()).isEqualTo(409);
    waitUntil("revenue is restating", () -> fetchState("revenue").equals("restating"));
    for (String viewName : new String[] {"revenue", "best_revenue"}) {
      Response refusal = client.queryRollup(viewName + "?snapshot=" + changedId);
      assertThat(refusal.status()).isEqualTo(409);
      assertThat(refusal.parseJson().path("code").asString()).isEqualTo("view_restating");
    }
    assertRows(client.queryRollup("quantities?snapshot=" + changedId), formatSum(1));
    assertRows(client.queryRollup("revenue?tag=before"), formatSum(2));
    assertThat(fetchState("quantities")).isEqualTo("ready");

    cluster.killAllNodes();
    Directories.deleteDirectory(cluster.getNode(1).getDataDirectory());
    cluster.startAllNodes();
    long lastId = commitPrice(3, 5);

    String sellerToken = Fixtures.createSellerToken(secretFile, 7);
    try (ApiClient seller = new ApiClient(cluster.getClient(1).getUrl(), sellerToken)) {
      assertRows(seller.queryRollup("revenue?min_snapshot=" + lastId), formatSum(5));
      assertRows(seller.queryRollup("revenue?tag=before"), formatSum(2));
    }
    assertRows(
        client.queryRollup("best_revenue?min_snapshot=" + lastId),
        "[[%d]]".formatted(5 * TOTAL_QUANTITY));
    waitUntil("revenue is ready", () -> fetchState("revenue").equals("ready"));
    cluster.requireRunning();
  }

  @Test
  void backfillsRowsThatJoinOneAggregate() {
    ApiClient client = cluster.getClient(0);
    JoinClient.changeSchema(
            client,
            """
            CREATE MATERIALIZED VIEW large_sales AS SELECT seller_id, COUNT(*) FROM sales
            WHERE quantity > (SELECT AVG(quantity) FROM sales) GROUP BY 1;
            """)
        .requireStatus(200);

    assertRows(client.queryRollup("large_sales?limit=9"), "[[7,%d]]".formatted(SALE_COUNT / 2));
  }

  private static String fetchState(String viewName) {
    return JoinClient.fetchViewState(cluster.getClient(0), viewName);
  }

  private static String formatSum(long factor) {
    return "[[7,%d]]".formatted(factor * TOTAL_QUANTITY);
  }

  private static long commitPrice(long version, long cents) {
    return commitRows(
        "prices", formatJson("{'product_id':1,'version':%d,'cents':%d}", version, cents));
  }

  private static long commitRows(String table, String body) {
    return cluster.getClient(0).postEvents("/v1/tables/" + table + "/events", body).getSnapshotId();
  }
}
