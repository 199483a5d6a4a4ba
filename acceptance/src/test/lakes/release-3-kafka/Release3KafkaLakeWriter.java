package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Writes the lake that README.md describes. It compiles and runs in a checkout of release 3. */
class Release3KafkaLakeWriter {
  private static final List<String> TABLES = List.of("json", "postgres", "mysql", "replayed");
  private static final String DDL =
      """
      CREATE TABLE %1$s_payments (id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
        cents BIGINT NOT NULL, note VARCHAR) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW %1$s_amounts AS
      SELECT id, SUM(cents) AS cents FROM %1$s_payments GROUP BY id;
      """;

  private final Path directory = Launcher.createRunDirectory("release3-kafka");
  private final int port = PortRange.reserveRange().getHttpPort(0);
  private final ApiClient client = new ApiClient(port);

  @Test
  void writeLake() throws Exception {
    try (KafkaBroker broker = new KafkaBroker();
        ConnectWorker worker = new ConnectWorker(broker);
        SourceDatabase postgres = new PostgresSource();
        SourceDatabase mysql = new MySqlSource();
        KafkaProducer<String, String> producer =
            broker.createProducer(Map.of("transactional.id", "writer"))) {
      List<String> nodeArguments =
          new ArrayList<>(
              List.of("node", "--node-id=node-0", "--port=" + port, "--data-dir=node-0",
                  "--kafka-config=" + broker.writeClientConfig(Map.of())));
      for (String name : TABLES) {
        String topic = name + ".shop.payments";
        broker.createTopic(topic, name.equals("replayed") ? 1 : 2, Map.of("retention.ms", "-1"));
        nodeArguments.add(
            "--kafka-%s=%s=%s_payments".formatted(name.equals("json") ? name : "debezium", topic, name));
      }
      List<SourceDatabase> databases = List.of(postgres, mysql);
      for (SourceDatabase database : databases) {
        database.startServers();
        database.createTable("payments", "id BIGINT PRIMARY KEY, cents BIGINT NOT NULL, note TEXT");
        database.executeSql("INSERT INTO shop.payments (id, cents) VALUES (1, 100), (2, 200), (3, 300)");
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
      producer.initTransactions();
      for (int id : List.of(1, 2)) {
        sendRow(producer, id, id * 100);
      }
      sendChange(producer, 1, 100, 100);
      sendChange(producer, 2, 200, 200);
      sendChange(producer, 1, 111, 100);
      Files.writeString(
          directory.resolve("schema.sql"),
          TABLES.stream().map(DDL::formatted).collect(Collectors.joining()));
      assertThat(
              startCommand(List.of("init", "--schema=schema.sql", "--shards=4", "--buckets=2",
                  "--snapshot-retention=2s", "--replaced-file-grace=2s")).waitFor())
          .isZero();
      Process node = startCommand(nodeArguments);
      waitUntil("the node is ready", client::isReady);
      waitForRows("[[1,100],[2,200],[3,300]]");
      for (SourceDatabase database : databases) {
        database.executeSql("UPDATE shop.payments SET cents = cents + 1");
        database.executeSql("DELETE FROM shop.payments WHERE id = 2");
      }
      waitForRows("[[1,101],[3,301]]");
      Waiting.sleepMillis(5_000);
      for (String name : TABLES) {
        System.out.println(name + " " + client.queryRollup(name + "_amounts").getRows());
      }
      Launcher.killProcessTree(node);

      for (SourceDatabase database : databases) {
        database.executeSql("DELETE FROM shop.payments WHERE id = 1");
        database.executeSql("UPDATE shop.payments SET cents = 333 WHERE id = 3");
        database.executeSql("INSERT INTO shop.payments (id, cents) VALUES (2, 222)");
      }
      sendRow(producer, 3, 300);
      Waiting.sleepMillis(5_000);
    }
  }

  private Process startCommand(List<String> arguments) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(
                    Stream.concat(Stream.of(System.getProperty("launcher")), arguments.stream()),
                    Stream.of("--lake=" + directory.resolve("lake")))
                .toList());
    builder.environment().put("JAVA_OPTS", "-Xmx1g");
    return builder
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(arguments.getFirst() + ".log").toFile())
        .start();
  }

  private void waitForRows(String expected) {
    for (String view : List.of("postgres_amounts", "mysql_amounts")) {
      waitUntil(view + " is " + expected, () -> client.queryRollup(view).getRows().equals(expected));
    }
  }

  private static void sendRow(KafkaProducer<String, String> producer, int id, int cents) {
    String row = formatJson("{'id':%d,'version':1,'cents':%d}", id, cents);
    commitRecord(producer, new ProducerRecord<>("json.shop.payments", id % 2, null, row));
  }

  private static void sendChange(KafkaProducer<String, String> producer, int id, int cents, int lsn) {
    String change =
        formatJson(
            "{'op':'c','after':{'id':%d,'cents':%d,'note':'%s'},'source':{'lsn':%d,'txId':%4$d,'sequence':'[null]'}}",
            id, cents, id == 1 ? "ada@example.com" : "kept", lsn);
    commitRecord(
        producer, new ProducerRecord<>("replayed.shop.payments", formatJson("{'id':%d}", id), change));
  }

  private static void commitRecord(
      KafkaProducer<String, String> producer, ProducerRecord<String, String> record) {
    producer.beginTransaction();
    KafkaBroker.await(producer.send(record));
    producer.commitTransaction();
  }
}
