package io.snaproll.acceptance.kafka;

import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** A real broker process from this module's class path, on loopback, which requires SASL. */
final class KafkaBroker implements AutoCloseable {
  static final String PASSWORD = "broker-test-password";

  private static final String LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"test\" password=\"%s\" user_test=\"%1$s\";"
          .formatted(PASSWORD);

  private final PortRange ports = PortRange.reserveRange();
  private final Path directory = Launcher.createRunDirectory("kafka-broker");
  private final Properties clientProperties = new Properties();
  private final Path configFile = directory.resolve("server.properties");
  private final Path dataDirectory = directory.resolve("kafka");
  private final Admin admin;
  private Process process;

  KafkaBroker() throws IOException {
    this(null);
  }

  /** {@code archive} is a zip file with a broker's data directory in {@code kafka/}. */
  KafkaBroker(@Nullable Path archive) throws IOException {
    this(archive, false);
  }

  /** With {@code proxied}, a second listener advertises the port of {@link #startProxy}. */
  KafkaBroker(@Nullable Path archive, boolean proxied) throws IOException {
    if (archive != null) {
      Directories.extractArchive(archive, directory);
    }
    Files.writeString(
        configFile,
        """
        process.roles=broker,controller
        node.id=1
        controller.quorum.voters=1@127.0.0.1:%2$d
        listeners=SASL_PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
        inter.broker.listener.name=SASL_PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        sasl.mechanism.inter.broker.protocol=PLAIN
        listener.name.sasl_plaintext.plain.sasl.jaas.config=%4$s
        log.dirs=%3$s
        auto.create.topics.enable=false
        group.initial.rebalance.delay.ms=0
        group.min.session.timeout.ms=1000
        log.cleaner.backoff.ms=200
        log.cleaner.dedupe.buffer.size=4000000
        offsets.topic.num.partitions=1
        offsets.topic.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        """
            .formatted(ports.getHttpPort(0), ports.getHttpPort(1), dataDirectory, LOGIN));
    if (proxied) {
      Files.writeString(
          configFile,
          """
          listeners=SASL_PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,PROXIED://127.0.0.1:%3$d
          advertised.listeners=SASL_PLAINTEXT://127.0.0.1:%1$d,PROXIED://127.0.0.1:%4$d
          listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT,PROXIED:PLAINTEXT
          """
              .formatted(
                  ports.getHttpPort(0),
                  ports.getHttpPort(1),
                  ports.getHttpPort(2),
                  ports.getHttpPort(3)),
          StandardOpenOption.APPEND);
    }
    if (archive == null) {
      formatStorage(configFile, Uuid.randomUuid().toString());
    }
    startProcess();
    clientProperties.putAll(
        Map.of(
            "bootstrap.servers", "127.0.0.1:" + ports.getHttpPort(0),
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", "PLAIN",
            "sasl.jaas.config", LOGIN,
            "enable.metrics.push", "false",
            "default.api.timeout.ms", "180000"));
    admin = Admin.create(clientProperties);
  }

  private void formatStorage(Path file, String clusterId) throws IOException {
    Launcher.Result result =
        Launcher.runToCompletion(
            buildJavaCommand(
                "kafka.tools.StorageTool",
                "format",
                "--cluster-id=" + clusterId,
                "--config=" + file));
    if (result.exitCode() != 0) {
      throw new IOException("cannot format the broker's storage: " + result);
    }
  }

  void startProcess() throws IOException {
    process =
        buildJavaCommand("kafka.Kafka", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("broker.log").toFile()))
            .start();
  }

  /** Restarts the broker so that it checks the ACLs of each resource that has any. */
  void enableAuthorizer() throws IOException {
    terminateProcess();
    Files.writeString(
        configFile,
        """
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        allow.everyone.if.no.acl.found=true
        """,
        StandardOpenOption.APPEND);
    startProcess();
  }

  /** Starts a broker with id 2, instead of a proxy. The caller must end its process. */
  Process startSecondBroker() throws IOException {
    Path file = directory.resolve("second.properties");
    if (!Files.exists(file)) {
      Files.writeString(
          file,
          Files.readString(configFile)
              + "process.roles=broker\nnode.id=2\nlisteners=SASL_PLAINTEXT://127.0.0.1:%d\nlog.dirs=%s\n"
                  .formatted(ports.getHttpPort(2), directory.resolve("second")));
      formatStorage(file, await(admin.describeCluster().clusterId()));
    }
    return buildJavaCommand("kafka.Kafka", file.toString())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(directory.resolve("second.log").toFile()))
        .start();
  }

  ProduceProxy startProxy() throws IOException {
    return new ProduceProxy(ports.getHttpPort(3), ports.getHttpPort(2));
  }

  void terminateProcess() {
    process.destroy();
    process.onExit().join();
  }

  Path getDataDirectory() {
    return dataDirectory;
  }

  Admin getAdmin() {
    return admin;
  }

  void createTopic(String name, int partitionCount, Map<String, String> config) {
    await(
        admin
            .createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(config)))
            .all());
  }

  /** Returns once the broker reports the new value. */
  void setTopicConfig(String name, ConfigEntry entry) {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    AlterConfigOp operation = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
    await(admin.incrementalAlterConfigs(Map.of(topic, List.of(operation))).all());
    Waiting.waitUntil(
        "the broker has " + entry,
        () ->
            await(admin.describeConfigs(List.of(topic)).all()).values().stream()
                .allMatch(config -> config.get(entry.name()).value().equals(entry.value())));
  }

  Properties createProperties(Map<String, String> overrides) {
    Properties properties = new Properties();
    properties.putAll(clientProperties);
    properties.putAll(overrides);
    return properties;
  }

  /** Returns the client properties once for each prefix. */
  Map<String, String> createPrefixedProperties(String... prefixes) {
    Map<String, String> properties = new HashMap<>();
    for (String prefix : prefixes) {
      clientProperties.forEach((name, value) -> properties.put(prefix + name, value.toString()));
    }
    return properties;
  }

  KafkaProducer<String, String> createProducer(Map<String, String> overrides) {
    return new KafkaProducer<>(
        createProperties(overrides), new StringSerializer(), new StringSerializer());
  }

  /** Returns the committed records, each partition's in order. */
  List<ConsumerRecord<String, String>> readRecords(String topic) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            createProperties(
                Map.of("fetch.max.wait.ms", "10", "isolation.level", "read_committed")),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      consumer
          .endOffsets(partitions)
          .forEach(
              (partition, endOffset) -> {
                while (consumer.position(partition) < endOffset) {
                  consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                }
              });
    }
    return records;
  }

  /** Writes the file for {@code --kafka-config}. */
  Path writeClientConfig(Map<String, String> overrides) throws IOException {
    Path file = Files.createTempFile(directory, "client", ".properties");
    try (Writer writer = Files.newBufferedWriter(file)) {
      createProperties(overrides).store(writer, null);
    }
    return file;
  }

  static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  static ProcessBuilder buildJavaCommand(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Launcher.SMALL_JVM_OPTIONS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command);
  }

  @Override
  public void close() {
    admin.close();
    Launcher.killProcessTree(process);
    ports.close();
  }
}
