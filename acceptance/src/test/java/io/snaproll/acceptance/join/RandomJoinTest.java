package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every snapshot of random views over random tables with PostgreSQL. {@code
 * -Dsnaproll.join.seeds=1..100} runs more seeds. A seed fixes the schema, the cluster and the
 * events, but not the timing. With an even seed nodes fail, and with a multiple of 3 a key is hot.
 */
class RandomJoinTest {
  private static final int REQUEST_COUNT = 40;

  @AutoClose private static PostgresDatabase postgres;

  @BeforeAll
  static void startPostgres() {
    postgres = ReferenceServer.startServer();
  }

  static LongStream listSeeds() {
    String[] bounds = System.getProperty("snaproll.join.seeds", "1..3").split("\\.\\.", -1);
    return LongStream.rangeClosed(
        Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void everySnapshotEqualsPostgres(long seed) throws SQLException {
    // The first draws of adjacent seeds are correlated.
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Table> tables = RandomTables.drawTables(random, seed % 3 == 0);
    List<View> views = new ArrayList<>();
    for (int count = drawItem(random, List.of(0, 3, 6, 6)); views.size() < count; ) {
      views.add(RandomViews.drawView(random, tables, "initial_" + views.size()));
    }
    JoinHistory history = new JoinHistory(tables);
    Cluster cluster =
        drawCluster(random, seed)
            .setSchema(JoinClient.writeSchemaFile(tables, views))
            .startCluster();
    Launcher.Result verification;
    try (cluster) {
      Runnable fault = seed % 2 == 0 ? () -> injectFault(random, cluster) : () -> {};
      runRequests(random, new JoinClient(cluster, history), tables, views, fault);
      cluster.waitUntilReady();
      verification = cluster.runVerify();
      cluster.requireRunning();
    }
    JoinHistory.Counts counts = history.assertAnswers(postgres);
    System.out.printf("seed=%d %s%n", seed, counts);
    assertThat(verification.exitCode()).as("%s", verification).isZero();
    assertThat(counts.nonEmptyAnswerCount()).isPositive();
    Directories.deleteDirectory(cluster.getDirectory());
  }

  private static Cluster.Builder drawCluster(Random random, long seed) {
    Cluster.Builder builder =
        Cluster.builder("random-join-" + seed)
            .setRetention(Duration.ofMinutes(10))
            .setReplicas(drawItem(random, List.of("all", "1", "2")))
            .addInitArguments("--shards", drawItem(random, List.of(1, 3, 16, 64)))
            .addInitArguments("--buckets", drawItem(random, List.of(1, 2, 5, 12, 32)));
    if (random.nextBoolean()) {
      int maxBucketBytes = drawItem(random, List.of(20_000, 1 << 30));
      builder
          .enableFrequentMaintenance()
          .addJavaOptions(List.of("-Dsnaproll.bucket.max.bytes=" + maxBucketBytes));
    }
    String all = Cluster.ALL_ROLES;
    List<List<String>> topologies =
        List.of(
            List.of(all),
            List.of(all, "serve"),
            List.of(all, all, all),
            List.of("ingest", "merge", "serve"),
            List.of("ingest,merge", "merge", "merge,serve", "serve"));
    drawItem(random, topologies).forEach(builder::addNode);
    return builder;
  }

  /** Requests continue while a view is backfilled. */
  private static void runRequests(
      Random random,
      JoinClient client,
      List<Table> tables,
      List<View> initialViews,
      Runnable fault) {
    RandomEvents events = new RandomEvents(random, tables, 0);
    List<View> readyViews = new ArrayList<>(initialViews);
    List<View> pendingViews = new ArrayList<>();
    // Children arrive before their parents.
    for (Table table : tables.reversed()) {
      readViews(client, readyViews, client.commitEvents(events.drawAllRows(table)));
    }
    for (int index = 0; index < REQUEST_COUNT; index++) {
      if (index % 10 == 2) {
        View view = RandomViews.drawView(random, tables, "added_" + index);
        String drop =
            readyViews.size() > 1 && random.nextBoolean()
                ? "DROP MATERIALIZED VIEW %s;".formatted(readyViews.removeFirst().name())
                : "";
        client.applyDdl(drop + view.formatDdl());
        pendingViews.add(view);
      }
      if (index == REQUEST_COUNT - 5) {
        pendingViews.forEach(client::waitUntilReadable);
      }
      while (!pendingViews.isEmpty() && client.isReadable(pendingViews.getFirst())) {
        readyViews.add(pendingViews.removeFirst());
        client.readLatest(readyViews.getLast().selectAllGroups());
      }
      // Several commits are in the pipeline at once.
      List<Long> snapshotIds = new ArrayList<>();
      for (int count = random.nextInt(4) == 0 ? 4 : 1; count > 0; count--) {
        int eventCount = drawItem(random, List.of(1, 2, 10, 40, 150));
        snapshotIds.add(client.commitEvents(events.drawRequest(eventCount)));
      }
      if (index == 12 || index == 27) {
        fault.run();
      }
      snapshotIds.forEach(snapshotId -> readViews(client, readyViews, snapshotId));
    }
  }

  private static void injectFault(Random random, Cluster cluster) {
    Node node = drawItem(random, cluster.getNodes());
    if (random.nextInt(4) == 0) {
      node.pauseProcess();
      Waiting.sleepMillis(random.nextInt(3_000));
      node.resumeProcess();
      return;
    }
    node.killProcess();
    if (random.nextBoolean()) {
      Directories.deleteDirectory(node.getDataDirectory());
    }
    node.startProcess();
  }

  private static void readViews(JoinClient client, List<View> views, long snapshotId) {
    for (View view : views) {
      client.readSnapshot(view.selectAllGroups(), snapshotId);
      if (snapshotId % 5 == 0) {
        client.readSnapshot(view.selectTotals(view.dimensionNames().subList(0, 1)), snapshotId);
      }
    }
  }
}
