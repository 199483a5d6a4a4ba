package io.snaproll.acceptance.s3;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import io.snaproll.acceptance.Fixtures;
import io.snaproll.acceptance.cli.TamperingProxy;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Launcher.Result;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Submits the jar of the module {@code spark} to a local Spark, against real nodes. */
@Order(3)
class SparkTest {
  private static final Path SCHEMA_FILE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/resources/spark/schema.sql");
  private static final String LAKE_URI = "s3://" + MinioProcess.BUCKET + "/spark";
  private static final String SALES_PATH = "/v1/tables/sales/events";
  private static final Duration RETENTION = Duration.ofMinutes(30);
  private static final Map<String, List<?>> VALUES_BY_COLUMN =
      ImmutableMap.of(
          "sold_at",
          List.of(
              "0001-01-01T00:00:00Z",
              "1582-10-10T12:00:00Z",
              "1969-12-31T23:59:59.999999Z",
              "2026-03-08T06:59:59.999999Z",
              "2026-03-08T07:00:00Z",
              "2026-11-02T04:30:00Z",
              "2987-07-01T04:30:00Z",
              "9999-12-31T23:59:59Z"),
          "due_on",
          List.of("1500-01-31", "2024-01-31", "2026-12-15"),
          "zone",
          List.of("America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe", "UTC"),
          "label",
          List.of("", "N", "straße", "ÿ,\"ǆ\"\n", "=1", "xa😀%", "a\n%z", "ab", "ა"),
          "is_paid",
          List.of(true, false),
          "quantity",
          List.of(-16, -3, -2, 0, 1, 7, 16),
          "units",
          List.of(Long.MAX_VALUE, Long.MAX_VALUE - 1, Long.MIN_VALUE, -1, 1));

  private final Random random = new Random(17);
  @TempDir Path sparkDirectory;

  @Test
  void agreesWithDuckDbOnPackedAndSmallFilesInS3() {
    try (MinioProcess minio = new MinioProcess()) {
      Supplier<String> fileListing =
          () -> runCommand(minio, "duckdb-view", "--table", "sales").standardOutput();
      try (Cluster cluster =
          Cluster.builder("spark-packing")
              .setLake(LAKE_URI)
              .setSchema(SCHEMA_FILE)
              .setRetention(RETENTION)
              .addJavaOptions(minio.getJavaOptions())
              .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=1s"))
              .addNodes(1)
              .startCluster()) {
        ApiClient client = cluster.getClient(0);
        long taggedId = client.postEvents(SALES_PATH, createEvents(900, Map.of())).getSnapshotId();
        // These fill a pack, so the tag is in the middle of one.
        client.postEvents(SALES_PATH, createEvents(10_000, Map.of())).requireStatus(200);
        client
            .sendWithRetries("PUT", "/v1/tags/close", formatJson("{'snapshot_id':%d}", taggedId))
            .requireStatus(201);
        waitUntil("all events are packed", () -> !fileListing.get().contains("/small/"));
      }
      try (Cluster cluster =
          Cluster.builder("spark")
              .useExistingLake(LAKE_URI)
              .addJavaOptions(minio.getJavaOptions())
              .addNodes(2)
              .startCluster()) {
        ApiClient client = cluster.getClient(0);
        addColumnAndView(client);
        client
            .postEvents(SALES_PATH, createEvents(300, Map.of("channel", "web")))
            .requireStatus(200);
        waitUntil(
            "a file has a rejected request",
            () -> {
              postConflictingRequests(cluster);
              return fileListing.get().contains("_request NOT IN");
            });
        assertThat(fileListing.get()).contains("/packed/", "/small/");
        assertThat(client.queryRollup("by_label?format=csv").body())
            .containsPattern(",[2-9]\\d{19},");
        long lastId = client.postEvents(SALES_PATH, createEvents(9, Map.of())).getSnapshotId();

        assertEnginesAgree(minio, client, "--snapshot=" + lastId);
        assertEnginesAgree(minio, client, "--tag=close");
      }
    }
  }

