package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A view with a group for each order, which is larger than the node's heap. */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LargeViewTest {
  private static final int SELLER_COUNT = 1_000;
  private static final int ORDER_COUNT = 300_000;
  private static final int ORDERS_PER_REQUEST = 5_000;
  private static final int SELLER_ORDER_COUNT = ORDER_COUNT / SELLER_COUNT;
  private static final String ID_PREFIX = "x".repeat(200);
  private static final long KEY_BYTES = 2L * ORDER_COUNT * ID_PREFIX.length();
  private static final String SEGMENT_METRIC = "snaproll_rollup_segment_bytes";

  @AutoClose private static Cluster cluster;
  private static ApiClient client;

  @BeforeAll
  static void createViewAndTag() {
    cluster =
        Cluster.builder("large-view")
            .setRetention(Duration.ofSeconds(5))
            .enableFrequentMaintenance()
            .addJavaOptions(List.of("-Xmx256m"))
            .addNodes(1)
            .startCluster();
    client = cluster.getClient(0);
    changeSchema(
        client,
        "CREATE MATERIALIZED VIEW by_order AS SELECT seller_id, order_id, COUNT(*) AS row_count,"
            + " SUM(amount_cents) AS cents FROM orders GROUP BY 1, 2");
    client.queryRollup("by_order").requireStatus(200);
    for (int start = 0; start < ORDER_COUNT; start += ORDERS_PER_REQUEST) {
      commitOrders(
          client,
          IntStream.range(start, start + ORDERS_PER_REQUEST)
              .mapToObj(i -> formatOrder(ID_PREFIX + i, 1, i % SELLER_COUNT, 1))
              .toArray(String[]::new));
    }
    client
        .sendWithRetries("PUT", "/v1/tags/close", formatJson("{'snapshot_id':%d}", createPin()))
        .requireStatus(201);
    waitUntilCheckpointed(amendOrder(7, 2));
  }

  @Test
  @Order(1)
  void pinsCostWhatChanged() {
    Set<Path> earlierFiles = Set.copyOf(listCheckpointFiles());
    List<Long> pinnedIds = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      amendOrder(8, i + 2);
      pinnedIds.add(createPin());
    }
    waitUntilCheckpointed(amendOrder(8, 1_000));

    assertThat(
            listCheckpointFiles().stream()
                .filter(file -> !earlierFiles.contains(file))
                .mapToLong(file -> file.toFile().length())
                .sum())
        .isLessThan(KEY_BYTES / 4);
    cluster.killAllNodes();
    cluster.startAllNodes();
    for (int i = 0; i < pinnedIds.size(); i++) {
      assertSeller(8, "snapshot=" + pinnedIds.get(i), i + 2);
    }
  }

  @Test
  @Order(2)
  void tagIsReadAndVerifiedAfterARestartWithAnEmptyDisk() {
    cluster.killAllNodes();
    Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
    cluster.startAllNodes();

    assertSeller(7, "tag=close", 1);
    assertSeller(7, "min_snapshot=0", 2);
    Launcher.Result result = cluster.runVerify("--tag", "close");
    assertThat(result.exitCode()).as("%s", result).isZero();
    cluster.requireRunning();
  }

  @Test
  @Order(3)
  void droppedViewLeavesTheNewestCheckpoints() {
    Waiting.waitUntil(
        "the view is in segments", () -> readMetric(client, SEGMENT_METRIC) > KEY_BYTES);
    changeSchema(client, "DROP MATERIALIZED VIEW by_order");

    Waiting.waitUntil(
        "the segments shrink", () -> readMetric(client, SEGMENT_METRIC) < KEY_BYTES / 20);
    assertTotal(querySellerTotal(client, 7, "tag=close"), SELLER_ORDER_COUNT, SELLER_ORDER_COUNT);
  }

  /** Sets the amount of the seller's first order, which is its version too. */
  private static long amendOrder(int sellerId, int cents) {
    return commitOrders(client, formatOrder(ID_PREFIX + sellerId, cents, sellerId, cents));
  }

  private static long createPin() {
    return client
        .sendWithRetries("POST", "/v1/pins", formatJson("{'ttl_seconds':3600}"))
        .getSnapshotId();
  }

  private static void assertSeller(int sellerId, String selector, int firstOrderCents) {
    assertRows(
        client.queryRollup("by_order?group_by=&seller_id=%d&%s".formatted(sellerId, selector)),
        "[[%d,%d]]".formatted(SELLER_ORDER_COUNT, SELLER_ORDER_COUNT - 1 + firstOrderCents));
  }

  private static void waitUntilCheckpointed(long snapshotId) {
    Waiting.waitUntil(
        "all 64 shards have a checkpoint from snapshot=" + snapshotId + " on",
        () -> {
          cluster.requireRunning();
          return Directories.listFiles(cluster.getLakeDirectory().resolve("checkpoints")).stream()
                  .filter(file -> Long.parseLong(file.getFileName().toString()) >= snapshotId)
                  .map(Path::getParent)
                  .distinct()
                  .count()
              == 64;
        });
  }

  private static List<Path> listCheckpointFiles() {
    return Stream.of("checkpoints", "rollups")
        .flatMap(name -> Directories.listFiles(cluster.getLakeDirectory().resolve(name)).stream())
        .toList();
  }
}
