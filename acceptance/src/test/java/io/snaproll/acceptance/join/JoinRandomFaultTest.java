package io.snaproll.acceptance.join;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.history.Operation;
import io.snaproll.acceptance.workload.FaultInjector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * An old disk, a corrupt disk and a partition each hit a backfill under load, on a slow store.
 * {@code -Dsnaproll.join.fault.seed=2} runs every kind of fault, in that seed's order.
 */
@Order(3)
class JoinRandomFaultTest extends ShopContract {
  private static final List<FaultInjector.Kind> DEFAULT_KINDS =
      List.of(
          FaultInjector.Kind.OLD_DISK,
          FaultInjector.Kind.CORRUPT_DISK,
          FaultInjector.Kind.PARTITION);

  @Test
  void survivesFaultsDuringABackfill() {
    Long configuredSeed = Long.getLong("snaproll.join.fault.seed");
    long seed = configuredSeed == null ? 1 : configuredSeed;
    Random random = new Random(seed);
    List<FaultInjector.Kind> kinds =
        new ArrayList<>(
            configuredSeed == null ? DEFAULT_KINDS : List.of(FaultInjector.Kind.values()));
    Collections.shuffle(kinds, random);
    try (Cluster cluster =
        createBuilder("join-random-fault")
            .setReplicas("2")
            .addInitArguments("--buckets", 3)
            .addJavaOptions(List.of("-Dsnaproll.store.latency=1..20"))
            .enableProxies()
            .addNodes(3)
            .startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      Consumer<Operation> recorder = System.out::println;
      FaultInjector injector = new FaultInjector(cluster, recorder, seed);
      View addedView = Shop.createRegionView("added");
      try (ShopLoad load = new ShopLoad(client)) {
        for (FaultInjector.Kind kind : kinds) {
          client.applyDdl(addedView.formatDdl());
          injector.injectFault(
              kind, Draws.drawItem(random, cluster.getNodes()), random.nextLong(500, 6_000));
          client.readLatest(addedView.selectAllGroups());
          load.waitForProgress();
          client.applyDdl("DROP MATERIALIZED VIEW added");
        }
      }
      verifyViews(cluster, client);
    }
  }
}
