package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.model.Event;
import io.snaproll.acceptance.model.Marketplace.Table;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Restarts under load, after maintenance has begun to delete files. The workload holds one tag and
 * one pin throughout, which every node must answer at the end.
 */
@Order(1)
@Execution(ExecutionMode.CONCURRENT)
class RecoveryTest {
  private static final List<String> DERIVED_DIRECTORIES =
      List.of("changelog", "index", "checkpoints", "rollups");

  @Test
  void survivesTheDeathOfAllNodesWithAndWithoutTheirDisks() {
    runScenario(
        "kill-all",
        (cluster, injector) -> {
          injector.injectFault(FaultInjector.Kind.KILL_ALL, cluster.getNode(0), 0);
          waitUntilDataFilesAreReplaced(cluster);
          injector.injectFault(FaultInjector.Kind.KILL_ALL_EMPTY_DISKS, cluster.getNode(0), 0);
        });
  }

  @Test
  void rebuildsFromTheEventsIfAllDerivedDataIsDeleted() {
    runScenario(
        "derived-deleted",
        (cluster, injector) -> damageDerivedData(cluster, injector, Directories::deleteDirectory));
  }

  @Test
  void rebuildsFromTheEventsIfDerivedDataIsCorrupt() {
    SplittableRandom random = new SplittableRandom(7);
    runScenario(
        "derived-corrupt",
        (cluster, injector) ->
            damageDerivedData(
                cluster, injector, path -> Directories.corruptFiles(path, 0.5, random)));
  }

  @Test
  void shutsDownOnSigtermAndDistrustsADiskOfAnotherLake() {
    Path foreignDisk = createForeignDisk();
    runScenario(
        "sigterm",
        (cluster, injector) -> {
          for (Node node : cluster.getNodes()) {
            injector.runFault(
                "terminate " + node.getId(),
                List.of(node),
                () -> {
                  assertThat(node.terminateProcess()).isIn(0, 128 + 15);
                  if (node.getDataDirectory().endsWith(foreignDisk.getFileName())) {
                    Directories.swapDirectories(node.getDataDirectory(), foreignDisk);
                  }
                  return node::startProcess;
                },
                0);
          }
        });
  }

  @Test
  void rebuildsTheReplicasOfALostNodeOnTheSurvivors() {
    runScenario(
        "lost-node",
        (cluster, injector) -> {
          Node lostNode = cluster.getNode(2);
          injector.runFault(
              "lose " + lostNode.getId(),
              List.of(lostNode),
              () -> {
                lostNode.killProcess();
                ApiClient client = cluster.getClient(0);
                long snapshotId = commitOrders(client, formatDelete("barrier", 1));
                waitUntilReplicasCatchUp(client, "node-0", 64, snapshotId);
                waitUntilReplicasCatchUp(client, "node-1", 64, snapshotId);
                return () -> {
                  lostNode.startProcess();
                  waitUntilReplicasCatchUp(client, lostNode.getId(), 20, snapshotId);
                };
              },
              0);
        });
  }

  private static void waitUntilReplicasCatchUp(
      ApiClient client, String nodeId, int minReplicaCount, long snapshotId) {
    Waiting.waitUntil(
        "node=%s has %d replicas at snapshot=%d".formatted(nodeId, minReplicaCount, snapshotId),
        () ->
            client
                    .getPath("/v1/status")
                    .getField("shards")
                    .valueStream()
                    .filter(shard -> shard.get("node_id").stringValue().equals(nodeId))
                    .filter(shard -> shard.get("snapshot_id").asLong(-1) >= snapshotId)
                    .count()
                >= minReplicaCount);
  }

  private static void damageDerivedData(
      Cluster cluster, FaultInjector injector, Consumer<Path> damage) {
    injector.runFault(
        "kill all and damage derived data",
        cluster.getNodes(),
        () -> {
          cluster.killAllNodes();
          cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
          for (String name : DERIVED_DIRECTORIES) {
            Path directory = cluster.getLakeDirectory().resolve(name);
            assertThat(Directories.listFiles(directory)).as("files in %s", directory).isNotEmpty();
            damage.accept(directory);
          }
          return cluster::startAllNodes;
        },
        0);
  }

  /** Returns the disk of a node with the same id, whose keys are those of the workload. */
  private static Path createForeignDisk() {
    try (Cluster cluster =
        Cluster.builder("foreign").enableFrequentMaintenance().addNodes(1).startCluster()) {
      List<Event> tombstones =
          LongStream.range(0, 1_000)
              .mapToObj(key -> new Event(Table.ORDERS, key, Long.MAX_VALUE, null))
              .toList();
      long snapshotId =
          cluster
              .getClient(0)
              .postEvents("/v1/events", Event.formatJsonLines(tombstones))
              .getSnapshotId();
      querySellerTotal(cluster.getClient(0), 0, "min_snapshot=" + snapshotId).requireStatus(200);
      Path indexDirectory = cluster.getLakeDirectory().resolve("index");
      Waiting.waitUntil(
          "the key index is saved", () -> !Directories.listFiles(indexDirectory).isEmpty());
      cluster.getNode(0).terminateProcess();
      return cluster.getNode(0).getDataDirectory();
    }
  }

  private static void runScenario(String name, BiConsumer<Cluster, FaultInjector> scenario) {
    try (Cluster cluster =
            Cluster.builder(name)
                .setReplicas("2")
                .setRetention(Duration.ofSeconds(3))
                .enableFrequentMaintenance()
                .addNodes(3)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(3, 2_000, 100, 500))) {
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), 3);
      assertClean(
          workload.runScenario(
              () -> {
                waitUntilDataFilesAreReplaced(cluster);
                scenario.accept(cluster, injector);
                workload.waitUntilCommitted(300);
              }));
    }
  }

  /** Waits until maintenance deletes a data file that it has packed. */
  private static void waitUntilDataFilesAreReplaced(Cluster cluster) {
    Path dataDirectory = cluster.getLakeDirectory().resolve("data");
    Set<Path> seenFiles = new HashSet<>();
    Waiting.waitUntil(
        "a Parquet file in " + dataDirectory + " is deleted",
        () -> {
          List<Path> files = Directories.listFiles(dataDirectory);
          files.stream()
              .filter(file -> file.toString().endsWith(".parquet"))
              .forEach(seenFiles::add);
          return !Set.copyOf(files).containsAll(seenFiles);
        });
  }
}
