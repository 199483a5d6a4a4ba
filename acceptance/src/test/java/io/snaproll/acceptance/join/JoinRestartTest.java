package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All three nodes are killed under load, and each time they return to less state. */
class JoinRestartTest extends ShopContract {
  @Test
  void recoversFromDisksThenCheckpointsThenEvents() {
    try (Cluster cluster =
        createBuilder("join-restart").addInitArguments("--buckets", 4).addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      Path lake = cluster.getLakeDirectory();
      View addedView = Shop.createRegionView("added");
      try (ShopLoad load = new ShopLoad(client)) {
        client.applyDdl(addedView.formatDdl());
        waitUntil(
            "the second stage has a checkpoint",
            () -> !Directories.listFiles(lake.resolve("index/260/manifests")).isEmpty());
        cluster.killAllNodes();
        cluster.startAllNodes();
        load.waitForProgress();

        for (List<String> deletedNames :
            List.<List<String>>of(
                List.of(), List.of("changelog"), List.of("changelog", "index", "checkpoints"))) {
          cluster.killAllNodes();
          cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
          deletedNames.forEach(name -> Directories.deleteDirectory(lake.resolve(name)));
          cluster.startAllNodes();
          load.waitForProgress();
          client.readLatest(addedView.selectAllGroups());
        }
      }
      verifyViews(cluster, client);
    }
  }
}
