package io.snaproll.acceptance.harness;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A new lake and its node processes. Closing it kills the nodes and keeps their files. */
public final class Cluster implements Deployment {
  public static final String ALL_ROLES = "ingest,merge,serve";

  private final Path directory;
  private final String lakeUri;
  private final Duration retention;
  private final PortRange ports = PortRange.reserveRange();
  private final List<Node> nodes = new ArrayList<>();
  private final @Nullable ProxiedNetwork network;

  private Cluster(Builder builder, @Nullable String token) {
    directory = builder.directory;
    lakeUri = Objects.requireNonNullElse(builder.lakeUri, getLakeDirectory().toString());
    retention = builder.retention;
    network = builder.isProxied ? new ProxiedNetwork(builder.nodes.size(), ports) : null;
    for (int index = 0; index < builder.nodes.size(); index++) {
      Builder.NodeSettings settings = builder.nodes.get(index);
      List<String> javaOptions = new ArrayList<>(builder.javaOptions);
      javaOptions.addAll(settings.javaOptions());
      List<Object> arguments = new ArrayList<>(List.of("--lake", lakeUri));
      arguments.addAll(builder.nodeArguments);
      if (settings.roles().contains("ingest")) {
        arguments.addAll(builder.ingestArguments);
      }
      if (builder.secretFile != null) {
        arguments.addAll(List.of("--secret-file", builder.secretFile));
      }
      if (network != null) {
        javaOptions.add(network.writeHostsFile(index, directory));
        arguments.addAll(List.of("--advertise-host", ProxiedNetwork.getHostName(index)));
      }
      int port = ports.getHttpPort(index);
      nodes.add(
          new Node(
              "node-" + index, settings.roles(), port, token, directory, javaOptions, arguments));
      nodes.getLast().setScript(builder.script);
    }
  }

