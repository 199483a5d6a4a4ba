package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import java.io.IOException;
import java.io.UncheckedIOException;

class DuplicateNodeIdScenarioTest {
  @ScriptedTest
  void duplicateWithASlowAdmissionStopsInsteadOfTheMember(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 60_000)) {
      Member member = cluster.getNode(1).getCluster().self();
      Member duplicate = new Member(member.nodeId(), 7, "duplicate", 9_000, member.roles());

      cluster.getNode(1).cutStore(cluster.scheduler.getNowMicros() + 4 * SECOND);
      startProcess(cluster.simulation, duplicate);

      cluster.assertInvariant(
          "the member keeps its node id",
          3 * SECOND,
          () ->
              member.equals(
                  cluster
                      .simulation
                      .history
                      .getState()
                      .getMembership()
                      .findMember(member.nodeId())));
      assertThatThrownBy(() -> cluster.scheduler.runFor(20 * SECOND))
          .hasStackTraceContaining("is in use by the node at " + member.formatUrl());
    }
  }

  private static SimulatedProcess startProcess(Simulation simulation, Member self) {
    Scheduler scheduler = simulation.scheduler;
    Scenario scenario = simulation.scenario;
    SimulatedProcess process = new SimulatedProcess(scheduler, scenario, self.host(), 0, () -> 0L);
    SimulatedStore store =
        new SimulatedStore(scheduler, scenario, simulation.storage, process, (_, _) -> {});
    Lake lake = new Lake(store, scenario.config(), EventModel.SCHEMA);
    Runnable startup =
        () -> {
          try {
            new Cluster(process, simulation.network.connect(self, process), lake, self).start();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    process.createExecutor("main", 1).execute(startup);
    return process;
  }
}
