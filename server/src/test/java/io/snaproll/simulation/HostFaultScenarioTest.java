package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.snaproll.cluster.GrantLease;
import io.snaproll.lake.Member;
import io.snaproll.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A machine that is suspended, and one that is cloned with its address. */
class HostFaultScenarioTest {
  /** After a suspension, the wall clock has advanced and the monotonic clock has not. */
  @Test
  void suspensionCountsAgainstTheGrantLease() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 3, ALL_REPLICAS, 60_000)) {
      Machine machine = cluster.getNode(2);
      cluster.partitionFromPeers(machine, 60 * SECOND);
      machine.cutStore(cluster.scheduler.getNowMicros() + 60 * SECOND);
      cluster.scheduler.runFor(SECOND);
      GrantLease lease = machine.getCluster().grantLease();
      assertThat(lease.isExpired()).isFalse();

      machine.setClockErrorMillis(2 * GrantLease.DEFAULT_DURATION.toMillis());
      cluster.scheduler.runFor(SECOND);

      assertThat(lease.isExpired()).as("the lease has expired after the suspension").isTrue();
      cluster.scheduler.runFor(60 * SECOND);
      cluster.waitUntil("the lease is renewed", () -> !lease.isExpired());
    }
  }

  /** An exit of either process is right too. */
  @Test
  @ExpectedFailure("violation of: one process keeps the node id")
  void processesWithOneNodeIdAndAddressStopReplacingEachOther() {
    try (ScriptedCluster cluster = new ScriptedCluster(1, 1, ALL_REPLICAS, 60_000)) {
      Member original = cluster.getLeader();
      Machine clone = new Machine(cluster.simulation, 0, original.roles(), original.region());
      clone.start();
      try {
        Throwable exit = catchThrowable(() -> cluster.scheduler.runFor(30 * SECOND));
        if (exit != null) {
          assertThat(exit).hasStackTraceContaining("is in use");
          return;
        }
        Member leader = cluster.getLeader();
        cluster.assertInvariant(
            "one process keeps the node id", 10 * SECOND, () -> leader.equals(cluster.getLeader()));
      } finally {
        clone.crash();
      }
    }
  }
}
