package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Reads at a tag on node 0 while it cannot read the end of the log. */
class UnconfirmedStateScenarioTest {
  private static final long FAULT_MICROS = 60 * SECOND;

  @Test
  void onlyCoreNodeRefusesATagThatItsReaderRecreated() {
    try (ScriptedCluster cluster = startCluster(1)) {
      Machine reader = cluster.addNode(Role.SERVE);
      cutStore(cluster, 0);
      cluster.partitionFromPeers(reader, FAULT_MICROS);

      assertRecreatedTagIsRefused(cluster, reader);
    }
  }

  @Test
  void majorityRefusesATagThatTheMinorityRecreated() {
    try (ScriptedCluster cluster = startCluster(3)) {
      cutStore(cluster, 0, 1);
      cluster.partitionFromPeers(cluster.getNode(2), FAULT_MICROS);

      assertRecreatedTagIsRefused(cluster, cluster.getNode(2));
    }
  }

  @Test
  void nodeRefusesATagThatItsReplacementRecreated() {
    try (ScriptedCluster cluster = startCluster(1)) {
      cutStore(cluster, 0);
      cluster.simulation.addMachine(List.of(Role.values()));

      assertRecreatedTagIsRefused(cluster, cluster.getNode(1));
    }
  }

  /** Node 0 observes exactly what it would in an outage of the lake. */
  @Test
  void nodeRefusesATagThatAnUnreachableReplacementRecreated() {
    try (ScriptedCluster cluster = startCluster(1)) {
      cutStore(cluster, 0);
      cluster.simulation.addMachine(List.of(Role.values()));
      cluster.partitionFromPeers(cluster.getNode(1), FAULT_MICROS);

      assertRecreatedTagIsRefused(cluster, cluster.getNode(1));
    }
  }

  @Test
  void everyNodeRefusesTheTagButAnswersItsSnapshotDuringAnOutage() {
    try (ScriptedCluster cluster = startCluster(2)) {
      for (int i = 0; i < 3; i++) {
        cluster.addNode(Role.SERVE);
      }
      long snapshotId = cluster.getNode(0).getCluster().state().findTag("close").snapshotId();
      cluster.simulation.machines.forEach(machine -> readTag(cluster, machine));
      cutStore(cluster, 0, 1, 2, 3, 4);
      cluster.scheduler.runFor(6 * SECOND);

      for (Machine machine : cluster.simulation.machines) {
        assertThat(readTag(cluster, machine).refusal())
            .hasMessageContaining("state may be outdated");
        assertThat(readView(cluster, machine, "snapshot=" + snapshotId).refusal()).isNull();
      }
      cluster.scheduler.runFor(FAULT_MICROS);
      assertThat(readTag(cluster, cluster.getNode(0)).refusal()).isNull();
    }
  }

  @Test
  void nodeRefusesATagThatAFormerlyReadOnlyProcessRecreated() {
    try (ScriptedCluster cluster = startCluster(1)) {
      cluster.simulation.addMachine(List.of(Role.values()));
      cluster.getNode(1).denyWrites("");
      startNodeOnReadOnlyCopy(cluster);
      cutStore(cluster, 0);
      cluster.getNode(1).denyWrites(null);

      assertRecreatedTagIsRefused(cluster, cluster.getNode(1));
    }
  }

  private static void startNodeOnReadOnlyCopy(ScriptedCluster cluster) {
    cluster.simulation.addMachine(List.of(Role.values()));
    cluster.simulation.machines.getLast().useReadOnlyCopy();
    cluster.scheduler.runFor(10 * SECOND);
  }

  private static ScriptedCluster startCluster(int nodeCount) {
    ScriptedCluster cluster = new ScriptedCluster(1, nodeCount, ALL_REPLICAS, 600_000);
    Machine node = cluster.getNode(0);
    cluster.commitCommand(node, new Command.CreateTag("close", cluster.commitRequest(node)));
    cluster.commitRequest(node);
    return cluster;
  }

  private static void cutStore(ScriptedCluster cluster, int... nodeIndexes) {
    for (int index : nodeIndexes) {
      cluster.getNode(index).cutStore(cluster.scheduler.getNowMicros() + FAULT_MICROS);
    }
  }

  private static void assertRecreatedTagIsRefused(ScriptedCluster cluster, Machine survivor) {
    cluster.waitUntil(
        "the survivor leads",
        () -> survivor.hasNode() && survivor.getCluster().ownMembership().isLeader());
    cluster.commitCommand(survivor, new Command.DeleteTag("close"));
    cluster.commitCommand(survivor, new Command.CreateTag("close", null));
    cluster.scheduler.runFor(15 * SECOND);

    assertThat(readTag(cluster, cluster.getNode(0)).refusal())
        .as("the refusal of the recreated tag")
        .hasMessageContaining("state may be outdated");
  }

  private static Reply readTag(ScriptedCluster cluster, Machine machine) {
    return readView(cluster, machine, "tag=close");
  }

  private static Reply readView(ScriptedCluster cluster, Machine machine, String parameter) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    machine.<Answer>call(
        (node, loop) -> {
          Query query = node.getServe().parse(Caller.LOCAL, "orders_daily?" + parameter);
          RequestContext context =
              new RequestContext(
                  node.getCluster().environment(),
                  node.getCluster().memory(),
                  MemoryPool.QUERIES,
                  "client");
          return node.getServe().read(List.of(query), query.options(), loop, context);
        },
        (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
    return cluster.awaitResult(reply);
  }
}
