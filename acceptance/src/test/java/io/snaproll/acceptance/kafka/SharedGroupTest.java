package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.kafka.KafkaBroker.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two clusters with the same node ids and the same {@code group.id}. */
class SharedGroupTest {
  private static final int PARTITION_COUNT = 6;

  @AutoClose private static KafkaBroker broker;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker();
    broker.createTopic("orders", PARTITION_COUNT, Map.of());
  }

  @Test
  void lakeAndItsCopyEachGetEveryPartition() throws IOException {
    Path config = broker.writeClientConfig(Map.of("heartbeat.interval.ms", "300"));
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

  @ParameterizedTest
  @CsvSource({
    "group.protocol,consumer",
    "partition.assignment.strategy,org.apache.kafka.clients.consumer.RangeAssignor"
  })
  void clustersEachGetEveryPartitionIfThePropertiesSelectAnotherAssignor(String name, String value)
      throws IOException {
    Path config = broker.writeClientConfig(Map.of(name, value, "group.id", name));
    try (Cluster first = createBuilder(config, 1).startCluster();
        Cluster second = createBuilder(config, 1).startCluster()) {
      waitUntil(
          "each cluster has all partitions",
          () ->
              readPartitionCounts(second).equals(List.of(6L))
                  && readPartitionCounts(first).equals(List.of(6L)));
    }
  }

  /** The consumer is like a node of release 2. Only the last assertion may fail. */
  @Test
  @ExpectedFailure("the cluster's partition counts")
  void clusterGetsEveryPartitionIfAnotherConsumerMakesTheBrokerAssignThem() throws IOException {
    Path config = broker.writeClientConfig(Map.of("group.id", "shared"));
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            broker.createProperties(Map.of("group.protocol", "consumer", "group.id", "shared")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.subscribe(List.of("orders"));
      pollUntil(consumer, "the consumer has partitions", () -> !consumer.assignment().isEmpty());
      try (Cluster cluster = createBuilder(config, 1).startCluster()) {
        pollUntil(
            consumer,
            "the failure is counted and logged",
            () ->
                readMetric(cluster.getClient(0), "snaproll_kafka_failures_total") > 0
                    && contentOf(cluster.getDirectory().resolve("node-0.log").toFile())
                        .contains("outside this cluster hold partitions of group shared"));
        assertThat(readPartitionCounts(cluster))
            .as("the cluster's partition counts")
            .isEqualTo(List.of(6L));
      }
    }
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
    return Cluster.builder("kafka-shared-group")
        .addNodes(nodeCount)
        .addNodeArguments("--kafka-json", "orders=orders", "--kafka-config", config);
  }

  private static List<Long> readPartitionCounts(Cluster cluster) {
    return cluster.getNodes().stream()
        .map(node -> readMetric(node.getClient(), "snaproll_kafka_assigned_partitions"))
        .toList();
  }
}
