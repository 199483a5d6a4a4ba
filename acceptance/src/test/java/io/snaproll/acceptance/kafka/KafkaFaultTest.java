package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that each need a broker or a node of their own. */
class KafkaFaultTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, kind BIGINT, note VARCHAR)
      WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW c AS SELECT kind, COUNT(*) AS n FROM t GROUP BY kind;
      """;

  @TempDir private Path directory;
  @AutoClose private KafkaBroker broker;

  @BeforeEach
  void startBroker() throws IOException {
    broker = new KafkaBroker();
    broker.createTopic("rows", 1, Map.of());
  }

  @Test
  void restoredBrokerStopsThePartition() throws IOException {
    Path dataDirectory = broker.getDataDirectory();
    Path backupDirectory = dataDirectory.resolveSibling("backup");
    produceRows(0, 2, "");
    broker.terminateProcess();
    ProcessBuilder copy =
        new ProcessBuilder("cp", "-a", dataDirectory.toString(), backupDirectory.toString());
    assertThat(Launcher.runToCompletion(copy).exitCode()).isZero();
    broker.startProcess();
    produceRows(2, 4, "");
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 4);
      cluster.killAllNodes();
      broker.terminateProcess();
      Directories.moveDirectory(dataDirectory, dataDirectory.resolveSibling("lost"));
      Directories.moveDirectory(backupDirectory, dataDirectory);
      broker.startProcess();
      produceRows(10, 13, "");
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      waitForMetric(cluster, "snaproll_events_total", 4);
    }
  }

  @Test
  void loadsACompressedBacklogThatExceedsTheHeap() throws IOException {
    produceRows(0, 6_000, "x".repeat(40_000));
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 6_000);
    }
  }

  @Test
  void nodeThatCannotCommitHandsOverItsPartitions() throws IOException {
    produceRows(0, 1, "");
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 1);
      Path renamedDirectory = cluster.getLakeDirectory().resolveSibling("renamed-lake");
      Directories.moveDirectory(cluster.getLakeDirectory(), renamedDirectory);
      produceRows(1, 2, "");
      waitForMetric(cluster, "snaproll_kafka_assigned_partitions", 0);
      Directories.moveDirectory(renamedDirectory, cluster.getLakeDirectory());
      waitForMetric(cluster, "snaproll_events_total", 2);
    }
  }

  private Cluster startCluster() throws IOException {
    return Cluster.builder("kafka-fault")
        .setSchema(Files.writeString(directory.resolve("schema.sql"), SCHEMA))
        .addNode(Cluster.ALL_ROLES, "-Xmx512m")
        .addNodeArguments(
            "--kafka-json=rows=t", "--kafka-config", broker.writeClientConfig(Map.of()))
        .startCluster();
  }

  private void produceRows(int firstId, int endId, String note) {
    Map<String, String> properties = Map.of("compression.type", "zstd", "max.block.ms", "180000");
    try (KafkaProducer<String, String> producer = broker.createProducer(properties)) {
      for (int id = firstId; id < endId; id++) {
        String row = formatJson("{'id':%d,'v':1,'note':'%s'}", id, note);
        var _ = producer.send(new ProducerRecord<>("rows", row));
      }
    }
  }

  private static void waitForMetric(Cluster cluster, String name, long expected) {
    waitUntil(name + " is " + expected, () -> readMetric(cluster.getClient(0), name) == expected);
  }
}
