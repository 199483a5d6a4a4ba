package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.upgrade.Release4UpgradeTest.RELEASE_4_PROPERTY;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

@EnabledIfSystemProperty(named = RELEASE_4_PROPERTY, matches = ".+")
class MixedReleaseLoadTest {
  @Test
  void upgradedFollowerLoadsWhileALeaderOfRelease4CommitsEvents() throws IOException {
    Path script = Path.of(System.getProperty(RELEASE_4_PROPERTY));
    try (Cluster cluster =
        Cluster.builder("mixed-release-load").setScript(script).addNodes(2).startCluster()) {
      waitUntil("a leader", () -> cluster.findLeader().isPresent());
      Node leader = cluster.findLeader().orElseThrow();
      Node follower = cluster.getNode(leader.equals(cluster.getNode(0)) ? 1 : 0);
      follower.terminateProcess();
      follower.setScript(Launcher.SCRIPT);
      follower.startProcess();
      follower.waitUntilReady();
      Path file = cluster.getDirectory().resolve("orders.jsonl");
      Files.writeString(file, formatOrder("loaded", 1, 1, 100));

      CompletableFuture<Launcher.Result> load =
          CompletableFuture.supplyAsync(
              () ->
                  Launcher.runScript(
                      script,
                      "load",
                      "--url",
                      follower.getClient().getUrl(),
                      "--table=orders",
                      file));
      ApiClient writer = leader.getClient();
      for (int index = 0; !load.isDone(); index++) {
        writer.postEvents(ORDERS_PATH, formatOrder("streamed-" + index, 1, 2, 100));
      }

      assertThat(load.join().exitCode()).as("%s", load.join()).isZero();
      assertThat(load.join().getOutput()).contains("1 written");
    }
  }
}
