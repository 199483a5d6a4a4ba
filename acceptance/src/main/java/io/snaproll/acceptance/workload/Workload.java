package io.snaproll.acceptance.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.snaproll.acceptance.harness.Deployment;
import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.HistoryChecker;
import io.snaproll.acceptance.history.ProgressLog;
import io.snaproll.acceptance.history.Read;
import io.snaproll.acceptance.history.Recorder;
import io.snaproll.acceptance.model.Marketplace.Table;
import io.snaproll.acceptance.model.Tile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Writers, readers and snapshot holders that run against a new marketplace cluster while their
 * history is checked. The thread that starts it injects faults and then finishes it.
 */
public final class Workload implements AutoCloseable {
  private static final int HOLDER_COUNT = 6;
  private static final int SELLERS_PER_FINAL_READ = 250;
  private static final int MAX_REPORTED_FAILURE_COUNT = 10;

  /** How long an answer may lag the other answers, beyond expiry, and still be checked. */
  private static final Duration MAX_ANSWER_LAG = Duration.ofSeconds(90);

  /** Rates are per second. */
  public record Options(
      long seed, int eventRate, int queryRate, int dashboardRate, int sellerCount) {
    /** Options without dashboard reads. */
    public Options(long seed, int eventRate, int queryRate, int sellerCount) {
      this(seed, eventRate, queryRate, 0, sellerCount);
    }

    public Options {
      checkArgument(eventRate > 0, "event rate=%s must be positive", eventRate);
      checkArgument(queryRate > 0, "query rate=%s must be positive", queryRate);
      checkArgument(dashboardRate >= 0, "dashboard rate=%s must not be negative", dashboardRate);
      checkArgument(sellerCount > 1, "seller count=%s must be at least 2", sellerCount);
    }
  }

  /** The checked history, and {@code failures} outside it: exceptions, exits and verify. */
  public record Result(
      Recorder.Report report, List<String> failures, boolean hasRunVerify, String context) {
    public boolean isClean() {
      return failures.isEmpty() && report.violations().getKinds().isEmpty();
    }

    @Override
    public String toString() {
      List<String> lines = new ArrayList<>(List.of(context, report.toString()));
      lines.addAll(failures);
      String verifyOutcome = hasRunVerify ? "verify exited 0" : "verify did not run";
      lines.add(isClean() ? "PASSED: full state equal on every node; " + verifyOutcome : "FAILED");
      return String.join("\n", lines);
    }
  }

  private final Deployment deployment;
  private final Options options;
  private final Recorder recorder;
  private final RecordingClient client;
  private final AtomicInteger activeTaskCount = new AtomicInteger();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final List<SnapshotHolder> holders = new ArrayList<>();
  private volatile boolean isRunning = true;

  private Workload(Deployment deployment, Options options, Duration progressInterval) {
    this.deployment = deployment;
    this.options = options;
    Duration window = deployment.getRetention().multipliedBy(2).plus(MAX_ANSWER_LAG);
    recorder =
        new Recorder(
            new HistoryChecker(options.sellerCount, window),
            new ProgressLog(progressInterval, System.out::println));
    client = new RecordingClient(deployment, recorder);
  }

  public static Workload startWorkload(Deployment deployment, Options options) {
    return startWorkload(deployment, options, Duration.ofMinutes(1));
  }

  public static Workload startWorkload(
      Deployment deployment, Options options, Duration progressInterval) {
    requireNoRows(deployment.getNodes("serve").getFirst());
    Workload workload = new Workload(deployment, options, progressInterval);
    workload.startClients();
    return workload;
  }

  public RecordingClient getClient() {
    return client;
  }

  /**
   * Returns whether a client knows an existing pin. A request that timed out may have created one
   * that nobody releases.
   */
  public boolean hasReceivedPin(String pinId) {
    return holders.stream().anyMatch(holder -> holder.hasReceivedPin(pinId));
  }

  /** Waits until the writers have advanced the lake by {@code snapshotCount} snapshots. */
  public void waitUntilCommitted(long snapshotCount) {
    long snapshotId = client.getHighestAcknowledgedSnapshotId() + snapshotCount;
    Waiting.waitUntil(
        "snapshot=" + snapshotId + " is acknowledged",
        () -> client.getHighestAcknowledgedSnapshotId() >= snapshotId);
  }

