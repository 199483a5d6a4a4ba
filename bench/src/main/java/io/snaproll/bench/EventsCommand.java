package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code snaproll bench events}. Each process has orders of its own, so any number of them can
 * write to one cluster. It keeps no model, and only records where its requests were committed.
 */
@Command(
    name = "events",
    description = "Sends and records the events of a distributed run.",
    showDefaultValues = true,
    sortOptions = false)
final class EventsCommand implements Callable<Integer> {
  private static final Duration PIN_CREATION_PERIOD = Duration.ofSeconds(30);
  private static final Duration LARGE_COMMIT_ENCODING_TIME = Duration.ofSeconds(2);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Mixin private final GeneratorOptions options = new GeneratorOptions();

  @Mixin private final NormalizedOptions normalizedOptions = new NormalizedOptions();

  @Option(
      names = "--ingest-url",
      split = ",",
      description = "The nodes that take events, if they are not the serving nodes.")
  private List<URI> ingestUrls = new ArrayList<>();

  @Option(
      names = "--history-events",
      description =
          "Events to load first, after the normalized workload's sellers, products and rates."
              + " Default: none.",
      converter = Main.PositiveInt.class)
  private int historyEventCount;

  @Mixin private final EventRateOptions eventOptions = new EventRateOptions();

  @Option(
      names = "--duration",
      defaultValue = "1h",
      description = "How long to send live events. SIGTERM ends them early.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--large-commit-seconds",
      description =
          "Adds a request of 200,000 events whenever the Unix time is a multiple of this, so that a"
              + " fault can be timed to hit it. Default: none.",
      converter = Main.PositiveInt.class)
  private int largeCommitIntervalSeconds;

  @Option(
      names = "--burst-factor",
      description = "Multiplies the request rate from --burst-after on.",
      converter = Main.PositiveInt.class)
  private int burstFactor = 1;

  @Option(names = "--burst-after", defaultValue = "60s", description = "When the burst begins.")
  private Duration burstDelay = Duration.ZERO;

  private volatile boolean isStopRequested;

