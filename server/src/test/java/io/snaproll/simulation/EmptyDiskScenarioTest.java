package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Peers;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SnapshotKeys;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A node returns with an empty disk while writes continue, and its download takes long. */
class EmptyDiskScenarioTest {
  @ScriptedTest
  void shardsSkipToTheCheckpointsThatWereWrittenDuringTheirDownload(long seed) {
    try (ScriptedCluster cluster = createCluster(seed)) {
      Machine wiped = cluster.getNode(2);
      Set<String> oldKeys = listKeys(cluster, EmptyDiskScenarioTest::isSegment);
      Set<String> readKeys = new HashSet<>();
      wiped.interceptReads(
          key -> {
            readKeys.add(key);
            return oldKeys.contains(key) ? 20 * SECOND : 0;
          });
      wipeNode(cluster, wiped);

      writeUntil(cluster, () -> isServing(wiped));

      assertThat(readKeys)
          .filteredOn(EmptyDiskScenarioTest::isSegment)
          .anyMatch(key -> !oldKeys.contains(key));
      assertCurrentAnswer(cluster, wiped);
    }
  }

  @ScriptedTest
  void bucketsSkipToTheCheckpointsThatWereWrittenDuringTheirDownload(long seed) {
    try (ScriptedCluster cluster = createCluster(seed)) {
      Machine wiped = cluster.getNode(2);
      Set<String> oldKeys = listKeys(cluster, EmptyDiskScenarioTest::isRun);
      Set<String> readKeys = new HashSet<>();
      wiped.interceptReads(
          key -> {
            readKeys.add(key);
            return oldKeys.contains(key) && SimulatedStore.isCalledFrom("RunDownload")
                ? 40 * SECOND
                : 0;
          });
      wipeNode(cluster, wiped);

      writeUntil(cluster, wiped::isReady);

      assertThat(readKeys)
          .filteredOn(EmptyDiskScenarioTest::isRun)
          .anyMatch(key -> !oldKeys.contains(key));
      assertCurrentAnswer(cluster, wiped);
    }
  }

  @ScriptedTest
  void bucketsLookUpNothingInTheLakeWhileALaggingReplicaIsAhead(long seed) {
    try (ScriptedCluster cluster = createCluster(seed)) {
      Machine wiped = cluster.getNode(2);
      wiped.interceptReads(key -> isRun(key) ? 300 * MILLISECOND : 0);
      wipeNode(cluster, wiped);
      cluster.getNode(0).interceptReads(key -> key.startsWith("data/") ? 3 * SECOND : 0);
      cluster.getNode(1).interceptReads(key -> key.startsWith("data/") ? 3 * SECOND : 0);

      writeUntil(cluster, () -> hasWholeIndexes(wiped));

      assertThat(cluster.scheduler.getCoverageCounts())
          .doesNotContainKey(Coverage.LAZY_INDEX_LOOKUP);
    }
  }

  @ScriptedTest
  void nodeThatOnlyMergesAwaitsItsDownloadToo(long seed) {
    try (ScriptedCluster cluster = createCluster(seed)) {
      Machine wiped = cluster.addNode(Role.MERGE);
      cluster.waitUntil("the node has its indexes", () -> hasWholeIndexes(wiped));
      cluster.scheduler.getCoverageCounts().clear();
      wiped.interceptReads(key -> isRun(key) ? 300 * MILLISECOND : 0);
      wipeNode(cluster, wiped);

      writeUntil(cluster, () -> hasWholeIndexes(wiped));

      assertThat(cluster.scheduler.getCoverageCounts())
          .doesNotContainKey(Coverage.LAZY_INDEX_LOOKUP);
    }
  }

  @ScriptedTest
  void bucketsMergeDuringTheirDownloadOnceTheOtherReplicaFails(long seed) {
    try (ScriptedCluster cluster = createCluster(seed)) {
      Machine wiped = cluster.getNode(2);
      wiped.getDisk().setDownloadFailureRate(1);
      wipeNode(cluster, wiped);
      writeFor(cluster, 40 * SECOND);
      cluster.getNode(0).crash();
      cluster.getNode(1).stallExecutor("index-restore");

      long snapshotId = cluster.commitRequest(wiped);
      cluster.waitUntil(
          "the node serves the commit", () -> getServeProgress(wiped).snapshotId() >= snapshotId);
      cluster.readAnswer(wiped, createRequest("orders_daily", snapshotId, null));
    }
  }

