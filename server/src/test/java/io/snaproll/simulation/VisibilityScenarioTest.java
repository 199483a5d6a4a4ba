package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

/** What writers and readers see when the views are slow, though no node has failed. */
class VisibilityScenarioTest {
  @ScriptedTest
  void acknowledgementWaitsWhileAnEarlierCommitIsOverdue(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      node.stallExecutor("apply");
      long startMicros = cluster.scheduler.getNowMicros();
      cluster.commitRequest(node);
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(SECOND);

      node.stallNextWrite("data/", 2 * SECOND);
      cluster.commitRequest(node);
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isBetween(7 * SECOND, 8 * SECOND);
    }
  }

  @ScriptedTest
  void readThatLacksAnOldCommitIsRefusedUnlessTheLakeIsUnreachable(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      var request = createRequest("orders_daily", 0, null);
      node.stallExecutor("apply");
      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(9 * SECOND);
      assertThat(cluster.readAnswer(node, request).snapshotId()).isLessThan(snapshotId);

      cluster.scheduler.runFor(SECOND + MILLISECOND);
      assertThat(cluster.awaitResult(cluster.sendRead(node, request)).refusal())
          .hasMessageContaining("allow that with max_staleness_ms");

      node.cutStore(cluster.scheduler.getNowMicros() + 20 * SECOND);
      cluster.scheduler.runFor(6 * SECOND);
      assertThat(cluster.readAnswer(node, request).stalenessMillis()).isGreaterThan(16_000);
    }
  }
}
