package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Member.Role;
import io.snaproll.merge.RowLookups.FoundRow;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.testing.ExpectedFailure;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that can read the lake but not write to it. */
class UnwritableLakeScenarioTest {
  private static final String ALL_KEYS = "";

  @ParameterizedTest(name = "denied prefix \"{0}\"")
  @ValueSource(strings = {ALL_KEYS, "log/"})
  void leaderWhoseAppendsFailIsReplaced(String keyPrefix) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000)) {
      cluster.getNode(0).denyWrites(keyPrefix);
      long startMicros = cluster.scheduler.getNowMicros();

      cluster.commitRequest(cluster.getNode(1));

      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(3 * SECOND);
      assertThat(cluster.getLeader().nodeId()).isNotEqualTo("n0");
    }
  }

  @ScriptedTest
  void leaderWhoseAppendHangsIsReplaced(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      cluster.getNode(0).stallNextWrite("log/", 100 * SECOND);
      long startMicros = cluster.scheduler.getNowMicros();

      cluster.commitRequest(cluster.getNode(1));

      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(7 * SECOND);
    }
  }

  @Test
  void readOnlyMaintainerIsUnreadyAndReplacedUntilItCanWrite() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000)) {
      Machine maintainer = cluster.getNode(1);
      maintainer.denyWrites(ALL_KEYS);
      Storage storage = cluster.simulation.storage;

      for (int i = 0; i < 400 && !hasPack(storage); i++) {
        cluster.commitRequest(cluster.getNode(0));
        cluster.scheduler.runFor(SECOND);
      }

      assertThat(hasPack(storage)).as("another node has written a pack").isTrue();
      assertThat(cluster.simulation.machines)
          .extracting(machine -> machine.isReady() || machine.isReadyForRequests())
          .containsExactly(true, false, true);
      maintainer.denyWrites(null);
      cluster.waitUntilReady();
    }
  }

  @ScriptedTest
  void nodesStayReadyWhileNoneCanWrite(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      List<Machine> machines = cluster.simulation.machines;
      long snapshotId = cluster.commitRequest(cluster.getNode(1));
      machines.forEach(machine -> machine.denyWrites("log/"));
      cluster.simulation.writes.sendRequestTo(cluster.getNode(1), _ -> {});
      cluster.scheduler.runFor(SECOND);
      machines.forEach(machine -> machine.denyWrites(ALL_KEYS));

      cluster.assertInvariant(
          "every node is ready", 20 * SECOND, () -> machines.stream().allMatch(Machine::isReady));

      cluster.readAnswer(cluster.getNode(2), createRequest("orders_daily", snapshotId, null));
      machines.forEach(machine -> machine.denyWrites(null));
      cluster.commitRequest(cluster.getNode(2));
    }
  }

  @Test
  void oneOfSixMergeNodesAnswersAfterARestartOnAReadOnlyLake() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 6, ALL_REPLICAS, 60_000)) {
      assertAnswerAfterReadOnlyRestart(cluster, cluster.getNode(5));
    }
  }

  @Test
  void readerAnswersAfterARestartOnAReadOnlyLake() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      assertAnswerAfterReadOnlyRestart(cluster, cluster.addNode(Role.SERVE));
    }
  }

  @Test
  void readerBehindARelayAnswersAfterARestartOnAReadOnlyLake() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      Machine relay = cluster.addNode(Role.SERVE);
      Machine reader = cluster.addNode(Role.SERVE);
      assertAnswerAfterReadOnlyRestart(cluster, relay, reader);
    }
  }

  @ParameterizedTest(name = "restarted nodes {0}")
  @ValueSource(strings = {"3", "2", "12", "0123"})
  void everyNodeLooksUpRowsAfterRestartsOnAReadOnlyLake(String restartedIndexes) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000)) {
      cluster.addNode(Role.SERVE);
      assertAnswerAfterReadOnlyRestart(
          cluster,
          restartedIndexes
              .chars()
              .mapToObj(digit -> cluster.getNode(digit - '0'))
              .toArray(Machine[]::new));
      cluster.scheduler.runFor(3 * SECOND);

      for (Machine machine : cluster.simulation.machines) {
        for (int id = 0; id < 12; id++) {
          assertThat(lookUpRow(cluster, machine, id))
              .as("the lookup of id=%d on %s", id, machine.getNodeId())
              .isNotNull()
              .extracting(FoundRow::snapshotId)
              .isEqualTo(machine.getCluster().state().getLatest().id());
        }
      }
    }
  }

  @ParameterizedTest(name = "{0} replicas")
  @ValueSource(ints = {1, 2})
  void restartedNodeServesEveryShardUntilTheLakeIsWritable(int replicaCount) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, replicaCount, 60_000)) {
      Machine restarted = cluster.getNode(2);
      assertPartitionedAnswer(cluster, restarted, restarted);

      cluster.simulation.machines.forEach(machine -> machine.denyWrites(null));

      Cluster node = restarted.getCluster();
      cluster.waitUntil(
          "the node serves only its assigned shards",
          () ->
              BitSet.valueOf(node.peers().getServeProgress(node.self()).shardIds())
                  .equals(node.state().getMembership().getShardIds(restarted.getNodeId())));
      cluster.waitUntilReady();
      long snapshotId = cluster.commitRequest(restarted);
      cluster.readAnswer(restarted, createRequest("orders_daily", snapshotId, null));
    }
  }

  @Test
  @ExpectedFailure("the refusal of n0")
  void peerAnswersForTheOnlyReplicaAfterItsRestartOnAReadOnlyLake() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, 1, 60_000)) {
      assertPartitionedAnswer(cluster, cluster.getNode(2), cluster.getNode(0));
    }
  }

  private static void assertPartitionedAnswer(
      ScriptedCluster cluster, Machine restarted, Machine queried) {
    long snapshotId = cluster.commitRequest(cluster.getNode(0));
    cluster.simulation.machines.forEach(machine -> machine.denyWrites(ALL_KEYS));
    restarted.crash();
    restarted.start();
    cluster.waitUntil("the node has read the log", restarted::hasNode);
    restarted.getCluster().ownMembership().markLakeUnwritable();
    cluster.scheduler.runFor(20 * SECOND);

    ScriptedCluster.Reply reply =
        cluster.awaitResult(
            cluster.sendRead(queried, createRequest("orders_daily", snapshotId, null)));
    assertThat(reply.refusal()).as("the refusal of %s", queried.getNodeId()).isNull();
  }

  /** Returns null if the lookup is refused. */
  private static FoundRow lookUpRow(ScriptedCluster cluster, Machine machine, int id) {
    Table table = machine.getCluster().lake().schema().tables().getFirst();
    CompletableFuture<FoundRow> result = new CompletableFuture<>();
    machine.<FoundRow>call(
        (node, _) ->
            node.getRowLookups()
                .lookUpRow(RowText.parseKey(table, List.of(Integer.toString(id))), 0),
        (row, _) -> result.complete(row));
    return cluster.awaitResult(result);
  }

  private static void assertAnswerAfterReadOnlyRestart(
      ScriptedCluster cluster, Machine... restarted) {
    List<Machine> machines = cluster.simulation.machines;
    cluster.scheduler.runFor(5 * SECOND);
    machines.forEach(other -> other.denyWrites("changelog/"));
    long snapshotId = cluster.commitRequest(cluster.getNode(0));
    machines.forEach(other -> other.denyWrites(ALL_KEYS));
    Arrays.stream(restarted).forEach(Machine::crash);
    for (Machine machine : restarted) {
      machine.start();
      cluster.waitUntil("the node has read the log", machine::hasNode);
      machine.getCluster().ownMembership().markLakeUnwritable();

      cluster.waitUntil(
          "the restarted node serves the last commit",
          () -> machine.getServedSnapshotId() >= snapshotId);
      cluster.readAnswer(machine, createRequest("orders_daily", snapshotId, null));
    }
  }

  private static boolean hasPack(Storage storage) {
    return storage.list("data/").stream().anyMatch(key -> key.contains("/packed/"));
  }
}
