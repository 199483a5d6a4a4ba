package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.upgrade.Release2Lake;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Continues the topics of {@link Release2Lake}, which have real changes after its cursors. */
class Release2CursorsTest {
  @Test
  void appliesTheChangesThatRelease2HadNotRead() throws IOException {
    try (KafkaBroker broker = new KafkaBroker(Release2Lake.ARCHIVE);
        KafkaProducer<String, String> producer = broker.createProducer(Map.of());
        Cluster cluster =
            Release2Lake.createBuilder("kafka-release-2")
                .addNodes(1)
                .addNodeArguments("--kafka-json", "orders=orders")
                .addNodeArguments("--kafka-debezium", "postgres.shop.payments=postgres_payments")
                .addNodeArguments("--kafka-debezium", "mysql.shop.payments=mysql_payments")
                .addNodeArguments("--kafka-offset-versions=postgres.shop.payments")
                .addNodeArguments("--kafka-offset-versions=mysql.shop.payments")
                .addNodeArguments(
                    "--kafka-config", broker.writeClientConfig(Map.of("group.id", "upgraded")))
                .startCluster()) {
      ApiClient client = cluster.getClient(0);
      for (String view : List.of("postgres_amounts", "mysql_amounts")) {
        waitUntil(
            view + " has the source's rows",
            () -> client.queryRollup(view).getRows().equals("[[1,3,333],[1,4,444],[1,5,555]]"));
      }
      KafkaBroker.await(producer.send(new ProducerRecord<>("orders", formatOrder("new", 1, 4, 7))));
      waitUntil(
          "the order is visible", () -> querySellerTotal(client, 4, "").getRows().contains("7"));
      assertTotal(querySellerTotal(client, 2, ""), 2, 11);
      assertThat(readMetric(client, "snaproll_kafka_stopped_partitions")).isZero();
    }
  }
}