  /** Returns a builder for a cluster in a new run directory whose name starts with {@code name}. */
  public static Builder builder(String name) {
    return new Builder(Launcher.createRunDirectory(name));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the lake of a cluster that was built without {@link Builder#setLake}. */
  public Path getLakeDirectory() {
    return directory.resolve("lake");
  }

  @Override
  public Duration getRetention() {
    return retention;
  }

  public ProxiedNetwork getNetwork() {
    return Objects.requireNonNull(network, "the cluster was built without proxies");
  }

  @Override
  public List<Node> getNodes() {
    return List.copyOf(nodes);
  }

  @Override
  public List<Node> getNodes(String role) {
    return nodes.stream().filter(node -> node.hasRole(role)).toList();
  }

  public Node getNode(int index) {
    return nodes.get(index);
  }

  public ApiClient getClient(int index) {
    return nodes.get(index).getClient();
  }

  /** Returns a clock that has an effect if {@link Builder#setClockOffset} was called. */
  public FakeClock getClock(Node node) {
    return new FakeClock(directory.resolve(node.getId() + ".log"));
  }

  /** Returns the leader according to the first node; empty during a failover. */
  public Optional<Node> findLeader() {
    String leaderId = getLeaderId();
    return nodes.stream().filter(node -> node.getId().equals(leaderId)).findFirst();
  }

  public void startAllNodes() {
    nodes.forEach(Node::startProcess);
    waitUntilReady();
  }

  @Override
  public void waitUntilReady() {
    nodes.forEach(Node::waitUntilReady);
  }

  @Override
  public void requireRunning() {
    nodes.forEach(Node::requireRunning);
  }

  public void killAllNodes() {
    nodes.forEach(Node::killProcess);
  }

  /** Runs {@code snaproll verify} against the first serving node. */
  public Launcher.Result runVerify(Object... extraArguments) {
    Node node = getNodes("serve").getFirst();
    return Launcher.runVerify(node.getScript(), lakeUri, node.getClient(), List.of(extraArguments));
  }

  @Override
  public Optional<Launcher.Result> verifyLake() {
    return Optional.of(runVerify());
  }

  @Override
  public String toString() {
    return "lake=%s; node logs: %s".formatted(lakeUri, directory);
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    if (network != null) {
      network.close();
    }
    ports.close();
  }

  /** The options of {@code snaproll init} and of each node. */
  public static final class Builder {
    private record NodeSettings(String roles, List<String> javaOptions) {}

    private final Path directory;
    private final List<NodeSettings> nodes = new ArrayList<>();
    private final List<String> javaOptions = new ArrayList<>(Launcher.SMALL_JVM_OPTIONS);
    private final List<Object> initArguments = new ArrayList<>(List.of("init"));
    private final List<Object> nodeArguments = new ArrayList<>();
    private final List<Object> ingestArguments = new ArrayList<>();
    private Path schemaFile = Launcher.MARKETPLACE_SCHEMA;
    private Path script = Launcher.SCRIPT;
    private String replicas = "all";
    private Duration retention = Duration.ofSeconds(60);
    private boolean isProxied;
    private boolean lakeExists;
    private @Nullable String lakeUri;
    private @Nullable Path secretFile;
    private @Nullable Path archiveFile;
    private @Nullable Duration clockOffset;

    private Builder(Path directory) {
      this.directory = directory;
    }

    public Builder setSchema(Path schemaFile) {
      this.schemaFile = schemaFile;
      return this;
    }

    /** Sets the {@code bin/snaproll} of {@code init} and of the nodes. */
    public Builder setScript(Path script) {
      this.script = script;
      return this;
    }

    public Builder setReplicas(String replicas) {
      this.replicas = replicas;
      return this;
    }

    public Builder setRetention(Duration retention) {
      this.retention = retention;
      return this;
    }

    /** Creates the lake at {@code lakeUri} instead of in the run directory. */
    public Builder setLake(String lakeUri) {
      this.lakeUri = lakeUri.contains(":") ? lakeUri : Path.of(lakeUri).toAbsolutePath().toString();
      return this;
    }

    /** Skips {@code init}. */
    public Builder useExistingLake(String lakeUri) {
      lakeExists = true;
      return setLake(lakeUri);
    }

    /** Replaces {@code init}: extracts a ZIP file that has {@code lake/} into the run directory. */
    public Builder setArchive(Path archiveFile) {
      this.archiveFile = archiveFile;
      return this;
    }

    /** Starts the nodes with {@code secretFile}, and gives their clients an admin token. */
    public Builder setSecretFile(Path secretFile) {
      this.secretFile = secretFile.toAbsolutePath();
      return this;
    }

    /** Runs every node with a {@link FakeClock}. */
    public Builder setClockOffset(Duration clockOffset) {
      this.clockOffset = clockOffset;
      return this;
    }

    public Builder enableProxies() {
      isProxied = true;
      return this;
    }

    /** Makes checkpoints, packing and cleanup run every 2 s, with a grace period of 10 s. */
    public Builder enableFrequentMaintenance() {
      addInitArguments("--replaced-file-grace", "10s");
      return addJavaOptions(List.of("-Dsnaproll.maintenance.interval=2s"));
    }

    public Builder addNodeArguments(Object... arguments) {
      nodeArguments.addAll(List.of(arguments));
      return this;
    }

    /** Adds arguments for the nodes that have the ingest role. */
    public Builder addIngestArguments(Object... arguments) {
      ingestArguments.addAll(List.of(arguments));
      return this;
    }

    public Builder addInitArguments(Object... arguments) {
      initArguments.addAll(List.of(arguments));
      return this;
    }

    /**
     * Adds JVM options for {@code init} and every node; a later option overrides an earlier one.
     */
    public Builder addJavaOptions(List<String> options) {
      javaOptions.addAll(options);
      return this;
    }

    public Builder addNode(String roles, String... nodeJavaOptions) {
      checkArgument(
          nodes.size() < PortRange.MAX_NODE_COUNT,
          "a cluster has at most %s nodes",
          PortRange.MAX_NODE_COUNT);
      nodes.add(new NodeSettings(roles, List.of(nodeJavaOptions)));
      return this;
    }

    public Builder addNodes(int nodeCount) {
      for (int index = 0; index < nodeCount; index++) {
        addNode(ALL_ROLES);
      }
      return this;
    }

    /** Initializes the lake, starts the nodes and waits until all are ready. */
    public Cluster startCluster() {
      Cluster cluster = new Cluster(this, secretFile == null ? null : createAdminToken(secretFile));
      try {
        initArguments.addAll(List.of("--lake", cluster.lakeUri, "--schema", schemaFile));
        initArguments.addAll(
            List.of("--replicas", replicas, "--snapshot-retention", retention.toSeconds() + "s"));
        if (archiveFile != null) {
          Directories.extractArchive(archiveFile, directory);
        } else if (!lakeExists) {
          Launcher.runScriptWithJavaOptions(script, javaOptions, initArguments)
              .requireSuccess("init");
        }
        if (clockOffset != null) {
          for (Node node : cluster.nodes) {
            cluster.getClock(node).setOffset(clockOffset);
          }
        }
        cluster.startAllNodes();
        return cluster;
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    }

    private static String createAdminToken(Path secretFile) {
      return Launcher.runCommand(
              "token", "--secret-file", secretFile, "--role", "admin", "--ttl", "7d")
          .requireSuccess("token")
          .standardOutput()
          .strip();
    }
  }
}
