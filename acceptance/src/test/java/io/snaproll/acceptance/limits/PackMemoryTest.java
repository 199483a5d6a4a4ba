package io.snaproll.acceptance.limits;

import static io.snaproll.acceptance.Fixtures.assertRows;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.Writer;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node with the smallest documented heap packs a backlog, and then rebuilds from the packs. */
@Order(3)
class PackMemoryTest {
  @TempDir private Path directory;

  @Test
  void columnsAreAddedAfterALargeRequest() throws IOException {
    Path lake;
    try (Cluster cluster = startWithoutPacking(formatDdl(1, 1))) {
      commitRows(cluster.getClient(0), "t0", 0, 400_000);
      changeSchema(
          cluster.getClient(0), joinTexts(200, "ALTER TABLE t0 ADD COLUMN x%d BIGINT;"::formatted));
      lake = cluster.getLakeDirectory();
    }
    assertPackedAndRebuilt(lake, 400_000);
  }

  @Test
  void manyTablesGetSmallRequests() throws IOException {
    int tableCount = 60;
    Path lake;
    try (Cluster cluster = startWithoutPacking(formatDdl(tableCount, 50))) {
      for (int i = 0; i < 2 * tableCount; i++) {
        commitRows(cluster.getClient(0), "t" + i % tableCount, i * 8_000, 8_000);
      }
      lake = cluster.getLakeDirectory();
    }
    assertPackedAndRebuilt(lake, 16_000);
  }

  @Test
  void nodeWithALargerHeapAcceptsALargeRequest() throws IOException {
    int rowCount = 600_000;
    Path bodyFile = directory.resolve("events.csv");
    try (Writer writer = Files.newBufferedWriter(bodyFile)) {
      writer.write("id,version,c0,c1\n");
      RandomGenerator random = new SplittableRandom(1);
      byte[] incompressible = new byte[300];
      for (int i = 0; i < rowCount; i++) {
        random.nextBytes(incompressible);
        writer.write(i + ",1,a," + Base64.getEncoder().encodeToString(incompressible) + "\n");
      }
    }
    Path lake;
    try (Cluster cluster =
        disablePacking(Cluster.builder("unequal-heaps"), formatDdl(1, 2))
            .addNode("ingest", "-Xmx4g")
            .addNode("merge,serve", "-Xmx512m")
            .startCluster()) {
      long snapshotId =
          cluster
              .getClient(0)
              .postBody(
                  "/v1/tables/t0/events",
                  BodyPublishers.ofFile(bodyFile),
                  Map.of("Content-Type", "text/csv"))
              .getSnapshotId();
      assertRows(
          cluster.getClient(1).queryRollup("row_counts?min_snapshot=" + snapshotId),
          "[['a',%d]]".formatted(rowCount));
      lake = cluster.getLakeDirectory();
    }
    assertPackedAndRebuilt(lake, rowCount);
  }

  @Test
  void largestEventsFitTheSmallerHeap() throws IOException {
    int rowCount = 25;
    Path lake;
    try (Cluster cluster =
        disablePacking(Cluster.builder("largest-events"), formatDdl(1, 901))
            .addNode("ingest", "-Xmx6g")
            .addNode("merge,serve", "-Xmx512m")
            .startCluster()) {
      assertThat(postWideRows(cluster.getClient(0), 3, 900).requireStatus(413).body())
          .contains("an event has at most 8388608 bytes");
      long snapshotId = postWideRows(cluster.getClient(0), rowCount, 127).getSnapshotId();
      assertRows(
          cluster.getClient(1).queryRollup("row_counts?min_snapshot=" + snapshotId),
          "[['a',%d]]".formatted(rowCount));
      lake = cluster.getLakeDirectory();
    }
    assertPackedAndRebuilt(lake, rowCount);
  }

  /** Posts rows with {@code valueCount} incompressible values of nearly 64 KiB each. */
  private Response postWideRows(ApiClient client, int rowCount, int valueCount) throws IOException {
    Path bodyFile = directory.resolve("wide-events.csv");
    try (Writer writer = Files.newBufferedWriter(bodyFile)) {
      writer.write("id,version,c0" + joinTexts(valueCount, i -> ",c" + (i + 1)) + "\n");
      RandomGenerator random = new SplittableRandom(1);
      byte[] incompressible = new byte[49_149];
      for (int i = 0; i < rowCount; i++) {
        writer.write(i + ",1,a");
        for (int j = 0; j < valueCount; j++) {
          random.nextBytes(incompressible);
          writer.write("," + Base64.getEncoder().encodeToString(incompressible));
        }
        writer.write("\n");
      }
    }
    return client.postBody(
        "/v1/tables/t0/events",
        BodyPublishers.ofFile(bodyFile),
        Map.of("Content-Type", "text/csv"));
  }

  private static void assertPackedAndRebuilt(Path lake, int rowCount) {
    String expectedRows = "[['a',%d]]".formatted(rowCount);
    try (Cluster cluster =
        createBuilder()
            .useExistingLake(lake.toString())
            .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.5s"))
            .startCluster()) {
      Waiting.waitUntil(
          "the small files are deleted",
          () -> {
            cluster.requireRunning();
            return Directories.listFiles(lake.resolve("data")).stream()
                .noneMatch(file -> file.getParent().endsWith("small"));
          });
      cluster.killAllNodes();
      for (String name : List.of("checkpoints", "rollups", "index", "changelog")) {
        Directories.deleteDirectory(lake.resolve(name));
      }
      Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
      cluster.startAllNodes();
      assertRows(cluster.getClient(0).queryRollup("row_counts"), expectedRows);
      assertThat(cluster.runVerify().exitCode()).isZero();
    }
  }

  private Cluster startWithoutPacking(String ddl) throws IOException {
    return disablePacking(createBuilder(), ddl).startCluster();
  }

  private Cluster.Builder disablePacking(Cluster.Builder builder, String ddl) throws IOException {
    return builder
        .setSchema(Files.writeString(directory.resolve("schema.sql"), ddl))
        .setRetention(Duration.ofSeconds(1))
        .addInitArguments("--replaced-file-grace=1s", "--shards=2")
        .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=1000s"));
  }

  private static Cluster.Builder createBuilder() {
    return Cluster.builder("pack-memory").addJavaOptions(List.of("-Xmx512m")).addNodes(1);
  }

  private static String formatDdl(int tableCount, int textColumnCount) {
    String table =
        "CREATE TABLE t%d (id BIGINT PRIMARY KEY, version BIGINT NOT NULL"
            + joinTexts(textColumnCount, ", c%d VARCHAR"::formatted)
            + ") WITH (version_column = 'version');";
    return joinTexts(tableCount, table::formatted)
        + "CREATE MATERIALIZED VIEW row_counts AS SELECT c0, COUNT(*) AS n FROM t0 GROUP BY 1";
  }

  private static void commitRows(ApiClient client, String table, int firstId, int rowCount) {
    String body = "id,version,c0\n" + joinTexts(rowCount, i -> (firstId + i) + ",1,a\n");
    client
        .postBody(
            "/v1/tables/" + table + "/events",
            BodyPublishers.ofString(body),
            Map.of("Content-Type", "text/csv"))
        .requireStatus(200);
  }

  private static String joinTexts(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining());
  }
}
