package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import org.junit.jupiter.api.Test;

/** Pins and tags of joined views, under load and across lost disks. */
class JoinRetentionTest extends ShopContract {
  @Test
  void keepsPinsAndTagsAndRebuildsAnExpiredSnapshot() {
    try (Cluster cluster =
        createBuilder("join-retention")
            .addInitArguments("--buckets", 3)
            .addNodes(3)
            .startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      ApiClient admin = cluster.getClient(0);
      View droppedView = Shop.createRegionView("dropped");
      try (ShopLoad load = new ShopLoad(client)) {
        client.applyDdl(droppedView.formatDdl());
        client.waitUntilReadable(droppedView);
        long pastId = client.readLatest(droppedView.selectAllGroups());
        load.waitForProgress();
        long pinnedId = admin.sendWithRetries("POST", "/v1/pins", "{}").getSnapshotId();
        load.waitForProgress();
        long taggedId = admin.sendWithRetries("PUT", "/v1/tags/close", "{}").getSnapshotId();
        client.applyDdl("DROP MATERIALIZED VIEW dropped");
        load.waitForProgress();
        long laterId = client.readLatest(Shop.REGION_REFUNDS.selectAllGroups());
        waitUntil(
            "snapshot=%d has expired".formatted(laterId),
            () -> admin.queryRollup("region_refunds?snapshot=" + laterId).status() == 410);
        waitUntil(
            "the operator buckets cannot replay from snapshot=" + pastId,
            () -> OperatorFiles.findFirstSnapshotId(cluster, 6) > pastId);

        admin
            .sendWithRetries("PUT", "/v1/tags/past", formatJson("{'snapshot_id':%d}", pastId))
            .requireStatus(201);
        for (int round = 0; round < 2; round++) {
          for (View view : Shop.VIEWS) {
            client.readSnapshot(view.selectAllGroups(), pinnedId);
            assertThat(client.readRows(view.selectAllGroups(), "tag=close")).isEqualTo(taggedId);
            assertThat(client.readRows(view.selectAllGroups(), "tag=past")).isEqualTo(pastId);
          }
          client.readRows(droppedView.selectAllGroups(), "tag=close");
          client.readRows(droppedView.selectAllGroups(), "tag=past");
          if (round == 0) {
            cluster.killAllNodes();
            cluster
                .getNodes()
                .forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
            cluster.startAllNodes();
          }
        }
        load.waitForProgress();
      }
      assertThat(cluster.runVerify("--tag", "past").exitCode()).isZero();
      verifyViews(cluster, client);
    }
  }
}
