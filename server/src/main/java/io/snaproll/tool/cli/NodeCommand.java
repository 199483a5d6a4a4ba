package io.snaproll.tool.cli;

import io.snaproll.ingest.kafka.KafkaSettings;
import io.snaproll.lake.Member;
import io.snaproll.lake.Member.Role;
import io.snaproll.node.process.NodeOptions;
import io.snaproll.node.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Runs one node in the foreground.")
@SuppressWarnings("NullAway.Init")
final class NodeCommand extends BaseCommand {
  private static final int MIN_HEAP_MIB = 256;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  @Mixin private final LakeOption lakeOption = new LakeOption();

  @Option(
      names = "--node-id",
      paramLabel = "ID",
      required = true,
      description = "Name of this node, unique in the cluster.")
  private String nodeId;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      required = true,
      description = "Local directory for data that can be rebuilt from the lake.")
  private Path dataDirectory;

  @Option(
      names = "--port",
      paramLabel = "P",
      required = true,
      description = "HTTP port. Cluster traffic uses P+1, and the PostgreSQL protocol P+2.")
  private Integer port;

  @Option(
      names = "--roles",
      paramLabel = "ROLE",
      split = ",",
      defaultValue = "ingest,merge,serve",
      description = "Stages of the data flow to run.")
  private List<Role> roles;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      defaultValue = Member.DEFAULT_REGION,
      description = "Nodes of one region with only the serve role share one stream of changes.")
  private String region;

  @Mixin private final ListenerOptions listenerOptions = new ListenerOptions();
  @Mixin private final KafkaOptions kafkaOptions = new KafkaOptions();
  @Mixin private final ConnectionOptions connectionOptions = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkHeap();
    checkName("--node-id", nodeId);
    checkName("--region", region);
    if (roles.isEmpty()) {
      throw new IllegalArgumentException("--roles must name ingest, merge or serve");
    }
    if (dataDirectory.toString().isBlank()) {
      throw new IllegalArgumentException("--data-dir must not be empty");
    }
    KafkaSettings kafka = kafkaOptions.loadSettings();
    if (kafka != null && !roles.contains(Role.INGEST)) {
      throw new IllegalArgumentException("--kafka-config needs the ingest role in --roles");
    }
    var connections = connectionOptions.loadSettings();
    if (!connections.isEmpty() && !roles.contains(Role.INGEST)) {
      throw new IllegalArgumentException("--connection needs the ingest role in --roles");
    }

    var lake = NodeProcess.openLake(nodeId, lakeOption.getUri());
    NodeProcess.run(
        new NodeOptions(
            lakeOption.getUri(),
            nodeId,
            dataDirectory,
            listenerOptions.loadSettings(),
            checkRange("--port", port, 1, LocalCluster.computeMaxFirstPort(1)),
            roles.stream().distinct().sorted().toList(),
            region,
            kafka,
            connections),
        lake);
    return 0;
  }

  /** Some collectors report up to a ninth less than -Xmx. */
  private static void checkHeap() {
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    if (heapMib < MIN_HEAP_MIB * 7 / 8) {
      throw new IllegalArgumentException(
          "the heap has %d MiB, and a node needs at least %d; set JAVA_OPTS=-Xmx512m or more"
              .formatted(heapMib, MIN_HEAP_MIB));
    }
  }

  private static void checkName(String optionName, String value) {
    if (!NAME.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "%s '%s' must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit"
              .formatted(optionName, value));
    }
  }
}
