package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static io.snaproll.acceptance.kafka.KafkaBroker.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Nodes that consume a real broker. */
@Order(3)
class KafkaIngestTest {
  @AutoClose private static KafkaBroker broker;
  @AutoClose private static Cluster cluster;
  private static ApiClient client;

  private final long sellerId = allocateSellerId();

  @BeforeAll
  static void startBrokerAndCluster() throws IOException {
    broker = new KafkaBroker();
    Cluster.Builder builder = Cluster.builder("kafka").addNodes(1);
    for (String topic :
        List.of("invalid", "transactions", "deleted", "recreated", "shortened", "regrown")) {
      broker.createTopic(topic, 2, Map.of());
      builder.addNodeArguments("--kafka-json", topic + "=orders");
    }
    broker.createTopic("changes", 1, Map.of());
    builder.addNodeArguments("--kafka-debezium", "changes=orders");
    broker.createTopic("extended", 1, Map.of());
    builder.addNodeArguments(
        "--kafka-json=extended=orders",
        "--kafka-skip-unknown=extended",
        "--kafka-epoch-unit=extended=milliseconds");
    builder.addNodeArguments("--kafka-config", broker.writeClientConfig(Map.of()));
    cluster = builder.startCluster();
    client = cluster.getClient(0);
  }

  @Test
  void commitsEachRecordOnceWhileNodesAreKilledAndPaused() throws Exception {
    broker.createTopic("orders", 6, Map.of());
    try (Cluster faulty =
        Cluster.builder("kafka-faults")
            .addNodes(3)
            .addJavaOptions(List.of("-Dsnaproll.store.latency=15..70"))
            .addNodeArguments(
                "--kafka-json",
                "orders=orders",
                "--kafka-config",
                broker.writeClientConfig(Map.of()))
            .startCluster()) {
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Integer> producedCount =
          CompletableFuture.supplyAsync(
              () -> produceUntil(stopped), task -> Thread.ofPlatform().start(task));
      try {
        waitForProgress(faulty.getNodes(), 2);
        faulty.getNode(0).killProcess();
        waitForProgress(faulty.getNodes().subList(1, 3), 3);
        faulty.getNode(0).startProcess();
        waitForProgress(faulty.getNodes(), 2);
        faulty.getNode(1).pauseProcess();
        waitForProgress(List.of(faulty.getNode(0), faulty.getNode(2)), 3);
        faulty.getNode(1).resumeProcess();
        waitForProgress(faulty.getNodes(), 2);
      } finally {
        stopped.set(true);
      }
      int orderCount = producedCount.join();
      waitForTotal(faulty.getClient(0), orderCount, orderCount);
      assertThat(faulty.runVerify().exitCode()).isZero();
      assertThat(readMetric(faulty.getClient(0), "snaproll_events_total")).isEqualTo(orderCount);
    }
  }

  @Test
  void skipsUnknownFieldsAndReadsEpochTimesOnRequest() {
    produce(
        "extended",
        0,
        createOrder("a", 1).replace("{", formatJson("{'channel':'web',")),
        createOrder("b", 10).replace("{", formatJson("{'lines':[{'amount_cents':5}],")),
        createOrder("c", 100).replaceFirst("\"2027-[^\"]*\"", "1799150400000"));
    waitForTotal(client, 3, 111);
    assertThat(querySellerTotal(client, sellerId, "day=2027-01-05").getRows()).contains(",3,111,");
  }

  @Test
  void invalidRecordStopsOnlyItsPartitionUntilItIsSkipped() {
    produce(
        "invalid",
        0,
        createOrder("a", 1).replace(",", ",\r\n"),
        createOrder("b", 1).replace(":1,\"refund", ":1.5,\"refund"),
        "",
        createOrder("c", 10));
    waitForStop("invalid", 1, "column amount_cents, value '1.5'");
    produce("invalid", 1, createOrder("d", 100));
    waitForTotal(client, 2, 101);

    assertProblem(postSkip("invalid", 2), 409, "offset 1");
    postSkip("invalid", 1).requireStatus(204);
    waitForStop("invalid", 2, "expected one JSON object");
    skipAndWaitForTotal("invalid", 2, 3, 111);
    assertThat(readLog()).doesNotContain(KafkaBroker.PASSWORD);
  }

