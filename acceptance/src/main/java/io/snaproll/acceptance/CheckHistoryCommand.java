package io.snaproll.acceptance;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Deployment;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.RunningCluster;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.FaultSchedule;
import io.snaproll.acceptance.workload.RecordingClient;
import io.snaproll.acceptance.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/check-history}. */
@Command(
    name = "check-history",
    description =
        "Starts a cluster and injects faults, or uses a running one, and checks every response"
            + " under load. Exit 0: no violation; 1: a violation; 2: could not start.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class CheckHistoryCommand implements Callable<Integer> {
  private static final List<String> LOCAL_OPTION_NAMES =
      List.of(
          "--nodes",
          "--replicas",
          "--secret-file",
          "--store-latency",
          "--faults",
          "--max-fault-duration",
          "--frequent-maintenance",
          "--node-java-options");

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--duration", description = "Minimum run time, such as 90s or 45m.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(names = "--seed", description = "Seeds the events, the queries and the faults.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--url", split = ",", description = "The nodes of a running cluster.")
  private @Nullable List<String> urls;

  @Option(names = "--fault-file", description = "With --url: the intervals of the faults.")
  private @Nullable Path faultFile;

  @Option(names = "--lake", description = "The lake to create, or with --url the one to verify.")
  private @Nullable String lakeUri;

  @Option(names = "--secret-file", description = "Starts the nodes with this secret.")
  private @Nullable Path secretFile;

  @Option(names = "--progress-interval", description = "Time between progress lines.")
  private Duration progressInterval = Duration.ofSeconds(10);

  @Option(names = "--nodes", description = "Number of nodes, each with every role; at most 9.")
  private int nodeCount = 3;

  @Option(names = "--replicas", description = "Copies of each shard: a number or all.")
  private String replicas = "all";

  @Option(names = "--retention", description = "Snapshot retention.")
  private Duration retention = Duration.ofSeconds(10);

  @Option(names = "--event-rate", description = "Events per second.")
  private int eventRate = 17_400;

  @Option(names = "--query-rate", description = "Session reads per second.")
  private int queryRate = 2_000;

  @Option(names = "--dashboard-rate", description = "Dashboard reads per second.")
  private int dashboardRate = 1_000;

  @Option(names = "--sellers", description = "Number of sellers.")
  private int sellerCount = 2_000;

  @Option(names = "--store-latency", description = "Milliseconds per lake operation: MIN..MAX.")
  private String storeLatency = "";

  @Option(
      names = "--faults",
      split = ",",
      arity = "0..1",
      description = "Fault kinds; without a value, none.")
  private List<FaultInjector.Kind> faultKinds = List.of(FaultInjector.Kind.values());

  @Option(names = "--max-fault-duration", description = "Longest fault, and longest interval.")
  private Duration maxFaultDuration = Duration.ofSeconds(20);

  @Option(names = "--frequent-maintenance", description = "Run lake maintenance every 2 s.")
  private boolean isMaintenanceFrequent;

  @Option(names = "--node-java-options", split = " ", description = "JVM options of each node.")
  private List<String> nodeJavaOptions = List.of("-Xmx4g");

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckHistoryCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(
                Duration.class, text -> Duration.parse("PT" + text.toUpperCase(Locale.ROOT)))
            .setExecutionExceptionHandler(
                (exception, commandLine, _) -> {
                  commandLine.getErr().println(exception);
                  return 2;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    Workload.Options options =
        new Workload.Options(seed, eventRate, queryRate, dashboardRate, sellerCount);
    Workload.Result result =
        urls == null ? checkLocalCluster(options) : checkRunningCluster(urls, options);
    System.out.println(result);
    return result.isClean() ? 0 : 1;
  }

  private Workload.Result checkLocalCluster(Workload.Options options) {
    rejectOptions(List.of("--fault-file"), "needs --url");
    Cluster.Builder builder =
        Cluster.builder("history")
            .setReplicas(replicas)
            .setRetention(retention)
            .enableProxies()
            .addJavaOptions(nodeJavaOptions)
            .addNodes(nodeCount);
    if (lakeUri != null) {
      builder.setLake(lakeUri);
    }
    if (secretFile != null) {
      builder.setSecretFile(secretFile);
    }
    if (isMaintenanceFrequent) {
      builder.enableFrequentMaintenance();
    }
    if (!storeLatency.isEmpty()) {
      builder.addJavaOptions(List.of("-Dsnaproll.store.latency=" + storeLatency));
    }
    try (Cluster cluster = builder.startCluster()) {
      return runWorkload(
          cluster,
          options,
          client ->
              new FaultInjector(cluster, client, seed)
                  .injectRandomFaults(faultKinds, duration, maxFaultDuration));
    }
  }

  private Workload.Result checkRunningCluster(List<String> urls, Workload.Options options)
      throws IOException {
    rejectOptions(LOCAL_OPTION_NAMES, "does not apply with --url");
    List<String> faultLines = faultFile == null ? List.of() : Files.readAllLines(faultFile);
    String token = System.getenv(Launcher.TOKEN_VARIABLE);
    try (RunningCluster cluster = new RunningCluster(urls, token, lakeUri, retention)) {
      FaultSchedule schedule = new FaultSchedule(cluster, faultLines);
      return runWorkload(cluster, options, client -> schedule.recordFaults(client, duration));
    }
  }

  private Workload.Result runWorkload(
      Deployment deployment, Workload.Options options, Consumer<RecordingClient> scenario) {
    try (Workload workload = Workload.startWorkload(deployment, options, progressInterval)) {
      System.out.printf("seed=%d %s%n", seed, deployment);
      return workload.runScenario(() -> scenario.accept(workload.getClient()));
    }
  }

  private void rejectOptions(List<String> names, String problem) {
    for (String name : names) {
      checkArgument(
          !spec.commandLine().getParseResult().hasMatchedOption(name), "%s %s", name, problem);
    }
  }
}
