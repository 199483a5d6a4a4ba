package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Schema changes on three nodes with two replicas of each shard, under live amendments. */
@Order(3)
class SchemaChangeTest {
  private static final int ORDER_COUNT = 500_000;
  private static final int LOAD_BATCH_SIZE = 20_000;
  private static final String CHANNEL_VIEW_DDL =
      """
      CREATE MATERIALIZED VIEW channel_revenue WITH (shard_column = 'seller_id') AS
      SELECT seller_id, channel, order_id < 'o2' AS is_early,
             CAST(order_time AT TIME ZONE 'Asia/Tokyo' AS DATE) AS day,
             COUNT(*) AS order_count, SUM(amount_cents) AS gross_cents
      FROM orders GROUP BY 1, 2, 3, 4;
      """;
  private static final String NEW_TABLE_DDL =
      """
      CREATE TABLE payouts (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, cents INTEGER)
      WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW payout_totals AS
      SELECT id, SUM(cents) AS cents FROM payouts GROUP BY 1;
      """;

  @AutoClose
  private final Cluster cluster =
      Cluster.builder("schema-change")
          .setReplicas("2")
          .setRetention(Duration.ofSeconds(3))
          .enableFrequentMaintenance()
          .addNodes(3)
          .startCluster();

  private final AtomicBoolean isStopping = new AtomicBoolean();

  @Test
  void backfillsExactlyThroughAFailoverAndARebuild() throws IOException {
    Node leader = cluster.findLeader().orElseThrow();
    ApiClient client =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(leader))
            .findFirst()
            .orElseThrow()
            .getClient();
    loadOrders(client);
    client.sendWithRetries("PUT", "/v1/tags/before", "").requireStatus(201);
    changeSchema(client, 0, "ALTER TABLE orders ADD COLUMN channel VARCHAR").requireStatus(200);
    CompletableFuture<Void> amendments =
        CompletableFuture.runAsync(() -> amendOrders(client), Thread::startVirtualThread);
    try {
      backfillThroughFailover(client, leader);
      checkRepeatAndConflict(client);
      checkNewTable(client);
      checkOverflow(client);
    } finally {
      isStopping.set(true);
    }
    amendments.join();
    assertProblem(client.queryRollup("channel_revenue?tag=before"), 404, "its first snapshot is");
    assertThat(assertVerified("--tag", "before")).contains("channel_revenue: skipped");
    assertThat(assertVerified()).contains("channel_revenue: comparing", "payout_totals: comparing");

