package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.access.RowFilter;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Command;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.simulation.ScriptedCluster.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;

class GrantScenarioTest {
  private static final Caller SELLER =
      new Caller(AccessRole.SELLER, "s", new RowFilter("seller_id", "1"));

  @ScriptedTest
  void nodeThatMayLackARevokeRefusesSellers(long seed) {
    try (ScriptedCluster cluster = startCluster(seed)) {
      Machine machine = cluster.getNode(2);
      cluster.partitionFromPeers(machine, 20 * SECOND);
      machine.cutStore(cluster.scheduler.getNowMicros() + 20 * SECOND);
      cluster.scheduler.runFor(12 * SECOND);

      assertThat(readTile(cluster, machine, Caller.LOCAL).refusal()).isNull();
      assertThat(readTile(cluster, machine, SELLER).refusal())
          .hasMessageContaining("grants may be outdated");
    }
  }

  @ScriptedTest
  void sellersAreAnsweredWhileNoNodeReachesTheLake(long seed) {
    try (ScriptedCluster cluster = startCluster(seed)) {
      for (int index = 0; index < 3; index++) {
        cluster.getNode(index).cutStore(cluster.scheduler.getNowMicros() + 20 * SECOND);
      }
      cluster.scheduler.runFor(12 * SECOND);

      assertThat(readTile(cluster, cluster.getNode(2), SELLER).refusal()).isNull();
    }
  }

  private static ScriptedCluster startCluster(long seed) {
    ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000);
    Schema base = cluster.getNode(0).getCluster().lake().schema();
    SchemaDefinition grant =
        SchemaDefinition.capture(base, "GRANT SELECT ON orders_daily TO seller");
    cluster.commitCommand(cluster.getNode(0), Command.ChangeSchema.create(base, grant, 1));
    cluster.scheduler.runFor(SECOND);
    return cluster;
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
