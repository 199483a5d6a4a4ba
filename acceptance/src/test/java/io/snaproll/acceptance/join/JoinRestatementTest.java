package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** One event changes over a million distinct rows in each of two stages, on a heap of 512 MiB. */
@Order(3)
class JoinRestatementTest {
  private static final long REFUND_COUNT = 1_100_000;
  private static final long REQUEST_ROW_COUNT = 25_000;
  private static final long TOTAL_CENTS = REFUND_COUNT * (REFUND_COUNT - 1) / 2;

  @Test
  void restatesAHotKeyInBoundedMemory() {
    try (Cluster cluster =
        Cluster.builder("join-restatement")
            .setSchema(JoinClient.writeSchemaFile(Shop.TABLES, Shop.VIEWS))
            .setRetention(Duration.ofMinutes(10))
            .addJavaOptions(List.of("-Xmx512m"))
            .addNodes(3)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      commitLines(client, formatSeller(1, 1, "east") + formatSeller(2, 1, "west"));
      for (long firstIndex = 0; firstIndex < REFUND_COUNT; firstIndex += REQUEST_ROW_COUNT) {
        commitLines(
            client,
            LongStream.range(firstIndex, firstIndex + REQUEST_ROW_COUNT)
                .mapToObj(JoinRestatementTest::formatRefund)
                .collect(joining()));
      }
      assertRestatement(cluster, formatOrder(1, 1, "USD"), "east", "USD");
      assertRestatement(cluster, formatOrder(2, 2, "USD"), "west", "USD");
      assertRestatement(cluster, formatSeller(2, 2, "north"), "north", "USD");

      // Both parents change in one request, and a node fails during the restatement.
      long snapshotId = commitLines(client, formatOrder(3, 1, "EUR") + formatSeller(1, 2, "south"));
      cluster.getNode(1).killProcess();
      cluster.getNode(1).startProcess();
      assertRegion(cluster.getClient(1), snapshotId, "south", "EUR");
      assertRows(
          client.queryRollup("seller_daily_refunds?min_snapshot=" + snapshotId),
          "[[1,'2027-01-05','EUR',null,%d,%d]]".formatted(REFUND_COUNT, TOTAL_CENTS));
      cluster.requireRunning();
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }

  private static void assertRestatement(
      Cluster cluster, String lines, String region, String currency) {
    assertRegion(cluster.getClient(2), commitLines(cluster.getClient(0), lines), region, currency);
    cluster.requireRunning();
  }

  private static void assertRegion(
      ApiClient client, long snapshotId, String region, String currency) {
    assertRows(
        client.queryRollup("region_refunds?snapshot=" + snapshotId),
        "[['%s','%s',%d,%d]]".formatted(region, currency, REFUND_COUNT, TOTAL_CENTS));
  }

  private static long commitLines(ApiClient client, String lines) {
    return client.postEvents("/v1/events", lines).getSnapshotId();
  }

  private static String formatSeller(long sellerId, long version, String region) {
    return formatJson(
        "{'_table':'sellers','seller_id':%d,'version':%d,'region':'%s'}\n",
        sellerId, version, region);
  }

  private static String formatOrder(long version, long sellerId, String currency) {
    return formatJson(
        "{'_table':'orders','order_id':'hot','version':%d,'seller_id':%d,'currency':'%s'}\n",
        version, sellerId, currency);
  }

  /** Each has its own amount, so no two rows of an arrangement are equal. */
  private static String formatRefund(long index) {
    return formatJson(
        "{'_table':'refunds','refund_id':'r%d','version':1,'order_id':'hot',"
            + "'refund_time':'2027-01-05T12:00:00Z','amount_cents':%d}\n",
        index, index);
  }
}
