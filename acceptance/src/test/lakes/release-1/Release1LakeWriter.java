package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Writes the lake that README.md describes. It compiles and runs in a checkout of release 1. */
class Release1LakeWriter {
  private static final String PAYMENTS_DDL =
      """
      CREATE TABLE %1$s_payments (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW %1$s_amounts WITH (shard_column = 'seller_id') AS
      SELECT seller_id, id, SUM(amount_cents) AS cents FROM %1$s_payments GROUP BY 1, 2;
      """;
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW seller_%1$s_orders WITH (shard_column = 'seller_id') AS"
          + " SELECT seller_id, %1$s, COUNT(*) AS order_count FROM orders GROUP BY 1, 2;";

  private final Path directory = Launcher.createRunDirectory("release1");
  private final Path lake = directory.resolve("lake");
  private final int port = PortRange.reserveRange().getHttpPort(0);
  private final ApiClient client = new ApiClient(port);
  private KafkaBroker broker;
  private KafkaProducer<String, String> producer;
  private int schemaVersion;
  private int transactionId = 700;

  @Test
  void writeLake() throws Exception {
    broker = new KafkaBroker();
    broker.createTopic("orders", 2, Map.of("retention.ms", "-1"));
    broker.createTopic("postgres", 1, Map.of("retention.ms", "-1"));
    broker.createTopic("mysql", 1, Map.of("retention.ms", "-1"));
    producer = broker.createProducer(Map.of());
    Path schemaFile = directory.resolve("schema.sql");
    Files.writeString(
        schemaFile,
        Files.readString(Launcher.MARKETPLACE_SCHEMA)
            + PAYMENTS_DDL.formatted("postgres")
            + PAYMENTS_DDL.formatted("mysql"));
    Launcher.runCommand(
        "init", "--lake", lake, "--schema", schemaFile, "--shards=4", "--buckets=2",
        "--snapshot-retention=2s", "--replaced-file-grace=2s");

    Process node = startNode("0.3s");
    commitOrders(
        client, formatOrder("a", 1, 1, 100), formatOrder("b", 1, 1, 20), formatOrder("c", 1, 1, 3));
    client
        .postEvents(
            "/v1/events",
            formatRefund("r1", 1, NOON, "'damaged'", 40) + formatRefund("r2", 1, NOON, "null", 2))
        .requireStatus(200);
    produce("orders", 0, "k0", formatOrder("k0", 1, 2, 1));
    produce("orders", 1, "k1", formatOrder("k1", 1, 2, 10));
    for (String topic : List.of("postgres", "mysql")) {
      for (int id = 1; id <= 3; id++) {
        produceChange(topic, "r", 1000, id, id * 100);
      }
      waitForRows(topic + "_amounts", "[[1,1,100],[1,2,200],[1,3,300]]");
    }
    commitOtherSellers(0, 100);
    client.sendWithRetries("PUT", "/v1/tags/first", "{}").requireStatus(201);

    commitOrders(client, formatOrder("a", 5, 1, 500), formatDelete("b", 7), formatDelete("z", 9));
    client.sendWithRetries("POST", "/v1/pins", "{\"ttl_seconds\":604800}").requireStatus(201);

    changeSchema("ALTER TABLE orders ADD COLUMN channel VARCHAR; " + VIEW_DDL.formatted("channel"));
    changeSchema(VIEW_DDL.formatted("currency"));
    changeSchema("DROP MATERIALIZED VIEW seller_currency_orders;");
    commitOrders(client, formatOrder("d", 1, 1, 4000).replace("}", ",\"channel\":\"web\"}"));
    produce("orders", 0, "k0", formatOrder("k0", 2, 2, 2));
    for (String topic : List.of("postgres", "mysql")) {
      produceChange(topic, "u", 2000, 1, 111);
      produceChange(topic, "d", 3000, 2, 200);
      produce(topic, 0, "{\"id\":2}", null);
      produceChange(topic, "c", 4000, 4, 400);
      waitForRows(topic + "_amounts", "[[1,1,111],[1,3,300],[1,4,400]]");
    }
    commitOtherSellers(100, 200);
    client.sendWithRetries("PUT", "/v1/tags/second", "{}").requireStatus(201);
    commitOtherSellers(200, 300);
    node.destroy();
    node.waitFor();

    // Without maintenance, these commits stay in small files and after the last manifest.
    node = startNode("600s");
    client
        .postBody(
            ORDERS_PATH,
            BodyPublishers.ofString(formatOrder("e", 1, 1, 50_000)),
            Map.of("Idempotency-Key", "release-1"))
        .requireStatus(200);
    commitOrders(client, formatDelete("c", 2));
    changeSchema(VIEW_DDL.formatted("status"));
    for (String topic : List.of("postgres", "mysql")) {
      produceChange(topic, "u", 5000, 3, 333);
      produceChange(topic, "d", 6000, 4, 400);
      waitForRows(topic + "_amounts", "[[1,1,111],[1,3,333]]");
    }
    client.sendWithRetries("PUT", "/v1/tags/third", "{}").requireStatus(201);
    commitOrders(client, formatOrder("f", 1, 1, 600_000));
    waitForRows("seller_status_orders?seller_id=1", "[[1,\"placed\",4]]");
    writeAnswers();
    Launcher.killProcessTree(node);
    producer.close();
    broker.close();
  }

