package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatDelete;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.formatRefund;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Writes the lake that README.md describes. It compiles and runs in a checkout of release 2. */
class Release2LakeWriter {
  private static final String PAYMENTS_DDL =
      """
      CREATE TABLE %1$s_payments (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL,
        seller_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW %1$s_amounts WITH (shard_column = 'seller_id') AS
      SELECT seller_id, id, SUM(amount_cents) AS cents FROM %1$s_payments GROUP BY 1, 2;
      """;
  private static final String VIEW_DDL =
      "CREATE MATERIALIZED VIEW seller_%1$s_orders AS"
          + " SELECT seller_id, %1$s, COUNT(*) AS order_count FROM orders GROUP BY 1, 2;";

  private final Path directory = Launcher.createRunDirectory("release2");
  private final Path lake = directory.resolve("lake");
  private final int port = PortRange.reserveRange().getHttpPort(0);
  private final ApiClient client = new ApiClient(port);
  private final List<String> selectors = new ArrayList<>();
  private KafkaBroker broker;

  @Test
  void writeLake() throws Exception {
    broker = new KafkaBroker();
    broker.createTopic("orders", 2, Map.of("retention.ms", "-1"));
    broker.createTopic("postgres.shop.payments", 2, Map.of("retention.ms", "-1"));
    broker.createTopic("mysql.shop.payments", 1, Map.of("retention.ms", "-1"));
    try (var producer = broker.createProducer(Map.of());
        ConnectWorker worker = new ConnectWorker(broker);
        SourceDatabase postgres = new PostgresSource();
        SourceDatabase mysql = new MySqlSource()) {
      List<SourceDatabase> databases = List.of(postgres, mysql);
      for (SourceDatabase database : databases) {
        database.startServers();
        database.createTable(
            "payments", "id BIGINT PRIMARY KEY, seller_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL");
        database.executeSql("INSERT INTO shop.payments VALUES (1, 1, 100), (2, 1, 200), (3, 1, 300)");
        Map<String, String> settings = new HashMap<>(database.createConnectionSettings(broker));
        settings.putAll(
            Map.of(
                "database.hostname", "127.0.0.1",
                "database.port", Integer.toString(database.getActivePort()),
                "database.password", "",
                "topic.prefix", database.getName(),
                "table.include.list", "shop.payments",
                "include.schema.changes", "false"));
        worker.putConnector(database.getName(), database.getName(), settings);
      }
      Path origin = directory.resolve("origin");
      Path schemaFile =
          Files.writeString(
              directory.resolve("schema.sql"),
              Files.readString(Launcher.MARKETPLACE_SCHEMA)
                  + PAYMENTS_DDL.formatted("postgres")
                  + PAYMENTS_DDL.formatted("mysql"));
      runCommand(
          "init", "--lake", origin, "--schema", schemaFile, "--shards=4", "--buckets=1",
          "--snapshot-retention=2s", "--replaced-file-grace=2s");

      Process node = startNode(origin, "origin-node", "0.3s");
      commitOrders(
          client, formatOrder("a", 1, 1, 100), formatOrder("b", 1, 1, 20), formatOrder("c", 1, 1, 3));
      client
          .postEvents(
              "/v1/events",
              formatRefund("r1", 1, NOON, "'damaged'", 40) + formatRefund("r2", 1, NOON, "null", 2))
          .requireStatus(200);
      KafkaBroker.await(producer.send(new ProducerRecord<>("orders", 0, "k0", formatOrder("k0", 1, 2, 1))));
      KafkaBroker.await(producer.send(new ProducerRecord<>("orders", 1, "k1", formatOrder("k1", 1, 2, 10))));
      waitForPayments("[[1,1,100],[1,2,200],[1,3,300]]");
      commitOtherSellers(0, 100);
      createTag("first", "{}");
      runCommand("backup", "--lake", origin, "--to", directory.resolve("origin-backup"));
      System.out.println("lost: " + commitOrders(client, formatOrder("lost", 1, 1, 9_000_000)));
      Launcher.killProcessTree(node);
      runCommand("restore", "--from", directory.resolve("origin-backup"), "--lake", lake);

      node = startNode(lake, "node-0", "0.3s");
      commitOrders(client, formatOrder("a", 5, 1, 500), formatDelete("b", 7), formatDelete("z", 9));
      applyDdl(
          "ALTER TABLE orders ADD COLUMN channel VARCHAR; ALTER TABLE orders ADD COLUMN email VARCHAR; "
              + VIEW_DDL.formatted("channel")
              + " GRANT SELECT ON seller_channel_orders TO seller;"
              + " REVOKE SELECT ON seller_daily_refunds FROM seller;");
      long pastSnapshotId =
          commitOrders(
              client,
              formatOrder("d", 1, 1, 4000).replace("}", ",\"channel\":\"web\",\"email\":\"d@example.com\"}"));
      applyDdl(VIEW_DDL.formatted("currency"));
      executeSql(databases, "UPDATE shop.payments SET amount_cents = 111 WHERE id = 1");
      executeSql(databases, "DELETE FROM shop.payments WHERE id = 2");
      executeSql(databases, "INSERT INTO shop.payments VALUES (4, 1, 400)");
      waitForPayments("[[1,1,111],[1,3,300],[1,4,400]]");
      Path file =
          Files.writeString(
              directory.resolve("orders.csv"),
              "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n"
                  + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
      runCommand("load", "--url", client.getUrl(), "--table=orders", file);
      commitOrders(client, formatOrder("loaded", 1, 3, 7));
      commitOtherSellers(100, 200);
      createTag("second", "{}");
      applyDdl("DROP MATERIALIZED VIEW seller_currency_orders;");
      commitOtherSellers(200, 300);
      waitUntil("a bucket has split", () -> readMetric(client, "snaproll_key_buckets") >= 2);
      assertThat(client.queryRollup("seller_daily_revenue?snapshot=" + pastSnapshotId).status())
          .isEqualTo(410);
      createTag("past", "{\"snapshot_id\":" + pastSnapshotId + "}");
      runCommand(
          "erase", "--lake", lake, "--url", client.getUrl(), "--table=orders",
          "--where=email=d@example.com", "--columns=email");
      commitOrders(client, formatOrder("d", 2, 1, 4400));
      Response pin = client.sendWithRetries("POST", "/v1/pins", "{\"ttl_seconds\":604800}");
      System.out.println("pin: " + pin.body());
      selectors.add("snapshot=" + pin.getSnapshotId());
      node.destroy();
      node.waitFor();

      // Without maintenance, these commits stay in small files and after the last manifest.
      node = startNode(lake, "node-0", "600s");
      client
          .postBody(
              ORDERS_PATH,
              BodyPublishers.ofString(formatOrder("e", 1, 1, 50_000)),
              Map.of("Idempotency-Key", "release-2"))
          .requireStatus(200);
      commitOrders(client, formatDelete("c", 2));
      applyDdl(VIEW_DDL.formatted("status"));
      executeSql(databases, "UPDATE shop.payments SET amount_cents = 333 WHERE id = 3");
      executeSql(databases, "DELETE FROM shop.payments WHERE id = 4");
      waitForPayments("[[1,1,111],[1,3,333]]");
      createTag("third", "{}");
      runCommand("backup", "--lake", lake, "--to", directory.resolve("backup"));
      commitOrders(client, formatOrder("f", 1, 1, 600_000));
      waitForRows("seller_status_orders?seller_id=1", "[[1,\"placed\",4]]");
      writeAnswers();
      System.out.println("buckets: " + readMetric(client, "snaproll_key_buckets"));
      System.out.println(client.getPath("/v1/tags").body());
      System.out.println(client.getPath("/v1/status").body());
      Launcher.killProcessTree(node);

      executeSql(databases, "INSERT INTO shop.payments VALUES (4, 1, 444)");
      executeSql(databases, "DELETE FROM shop.payments WHERE id = 1");
      executeSql(databases, "INSERT INTO shop.payments VALUES (5, 1, 555)");
      Waiting.sleepMillis(10_000);
    } finally {
      broker.close();
    }
  }

  private Process startNode(Path lakeDirectory, String nodeId, String maintenanceInterval)
      throws Exception {
    Process node =
        Launcher.startCommand(
            List.of(
                "-Xmx1g",
                "-Dsnaproll.bucket.max.bytes=" + (nodeId.equals("node-0") ? 15_000 : 1 << 30),
                "-Dsnaproll.maintenance.interval=" + maintenanceInterval),
            directory.resolve(nodeId + ".log"),
            List.of(
                "node", "--lake", lakeDirectory, "--node-id", nodeId, "--port", port,
                "--data-dir", directory.resolve(nodeId),
                "--kafka-config", broker.writeClientConfig(Map.of()),
                "--kafka-json", "orders=orders",
                "--kafka-debezium", "postgres.shop.payments=postgres_payments",
                "--kafka-debezium", "mysql.shop.payments=mysql_payments"));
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

  private void applyDdl(String ddl) {
    changeSchema(client, ddl);
    waitUntil("the views are ready", () -> !client.getPath("/v1/schema").body().contains("backfilling"));
  }

  private void createTag(String name, String body) {
    client.sendWithRetries("PUT", "/v1/tags/" + name, body).requireStatus(201);
    waitUntil("the tag is ready", () -> !client.getPath("/v1/tags").body().contains("rebuilding"));
    selectors.add("tag=" + name);
  }

  private static void executeSql(List<SourceDatabase> databases, String sql) {
    databases.forEach(database -> database.executeSql(sql));
  }

  private static void runCommand(Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    System.out.println(result);
    assertThat(result.exitCode()).isZero();
  }

  private void waitForPayments(String rows) {
    waitForRows("postgres_amounts", rows);
    waitForRows("mysql_amounts", rows);
  }

  private void waitForRows(String query, String rows) {
    waitUntil(query + " has " + rows, () -> client.queryRollup(query).getRows().equals(rows));
  }

  private void writeAnswers() throws Exception {
    List<String> views = new ArrayList<>(List.of("seller_currency_orders"));
    client.getPath("/v1/schema").getField("views").forEach(view -> views.add(view.path("name").asString()));
    StringBuilder lines = new StringBuilder();
    for (String view : views) {
      List<String> queries = new ArrayList<>(List.of(view));
      selectors.forEach(selector -> queries.add(view + "?" + selector));
      for (String query : queries) {
        Response response = client.queryRollup(query);
        if (response.status() == 200) {
          lines.append(query + "\t" + response.getRows() + "\n");
        }
      }
    }
    Files.writeString(directory.resolve("answers.tsv"), lines);
  }
}
