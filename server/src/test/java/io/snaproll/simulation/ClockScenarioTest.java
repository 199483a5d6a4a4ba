package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;

/** Past defects of the log clock, the wall clock and the monotonic clock. */
class ClockScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void slowLogWriteDoesNotShortenTheRetention(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 8_000)) {
      Machine node = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(node);
      node.stallNextWrite("log/", 4 * SECOND);
      assertThat(cluster.commitRequest(node)).isEqualTo(snapshotId + 1);

      assertExpiresAfter(cluster, node, snapshotId, 8_000);
    }
  }

  @ScriptedTest
  void successorOfARestartedLeaderKeepsPinsAndSnapshots(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 20_000)) {
      Machine leader = cluster.getNode(0);
      Machine follower = cluster.getNode(1);
      // The new process continues from the last entry, so its log clock lacks the idle time.
      cluster.scheduler.runFor(15 * SECOND);
      cluster.restartNode(leader);
      assertThat(cluster.getLeader()).isEqualTo(leader.getCluster().self());
      var principal = Caller.LOCAL.getPrincipal();
      long snapshotId = cluster.commitRequest(leader);
      cluster.commitCommand(leader, new Command.CreatePin("pin", snapshotId, 10_000, principal));

      leader.crash();
      cluster.commitRequest(follower);

      assertThat(cluster.commitCommand(follower, new Command.RenewPin("pin", 1_000, principal)))
          .isInstanceOf(Outcome.Held.class);
      assertExpiresAfter(cluster, follower, snapshotId, 20_000);
    }
  }

  @ScriptedTest
  void newProcessDoesNotTakeStalenessFromItsWallClock(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(node);
      cluster.commitRequest(node);
      cluster.scheduler.runFor(5 * SECOND);
      node.setClockErrorMillis(-3_600_000);
      cluster.restartNode(node);

      Answer answer = cluster.readAnswer(node, createRequest(VIEW_NAME, 0, snapshotId));
      assertThat(answer.stalenessMillis()).isGreaterThanOrEqualTo(5_000);
    }
  }

  @ScriptedTest
  void oldSnapshotDoesNotTakeStalenessFromTheWallClock(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(node);
      for (int i = 0; i < 300; i++) {
        cluster.commitCommand(node, new Command.DeleteTag("absent"));
        cluster.scheduler.runFor(100 * MILLISECOND);
      }
      node.setClockErrorMillis(-3_600_000);

      Answer answer = cluster.readAnswer(node, createRequest(VIEW_NAME, 0, snapshotId));
      assertThat(answer.stalenessMillis()).isBetween(30_000L, 36_000L);
    }
  }

  @ScriptedTest
  void lostChangeLogIsRegeneratedUnderANegativeMonotonicClock(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      Storage storage = cluster.simulation.storage;
      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(65 * SECOND);
      assertThat(storage.list("index/")).isNotEmpty();
      node.crash();
      for (String prefix : List.of("changelog/", "checkpoints/")) {
        storage.list(prefix).forEach(storage::delete);
      }

      node.start(-1L << 40);
      cluster.waitUntilReady();

      cluster.readAnswer(node, createRequest(VIEW_NAME, snapshotId, null));
      assertThat(cluster.scheduler.getCoverageCounts()).containsKey(Coverage.REGENERATION);
    }
  }

  @ScriptedTest
  void replacedNodesWithOneWrongClockDoNotOutvoteTheRunningNodes(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      long startMillis = node.getCluster().state().getLatest().commitTimeMillis();
      for (int i = 0; i < 4; i++) {
        cluster.simulation.addMachine(List.of(Member.Role.SERVE));
        Machine reader = cluster.simulation.machines.getLast();
        reader.setClockErrorMillis(2 * 86_400_000L);
        reader.crash();
        reader.start();
        cluster.waitUntil("the reader joins", () -> cluster.isMember(reader));
        cluster.scheduler.runFor(10 * SECOND);
        cluster.commitRequest(node);
        reader.crash();
        cluster.scheduler.runFor(2 * SECOND);
      }

      assertThat(node.getCluster().state().getLatest().commitTimeMillis() - startMillis)
          .isLessThan(3_600_000);
    }
  }

  private static void assertExpiresAfter(
      ScriptedCluster cluster, Machine node, long snapshotId, long retentionMillis) {
    cluster.waitUntil(
        "snapshot " + snapshotId + " expires",
        () -> node.getCluster().state().getOldestRetainedSnapshotId() > snapshotId);
    assertThat(cluster.simulation.history.getStalenessMillis(snapshotId))
        .isGreaterThanOrEqualTo(retentionMillis);
    Reply reply =
        cluster.awaitResult(cluster.sendRead(node, createRequest(VIEW_NAME, 0, snapshotId)));
    assertThat(reply.refusal().code()).isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }
}
