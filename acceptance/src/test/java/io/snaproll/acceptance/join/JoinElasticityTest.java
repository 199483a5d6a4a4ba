package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Buckets move and split under load. */
class JoinElasticityTest extends ShopContract {
  @Test
  void replacesADrainedNode() {
    try (Cluster cluster =
        createBuilder("join-drain").setReplicas("1").addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      try (ShopLoad load = new ShopLoad(client)) {
        for (Node node : List.of(cluster.getNode(1), cluster.getNode(2))) {
          Launcher.Result drain = Launcher.runCommand("drain", "--url", node.getClient().getUrl());
          assertThat(drain.exitCode()).as("%s", drain).isZero();
          node.killProcess();
          load.waitForProgress();
          Directories.deleteDirectory(node.getDataDirectory());
          node.startProcess();
          node.waitUntilReady();
        }
        load.waitForProgress();
      }
      verifyViews(cluster, client);
    }
  }

  @Test
  void splitsKeyBucketsDuringABackfill() {
    try (Cluster cluster =
        createBuilder("join-split")
            .addInitArguments("--buckets", 1)
            .addJavaOptions(List.of("-Dsnaproll.bucket.max.bytes=30000"))
            .addNodes(3)
            .startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      ApiClient admin = cluster.getClient(0);
      View addedView = Shop.createRegionView("added");
      try (ShopLoad load = new ShopLoad(client)) {
        waitUntil("a bucket has split", () -> readMetric(admin, "snaproll_key_buckets") >= 2);
        client.applyDdl(addedView.formatDdl());
        client.waitUntilReadable(addedView);
        waitUntil("there are 4 buckets", () -> readMetric(admin, "snaproll_key_buckets") >= 4);
        cluster.killAllNodes();
        cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
        cluster.startAllNodes();
        load.waitForProgress();
        client.readLatest(addedView.selectAllGroups());
      }
      verifyViews(cluster, client);
    }
  }
}
