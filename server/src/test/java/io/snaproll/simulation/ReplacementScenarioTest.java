package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static io.snaproll.simulation.ScriptedCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.Caller;
import io.snaproll.lake.Command;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.ReadClients.Request;
import io.snaproll.simulation.ViewModel.Aggregate;
import java.util.List;

/** Views that are replaced or renamed while they are read. Every answer is checked by the model. */
class ReplacementScenarioTest {
  private static final String VIEW_NAME = "orders_daily";

  @ScriptedTest
  void answersEveryReadWhileAViewAndItsDependantAreReplaced(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, 2, 60_000)) {
      changeSchema(
          cluster,
          new ViewModel("child", 1, 0, ViewInput.PARENT_VIEW, Aggregate.SUM, false).formatDdl());
      awaitBackfills(cluster);
      long oldId = cluster.commitRequest(cluster.getNode(0));
      int version = changeSchema(cluster, formatReplacement(Aggregate.MAX, true));
      for (int i = 0; i < 1_000 && getSchema(cluster).version() == version; i++) {
        readViews(cluster, cluster.getNode(i % 3));
      }
      assertThat(getSchema(cluster).namedViews())
          .hasToString("[refunds_daily, orders_daily, child]");
      readViews(cluster, cluster.getNode(1));
      cluster.readAnswer(cluster.getNode(2), createRequest(VIEW_NAME, 0, oldId));
    }
  }

  @ScriptedTest
  void laggingNodeDoesNotRefuseAQueryByTheReplacedDefinition(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 3, ALL_REPLICAS, 60_000)) {
      changeSchema(cluster, formatReplacement(Aggregate.SPREAD, false));
      awaitBackfills(cluster);
      Machine lagging = cluster.getNode(2);
      cluster.partitionFromPeers(lagging, 8 * SECOND);
      lagging.cutStore(cluster.scheduler.getNowMicros() + 8 * SECOND);
      changeSchema(cluster, formatReplacement(Aggregate.SUM, false));
      awaitBackfills(cluster);
      long snapshotId = cluster.commitRequest(cluster.getNode(0));
      assertThat(lagging.getCluster().lake().schema().version())
          .isLessThan(getSchema(cluster).version());

      // The old definition has no exact total over sellers.
      Question total = new Question(VIEW_NAME, null, false, true);
      Request request = new Request(List.of(total), snapshotId, null, null, null);
      assertThat(cluster.awaitResult(cluster.sendRead(lagging, request)).refusal())
          .hasMessageContaining("retry");
      cluster.scheduler.runFor(8 * SECOND);
      cluster.waitUntilReady();
      cluster.readAnswer(lagging, request);
    }
  }

  @ScriptedTest
  void pinKeepsTheOldDefinitionAndNameAfterAllDisksAreLost(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, ALL_REPLICAS, 2_000)) {
      cluster.commitRequest(cluster.getNode(0));
      long pinnedId = cluster.commitRequest(cluster.getNode(0));
      cluster.commitCommand(
          cluster.getNode(0),
          new Command.CreatePin("pin", pinnedId, 3_000_000, Caller.LOCAL.getPrincipal()));
      changeSchema(
          cluster,
          formatReplacement(Aggregate.MAX, false)
              + "ALTER MATERIALIZED VIEW refunds_daily RENAME TO returns_daily");
      awaitBackfills(cluster);
      for (int round = 0; round < 2; round++) {
        long snapshotId = cluster.commitRequest(cluster.getNode(0));
        for (String name : EventModel.VIEW_NAMES) {
          cluster.readAnswer(cluster.getNode(1), createRequest(name, 0, pinnedId));
        }
        cluster.readAnswer(cluster.getNode(1), createRequest("returns_daily", snapshotId, null));
        cluster.scheduler.runFor(90 * SECOND);
        for (Machine machine : cluster.simulation.machines) {
          machine.crash();
          machine.getDisk().deleteFiles(1);
        }
        cluster.simulation.machines.forEach(Machine::start);
        cluster.waitUntilReady();
      }
    }
  }

  private static void readViews(ScriptedCluster cluster, Machine machine) {
    long snapshotId = cluster.commitRequest(machine);
    cluster.readAnswer(machine, createRequest(VIEW_NAME, snapshotId, null));
    cluster.readAnswer(machine, createRequest("child", 0, null));
  }

  private static String formatReplacement(Aggregate aggregate, boolean hasHaving) {
    return new ViewModel(VIEW_NAME, 0, 0, ViewInput.TABLE, aggregate, hasHaving)
        .formatDdl()
        .replace("CREATE", "CREATE OR REPLACE");
  }

  private static int changeSchema(ScriptedCluster cluster, String ddl) {
    Schema base = getSchema(cluster);
    cluster.commitCommand(
        cluster.getNode(0),
        Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 20));
    return base.version() + 1;
  }

  private static void awaitBackfills(ScriptedCluster cluster) {
    cluster.waitUntil(
        "the views are ready",
        () -> cluster.simulation.history.getSchemas().listActiveBackfills().isEmpty());
  }

  private static Schema getSchema(ScriptedCluster cluster) {
    return cluster.simulation.history.getSchemas().getLatest();
  }
}
