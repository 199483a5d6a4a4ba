package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Backfill;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;

/** Splits of key buckets. A scripted cluster begins with the buckets 0 and 1. */
class BucketSplitScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void ignoresRepeatedAndOutOfOrderSteps(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      splitBucket(cluster, 2);
      List<Long> expected = cluster.simulation.history.getBucketLayout().splitSnapshotIds();
      for (int bucketId : new int[] {-1, 0, 2, 4}) {
        cluster.commitCommand(node, new Command.StartSplit(bucketId));
        cluster.commitCommand(node, new Command.FinishSplit(bucketId));
      }
      cluster.commitCommand(node, new Command.FinishSplit(3));
      assertThat(cluster.simulation.history.getBucketLayout().splitSnapshotIds())
          .isEqualTo(expected);
      cluster.commitCommand(node, new Command.StartSplit(3));
      cluster.commitCommand(node, new Command.StartSplit(4));
      assertThat(cluster.simulation.history.getState().getMembership().bucketOwners()).hasSize(4);
    }
  }

  @ScriptedTest
  void backfillsAndRebuildsFromEventsAcrossSplits(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 2_000)) {
      Machine node = cluster.getNode(0);
      long taggedId = commitRequests(cluster, 20);
      cluster.commitCommand(node, new Command.CreateTag("before", taggedId));
      Schema base = cluster.simulation.history.getSchemas().getLatest();
      String ddl = new ViewModel("added", 0, 0).formatDdl();
      cluster.commitCommand(
          node, Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 7));
      for (int bucketId = 2; bucketId < 9; bucketId++) {
        splitBucket(cluster, bucketId);
        long position =
            cluster
                .simulation
                .history
                .getSchemas()
                .history()
                .backfills()
                .get(base.nextViewId())
                .getPosition();
        cluster.commitCommand(
            node,
            new Command.TakeBackfillStep(
                base.version() + 1, position, position + Backfill.END_POSITION / 14));
      }
      cluster.waitUntil(
          "the view is ready",
          () -> cluster.simulation.history.getSchemas().listActiveBackfills().isEmpty());
      cluster.readAnswer(node, createRequest("added", commitRequests(cluster, 5), null));

      cluster.scheduler.runFor(35 * SECOND);
      for (Machine machine : cluster.simulation.machines) {
        machine.crash();
        machine.getDisk().deleteFiles(1);
      }
      cluster.simulation.derivedData.recordDamage();
      Storage storage = cluster.simulation.storage;
      for (String prefix : List.of("changelog/", "index/", "checkpoints/")) {
        storage.list(prefix).forEach(storage::delete);
      }
      cluster.simulation.machines.forEach(Machine::start);
      cluster.waitUntilReady();
      cluster.readAnswer(node, createRequest("added", commitRequests(cluster, 5), null));
      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, taggedId));
    }
  }

  @ScriptedTest
  void preparedSplitDelaysNoSnapshotOnAnyReader(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      for (int i = 0; i < 14; i++) {
        cluster.simulation.addMachine(List.of(Role.SERVE));
      }
      cluster.waitUntilReady();
      Machine node = cluster.getNode(0);
      commitRequests(cluster, 20);
      for (Command step : List.of(new Command.StartSplit(2), new Command.FinishSplit(2))) {
        cluster.scheduler.runFor(4 * SECOND);
        cluster.commitCommand(node, step);
        long snapshotId = commitRequests(cluster, 3);
        long startMicros = cluster.scheduler.getNowMicros();
        for (Machine reader : cluster.simulation.machines) {
          cluster.readAnswer(reader, createRequest(VIEW_NAME, snapshotId, null));
        }
        assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(80 * MILLISECOND);
      }
    }
  }

  private static void splitBucket(ScriptedCluster cluster, int newBucketId) {
    cluster.commitCommand(cluster.getNode(0), new Command.StartSplit(newBucketId));
    commitRequests(cluster, 3);
    cluster.commitCommand(cluster.getNode(0), new Command.FinishSplit(newBucketId));
    commitRequests(cluster, 3);
  }

  private static long commitRequests(ScriptedCluster cluster, int requestCount) {
    long snapshotId = 0;
    for (int i = 0; i < requestCount; i++) {
      snapshotId = cluster.commitRequest(cluster.getNode(0));
    }
    return snapshotId;
  }
}
