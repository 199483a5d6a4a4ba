package io.snaproll.bench;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The cluster under test.
 *
 * @param lake null if unknown, which rules out {@code verify}
 * @param localNodes empty for a cluster that the benchmark did not start
 * @param secrets null unless the benchmark started the nodes with TLS
 * @param minio null unless the benchmark started the lake's server
 */
record BenchCluster(
    ClusterEndpoints endpoints,
    @Nullable String lake,
    List<LocalNode> localNodes,
    @Nullable LocalSecrets secrets,
    @Nullable LocalMinio minio) {

  private static final int MINIO_PORT_OFFSET = 3;

  /** Options of a cluster that the benchmark starts. */
  static final class Options {
    @Option(names = "--nodes", description = "Nodes to start.", converter = Main.PositiveInt.class)
    int nodeCount = 3;

    @Option(
        names = "--cores-per-node",
        description = "Cores that each node is pinned to.",
        converter = Main.PositiveInt.class)
    int coresPerNode = 4;

    @Option(names = "--replicas", paramLabel = "N|all", description = "Passed to init.")
    @Nullable String replicas;

    @Option(names = "--node-java-options", description = "JAVA_OPTS of each node.")
    String nodeJavaOptions = "-Xmx8g";

    @Option(
        names = "--port",
        description = "HTTP port of the first node; the others follow in steps of 10.",
        converter = Main.PositiveInt.class)
    int firstPort = 9310;

    /** The URL of an auxiliary server, on a port between those of the first two nodes. */
    URI findFreeUrl(int portOffset) {
      return ProcessGroup.listFreeNodeUrls(firstPort + portOffset, 1).getFirst();
    }
  }

  /**
   * Creates a lake and starts its nodes. This process and MinIO get the remaining cores.
   *
   * @param isSecured whether to use TLS and tokens, and MinIO for a temporary lake
   * @param requestedLake null for a temporary one
   * @param proxy if not null, carries the traffic between the nodes
   */
  static BenchCluster start(
      Options options,
      String schema,
      boolean isSecured,
      @Nullable String requestedLake,
      @Nullable PartitionProxy proxy,
      Path launcher,
      ProcessGroup processes,
      PrintWriter out)
      throws IOException, InterruptedException {
    List<URI> nodeUrls = ProcessGroup.listFreeNodeUrls(options.firstPort, options.nodeCount);
    CpuPinning pinning = new CpuPinning(options.nodeCount, options.coresPerNode);
    pinning.pinGenerator(processes, out);
    String lake =
        requireNonNullElse(requestedLake, processes.getDirectory().resolve("lake").toString());
    LocalSecrets secrets = null;
    LocalMinio minio = null;
    if (isSecured) {
      secrets = LocalSecrets.createFiles(processes);
      processes.addEnvironment(secrets.createClientEnvironment());
      if (requestedLake == null) {
        minio = LocalMinio.start(options.findFreeUrl(MINIO_PORT_OFFSET), processes);
        lake = LocalMinio.LAKE;
      }
    }
    createLake(options, schema, lake, launcher, processes);

    List<LocalNode> nodes = new ArrayList<>();
    for (int index = 0; index < options.nodeCount; index++) {
      String nodeId = "node" + (index + 1);
      List<String> command = new ArrayList<>(pinning.getCommandPrefix(index));
      command.addAll(List.of(launcher.toString(), "node", "--lake", lake, "--node-id", nodeId));
      Path dataDirectory = processes.getDirectory().resolve(nodeId);
      command.addAll(List.of("--data-dir", dataDirectory.toString()));
      command.addAll(List.of("--port", Integer.toString(nodeUrls.get(index).getPort())));
      if (secrets != null) {
        command.addAll(List.of("--secret-file", secrets.secretFile().toString()));
        command.addAll(secrets.listTlsOptions());
      }
      String javaOptions = options.nodeJavaOptions;
      if (proxy != null) {
        command.addAll(List.of("--advertise-host", PartitionProxy.getHostName(index)));
        Path hostsFile = processes.getDirectory().resolve(nodeId + ".hosts");
        Files.write(hostsFile, proxy.listenForNode(index, nodeUrls));
        javaOptions += " -Djdk.net.hosts.file=" + hostsFile;
      }
      ProcessBuilder builder = processes.createCommand(command);
      if (proxy != null && minio != null) {
        builder
            .environment()
            .put(LocalMinio.ENDPOINT_VARIABLE, proxy.listenForLake(index, minio.url()).toString());
      }
      builder.environment().put("JAVA_OPTS", javaOptions);
      nodes.add(new LocalNode(nodeId, index, dataDirectory, builder, processes));
    }
    ClusterEndpoints endpoints =
        secrets == null
            ? ClusterEndpoints.createForLocalCluster(nodeUrls)
            : secrets.createEndpoints(nodeUrls);
    return new BenchCluster(endpoints, lake, nodes, secrets, minio);
  }

  private static void createLake(
      Options options, String schema, String lake, Path launcher, ProcessGroup processes)
      throws IOException, InterruptedException {
    Path schemaFile = processes.writeSchemaFile(schema);
    List<String> init =
        new ArrayList<>(
            List.of(
                launcher.toString(), "init", "--lake", lake, "--schema", schemaFile.toString()));
    if (options.replicas != null) {
      init.addAll(List.of("--replicas", options.replicas));
    }
    processes.runCommand(init.toArray(String[]::new));
  }
}
