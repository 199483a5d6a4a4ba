package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.upgrade.Release1Lake;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Continues the topics of {@link Release1Lake}, whose rows are 1=111 and 3=333. */
class Release1CursorsTest {
  private static final List<String> DEBEZIUM_TOPICS = List.of("postgres", "mysql");

  @Test
  void continuesAboveTheVersionsOfRelease1() throws IOException {
    try (KafkaBroker broker = new KafkaBroker(Release1Lake.ARCHIVE);
        KafkaProducer<String, String> producer = broker.createProducer(Map.of());
        Cluster cluster =
            Release1Lake.createBuilder("kafka-release-1")
                .addNodes(1)
                .addNodeArguments("--kafka-json", "orders=orders")
                .addNodeArguments("--kafka-debezium", "postgres=postgres_payments")
                .addNodeArguments("--kafka-debezium", "mysql=mysql_payments")
                .addNodeArguments(
                    "--kafka-offset-versions=postgres", "--kafka-offset-versions=mysql")
                .addNodeArguments(
                    "--kafka-config", broker.writeClientConfig(Map.of("group.id", "upgraded")))
                .startCluster()) {
      ApiClient client = cluster.getClient(0);
      for (String topic : DEBEZIUM_TOPICS) {
        for (ProducerRecord<String, String> record :
            List.of(
                new ProducerRecord<String, String>(topic, formatJson("{'id':4}"), null),
                createChange(topic, 4, 444),
                createChange(topic, 1, 1),
                createChange(topic, 5, 555))) {
          KafkaBroker.await(producer.send(record));
        }
        String query = topic + "_amounts?seller_id=1&group_by=id";
        waitUntil(
            "the last change is visible",
            () -> client.queryRollup(query).getRows().contains("555"));
        assertThat(client.queryRollup(query).getRows())
            .isEqualTo("[[1,1],[3,333],[4,444],[5,555]]");
      }
      KafkaBroker.await(producer.send(new ProducerRecord<>("orders", formatOrder("new", 1, 3, 7))));
      waitUntil(
          "the order is visible",
          () -> querySellerTotal(client, 3, "").getRows().contains(",1,7,"));
    }
  }

  private static ProducerRecord<String, String> createChange(
      String topic, int id, int amountCents) {
    return new ProducerRecord<>(
        topic,
        formatJson("{'id':%d}", id),
        formatJson(
            "{'after':{'id':%d,'seller_id':1,'amount_cents':%d},'op':'u'}", id, amountCents));
  }
}
