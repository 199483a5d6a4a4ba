package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults one after another, while tiles and events continue and answers are checked. A
 * drill starts only when every node serves and ingest has caught up. Used by the main thread.
 */
final class DrillRunner {
  private static final int BURST_MULTIPLIER = 15;
  private static final Duration NODE_DRAIN_DURATION = Duration.ofMillis(500);
  private static final Duration OVERLOAD_RECOVERY_DURATION = Duration.ofSeconds(10);
  private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(5);
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(50);

  record Settings(int queryRate, int overloadRate, Duration faultDuration) {}

  /** Injects or repairs a fault. */
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private final Settings settings;
  private final Workload workload;
  private final ApiClient client;
  private final RunMonitor monitor;
  private final QueryLoad queryLoad;
  private final List<LocalNode> nodes;
  private final ClusterProbe probe;
  private final LakeFaults lake;
  private final PartitionProxy proxy;
  private @Nullable RetainedAnswers retainedAnswers;
  private long phaseStartNanos;

  DrillRunner(
      Settings settings,
      Workload workload,
      QueryLoad queryLoad,
      SnaprollServer server,
      PartitionProxy proxy) {
    this.settings = settings;
    this.workload = workload;
    this.queryLoad = queryLoad;
    this.proxy = proxy;
    client = server.client;
    monitor = workload.monitor;
    nodes = server.cluster.localNodes();
    probe = new ClusterProbe(workload, server);
    lake = new LakeFaults(Path.of(requireNonNull(server.cluster.lake())));
  }

  /** Prints one line for each drill, and returns a summary of the checked answers. */
  String runDrills(List<Drill> drills, PrintWriter out) throws IOException, InterruptedException {
    AnswerChecker checker = workload.checker;
    queryLoad.start(settings.queryRate(), Duration.ofDays(1), checker.catchUp());
    if (drills.contains(Drill.KILL_ALL)) {
      retainedAnswers = new RetainedAnswers(workload, client);
    }
    for (Drill drill : drills) {
      probe.awaitServing(nodes);
      probe.awaitDrainedBacklog();
      out.println(drill + ": " + runDrill(drill));
    }
    queryLoad.cancel();
    queryLoad.awaitIdle();
    checker.catchUp();
    return "drills finished: " + checker.formatCounts();
  }

  private String runDrill(Drill drill) throws IOException, InterruptedException {
    LocalNode node = probe.findNode(drill.targetsLeader());
    return switch (drill) {
      case KILL_LEADER, KILL_FOLLOWER ->
          runNodeFault(node, () -> LocalNode.killNodes(List.of(node)), node::restartProcess);
      case PAUSE_LEADER, PAUSE_FOLLOWER ->
          runNodeFault(node, () -> node.sendSignal("STOP"), () -> node.sendSignal("CONT"));
      case PARTITION_LEADER, PARTITION_FOLLOWER ->
          runNodeFault(node, () -> proxy.isolateNode(node.index), proxy::healPartition);
      case EMPTY_DISK -> runEmptyDiskRestart(node);
      case KILL_ALL -> runClusterRestart(requireNonNull(retainedAnswers));
      case LAKE_UNREACHABLE -> runLakeFault(lake::renameLake, () -> {}, lake::restoreLakeName);
      case LAKE_FULL ->
          runLakeFault(lake::fillFileSystem, lake::fillFileSystem, lake::deleteFillerFile);
      case INGEST_BURST ->
          runOverload(
              () -> workload.events.setRateMultiplier(BURST_MULTIPLIER),
              () -> workload.events.setRateMultiplier(1));
      case QUERY_OVERLOAD ->
          runOverload(
              () -> queryLoad.setQueryRate(settings.overloadRate()),
              () -> queryLoad.setQueryRate(settings.queryRate()));
    };
  }

  private String runNodeFault(LocalNode node, Action inject, Action repair)
      throws IOException, InterruptedException {
    drainNode(node);
    inject.run();
    DrillPhase fault = observePhase(settings.faultDuration());
    repair.run();
    double readySeconds = probe.awaitServing(List.of(node));
    setActiveNodes(nodes);
    DrillPhase recovery = observePhase(OBSERVATION_DURATION);
    return "%s, %s | ready in %.1f s | %s, %s"
        .formatted(
            fault.formatReads(),
            fault.formatGaps(),
            readySeconds,
            recovery.formatReads(),
            recovery.formatGaps());
  }

