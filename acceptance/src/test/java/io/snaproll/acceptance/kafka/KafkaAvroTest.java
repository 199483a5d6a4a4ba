package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.kafka.KafkaBroker.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.Cluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Avro and framed JSON through a real broker. The records are encoded by the specification. */
class KafkaAvroTest {
  private static final String SCHEMA =
      """
      {"type":"record","name":"Order","fields":[
        {"name":"order_id","type":"string"}, {"name":"version","type":"long"},
        {"name":"seller","type":{"type":"record","name":"Seller","fields":[{"name":"id","type":"long"}]}},
        {"name":"order_time","type":{"type":"long","logicalType":"timestamp-millis"}},
        {"name":"currency","type":"string"}, {"name":"status","type":"string"},
        {"name":"amount_cents","type":"long"}, {"name":"refund_cents","type":"long"}]}
      """;

  private volatile boolean isRegistryUp;

  @Test
  void waitsForTheRegistryAndSendsOnlyInvalidRecordsToTheDeadLetterTopic() throws IOException {
    HttpServer registry = startRegistry();
    String url = "http://127.0.0.1:" + registry.getAddress().getPort();
    try (KafkaBroker broker = new KafkaBroker()) {
      List.of("avro", "json", "invalid").forEach(topic -> broker.createTopic(topic, 1, Map.of()));
      Map<String, String> properties =
          Map.of("schema.registry.url", url, "basic.auth.user.info", "user:secret");
      try (Cluster cluster =
              Cluster.builder("kafka-avro")
                  .addIngestArguments(
                      "--kafka-config=" + broker.writeClientConfig(properties),
                      "--kafka-avro=avro=orders",
                      "--kafka-field=avro:seller_id=seller.id",
                      "--kafka-json=json=orders",
                      "--kafka-field=json:amount_cents=total.cents",
                      "--kafka-dead-letter-topic=invalid")
                  .addNodes(1)
                  .startCluster();
          KafkaProducer<byte[], byte[]> producer =
              new KafkaProducer<>(
                  broker.createProperties(Map.of()),
                  new ByteArraySerializer(),
                  new ByteArraySerializer())) {
        await(producer.send(new ProducerRecord<>("avro", encodeOrder("a", 1, 100))));
        await(producer.send(new ProducerRecord<>("avro", new byte[] {0, 0, 0, 0, 9, 100})));
        await(producer.send(new ProducerRecord<>("avro", encodeOrder("a", 2, 300))));
        String json =
            formatJson(
                "\0\0\0\0\5{'order_id':'b','version':1,'seller_id':1,'order_time':'2027-01-05T10:00:00Z',"
                    + "'currency':'USD','status':'placed','total':{'cents':%d},'refund_cents':0}",
                20);
        await(producer.send(new ProducerRecord<>("json", json.getBytes(UTF_8))));
        waitForTotal(cluster, "[[\"USD\",1,20,0,20]]");
        waitUntil("the stop is logged", () -> cluster.getNode(0).readLog().contains("status 503"));

        isRegistryUp = true;

        waitForTotal(cluster, "[[\"USD\",2,320,0,320]]");
        assertThat(broker.readRecords("invalid"))
            .singleElement()
            .returns(6, record -> record.value().length());
        assertThat(cluster.getNode(0).readLog()).doesNotContain("user:secret");
      }
    } finally {
      registry.stop(0);
    }
  }

  private static void waitForTotal(Cluster cluster, String rows) {
    waitUntil(
        "the total is " + rows,
        () -> querySellerTotal(cluster.getClient(0), 1, "").body().contains(rows));
  }

  private HttpServer startRegistry() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/schemas/ids/9",
        exchange -> {
          try (exchange) {
            boolean isAuthorized =
                "Basic dXNlcjpzZWNyZXQ="
                    .equals(exchange.getRequestHeaders().getFirst("Authorization"));
            exchange.sendResponseHeaders(!isAuthorized ? 401 : isRegistryUp ? 200 : 503, 0);
            exchange
                .getResponseBody()
                .write(JsonMapper.shared().writeValueAsBytes(Map.of("schema", SCHEMA)));
          }
        });
    server.start();
    return server;
  }

  private static byte[] encodeOrder(String orderId, long version, long cents) {
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    record.writeBytes(new byte[] {0, 0, 0, 0, 9});
    long millis = Instant.parse("2027-01-05T10:00:00Z").toEpochMilli();
    for (Object value : List.of(orderId, version, 1L, millis, "USD", "placed", cents, 0L)) {
      byte[] text = value instanceof String string ? string.getBytes(UTF_8) : new byte[0];
      long zigzag = 2 * (value instanceof Long number ? number : text.length);
      for (; zigzag >= 0x80; zigzag >>>= 7) {
        record.write((int) zigzag | 0x80);
      }
      record.write((int) zigzag);
      record.writeBytes(text);
    }
    return record.toByteArray();
  }
}
