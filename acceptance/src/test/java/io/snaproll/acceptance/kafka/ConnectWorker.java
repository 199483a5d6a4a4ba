package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.PortRange;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A real Kafka Connect process with Debezium's connectors, from this module's class path. */
final class ConnectWorker implements AutoCloseable {
  private final PortRange ports = PortRange.reserveRange();
  private final Path logFile = Launcher.createRunDirectory("kafka-connect").resolve("worker.log");
  private final ApiClient client = new ApiClient(ports.getHttpPort(0));
  private final Set<String> connectorNames = new HashSet<>();
  private final Path configFile;
  private Process process;

  ConnectWorker(KafkaBroker broker) throws IOException {
    configFile =
        Files.writeString(
            broker.writeClientConfig(
                broker.createPrefixedProperties("producer.", "consumer.", "admin.")),
            """
            listeners=http://127.0.0.1:%d
            group.id=connect
            exactly.once.source.support=enabled
            connect.protocol=eager
            session.timeout.ms=4000
            heartbeat.interval.ms=300
            plugin.discovery=service_load
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            offset.flush.interval.ms=2000
            config.storage.topic=connect-configs
            config.storage.replication.factor=1
            offset.storage.topic=connect-offsets
            offset.storage.partitions=1
            offset.storage.replication.factor=1
            status.storage.topic=connect-status
            status.storage.partitions=1
            status.storage.replication.factor=1
            """
                .formatted(ports.getHttpPort(0)),
            StandardOpenOption.APPEND);
    startProcess();
  }

  void startProcess() throws IOException {
    process =
        KafkaBroker.buildJavaCommand(
                "org.apache.kafka.connect.cli.ConnectDistributed", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
  }

  /** The next worker aborts the open transactions. */
  void killProcess() {
    Launcher.killProcessTree(process);
  }

  void pauseProcess() {
    Launcher.sendSignal(process, "STOP");
  }

  void resumeProcess() {
    Launcher.sendSignal(process, "CONT");
  }

  /** Until then, a restarted connector would take a new snapshot, which lacks recent deletes. */
  void waitForStreamingOffset(String name) {
    waitUntil(
        "connector %s commits an offset after its snapshot".formatted(name),
        () -> {
          Response response = client.getPath("/connectors/" + name + "/offsets");
          return response.status() == 200
              && response.body().contains("\"offset\"")
              && !response.body().contains("\"snapshot\"");
        });
  }

  /** Creates or updates a connector from {@code examples/debezium/<exampleName>.json}. */
  void putConnector(String name, String exampleName, Map<String, String> overrides) {
    ObjectNode config =
        JsonMapper.shared()
            .readTree(Launcher.ROOT_DIRECTORY.resolve("examples/debezium/" + exampleName + ".json"))
            .asObject();
    overrides.forEach(config::put);
    sendRequest("PUT", "/connectors/" + name + "/config", config.toString());
    connectorNames.add(name);
  }

  void deleteConnectors() {
    connectorNames.forEach(name -> sendRequest("DELETE", "/connectors/" + name, ""));
    connectorNames.clear();
  }

  /** A worker that is starting or rebalancing answers 404, 409 or 500. */
  private void sendRequest(String method, String path, String body) {
    waitUntil(
        "the worker accepts %s %s; see %s".formatted(method, path, logFile),
        () -> {
          assertThat(process.isAlive()).as("the worker runs; see %s", logFile).isTrue();
          Response response = client.sendJson(method, path, body, Waiting.DEFAULT_TIMEOUT);
          assertThat(response.status()).as(response.body()).isNotEqualTo(400);
          return response.status() / 100 == 2;
        });
  }

  @Override
  public void close() {
    killProcess();
    client.close();
    ports.close();
  }
}
