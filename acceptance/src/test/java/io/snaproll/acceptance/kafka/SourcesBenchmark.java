package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/**
 * Times the same orders into a new node over HTTP, with {@code load} and from Kafka, alternately.
 * The clock runs from the first commit to the last. It runs only by name; see journal/loading.md.
 */
class SourcesBenchmark {
  private static final int ORDER_COUNT = Integer.getInteger("orders", 5_000_000);
  private static final List<String> SOURCES =
      List.of(
          System.getProperty("sources", "http,jsonl,csv,csv.gz,parquet,kafka,debezium").split(","));
  private static final int REQUEST_ROW_COUNT = 10_000;
  private static final int WRITER_COUNT = 16;

  private static final String NODE_CPUS = System.getProperty("nodeCpus");

  /** {@code smallLoadMillis} is the whole {@code load} command for 1,000 rows, or 0. */
  private record Measurement(
      long eventsPerSecond, long nodeCpuNanosPerEvent, long smallLoadMillis) {}

  private final Path directory = Launcher.createRunDirectory("sources");
  private final List<Path> bodyFiles = new ArrayList<>();

  @Test
  void measureRates() throws Exception {
    try (KafkaBroker broker = new KafkaBroker()) {
      writeInputs(broker);
      for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
        long httpRate = 0;
        for (String source : SOURCES) {
          Measurement result = measureSource(source, broker, round);
          httpRate = source.equals("http") ? result.eventsPerSecond : httpRate;
          System.out.printf(
              "%s: %s, %.0f%% of HTTP%n",
              source, result, 100.0 * result.eventsPerSecond / httpRate);
        }
      }
    } finally {
      Directories.deleteDirectory(directory);
    }
  }

  private void writeInputs(KafkaBroker broker) throws Exception {
    StringBuilder sql = new StringBuilder();
    sql.append(
        """
        CREATE VIEW orders AS SELECT 'order-' || hash(i) AS order_id, 1 AS version, (pow(hash(i, 1) %% 1000000 / 1e6, 3) * 60000)::BIGINT AS seller_id,
          make_timestamptz(1799107200000000 + i * 100000) AS order_time, 'USD' AS currency, 'placed' AS status,
          (hash(i, 2) %% 50000)::BIGINT AS amount_cents, 0 AS refund_cents FROM range(%d) t(i);
        """
            .formatted(ORDER_COUNT));
    for (String extension : List.of("jsonl", "csv", "csv.gz", "parquet")) {
      if (extension.equals("jsonl") || SOURCES.contains(extension)) {
        sql.append("COPY orders TO '%s';".formatted(directory.resolve("orders." + extension)));
        sql.append(
            "COPY (FROM orders LIMIT 1000) TO '%s';"
                .formatted(directory.resolve("small." + extension)));
      }
    }
    queryDuckDb(sql.toString(), "SELECT 1");
    broker.createTopic("kafka", 6, Map.of());
    broker.createTopic("debezium", 6, Map.of());
    try (Stream<String> lines = Files.lines(directory.resolve("orders.jsonl"));
        KafkaProducer<String, String> producer =
            broker.createProducer(Map.of("compression.type", "lz4", "batch.size", "262144"))) {
      long lsn = 0;
      for (var bodies = Iterators.partition(lines.iterator(), REQUEST_ROW_COUNT);
          bodies.hasNext(); ) {
        List<String> rows = bodies.next();
        bodyFiles.add(Files.write(directory.resolve("body-" + bodyFiles.size()), rows));
        for (String row : rows) {
          int partition = (int) (++lsn % 6);
          if (SOURCES.contains("kafka")) {
            var _ = producer.send(new ProducerRecord<>("kafka", partition, null, row));
          }
          if (SOURCES.contains("debezium")) {
            var _ =
                producer.send(
                    new ProducerRecord<>(
                        "debezium",
                        partition,
                        row.substring(0, row.indexOf(',')) + "}",
                        formatEnvelope(row, lsn)));
          }
        }
      }
    }
  }

  private static String formatEnvelope(String row, long lsn) {
    return """
    {"before":null,"after":%s,"source":{"version":"3.7.1.Final","connector":"postgresql","name":"shop","ts_ms":1799144100000,\
    "snapshot":null,"db":"shop","schema":"public","table":"orders","sequence":"[\\"%d\\",\\"%<d\\"]","txId":%<d,"lsn":%<d,"xmin":null},"transaction":null,"op":"c","ts_ms":1799144100020}\
    """
        .formatted(row, 200 * lsn);
  }

  private Measurement measureSource(String source, KafkaBroker broker, int round)
      throws IOException {
    Cluster.Builder builder =
        Cluster.builder("sources-" + round)
            .addNode(
                Cluster.ALL_ROLES,
                "-Xms2g",
                "-Xmx2g",
                "-XX:+AlwaysPreTouch",
                "-XX:ActiveProcessorCount=4");
    if (source.equals("kafka") || source.equals("debezium")) {
      builder.addNodeArguments("--kafka-config", broker.writeClientConfig(Map.of()));
      builder.addNodeArguments(
          source.equals("kafka") ? "--kafka-json" : "--kafka-debezium", source + "=orders");
    }
    Cluster cluster = builder.startCluster();
    try (cluster) {
      ApiClient client = cluster.getClient(0);
      ProcessHandle node = ProcessHandle.of(cluster.getNode(0).getProcessId()).orElseThrow();
      if (NODE_CPUS != null) {
        Launcher.runToCompletion(new ProcessBuilder("taskset", "-apc", NODE_CPUS, "" + node.pid()));
      }
      CompletableFuture<Void> sender =
          CompletableFuture.runAsync(() -> sendOrders("orders." + source, client));
      Waiting.waitUntil("the first commit", () -> countEvents(client) > 0);
      long startMillis = Waiting.getMonotonicMillis();
      Duration startCpu = node.info().totalCpuDuration().orElseThrow();
      long eventCount = ORDER_COUNT - countEvents(client);
      while (countEvents(client) < ORDER_COUNT && !sender.isCompletedExceptionally()) {
        Waiting.sleepMillis(50);
      }
      long elapsedMillis = Waiting.getMonotonicMillis() - startMillis;
      Duration cpu = node.info().totalCpuDuration().orElseThrow().minus(startCpu);
      sender.join();
      assertThat(countEvents(client)).isEqualTo(ORDER_COUNT);
      long smallStartMillis = Waiting.getMonotonicMillis();
      sendOrders("small." + source, client);
      return new Measurement(
          eventCount * 1000 / elapsedMillis,
          cpu.toNanos() / eventCount,
          Waiting.getMonotonicMillis() - smallStartMillis);
    } finally {
      Directories.deleteDirectory(cluster.getDirectory());
    }
  }

  private void sendOrders(String fileName, ApiClient client) {
    Path file = directory.resolve(fileName);
    if (Files.exists(file)) {
      Launcher.Result result =
          Launcher.runCommand("load", "--url", client.getUrl(), "--table", "orders", file);
      assertThat(result.exitCode()).as("%s", result).isZero();
    } else if (fileName.equals("orders.http")) {
      try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
        for (Path body : bodyFiles) {
          var _ =
              writers.submit(
                  () ->
                      client.postBody(
                          ORDERS_PATH,
                          BodyPublishers.ofByteArray(Files.readAllBytes(body)),
                          Map.of()));
        }
      }
    }
  }

  private static long countEvents(ApiClient client) {
    return readMetric(client, "snaproll_events_total");
  }
}
