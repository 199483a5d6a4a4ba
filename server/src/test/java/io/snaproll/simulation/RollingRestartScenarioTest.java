package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member.Role;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A rolling restart in simulated time, where only the restarts can cause a refusal. */
class RollingRestartScenarioTest {
  private static final long REQUEST_INTERVAL_MICROS = 200 * MILLISECOND;
  private static final long TIMEOUT_MICROS = 30 * SECOND;

  private final List<CompletableFuture<Reply>> replies = new ArrayList<>();
  private long acknowledgedSnapshotId;

  @ScriptedTest
  void otherNodesAnswerEveryReadOfTheLatestWrite(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 10_000)) {
      cluster.addNode(Role.SERVE);
      cluster.addNode(Role.INGEST);

      // A node returns before or after the leader has removed it, which takes 10 s.
      for (long downtimeMicros : List.of(2 * SECOND, 13 * SECOND)) {
        for (Machine machine : cluster.simulation.machines) {
          restartUnderLoad(cluster, machine, downtimeMicros);
        }
      }

      assertThat(replies.stream().map(cluster::awaitResult).map(Reply::refusal))
          .hasSizeGreaterThan(500)
          .containsOnlyNulls();
    }
  }

  private void restartUnderLoad(ScriptedCluster cluster, Machine machine, long downtimeMicros) {
    List<Machine> otherMachines = new ArrayList<>(cluster.simulation.machines);
    otherMachines.remove(machine);
    long startSnapshotId = acknowledgedSnapshotId;
    machine.beginShutdown();
    sendRequestsFor(cluster, otherMachines, SECOND);
    machine.crash();
    sendRequestsFor(cluster, otherMachines, downtimeMicros);
    assertThat(acknowledgedSnapshotId).isGreaterThan(startSnapshotId);
    machine.start();
    sendRequestsUntil(cluster, otherMachines, machine::isReady);
    sendRequestsFor(cluster, cluster.simulation.machines, SECOND);
  }

  private void sendRequestsFor(
      ScriptedCluster cluster, List<Machine> machines, long durationMicros) {
    long endMicros = cluster.scheduler.getNowMicros() + durationMicros;
    sendRequestsUntil(cluster, machines, () -> cluster.scheduler.getNowMicros() >= endMicros);
  }

  private void sendRequestsUntil(
      ScriptedCluster cluster, List<Machine> machines, BooleanSupplier condition) {
    List<Machine> ingestMachines =
        machines.stream().filter(machine -> machine.hasRole(Role.INGEST)).toList();
    long deadlineMicros = cluster.scheduler.getNowMicros() + TIMEOUT_MICROS;
    while (!condition.getAsBoolean()) {
      assertThat(cluster.scheduler.getNowMicros()).isLessThan(deadlineMicros);
      cluster.simulation.writes.sendRequestTo(
          cluster.scheduler.drawElement(ingestMachines),
          snapshotId -> acknowledgedSnapshotId = Math.max(acknowledgedSnapshotId, snapshotId));
      for (Machine machine : machines) {
        if (machine.hasRole(Role.SERVE)) {
          replies.add(
              cluster.sendRead(
                  machine, createRequest("orders_daily", acknowledgedSnapshotId, null)));
        }
      }
      cluster.scheduler.runFor(REQUEST_INTERVAL_MICROS);
    }
  }
}
