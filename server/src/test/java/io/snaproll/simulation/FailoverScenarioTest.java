package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.Member;

/** Past defects of the failure detector, the leadership and the membership. */
class FailoverScenarioTest {
  @ScriptedTest
  void failedMemberIsRemovedAlthoughTheLeadershipKeepsMoving(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, 1, 60_000)) {
      long snapshotId = cluster.commitRequest(cluster.getNode(0));
      cluster.getNode(2).crash();
      for (int term = 1; term <= 7; term++) {
        Machine successor = cluster.getNode(term % 2);
        Member member = successor.getCluster().self();
        cluster.commitCommand(successor, new Command.ClaimLeadership(member));
        assertThat(cluster.getLeader()).isEqualTo(member);
        cluster.scheduler.runFor(4 * SECOND);
      }

      assertThat(cluster.isMember(cluster.getNode(2))).isFalse();
      cluster.readAnswer(cluster.getNode(0), createRequest("orders_daily", snapshotId, null));
    }
  }

  @ScriptedTest
  void heartbeatsForAnEarlierProcessDoNotHideLivePeers(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Member leader = cluster.getLeader();
      Machine restarted = cluster.getNode(1);
      cluster.restartNode(restarted);
      cluster.scheduler.runFor(SECOND);

      cluster.assertInvariant(
          "the first leader leads, and is live for the restarted node",
          12 * SECOND,
          () ->
              cluster.getLeader().equals(leader) && restarted.getCluster().peers().isLive(leader));
    }
  }

  @ScriptedTest
  void leaderWithoutPeersAndStoreRemovesNoHealthyMember(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine leader = cluster.getNode(0);
      cluster.partitionFromPeers(leader, 14 * SECOND);
      leader.cutStore(cluster.scheduler.getNowMicros() + 14 * SECOND);

      cluster.assertInvariant(
          "the healthy nodes are members",
          20 * SECOND,
          () -> cluster.isMember(cluster.getNode(1)) && cluster.isMember(cluster.getNode(2)));
      cluster.waitUntilReady();
    }
  }

  @ScriptedTest
  void leaderWithoutTheStoreIsReplacedAfterTwoSeconds(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      long startMicros = cluster.scheduler.getNowMicros();
      Member leader = cluster.getLeader();
      cluster.getNode(0).cutStore(Long.MAX_VALUE);

      cluster.waitUntil("another node leads", () -> !cluster.getLeader().equals(leader));
      cluster.commitRequest(cluster.getNode(1));
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(2_500 * MILLISECOND);
    }
  }

  @ScriptedTest
  void nodeWithoutTheStoreGetsMissedEntriesFromTheLeader(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      Machine deposed = cluster.getNode(0);
      deposed.cutStore(Long.MAX_VALUE);
      cluster.commitRequest(cluster.getNode(1));
      cluster.partitionFromPeers(deposed, 200 * MILLISECOND);
      cluster.commitRequest(cluster.getNode(1));
      cluster.scheduler.runFor(200 * MILLISECOND);

      long snapshotId = cluster.commitRequest(cluster.getNode(1));
      cluster.scheduler.runFor(SECOND);
      assertThat(deposed.getCluster().state().getLatest().id()).isGreaterThanOrEqualTo(snapshotId);
    }
  }
}
