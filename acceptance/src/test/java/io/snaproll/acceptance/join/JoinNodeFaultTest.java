package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Node;
import org.junit.jupiter.api.Test;

/** One of three nodes fails under load. */
class JoinNodeFaultTest extends ShopContract {
  @Test
  void survivesAKilledAPausedAndAWipedNode() {
    try (Cluster cluster =
        createBuilder("join-node-fault").setReplicas("2").addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      View addedView = Shop.createRegionView("added");
      try (ShopLoad load = new ShopLoad(client)) {
        load.waitForProgress();
        Node leader = cluster.findLeader().orElseThrow();
        client.applyDdl(addedView.formatDdl());
        leader.killProcess();
        load.waitForProgress();
        leader.startProcess();
        leader.waitUntilReady();
        client.waitUntilReadable(addedView);

        cluster.getNode(1).pauseProcess();
        waitUntil(
            "the paused node is removed",
            () -> cluster.getClient(0).getPath("/v1/status").getField("nodes").size() == 2);
        client.readLatest(addedView.selectAllGroups());
        cluster.getNode(1).resumeProcess();
        load.waitForProgress();

        cluster.getNode(2).killProcess();
        Directories.deleteDirectory(cluster.getNode(2).getDataDirectory());
        cluster.getNode(2).startProcess();
        cluster.waitUntilReady();
        // The wiped node is then the only one with some buckets.
        cluster.getNode(0).killProcess();
        load.waitForProgress();
        client.readLatest(addedView.selectAllGroups());
        cluster.getNode(0).startProcess();
        cluster.waitUntilReady();
      }
      verifyViews(cluster, client);
    }
  }
}
