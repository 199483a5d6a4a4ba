package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Continues the topics that the README beside {@link #ARCHIVE} lists. */
class Release3CursorsTest {
  private static final Path ARCHIVE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-3-kafka/lake.zip");
  private static final List<String> DEBEZIUM_NAMES = List.of("postgres", "mysql", "replayed");

  @AutoClose private static KafkaBroker broker;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker(ARCHIVE);
  }

  @Test
  void debeziumStopsUntilItsUpgradeStepAndThenLosesNothing() throws IOException {
    try (Cluster cluster = createBuilder().startCluster()) {
      ApiClient client = cluster.getClient(0);
      waitForRows(cluster, "json", "[[1,100],[2,200],[3,300]]");
      waitForStopCount(client, 5);
      assertThat(cluster.getNode(0).readLog())
          .contains("--kafka-offset-versions mysql.shop.payments");
      waitForRows(cluster, "postgres", "[[1,101],[3,301]]");
      JsonNode stop = client.getPath("/v1/status").getField("stopped_kafka_partitions").get(0);
      client
          .sendWithRetries("POST", "/v1/kafka/skips", stop.path("position").toString())
          .requireStatus(409);

      cluster.killAllNodes();
      for (String name : DEBEZIUM_NAMES) {
        cluster.getNode(0).addArguments("--kafka-offset-versions", name + ".shop.payments");
      }
      cluster.startAllNodes();
      waitForRows(cluster, "postgres", "[[2,222],[3,333]]");
      waitForRows(cluster, "mysql", "[[2,222],[3,333]]");
      waitForRows(cluster, "replayed", "[[1,111],[2,200]]");
      waitForStopCount(client, 0);
    }
  }

  @Test
  void erasureReachesARowThatWaitsInACursor() throws IOException {
    try (Cluster cluster = createBuilder().enableFrequentMaintenance().startCluster()) {
      ApiClient client = cluster.getClient(0);
      waitForStopCount(client, 5);
      String erasure =
          formatJson("{'table':'replayed_payments','columns':['note'],'keys':[['1']]}");
      client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
      waitUntil(
          "the erasure is complete",
          () -> client.getPath("/v1/erasure").body().contains("complete"));
      cluster.killAllNodes();
      for (Path file : Directories.listFiles(cluster.getLakeDirectory())) {
        assertThat(Files.readString(file, ISO_8859_1).contains("ada@example.com"))
            .as("%s", file)
            .isFalse();
      }
    }
  }

  private static void waitForStopCount(ApiClient client, int expected) {
    waitUntil(
        expected + " partitions are stopped",
        () -> client.getPath("/v1/status").getField("stopped_kafka_partitions").size() == expected);
  }

  private static Cluster.Builder createBuilder() throws IOException {
    Cluster.Builder builder =
        Cluster.builder("kafka-release-3")
            .setArchive(ARCHIVE)
            .setRetention(Duration.ofSeconds(2))
            .addNodes(1)
            .addNodeArguments("--kafka-config", broker.writeClientConfig(Map.of()))
            .addNodeArguments("--kafka-json=json.shop.payments=json_payments");
    for (String name : DEBEZIUM_NAMES) {
      builder.addNodeArguments("--kafka-debezium=%s.shop.payments=%1$s_payments".formatted(name));
    }
    return builder;
  }

  private static void waitForRows(Cluster cluster, String name, String expected) {
    waitUntil(
        name + "_amounts is " + expected,
        () -> cluster.getClient(0).queryRollup(name + "_amounts").getRows().equals(expected));
  }
}
