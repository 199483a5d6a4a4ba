package io.snaproll.bench;

import static io.snaproll.bench.EventRateOptions.MAX_EVENTS_PER_REQUEST;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.snaproll.bench.StepRunner.Mode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code snaproll bench}. The score is printed last, and only after every check has passed. */
@Command(
    name = "bench",
    description = "Runs a workload, checks the answers and finds the highest query rate.",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = {
      EventsCommand.class,
      TilesCommand.class,
      ReportCommand.class,
      FixedBodyServer.class,
      SubscribersCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--server",
      description = "The server to measure: ${COMPLETION-CANDIDATES}. A reference is one process.")
  private Server.Kind serverKind = Server.Kind.SNAPROLL;

  @Option(
      names = "--flink-option",
      paramLabel = "KEY=VALUE",
      description = "Overrides a line of bench/flink/flink.properties.")
  private List<String> flinkOptions = new ArrayList<>();

  @Mixin private final Launcher launcher = new Launcher();
  @Mixin private final BenchCluster.Options clusterOptions = new BenchCluster.Options();

  @Option(
      names = "--url",
      split = ",",
      description = "Nodes of a running, empty cluster to use instead of starting one.")
  private List<URI> nodeUrls = new ArrayList<>();

  @Option(
      names = "--ingest-url",
      split = ",",
      description = "With --url: the nodes that take events, if they are other nodes.")
  private List<URI> ingestUrls = new ArrayList<>();

  @Option(
      names = "--lake",
      description =
          "With --url: the cluster's lake, for verify. Otherwise: where to create the lake, which"
              + " is then kept.")
  private @Nullable String lake;

  @Mixin private final MarketplaceOptions marketplaceOptions = new MarketplaceOptions();

  @Mixin private final NormalizedOptions normalizedOptions = new NormalizedOptions();

  @Option(
      names = "--history-events",
      description = "Events loaded before the measurement.",
      converter = Main.PositiveInt.class)
  private int historyEventCount = 6_000_000;

  @Option(
      names = "--uniform-amendments",
      description = "Amends any order with equal probability, instead of mostly recent ones.")
  private boolean amendsUniformly;

  @Option(names = "--tiles", description = "The tile mix: ${COMPLETION-CANDIDATES}.")
  private TileMix tileMix = TileMix.STANDARD;

  @Option(names = "--protocol", description = "How tiles reach snaproll: ${COMPLETION-CANDIDATES}.")
  private TileProtocol protocol = TileProtocol.HTTP;

  @Option(names = "--routing", description = "Choice of a tile's node: ${COMPLETION-CANDIDATES}.")
  private SessionGroup.Routing routing = SessionGroup.Routing.RANDOM;

  @Mixin private final EventRateOptions eventOptions = new EventRateOptions();

  @Option(
      names = "--query-rate",
      description = "Holds this many queries per second instead of searching.",
      converter = Main.PositiveInt.class)
  private @Nullable Integer queryRate;

  @Option(
      names = "--start-rate",
      description = "Queries per second of the warm-up and the first step of the search.",
      converter = Main.PositiveInt.class)
  private int startRate = 20_000;

  @Option(
      names = "--duration",
      defaultValue = "15s",
      description = "Length of each step or fault, or of the run with --query-rate.")
  private Duration stepDuration = Duration.ZERO;

  @Option(names = "--warm-up", defaultValue = "30s", description = "Length of the warm-up.")
  private Duration warmUpDuration = Duration.ZERO;

  @Option(
      names = "--connections",
      description =
          "Keep-alive connections for tiles, over all nodes. Default: 6000, 300 for http2, or what"
              + " suits a database.",
      converter = Main.PositiveInt.class)
  private @Nullable Integer connectionCount;

  @Option(
      names = "--events-only",
      paramLabel = "MODE",
      description =
          "Sends no tiles, and passes a step whose visible p99 is at most 1 s: hold keeps"
              + " --event-rate, and search finds the highest rate from there.")
  private @Nullable EventsOnlyMode eventsOnlyMode;

  @Option(
      names = "--ingest",
      paramLabel = "EVENTS",
      split = ",",
      description =
          "Measures the highest ingest rate at each of these request sizes, without tiles.",
      converter = Main.PositiveInt.class)
  private List<Integer> ingestRequestSizes = new ArrayList<>();

  @Option(
      names = "--writers",
      description = "Concurrent requests of --ingest. Default: by server and request size.",
      converter = Main.PositiveInt.class)
  private @Nullable Integer writerCount;

  @Option(
      names = "--bulk",
      paramLabel = "NAME",
      split = ",",
      description =
          "After the run with --query-rate, measures these operations under the same load:"
              + " ${COMPLETION-CANDIDATES}.")
  private List<BulkRunner.Operation> bulkOperations = new ArrayList<>();

  @Option(
      names = "--floods",
      paramLabel = "NAME",
      split = ",",
      description =
          "After the run with --query-rate, repeats it beside each of these floods of expensive"
              + " reads: ${COMPLETION-CANDIDATES}.")
  private List<AnalystLoad.Flood> floods = new ArrayList<>();

  @Option(
      names = "--analysts",
      description = "Clients of --floods, over all nodes.",
      converter = Main.PositiveInt.class)
  private int analystCount = 24;

  @Option(
      names = "--drills",
      paramLabel = "NAME",
      split = ",",
      description = "Injects these faults in turn instead of searching: ${COMPLETION-CANDIDATES}.")
  private List<Drill> drills = new ArrayList<>();

  @Option(
      names = "--overload-rate",
      description = "Queries per second of the query-overload drill.",
      converter = Main.PositiveInt.class)
  private int overloadRate = 600_000;

  @Mixin private final TailDrillOptions tailOptions = new TailDrillOptions();

  @Mixin
  private final SubscriptionLoad.Options subscriptionOptions = new SubscriptionLoad.Options();

  @Option(names = "--skip-verify", description = "Does not run verify at the end.")
  private boolean skipsVerify;

  @Option(
      names = "--profile",
      description =
          "Reports the servers' time by core and thread group, and the size of their state.")
  private boolean printsProfile;

  private Profiler profiler = new Profiler(Map::of);

  /** The values of {@code --events-only}. */
  enum EventsOnlyMode {
    HOLD,
    SEARCH;

    @Override
    public String toString() {
      return Main.formatLabel(this);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateOptions();
    validateTailOptions();
    validateNormalizedOptions();
    validateSubscriptionOptions();
    PrintWriter out = spec.commandLine().getOut();
    Marketplace.Definition definition = marketplaceOptions.createDefinition(spec);
    out.printf(
        "%s, %s, %s workload, %s%n",
        definition, serverKind, marketplaceOptions.workloadKind, protocol);
    RunMonitor monitor = new RunMonitor();
    SplittableRandom random = new SplittableRandom(definition.seed()).split();
    Marketplace marketplace = definition.createMarketplace();
    Dataset dataset =
        marketplaceOptions.isNormalized()
            ? normalizedOptions.createDataset(spec, marketplace, historyEventCount, random)
            : Dataset.createStandard(
                marketplace, marketplaceOptions.getHistorySize(historyEventCount), random);
    StringJoiner summary = new StringJoiner(System.lineSeparator());
    try (PartitionProxy proxy = new PartitionProxy();
        ProcessGroup processes = new ProcessGroup(monitor);
        Server server = startServer(dataset, proxy, processes, out);
        Workload workload = new Workload(server.getEventSink(), dataset, monitor)) {
      server.loadHistory(workload, out);
      if (amendsUniformly) {
        dataset.generator().amendUniformly();
      }
      if (printsProfile) {
        profiler = new Profiler(server::listProcesses);
      }
      if (!ingestRequestSizes.isEmpty()) {
        summary.add(measureIngest(server, workload, out));
      }
      if (eventsOnlyMode != null) {
        summary.add(measureFreshRate(server, workload, out));
      } else if (ingestRequestSizes.isEmpty() || queryRate != null) {
        summary.add(measureTiles(server, workload, proxy, random, out));
      }
      out.println();
      server.checkFinalState(workload, out);
      if (printsProfile) {
        server.printStateSize(workload, out);
      }
    } catch (RunFailedException e) {
      // A failure that came first, such as a node's exit, is the cause of this one.
      monitor.throwIfFailed();
      throw e;
    }
    out.println(summary);
    return 0;
  }

  private Server startServer(
      Dataset dataset, PartitionProxy proxy, ProcessGroup processes, PrintWriter out)
      throws IOException, InterruptedException {
    return switch (serverKind) {
      case POSTGRES ->
          new PostgresServer(
              PostgresProcess.start(clusterOptions, processes, out),
              dataset.marketplace(),
              tileMix,
              ingestRequestSizes.isEmpty());
      case PINOT ->
          new PinotServer(
              clusterOptions, launcher.getPath(), processes, eventOptions.eventRate > 0, out);
      case FLINK -> {
        String javaOptions =
            spec.commandLine().getParseResult().hasMatchedOption("--node-java-options")
                ? clusterOptions.nodeJavaOptions
                : FlinkServer.DEFAULT_JAVA_OPTIONS;
        var settings = new FlinkServer.Settings(dataset.views(), javaOptions, flinkOptions);
        yield new FlinkServer(clusterOptions, settings, launcher.getPath(), processes, out);
      }
      case NETTY -> {
        if (!spec.commandLine().getParseResult().hasMatchedOption("--nodes")) {
          clusterOptions.nodeCount = 1;
        }
        yield new NettyServer(
            clusterOptions, processes, tileMix, protocol, marketplaceOptions.workloadKind);
      }
      case SNAPROLL -> {
        boolean needsProxy =
            drills.stream().anyMatch(Drill::needsProxy)
                || tailOptions.drills.stream().anyMatch(TailDrill::needsProxy);
        BenchCluster cluster =
            nodeUrls.isEmpty()
                ? BenchCluster.start(
                    clusterOptions,
                    dataset.schema(),
                    isSecured(),
                    lake,
                    needsProxy ? proxy : null,
                    launcher.getPath(),
                    processes,
                    out)
                : new BenchCluster(
                    ClusterEndpoints.createForRunningCluster(nodeUrls, ingestUrls),
                    lake,
                    List.of(),
                    null,
                    null);
        yield new SnaprollServer(
            cluster,
            launcher,
            processes,
            dataset.formatProbeTarget(),
            new SnaprollServer.Settings(protocol, marketplaceOptions.getPinCount(), skipsVerify));
      }
    };
  }

  private void validateOptions() throws IOException {
    eventOptions.validateRates(spec);
    boolean isSnaproll = serverKind == Server.Kind.SNAPROLL;
    boolean isProduction = marketplaceOptions.isProduction();
    requireOption(
        !protocol.isSql() || (isSnaproll && nodeUrls.isEmpty() && !isProduction),
        "--protocol=" + protocol + " needs --server=snaproll, --workload=standard, and no --url");
    requireOption(
        isSnaproll
            || serverKind == Server.Kind.NETTY
            || (protocol == TileProtocol.HTTP && !isProduction),
        "--server=" + serverKind + " needs --protocol=http and --workload=standard");
    requireOption(
        !isProduction || nodeUrls.isEmpty(),
        "--workload=production excludes --url; use bench events and bench tiles on a running"
            + " cluster");
    requireOption(
        !isProduction || !isSnaproll || lake != null || ProcessGroup.isOnPath("minio"),
        "--workload=production needs minio on the PATH, or --lake");
    requireOption(
        ingestRequestSizes.stream().allMatch(size -> size <= MAX_EVENTS_PER_REQUEST),
        "--ingest=%s must be at most %d".formatted(ingestRequestSizes, MAX_EVENTS_PER_REQUEST));
    requireOption(
        ingestRequestSizes.isEmpty() || (drills.isEmpty() && serverKind != Server.Kind.NETTY),
        "--ingest=" + ingestRequestSizes + " excludes --drills and --server=netty");
    requireOption(
        ingestRequestSizes.isEmpty() || queryRate == null || serverKind == Server.Kind.SNAPROLL,
        "--ingest=" + ingestRequestSizes + " with --query-rate needs --server=snaproll");
    requireOption(
        bulkOperations.isEmpty() || (queryRate != null && drills.isEmpty()),
        "--bulk=" + bulkOperations + " needs --query-rate, and no --drills");
    requireOption(
        floods.isEmpty()
            || (isSnaproll
                && queryRate != null
                && drills.isEmpty()
                && tailOptions.drills.isEmpty()),
        "--floods=" + floods + " needs --query-rate and --server=snaproll, and excludes drills");
    requireOption(
        serverKind == Server.Kind.SNAPROLL
            || (nodeUrls.isEmpty() && lake == null && drills.isEmpty() && bulkOperations.isEmpty()),
        "--server=" + serverKind + " excludes --url, --lake, --drills and --bulk");
    requireOption(
        drills.isEmpty() || (nodeUrls.isEmpty() && clusterOptions.nodeCount > 1),
        "--drills=" + drills + " needs --nodes of at least 2, and no --url");
    requireOption(
        !drills.contains(Drill.LAKE_FULL)
            || (lake != null && LakeFaults.isOnSmallTmpfs(Path.of(lake))),
        "--drills=lake-full fills the file system of --lake=%s, which must be a tmpfs of at most %d GiB"
            .formatted(lake, LakeFaults.MAX_TMPFS_GIB));
    requireOption(
        eventsOnlyMode == null
            || (eventOptions.eventRate > 0
                && queryRate == null
                && drills.isEmpty()
                && serverKind != Server.Kind.NETTY),
        "--events-only needs an --event-rate above 0, and excludes --query-rate, --drills and"
            + " --server=netty");
    requireOption(
        !printsProfile || ((isSnaproll || serverKind == Server.Kind.FLINK) && nodeUrls.isEmpty()),
        "--profile needs --server=snaproll or flink, and no --url");
    requireOption(
        ingestUrls.isEmpty() || !nodeUrls.isEmpty(), "--ingest-url=" + ingestUrls + " needs --url");
  }

  /** The shipped configuration of HAProxy needs TLS. */
  private boolean isSecured() {
    return marketplaceOptions.isProduction()
        || !tailOptions.drills.isEmpty()
        || subscriptionOptions.subscriptionCount > 0;
  }

  private void validateSubscriptionOptions() {
    requireOption(
        subscriptionOptions.subscriptionCount == 0
            || (serverKind == Server.Kind.SNAPROLL
                && !marketplaceOptions.isNormalized()
                && clusterOptions.nodeCount == LoadBalancer.NODE_COUNT
                && nodeUrls.isEmpty()
                && queryRate != null
                && eventOptions.eventRate > 0
                && drills.isEmpty()
                && tailOptions.drills.isEmpty()
                && ProcessGroup.isOnPath("haproxy")
                && (lake != null || ProcessGroup.isOnPath("minio"))),
        "--subscriptions needs --query-rate, events, three local nodes of snaproll, and haproxy and"
            + " minio on the PATH; it excludes drills and --workload=normalized");
  }

  private void validateNormalizedOptions() {
    boolean isFlink = serverKind == Server.Kind.FLINK;
    requireOption(flinkOptions.isEmpty() || isFlink, "--flink-option needs --server=flink");
    requireOption(
        !isFlink
            || (marketplaceOptions.isNormalized()
                && (eventsOnlyMode != null || !ingestRequestSizes.isEmpty())),
        "--server=flink needs --workload=normalized, and --ingest or --events-only");
    if (!marketplaceOptions.isNormalized()) {
      normalizedOptions.requireUnused(spec);
      return;
    }
    requireOption(
        (serverKind == Server.Kind.SNAPROLL || isFlink) && !protocol.isSql(),
        "--workload=normalized needs --server=snaproll or flink, and --protocol=http, pages or"
            + " http2");
    requireOption(
        normalizedOptions.listViews().contains(View.SELLER_DAILY_REVENUE)
            || (tileMix == TileMix.STANDARD
                && drills.isEmpty()
                && tailOptions.drills.isEmpty()
                && floods.isEmpty()
                && bulkOperations.isEmpty()),
        "--tiles, --drills, --tail-drills, --floods and --bulk need seller_daily_revenue in"
            + " --views");
  }

  private void validateTailOptions() {
    boolean hasMinio = isSecured() && lake == null;
    requireOption(
        !drills.contains(Drill.LAKE_UNREACHABLE) || !hasMinio,
        "--drills=lake-unreachable needs a lake in a directory; use --tail-drills");
    if (tailOptions.drills.isEmpty()) {
      return;
    }
    String option = "--tail-drills=" + tailOptions.drills;
    requireOption(
        marketplaceOptions.workloadKind != WorkloadKind.STANDARD
            && serverKind == Server.Kind.SNAPROLL
            && clusterOptions.nodeCount == LoadBalancer.NODE_COUNT,
        option + " needs --workload=production or normalized, --server=snaproll and --nodes=3");
    requireOption(
        queryRate != null
            && eventOptions.eventRate > 0
            && drills.isEmpty()
            && bulkOperations.isEmpty(),
        option
            + " needs --query-rate and an --event-rate above 0, and excludes --drills and --bulk");
    requireOption(
        marketplaceOptions.isNormalized()
            || tailOptions.drills.stream().noneMatch(TailDrill::needsDrillView),
        option + " needs --workload=normalized");
    requireOption(hasMinio && nodeUrls.isEmpty(), option + " excludes --lake and --url");
    requireOption(protocol != TileProtocol.HTTP2, option + " excludes --protocol=http2");
    for (String programName : List.of("haproxy", "minio")) {
      requireOption(
          ProcessGroup.isOnPath(programName), option + " needs " + programName + " on the PATH");
    }
  }

  private void requireOption(boolean isValid, String message) {
    Main.requireOption(spec, isValid, message);
  }

  /** Returns the last line of the output. */
  private String measureIngest(Server server, Workload workload, PrintWriter out)
      throws InterruptedException {
    out.printf("%nwarm-up%n");
    runIngest(server, workload, ingestRequestSizes.getFirst(), warmUpDuration, out);
    StringJoiner summary = new StringJoiner(", ", "highest ingest rate: ", "");
    for (int size : ingestRequestSizes) {
      out.println();
      long rate = runIngest(server, workload, size, stepDuration, out);
      summary.add(rate + " events/s in requests of " + size);
    }
    return summary.toString();
  }

  /** Returns the last line of the output. */
  private String measureFreshRate(Server server, Workload workload, PrintWriter out)
      throws InterruptedException {
    int eventRate = eventOptions.eventRate;
    var runner = new EventStepRunner(workload, server, eventOptions.requestRate, profiler, out);
    server.warmUp(
        workload,
        warmUpDuration,
        () -> runner.runStep("warm-up", eventRate, warmUpDuration, Mode.HOLD));
    int score;
    if (eventsOnlyMode == EventsOnlyMode.HOLD) {
      score = runner.runStep("fixed rate", eventRate, stepDuration, Mode.HOLD) ? eventRate : 0;
    } else {
      score =
          RateSearch.findHighestPassingRate(
              eventRate,
              (stepNumber, rate) ->
                  runner.runStep("step " + stepNumber, rate, stepDuration, Mode.STOP_ON_FAILURE));
    }
    return "highest passing rate: " + score + " events/s";
  }

  private long runIngest(
      Server server, Workload workload, int size, Duration duration, PrintWriter out)
      throws InterruptedException {
    int writers = requireNonNullElse(writerCount, server.getDefaultWriterCount(size));
    return IngestRunner.measureRate(server, workload, size, writers, duration, profiler, out);
  }

  /** Returns the last line of the output. */
  private String measureTiles(
      Server server,
      Workload workload,
      PartitionProxy proxy,
      SplittableRandom random,
      PrintWriter out)
      throws IOException, InterruptedException {
    int eventRate = eventOptions.eventRate;
    int requestRate = eventOptions.requestRate;
    int connections =
        requireNonNullElse(connectionCount, server.getDefaultConnectionCount(eventRate));
    TailDrillRunner tailRunner =
        tailOptions.drills.isEmpty()
            ? null
            : prepareTailDrills((SnaprollServer) server, workload, proxy, out);
    TileDistribution tiles = tileMix == TileMix.STANDARD ? workload.dataset.tiles() : tileMix;
    var settings =
        new SessionGroup.Settings(
            tailRunner == null
                ? server.getTileServer()
                : new ApiTileServer(
                    tailRunner.getEndpoints(), protocol, ApiTileServer.Answers.COMPUTED),
            workload.marketplace,
            tiles,
            routing,
            marketplaceOptions.chooseSampling(),
            workload.checker::submitSample,
            workload.monitor);
    try (QueryLoad queryLoad = new QueryLoad(settings, 1, connections, random)) {
      out.printf(
          "load: %s tiles over %,d connections, %,d events/s in %,d requests/s%n",
          tiles, queryLoad.getConnectionCount(), eventRate, eventRate == 0 ? 0 : requestRate);
      queryLoad.awaitConnections();
      if (eventRate > 0) {
        workload.events.start(eventRate, requestRate);
      }
      StepRunner runner = new StepRunner(workload, queryLoad, eventRate, server, profiler, out);
      int warmUpRate = queryRate == null ? startRate : queryRate;
      out.printf("%nwarm-up at %,d queries/s%n", warmUpRate);
      server.warmUp(
          workload, warmUpDuration, () -> runner.runStep(warmUpRate, warmUpDuration, Mode.HOLD));
      if (subscriptionOptions.subscriptionCount > 0) {
        return new SubscriptionLoad(subscriptionOptions, workload, (SnaprollServer) server, random)
            .measureSteps(
                clusterOptions,
                title -> runner.reportStep(title, warmUpRate, stepDuration, Mode.HOLD),
                out);
      }
      if (tailRunner != null) {
        return tailRunner.runDrills(tailOptions.drills, queryLoad, out);
      }
      if (!drills.isEmpty()) {
        out.printf("%ndrills at %,d queries/s%n", warmUpRate);
        var drillSettings = new DrillRunner.Settings(warmUpRate, overloadRate, stepDuration);
        return new DrillRunner(drillSettings, workload, queryLoad, (SnaprollServer) server, proxy)
            .runDrills(drills, out);
      }
      if (printsProfile && eventRate > 0) {
        workload.events.stop();
        new EventStepRunner(workload, server, requestRate, profiler, out)
            .runStep("without tiles", eventRate, stepDuration, Mode.HOLD);
        workload.events.start(eventRate, requestRate);
      }
      int score = measureScore(runner, out);
      for (AnalystLoad.Flood flood : floods) {
        if (!reportFlood(flood, (SnaprollServer) server, workload, runner, out)) {
          score = 0;
        }
      }
      if (!bulkOperations.isEmpty()) {
        out.println();
        new BulkRunner(workload, ((SnaprollServer) server).client, queryLoad)
            .runOperations(bulkOperations, warmUpRate, out);
      }
      return "highest passing rate: " + score + " queries/s";
    }
  }

  /** Returns whether the held rate passed beside {@code flood}. */
  private boolean reportFlood(
      AnalystLoad.Flood flood,
      SnaprollServer server,
      Workload workload,
      StepRunner runner,
      PrintWriter out)
      throws InterruptedException {
    out.printf("%nflood of %d analysts: %s%n", analystCount, flood);
    try (var load =
        new AnalystLoad(
            server.cluster.endpoints(),
            workload.marketplace,
            analystCount,
            flood.operations,
            workload.monitor)) {
      boolean hasPassed =
          runner.reportStep("beside " + flood, requireNonNull(queryRate), stepDuration, Mode.HOLD);
      out.println("  " + load.formatReport());
      return hasPassed;
    }
  }

  private TailDrillRunner prepareTailDrills(
      SnaprollServer server, Workload workload, PartitionProxy proxy, PrintWriter out)
      throws IOException, InterruptedException {
    LoadBalancer balancer =
        LoadBalancer.start(
            server.cluster, clusterOptions, tailOptions.balancerCoreCount, server.processes, out);
    var settings =
        new TailDrillRunner.Settings(
            requireNonNull(queryRate), stepDuration, tailOptions.recoveryDuration);
    return new TailDrillRunner(settings, workload, server, balancer, proxy);
  }

  private int measureScore(StepRunner runner, PrintWriter out) throws InterruptedException {
    if (queryRate != null) {
      out.printf("%nholding %,d queries/s%n", queryRate);
      return runner.reportStep("fixed rate", queryRate, stepDuration, Mode.HOLD) ? queryRate : 0;
    }
    return RateSearch.findHighestPassingRate(
        startRate,
        (stepNumber, rate) ->
            runner.reportStep("step " + stepNumber, rate, stepDuration, Mode.STOP_ON_FAILURE));
  }
}
