package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.FaultInjector.Kind;
import io.snaproll.acceptance.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** {@code snaproll rebuild} on a running cluster. */
@Order(2)
class RebuildTest {
  private static final String PATH = "/v1/rebuild";
  private static final int ORDER_COUNT = 1_000;
  private static final int SHARD_COUNT = 4;
  private static final int BUCKET_COUNT = 2;

  /**
   * The derived files of a diverged copy of the lake have valid checksums, and other rows. The
   * first rebuild meets wrong indexes, arrangements and shards, and the second only wrong shards.
   */
  @Test
  void replacesWrongIndexesAndShards() {
    try (Cluster cluster =
        Cluster.builder("rebuild-wrong")
            .enableFrequentMaintenance()
            .addInitArguments("--shards", SHARD_COUNT, "--buckets", BUCKET_COUNT)
            .addNodes(1)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      changeSchema(
          client,
          "CREATE MATERIALIZED VIEW largest AS SELECT seller_id, MAX(amount_cents) AS cents FROM"
              + " orders GROUP BY 1");
      waitUntil("the view is ready", () -> client.queryRollup("largest").status() == 200);
      String rowsChange =
          """
          {"base_version":1,"ddl":"ALTER TABLE orders SET (time_column='order_time', sort_columns='seller_id')"}
          """;
      client.sendWithRetries("POST", "/v1/schema", rowsChange).requireStatus(200);
      waitUntil(
          "the rows are ready", () -> client.queryRollup("orders?seller_id=1").status() == 200);
      commitOrders(client, formatOrder("amended", 1, 1, 100));

      divergeDerivedFiles(
          cluster,
          () ->
              commitOrders(
                  client, formatOrder("amended", 9, 1, 7_000), formatOrder("phantom", 1, 1, 5)),
          () ->
              commitOrders(
                  client,
                  IntStream.range(0, ORDER_COUNT)
                      .mapToObj(i -> formatOrder("o" + i, 1, 2, 1))
                      .toArray(String[]::new)),
          List.of("changelog", "index", "checkpoints", "rollups"));
      // The wrong index takes this for a stale event.
      long snapshotId = commitOrders(client, formatOrder("amended", 2, 1, 200));
      assertTotal(querySellerTotal(client, 1, "min_snapshot=" + snapshotId), 2, 7_005);
      assertThat(cluster.runVerify().exitCode()).isOne();

      // After the switch, each of these deletes a row that the old view lacks.
      client.sendWithRetries("POST", PATH, "").requireStatus(200);
      int deletedCount = 0;
      for (;
          deletedCount < ORDER_COUNT - 1 && !getPhase(client).equals("complete");
          deletedCount++) {
        commitOrders(client, formatDelete("o" + deletedCount, 2));
        querySellerTotal(client, 2, "").requireStatus(200);
      }
      waitUntil("the rebuild is complete", () -> getPhase(client).equals("complete"));

      assertTotal(querySellerTotal(client, 1, ""), 1, 200);
      String session = "min_snapshot=" + commitOrders(client, formatOrder("amended", 3, 1, 300));
      assertTotal(querySellerTotal(client, 1, session), 1, 300);
      assertTotal(
          querySellerTotal(client, 2, session),
          ORDER_COUNT - deletedCount,
          ORDER_COUNT - deletedCount);
      assertRows(client.queryRollup("largest?" + session), "[[1,300],[2,1]]");
      assertThat(client.queryRollup("orders?seller_id=1&" + session).getField("rows")).hasSize(1);
      waitUntil(
          "the previous generation is deleted",
          () ->
              Directories.listFiles(cluster.getLakeDirectory().resolve("index/0")).isEmpty()
                  && Directories.listFiles(cluster.getNode(0).getDataDirectory().resolve("index/0"))
                      .isEmpty());

      divergeDerivedFiles(
          cluster,
          () -> commitOrders(client, formatOrder("phantom", 1, 1, 5)),
          () -> {},
          List.of("checkpoints", "rollups"));
      assertTotal(querySellerTotal(client, 1, ""), 2, 305);

      Launcher.Result result = Launcher.runCommand("rebuild", "--url", client.getUrl());

      assertThat(result.standardOutput())
          .as("%s", result)
          .contains("%: building the views", "are rebuilt from snapshot");
      assertTotal(querySellerTotal(client, 1, ""), 1, 300);
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }

  @Test
  void keepsEveryPromiseUnderFaults() {
    try (Cluster cluster =
            Cluster.builder("rebuild-faults")
                .setRetention(Duration.ofSeconds(10))
                .enableFrequentMaintenance()
                .addNodes(3)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(5, 2_000, 200, 500))) {
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), 5);
      ApiClient client = cluster.getClient(0);
      assertClean(
          workload.runScenario(
              () -> {
                workload.waitUntilCommitted(200);
                client.sendWithRetries("POST", PATH, "").requireStatus(200);
                injector.injectFault(Kind.EMPTY_DISK, cluster.getNode(1), 500);
                waitUntil(
                    "the generation has switched", () -> !getPhase(client).equals("key_indexes"));
                injector.injectFault(
                    Kind.KILL, cluster.findLeader().orElse(cluster.getNode(2)), 500);
                waitUntil("the rebuild is complete", () -> getPhase(client).equals("complete"));

                // With a paused owner, the next rebuild cannot switch.
                injector.runFault(
                    "pause node-2", List.of(cluster.getNode(2)), () -> cancelRebuild(cluster), 0);
                client.sendWithRetries("POST", PATH, "").requireStatus(200);
                waitUntil(
                    "the generation has switched", () -> !getPhase(client).equals("key_indexes"));
                injector.injectFault(Kind.KILL_ALL_EMPTY_DISKS, cluster.getNode(0), 0);
                waitUntil("the rebuild is complete", () -> getPhase(client).equals("complete"));
              }));
    }
  }

  private static Runnable cancelRebuild(Cluster cluster) {
    ApiClient client = cluster.getClient(0);
    cluster.getNode(2).pauseProcess();
    client.sendWithRetries("POST", PATH, "").requireStatus(200);
    assertThat(client.sendWithRetries("DELETE", PATH, "").getField("failure").asString())
        .isEqualTo("it was cancelled");
    return cluster.getNode(2)::resumeProcess;
  }

  private static String getPhase(ApiClient client) {
    return client.getPath(PATH).getField("phase").asString();
  }

  /** Gives the lake {@code directoryNames} of a copy that got other events from the same point. */
  private static void divergeDerivedFiles(
      Cluster cluster, Runnable copyEvents, Runnable lakeEvents, List<String> directoryNames) {
    Node node = cluster.getNode(0);
    Path lake = cluster.getLakeDirectory();
    Path other = cluster.getDirectory().resolve("other-lake");
    node.killProcess();
    Directories.copyDirectory(lake, other);
    cluster.startAllNodes();
    copyEvents.run();
    waitUntilCheckpointed(cluster, 0);
    node.killProcess();
    long copyEndId = findLastId(lake.resolve("log"));

    Directories.swapDirectories(lake, other);
    Directories.deleteDirectory(node.getDataDirectory());
    cluster.startAllNodes();
    lakeEvents.run();
    waitUntilCheckpointed(cluster, copyEndId);
    node.killProcess();

    for (String name : directoryNames) {
      Directories.swapDirectories(lake.resolve(name), other.resolve(name));
    }
    Directories.deleteDirectory(other);
    Directories.deleteDirectory(node.getDataDirectory());
    cluster.startAllNodes();
  }

  /**
   * Commits until the lake is beyond {@code minId}, and all checkpoints have the earlier events.
   */
  private static void waitUntilCheckpointed(Cluster cluster, long minId) {
    ApiClient client = cluster.getClient(0);
    long snapshotId = getCommittedSnapshotId(client);
    waitUntil(
        "every bucket and shard has a checkpoint of snapshot " + snapshotId,
        () -> {
          String[] deletes =
              IntStream.range(0, 20)
                  .mapToObj(i -> formatDelete("absent" + i, snapshotId + 1))
                  .toArray(String[]::new);
          return commitOrders(client, deletes) > minId
              && IntStream.range(0, SHARD_COUNT)
                  .allMatch(
                      id ->
                          findLastId(cluster.getLakeDirectory().resolve("checkpoints/" + id))
                              > snapshotId)
              && Directories.listFiles(cluster.getLakeDirectory().resolve("index")).stream()
                      .map(Path::getParent)
                      .filter(directory -> directory.endsWith("manifests"))
                      .filter(
                          directory -> directory.getParent().getFileName().toString().length() == 1)
                      .filter(directory -> findLastId(directory) > snapshotId)
                      .distinct()
                      .count()
                  >= BUCKET_COUNT;
        });
  }

  private static long getCommittedSnapshotId(ApiClient client) {
    return client.getPath("/v1/status").getField("committed_snapshot_id").longValue();
  }

  private static long findLastId(Path directory) {
    return Directories.listFiles(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.matches("\\d{16}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }
}