  @Test
  void readsOnlyCommittedTransactionsAndPassesTheirMarkers() {
    try (KafkaProducer<String, String> producer =
        broker.createProducer(Map.of("transactional.id", "t"))) {
      producer.initTransactions();
      producer.beginTransaction();
      await(producer.send(new ProducerRecord<>("transactions", 0, "a", createOrder("a", 1))));
      producer.abortTransaction();
      producer.beginTransaction();
      await(producer.send(new ProducerRecord<>("transactions", 0, "b", createOrder("b", 10))));
      producer.commitTransaction();
    }
    waitForTotal(client, 1, 10);
    waitUntil(
        "the cursor passes the last marker",
        () -> postSkip("transactions", 0).body().contains("at offset 4"));
  }

  @Test
  void deletedOffsetsAndARecreatedTopicStopTheirPartitions() {
    produce("deleted", 0, createOrder("a", 1));
    produce("recreated", 0, createOrder("b", 1));
    waitForTotal(client, 2, 2);
    assertThat(cluster.getNode(0).terminateProcess()).isZero();
    produce("deleted", 0, createOrder("c", 1000), createOrder("d", 10));
    await(
        broker
            .getAdmin()
            .deleteRecords(
                Map.of(new TopicPartition("deleted", 0), RecordsToDelete.beforeOffset(2)))
            .all());
    cluster.startAllNodes();
    waitForStop("deleted", 1, "the broker has deleted offsets 1 to 1");
    skipAndWaitForTotal("deleted", 1, 3, 12);

    cluster.getNode(0).pauseProcess();
    await(broker.getAdmin().deleteTopics(Set.of("recreated")).all());
    broker.createTopic("recreated", 1, Map.of());
    produce("recreated", 0, createOrder("e", 100), createOrder("f", 100));
    cluster.getNode(0).resumeProcess();
    waitForStop("recreated", 1, "the topic was recreated");
    skipAndWaitForTotal("recreated", 1, 5, 212);
  }

  /** The broker returns without its last records, as after an unclean leader election. */
  @Test
  void truncatedPartitionsStayStoppedWhenTheyGrowPastTheirCursors() throws IOException {
    Map<Path, Long> sizesBySegment = new HashMap<>();
    for (String topic : List.of("shortened", "regrown")) {
      produce(topic, 0, createOrder(topic + "a", 1));
      Path segment = broker.getDataDirectory().resolve(topic + "-0/00000000000000000000.log");
      sizesBySegment.put(segment, Files.size(segment));
      produce(topic, 0, createOrder(topic + "b", 1));
    }
    waitForTotal(client, 4, 4);
    assertThat(cluster.getNode(0).terminateProcess()).isZero();
    broker.terminateProcess();
    for (Map.Entry<Path, Long> entry : sizesBySegment.entrySet()) {
      try (FileChannel segment = FileChannel.open(entry.getKey(), StandardOpenOption.WRITE)) {
        segment.truncate(entry.getValue());
      }
    }
    broker.startProcess();
    produce("regrown", 0, createOrder("c", 10), createOrder("d", 10));
    cluster.startAllNodes();
    waitForStopCount(2);
    produce("shortened", 0, createOrder("e", 100), createOrder("f", 100));

    waitUntil("the skip is accepted", () -> postSkip("regrown", 2).status() == 204);
    waitForTotal(client, 6, 24);
    waitForStop("shortened", 2, "truncated below offset 2");
    skipAndWaitForTotal("shortened", 2, 8, 224);
  }

  @Test
  void appliesDebeziumChangesByTheirVersionColumnAndStopsAtATruncate() {
    produceChange("a", "r", 5, 1);
    produceChange("b", "r", 5, 10);
    produceChange("a", "u", 6, 2);
    produceChange("c", "c", 7, 100);
    produceChange("c", "u", 8, 200);
    produceChange("c", "c", 7, 100);
    waitForTotal(client, 3, 212);

    produceChange("b", "d", 5, 10);
    produceKeyed("changes", formatKey("b"), null);
    waitForTotal(client, 2, 202);

    long offset = produceKeyed("changes", "{}", formatJson("{'op':'t'}"));
    produceChange("d", "c", 9, 1000);
    waitForStop("changes", offset, "truncated");
    skipAndWaitForTotal("changes", offset, 3, 1202);
  }

