package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code snaproll bench tiles}. All generators of a run get the same options, and follow the same
 * schedule by their own wall clocks; they never communicate.
 */
@Command(
    name = "tiles",
    description = "Sends and records one share of the tiles of a distributed run.",
    showDefaultValues = true,
    sortOptions = false)
final class TilesCommand implements Callable<Integer> {
  /** Longer than a tile waits for a connection, so that an overloaded step ends in time. */
  private static final Duration PAUSE_BETWEEN_STEPS = Duration.ofSeconds(3);

  private static final Duration MAX_START_DELAY = Duration.ofMillis(200);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Mixin private final GeneratorOptions options = new GeneratorOptions();

  @Option(
      names = "--generators",
      description = "Processes that share the rates and connections equally.",
      converter = Main.PositiveInt.class)
  private int generatorCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      required = true,
      description = "When the first step begins, such as 2027-01-05T10:15:00Z.")
  private Instant startTime = Instant.EPOCH;

  @Option(
      names = "--query-rate",
      split = ",",
      required = true,
      description = "Queries per second of each step.",
      converter = Main.PositiveInt.class)
  private List<Integer> queryRates = new ArrayList<>();

  @Option(names = "--duration", defaultValue = "15s", description = "Length of each step.")
  private Duration stepDuration = Duration.ZERO;

  @Option(
      names = "--connections",
      description = "Keep-alive connections, over all nodes. Default: 6000, or 300 for http2.",
      converter = Main.PositiveInt.class)
  private @Nullable Integer connectionCount;

  @Option(names = "--protocol", description = "http, pages or http2.")
  private TileProtocol protocol = TileProtocol.HTTP;

  @Option(
      names = "--fixed-body",
      description = "The servers are bench fixed-body, so no answer is sampled.")
  private boolean isFixedBody;

  @Option(names = "--tiles", description = "The tile mix: ${COMPLETION-CANDIDATES}.")
  private TileMix tileMix = TileMix.STANDARD;

  @Option(names = "--routing", description = "Choice of a tile's node: ${COMPLETION-CANDIDATES}.")
  private SessionGroup.Routing routing = SessionGroup.Routing.RANDOM;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "The cluster's secret. A tile of one seller then has that seller's own token.")
  private @Nullable Path secretFile;

  @Option(names = "--progress", description = "Prints a line for each second of a step.")
  private boolean printsProgress;

  @Option(
      names = "--analysts",
      paramLabel = "STEP",
      split = ",",
      description = "Adds the load of the analysts drill to these steps, which count from 1.",
      converter = Main.PositiveInt.class)
  private List<Integer> analystStepNumbers = new ArrayList<>();

  private volatile Recording.@Nullable Step currentStep;

  @Override
  public Integer call() throws InterruptedException {
    Main.requireOption(
        spec,
        startTime.toEpochMilli() % 1000 == 0 && stepDuration.toMillis() % 1000 == 0,
        "--start-at=%s and --duration=%dms must be whole seconds"
            .formatted(startTime, stepDuration.toMillis()));
    Main.requireOption(
        spec, startTime.isAfter(Instant.now()), "--start-at=" + startTime + " is in the past");
    Main.requireOption(
        spec,
        !options.marketplaceOptions.isNormalized(),
        "a distributed run of --workload=normalized has only events; for tiles, use bench --url");
    Marketplace.Definition definition = options.createDefinition(spec);
    TileServer server = createTileServer();
    RunMonitor monitor = new RunMonitor();
    try (Recording recording = options.createRecording(definition)) {
      if (isFixedBody) {
        recording.appendEntry(new Recording.FixedBodyControl());
      }
      int connections = requireNonNullElse(connectionCount, protocol.getDefaultConnectionCount());
      var settings =
          new SessionGroup.Settings(
              server,
              definition.createMarketplace(),
              tileMix,
              routing,
              SessionGroup.Sampling.SPARSE,
              (tile, snapshotId, body) ->
                  recording.appendEntry(
                      new Recording.Sample(
                          requireNonNull(currentStep), tile, snapshotId, new String(body, UTF_8))),
              monitor);
      try (QueryLoad load =
          new QueryLoad(settings, generatorCount, connections, new SplittableRandom())) {
        load.awaitConnections();
        Instant stepStart = startTime;
        for (int index = 0; index < queryRates.size(); index++) {
          int queryRate = queryRates.get(index);
          var step = new Recording.Step(stepStart, stepDuration, queryRate, generatorCount);
          if (analystStepNumbers.contains(index + 1)) {
            monitor.sleepUntil(stepStart.minusSeconds(1));
            try (var analysts =
                new CompetingLoad(
                    createEndpoints(),
                    settings.marketplace(),
                    queryRate / generatorCount,
                    monitor)) {
              runStep(step, load, recording, monitor);
              spec.commandLine().getOut().println(analysts.formatReport());
            }
          } else {
            runStep(step, load, recording, monitor);
          }
          stepStart = stepStart.plus(stepDuration).plus(PAUSE_BETWEEN_STEPS);
        }
      }
    }
    return 0;
  }

  private TileServer createTileServer() {
    Main.requireOption(
        spec, !protocol.isSql(), "--protocol=" + protocol + " must be http, pages or http2");
    Main.requireOption(
        spec,
        !options.marketplaceOptions.isProduction()
            || (secretFile != null
                && options.servingUrls.stream().allMatch(url -> url.getScheme().equals("https"))),
        "--workload=production needs --secret-file, and https in --url=" + options.servingUrls);
    return new ApiTileServer(
        createEndpoints(),
        protocol,
        isFixedBody ? ApiTileServer.Answers.FIXED_BODY : ApiTileServer.Answers.COMPUTED);
  }

  private ClusterEndpoints createEndpoints() {
    Main.requireOption(
        spec, analystStepNumbers.isEmpty() || secretFile != null, "--analysts needs --secret-file");
    var endpoints = ClusterEndpoints.createForRunningCluster(options.servingUrls, List.of());
    return secretFile == null
        ? endpoints
        : endpoints.withSellerTokens(new SellerTokens(secretFile));
  }

  private void runStep(Recording.Step step, QueryLoad load, Recording recording, RunMonitor monitor)
      throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    if (Instant.now().isAfter(step.start().plus(MAX_START_DELAY))) {
      out.printf("%s  skipped, because this generator was late%n", step.start());
      return;
    }
    monitor.sleepUntil(step.start());
    currentStep = step;
    long initialCpuNanos = CpuUsage.readCpuNanos(ProcessHandle.current());
    load.start(step.queryRate(), step.duration(), 0);
    QueryStats stats = new QueryStats();
    for (int index = 0; index < step.duration().toSeconds(); index++) {
      monitor.sleepUntil(step.start().plusSeconds(index + 1));
      QueryStats second = load.takeStats();
      stats.add(second);
      if (printsProgress) {
        out.println("  " + formatLine(step.start().plusSeconds(index), 1, step, second));
      }
    }
    long cpuNanos = CpuUsage.readCpuNanos(ProcessHandle.current()) - initialCpuNanos;
    load.awaitIdle();
    stats.add(load.takeStats());
    recording.appendEntry(new Recording.StepShare(step, stats, cpuNanos));
    out.println(formatLine(step.start(), step.duration().toSeconds(), step, stats));
  }

  private static String formatLine(
      Instant start, long seconds, Recording.Step step, QueryStats stats) {
    return "%s  %,9d of %,9d queries/s  page p99 %7s ms  lag p99 %7s ms  %,d refused  %,d failed"
        .formatted(
            start,
            stats.answeredCount / seconds,
            step.queryRate(),
            stats.pages.formatPercentile(99),
            stats.generatorLag.formatPercentile(99),
            stats.refusedCount,
            stats.failedCount);
  }
}
