package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member;

/** The leadership stays when all nodes are slow, and moves when only the leader is. */
class OverloadScenarioTest {
  private static final int OVERLOAD_SECONDS = 60;

  @ScriptedTest
  void leadershipStaysOnASlowStore(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      slowDownStore(cluster);

      assertThat(countLeaderChanges(cluster, () -> {})).isLessThanOrEqualTo(1);
    }
  }

  @ScriptedTest
  void leadershipStaysWhileAllNodesQueueTheirMessages(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      long[] delaysMicros = new long[3];
      cluster.simulation.network.setQueueDelayMicros(id -> delaysMicros[id.charAt(1) - '0']);
      Runnable changeDelays =
          () -> {
            for (int i = 0; i < delaysMicros.length; i++) {
              delaysMicros[i] = cluster.scheduler.random().nextLong(200, 700) * MILLISECOND;
            }
          };

      assertThat(countLeaderChanges(cluster, changeDelays)).isLessThanOrEqualTo(1);
    }
  }

  @ScriptedTest
  void leadershipStaysWhileAllNodesStallInTurn(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      int[] secondCount = {0};
      Runnable stallNextNode =
          () -> {
            if (secondCount[0]++ % 2 == 0) {
              cluster.getNode(secondCount[0] % 3).pause(1_600 * MILLISECOND);
            }
          };

      assertThat(countLeaderChanges(cluster, stallNextNode)).isLessThanOrEqualTo(1);
    }
  }

  @ScriptedTest
  void leaderIsReplacedIfOnlyItsStoreIsSlow(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      cluster.getNode(0).slowDownStore(() -> 1_500 * MILLISECOND);

      assertThat(measureFailoverMicros(cluster)).isLessThan(2_500 * MILLISECOND);
    }
  }

  @ScriptedTest
  void leaderIsReplacedIfOnlyItQueuesItsMessages(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      cluster.simulation.network.setQueueDelayMicros(id -> id.equals("n0") ? 2 * SECOND : 0);

      assertThat(measureFailoverMicros(cluster)).isLessThan(1_500 * MILLISECOND);
    }
  }

  @ScriptedTest
  void deadLeaderIsReplacedAtOnceAfterAStoreOutageAndAFollowersPause(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      long endMicros = cluster.scheduler.getNowMicros() + 5 * SECOND;
      cluster.simulation.machines.forEach(machine -> machine.cutStore(endMicros));
      cluster.getNode(1).pause(5 * SECOND);
      cluster.scheduler.runFor(7 * SECOND);
      cluster.getNode(0).crash();

      assertThat(measureFailoverMicros(cluster)).isLessThan(1_700 * MILLISECOND);
    }
  }

  @ScriptedTest
  void readOnlyLeaderIsReplacedOnASlowStore(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      cluster.simulation.machines.forEach(machine -> machine.slowDownStore(() -> SECOND / 3));
      cluster.getNode(0).denyWrites("");
      cluster.simulation.writes.sendRequestTo(cluster.getNode(1), _ -> {});

      assertThat(measureFailoverMicros(cluster)).isLessThan(15 * SECOND);
    }
  }

  private static void slowDownStore(ScriptedCluster cluster) {
    for (Machine machine : cluster.simulation.machines) {
      machine.slowDownStore(() -> cluster.scheduler.random().nextLong(100, 900) * MILLISECOND);
    }
  }

  /** Sends a write and runs {@code fault} in each second. */
  private static int countLeaderChanges(ScriptedCluster cluster, Runnable fault) {
    int changeCount = 0;
    Member leader = cluster.getLeader();
    for (int second = 0; second < OVERLOAD_SECONDS; second++) {
      fault.run();
      cluster.simulation.writes.sendRequestTo(cluster.getNode(second % 3), _ -> {});
      cluster.scheduler.runFor(SECOND);
      changeCount += cluster.getLeader().equals(leader) ? 0 : 1;
      leader = cluster.getLeader();
    }
    return changeCount;
  }

  private static long measureFailoverMicros(ScriptedCluster cluster) {
    long startMicros = cluster.scheduler.getNowMicros();
    cluster.waitUntil("another node leads", () -> !cluster.getLeader().nodeId().equals("n0"));
    return cluster.scheduler.getNowMicros() - startMicros;
  }
}
