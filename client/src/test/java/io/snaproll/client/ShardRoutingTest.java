package io.snaproll.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.client.SnaprollClientTest.Order;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardRoutingTest {
  private long nextSellerId = 1;

  @Test
  void routedPagesNeedNoRemoteRead() {
    try (Cluster cluster = Cluster.builder("client-routing").addNodes(2).startCluster()) {
      String[] urls = {cluster.getClient(0).getUrl(), cluster.getClient(1).getUrl()};
      assertThat(Launcher.runCommand("replicas", "--url", urls[0], "--set", 1).exitCode()).isZero();
      assertThat(causesRemoteReads(cluster, SnaprollClient.builder(urls).build())).isTrue();

      SnaprollClient client = SnaprollClient.builder(urls).enableShardRouting().build();
      Waiting.waitUntil("the client has the placement", () -> !causesRemoteReads(cluster, client));
      client.write("orders", List.of(new Order("routed", 0, 700)));

      assertThat(client.query(createQuery(0)).rows().getFirst().getLong("net_cents"))
          .isEqualTo(700);
    }
  }

  /** Reads each seller only once, so that no node copies it. */
  private boolean causesRemoteReads(Cluster cluster, SnaprollClient client) {
    List<String> before = listRemoteReadCounts(cluster);
    for (int i = 0; i < 40; i++) {
      assertThat(client.query(createQuery(nextSellerId++)).rows()).isEmpty();
    }
    return !listRemoteReadCounts(cluster).equals(before);
  }

  private static Query createQuery(long sellerId) {
    return Query.from("seller_daily_revenue").where("seller_id", sellerId).groupBy("currency");
  }

  private static List<String> listRemoteReadCounts(Cluster cluster) {
    return cluster.getNodes().stream()
        .flatMap(node -> node.getClient().getPath("/metrics").body().lines())
        .filter(line -> line.startsWith("snaproll_remote_reads_total"))
        .toList();
  }
}