  @Override
  public Integer call() throws InterruptedException {
    eventOptions.validateRates(spec);
    Marketplace.Definition definition = options.createDefinition(spec);
    Marketplace marketplace = definition.createMarketplace();
    var endpoints = ClusterEndpoints.createForRunningCluster(options.servingUrls, ingestUrls);
    Recording.NormalizedSource normalized = null;
    if (options.marketplaceOptions.isNormalized()) {
      Main.requireOption(
          spec,
          options.marketplaceOptions.getPinCount() == 0,
          "--workload=normalized excludes --pins");
      normalized = normalizedOptions.createSource(spec, marketplace, definition.seed());
    } else {
      normalizedOptions.requireUnused(spec);
    }
    String probeTarget =
        Dataset.formatProbeTarget(marketplace, normalized == null ? View.ALL : normalized.views());
    var source =
        new Recording.EventSource(
            new SplittableRandom().nextLong(),
            options.marketplaceOptions.getHistorySize(historyEventCount),
            eventOptions.requestRate,
            normalized);
    PrintWriter out = spec.commandLine().getOut();
    RunMonitor monitor = new RunMonitor();
    CompletableFuture<?> completion = new CompletableFuture<>();
    try (Recording recording = options.createRecording(definition);
        ClusterClient client = new ClusterClient(endpoints, probeTarget);
        EventStream events =
            new EventStream(
                client,
                source.createEncoder(marketplace),
                new RecordedSequence(source.createGenerator(marketplace), recording),
                new CommitRecorder(recording),
                monitor);
        PinnedReads pins =
            new PinnedReads(
                options.marketplaceOptions.getPinCount(),
                client.servingClient,
                marketplace,
                TileMix.STANDARD,
                (tile, snapshotId, body) ->
                    recording.appendEntry(
                        new Recording.Sample(null, tile, snapshotId, new String(body, UTF_8))),
                monitor)) {
      recording.appendEntry(source);
      client.awaitReadiness(monitor);
      if (historyEventCount > 0) {
        out.println(
            events.loadHistory(
                source.countHistoryEvents(marketplace), client.getHistoryRequestCount(), out));
      }
      if (eventOptions.eventRate > 0) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndWait(completion)));
        pins.start(PIN_CREATION_PERIOD);
        sendLiveEvents(events, recording, monitor, out);
        pins.printReport(out);
      }
    } finally {
      completion.complete(null);
    }
    return 0;
  }

  private void stopAndWait(CompletableFuture<?> completion) {
    isStopRequested = true;
    completion.join();
  }

  /** Statistics cover whole seconds of the wall clock, which the report matches with the steps. */
  private void sendLiveEvents(
      EventStream events, Recording recording, RunMonitor monitor, PrintWriter out)
      throws InterruptedException {
    Instant second = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    Instant end = second.plus(duration);
    Instant burstStart = second.plus(burstDelay);
    monitor.sleepUntil(second);
    events.takeStats();
    events.start(eventOptions.eventRate, eventOptions.requestRate);
    for (; second.isBefore(end) && !isStopRequested; second = second.plusSeconds(1)) {
      events.setRateMultiplier(second.isBefore(burstStart) ? 1 : burstFactor);
      scheduleLargeCommitIfDue(second.plus(LARGE_COMMIT_ENCODING_TIME), events);
      monitor.sleepUntil(second.plusSeconds(1));
      EventStats stats = events.takeStats();
      recording.appendEntry(new Recording.EventSecond(second, eventOptions.eventRate, stats));
      out.printf(
          "%s  %,9d events/s  acknowledged p99 %7s ms  visible p99 %7s ms  longest %7s ms"
              + "  commit gap %4d ms  %,d retries  %,d skipped%n",
          second,
          stats.acknowledgedEventCount,
          stats.acknowledgement.formatPercentile(99),
          stats.visibility.formatPercentile(99),
          stats.visibility.formatPercentile(100),
          stats.longestCommitGapNanos / 1_000_000,
          stats.retryCount,
          stats.skippedRequestCount);
    }
    events.stop();
  }

  private void scheduleLargeCommitIfDue(Instant sendTime, EventStream events) {
    if (largeCommitIntervalSeconds > 0
        && sendTime.getEpochSecond() % largeCommitIntervalSeconds == 0) {
      events.scheduleRequest(
          BulkRunner.COMMIT_EVENT_COUNT,
          System.nanoTime() + Duration.between(Instant.now(), sendTime).toNanos());
    }
  }

  /** Records the size of each request, with the id that {@link CommitRecorder} gives it. */
  private static final class RecordedSequence implements EventSequence {
    private final EventSequence generator;
    private final Recording recording;
    private long requestCount;

    RecordedSequence(EventSequence generator, Recording recording) {
      this.generator = generator;
      this.recording = recording;
    }

    @Override
    public synchronized long[] generateHistoryEvents(int count) {
      recording.appendEntry(new Recording.Request(requestCount++, count));
      return generator.generateHistoryEvents(count);
    }

    @Override
    public synchronized long[] generateLiveEvents(int count) {
      recording.appendEntry(new Recording.Request(requestCount++, count));
      return generator.generateLiveEvents(count);
    }

    @Override
    public void amendUniformly() {
      throw new UnsupportedOperationException("a recording cannot represent uniform amendments");
    }
  }

  /** One thread generates and registers all requests, so their ids give the generator's order. */
  private static final class CommitRecorder implements CommitListener {
    private final Recording recording;
    private long requestCount;

    CommitRecorder(Recording recording) {
      this.recording = recording;
    }

    @Override
    public synchronized long registerRequest(long[] events) {
      return requestCount++;
    }

    @Override
    public void acknowledgeRequest(long requestId, long snapshotId) {
      recording.appendEntry(new Recording.Acknowledgement(requestId, snapshotId));
    }
  }
}
