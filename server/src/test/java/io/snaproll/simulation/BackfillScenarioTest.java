package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;

/** Backfills of a view of one table and of a join, in one change, with events between the steps. */
class BackfillScenarioTest {
  private static final List<String> VIEW_NAMES = List.of("plain", "joined");

  /** A step of this many takes a few keys or groups. */
  private static final int MAX_STEP_COUNT = 1_000;

  @ScriptedTest
  void continuesInBothPhasesAfterAllDisksAreLost(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      commitRequests(cluster, 30);
      createViews(cluster);
      for (long position : List.of(Backfill.PHASE_LENGTH / 3, Backfill.PHASE_LENGTH * 4 / 3)) {
        commitRequestsUntil(cluster, position);
        crashAll(cluster);
        assertThat(getBackfill(cluster).getPosition()).isLessThan(Backfill.END_POSITION);
        startAll(cluster);
      }
      commitRequestsUntil(cluster, Backfill.END_POSITION);
      readViews(cluster);
    }
  }

  @ScriptedTest
  void rebuildFindsTheStepsInThePacks(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 2_000)) {
      commitRequests(cluster, 30);
      createViews(cluster);
      commitRequestsUntil(cluster, Backfill.END_POSITION);
      readViews(cluster);
      long lastStepId = requireNonNull(getBackfill(cluster).progress()).lastSnapshotId();
      for (int i = 0;
          i < 40 && cluster.simulation.history.getState().findSnapshot(lastStepId) != null;
          i++) {
        cluster.scheduler.runFor(10 * SECOND);
      }
      assertThat(cluster.simulation.history.getState().findSnapshot(lastStepId)).isNull();

      crashAll(cluster);
      cluster.simulation.derivedData.recordDamage();
      Storage storage = cluster.simulation.storage;
      for (String prefix : List.of("changelog/", "index/", "checkpoints/")) {
        storage.list(prefix).forEach(storage::delete);
      }
      startAll(cluster);
      readViews(cluster);
    }
  }

  private static void createViews(ScriptedCluster cluster) {
    Schema base = cluster.simulation.history.getSchemas().getLatest();
    String ddl =
        new ViewModel(VIEW_NAMES.get(0), 0, 0).formatDdl()
            + new ViewModel(
                    VIEW_NAMES.get(1), 0, 0, ViewInput.ONE_JOIN, ViewModel.Aggregate.SUM, false)
                .formatDdl();
    cluster.commitCommand(
        cluster.getNode(0),
        Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), MAX_STEP_COUNT));
  }

  private static void readViews(ScriptedCluster cluster) {
    cluster.waitUntil(
        "the views are ready",
        () -> cluster.simulation.history.getSchemas().listActiveBackfills().isEmpty());
    long snapshotId = commitRequests(cluster, 5);
    for (String name : VIEW_NAMES) {
      cluster.readAnswer(cluster.getNode(0), createRequest(name, snapshotId, null));
    }
  }

  private static Backfill getBackfill(ScriptedCluster cluster) {
    return cluster.simulation.history.getSchemas().history().backfills().values().iterator().next();
  }

  private static void crashAll(ScriptedCluster cluster) {
    for (Machine machine : cluster.simulation.machines) {
      machine.crash();
      machine.getDisk().deleteFiles(1);
    }
  }

  private static void startAll(ScriptedCluster cluster) {
    cluster.simulation.machines.forEach(Machine::start);
    cluster.waitUntilReady();
  }

  private static void commitRequestsUntil(ScriptedCluster cluster, long position) {
    for (int i = 0; i < 2_000 && getBackfill(cluster).getPosition() < position; i++) {
      commitRequests(cluster, 1);
    }
    assertThat(getBackfill(cluster).getPosition()).isGreaterThanOrEqualTo(position);
  }

  private static long commitRequests(ScriptedCluster cluster, int requestCount) {
    long snapshotId = 0;
    for (int i = 0; i < requestCount; i++) {
      snapshotId = cluster.commitRequest(cluster.getNode(0));
    }
    return snapshotId;
  }
}