    String rows = client.queryRollup("channel_revenue?group_by=channel,is_early").getRows();
    rebuildFromEvents();
    assertThat(client.queryRollup("channel_revenue?group_by=channel,is_early").getRows())
        .isEqualTo(rows);
    checkReplacement(client);
    assertVerified();
  }

  private void backfillThroughFailover(ApiClient client, Node leader) {
    changeSchema(client, 1, CHANNEL_VIEW_DDL).requireStatus(200);
    Waiting.waitUntil("the backfill has taken a step", () -> getPercent(client) > 0);
    leader.killProcess();
    assertProblem(
        client.sendJson("GET", "/v1/rollups/channel_revenue", "", Waiting.DEFAULT_TIMEOUT),
        503,
        "is being backfilled");
    client.queryRollup("seller_daily_revenue?group_by=currency").requireStatus(200);
    Directories.deleteDirectory(leader.getDataDirectory());
    leader.startProcess();
    Waiting.waitUntil("the view is ready", () -> getPercent(client) == 100);
    leader.waitUntilReady();
    JsonNode page =
        client
            .sendWithRetries(
                "POST",
                "/v1/queries",
                formatJson(
                    "{'queries':['channel_revenue?group_by=','seller_daily_revenue?group_by=currency']}"))
            .getField("results");
    assertThat(page.at("/0/rows/0/0")).isEqualTo(page.at("/1/rows/0/1"));
    assertThat(page.at("/0/rows/0/1").longValue())
        .isPositive()
        .isEqualTo(page.at("/1/rows/0/2").longValue());
  }

  private static void checkRepeatAndConflict(ApiClient client) {
    assertThat(changeSchema(client, 1, CHANNEL_VIEW_DDL).getField("version").intValue())
        .isEqualTo(2);
    assertProblem(changeSchema(client, 1, NEW_TABLE_DDL), 409, "base_version=1");
    assertProblem(changeSchema(client, 3, NEW_TABLE_DDL), 409, "base_version=3");
    assertProblem(
        changeSchema(client, 2, "DROP TABLE refunds"), 400, "table refunds cannot be dropped");
  }

  private void checkNewTable(ApiClient client) throws IOException {
    assertThat(applyFile(client, NEW_TABLE_DDL).getOutput())
        .contains("view payout_totals is ready");
    long snapshotId =
        client
            .postEvents(
                "/v1/tables/payouts/events", formatJson("{'id':7,'version':1,'cents':100000}"))
            .getSnapshotId();
    assertRows(client.queryRollup("payout_totals?min_snapshot=" + snapshotId), "[[7,100000]]");
  }

  private void checkOverflow(ApiClient client) throws IOException {
    Launcher.Result result =
        applyFile(
            client,
            "CREATE MATERIALIZED VIEW squares AS SELECT id, SUM(cents * cents) AS n FROM payouts"
                + " GROUP BY 1");
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.getOutput())
        .contains("view squares failed", "overflows INTEGER for cents=100000");
    assertProblem(client.queryRollup("squares"), 404, "view=squares");
    assertThat(Launcher.runCommand("schema", "--url", client.getUrl()).standardOutput())
        .contains("ADD COLUMN channel", "view squares failed", "view channel_revenue is ready");
  }

  private void checkReplacement(ApiClient client) throws IOException {
    assertRows(client.queryRollup("payout_totals"), "[[7,100000]]");
    applyFile(
        client,
        "DROP MATERIALIZED VIEW payout_totals; CREATE MATERIALIZED VIEW payout_totals AS SELECT"
            + " cents, COUNT(*) AS n FROM payouts GROUP BY 1");
    assertRows(client.queryRollup("payout_totals"), "[[100000,1]]");
  }

  private void rebuildFromEvents() {
    cluster.killAllNodes();
    cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
    for (String name : List.of("changelog", "index", "checkpoints")) {
      Directories.deleteDirectory(cluster.getLakeDirectory().resolve(name));
    }
    cluster.startAllNodes();
    cluster.waitUntilReady();
  }

  private static void loadOrders(ApiClient client) {
    for (int start = 0; start < ORDER_COUNT; start += LOAD_BATCH_SIZE) {
      String lines =
          IntStream.range(start, start + LOAD_BATCH_SIZE)
              .mapToObj(i -> formatOrder(formatOrderId(i), 0, i % 100, i))
              .collect(Collectors.joining());
      client.postEvents(ORDERS_PATH, lines).requireStatus(200);
    }
  }

  /** Moves random orders to another seller and channel, and deletes some. */
  private void amendOrders(ApiClient client) {
    SplittableRandom random = new SplittableRandom(1);
    for (long version = 1; !isStopping.get(); version++) {
      StringBuilder lines = new StringBuilder();
      for (int i = 0; i < 200; i++) {
        String orderId = formatOrderId(random.nextInt(ORDER_COUNT));
        String channel = formatJson("{'channel':'c%d',", random.nextInt(3));
        lines.append(
            i % 10 == 0
                ? formatDelete(orderId, version)
                : formatOrder(orderId, version, random.nextInt(100), random.nextInt(1_000))
                    .replace("{", channel));
      }
      long snapshotId = client.postEvents(ORDERS_PATH, lines.toString()).getSnapshotId();
      client
          .queryRollup("seller_daily_revenue?group_by=currency&min_snapshot=" + snapshotId)
          .requireStatus(200);
    }
  }

  /** The key index encodes a UUID in another way than other text. */
  private static String formatOrderId(int index) {
    return index % 2 == 0 ? "o" + index : new UUID(index, index).toString();
  }

  private static int getPercent(ApiClient client) {
    return client
        .getPath("/v1/schema")
        .getField("views")
        .get(0)
        .path("backfill_percent")
        .intValue();
  }

  private static Response changeSchema(ApiClient client, int baseVersion, String ddl) {
    String body =
        JsonMapper.shared().writeValueAsString(Map.of("base_version", baseVersion, "ddl", ddl));
    return client.sendWithRetries("POST", "/v1/schema", body);
  }

  private Launcher.Result applyFile(ApiClient client, String ddl) throws IOException {
    Path file = Files.writeString(cluster.getDirectory().resolve("change.sql"), ddl);
    return Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", file);
  }

  private String assertVerified(Object... arguments) {
    Launcher.Result result = cluster.runVerify(arguments);
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return result.getOutput();
  }
}
