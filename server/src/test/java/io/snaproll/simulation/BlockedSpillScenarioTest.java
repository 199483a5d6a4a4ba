package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.simulation.ScriptedCluster.Reply;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reads continue while a commit that exceeds the heap cannot be applied for lack of space. */
class BlockedSpillScenarioTest {
  @Test
  @ExpectedFailure("the refusal of the tile.*stale")
  void tilesAreAnsweredBesideAFullLake() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, 1, 600_000)) {
      commitLargeRequest(cluster);

      cluster.getNode(0).denyWrites("");

      assertTileIsAnsweredLater(cluster);
    }
  }

  @Test
  @ExpectedFailure("the refusal of the tile.*stale")
  void tilesAreAnsweredBesideAFullServingDisk() throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, 1, 600_000)) {
      commitLargeRequest(cluster);

      cluster.getNode(0).getDisk().fillUp();

      assertTileIsAnsweredLater(cluster);
    }
  }

  private static void commitLargeRequest(ScriptedCluster cluster) {
    Machine node = cluster.getNode(0);
    node.setRollupHeapBytes(500_000);
    cluster.restartNode(node);
    CompletableFuture<Long> commit = new CompletableFuture<>();
    cluster.simulation.writes.sendDenseRequest(node, 120, commit::complete);
    assertThat(cluster.awaitResult(commit)).isGreaterThan(node.getServedSnapshotId());
  }

  private static void assertTileIsAnsweredLater(ScriptedCluster cluster) {
    cluster.scheduler.runFor(20 * SECOND);
    Reply reply =
        cluster.awaitResult(
            cluster.sendRead(cluster.getNode(0), createRequest("orders_daily", 0, null)));
    assertThat(reply.refusal()).as("the refusal of the tile").isNull();
  }
}