  /**
   * Runs {@code scenario}, stops the clients, resolves every write, compares every group of both
   * views on every serving node, and runs {@code verify}. The result reports an exception in any of
   * these steps together with the history.
   */
  public Result runScenario(Runnable scenario) {
    runAndReportFailure(scenario);
    isRunning = false;
    AtomicBoolean hasRunVerify = new AtomicBoolean();
    runAndReportFailure(
        () -> {
          deployment.waitUntilReady();
          Waiting.waitUntil("every client has stopped", () -> activeTaskCount.get() == 0);
          deployment.getNodes("serve").forEach(this::readFullState);
          Optional<Launcher.Result> verification = deployment.verifyLake();
          hasRunVerify.set(verification.isPresent());
          if (verification.isPresent() && verification.get().exitCode() != 0) {
            failures.add("verify failed: %.3000s".formatted(verification.get()));
          }
          deployment.requireRunning();
        });
    String context = options + "; " + deployment;
    return new Result(recorder.finishHistory(), List.copyOf(failures), hasRunVerify.get(), context);
  }

  /** The model starts empty, so it would report every answer over earlier rows as wrong. */
  private static void requireNoRows(Endpoint node) {
    for (Table table : Table.values()) {
      String query = Tile.ofAllDays(table, List.of(), Tile.Grouping.DAY).formatQuery();
      checkArgument(
          node.getClient().queryRollup(query).getField("rows").isEmpty(),
          "query=%s on node=%s has rows; the workload needs a new lake",
          query,
          node.getId());
    }
  }

  private void startClients() {
    RandomReader.Context context =
        new RandomReader.Context(client, deployment, options.sellerCount);
    SplittableRandom random = new SplittableRandom(options.seed);
    for (int index = 0; index < Generator.WRITER_COUNT; index++) {
      EventWriter writer = new EventWriter(client, index, options, random.split());
      startTask(() -> writer.writeEvents(() -> isRunning));
    }
    for (int index = 0; index < HOLDER_COUNT; index++) {
      SnapshotHolder holder = new SnapshotHolder(context, index, random.split(), () -> isRunning);
      holders.add(holder);
      startTask(holder::holdSnapshots);
    }
    SplittableRandom sessionRandom = random.split();
    SessionReaders sessions = new SessionReaders(context, sessionRandom);
    startReads(sessions::prepareRead, options.queryRate, sessionRandom);
    if (options.dashboardRate > 0) {
      DashboardReaders dashboards = new DashboardReaders(context, random.split());
      startReads(dashboards::prepareRead, options.dashboardRate, random.split());
    }
  }

  private void startReads(
      Function<Endpoint, Runnable> readFactory, int readRate, SplittableRandom random) {
    ReadScheduler scheduler = new ReadScheduler(deployment.getNodes("serve"), readRate, random);
    startTask(() -> scheduler.sendReads(readFactory, () -> isRunning, this::startTask));
  }

  private void readFullState(Endpoint node) {
    Read.Selector selector = new Read.AtLeast(client.getHighestAcknowledgedSnapshotId());
    List<Integer> allSellerIds = IntStream.range(0, options.sellerCount).boxed().toList();
    for (Table table : Table.values()) {
      // The total also covers a group of a seller that no event named.
      client.waitUntilAnswered(node, Tile.ofAllDays(table, List.of(), Tile.Grouping.DAY), selector);
      for (List<Integer> sellerIds : Lists.partition(allSellerIds, SELLERS_PER_FINAL_READ)) {
        client.waitUntilAnswered(
            node, Tile.ofAllDays(table, sellerIds, Tile.Grouping.ALL_DIMENSIONS), selector);
      }
    }
  }

  private void startTask(Runnable task) {
    activeTaskCount.incrementAndGet();
    Thread.startVirtualThread(
        () -> {
          try {
            runAndReportFailure(task);
          } finally {
            activeTaskCount.decrementAndGet();
          }
        });
  }

  private void runAndReportFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | AssertionError e) {
      if (failures.size() < MAX_REPORTED_FAILURE_COUNT) {
        failures.add(e.toString());
      }
    }
  }

  @Override
  public void close() {
    isRunning = false;
    client.abortRetries();
    recorder.finishHistory();
  }
}
