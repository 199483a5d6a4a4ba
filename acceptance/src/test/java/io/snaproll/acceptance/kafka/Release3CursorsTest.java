package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Continues the topics that the README beside {@link #ARCHIVE} lists. */
class Release3CursorsTest {
  private static final Path ARCHIVE =
      Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-3-kafka/lake.zip");

  @AutoClose private static KafkaBroker broker;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker(ARCHIVE);
  }

  @Test
  void appliesTheRecordsThatRelease3HadNotRead() throws IOException {
    try (Cluster cluster = createBuilder().startCluster()) {
      waitForRows(cluster, "json", "[[1,100],[2,200],[3,300]]");
      waitForRows(cluster, "postgres", "[[2,222],[3,333]]");
      waitForRows(cluster, "mysql", "[[2,222],[3,333]]");
      assertThat(readMetric(cluster.getClient(0), "snaproll_kafka_stopped_partitions")).isZero();
    }
  }

  private static Cluster.Builder createBuilder() throws IOException {
    Cluster.Builder builder =
        Cluster.builder("kafka-release-3")
            .setArchive(ARCHIVE)
            .setRetention(Duration.ofSeconds(2))
            .addNodes(1)
            .addNodeArguments("--kafka-config", broker.writeClientConfig(Map.of()))
            .addNodeArguments("--kafka-json=json.shop.payments=json_payments");
    for (String name : List.of("postgres", "mysql", "replayed")) {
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
