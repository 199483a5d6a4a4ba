package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.simulation.EventModel.ViewModel;
import java.util.concurrent.CompletableFuture;

/** The limits and the recovery of the rollups' storage. */
class StorageScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void fullDisksRefuseEventsAndNewViewsWhileReadsContinue(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      node.getDisk().setFreeBytes(0);
      cluster.scheduler.runFor(2 * SECOND);
      long snapshotId = cluster.commitRequest(node);

      cluster.getNode(1).getDisk().setFreeBytes(0);
      cluster.scheduler.runFor(2 * SECOND);
      CompletableFuture<Long> commit = new CompletableFuture<>();
      cluster.simulation.writes.sendRequestTo(node, commit::complete);
      Schema base = cluster.simulation.history.getSchemas().getLatest();
      String ddl = new ViewModel("added", 0, 0).formatDdl("orders");
      cluster.commitCommand(
          node, Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 3));
      cluster.assertInvariant("no event is committed", 2 * SECOND, () -> !commit.isDone());

      assertThat(
              cluster
                  .simulation
                  .history
                  .getSchemas()
                  .history()
                  .backfills()
                  .get(base.nextViewId())
                  .failure())
          .contains("--data-dir", "enlarge the disks, or drop a view");
      cluster.readAnswer(node, createRequest(VIEW_NAME, snapshotId, null));

      node.getDisk().setFreeBytes(Long.MAX_VALUE);
      cluster.scheduler.runFor(2 * SECOND);
      assertThat(cluster.commitRequest(node)).isGreaterThan(snapshotId);
    }
  }

  @ScriptedTest
  void restartServesRetainedSnapshotsWithoutReplayingThem(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
      Machine node = cluster.getNode(0);
      long firstId = cluster.commitRequest(node);
      long secondId = cluster.commitRequest(node);
      cluster.scheduler.runFor(65 * SECOND);
      Storage storage = cluster.simulation.storage;
      storage.list("changelog/").forEach(storage::delete);

      cluster.restartNode(node);

      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, firstId));
      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, secondId));
      assertThat(storage.list("changelog/")).as("regenerated changes").isEmpty();
    }
  }
}
