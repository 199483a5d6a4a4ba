package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member.Role;
import java.util.Arrays;
import java.util.List;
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
      machine.getCluster().markLakeUnwritable();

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