  private Process startNode(String maintenanceInterval) throws Exception {
    Process node =
        Launcher.startCommand(
            List.of("-Xmx1g", "-Dsnaproll.maintenance.interval=" + maintenanceInterval),
            directory.resolve("node-0.log"),
            List.of(
                "node", "--lake", lake, "--node-id=node-0", "--port", port,
                "--data-dir", directory.resolve("node-0"),
                "--kafka-config", broker.writeClientConfig(Map.of()),
                "--kafka-json", "orders=orders",
                "--kafka-debezium", "postgres=postgres_payments",
                "--kafka-debezium", "mysql=mysql_payments"));
    waitUntil("the node is ready", client::isReady);
    return node;
  }

  /** Inserts, amends, moves and deletes 1,000 orders of sellers 100 to 119. */
  private void commitOtherSellers(int firstRequest, int endRequest) {
    for (int request = firstRequest; request < endRequest; request++) {
      StringBuilder lines = new StringBuilder();
      for (int event = request * 10; event < request * 10 + 10; event++) {
        String orderId = "o" + event * 7 % 1000;
        String time = "2027-01-0%dT12:00:00Z".formatted(1 + event % 3);
        String currency = event % 7 == 0 ? "EUR" : "USD";
        lines.append(
            event % 11 == 0
                ? formatDelete(orderId, event)
                : formatOrder(orderId, event, 100 + event / 3 % 20, time, currency, event, event % 13));
      }
      commitOrders(client, lines.toString());
      Waiting.sleepMillis(50);
    }
  }

  private void changeSchema(String ddl) {
    String body = "{\"base_version\":%d,\"ddl\":\"%s\"}".formatted(schemaVersion++, ddl);
    client.sendWithRetries("POST", "/v1/schema", body).requireStatus(200);
    waitUntil("the views are ready", () -> !client.getPath("/v1/schema").body().contains("backfilling"));
  }

  private void produceChange(String topic, String operation, int position, int id, int cents) {
    boolean isSnapshot = operation.equals("r");
    String source =
        topic.equals("postgres")
            ? formatJson(
                "'connector':'postgresql','sequence':'[%s,\\'%d\\']','schema':'public','txId':%d,'lsn':%2$d",
                isSnapshot ? "null" : "\\'" + (position - 500) + "\\'", position, transactionId++)
            : formatJson(
                "'connector':'mysql','server_id':%d,'gtid':%s,'file':'binlog.000006','pos':%d,'row':0",
                isSnapshot ? 0 : 1,
                isSnapshot ? "null" : "'00000000-0000-0000-0000-000000000001:" + position / 1000 + "'",
                position);
    String row = formatJson("{'id':%d,'seller_id':1,'amount_cents':%d}", id, cents);
    boolean isDelete = operation.equals("d");
    produce(
        topic,
        0,
        formatJson("{'id':%d}", id),
        formatJson(
            "{'before':%s,'after':%s,'source':{'version':'3.7.1.Final','name':'shop','ts_ms':%d,"
                + "'snapshot':'%s','db':'shop','table':'payments',%s},'transaction':null,'op':'%s','ts_ms':%3$d}",
            isDelete ? row : "null", isDelete ? "null" : row, 1_799_399_520_000L + position,
            isSnapshot && id == 3 ? "last" : isSnapshot, source, operation));
  }

  private void produce(String topic, int partition, String key, String value) {
    KafkaBroker.await(producer.send(new ProducerRecord<>(topic, partition, key, value)));
  }

  private void waitForRows(String query, String rows) {
    waitUntil(query + " has " + rows, () -> client.queryRollup(query).getRows().equals(rows));
  }

  private void writeAnswers() throws Exception {
    StringBuilder lines = new StringBuilder();
    for (var view : client.getPath("/v1/schema").getField("views")) {
      for (String selector : List.of("", "?tag=first", "?tag=second", "?tag=third")) {
        String query = view.path("name").asString() + selector;
        Response response = client.queryRollup(query);
        if (response.status() == 200) {
          lines.append(query + "\t" + response.getRows() + "\n");
        }
      }
    }
    Files.writeString(directory.resolve("answers.tsv"), lines);
    Files.writeString(directory.resolve("tags.json"), client.getPath("/v1/tags").body());
  }
}
