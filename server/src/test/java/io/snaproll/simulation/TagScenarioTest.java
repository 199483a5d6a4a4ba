package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Rebuilds;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tags of expired snapshots, and of views that were dropped since. */
class TagScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void viewThatIsDroppedBeforeTheCheckpointOfItsTagStaysReadable(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      long snapshotId = cluster.commitRequest(node);
      cluster.commitCommand(node, new Command.CreateTag("close", snapshotId));

      dropView(cluster);

      long laterId = cluster.commitRequest(node);
      cluster.waitUntil(
          "the shards have dropped the view", () -> node.getServedSnapshotId() >= laterId);

      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, snapshotId));
    }
  }

  @ScriptedTest
  void readWhoseTagIsDeletedAfterItWasParsedNamesTheTag(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitCommand(node, new Command.CreateTag("close", cluster.commitRequest(node)));
      dropView(cluster);
      CompletableFuture<Query> parsed = new CompletableFuture<>();
      node.<Query>call(
          (process, _) ->
              CompletableFuture.completedFuture(
                  process.getServe().parse(Caller.LOCAL, VIEW_NAME + "?tag=close")),
          (query, _) -> parsed.complete(query));
      Query query = cluster.awaitResult(parsed);
      cluster.commitCommand(node, new Command.DeleteTag("close"));

      CompletableFuture<RequestException> refusal = new CompletableFuture<>();
      node.<Answer>call(
          (process, loop) -> {
            Cluster parts = process.getCluster();
            var context =
                new RequestContext(
                    parts.environment(), parts.memory(), MemoryPool.QUERIES, "client");
            return process.getServe().read(List.of(query), query.options(), loop, context);
          },
          (_, failure) -> refusal.complete(failure));

      assertThat(cluster.awaitResult(refusal).detail()).isEqualTo("tag=close does not exist");
    }
  }

  @ScriptedTest
  void readWaitsForTheSlowReplayOfADroppedView(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      long snapshotId = cluster.commitRequest(node);
      cluster.commitCommand(node, new Command.CreateTag("close", snapshotId));
      node.slowDownExecutor("hold-repair", 3 * SECOND);
      dropView(cluster);
      long laterId = cluster.commitRequest(node);
      cluster.waitUntil(
          "the shards have dropped the view", () -> node.getServedSnapshotId() >= laterId);

      var reply = cluster.sendRead(node, createRequest(VIEW_NAME, 0, snapshotId));
      cluster.scheduler.runFor(2 * SECOND);
      node.slowDownExecutor("hold-repair", 0);

      assertThat(cluster.awaitResult(reply).refusal()).isNull();
    }
  }

  @ScriptedTest
  void replaySurvivesCrashesAndRewindsNoLiveBucket(long seed) {
    rebuildTagDuringCrashes(seed, true);
  }

  @ScriptedTest
  void bulkBuildSurvivesCrashesAndNeedsNoIndex(long seed) {
    rebuildTagDuringCrashes(seed, false);
  }

  private static void rebuildTagDuringCrashes(long seed, boolean hasOperators) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      if (hasOperators) {
        changeSchema(
            cluster,
            new ViewModel("largest", 1, 0, ViewInput.TABLE, ViewModel.Aggregate.MAX, false)
                .formatDdl());
      }
      cluster.commitRequest(node);
      long snapshotId = cluster.commitRequest(node);
      dropView(cluster);
      long newestId = 0;
      for (int i = 0; i < 3; i++) {
        newestId = cluster.commitRequest(node);
        cluster.scheduler.runFor(40 * SECOND);
      }
      long timeMillis = cluster.simulation.history.getSnapshot(snapshotId).commitTimeMillis();
      Rebuilds rebuilds = cluster.simulation.history.getState().getRebuilds();

      cluster.commitCommand(node, new Command.CreatePastTag("close", snapshotId, timeMillis));

      ReadClients.Request request = createRequest(VIEW_NAME, 0, snapshotId);
      assertThat(cluster.awaitResult(cluster.sendRead(node, request)).refusal())
          .hasMessageContaining("is being rebuilt");
      long mergedId = newestId;
      for (int attempt = 1; attempt <= 30 && !rebuilds.isEmpty(); attempt++) {
        cluster.restartNode(node);
        Cluster process = node.getCluster();
        cluster.assertInvariant(
            "the live bucket keeps its position",
            attempt * 700L * MILLISECOND,
            () -> process.peers().getMergeProgress(process.self()).getSnapshotId(0) >= mergedId);
      }
      cluster.readAnswer(node, request);
      cluster.scheduler.runFor(65 * SECOND);
      Path scratchDirectory = node.getDisk().getDirectory().resolve("scratch-index");
      if (hasOperators) {
        assertThat(scratchDirectory).isEmptyDirectory();
      } else {
        assertThat(scratchDirectory).doesNotExist();
        assertThat(cluster.simulation.storage.list("changelog/1000000/")).isEmpty();
      }
    }
  }

  private static void dropView(ScriptedCluster cluster) {
    changeSchema(cluster, "DROP MATERIALIZED VIEW " + VIEW_NAME);
  }

  private static void changeSchema(ScriptedCluster cluster, String ddl) {
    Schema base = cluster.simulation.history.getSchemas().getLatest();
    SchemaDefinition change = SchemaDefinition.capture(base, ddl);
    cluster.commitCommand(cluster.getNode(0), Command.ChangeSchema.create(base, change, 1));
  }
}
