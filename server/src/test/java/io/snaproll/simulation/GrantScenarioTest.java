package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.GrantLease;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member.Role;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GrantScenarioTest {
  private static final Caller SELLER =
      new Caller(AccessRole.SELLER, "s", new RowFilter("seller_id", "1"));
  private static final long LEASE_MICROS = GrantLease.DEFAULT_DURATION.toSeconds() * SECOND;

  @ScriptedTest
  void nodeThatLacksARevokeRefusesSellersAfterTheLease(long seed) {
    try (ScriptedCluster cluster = startCluster(seed)) {
      Machine machine = cluster.getNode(2);
      cluster.partitionFromPeers(machine, 2 * LEASE_MICROS);
      machine.cutStore(cluster.scheduler.getNowMicros() + 2 * LEASE_MICROS);
      changeSchema(cluster, "REVOKE SELECT ON orders_daily FROM seller");
      cluster.scheduler.runFor(LEASE_MICROS);

      assertThat(readTile(cluster, machine, Caller.LOCAL).refusal()).isNull();
      assertThat(readTile(cluster, machine, SELLER).refusal())
          .hasMessageContaining("grants may be outdated");
    }
  }

  @ScriptedTest
  void sellersAreAnsweredThroughAnOutageOfFifteenMinutesBesideANodeOnACopy(long seed) {
    try (ScriptedCluster cluster = startCluster(seed)) {
      List<Machine> machines = List.copyOf(cluster.simulation.machines);
      long endMicros = cluster.scheduler.getNowMicros() + LEASE_MICROS + 30 * SECOND;
      machines.forEach(machine -> machine.cutStore(endMicros));
      cluster.simulation.addMachine(List.of(Role.values()));
      cluster.simulation.machines.getLast().useReadOnlyCopy();

      for (int minute = 0; minute < 15; minute++) {
        cluster.scheduler.runFor(60 * SECOND);
        machines.forEach(
            machine -> assertThat(readTile(cluster, machine, SELLER).refusal()).isNull());
      }
      cluster.scheduler.runFor(61 * SECOND);
      assertThat(readTile(cluster, cluster.getNode(0), SELLER).refusal())
          .hasMessageContaining("grants may be outdated");

      cluster.scheduler.runFor(60 * SECOND);
      assertThat(readTile(cluster, cluster.getNode(0), SELLER).refusal()).isNull();
    }
  }

  @Test
  void peersRenewTheLeaseOfANodeThatHasLostOnlyTheLake() {
    try (ScriptedCluster cluster = startCluster(3)) {
      Machine machine = cluster.getNode(2);
      machine.cutStore(cluster.scheduler.getNowMicros() + 2 * LEASE_MICROS);
      cluster.scheduler.runFor(LEASE_MICROS + 10 * SECOND);

      assertThat(readTile(cluster, machine, SELLER).refusal()).isNull();
    }
  }

  private static ScriptedCluster startCluster(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000);
    changeSchema(cluster, "GRANT SELECT ON orders_daily TO seller");
    cluster.scheduler.runFor(SECOND);
    return cluster;
  }

  private static void changeSchema(ScriptedCluster cluster, String ddl) {
    Schema base = cluster.getNode(0).getCluster().lake().schema();
    cluster.commitCommand(
        cluster.getNode(0),
        Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1));
  }

  private static Reply readTile(ScriptedCluster cluster, Machine machine, Caller caller) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    machine.<Answer>call(
        (node, loop) -> {
          Cluster process = node.getCluster();
          Query query = node.getServe().parse(caller, "orders_daily");
          return node.getServe()
              .read(
                  List.of(query),
                  query.options(),
                  loop,
                  new RequestContext(
                      process.environment(), process.memory(), MemoryPool.QUERIES, "a"));
        },
        (answer, refusal) -> reply.complete(new Reply(answer, refusal)));
    return cluster.awaitResult(reply);
  }
}
