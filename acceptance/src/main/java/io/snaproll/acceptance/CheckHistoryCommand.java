package io.snaproll.acceptance;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.workload.FaultInjector;
import io.snaproll.acceptance.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/check-history}. */
@Command(
    name = "check-history",
    description =
        "Starts a cluster, injects faults under load and checks every response. Exit 0: no"
            + " violation.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
public final class CheckHistoryCommand implements Callable<Integer> {
  @Option(names = "--duration", description = "Minimum run time, such as 90s or 45m.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(names = "--seed", description = "Seeds the events, the queries and the faults.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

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
            .execute(arguments));
  }

  @Override
  public Integer call() {
    Workload.Options options =
        new Workload.Options(seed, eventRate, queryRate, dashboardRate, sellerCount);
    Cluster.Builder builder =
        Cluster.builder("history")
            .setReplicas(replicas)
            .setRetention(retention)
            .enableProxies()
            .addJavaOptions(nodeJavaOptions)
            .addNodes(nodeCount);
    if (isMaintenanceFrequent) {
      builder.enableFrequentMaintenance();
    }
    if (!storeLatency.isEmpty()) {
      builder.addJavaOptions(List.of("-Dsnaproll.store.latency=" + storeLatency));
    }
    try (Cluster cluster = builder.startCluster();
        Workload workload = Workload.startWorkload(cluster, options)) {
      System.out.printf("seed=%d directory=%s%n", seed, cluster.getDirectory());
      FaultInjector injector = new FaultInjector(cluster, workload.getClient(), seed);
      Workload.Result result =
          workload.runScenario(
              () -> injector.injectRandomFaults(faultKinds, duration, maxFaultDuration));
      System.out.println(result);
      return result.isClean() ? 0 : 1;
    }
  }
}
