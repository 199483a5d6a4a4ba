package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that each need a broker or a node of their own. */
class KafkaFaultTest {
  private static final String SCHEMA =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, kind BIGINT, note VARCHAR)
      WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW c AS SELECT kind, COUNT(*) AS n FROM t GROUP BY kind;
      """;

  @TempDir private Path directory;
  @AutoClose private KafkaBroker broker;
  private long recordAgeMillis;

  @BeforeEach
  void startBroker() throws IOException {
    broker = new KafkaBroker();
    broker.createTopic("rows", 1, Map.of());
  }

  @Test
  void restoredBrokerStopsThePartition() throws IOException {
    produceRows(0, 2, "");
    Path backupDirectory = backUpBroker();
    produceRows(2, 4, "");
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 4);
      cluster.killAllNodes();
      restoreBroker(backupDirectory);
      produceRows(10, 13, "");
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      waitForMetric(cluster, "snaproll_events_total", 4);
    }
  }

  /** The broker reports its log's end as the divergence, since it has used its epoch again. */
  @Test
  void skipReadsTheNewRecordsOfARestoredBrokerThatEndsBelowTheCursor() throws IOException {
    produceRows(0, 2, "");
    Path backupDirectory = backUpBroker();
    produceRows(2, 10, "");
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 10);
      cluster.killAllNodes();
      restoreBroker(backupDirectory);
      produceRows(20, 23, "");
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      postSkip(cluster, "'topic':'rows','offset':10").requireStatus(204);
      waitForKinds(cluster, "[[null,13]]");
    }
  }

  /** Key 3 reappears, and with old timestamps the topic looks as if it was only compacted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredBrokerStopsThePartitionAfterCompactionOfTheLastReadOffset(boolean hasOldTimestamps)
      throws IOException {

    broker.createTopic(
        "keyed",
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0"));
    produceKeyedRows(1);
    Path backupDirectory = backUpBroker();
    produceKeyedRows(2, 3);
    try (Cluster cluster = createBuilder("--kafka-json=keyed=t").startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 3);
      assertThat(cluster.getNode(0).terminateProcess()).isZero();
      restoreBroker(backupDirectory);
      recordAgeMillis = hasOldTimestamps ? Duration.ofDays(1).toMillis() : 0;
      produceKeyedRows(4, 5, 6);
      recordAgeMillis = 0;
      waitUntil(
          "compaction removes offset 2",
          () -> {
            produceKeyedRows(5);
            return readNextOffset("keyed", 2) > 2;
          });
      produceKeyedRows(3);
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      postSkip(cluster, "'topic':'keyed','offset':3").requireStatus(204);
      waitUntil(
          "the view has all 6 keys",
          () -> cluster.getClient(0).queryRollup("c").getRows().equals("[[1,6]]"));
    }
  }

  @Test
  void restartsNeedNoSkipAfterTransactionMarkersOrRetention() throws IOException {
    try (KafkaProducer<String, String> producer =
            broker.createProducer(Map.of("transactional.id", "t", "max.block.ms", "180000"));
        Cluster cluster = startCluster()) {
      producer.initTransactions();
      // Each round adds a record, an aborted one and their markers.
      List<Long> firstOffsets = List.of(0L, 5L, 11L, 16L, 16L);
      for (int id = 0; id < firstOffsets.size(); id++) {
        for (boolean commits : List.of(true, false)) {
          producer.beginTransaction();
          KafkaBroker.await(
              producer.send(new ProducerRecord<>("rows", formatJson("{'id':%d,'v':1}", id))));
          if (commits) {
            producer.commitTransaction();
          } else {
            producer.abortTransaction();
          }
        }
        String expected = "at offset " + 4 * (id + 1);
        waitUntil(
            "the cursor is " + expected,
            () -> postSkip(cluster, "'topic':'rows','offset':99").body().contains(expected));
        waitForMetric(cluster, "snaproll_events_total", id + 1);
        cluster.killAllNodes();
        RecordsToDelete records = RecordsToDelete.beforeOffset(firstOffsets.get(id));
        KafkaBroker.await(
            broker.getAdmin().deleteRecords(Map.of(new TopicPartition("rows", 0), records)).all());
        cluster.startAllNodes();
      }
      assertThat(cluster.getNode(0).readLog()).doesNotContain("Stopped a Kafka partition");
    }
  }

  /** The record lacks the column note, and has one that the table lacks. */
  @Test
  void repeatedSkipPassesNoOtherStop() throws IOException {
    String change = formatJson("{'op':'c','after':{'id':1,'kind':1,'fee':1},'source':{'lsn':1}}");
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of());
        Cluster cluster = createDebeziumBuilder("rows").startCluster()) {
      KafkaBroker.await(producer.send(new ProducerRecord<>("rows", formatKey(1), change)));
      waitForLog(cluster, "column note is absent");
      postSkip(cluster, "'topic':'rows','offset':0").requireStatus(204);
      waitForLog(cluster, "is unknown in table");
      postSkip(cluster, "'topic':'rows','offset':0").requireStatus(409);
      waitForLog(cluster, "\\\"offset\\\":0,\\\"skip_count\\\":1}");
      postSkip(cluster, "'topic':'rows','offset':0,'skip_count':1").requireStatus(204);
      waitUntil(
          "the cursor passes the record",
          () -> postSkip(cluster, "'topic':'rows','offset':9").body().contains("at offset 1"));
      postSkip(cluster, "'topic':'rows','offset':1").requireStatus(409);
    }
  }

  /** The topic counts as compacted, and each transaction's marker is a recent gap. */
  @Test
  void readsADebeziumTopicWithoutDescribeConfigs() throws IOException {
    broker.enableAuthorizer();
    try (KafkaProducer<String, String> producer =
        broker.createProducer(Map.of("transactional.id", "connector", "max.block.ms", "180000"))) {
      producer.initTransactions();
      for (int id : List.of(1, 2)) {
        producer.beginTransaction();
        KafkaBroker.await(
            producer.send(new ProducerRecord<>("rows", formatKey(id), formatChange(id, ""))));
        producer.commitTransaction();
      }
    }
    AclBinding binding =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "rows", PatternType.LITERAL),
            new AccessControlEntry("User:test", "*", AclOperation.READ, AclPermissionType.ALLOW));
    KafkaBroker.await(broker.getAdmin().createAcls(Set.of(binding)).all());
    waitUntil(
        "the broker has " + binding,
        () ->
            KafkaBroker.await(broker.getAdmin().describeAcls(binding.toFilter()).values())
                .contains(binding));
    try (Cluster cluster = createDebeziumBuilder("rows").startCluster()) {
      waitForKinds(cluster, "[[1,2]]");
      assertThat(readMetric(cluster.getClient(0), "snaproll_kafka_failures_total")).isZero();
    }
  }

  @Test
  void partitionWithoutALeaderHoldsUpNoOtherAndIsReadLater() throws Exception {
    Process secondBroker = broker.startSecondBroker();
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      waitUntil(
          "the second broker has joined",
          () -> KafkaBroker.await(broker.getAdmin().describeCluster().nodes()).size() == 2);
      NewTopic topic = new NewTopic("spread", Map.of(0, List.of(1), 1, List.of(2)));
      KafkaBroker.await(broker.getAdmin().createTopics(Set.of(topic)).all());
      for (int id : List.of(0, 1)) {
        String row = formatJson("{'id':%d,'v':1}", id);
        KafkaBroker.await(producer.send(new ProducerRecord<>("spread", id, formatKey(id), row)));
      }
      secondBroker.destroy();
      secondBroker.waitFor();
      try (Cluster cluster = createBuilder("--kafka-json=spread=t").startCluster()) {
        waitForMetric(cluster, "snaproll_events_total", 1);
        secondBroker = broker.startSecondBroker();
        waitForMetric(cluster, "snaproll_events_total", 2);
      }
    } finally {
      Launcher.killProcessTree(secondBroker);
    }
  }

  @Test
  void addedPartitionStopsUntilASkipContinuesAboveTheOldOffsets() throws IOException {
    broker.createTopic("changes", 1, Map.of());
    try (Cluster cluster = createDebeziumBuilder("changes").startCluster()) {
      produceKinds(1);
      waitForKinds(cluster, "[[1,20]]");
      KafkaBroker.await(
          broker.getAdmin().createPartitions(Map.of("changes", NewPartitions.increaseTo(2))).all());
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 2);
      produceKinds(2);
      waitForLog(cluster, "partition count of topic changes has changed to 2");
      postSkip(cluster, "'topic':'changes','offset':20").requireStatus(204);
      waitForKinds(cluster, "[[2,20]]");
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 0);
    }
  }

  @Test
  void tableOfASourceStopsItsPartitionsInsteadOfFailingCommits() throws IOException {
    String source = "CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (public.t AS t);";
    Path schemaFile = Files.writeString(directory.resolve("source.sql"), SCHEMA + source);
    produceRows(0, 1, "");
    try (Cluster cluster =
        createBuilder("--kafka-json=rows=t").setSchema(schemaFile).startCluster()) {
      waitForLog(cluster, "which is its only writer");
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      waitForMetric(cluster, "snaproll_kafka_failures_total", 0);
    }
  }

  private void produceKinds(int kind) {
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      for (int id = 0; id < 20; id++) {
        String change = formatChange(id, "").replace("\"kind\":1", "\"kind\":" + kind);
        KafkaBroker.await(producer.send(new ProducerRecord<>("changes", formatKey(id), change)));
      }
    }
  }

  private static void waitForKinds(Cluster cluster, String expected) {
    waitUntil(
        "the view is " + expected,
        () -> cluster.getClient(0).queryRollup("c").getRows().equals(expected));
  }

  @Test
  void loadsACompressedBacklogThatExceedsTheHeap() throws IOException {
    produceRows(0, 6_000, "x".repeat(40_000));
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 6_000);
    }
  }

  @Test
  void nodeThatCannotCommitHandsOverItsPartitions() throws IOException {
    produceRows(0, 1, "");
    try (Cluster cluster = startCluster()) {
      waitForMetric(cluster, "snaproll_events_total", 1);
      Path renamedDirectory = cluster.getLakeDirectory().resolveSibling("renamed-lake");
      Directories.moveDirectory(cluster.getLakeDirectory(), renamedDirectory);
      produceRows(1, 2, "");
      waitForMetric(cluster, "snaproll_kafka_assigned_partitions", 0);
      Directories.moveDirectory(renamedDirectory, cluster.getLakeDirectory());
      waitForMetric(cluster, "snaproll_events_total", 2);
    }
  }

  /** A stopped partition is not fetched, so the consumer does not notice its topic's deletion. */
  @Test
  void deletedTopicDoesNotStallAnother() throws IOException {
    broker.createTopic("deleted", 1, Map.of());
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of());
        Cluster cluster =
            createBuilder("--kafka-json=rows=t")
                .addNodeArguments("--kafka-json=deleted=t")
                .startCluster()) {
      KafkaBroker.await(producer.send(new ProducerRecord<>("deleted", "invalid")));
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      for (int id = 0; id < 6; id++) {
        // The first rows end the fetches that still include the stopped partition.
        if (id == 3) {
          KafkaBroker.await(broker.getAdmin().deleteTopics(Set.of("deleted")).all());
        }
        produceRows(id, id + 1, "");
        waitForMetric(cluster, "snaproll_events_total", id + 1);
      }
    }
  }

  @Test
  void expiredTombstoneStopsThePartitionEvenAfterCompactionIsDisabled() throws IOException {
    broker.createTopic(
        "changes",
        1,
        Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "100",
            "min.cleanable.dirty.ratio", "0",
            "delete.retention.ms", "500"));
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of());
        Cluster cluster = createDebeziumBuilder("changes").startCluster()) {
      produceChange(producer, 1, "deleted");
      produceChange(producer, 3, "verified");
      waitForMetric(cluster, "snaproll_events_total", 2);
      assertThat(cluster.getNode(0).terminateProcess()).isZero();
      KafkaBroker.await(producer.send(new ProducerRecord<>("changes", formatKey(1), null)));
      waitUntil(
          "compaction removes the tombstone",
          () -> {
            produceChange(producer, 4, "kept");
            return readNextOffset("changes", 2) > 2;
          });
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      assertThat(cluster.getNode(0).terminateProcess()).isZero();
      broker.setTopicConfig("changes", new ConfigEntry("cleanup.policy", "delete"));
      cluster.startAllNodes();
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 1);
      waitForMetric(cluster, "snaproll_events_total", 2);
      String skip = formatJson("{'table':'t','topic':'changes','partition':0,'offset':2}");
      cluster.getClient(0).sendWithRetries("POST", "/v1/kafka/skips", skip).requireStatus(204);
      waitForKinds(cluster, "[[1,3]]");
      waitForMetric(cluster, "snaproll_kafka_stopped_partitions", 0);
    }
  }

  private Path backUpBroker() throws IOException {
    Path dataDirectory = broker.getDataDirectory();
    Path backupDirectory = dataDirectory.resolveSibling("backup");
    broker.terminateProcess();
    ProcessBuilder copy =
        new ProcessBuilder("cp", "-a", dataDirectory.toString(), backupDirectory.toString());
    assertThat(Launcher.runToCompletion(copy).exitCode()).isZero();
    broker.startProcess();
    return backupDirectory;
  }

  private void restoreBroker(Path backupDirectory) throws IOException {
    Path dataDirectory = broker.getDataDirectory();
    broker.terminateProcess();
    Directories.moveDirectory(dataDirectory, dataDirectory.resolveSibling("lost"));
    Directories.moveDirectory(backupDirectory, dataDirectory);
    broker.startProcess();
  }

  private void produceKeyedRows(int... ids) {
    try (KafkaProducer<String, String> producer =
        broker.createProducer(Map.of("max.block.ms", "180000"))) {
      for (int id : ids) {
        String row = formatJson("{'id':%d,'v':1,'kind':1}", id);
        long timestampMillis = System.currentTimeMillis() - recordAgeMillis;
        ProducerRecord<String, String> record =
            new ProducerRecord<>("keyed", 0, timestampMillis, formatKey(id), row);
        KafkaBroker.await(producer.send(record));
      }
    }
  }

  private static Response postSkip(Cluster cluster, String fields) {
    String body = formatJson("{'table':'t','partition':0,%s}", fields);
    return cluster.getClient(0).sendWithRetries("POST", "/v1/kafka/skips", body);
  }

  private static void waitForLog(Cluster cluster, String text) {
    waitUntil("the log has " + text, () -> cluster.getNode(0).readLog().contains(text));
  }

  private Cluster startCluster() throws IOException {
    return createBuilder("--kafka-json=rows=t").startCluster();
  }

  private Cluster.Builder createDebeziumBuilder(String topic) throws IOException {
    return createBuilder("--kafka-debezium=" + topic + "=t")
        .addNodeArguments("--kafka-offset-versions", topic);
  }

  private Cluster.Builder createBuilder(String topicOption) throws IOException {
    return Cluster.builder("kafka-fault")
        .setSchema(Files.writeString(directory.resolve("schema.sql"), SCHEMA))
        .addNode(Cluster.ALL_ROLES, "-Xmx512m")
        .addNodeArguments(topicOption, "--kafka-config", broker.writeClientConfig(Map.of()));
  }

  private static void produceChange(KafkaProducer<String, String> producer, int id, String note) {
    KafkaBroker.await(
        producer.send(new ProducerRecord<>("changes", formatKey(id), formatChange(id, note))));
  }

  private static String formatChange(int id, String note) {
    return formatJson("{'op':'c','after':{'id':%d,'kind':1,'note':'%s'}}", id, note);
  }

  private static String formatKey(int id) {
    return formatJson("{'id':%d}", id);
  }

  /** Returns the offset of the first record from {@code startOffset}, or -1 after a timeout. */
  private long readNextOffset(String topic, long startOffset) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            broker.createProperties(Map.of("auto.offset.reset", "earliest")),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(Set.of(partition));
      consumer.seek(partition, startOffset);
      return consumer.poll(Duration.ofSeconds(5)).records(partition).stream()
          .mapToLong(ConsumerRecord::offset)
          .findFirst()
          .orElse(-1);
    }
  }

  private void produceRows(int firstId, int endId, String note) {
    Map<String, String> properties = Map.of("compression.type", "zstd", "max.block.ms", "180000");
    try (KafkaProducer<String, String> producer = broker.createProducer(properties)) {
      for (int id = firstId; id < endId; id++) {
        String row = formatJson("{'id':%d,'v':1,'note':'%s'}", id, note);
        var _ = producer.send(new ProducerRecord<>("rows", row));
      }
    }
  }

  private static void waitForMetric(Cluster cluster, String name, long expected) {
    waitUntil(name + " is " + expected, () -> readMetric(cluster.getClient(0), name) == expected);
  }
}
