package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;
import java.util.function.Function;

/** Backfills beside slow operator buckets and short disks. */
class BackfillLimitScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void replacementSwitchesAfterTheOperatorBucketsHaveMergedItsLastStep(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      // The change adds the first stage, whose buckets then do not open.
      node.stallExecutor("index-restore");
      int viewId =
          changeSchema(cluster, 1, formatJoin(VIEW_NAME).replace("CREATE", "CREATE OR REPLACE"));

      cluster.assertInvariant(
          "the replacement waits", 5 * SECOND, () -> !getBackfill(cluster, viewId).isReady());
      assertThat(getBackfill(cluster, viewId).confirmedBucketIds()).containsExactlyInAnyOrder(0, 1);

      cluster.restartNode(node);
      awaitBackfills(cluster);
      assertThat(getBackfill(cluster, viewId).isReady()).isTrue();
    }
  }

  @ScriptedTest
  void viewFailsBeforeItFillsTheDiskOfAMergeNode(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 0, ALL_REPLICAS, 60_000)) {
      cluster.simulation.addMachine(List.of(Role.INGEST, Role.SERVE));
      Machine merger = cluster.addNode(Role.MERGE);
      Machine server = cluster.getNode(0);
      cluster.commitRequest(server);
      int viewId = changeSchema(cluster, 1_000_000, formatJoin("added"));
      cluster.waitUntil("a step is taken", () -> getBackfill(cluster, viewId).getPosition() > 0);

      merger.getDisk().setFreeBytes(32 << 20);
      cluster.scheduler.runFor(SECOND);

      assertThat(getBackfill(cluster, viewId).failure())
          .contains("the indexes of node " + merger.getNodeId(), "--data-dir");
      cluster.readAnswer(server, createRequest(VIEW_NAME, cluster.commitRequest(server), null));
    }
  }

  @ScriptedTest
  void discardedCurrentRowsWaitForFreeSpace(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitRequest(node);
      changeSchema(
          cluster, 1, "ALTER TABLE orders SET (time_column = 'day', sort_columns = 'seller_id')");
      awaitBackfills(cluster);
      node.getDisk().setFreeBytes(0);
      cluster.scheduler.runFor(2 * SECOND);

      int viewId =
          changeSchema(cluster, 1, base -> SchemaDefinition.ofDiscard(base.tables().getFirst()));
      cluster.assertInvariant(
          "the backfill waits",
          5 * SECOND,
          () ->
              getBackfill(cluster, viewId).failure() == null
                  && getBackfill(cluster, viewId).getPosition() == 0);

      node.getDisk().setFreeBytes(Long.MAX_VALUE);
      awaitBackfills(cluster);
      assertThat(getBackfill(cluster, viewId).isReady()).isTrue();
    }
  }

  private static String formatJoin(String viewName) {
    return new ViewModel(viewName, 0, 0, ViewInput.ONE_JOIN, ViewModel.Aggregate.SUM, false)
        .formatDdl();
  }

  private static int changeSchema(ScriptedCluster cluster, int stepCount, String ddl) {
    return changeSchema(cluster, stepCount, base -> SchemaDefinition.capture(base, ddl));
  }

  /** Returns the id of the change's first view. */
  private static int changeSchema(
      ScriptedCluster cluster,
      int stepCount,
      Function<Schema, SchemaDefinition> definitionFactory) {
    Schema base = getVersions(cluster).getLatest();
    cluster.commitCommand(
        cluster.getNode(0),
        Command.ChangeSchema.create(base, definitionFactory.apply(base), stepCount));
    return base.nextViewId();
  }

  private static void awaitBackfills(ScriptedCluster cluster) {
    cluster.waitUntil(
        "the views are ready", () -> getVersions(cluster).listActiveBackfills().isEmpty());
  }

  private static Backfill getBackfill(ScriptedCluster cluster, int viewId) {
    return requireNonNull(getVersions(cluster).history().backfills().get(viewId));
  }

  private static SchemaCatalog.Versions getVersions(ScriptedCluster cluster) {
    return cluster.simulation.history.getSchemas();
  }
}
