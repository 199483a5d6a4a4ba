package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import com.google.common.io.MoreFiles;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The limits and the recovery of the rollups' storage. */
class StorageScenarioTest {
  private static final String VIEW_NAME = "orders_daily";
  private static final int SHARD_COUNT = 8;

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
      String ddl = new ViewModel("added", 0, 0).formatDdl();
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
  void nodeWithAFullDiskLeavesCheckpointsAndRebuildsToTheOthers(long seed) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode((int) (seed % 2));
      long pastId = cluster.commitRequest(node);
      cluster.getNode((int) (1 - seed % 2)).getDisk().fillUp();
      long snapshotId = 0;
      for (int i = 0; i < 3; i++) {
        CompletableFuture<Long> commit = new CompletableFuture<>();
        cluster.simulation.writes.sendDenseRequest(node, 40, commit::complete);
        snapshotId = cluster.awaitResult(commit);
        cluster.scheduler.runFor(45 * SECOND);
      }

      assertThat(countCheckpointedShards(cluster, snapshotId)).isEqualTo(SHARD_COUNT);
      for (int bucketId = 0; bucketId < 2; bucketId++) {
        List<String> keys = cluster.simulation.storage.list("index/" + bucketId + "/manifests/");
        assertThat(keys).map(SnapshotKeys::parse).last(LONG).isGreaterThanOrEqualTo(snapshotId);
      }
      long timeMillis = cluster.simulation.history.getSnapshot(pastId).commitTimeMillis();
      cluster.commitCommand(node, new Command.CreatePastTag("close", pastId, timeMillis));
      cluster.waitUntil(
          "the tag is rebuilt", () -> node.getCluster().state().getRebuilds().isEmpty());
      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, pastId));
    }
  }

  /** The reader learns that its changes have expired before it learns the end of the log. */
  @Test
  void restoreThatOutlastsTheRetentionEndsAndCleanupResumes() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      Storage storage = cluster.simulation.storage;
      commitFor(cluster, 40);
      cluster.simulation.addMachine(List.of(Role.SERVE));
      Machine reader = cluster.getNode(1);
      reader.slowDownExecutor("checkpoint-read", 130 * SECOND);
      commitFor(cluster, 4);
      List<String> keys = storage.list("checkpoints/");

      commitFor(cluster, 120);

      assertThat(reader.isReady()).isFalse();
      assertThat(storage.list("checkpoints/")).isNotEmpty().containsAll(keys);
      reader.slowDownExecutor("checkpoint-read", 0);
      commitFor(cluster, 160);
      assertThat(node.isReady() && reader.isReady()).isTrue();
      assertThat(storage.list("checkpoints/")).doesNotContainAnyElementsOf(keys);
    }
  }

  private static void commitFor(ScriptedCluster cluster, int secondCount) {
    for (int i = 0; i < secondCount; i += 2) {
      cluster.commitRequest(cluster.getNode(0));
      cluster.scheduler.runFor(2 * SECOND);
    }
  }

  @ScriptedTest
  void readerThatResumesAfterItsChangesExpiredRewindsNoBucket(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      Machine reader = cluster.addNode(Role.SERVE);
      reader.slowDownExecutor("apply", 2 * SECOND);
      cluster.scheduler.runFor(SECOND);
      for (int i = 0; i < 3; i++) {
        cluster.commitRequest(node);
      }
      cluster.scheduler.runFor(SECOND / 5);
      reader.pause(200 * SECOND);
      cluster.partitionFromPeers(reader, 200 * SECOND);
      // The leader then has no earlier entry to send again.
      cluster.commitRequest(node);
      node.crash();
      node.start();
      cluster.waitUntil("the node is ready", node::isReady);
      long snapshotId = 0;
      for (int i = 0; i < 38; i++) {
        snapshotId = cluster.commitRequest(node);
        cluster.scheduler.runFor(5 * SECOND);
      }
      reader.slowDownExecutor("apply", 0);
      reader.stallExecutor("log-poll");

      long mergedId = snapshotId;
      Cluster process = node.getCluster();
      cluster.assertInvariant(
          "the live bucket keeps its position",
          20 * SECOND,
          () -> process.peers().getMergeProgress(process.self()).getSnapshotId(0) >= mergedId);
    }
  }

  @ScriptedTest
  void repairOfATagSurvivesALaterSnapshotThatExceedsTheHeap(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.commitCommand(node, new Command.CreateTag("lost", 1L));
      cluster.commitCommand(node, new Command.CreateTag("kept", 2L));
      cluster.scheduler.runFor(35 * SECOND);
      for (int i = 0; i < 100; i++) {
        cluster.simulation.writes.sendRequestTo(node, _ -> {});
      }
      cluster.scheduler.runFor(65 * SECOND);
      node.crash();
      Storage storage = cluster.simulation.storage;
      List<String> lostKeys =
          storage.list("checkpoints/").stream()
              .filter(key -> SnapshotKeys.parse(key) == 1)
              .toList();
      assertThat(lostKeys).isNotEmpty();
      cluster.simulation.derivedData.recordDamage();
      lostKeys.forEach(storage::delete);
      // The empty shards fit, so no eviction writes the tag's checkpoints first.
      node.setRollupHeapBytes(40_000);
      node.start();
      cluster.waitUntilReady();

      cluster.awaitResult(cluster.sendRead(node, createRequest(VIEW_NAME, 0, 1L)));
      cluster.waitUntil(
          "the tag has its checkpoints", () -> storage.list("checkpoints/").containsAll(lostKeys));
      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, 1L));
    }
  }

  @ScriptedTest
  void diskStaysWithinItsBoundWhileEvictionsReplaceSegments(long seed) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
      Machine node = cluster.getNode(0);
      node.setRollupHeapBytes(200_000);
      cluster.restartNode(node);
      Path directory = node.getDisk().getDirectory().resolve("rollups");
      Map<Path, Long> sizesByFile = new HashMap<>();
      long maxUsedBytes = 0;
      long snapshotId = 0;

      for (int i = 0; i < 25; i++) {
        CompletableFuture<Long> commit = new CompletableFuture<>();
        cluster.simulation.writes.sendDenseRequest(node, 100 + i, commit::complete);
        snapshotId = cluster.awaitResult(commit);
        cluster.scheduler.runFor(2 * SECOND);
        long usedBytes = 0;
        for (Path file : MoreFiles.listFiles(directory)) {
          sizesByFile.put(file, Files.size(file));
          usedBytes += Files.size(file);
        }
        maxUsedBytes = Math.max(maxUsedBytes, usedBytes);
      }

      long segmentBytes = node.getSegmentBytes();
      assertThat(sizesByFile.values().stream().mapToLong(size -> size).sum())
          .isGreaterThan(4 * segmentBytes);
      assertThat(maxUsedBytes).isLessThan(2 * segmentBytes);
      cluster.readAnswer(node, createRequest(VIEW_NAME, snapshotId, null));
    }
  }

  /** In one of the rounds, the periodic checkpoint ends while an eviction reads its parent. */
  @Test
  void slowEvictionKeepsItsChangesAlthoughALaterCheckpointIsWritten() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 1_000)) {
      Machine node = cluster.getNode(0);
      node.setRollupHeapBytes(400_000);
      cluster.restartNode(node);
      for (int round = 0; round < 3; round++) {
        node.slowDownExecutor("shard-evict", 10 * SECOND);
        for (int i = 0; i < 200 && node.measureRollupHeapBytes() < 350_000; i++) {
          CompletableFuture<Long> commit = new CompletableFuture<>();
          cluster.simulation.writes.sendDenseRequest(node, 12 + i % 2, commit::complete);
          cluster.awaitResult(commit);
        }
        cluster.scheduler.runFor(15 * SECOND);
        node.slowDownExecutor("shard-evict", 0);
        cluster.scheduler.runFor(50 * SECOND);
      }

      assertThat(node.getCluster().environment().getJobFailureCount()).isZero();
      cluster.readAnswer(node, createRequest(VIEW_NAME, cluster.commitRequest(node), null));
    }
  }

  @ScriptedTest
  void mappedTableReturnsToTheHeapOnlyOnceItIsRead(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 5_000)) {
      Machine node = cluster.getNode(0);
      cluster.simulation.writes.sendDenseRequest(node, 240, _ -> {});
      cluster.scheduler.runFor(40 * SECOND);
      node.setRollupHeapBytes(600_000);
      node.crash();
      node.start();
      cluster.waitUntil("the node serves the mapped tables", node::isReady);
      // The first load of each shard, which needs no reads, then fails.
      node.cutStore(cluster.scheduler.getNowMicros() + 12 * SECOND);
      cluster.scheduler.runFor(15 * SECOND);
      for (int i = 0; i < 40; i++) {
        cluster.commitRequest(node);
      }
      cluster.scheduler.runFor(60 * SECOND);
      long mappedBytes = node.measureRollupHeapBytes();

      node.slowDownExecutor("table-load", 2 * SECOND);
      for (int i = 0; i < 40; i++) {
        cluster.readAnswer(node, createRequest(VIEW_NAME, cluster.commitRequest(node), null));
      }
      // A load that meets a corrupt line is repeated.
      node.getDisk().corruptFiles(1);
      node.slowDownExecutor("table-load", 0);
      cluster.scheduler.runFor(60 * SECOND);
      assertThat(node.measureRollupHeapBytes()).isGreaterThan(mappedBytes + 15_000);
      cluster.readAnswer(node, createRequest(VIEW_NAME, cluster.commitRequest(node), null));
    }
  }

  /** The commit exceeds the heap for 8 shards, but not for the 4 that remain after a handover. */
  @ScriptedTest
  void spillThatOutlivesItsReplayCountsNoSnapshotTwice(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, 1, 600_000)) {
      Machine node = cluster.getNode(0);
      node.setRollupHeapBytes(500_000);
      cluster.restartNode(node);
      node.slowDownExecutor("snapshot-spill", 10 * SECOND);
      CompletableFuture<Long> commit = new CompletableFuture<>();
      cluster.simulation.writes.sendDenseRequest(node, 120, commit::complete);
      long snapshotId = cluster.awaitResult(commit);
      cluster.assertInvariant(
          "the spill is suspended", SECOND / 2, () -> node.getServedSnapshotId() < snapshotId);

      cluster.simulation.addMachine(List.of(Role.values()));
      assertThat(
              cluster.scheduler.runUntil(() -> node.getServedSnapshotId() > snapshotId, 8 * SECOND))
          .as("a new replay has applied the commit in place")
          .isTrue();
      node.slowDownExecutor("snapshot-spill", 0);
      cluster.scheduler.runFor(45 * SECOND);

      cluster.restartNode(node);
      cluster.readAnswer(node, createRequest(VIEW_NAME, 0, snapshotId));
    }
  }

  /** Small commits need an eviction, and a large one a spill. Both read the mapped segments. */
  @ScriptedTest
  void restoreWithAFullHeapStartsAgainAtACorruptSegment(long seed) {
    for (int sellerCount : List.of(2, 120)) {
      try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
        Machine node = cluster.getNode(0);
        Storage storage = cluster.simulation.storage;
        cluster.simulation.writes.sendDenseRequest(node, 240, _ -> {});
        cluster.scheduler.runFor(40 * SECOND);
        for (int i = 0; i < 120 / sellerCount; i++) {
          cluster.simulation.writes.sendDenseRequest(node, sellerCount, _ -> {});
          cluster.commitRequest(node);
        }
        node.crash();
        node.getDisk().deleteFiles(1);
        cluster.simulation.derivedData.recordDamage();
        for (String key : storage.list("rollups/")) {
          byte[] content = storage.get(key);
          content[0] ^= 1;
          storage.put(key, content);
        }

        node.setRollupHeapBytes(8_000);
        node.start();

        cluster.waitUntilReady();
        cluster.readAnswer(node, createRequest(VIEW_NAME, 0, null));
      }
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

  @ScriptedTest
  void commitThatIsAppliedAfterACheckpointRoundGetsTheNextOne(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
      Machine node = cluster.getNode(0);
      node.slowDownExecutor("merge", 40 * SECOND);
      cluster.scheduler.runFor(SECOND);
      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(31 * SECOND);
      assertThat(node.getServedSnapshotId()).isLessThan(snapshotId);
      assertThat(countCheckpointedShards(cluster, 1)).isEqualTo(SHARD_COUNT);

      node.slowDownExecutor("merge", 0);
      cluster.scheduler.runFor(65 * SECOND);

      assertThat(countCheckpointedShards(cluster, snapshotId)).isEqualTo(SHARD_COUNT);
    }
  }

  @ScriptedTest
  void shardThatCannotBeWrittenDelaysNoOtherCheckpoint(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
      Machine node = cluster.getNode(0);
      node.refuseWrites("checkpoints/0/");
      long snapshotId = cluster.commitRequest(node);

      cluster.scheduler.runFor(35 * SECOND);

      assertThat(countCheckpointedShards(cluster, snapshotId))
          .isGreaterThanOrEqualTo(SHARD_COUNT - 1);
    }
  }

  private static long countCheckpointedShards(ScriptedCluster cluster, long minSnapshotId) {
    return cluster.simulation.storage.list("checkpoints/").stream()
        .filter(key -> SnapshotKeys.parse(key) >= minSnapshotId)
        .map(key -> key.substring(0, key.lastIndexOf('/')))
        .distinct()
        .count();
  }
}
