package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Waiting;
import org.junit.jupiter.api.Test;

/** A follower loses its link to the leader, and then that to the third node. */
class PartialPartitionTest {
  @Test
  void bridgeTakesOverAndAnIsolatedNodeSendsClientsElsewhere() {
    try (Cluster cluster = Cluster.builder("bridge").enableProxies().addNodes(3).startCluster()) {
      commitOrders(cluster.getClient(0), formatOrder("a", 1, 1, 100));
      int leaderIndex = cluster.findLeader().map(cluster.getNodes()::indexOf).orElse(0);
      int followerIndex = (leaderIndex + 1) % 3;
      int bridgeIndex = (leaderIndex + 2) % 3;
      ApiClient follower = cluster.getClient(followerIndex);

      cluster.getNetwork().cutLink(leaderIndex, followerIndex);
      long snapshotId = commitOrders(follower, formatOrder("b", 1, 1, 100));
      Waiting.waitUntil(
          "the node that reaches both others leads",
          () -> cluster.getLeaderId().equals(cluster.getNode(bridgeIndex).getId()));
      cluster.waitUntilReady();
      assertTotal(querySellerTotal(follower, 1, "min_snapshot=" + snapshotId), 2, 200);

      cluster.getNetwork().cutLink(bridgeIndex, followerIndex);
      long startMillis = Waiting.getMonotonicMillis();
      snapshotId = commitOrders(cluster.getClient(bridgeIndex), formatOrder("c", 1, 1, 100));
      Waiting.waitUntil("the isolated node is not ready", () -> !follower.isReady());
      System.out.printf("not ready after %d ms%n", Waiting.getMonotonicMillis() - startMillis);
      // The isolated node follows the change log in the lake, so it may have any past snapshot.
      String path = "/v1/rollups/seller_daily_revenue?min_snapshot=" + (snapshotId + 1_000);
      assertProblem(
          follower.sendJson("GET", path, "", Waiting.DEFAULT_TIMEOUT), 503, "another node");

      cluster.getNetwork().healPartition();
      cluster.waitUntilReady();
      assertTotal(querySellerTotal(follower, 1, "min_snapshot=" + snapshotId), 3, 300);
    }
  }
}
