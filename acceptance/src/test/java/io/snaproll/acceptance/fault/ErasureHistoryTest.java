package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.FaultInjector.Kind;
import io.snaproll.acceptance.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The history checker, while erasures rewrite the key index and the event files under faults. */
@Order(1)
class ErasureHistoryTest {
  private static final long SEED = 4;
  private static final int MIN_KEY_COUNT = 50;

  @Test
  void erasuresUnderFaultsKeepEveryPromise() {
    try (Cluster cluster =
            Cluster.builder("erasure-history")
                .setRetention(Duration.ofSeconds(3))
                .enableFrequentMaintenance()
                .enableProxies()
                .addNodes(3)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(SEED, 2_000, 200, 500))) {
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), SEED);
      assertClean(
          workload.runScenario(
              () -> {
                eraseUnderFault(cluster, injector, 0, Kind.EMPTY_DISK);
                eraseUnderFault(cluster, injector, 1, Kind.PAUSE);
              }));
    }
  }

  /** Erases the order ids of a seller's refunds, which no view reads. */
  private static void eraseUnderFault(
      Cluster cluster, FaultInjector injector, int sellerId, Kind kind) {
    ApiClient client = cluster.getClient(0);
    List<String> keys = new ArrayList<>();
    Waiting.waitUntil(
        "the seller has refunds",
        () -> {
          keys.clear();
          keys.addAll(listKeys(cluster, sellerId));
          return keys.size() >= MIN_KEY_COUNT;
        });
    String body = "{\"table\":\"refunds\",\"columns\":[\"order_id\"],\"keys\":%s}".formatted(keys);
    // It gets 409 while one of the workload's tags is being rebuilt.
    Waiting.waitUntil(
        "the erasure starts",
        () -> client.sendWithRetries("POST", "/v1/erasure", body).status() == 200);

    injector.injectFault(kind, cluster.findLeader().orElse(cluster.getNode(1)), 2_000);

    // The workload's permanent pin keeps the replaced files.
    Waiting.waitUntil(
        "the erasure has rewritten the data",
        () ->
            List.of("replaced_files", "complete")
                .contains(client.getPath("/v1/erasure").getField("phase").asString()));
    // A later event may store the value of a key again.
    assertThat(keys.stream().map(key -> key.replaceAll("[\\[\\]\"]", "")))
        .anyMatch(
            id ->
                client
                    .getPath("/v1/tables/refunds/rows?refund_id=" + id)
                    .body()
                    .contains(",\"\","));
  }

  private static List<String> listKeys(Cluster cluster, int sellerId) {
    return Launcher.runCommand(
            "erase",
            "--dry-run",
            "--lake=" + cluster.getLakeDirectory(),
            "--url=" + cluster.getClient(0).getUrl(),
            "--table=refunds",
            "--where=seller_id=" + sellerId,
            "--columns=order_id")
        .standardOutput()
        .lines()
        .limit(10_000)
        .toList();
  }
}