  private String runEmptyDiskRestart(LocalNode node) throws IOException, InterruptedException {
    drainNode(node);
    LocalNode.killNodes(List.of(node));
    node.deleteDataDirectory();
    node.restartProcess();
    double readySeconds = probe.awaitServing(List.of(node));
    DrillPhase restore = endPhase();
    setActiveNodes(nodes);
    DrillPhase recovery = observePhase(settings.faultDuration());
    return "%s, %s | ready in %.1f s | %s, %s"
        .formatted(
            restore.formatReads(),
            restore.formatGaps(),
            readySeconds,
            recovery.formatReads(),
            recovery.formatGaps());
  }

  private String runClusterRestart(RetainedAnswers answers)
      throws IOException, InterruptedException {
    answers.awaitRetentionExpiry();
    endPhase();
    LocalNode.killNodes(nodes);
    for (LocalNode node : nodes) {
      node.restartProcess();
    }
    double readySeconds = probe.awaitServing(nodes);
    double drainSeconds = readySeconds + probe.awaitDrainedBacklog();
    DrillPhase outage = endPhase();
    DrillPhase recovery = observePhase(OBSERVATION_DURATION);
    answers.requireUnchanged();
    return "%s | ready in %.1f s, backlog visible in %.1f s | %s, pin and tag unchanged"
        .formatted(outage.formatGaps(), readySeconds, drainSeconds, recovery.formatReads());
  }

  /** Repeats {@code sustain} during the fault, because a failed write frees its space. */
  private String runLakeFault(Action inject, Action sustain, Action repair)
      throws IOException, InterruptedException {
    long initialRefusalCount = client.getResponseCount(503);
    inject.run();
    endPhase();
    while (System.nanoTime() - phaseStartNanos < settings.faultDuration().toNanos()) {
      sustain.run();
      monitor.sleep(REFILL_INTERVAL);
    }
    DrillPhase fault = endPhase();
    long refusalCount = client.getResponseCount(503) - initialRefusalCount;
    long stalenessMillis =
        client
            .callJson(0, "GET", Tile.formatProbeTarget(workload.marketplace), "")
            .required("staleness_ms")
            .longValue();
    long lastSnapshotId = workload.events.getAcknowledgedSnapshotId();
    repair.run();
    double commitSeconds =
        probe.measureWait(
            "commits resume", () -> workload.events.getAcknowledgedSnapshotId() > lastSnapshotId);
    double drainSeconds = commitSeconds + probe.awaitDrainedBacklog();
    return "%s, %d events acknowledged, %d writes got 503, staleness_ms %d | commits in %.1f s, backlog visible in %.1f s | %s"
        .formatted(
            fault.formatReads(),
            fault.events().acknowledgedEventCount,
            refusalCount,
            stalenessMillis,
            commitSeconds,
            drainSeconds,
            observePhase(OBSERVATION_DURATION).formatReads());
  }

  private String runOverload(Action begin, Action end) throws IOException, InterruptedException {
    double initialPeakGib = probe.readPeakResidentGib();
    long initialRefusalCount = client.getResponseCount(429);
    endPhase();
    begin.run();
    DrillPhase overload = observePhase(settings.faultDuration());
    end.run();
    long refusalCount = client.getResponseCount(429) - initialRefusalCount;
    observePhase(OVERLOAD_RECOVERY_DURATION);
    DrillPhase recovery = observePhase(OBSERVATION_DURATION);
    double drainSeconds = probe.awaitDrainedBacklog();
    return ("%s, %s, %d tiles refused, %d writes got 429, %d skipped, peak memory %.1f -> %.1f GiB"
            + " | 10 s later: %s, visible p99 %s ms | backlog visible after another %.1f s")
        .formatted(
            overload.formatThroughput(),
            overload.formatReads(),
            overload.queries().refusedCount,
            refusalCount,
            overload.events().skippedRequestCount,
            initialPeakGib,
            probe.readPeakResidentGib(),
            recovery.formatReads(),
            recovery.events().visibility.formatPercentile(99),
            drainSeconds);
  }

  /** Moves the clients to the other nodes, so that the next phase measures only those. */
  private void drainNode(LocalNode node) throws InterruptedException {
    setActiveNodes(nodes.stream().filter(other -> other.index != node.index).toList());
    observePhase(NODE_DRAIN_DURATION);
  }

  private void setActiveNodes(List<LocalNode> activeNodes) {
    List<Integer> nodeIndexes = activeNodes.stream().map(node -> node.index).toList();
    client.setActiveNodes(nodeIndexes);
    queryLoad.setActiveNodes(nodeIndexes);
  }

  private DrillPhase observePhase(Duration remainingDuration) throws InterruptedException {
    monitor.sleep(remainingDuration);
    return endPhase();
  }

  private DrillPhase endPhase() {
    long startNanos = phaseStartNanos;
    phaseStartNanos = System.nanoTime();
    return new DrillPhase(
        (phaseStartNanos - startNanos) / 1e9, queryLoad.takeStats(), workload.events.takeStats());
  }
}