  @Test
  void copiesInvalidRecordsToTheDeadLetterTopicAndReportsAMissingTopic() throws IOException {
    broker.createTopic("mixed", 1, Map.of());
    broker.createTopic("rejected", 1, Map.of());
    produce("mixed", 0, createOrder("a", 1), "{", createOrder("b", 10));
    try (Cluster lenient =
        Cluster.builder("kafka-dead-letters")
            .addNodeArguments("--kafka-json", "missing=orders")
            .addNodes(1)
            .addNodeArguments(
                "--kafka-json", "mixed=orders", "--kafka-dead-letter-topic", "rejected")
            .addNodeArguments(
                "--kafka-config", broker.writeClientConfig(Map.of("group.protocol", "consumer")))
            .startCluster()) {
      waitForTotal(lenient.getClient(0), 2, 11);
      assertThat(readMetric(lenient.getClient(0), "snaproll_kafka_failures_total")).isPositive();
      assertThat(readMetric(lenient.getClient(0), "snaproll_kafka_dead_letters_total"))
          .isPositive();
    }
    assertThat(broker.readRecords("rejected"))
        .isNotEmpty()
        .allSatisfy(
            record -> {
              assertThat(record.value()).isEqualTo("{");
              assertThat(record.headers().lastHeader("snaproll.offset").value())
                  .asString(UTF_8)
                  .isEqualTo("1");
              assertThat(record.headers().lastHeader("snaproll.error").value())
                  .asString(UTF_8)
                  .contains("not closed");
            });
  }

  private int produceUntil(AtomicBoolean stopped) {
    int orderCount = 0;
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      while (!stopped.get()) {
        for (int i = 0; i < 100; i++) {
          String orderId = Integer.toString(orderCount++);
          var _ = producer.send(new ProducerRecord<>("orders", orderId, createOrder(orderId, 1)));
        }
        Waiting.sleepMillis(10);
      }
    }
    return orderCount;
  }

  /** Waits until each of {@code nodes} has its partitions, and then for more events. */
  private static void waitForProgress(List<Node> nodes, int partitionCount) {
    for (Node node : nodes) {
      waitUntil(
          node.getId() + " has partitionCount=" + partitionCount,
          () ->
              readMetric(node.getClient(), "snaproll_kafka_assigned_partitions") == partitionCount);
    }
    ApiClient observer = nodes.getLast().getClient();
    long eventCount = readMetric(observer, "snaproll_events_total");
    waitUntil(
        "more events commit",
        () -> readMetric(observer, "snaproll_events_total") > eventCount + 10_000);
  }

  private void waitForTotal(ApiClient reader, int orderCount, long cents) {
    String expected = "[[\"USD\",%d,%d,0,%d]]".formatted(orderCount, cents, cents);
    waitUntil(
        "the total is " + expected,
        () -> querySellerTotal(reader, sellerId, "").getRows().equals(expected));
  }

  private static void waitForStop(String topic, long offset, String error) {
    String position = formatPosition(topic, offset).replace("\"", "\\\"").replace('}', ',');
    waitUntil(
        "the log has " + position + " and " + error,
        () -> readLog().lines().anyMatch(line -> line.contains(position) && line.contains(error)));
    waitForStopCount(1);
  }

  private static void waitForStopCount(int partitionCount) {
    waitUntil(
        partitionCount + " partitions are stopped",
        () -> readMetric(client, "snaproll_kafka_stopped_partitions") == partitionCount);
  }

  private void skipAndWaitForTotal(String topic, long offset, int orderCount, long cents) {
    waitUntil("the skip is accepted", () -> postSkip(topic, offset).status() == 204);
    waitForTotal(client, orderCount, cents);
    waitForStopCount(0);
  }

  private static Response postSkip(String topic, long offset) {
    return client.sendWithRetries("POST", "/v1/kafka/skips", formatPosition(topic, offset));
  }

  private static String formatPosition(String topic, long offset) {
    return formatJson("{'table':'orders','topic':'%s','partition':0,'offset':%d}", topic, offset);
  }

  private static String readLog() {
    try {
      return Files.readString(cluster.getDirectory().resolve("node-0.log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String createOrder(String orderId, long amountCents) {
    return formatOrder(sellerId + orderId, 1, sellerId, amountCents);
  }

  private String formatKey(String orderId) {
    return formatJson("{'order_id':'%d%s'}", sellerId, orderId);
  }

  private void produceChange(String orderId, String operation, long version, long amountCents) {
    String row = formatOrder(sellerId + orderId, version, sellerId, amountCents);
    produceKeyed(
        "changes",
        formatKey(orderId),
        formatJson(
            "{'%s':%s,'op':'%s'}", operation.equals("d") ? "before" : "after", row, operation));
  }

  private static void produce(String topic, int partition, String... values) {
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      for (String value : values) {
        await(producer.send(new ProducerRecord<>(topic, partition, null, value)));
      }
    }
  }

  private static long produceKeyed(String topic, String key, @Nullable String value) {
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      return await(producer.send(new ProducerRecord<>(topic, key, value))).offset();
    }
  }
}
