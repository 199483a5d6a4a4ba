package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.snaproll.bench.Recording.Acknowledgement;
import io.snaproll.bench.Recording.Entry;
import io.snaproll.bench.Recording.EventSecond;
import io.snaproll.bench.Recording.EventSource;
import io.snaproll.bench.Recording.Header;
import io.snaproll.bench.Recording.Request;
import io.snaproll.bench.Recording.Sample;
import io.snaproll.bench.Recording.Step;
import io.snaproll.bench.Recording.StepShare;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code snaproll bench report}. The score is printed last, and only after every check. */
@Command(
    name = "report",
    description = "Adds up the recordings of a distributed run and checks their answers.",
    showDefaultValues = true,
    sortOptions = false)
final class ReportCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "Recordings of tiles, and those of all events in the lake.")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--url",
      split = ",",
      description = "Serving nodes whose final state to compare with the model.")
  private List<URI> servingUrls = new ArrayList<>();

  @Option(
      names = "--warm-up",
      defaultValue = "30s",
      description = "In a run without tiles, how much of the start is not judged.")
  private Duration warmUpDuration = Duration.ZERO;

  @Override
  public Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Map<Path, List<Entry>> recordings = new LinkedHashMap<>();
    files.forEach(
        file -> recordings.put(file.toAbsolutePath().normalize(), Recording.readEntries(file)));
    List<Entry> entries = recordings.values().stream().flatMap(List::stream).toList();
    List<Marketplace.Definition> definitions =
        selectEntries(entries, Header.class).stream().map(Header::marketplace).distinct().toList();
    if (definitions.size() > 1) {
      throw new RunFailedException("the recordings are of different runs: " + definitions);
    }
    out.println(definitions.getFirst());
    int score = reportSteps(recordings, entries, out);
    out.println();
    int controlCount = selectEntries(entries, Recording.FixedBodyControl.class).size();
    if (controlCount == recordings.size()) {
      out.println("highest passing rate of the fixed-body control: " + score + " queries/s");
      return 0;
    }
    if (controlCount > 0) {
      throw new RunFailedException(
          "%d of the %d recordings are of tiles --fixed-body; report those separately"
              .formatted(controlCount, recordings.size()));
    }
    String result =
        selectEntries(entries, StepShare.class).isEmpty()
            ? reportEvents(recordings.values(), out) + " events/s"
            : score + " queries/s";
    checkAnswers(recordings, entries, definitions.getFirst().createMarketplace(), out);
    out.println("highest passing rate: " + result);
    return 0;
  }

  /** Judges the seconds in which every process sent events. Returns their rate, or 0. */
  private int reportEvents(Collection<List<Entry>> recordings, PrintWriter out) {
    List<List<EventSecond>> senders =
        recordings.stream()
            .map(entries -> selectEntries(entries, EventSecond.class))
            .filter(seconds -> !seconds.isEmpty())
            .toList();
    List<List<EventSecond>> commonSeconds =
        senders.stream()
            .flatMap(List::stream)
            .collect(groupingBy(EventSecond::start, TreeMap::new, toList()))
            .values()
            .stream()
            .filter(shares -> shares.size() == senders.size())
            .skip(warmUpDuration.toSeconds())
            .toList();
    if (commonSeconds.isEmpty()) {
      out.printf(
          "events: no second after --warm-up=%ds is in all recordings%n",
          warmUpDuration.toSeconds());
      return 0;
    }
    EventStats events = new EventStats();
    commonSeconds.forEach(shares -> shares.forEach(share -> events.add(share.stats())));
    int eventRate = commonSeconds.getFirst().stream().mapToInt(EventSecond::eventRate).sum();
    Duration duration = Duration.ofSeconds(commonSeconds.size());
    var result =
        new EventStepResult(
            eventRate, duration, events, new CpuUsage(duration.toNanos(), 0, Map.of()));
    out.println(result.formatReport(commonSeconds.getFirst().getFirst().start().toString()));
    return result.hasPassed() ? eventRate : 0;
  }

  private static int reportSteps(
      Map<Path, List<Entry>> recordings, List<Entry> entries, PrintWriter out) {
    Map<Step, List<StepShare>> sharesByStep =
        selectEntries(entries, StepShare.class).stream()
            .sorted(Comparator.comparing(share -> share.step().start()))
            .collect(groupingBy(StepShare::step, LinkedHashMap::new, toList()));
    int score = 0;
    for (Map.Entry<Step, List<StepShare>> shares : sharesByStep.entrySet()) {
      Step step = shares.getKey();
      if (shares.getValue().size() != step.generatorCount()) {
        out.printf(
            "%n%s: recorded by %d of %d generators%n",
            step.start(), shares.getValue().size(), step.generatorCount());
        continue;
      }
      StepResult result = sumStep(step, shares.getValue(), entries);
      out.printf("%n%s%n", result.formatReport(step.start().toString()));
      reportGenerators(step, recordings, out);
      score = result.hasPassed() ? Math.max(score, step.queryRate()) : score;
    }
    return score;
  }

  /** One slow generator can cause most slow pages without showing in the merged lag. */
  private static void reportGenerators(
      Step step, Map<Path, List<Entry>> recordings, PrintWriter out) {
    String rowFormat = "  %8s %9s %9s %10s %5s  %s%n";
    out.printf(rowFormat, "lag p99", "lag p99.9", "page p99", "slow pages", "cores", "generator");
    recordings.forEach(
        (file, entries) -> {
          for (StepShare share : selectEntries(entries, StepShare.class)) {
            if (share.step().equals(step)) {
              QueryStats stats = share.stats();
              out.printf(
                  rowFormat,
                  stats.generatorLag.formatPercentile(99),
                  stats.generatorLag.formatPercentile(99.9),
                  stats.pages.formatPercentile(99),
                  stats.pages.countSlowerThan(StepResult.PAGE_P99_LIMIT),
                  "%.1f".formatted((double) share.cpuNanos() / step.duration().toNanos()),
                  file);
            }
          }
        });
  }

  private static StepResult sumStep(Step step, List<StepShare> shares, List<Entry> entries) {
    QueryStats queries = new QueryStats();
    shares.forEach(share -> queries.add(share.stats()));
    long cpuNanos = shares.stream().mapToLong(StepShare::cpuNanos).sum();
    EventStats events = new EventStats();
    long offeredEventCount = 0;
    Instant end = step.start().plus(step.duration());
    for (EventSecond second : selectEntries(entries, EventSecond.class)) {
      if (!second.start().isBefore(step.start()) && second.start().isBefore(end)) {
        events.add(second.stats());
        offeredEventCount += second.eventRate();
      }
    }
    Map<TileType, Long> sampleCounts = new EnumMap<>(TileType.class);
    TileType.STANDARD.forEach(type -> sampleCounts.put(type, 0L));
    selectEntries(entries, Sample.class).stream()
        .filter(sample -> step.equals(sample.step()))
        .forEach(sample -> sampleCounts.merge(sample.tile().type(), 1L, Long::sum));
    long seconds = step.duration().toSeconds();
    return new StepResult(
        step.queryRate(),
        (int) (offeredEventCount / seconds),
        (double) seconds,
        queries,
        events,
        sampleCounts,
        0,
        new CpuUsage(step.duration().toNanos(), cpuNanos, Map.of()),
        false);
  }

  private void checkAnswers(
      Map<Path, List<Entry>> recordings,
      List<Entry> entries,
      Marketplace marketplace,
      PrintWriter out)
      throws InterruptedException {
    List<EventSource> sources = selectEntries(entries, EventSource.class);
    if (sources.isEmpty()) {
      throw new RunFailedException("no answer can be checked without a recording of bench events");
    }
    if (sources.stream().map(EventSource::normalized).distinct().count() > 1) {
      throw new RunFailedException("the recordings differ in --workload, --products or --views");
    }
    Function<EventSource, AnswerModel> modelFactory =
        createModelFactory(sources.getFirst(), marketplace);
    List<AnswerModel> models = new ArrayList<>();
    List<EventReplay> replays = new ArrayList<>();
    recordings.forEach(
        (file, fileEntries) -> {
          for (EventSource source : selectEntries(fileEntries, EventSource.class)) {
            models.add(modelFactory.apply(source));
            replays.add(createReplay(file, fileEntries, source, marketplace, models.getLast()));
          }
        });
    AnswerModel model = models.getFirst();
    List<Sample> samples = new ArrayList<>(selectEntries(entries, Sample.class));
    samples.sort(Comparator.comparingLong(Sample::snapshotId));
    for (Sample sample : samples) {
      replays.forEach(replay -> replay.advanceTo(sample.snapshotId()));
      AnswerChecker.requireCorrectAnswer(
          model, sample.tile(), sample.snapshotId(), sample.body().getBytes(UTF_8));
    }
    out.printf("samples: all %,d answers equal the model%n", samples.size());
    if (servingUrls.isEmpty()) {
      out.println("final state: skipped, because --url was not given");
      return;
    }
    replays.forEach(replay -> replay.advanceTo(Long.MAX_VALUE));
    long snapshotId =
        replays.stream().mapToLong(EventReplay::getLastSnapshotId).max().orElseThrow();
    var endpoints = ClusterEndpoints.createForRunningCluster(servingUrls, List.of());
    Recording.NormalizedSource normalized = sources.getFirst().normalized();
    String probeTarget =
        Dataset.formatProbeTarget(marketplace, normalized == null ? View.ALL : normalized.views());
    try (ClusterClient client = new ClusterClient(endpoints, probeTarget)) {
      out.println(
          FinalStateCheck.compareViews(client, model, marketplace.getSellerCount(), snapshotId));
    }
  }

  /** The models that the function returns share their views. */
  private static Function<EventSource, AnswerModel> createModelFactory(
      EventSource first, Marketplace marketplace) {
    Recording.NormalizedSource normalized = first.normalized();
    if (normalized == null) {
      Model model = new Model(new Orders(0, marketplace, HistorySize.EMPTY));
      return source -> model.shareViews(source.createOrders(marketplace));
    }
    NormalizedModel model = new NormalizedModel(first.createRows(marketplace), normalized.views());
    return source -> model.shareViews(source.createRows(marketplace));
  }

  private static EventReplay createReplay(
      Path file,
      List<Entry> entries,
      EventSource source,
      Marketplace marketplace,
      AnswerModel model) {
    List<Request> requests = selectEntries(entries, Request.class);
    List<Acknowledgement> acknowledgements = selectEntries(entries, Acknowledgement.class);
    if (acknowledgements.size() < requests.size()) {
      throw new RunFailedException(
          "%s has %d requests with an unknown outcome, so no answer can be checked"
              .formatted(file, requests.size() - acknowledgements.size()));
    }
    return new EventReplay(source, requests, acknowledgements, marketplace, model);
  }

  private static <T> List<T> selectEntries(List<Entry> entries, Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
