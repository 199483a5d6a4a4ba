package io.snaproll.acceptance.rows;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The Iceberg table of current rows with very many days, on a small heap. */
@Order(3)
class IcebergMemoryTest {
  @Test
  void publishesAWideTableWithARowOnEachDay() throws IOException {
    try (Cluster cluster = startCluster(400)) {
      waitUntilPublished(cluster, commitRows(cluster.getClient(0), 2_000), 2_000, 0);
    }
  }

  @Test
  void publishesHundredsOfTags() throws IOException {
    int dayCount = 6_000;
    int tagCount = 500;
    try (Cluster cluster = startCluster(0)) {
      ApiClient client = cluster.getClient(0);
      commitRows(client, dayCount);
      long snapshotId = 0;
      for (int index = 0; index < tagCount; index++) {
        snapshotId = commitRows(client, 1);
        client.sendWithRetries("PUT", "/v1/tags/t" + index, "{}").requireStatus(201);
      }
      waitUntilPublished(cluster, snapshotId, dayCount, tagCount);
    }
  }

  private static Cluster startCluster(int extraColumnCount) throws IOException {
    String ddl =
        """
        CREATE TABLE visits (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, day DATE NOT NULL%s)
        WITH (version_column = 'version', time_column = 'day', sort_columns = 'id');
        """
            .formatted(
                IntStream.range(0, extraColumnCount)
                    .mapToObj(", c%d BIGINT"::formatted)
                    .collect(joining()));
    Path schemaFile = Launcher.createRunDirectory("iceberg-memory-schema").resolve("schema.sql");
    return Cluster.builder("iceberg-memory")
        .setSchema(Files.writeString(schemaFile, ddl))
        .addInitArguments("--shards", 1, "--buckets", 1)
        .addJavaOptions(List.of("-Xmx256m", "-Dsnaproll.maintenance.interval=1s"))
        .addNodes(1)
        .startCluster();
  }

  private static long commitRows(ApiClient client, int rowCount) {
    String lines =
        IntStream.range(0, rowCount)
            .mapToObj(
                id -> formatJson("{'id':%d,'version':1,'day':'%s'}", id, LocalDate.ofEpochDay(id)))
            .collect(joining("\n"));
    return client.postEvents("/v1/tables/visits/events", lines).getSnapshotId();
  }

  private static void waitUntilPublished(
      Cluster cluster, long snapshotId, int rowCount, int tagCount) {
    new IcebergScan(cluster.getLakeDirectory().resolve("iceberg-current/visits"))
        .waitForMetadata(
            "all rows and tags",
            metadata ->
                metadata.path("current-snapshot-id").longValue() >= snapshotId
                    && metadata.path("refs").size() == tagCount + 1
                    && countRows(metadata) == rowCount);
    assertThat(cluster.getClient(0).isReady()).isTrue();
  }

  private static long countRows(JsonNode metadata) {
    JsonNode snapshots = metadata.path("snapshots");
    return snapshots.path(snapshots.size() - 1).path("summary").path("total-records").asLong();
  }
}