  @Test
  void reportsADifferenceOfOneCentAndCleansUpAfterFailures() throws IOException {
    try (Cluster cluster =
        Cluster.builder("spark-difference").setRetention(RETENTION).addNodes(1).startCluster()) {
      ApiClient client = cluster.getClient(0);
      long snapshotId = Fixtures.commitOrders(client, Fixtures.formatOrder("a", 1, 1, 1_000_000));
      client.queryRollup("seller_daily_revenue?min_snapshot=" + snapshotId).requireStatus(200);
      ProcessBuilder command =
          SparkSubmit.buildCommand(sparkDirectory, cluster.getLakeDirectory().toString(), client);
      Path file;
      try (Stream<Path> files =
          Files.list(cluster.getLakeDirectory().resolve("data/orders/small"))) {
        file = files.findFirst().orElseThrow();
      }
      try (var proxy =
          new TamperingProxy(client, csv -> csv.replace(",1000000,0,", ",1000001,0,"))) {
        String lake = cluster.getLakeDirectory().toString();
        ProcessBuilder tampered = SparkSubmit.buildCommand(sparkDirectory, lake, client);
        Collections.replaceAll(tampered.command(), client.getUrl(), proxy.getUrl());
        Result result = Launcher.runToCompletion(tampered);
        assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
        JsonNode stored = client.getPath("/v1/status").getField("last_verification");
        assertThat(stored.path("outcome").asString()).isEqualTo("mismatch");
        String selector = "--snapshot=" + stored.path("snapshot_id");
        assertThat(result.standardOutput())
            .contains("'gross_cents': 1000001", "'gross_cents': 1000000", "MISMATCH")
            .isEqualTo(
                Launcher.runCommand("verify", "--lake", lake, "--url", proxy.getUrl(), selector)
                    .standardOutput());
      }

      byte[] content = Files.readAllBytes(file);
      // 1,000,000 as a zigzag varint, in which one cent is 2.
      content[Bytes.indexOf(content, new byte[] {(byte) 0x80, (byte) 0x89, 0x7A})] = (byte) 0x82;
      Files.write(file, content);
      Result result = Launcher.runToCompletion(command);
      assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
      assertThat(result.standardError()).containsPattern("error: Spark: .*failed its checksum");

      Files.delete(file);
      result = Launcher.runToCompletion(command);
      assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
      assertThat(result.standardError()).containsPattern("error: Spark: .*parquet does not exist");

      // A task that opens a named pipe blocks.
      Launcher.runToCompletion(new ProcessBuilder("mkfifo", file.toString()));
      try {
        terminateOnProgress(command);
      } finally {
        Files.delete(file);
      }
      assertThat(sparkDirectory).isEmptyDirectory();
      assertThat(client.getPath("/metrics").body()).contains("\nsnaproll_pins 0");
    }
  }

  private static void terminateOnProgress(ProcessBuilder command) throws IOException {
    Process process = command.start();
    try {
      assertTimeoutPreemptively(
          Waiting.DEFAULT_TIMEOUT,
          () ->
              assertThat(
                      process
                          .errorReader()
                          .lines()
                          .anyMatch("orders: reading keys, 0 of 1 tasks"::equals))
                  .isTrue());
      Launcher.sendSignal(process, "TERM");
      waitUntil("the driver exits", () -> !process.isAlive());
    } finally {
      Launcher.killProcessTree(process);
    }
  }

  private void assertEnginesAgree(MinioProcess minio, ApiClient client, String selection) {
    ProcessBuilder command = SparkSubmit.buildCommand(sparkDirectory, LAKE_URI, client);
    command.command().add(selection);
    command.environment().putAll(minio.getEnvironment());
    Result actual = Launcher.runToCompletion(command);
    Result expected = runCommand(minio, "verify", "--url", client.getUrl(), selection);
    assertThat(actual.exitCode()).as("%s", actual).isZero();
    String engineDependentPattern = "[\\d.]+ s(; [\\d,]+ views recomputed from a translation)?";
    assertThat(actual.standardOutput().replaceFirst(engineDependentPattern, ""))
        .startsWith("OK: ")
        .isEqualTo(expected.standardOutput().replaceFirst(engineDependentPattern, ""));
  }

  private static Result runCommand(MinioProcess minio, String... arguments) {
    return Launcher.runCommandWithEnvironment(
        minio.getEnvironment(),
        Stream.concat(Stream.of(arguments), Stream.of("--lake", LAKE_URI)).toList());
  }

  private static void addColumnAndView(ApiClient client) {
    String ddl =
        "ALTER TABLE sales ADD COLUMN channel VARCHAR; CREATE MATERIALIZED VIEW by_channel AS"
            + " SELECT channel, SUM(price) AS revenue FROM sales GROUP BY 1";
    client
        .sendWithRetries("POST", "/v1/schema", formatJson("{'base_version':0,'ddl':'%s'}", ddl))
        .requireStatus(200);
    waitUntil("the view is ready", () -> client.queryRollup("by_channel").status() == 200);
  }

  /** Sends each idempotency key to both nodes at once, so that one is rejected in the log. */
  private void postConflictingRequests(Cluster cluster) {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      long firstKey = random.nextInt(Integer.MAX_VALUE);
      for (int i = 0; i < 30; i++) {
        ApiClient client = cluster.getClient(i % 2);
        var body = BodyPublishers.ofString(createEvents(3, Map.of()));
        // Every third request has a key of its own.
        String key = "key-" + (firstKey + i * 2 / 3);
        var headers = Map.of("Content-Type", ApiClient.JSON_LINES, "Idempotency-Key", key);
        executor.execute(() -> client.postBody(SALES_PATH, body, headers));
      }
    }
  }

  /** With 6,000 keys and 3 versions, many events of a key have equal versions. */
  private String createEvents(int eventCount, Map<String, ?> addedFields) {
    return Stream.generate(() -> JsonMapper.shared().writeValueAsString(createEvent(addedFields)))
        .limit(eventCount)
        .collect(joining("\n"));
  }

  private Map<String, Object> createEvent(Map<String, ?> addedFields) {
    Map<String, Object> event = new HashMap<>();
    event.put("shop", random.nextInt(3));
    event.put("sale_id", "s" + random.nextInt(2_000));
    event.put("version", random.nextInt(-1, 2));
    if (random.nextInt(8) == 0) {
      event.put("_deleted", true);
      return event;
    }
    event.putAll(addedFields);
    event.put("price", random.nextInt(8) == 0 ? null : BigDecimal.valueOf(random.nextInt(), 2));
    VALUES_BY_COLUMN.forEach(
        (name, values) ->
            event.put(
                name, random.nextInt(8) == 0 ? null : values.get(random.nextInt(values.size()))));
    return event;
  }
}
