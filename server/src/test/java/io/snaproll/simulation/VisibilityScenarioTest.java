package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Member.Role;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.simulation.ScriptedCluster.Reply;
import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What writers and readers see when the views are slow, though no node has failed. */
class VisibilityScenarioTest {
  @ScriptedTest
  void acknowledgementWaitsWhileAnEarlierCommitIsOverdue(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      node.stallExecutor("apply");
      long startMicros = cluster.scheduler.getNowMicros();
      cluster.commitRequest(node);
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(SECOND);

      node.stallNextWrite("data/", 2 * SECOND);
      cluster.commitRequest(node);
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isBetween(7 * SECOND, 8 * SECOND);
    }
  }

  @ScriptedTest
  void nodeGivesNoAnswerAboveTheDefaultLimitAfterItsPause(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine reader = cluster.addNode(Role.SERVE);
      reader.pause(20 * SECOND);
      reader.slowDownExecutor("apply", 300 * MILLISECOND);
      cluster.commitRequest(cluster.getNode(0));
      cluster.scheduler.runFor(19 * SECOND);

      List<CompletableFuture<Reply>> replies = new ArrayList<>();
      for (int i = 0; i < 150; i++) {
        replies.add(cluster.sendRead(reader, createRequest("orders_daily", 0, null)));
        cluster.scheduler.runFor(20 * MILLISECOND);
      }

      assertThat(
              replies.stream()
                  .map(cluster::awaitResult)
                  .map(Reply::answer)
                  .filter(Objects::nonNull))
          .isNotEmpty()
          .allMatch(answer -> answer.stalenessMillis() <= 10_000);
    }
  }

  @ScriptedTest
  void exportMayScanForLongerThanTheDefaultLimit(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 600_000)) {
      Machine machine = cluster.getNode(0);
      cluster.commitRequest(machine);
      machine.slowDownExecutor("scan", 200 * MILLISECOND);
      CompletableFuture<Reply> reply = new CompletableFuture<>();
      machine.<Answer>call(
          (node, loop) -> {
            Cluster process = node.getCluster();
            Query query = node.getServe().parse(Caller.LOCAL, "orders_daily?format=csv");
            RequestContext context =
                new RequestContext(
                    process.environment(), process.memory(), MemoryPool.QUERIES, "a");
            return node.getServe().read(List.of(query), query.options(), loop, context);
          },
          (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
      // The scan has then left the queue, in which it may wait for less than a second.
      cluster.scheduler.runFor(300 * MILLISECOND);
      machine.slowDownExecutor("scan", 12 * SECOND);
      cluster.scheduler.runFor(SECOND);
      machine.slowDownExecutor("scan", 0);
      cluster.commitRequest(machine);

      assertThat(cluster.awaitResult(reply).refusal()).isNull();
      assertThat(reply.join().answer().stalenessMillis()).isGreaterThan(10_000);
    }
  }

  @ScriptedTest
  void readThatLacksAnOldCommitIsRefusedUnlessTheLakeIsUnreachable(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      var request = createRequest("orders_daily", 0, null);
      node.stallExecutor("apply");
      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(9 * SECOND);
      assertThat(cluster.readAnswer(node, request).snapshotId()).isLessThan(snapshotId);

      cluster.scheduler.runFor(SECOND + MILLISECOND);
      assertThat(cluster.awaitResult(cluster.sendRead(node, request)).refusal())
          .hasMessageContaining("allow that with max_staleness_ms");

      node.cutStore(cluster.scheduler.getNowMicros() + 20 * SECOND);
      cluster.scheduler.runFor(6 * SECOND);
      assertThat(cluster.readAnswer(node, request).stalenessMillis()).isGreaterThan(16_000);
    }
  }

  @ScriptedTest
  void lastMergedSnapshotDoesNotExpireWhileTheMergeNodeIsDown(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 0, ALL_REPLICAS, 2_000)) {
      cluster.simulation.addMachine(List.of(Role.INGEST, Role.SERVE));
      Machine merger = cluster.addNode(Role.MERGE);
      Machine server = cluster.getNode(0);
      long snapshotId = cluster.commitRequest(server);
      var request = createRequest("orders_daily", snapshotId, null);
      cluster.readAnswer(server, request);

      merger.crash();
      cluster.scheduler.runFor(20 * SECOND);

      Answer answer = cluster.readAnswer(server, request);
      assertThat(answer.stalenessMillis()).isGreaterThan(15_000);
      cluster.readAnswer(server, createRequest("orders_daily", 0, answer.snapshotId()));
      var history = cluster.simulation.history;
      assertThat(history.getState().getOldestRetainedSnapshotId()).isEqualTo(answer.snapshotId());
      // Only the leader's proofs of life, twice a second; the overdue expiry causes no entry.
      assertThat(history.getLatestSnapshotId()).isLessThan(snapshotId + 50);

      merger.start();
      cluster.waitUntil(
          "the snapshot expires",
          () -> history.getState().getOldestRetainedSnapshotId() > answer.snapshotId());
    }
  }

  @ScriptedTest
  void soleReaderAnswersFromItsCheckpointWhileItCatchesUp(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 0, ALL_REPLICAS, 600_000)) {
      cluster.simulation.addMachine(List.of(Role.INGEST, Role.MERGE));
      Machine reader = cluster.addNode(Role.SERVE);
      Machine writer = cluster.getNode(0);
      long checkpointedId = cluster.commitRequest(writer);
      cluster.scheduler.runFor(40 * SECOND);
      reader.crash();
      writer.slowDownExecutor("merge", 15 * SECOND);
      long missedId = cluster.commitRequest(writer);
      reader.start();
      cluster.scheduler.runFor(3 * SECOND);

      Answer answer =
          cluster.readAnswer(reader, createRequest("orders_daily", checkpointedId, null));
      assertThat(answer.snapshotId()).isLessThan(missedId);
      assertThat(reader.isReady()).isFalse();
      long startMicros = cluster.scheduler.getNowMicros();
      var sessionRead = createRequest("orders_daily", missedId, null);
      assertThat(cluster.awaitResult(cluster.sendRead(reader, sessionRead)).refusal())
          .hasMessageContaining("is catching up");
      assertThat(cluster.scheduler.getNowMicros() - startMicros).isLessThan(20 * MILLISECOND);
      var freshRead = new ReadClients.Request(sessionRead.questions(), 0, null, null, 2_000L);
      assertThat(cluster.awaitResult(cluster.sendRead(reader, freshRead)).refusal())
          .hasMessageContaining("above max_staleness_ms");

      writer.slowDownExecutor("merge", 0);
      cluster.waitUntilReady();
      cluster.readAnswer(reader, sessionRead);
    }
  }

  @ScriptedTest
  void onlyANodeThatNoPeerReplacesSkipsItsWarmUp(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      cluster.commitRequest(cluster.getNode(0));
      restartWithSlowRestore(cluster, List.of(cluster.getNode(1)));
      assertThat(cluster.getNode(1).hasRestoredInOutage()).isFalse();

      restartWithSlowRestore(cluster, cluster.simulation.machines);
      assertThat(cluster.simulation.machines).allMatch(Machine::hasRestoredInOutage);
    }
  }

  private static void restartWithSlowRestore(ScriptedCluster cluster, List<Machine> machines) {
    machines.forEach(Machine::crash);
    machines.forEach(Machine::start);
    for (int index = 0; index < machines.size(); index++) {
      machines.get(index).slowDownExecutor("restore", (4 + 5 * index) * SECOND);
    }
    cluster.scheduler.runFor(2 * SECOND);
    machines.forEach(machine -> machine.slowDownExecutor("restore", 0));
    cluster.waitUntilReady();
  }

  /** An acknowledgement cannot wait without a bound, so a starved node breaks the 10 s. */
  @Test
  @ExpectedFailure("the served snapshot 10 s after the acknowledgement")
  void commitIsVisibleInTimeOnAStarvedNode() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      Machine node = cluster.getNode(0);
      node.slowDownExecutor("apply", 20 * SECOND);

      long snapshotId = cluster.commitRequest(node);
      cluster.scheduler.runFor(10 * SECOND);

      assertThat(node.getServedSnapshotId())
          .as("the served snapshot 10 s after the acknowledgement")
          .isGreaterThanOrEqualTo(snapshotId);
    }
  }
}
