package io.snaproll.acceptance.join;

import static io.snaproll.acceptance.join.Draws.drawItem;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every snapshot of random views over random tables with PostgreSQL. {@code
 * -Dsnaproll.join.seeds=1..100} runs more seeds. A seed fixes the schema, the cluster and the
 * events, but not the timing. With an even seed nodes fail, and with a multiple of 3 a key is hot.
 * In every fourth from 1, views may overflow: an answer is then exact or refused, and the refusals
 * end when the rows are deleted.
 */
class RandomJoinTest {
  private static final int REQUEST_COUNT = 40;

  @AutoClose private static PostgresDatabase postgres;

  @BeforeAll
  static void startPostgres() {
    postgres = ReferenceServer.startServer();
  }

  static LongStream listSeeds() {
    String range = System.getProperty("snaproll.join.seeds");
    if (range == null) {
      // Seed 3 has millions of rows in its answers.
      return LongStream.of(1, 2, 6);
    }
    String[] bounds = range.split("\\.\\.", -1);
    return LongStream.rangeClosed(
        Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void everySnapshotEqualsPostgres(long seed) throws SQLException {
    // The first draws of adjacent seeds are correlated.
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean mayOverflow = seed % 4 == 1;
    List<Table> tables = RandomTables.drawTables(random, seed % 3 == 0);
    List<RandomView> views = new ArrayList<>();
    int viewCount =
        Integer.getInteger("snaproll.join.views", drawItem(random, List.of(0, 4, 8, 8)));
    while (views.size() < viewCount) {
      views.add(new RandomView(random, tables, views, "initial_" + views.size(), mayOverflow));
    }
    JoinHistory history = new JoinHistory(tables);
    Cluster cluster =
        drawCluster(random, seed)
            .setSchema(
                JoinClient.writeSchemaFile(tables, Lists.transform(views, RandomView::getView)))
            .startCluster();
    Launcher.Result verification;
    try (cluster) {
      Runnable fault = seed % 2 == 0 ? () -> injectFault(random, cluster) : () -> {};
      JoinClient client = new JoinClient(cluster, history);
      client.setAllowsOverflows(mayOverflow);
      runRequests(random, client, tables, views, fault);
      System.out.printf("seed=%d overflowCount=%d%n", seed, client.getOverflowCount());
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
      List<RandomView> initialViews,
      Runnable fault) {
    RandomEvents events = new RandomEvents(random, tables, 0);
    List<RandomView> readyViews = new ArrayList<>(initialViews);
    List<RandomView> pendingViews = new ArrayList<>();
    // Children arrive before their parents.
    for (Table table : tables.reversed()) {
      readViews(random, client, readyViews, client.commitEvents(events.drawAllRows(table)));
    }
    for (int index = 0; index < REQUEST_COUNT; index++) {
      if (index % 10 == 2) {
        changeViews(random, client, tables, readyViews, pendingViews, "added_" + index);
      }
      if (index == REQUEST_COUNT - 5) {
        pendingViews.forEach(view -> client.waitUntilReadable(view.getView()));
      }
      while (!pendingViews.isEmpty() && client.isReadable(pendingViews.getFirst().getView())) {
        readyViews.add(pendingViews.removeFirst());
        if (!client.allowsOverflows()) {
          client.readLatest(readyViews.getLast().getView().selectAllGroups());
        }
      }
      if (index == 20) {
        Table table = drawItem(random, tables);
        readViews(random, client, readyViews, client.commitEvents(events.drawAllDeletes(table)));
        readViews(random, client, readyViews, client.commitEvents(events.drawAllRows(table)));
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
      snapshotIds.forEach(snapshotId -> readViews(random, client, readyViews, snapshotId));
    }
    if (client.allowsOverflows()) {
      List<Event> deletes =
          tables.stream().flatMap(table -> events.drawAllDeletes(table).stream()).toList();
      client.setAllowsOverflows(false);
      readViews(random, client, readyViews, client.commitEvents(deletes));
    }
  }

  /** Adds views, which may read any other, and perhaps drops one that none reads. */
  private static void changeViews(
      Random random,
      JoinClient client,
      List<Table> tables,
      List<RandomView> readyViews,
      List<RandomView> pendingViews,
      String namePrefix) {
    List<RandomView> views = new ArrayList<>(readyViews);
    views.addAll(pendingViews);
    StringBuilder ddl = new StringBuilder();
    if (views.size() > 1) {
      RandomView dropped = drawItem(random, views);
      if (views.stream().noneMatch(view -> view.readsView(dropped))) {
        readyViews.remove(dropped);
        pendingViews.remove(dropped);
        views.remove(dropped);
        ddl.append("DROP MATERIALIZED VIEW %s;".formatted(dropped.getView().name()));
      }
    }
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      views.add(
          new RandomView(
              random, tables, views, namePrefix + "_" + count, client.allowsOverflows()));
      pendingViews.add(views.getLast());
      ddl.append(views.getLast().getView().formatDdl());
    }
    client.applyDdl(ddl.toString());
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

  /** The views that are ready depend on timing, so their queries take one draw in all. */
  private static void readViews(
      Random random, JoinClient client, List<RandomView> views, long snapshotId) {
    Random seeds = new Random(random.nextLong());
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (RandomView view : views) {
        Random queryRandom = new Random(seeds.nextLong());
        reads.add(
            CompletableFuture.runAsync(
                () -> readView(queryRandom, client, view, snapshotId), executor));
      }
    }
    reads.forEach(CompletableFuture::join);
  }

  private static void readView(Random random, JoinClient client, RandomView view, long snapshotId) {
    client.readSnapshot(view.getView().selectAllGroups(), snapshotId);
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> client.readSnapshot(view.drawQuery(random), snapshotId);
      case 3 -> client.readSql(view.getView(), view.drawSql(random), snapshotId);
      default -> {}
    }
  }
}