  @ScriptedTest
  void restartedNodeCopiesItsTablesToTheHeapWithoutASecondReplay(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.simulation.writes.sendDenseRequest(node, 240, _ -> {});
      cluster.scheduler.runFor(40 * SECOND);
      cluster.commitRequest(node);
      cluster.scheduler.runFor(10 * SECOND);
      node.setRollupHeapBytes(600_000);
      cluster.restartNode(node);
      long mappedBytes = node.measureRollupHeapBytes();
      node.stallExecutor("restore-apply");

      writeFor(cluster, 5 * SECOND);

      assertThat(node.measureRollupHeapBytes()).isGreaterThan(mappedBytes + 40_000);
      assertCurrentAnswer(cluster, node);
    }
  }

  @ScriptedTest
  void slowRoundOfCheckpointsTakesEachShardAtItsNewestSnapshot(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      node.slowDownExecutor("checkpoint-write", 300 * MILLISECOND);
      writeUntil(cluster, () -> hasCheckpoint(cluster, 3));
      long snapshotId = node.getServedSnapshotId();

      writeUntil(cluster, () -> hasCheckpoint(cluster, 7));

      String key = cluster.simulation.storage.list("checkpoints/7/").getFirst();
      assertThat(SnapshotKeys.parse(key)).isGreaterThanOrEqualTo(snapshotId);
    }
  }

  private static boolean hasCheckpoint(ScriptedCluster cluster, int shardId) {
    return !cluster.simulation.storage.list("checkpoints/" + shardId + "/").isEmpty();
  }

  /** The lake then has checkpoints of all shards and buckets. */
  private static ScriptedCluster createCluster(long seed) {
    ScriptedCluster cluster =
        new ScriptedCluster(seed, 3, Scenario.createFaultFree(ALL_REPLICAS, 3, 60_000, 600_000));
    writeFor(cluster, 40 * SECOND);
    return cluster;
  }

  private static void writeFor(ScriptedCluster cluster, long durationMicros) {
    long endMicros = cluster.scheduler.getNowMicros() + durationMicros;
    writeUntil(cluster, () -> cluster.scheduler.getNowMicros() >= endMicros);
  }

  private static void wipeNode(ScriptedCluster cluster, Machine machine) {
    machine.crash();
    machine.getDisk().deleteFiles(1);
    machine.start();
    cluster.waitUntil("the node runs", machine::hasNode);
  }

  private static void writeUntil(ScriptedCluster cluster, BooleanSupplier condition) {
    for (int i = 0; i < 600 && !condition.getAsBoolean(); i++) {
      cluster.simulation.writes.sendDenseRequest(cluster.getNode(0), 10, _ -> {});
      cluster.scheduler.runUntil(condition, 500 * MILLISECOND);
    }
    assertThat(condition.getAsBoolean()).as("the condition holds within 300 s").isTrue();
  }

  private static void assertCurrentAnswer(ScriptedCluster cluster, Machine machine) {
    long snapshotId = cluster.commitRequest(cluster.getNode(0));
    cluster.waitUntil(
        "the node serves the commit", () -> getServeProgress(machine).snapshotId() >= snapshotId);
    cluster.readAnswer(machine, createRequest("orders_daily", snapshotId, null));
  }

  private static Set<String> listKeys(ScriptedCluster cluster, Predicate<String> filter) {
    return Set.copyOf(cluster.simulation.storage.list("").stream().filter(filter).toList());
  }

  private static boolean isSegment(String key) {
    return key.startsWith("rollups/");
  }

  private static boolean isRun(String key) {
    return key.startsWith("index/") && key.contains("/files/");
  }

  private static boolean isServing(Machine machine) {
    return getServeProgress(machine).snapshotId() >= 0;
  }

  private static boolean hasWholeIndexes(Machine machine) {
    Peers.MergeProgress progress = getMergeProgress(machine);
    return machine.getCluster().state().getMembership().getBucketIds(machine.getNodeId()).stream()
        .allMatch(bucketId -> progress.getRestoredSnapshotId(bucketId) >= 0);
  }

  private static Peers.MergeProgress getMergeProgress(Machine machine) {
    return machine.getCluster().peers().getMergeProgress(machine.getCluster().self());
  }

  private static Peers.ServeProgress getServeProgress(Machine machine) {
    return machine.getCluster().peers().getServeProgress(machine.getCluster().self());
  }
}
