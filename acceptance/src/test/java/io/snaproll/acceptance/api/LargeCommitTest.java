package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small requests whose changes, one for each row and view, would exceed the heap. */
@Order(3)
class LargeCommitTest {
  private static final int VIEW_COUNT = 60;
  private static final int ORDER_VIEW_COUNT = 15;
  private static final int ORDER_COUNT = 50_000;
  private static final int REFUND_COUNT = 6_000;
  private static final int REFUNDS_PER_REQUEST = 100;

  @TempDir private Path directory;

  @Test
  void commitsBecomeVisibleAndAreReplayedInASmallHeap() throws IOException {
    try (Cluster cluster = startCluster(VIEW_COUNT, "seller_id")) {
      ApiClient client = cluster.getClient(0);
      commitOrdersAndTheirAmendments(client);
      commitRefundsWithALongReason(client);
      long backfilledSnapshotId = backfillReasons(client);
      long snapshotId = deleteAllRefundsButOne(client);
      assertTotals(cluster, backfilledSnapshotId, snapshotId);

      cluster.killAllNodes();
      cluster.startAllNodes();

      assertTotals(cluster, backfilledSnapshotId, snapshotId);
    }
  }

  @Test
  void commitsMayTouchMoreGroupsThanFitTheHeap() throws IOException {
    try (Cluster cluster = startCluster(ORDER_VIEW_COUNT, "order_id")) {
      ApiClient client = cluster.getClient(0);
      String prefix = "o".repeat(100);
      long insertId =
          commitOrders(client, joinLines(0, ORDER_COUNT, i -> formatOrder(prefix + i, 1, 1, 7)));
      String pin = formatJson("{'snapshot_id':%d,'ttl_seconds':3600}", insertId);
      client.sendWithRetries("POST", "/v1/pins", pin).getSnapshotId();
      long deleteId =
          commitOrders(client, joinLines(1, ORDER_COUNT, i -> formatDelete(prefix + i, 2)));
      cluster.getNode(1).killProcess();
      cluster.getNode(1).startProcess();

      for (Node node : cluster.getNodes()) {
        for (int i = 0; i < ORDER_VIEW_COUNT; i++) {
          assertRows(
              node.getClient().queryRollup("v%d?min_snapshot=%d".formatted(i, deleteId)),
              "[['%s0','USD',1,%d]]".formatted(prefix, 7 + i));
          assertRows(
              node.getClient()
                  .queryRollup("v%d?group_by=currency&snapshot=%d".formatted(i, insertId)),
              "[['USD',%d,%d]]".formatted(ORDER_COUNT, ORDER_COUNT * (7 + i)));
        }
      }
    }
  }

  private Cluster startCluster(int viewCount, String dimension) throws IOException {
    String view =
        "CREATE MATERIALIZED VIEW v%d AS SELECT "
            + dimension
            + ", currency, COUNT(*) AS row_count,"
            + " SUM(amount_cents + %<d) AS cents FROM orders GROUP BY 1, 2;\n";
    String ddl =
        Files.readString(Launcher.MARKETPLACE_SCHEMA) + joinLines(0, viewCount, view::formatted);
    return Cluster.builder("large-commit")
        .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
        .addJavaOptions(List.of("-Xmx320m"))
        .addNodes(2)
        .startCluster();
  }

  private static void commitOrdersAndTheirAmendments(ApiClient client) {
    commitOrders(
        client,
        joinLines(
            0, 2 * ORDER_COUNT, i -> formatOrder("o" + i / 2, i % 2, i / 2 % 100, 7 + i % 2)));
  }

  private static void commitRefundsWithALongReason(ApiClient client) {
    String reason = "'" + "x".repeat(60_000) + "'";
    for (int start = 0; start < REFUND_COUNT; start += REFUNDS_PER_REQUEST) {
      String lines =
          joinLines(
              start,
              start + REFUNDS_PER_REQUEST,
              i -> formatRefund("r" + i, i % 3, NOON, reason, 5));
      client.postEvents("/v1/events", lines).requireStatus(200);
    }
  }

  /** Returns a pinned snapshot at which the new view is ready. */
  private static long backfillReasons(ApiClient client) {
    String ddl =
        "CREATE MATERIALIZED VIEW reasons AS SELECT reason, COUNT(*) AS row_count FROM refunds"
            + " GROUP BY 1";
    client
        .sendWithRetries("POST", "/v1/schema", formatJson("{'base_version':0,'ddl':'%s'}", ddl))
        .requireStatus(200);
    client.queryRollup("reasons?group_by=").requireStatus(200);
    return client
        .sendWithRetries("POST", "/v1/pins", formatJson("{'ttl_seconds':3600}"))
        .getSnapshotId();
  }

  private static long deleteAllRefundsButOne(ApiClient client) {
    String lines =
        joinLines(
            1,
            REFUND_COUNT,
            i -> formatJson("{'refund_id':'r%d','version':2,'_deleted':true}\n", i));
    return client.postEvents("/v1/tables/refunds/events", lines).getSnapshotId();
  }

  private static void assertTotals(Cluster cluster, long backfilledSnapshotId, long snapshotId) {
    for (Node node : cluster.getNodes()) {
      ApiClient client = node.getClient();
      String parameters = "?group_by=currency&min_snapshot=" + snapshotId;
      assertRows(client.queryRollup("seller_daily_refunds" + parameters), "[['USD',1,5]]");
      for (int i = 0; i < VIEW_COUNT; i++) {
        assertRows(
            client.queryRollup("v" + i + parameters),
            "[['USD',%d,%d]]".formatted(ORDER_COUNT, ORDER_COUNT * (8 + i)));
      }
      assertRows(client.queryRollup("reasons?group_by=&min_snapshot=" + snapshotId), "[[1]]");
      assertRows(
          client.queryRollup("reasons?group_by=&snapshot=" + backfilledSnapshotId),
          "[[%d]]".formatted(REFUND_COUNT));
    }
  }

  private static String joinLines(int start, int end, IntFunction<String> formatter) {
    return IntStream.range(start, end).mapToObj(formatter).collect(Collectors.joining());
  }
}
