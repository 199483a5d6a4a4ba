package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.Cluster;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Every partition reaches its table, whatever happens to the others. */
class KafkaProgressTest {
  private static final String ITEMS_DDL =
      "CREATE TABLE items (id INT PRIMARY KEY, v INT NOT NULL) WITH (version_column = 'v');"
          + " CREATE MATERIALIZED VIEW counts AS SELECT v, COUNT(*) AS n FROM items GROUP BY 1;";

  @AutoClose private static KafkaBroker broker;

  @BeforeAll
  static void startBroker() throws IOException {
    broker = new KafkaBroker();
  }

  @Test
  void tableThatIsCreatedAgainGetsTheIdlePartitionsOfEveryNode() throws IOException {
    broker.createTopic("items", 4, Map.of());
    try (Cluster cluster =
            Cluster.builder("kafka-recreated-table")
                .addNodes(2)
                .addNodeArguments(
                    "--kafka-json=items=items",
                    "--kafka-config",
                    broker.writeClientConfig(Map.of()))
                .startCluster();
        KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      changeSchema(cluster.getClient(0), ITEMS_DDL.replace("'", "\\u0027"));
      waitUntil(
          "both nodes have partitions",
          () ->
              cluster.getNodes().stream()
                  .allMatch(
                      node ->
                          readMetric(node.getClient(), "snaproll_kafka_assigned_partitions") == 2));
      for (int partition = 0; partition < 4; partition++) {
        produceItem(producer, "items", partition, partition);
      }
      waitForItemCount(cluster, "counts", 4);

      changeSchema(
          cluster.getClient(0),
          "DROP TABLE items CASCADE;"
              + ITEMS_DDL.replace("counts", "recounts").replace("'", "\\u0027"));
      waitForItemCount(cluster, "recounts", 4);
    }
  }

  @Test
  void invalidRecordsWaitForAMissingDeadLetterTopicWithoutHoldingBackOthers() throws IOException {
    int invalidCount = 2_000;
    broker.createTopic("invalid", 4, Map.of());
    broker.createTopic("valid", 1, Map.of());
    try (Cluster cluster =
            Cluster.builder("kafka-late-dead-letters")
                .addNodes(1)
                .addNodeArguments(
                    "--kafka-json=invalid=items",
                    "--kafka-json=valid=items",
                    "--kafka-dead-letter-topic=dead",
                    "--kafka-config",
                    broker.writeClientConfig(Map.of("max.block.ms", "600000")))
                .startCluster();
        KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      changeSchema(cluster.getClient(0), ITEMS_DDL.replace("'", "\\u0027"));
      for (int i = 0; i < invalidCount; i++) {
        var _ = producer.send(new ProducerRecord<>("invalid", i % 4, "key", "{" + i));
      }
      produceItem(producer, "invalid", 0, 1);
      waitUntil(
          "the partitions with invalid records stop",
          () -> readMetric(cluster.getClient(0), "snaproll_kafka_stopped_partitions") == 4);
      produceItem(producer, "valid", 0, 2);
      waitForItemCount(cluster, "counts", 1);

      broker.createTopic("dead", 1, Map.of());
      waitForItemCount(cluster, "counts", 2);
      waitUntil(
          "every invalid record has a copy",
          () ->
              broker.readRecords("dead").stream().map(ConsumerRecord::value).distinct().count()
                  == invalidCount);
    }
  }

  private static void produceItem(
      KafkaProducer<String, String> producer, String topic, int partition, int id) {
    String item = formatJson("{'id':%d,'v':1}", id);
    KafkaBroker.await(producer.send(new ProducerRecord<>(topic, partition, "key", item)));
  }

  private static void waitForItemCount(Cluster cluster, String view, int count) {
    waitUntil(
        "the table has " + count + " rows",
        () ->
            cluster
                .getClient(0)
                .getPath("/v1/rollups/" + view)
                .body()
                .contains("[[1," + count + "]]"));
  }
}
