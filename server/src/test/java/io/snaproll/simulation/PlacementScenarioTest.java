package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.Command;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.Member.Role;
import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.ReadClients.Request;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads of partitioned shards. The simulation compares every answer with a recompute. */
class PlacementScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void substituteAwaitsItsDownloadOnlyWhileAnotherReplicaMerges(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      for (int i = 0; i < 60; i++) {
        cluster.commitRequest(cluster.getNode(0));
      }
      cluster.scheduler.runFor(35 * SECOND);
      List<String> ownerIds =
          cluster.simulation.history.getState().getMembership().bucketOwners().getFirst();
      Map<Boolean, List<Machine>> machinesByOwnership =
          cluster.simulation.machines.stream()
              .collect(
                  Collectors.partitioningBy(machine -> ownerIds.contains(machine.getNodeId())));
      Machine substitute = machinesByOwnership.get(false).getFirst();
      Supplier<Peers.MergeProgress> progress =
          () -> substitute.getCluster().peers().getMergeProgress(substitute.getCluster().self());
      substitute.stallExecutor("index-download");

      machinesByOwnership.get(true).getFirst().crash();
      cluster.waitUntil("bucket 0 is open", () -> progress.get().lazyBucketIds().contains(0));
      long restoredId = progress.get().getSnapshotId(0);
      cluster.commitRequest(substitute);
      cluster.assertInvariant(
          "bucket 0 waits", 3 * SECOND, () -> progress.get().getSnapshotId(0) == restoredId);

      machinesByOwnership.get(true).getLast().crash();
      long snapshotId = cluster.commitRequest(substitute);
      cluster.waitUntil(
          "the commit is visible", () -> substitute.getServedSnapshotId() >= snapshotId);
      assertThat(progress.get().lazyBucketIds()).contains(0);
    }
  }

  @ScriptedTest
  void popularQueriesNeedNoOtherNode(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, 1, 60_000)) {
      Machine node = cluster.getNode(0);
      long oldId = cluster.commitRequest(node);
      commitAndRead(cluster, node, 12);
      long shardReadCount = cluster.simulation.network.getShardReadCount();
      assertThat(shardReadCount).isPositive();

      commitAndRead(cluster, node, 5);
      assertThat(cluster.simulation.network.getShardReadCount()).isEqualTo(shardReadCount);

      cluster.readAnswer(node, new Request(listQuestions(), 0, oldId, null, null));
      assertThat(cluster.simulation.network.getShardReadCount()).isGreaterThan(shardReadCount);
    }
  }

  @ScriptedTest
  void readOfAPausedOwnerIsHedged(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 4, 2, 60_000)) {
      long snapshotId = cluster.commitRequest(cluster.getNode(0));
      cluster.scheduler.runFor(SECOND);
      cluster.getNode(1).pause(SECOND);
      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (int index : new int[] {0, 2, 3}) {
        for (Question question : listQuestions()) {
          Request request = new Request(List.of(question), snapshotId, null, null, null);
          replies.add(cluster.sendRead(cluster.getNode(index), request));
        }
      }
      cluster.scheduler.runFor(200 * MILLISECOND);

      assertThat(replies).allMatch(reply -> reply.isDone() && reply.join().answer() != null);
    }
  }

  @ScriptedTest
  void replicaCountChangesWithoutARefusalAndSurvivesRestarts(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, LakeConfig.ALL_REPLICAS, 60_000)) {
      List<Machine> nodes = cluster.simulation.machines;
      while (nodes.size() < 4) {
        cluster.addNode(Role.SERVE);
      }
      for (int replicaCount : new int[] {1, 2, LakeConfig.ALL_REPLICAS, 2}) {
        cluster.commitCommand(nodes.getFirst(), new Command.SetReplicas(replicaCount));
        for (int i = 0; i < 15; i++) {
          long snapshotId = cluster.commitRequest(nodes.getFirst());
          for (Machine node : nodes) {
            assertThat(node.isReady()).isTrue();
            cluster.readAnswer(node, new Request(listQuestions(), snapshotId, null, null, null));
          }
          cluster.scheduler.runFor(100 * MILLISECOND);
        }
        int shardCount = 2 * Math.min(replicaCount, nodes.size());
        cluster.waitUntil(
            "each node has shard_count=" + shardCount,
            () -> nodes.stream().allMatch(node -> countShards(node) == shardCount));
      }
      nodes.forEach(Machine::crash);
      nodes.forEach(Machine::start);
      cluster.waitUntilReady();

      assertThat(nodes).allMatch(node -> countShards(node) == 4);
    }
  }

  private static int countShards(Machine node) {
    Cluster cluster = node.getCluster();
    return BitSet.valueOf(cluster.peers().getServeProgress(cluster.self()).shardIds())
        .cardinality();
  }

  /** Reads each commit's tiles one by one, and as a page. */
  private static void commitAndRead(ScriptedCluster cluster, Machine node, int commitCount) {
    for (int i = 0; i < commitCount; i++) {
      long snapshotId = cluster.commitRequest(node);
      cluster.readAnswer(node, new Request(listQuestions(), snapshotId, null, null, null));
      for (Question question : listQuestions()) {
        cluster.readAnswer(node, new Request(List.of(question), snapshotId, null, null, null));
      }
      cluster.scheduler.runFor(100 * MILLISECOND);
    }
  }

  /** Returns the totals and each seller's series. */
  private static List<Question> listQuestions() {
    List<Question> questions = new ArrayList<>();
    questions.add(new Question(VIEW_NAME, null, false, true));
    for (long sellerId = 0; sellerId < EventModel.SELLER_COUNT; sellerId++) {
      questions.add(new Question(VIEW_NAME, sellerId, false, true));
    }
    return questions;
  }
}
