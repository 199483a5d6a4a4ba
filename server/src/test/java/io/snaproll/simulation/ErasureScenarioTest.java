package io.snaproll.simulation;

import static io.snaproll.lake.LakeConfig.ALL_REPLICAS;
import static io.snaproll.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.snaproll.lake.Command;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.LakeState;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Objects with erased values that appear after their cleanup, on an otherwise idle lake. */
class ErasureScenarioTest {
  private static final long PAUSE_MICROS = 240 * SECOND;
  private static final Command START_ERASURE =
      new Command.StartErasure(
          new Erasure(0, List.of(EventModel.EMAIL_COLUMN_INDEX), List.of(List.of("1"))), 1);

  @ScriptedTest
  void latePackOfAPausedMaintainerIsDeleted(long seed) {
    Scenario scenario = Scenario.createFaultFree(ALL_REPLICAS, 2, 1_000, 3_600_000);
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 2, scenario)) {
      eraseDuringPause(cluster);
      assertThat(cluster.simulation.history.erasedValues.findErasedEmails())
          .as("the late pack")
          .isNotEmpty();

      new RecoveryCheck(cluster.simulation).checkErasureEnds();
    }
  }

  @Test
  @ExpectedFailure("the erased values after the pause")
  void pausedMaintainerWritesNoErasedValue() {
    Scenario scenario = Scenario.createFaultFree(ALL_REPLICAS, 2, 1_000, 3_600_000);
    try (ScriptedCluster cluster = new ScriptedCluster(1, 2, scenario)) {
      eraseDuringPause(cluster);
      assertThat(cluster.simulation.history.erasedValues.findErasedEmails())
          .as("the erased values after the pause")
          .isEmpty();
    }
  }

  @ScriptedTest
  void erasureWaitsForAnIndexFileThatReturnsAfterItsFirstPhase(long seed) {
    try (ScriptedCluster cluster = new ScriptedCluster(seed, 1, ALL_REPLICAS, 1_000)) {
      Storage storage = cluster.simulation.storage;
      LakeState state = cluster.simulation.history.getState();
      Machine node = cluster.getNode(0);
      commitEmails(cluster);
      cluster.scheduler.runFor(40 * SECOND);
      Map<String, byte[]> oldObjects = Maps.toMap(storage.list("index/"), storage::get);
      cluster.commitCommand(node, START_ERASURE);
      cluster.scheduler.runUntil(() -> state.getErasures().countRequired() > 0, PAUSE_MICROS);

      node.denyWrites("index/");
      oldObjects.forEach(storage::put);
      cluster.assertInvariant(
          "the erasure is incomplete",
          60 * SECOND,
          () -> state.getErasures().phase() != Erasures.Phase.COMPLETE);

      node.denyWrites(null);
      new RecoveryCheck(cluster.simulation).checkErasureEnds();
    }
  }

  private static void eraseDuringPause(ScriptedCluster cluster) {
    Machine maintainer = cluster.getNode(1);
    commitEmails(cluster);
    maintainer.pauseAtNextWrite("data/orders/packed/", PAUSE_MICROS);
    cluster.commitCommand(cluster.getNode(0), START_ERASURE);
    new RecoveryCheck(cluster.simulation).checkErasureEnds();

    cluster.scheduler.runUntil(() -> cluster.isMember(maintainer), PAUSE_MICROS);
  }

  private static void commitEmails(ScriptedCluster cluster) {
    Machine node = cluster.getNode(0);
    Schema base = cluster.simulation.history.getSchemas().getLatest();
    String ddl =
        "ALTER TABLE orders ADD COLUMN bonus BIGINT; ALTER TABLE orders ADD COLUMN email VARCHAR";
    cluster.commitCommand(
        node, Command.ChangeSchema.create(base, SchemaDefinition.capture(base, ddl), 1));
    CompletableFuture<Long> commit = new CompletableFuture<>();
    cluster.simulation.writes.sendDenseRequest(node, 1, commit::complete);
    cluster.awaitResult(commit);
  }
}
