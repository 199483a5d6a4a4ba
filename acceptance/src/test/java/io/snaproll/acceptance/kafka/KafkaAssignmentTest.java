package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.kafka.KafkaBroker.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Which node reads which partition. */
class KafkaAssignmentTest {
  private static final int PARTITION_COUNT = 6;

  @AutoClose private static KafkaBroker broker;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker();
    broker.createTopic("orders", PARTITION_COUNT, Map.of());
  }

  @Test
  void lakeAndItsCopyEachGetEveryPartition() throws IOException {
    Path config = broker.writeClientConfig(Map.of());
    try (Cluster original = createBuilder(config, 2).startCluster();
        KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      Path copiedLake = original.getDirectory().resolve("copy");
      original.killAllNodes();
      Directories.copyDirectory(original.getLakeDirectory(), copiedLake);
      original.startAllNodes();
      try (Cluster copy =
          createBuilder(config, 1).useExistingLake(copiedLake.toString()).startCluster()) {
        waitUntil(
            "the nodes of each cluster divide all partitions",
            () ->
                readPartitionCounts(copy).equals(List.of(6L))
                    && readPartitionCounts(original).equals(List.of(3L, 3L)));

        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          String order = formatOrder("order-" + partition, 1, 1, 10);
          await(producer.send(new ProducerRecord<>("orders", partition, "key", order)));
        }

        for (Cluster cluster : List.of(original, copy)) {
          waitUntil(
              "every record is in " + cluster,
              () ->
                  querySellerTotal(cluster.getClient(0), 1, "")
                      .body()
                      .contains("[[\"USD\",6,60,0,60]]"));
        }
      }
    }
  }

  /** The consumer is like a node of release 2, for which the broker assigns the partitions. */
  @Test
  void clusterGetsEveryPartitionWhileAnotherConsumerHasItsGroupId() throws IOException {
    Map<String, String> properties = Map.of("group.protocol", "consumer", "group.id", "shared");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            broker.createProperties(properties),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.subscribe(List.of("orders"));
      pollUntil(consumer, "the consumer has partitions", () -> !consumer.assignment().isEmpty());
      try (Cluster cluster =
          createBuilder(broker.writeClientConfig(properties), 1).startCluster()) {
        pollUntil(
            consumer,
            "the cluster has all partitions",
            () -> readPartitionCounts(cluster).equals(List.of(6L)));
        assertThat(consumer.assignment()).hasSize(PARTITION_COUNT);
      }
    }
  }

  /** Only node 1 consumes the topic refunds, and node 2 only serves. */
  @Test
  void nodesWithDifferentTopicsReportStopsEverywhereAndHandOverWhenDrained() throws IOException {
    broker.createTopic("refunds", 4, Map.of());
    Path config = broker.writeClientConfig(Map.of());
    List<Object> arguments = List.of("--kafka-json=orders=orders", "--kafka-config", config);
    try (Cluster cluster =
            Cluster.builder("kafka-topics").addNodes(2).addNode("serve").startCluster();
        KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      cluster.killAllNodes();
      cluster.getNode(0).addArguments(arguments.toArray());
      cluster.getNode(1).addArguments(arguments.toArray());
      cluster.getNode(1).addArguments("--kafka-json=refunds=refunds");
      cluster.startAllNodes();
      waitForPartitionCounts(cluster, 3, 7, 0);

      await(producer.send(new ProducerRecord<>("refunds", 2, "key", "\0\0\0\0\1Avro")));
      String expected =
          formatJson(
              "stopped at {'table':'refunds','topic':'refunds','partition':2,'offset':0,"
                  + "'skip_count':0}; the log of node node-1");
      for (int nodeIndex : List.of(0, 2)) {
        String url = cluster.getClient(nodeIndex).getUrl();
        waitUntil(
            "status has " + expected,
            () -> Launcher.runCommand("status", "--url", url).getOutput().contains(expected));
      }
      assertThat(cluster.getNode(1).readLog()).contains("as Avro or Protobuf");

      Launcher.Result drain =
          Launcher.runCommand(
              "drain", "--url", cluster.getClient(1).getUrl(), "--node-id", "node-0");
      assertThat(drain.exitCode()).as(drain.getOutput()).isZero();
      waitForPartitionCounts(cluster, 0, 10, 0);
    }
  }

  private static void waitForPartitionCounts(Cluster cluster, long... counts) {
    List<Long> expected = Arrays.stream(counts).boxed().toList();
    waitUntil(
        "the partition counts are " + expected,
        () -> readPartitionCounts(cluster).equals(expected));
  }

  private static void pollUntil(
      KafkaConsumer<String, String> consumer, String description, BooleanSupplier condition) {
    waitUntil(
        description,
        () -> {
          var _ = consumer.poll(Duration.ofMillis(100));
          return condition.getAsBoolean();
        });
  }

  private static Cluster.Builder createBuilder(Path config, int nodeCount) {
    return Cluster.builder("kafka-assignment")
        .addNodes(nodeCount)
        .addNodeArguments("--kafka-json", "orders=orders", "--kafka-config", config);
  }

  private static List<Long> readPartitionCounts(Cluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> readMetric(node.getClient(), "snaproll_kafka_assigned_partitions"))
        .toList();
  }
}
