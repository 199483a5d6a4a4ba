package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.limits.RandomSizes.drawSize;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws a cluster with small heaps, a schema and requests up to the documented limits. Each request
 * must be refused or become visible on every node, also after a restart. {@code
 * -Dsnaproll.limits.seeds=1..100} runs more seeds.
 */
@Order(2)
class RandomLimitsTest {
  private static final int STEP_COUNT = 8;
  private static final int MAX_VIEW_COUNT = 100;

  /** Each shard of a view takes some kilobytes of heap even while it is empty. */
  private static final int MAX_VIEW_SHARD_COUNT = 64 * MAX_VIEW_COUNT;

  private static final int MAX_CONCURRENT_REQUEST_COUNT = 6;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);

  /** By key, the version of the last accepted request; negative for a delete. */
  private final int[] versions = new int[RandomRequest.MAX_ROW_COUNT];

  @TempDir private Path directory;
  private int requestCount;
  private long snapshotId;

  static LongStream listSeeds() {
    return parseSeeds("6");
  }

  static LongStream listMixedSeeds() {
    return parseSeeds("1..2");
  }

  private static LongStream parseSeeds(String defaultRange) {
    List<String> bounds =
        Splitter.on("..").splitToList(System.getProperty("snaproll.limits.seeds", defaultRange));
    return LongStream.rangeClosed(
        Long.parseLong(bounds.getFirst()), Long.parseLong(bounds.getLast()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void eachRequestIsRefusedOrBecomesVisibleAndEveryNodeRestarts(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    RandomTable table = RandomTable.draw(random);
    try (Cluster cluster = startCluster(random, table, "limits-" + seed)) {
      for (int step = 0; step < STEP_COUNT; step++) {
        switch (random.nextInt(8)) {
          case 0 -> restartNodes(cluster);
          case 1 -> addView(cluster, table.drawViewDdl(random, "added" + step));
          default -> sendRequests(cluster, table, random, RandomLimitsTest::postCsv);
        }
        assertVisible(cluster);
      }
      restartAndVerify(cluster);
    }
  }

  /** Each seed has every kind of step once, in a random order, between large requests. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listMixedSeeds")
  void nodesWithUnequalHeapsSurviveARandomWorkload(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    RandomTable table = RandomTable.draw(random);
    RandomWorkload work = new RandomWorkload(random, table);
    List<RandomWorkload.Step> steps = Arrays.asList(RandomWorkload.Step.values());
    Collections.shuffle(steps, random);
    try (Cluster cluster = startUnequalCluster(random, work.drawDdl(), "mixed-limits-" + seed)) {
      for (RandomWorkload.Step step : steps) {
        System.out.println(step);
        if (requestCount == 0 || random.nextBoolean()) {
          sendRequests(cluster, table, random, RandomLimitsTest::postUntilDecided);
          assertVisible(cluster);
        }
        work.runStep(step, cluster);
        cluster.requireRunning();
      }
      waitForMaintenance(cluster);
      restartAndVerify(cluster);
    }
  }

  private Cluster startUnequalCluster(RandomGenerator random, String ddl, String name)
      throws IOException {
    int shardCount = drawSize(random, 64);
    Cluster.Builder builder =
        Cluster.builder(name)
            .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
            .addInitArguments("--shards", shardCount, "--replaced-file-grace", "10s")
            .setRetention(Duration.ofSeconds(drawSize(random, 10)))
            .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.5s"));
    List<String> heapOptions =
        List.of(
            "-Xmx" + (256 << random.nextInt(2)) + "m", "-Xmx" + (512 << random.nextInt(4)) + "m");
    heapOptions.forEach(option -> builder.addNode(Cluster.ALL_ROLES, option));
    System.out.printf(
        "%s: %s shards=%d ddl_length=%d%n", name, heapOptions, shardCount, ddl.length());
    return builder.startCluster();
  }

  private void waitForMaintenance(Cluster cluster) {
    Path lake = cluster.getLakeDirectory();
    Waiting.waitUntil(
        "the events are packed and a shard has a checkpoint",
        () -> {
          cluster.requireRunning();
          return Files.exists(lake.resolve("checkpoints"))
              && Directories.listFiles(lake.resolve("data")).stream()
                  .noneMatch(file -> file.getParent().endsWith("small"));
        });
  }

  private void restartAndVerify(Cluster cluster) {
    restartNodes(cluster);
    assertVisible(cluster);
    Launcher.Result result = cluster.runVerify();
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    cluster.requireRunning();
  }

  private Cluster startCluster(RandomGenerator random, RandomTable table, String name)
      throws IOException {
    int viewCount = drawSize(random, MAX_VIEW_COUNT);
    String ddl =
        table.formatDdl()
            + RandomTable.CONTROL_VIEW_DDL
            + RandomTable.joinTerms(viewCount, "", i -> table.drawViewDdl(random, "v" + i));
    String heapOption = "-Xmx" + (256 << random.nextInt(3)) + "m";
    int nodeCount = random.nextInt(1, 4);
    int bucketCount = random.nextBoolean() ? 12 : drawSize(random, 256);
    int shardCount =
        random.nextBoolean()
            ? 64
            : drawSize(random, Math.min(1024, MAX_VIEW_SHARD_COUNT / viewCount));
    System.out.printf(
        "%s: %s nodes=%d buckets=%d shards=%d views=%d columns=%d key_padding=%d%n",
        name,
        heapOption,
        nodeCount,
        bucketCount,
        shardCount,
        viewCount,
        table.columnTypes().size(),
        table.keyPaddingLength());
    return Cluster.builder(name)
        .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
        .addInitArguments("--buckets", bucketCount, "--shards", shardCount)
        .setReplicas(random.nextBoolean() ? "all" : "2")
        .setRetention(Duration.ofSeconds(drawSize(random, 60)))
        .enableFrequentMaintenance()
        .addJavaOptions(List.of(heapOption))
        .addNodes(nodeCount)
        .startCluster();
  }

  private void sendRequests(
      Cluster cluster,
      RandomTable table,
      RandomGenerator random,
      BiFunction<ApiClient, byte[], Response> sender)
      throws IOException {
    Map<RandomRequest, byte[]> bodies = new LinkedHashMap<>();
    for (int count = drawSize(random, MAX_CONCURRENT_REQUEST_COUNT); count > 0; count--) {
      RandomRequest request = RandomRequest.draw(random, table, ++requestCount);
      bodies.put(request, request.encodeGzip(table));
    }
    Map<RandomRequest, Future<Response>> responses = new LinkedHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      bodies.forEach(
          (request, body) -> {
            ApiClient client = cluster.getClient(random.nextInt(cluster.getNodes().size()));
            responses.put(request, executor.submit(() -> sender.apply(client, body)));
          });
    }
    responses.forEach(
        (request, response) -> System.out.println(request + ": " + response.resultNow()));
    cluster.requireRunning();
    responses.forEach((request, response) -> recordOutcome(request, response.resultNow()));
  }

  /** After a 503 or a timeout the request may have committed, so only a 200 decides it. */
  private static Response postUntilDecided(ApiClient client, byte[] body) {
    Response response = postCsv(client, body);
    return response.status() == 503 || response.status() == 0
        ? ApiClient.retryRequest(() -> postCsv(client, body)).requireStatus(200)
        : response;
  }

  private static Response postCsv(ApiClient client, byte[] body) {
    return client.sendRequest(
        "POST",
        "/v1/tables/t/events",
        BodyPublishers.ofByteArray(body),
        Map.of("Content-Type", "text/csv", "Content-Encoding", "gzip"),
        RESPONSE_TIMEOUT);
  }

  private void recordOutcome(RandomRequest request, Response response) {
    assertThat(response.status()).as("%s: %s", request, response).isIn(200, 413, 429);
    if (response.status() == 200) {
      snapshotId = Math.max(snapshotId, response.getSnapshotId());
      Arrays.fill(
          versions,
          0,
          request.keyCount(),
          request.isDelete() ? -request.version() : request.version());
    }
  }

  private static void addView(Cluster cluster, String ddl) {
    System.out.print(ddl);
    ApiClient client = cluster.getClient(0);
    int baseVersion = client.getPath("/v1/schema").getField("version").intValue();
    client
        .sendWithRetries(
            "POST",
            "/v1/schema",
            formatJson("{'base_version':%d,'ddl':'%s'}", baseVersion, ddl.strip()))
        .requireStatus(200);
    Waiting.waitUntil(
        "the view is ready or has failed",
        () -> !getWhileRunning(cluster, client, "/v1/schema").body().contains("\"backfilling\""));
  }

  private static void restartNodes(Cluster cluster) {
    System.out.println("restart");
    cluster.requireRunning();
    cluster.killAllNodes();
    cluster.startAllNodes();
  }

  private void assertVisible(Cluster cluster) {
    IntSummaryStatistics live =
        Arrays.stream(versions).filter(version -> version > 0).summaryStatistics();
    for (Node node : cluster.getNodes()) {
      assertRows(
          getWhileRunning(
              cluster, node.getClient(), "/v1/rollups/control?min_snapshot=" + snapshotId),
          live.getCount() == 0 ? "[]" : "[[true,%d,%d]]".formatted(live.getCount(), live.getSum()));
    }
  }

  /** Like {@link ApiClient#getPath}, but fails as soon as any node has exited. */
  private static Response getWhileRunning(Cluster cluster, ApiClient client, String path) {
    return ApiClient.retryRequest(
            () -> {
              cluster.requireRunning();
              return client.sendJson("GET", path, "", RESPONSE_TIMEOUT);
            })
        .requireStatus(200);
  }
}
