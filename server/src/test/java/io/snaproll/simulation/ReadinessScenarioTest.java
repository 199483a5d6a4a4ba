package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a load balancer sees that checks readiness and retries a read once. */
class ReadinessScenarioTest {
  private static final long FAULT_MICROS = 15 * SECOND;

  @ParameterizedTest(name = "node {0}, which loses the store too: {1}")
  @CsvSource({"2, false", "2, true", "0, true"})
  void partitionedNodeRefusesEarlyAndIsUnreadyWithinASecond(int nodeIndex, boolean losesStore) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000)) {
      Machine victim = cluster.getNode(nodeIndex);
      sendWritesForever(cluster);
      cluster.scheduler.runFor(SECOND);
      long startMicros = cluster.scheduler.getNowMicros();
      cluster.partitionFromPeers(victim, FAULT_MICROS);
      victim.cutStore(losesStore ? startMicros + FAULT_MICROS : 0);

      cluster.scheduler.runFor(350 * MILLISECOND);
      long snapshotId = victim.getServedSnapshotId() + 1;
      assertThat(readWithin50Millis(cluster, victim, snapshotId).refusal())
          .hasMessageContaining("retry on another node");
      cluster.scheduler.runFor(startMicros + SECOND - cluster.scheduler.getNowMicros());
      assertOnlyUnreadyNode(cluster, victim, FAULT_MICROS - SECOND);
      cluster.waitUntilReady();
    }
  }

  @ScriptedTest
  void partitionedLeaderIsUnreadyWithinASecondOfItsReplacement(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      sendWritesForever(cluster);
      cluster.partitionFromPeers(cluster.getNode(0), FAULT_MICROS);
      cluster.waitUntil("another node leads", () -> !cluster.getLeader().nodeId().equals("n0"));

      cluster.scheduler.runFor(SECOND);
      assertOnlyUnreadyNode(cluster, cluster.getNode(0), 12 * SECOND);
    }
  }

  @ParameterizedTest(name = "{0} nodes")
  @CsvSource({"2", "3", "7"})
  void survivorsOfTheLeaderStayReady(int nodeCount) {
    try (ScriptedCluster cluster = new ScriptedCluster(1, nodeCount, ALL_REPLICAS, 60_000)) {
      sendWritesForever(cluster);
      cluster.scheduler.runFor(SECOND);
      cluster.getNode(0).crash();

      assertOnlyUnreadyNode(cluster, cluster.getNode(0), FAULT_MICROS);
    }
  }

  @ScriptedTest
  void slowNodeForwardsReadsAndIsUnreadyWithinASecond(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine victim = cluster.getNode(2);
      victim.slowDownExecutor("apply", 5 * SECOND);
      sendWritesForever(cluster);
      long snapshotId = cluster.commitRequest(cluster.getNode(1));
      cluster.scheduler.runFor(200 * MILLISECOND);

      assertThat(victim.getServedSnapshotId()).isLessThan(snapshotId);
      assertThat(readWithin50Millis(cluster, victim, snapshotId).refusal()).isNull();
      cluster.scheduler.runFor(750 * MILLISECOND);
      assertOnlyUnreadyNode(cluster, victim, 3 * SECOND);
    }
  }

  @ScriptedTest
  void nodeWithLateHeartbeatsWaitsForASnapshotWhileMessagesArrive(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      for (Machine machine : cluster.simulation.machines) {
        machine.slowDownExecutor("heartbeat", 30 * MILLISECOND);
      }
      Machine follower = cluster.getNode(1);
      for (int i = 0; i < 30; i++) {
        long nextId = cluster.commitRequest(follower) + 1;
        var reply = cluster.sendRead(follower, createRequest("orders_daily", nextId, null));
        cluster.scheduler.runFor(50 * MILLISECOND);
        cluster.commitRequest(follower);

        assertThat(cluster.awaitResult(reply).refusal()).isNull();
      }
    }
  }

  @ScriptedTest
  void equallyStaleNodesWithLateHeartbeatsStayReady(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      List<Machine> machines = cluster.simulation.machines;
      for (Machine machine : machines) {
        machine.slowDownExecutor("apply", 10 * SECOND);
        // The delay applies to each of the clock reads in a tick.
        machine.slowDownExecutor("heartbeat", 30 * MILLISECOND);
      }
      sendWritesForever(cluster);

      cluster.assertInvariant(
          "every node is ready", 8 * SECOND, () -> machines.stream().allMatch(Machine::isReady));
    }
  }

  @ScriptedTest
  void nodesAreUnreadyButAnswerInAnOutageOfTheLake(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      List<Machine> machines = cluster.simulation.machines;
      long snapshotId = cluster.commitRequest(cluster.getNode(1));
      sendWritesForever(cluster);
      cluster.scheduler.runFor(SECOND);
      cluster.commitRequest(cluster.getNode(0));
      machines.forEach(machine -> machine.cutStore(cluster.scheduler.getNowMicros() + 30 * SECOND));

      cluster.assertInvariant(
          "every node is ready", 8 * SECOND, () -> machines.stream().allMatch(Machine::isReady));
      cluster.scheduler.runFor(2_100 * MILLISECOND);
      cluster.assertInvariant(
          "no node is ready", 19 * SECOND, () -> machines.stream().noneMatch(Machine::isReady));
      for (Machine machine : machines) {
        cluster.readAnswer(machine, createRequest("orders_daily", snapshotId, null));
      }
      cluster.waitUntilReady();
    }
  }

  @ScriptedTest
  void nodeThatAloneLacksTheLakeBecomesUnready(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      cluster.getNode(2).cutStore(Long.MAX_VALUE);
      cluster.scheduler.runFor(10_100 * MILLISECOND);

      assertOnlyUnreadyNode(cluster, cluster.getNode(2), 5 * SECOND);
    }
  }

  @ScriptedTest
  void nodesStayReadyForRequestsUnlessAnotherReachesTheLake(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      List<Machine> machines = cluster.simulation.machines;
      sendWritesForever(cluster);
      machines.forEach(machine -> machine.cutStore(cluster.scheduler.getNowMicros() + 15 * SECOND));
      cluster.getNode(2).cutStore(Long.MAX_VALUE);

      cluster.assertInvariant(
          "every node is ready for requests",
          14 * SECOND,
          () -> machines.stream().allMatch(Machine::isReadyForRequests));
      cluster.scheduler.runFor(4 * SECOND);
      assertThat(machines)
          .extracting(Machine::isReadyForRequests)
          .containsExactly(true, true, false);
    }
  }

  @ScriptedTest
  void nodeWithoutPeersAndLakeIsNotReadyForRequests(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine victim = cluster.getNode(0);
      sendWritesForever(cluster);
      assertThat(victim.isReadyForRequests()).isTrue();
      cluster.partitionFromPeers(victim, FAULT_MICROS);
      victim.cutStore(cluster.scheduler.getNowMicros() + FAULT_MICROS);

      cluster.scheduler.runFor(SECOND);
      cluster.assertInvariant(
          "n0 is not ready for requests",
          FAULT_MICROS - SECOND,
          () -> !victim.isReadyForRequests());
      cluster.waitUntil("n0 is ready for requests", victim::isReadyForRequests);
    }
  }

  @ScriptedTest
  void returningNodeIsReadyForRequestsBeforeItHasItsKeyBuckets(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine victim = cluster.getNode(2);
      sendWritesForever(cluster);
      victim.crash();
      victim.start();
      victim.stallExecutor("index-restore");

      cluster.waitUntil("n2 is ready for requests", victim::isReadyForRequests);
      cluster.readAnswer(
          victim, createRequest("orders_daily", cluster.commitRequest(victim), null));
      assertThat(victim.isReady()).isFalse();
    }
  }

  @ScriptedTest
  void nodeThatLagsRepeatedlyGetsNoRequestsUntilItIsNeeded(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine victim = cluster.getNode(2);
      sendWritesForever(cluster);
      for (int i = 0; i < 2; i++) {
        assertThat(victim.isReadyForRequests()).isTrue();
        cluster.partitionFromPeers(victim, 2 * SECOND);
        cluster.scheduler.runFor(1_500 * MILLISECOND);
        assertThat(victim.isReady() || victim.isReadyForRequests()).isFalse();
        cluster.waitUntilReady();
      }

      cluster.waitUntil(
          "n2 has its peers' heartbeats", victim.getCluster().health()::areOtherServersFresh);
      cluster.assertInvariant(
          "n2 gets no requests", 2 * SECOND, () -> !victim.isReadyForRequests());
      cluster.getNode(1).crash();
      cluster.scheduler.runFor(SECOND);
      assertThat(victim.isReadyForRequests()).isTrue();
    }
  }

  private static void assertOnlyUnreadyNode(
      ScriptedCluster cluster, Machine victim, long durationMicros) {
    cluster.assertInvariant(
        "only " + victim.getNodeId() + " is not ready",
        durationMicros,
        () ->
            cluster.simulation.machines.stream()
                .allMatch(machine -> machine.isReady() != machine.equals(victim)));
  }

  private static Reply readWithin50Millis(
      ScriptedCluster cluster, Machine machine, long minSnapshotId) {
    var reply = cluster.sendRead(machine, createRequest("orders_daily", minSnapshotId, null));
    cluster.scheduler.runFor(50 * MILLISECOND);
    assertThat(reply).isDone();
    return reply.join();
  }

  private static void sendWritesForever(ScriptedCluster cluster) {
    cluster.simulation.writes.sendRequestTo(cluster.getNode(1), _ -> {});
    cluster.scheduler.schedule(100 * MILLISECOND, () -> sendWritesForever(cluster));
  }
}
