package io.snaproll.bench;

import static java.util.Objects.requireNonNull;

import io.snaproll.bench.TailResult.Findings;
import io.snaproll.bench.TailResult.Recovery;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Injects faults of which no client is warned: tiles, events and reads at pins all go through
 * HAProxy, and every tile counts. A drill starts only when every node serves and ingest has caught
 * up. Used by the main thread.
 */
final class TailDrillRunner {
  /** Long enough for a node to be reading the large commit, and too short for it to be visible. */
  private static final Duration FAULT_DELAY = Duration.ofMillis(250);

  /** Lets the process whose id is $0 run for 20 ms of every 100 ms. */
  private static final String THROTTLE_SCRIPT =
      "while kill -s STOP $0; do sleep 0.08; kill -s CONT $0; sleep 0.02; done";

  record Settings(int queryRate, Duration faultDuration, Duration recoveryDuration) {}

  private interface NodeFault {
    DrillRunner.Action start(LocalNode node) throws IOException, InterruptedException;
  }

  private final Settings settings;
  private final Workload workload;
  private final BenchCluster cluster;
  private final ApiClient client;
  private final LoadBalancer balancer;
  private final PartitionProxy proxy;
  private final ProcessGroup processes;
  private final RunMonitor monitor;
  private final List<LocalNode> nodes;
  private final ClusterProbe probe;
  private final UnreadTag tag;
  private final DrillView drillView;
  private final List<Thread> commitThreads = new ArrayList<>();

  /** Directs the server's client to {@code balancer}. The live events must not have started. */
  TailDrillRunner(
      Settings settings,
      Workload workload,
      SnaprollServer server,
      LoadBalancer balancer,
      PartitionProxy proxy)
      throws InterruptedException {
    this.settings = settings;
    this.workload = workload;
    this.balancer = balancer;
    this.proxy = proxy;
    cluster = server.cluster;
    client = server.client;
    processes = server.processes;
    monitor = workload.monitor;
    nodes = cluster.localNodes();
    probe = new ClusterProbe(workload, server);
    tag = new UnreadTag(workload, client);
    drillView = new DrillView(client, probe);
    client.setActiveUrls(List.of(balancer.url()));
  }

  ClusterEndpoints getEndpoints() {
    return cluster.endpoints().withLoadBalancer(balancer.url());
  }

  /** Prints a report for each drill, and returns the summary table. */
  String runDrills(List<TailDrill> drills, QueryLoad queryLoad, PrintWriter out)
      throws IOException, InterruptedException {
    StringJoiner summary = new StringJoiner("\n");
    summary
        .add("tail drills at %,d queries/s".formatted(settings.queryRate()))
        .add(TailResult.HEADER);
    out.printf("%n%s%n", summary);
    queryLoad.start(settings.queryRate(), Duration.ofDays(1), workload.checker.catchUp());
    for (TailDrill drill : drills) {
      if (drill == TailDrill.OLD_TAG) {
        tag.awaitRetentionExpiry();
      }
      probe.awaitServing(nodes);
      probe.awaitDrainedBacklog();
      long startNanos = System.nanoTime();
      long initialCpuNanos = CpuUsage.readCpuNanos(balancer.process());
      TailResult result = measureDrill(drill, queryLoad);
      double cpuNanos = (double) (CpuUsage.readCpuNanos(balancer.process()) - initialCpuNanos);
      out.printf(
          "%s%n  cores   HAProxy %.1f%n",
          result.formatReport(), cpuNanos / (System.nanoTime() - startNanos));
      summary.add(result.formatRow());
      if (drill.needsDrillView()) {
        drillView.compareAndDrop();
      }
    }
    queryLoad.cancel();
    queryLoad.awaitIdle();
    client.setActiveUrls(client.getNodeUrls());
    workload.checker.catchUp();
    return summary.add(workload.checker.formatCounts()).toString();
  }

  private TailResult measureDrill(TailDrill drill, QueryLoad queryLoad)
      throws IOException, InterruptedException {
    if (drill.needsDrillView()) {
      prepareDrillView(drill);
    }
    LocalNode node = probe.findNode(drill.targetsLeader());
    Runnable largeCommit = prepareLargeCommit();
    try (TimelineRecorder recorder = new TimelineRecorder(queryLoad, workload, balancer)) {
      if (drill == TailDrill.WIPE_IN_RESTATEMENT) {
        drillView.startRestatement();
      }
      startLargeCommit(largeCommit);
      Findings findings = injectFault(drill, node, queryLoad);
      // A request's time from send to visible is recorded only when it ends.
      probe.measureWait(
          "the large commits are visible", () -> commitThreads.stream().noneMatch(Thread::isAlive));
      probe.awaitDrainedBacklog();
      return new TailResult(drill, recorder.finishTimeline(), findings);
    }
  }

  private void prepareDrillView(TailDrill drill) throws InterruptedException {
    if (drill == TailDrill.WIPE_IN_BACKFILL) {
      drillView.startBackfill(1);
    } else {
      drillView.startBackfill(2);
      drillView.awaitReadiness();
    }
  }

  private Runnable prepareLargeCommit() {
    return monitor.supervise(workload.events.prepareRequest(BulkRunner.COMMIT_EVENT_COUNT));
  }

  /** Returns when the fault is due. */
  private void startLargeCommit(Runnable largeCommit) throws InterruptedException {
    commitThreads.add(Thread.ofPlatform().name("large-commit").daemon().start(largeCommit));
    monitor.sleep(FAULT_DELAY);
  }

  private Findings injectFault(TailDrill drill, LocalNode node, QueryLoad queryLoad)
      throws IOException, InterruptedException {
    return switch (drill) {
      case NO_FAULT -> {
        monitor.sleep(settings.faultDuration());
        yield Findings.NONE;
      }
      case KILL_LEADER, KILL_FOLLOWER -> repairLater(List.of(node), killNode(node));
      case WIPE_LEADER, WIPE_FOLLOWER -> repairLater(List.of(node), wipeNode(node));
      case PAUSE_LEADER, PAUSE_FOLLOWER -> repairLater(List.of(node), pauseNode(node));
      case CUT_OFF_LEADER, CUT_OFF_FOLLOWER -> repairLater(List.of(node), cutOffNode(node));
      case SLOW_LEADER, SLOW_FOLLOWER -> repairLater(List.of(node), throttleNode(node));
      case FIVE_FAULTS -> injectFiveFaults();
      case WIPE_IN_BACKFILL, WIPE_IN_RESTATEMENT -> wipeNodeBesideDrillView(node);
      case LAKE_UNREACHABLE -> {
        ProcessHandle minio = requireNonNull(cluster.minio()).process();
        processes.sendSignal(minio, "STOP");
        yield repairLater(nodes, () -> processes.sendSignal(minio, "CONT"));
      }
      case RESTART_ALL -> {
        LocalNode.killNodes(nodes);
        yield restartNodes(queryLoad);
      }
      case COLD_START -> {
        LocalNode.killNodes(nodes);
        nodes.forEach(LocalNode::deleteDataDirectory);
        yield restartNodes(queryLoad);
      }
      case OLD_TAG -> readOldTag();
      case ANALYSTS -> runCompetingLoad();
    };
  }

  /** Like the next four methods, starts a fault and returns its repair. */
  private DrillRunner.Action killNode(LocalNode node) {
    LocalNode.killNodes(List.of(node));
    return node::restartProcess;
  }

  private DrillRunner.Action wipeNode(LocalNode node) {
    DrillRunner.Action repair = killNode(node);
    node.deleteDataDirectory();
    return repair;
  }

  private DrillRunner.Action pauseNode(LocalNode node) throws IOException, InterruptedException {
    node.sendSignal("STOP");
    return () -> node.sendSignal("CONT");
  }

  private DrillRunner.Action cutOffNode(LocalNode node) {
    proxy.cutOffNode(node.index);
    return proxy::healPartition;
  }

  private DrillRunner.Action throttleNode(LocalNode node) throws IOException {
    String pid = Long.toString(node.getProcess().pid());
    ProcessHandle throttle =
        processes.startServer("throttle", new ProcessBuilder("sh", "-c", THROTTLE_SCRIPT, pid));
    return () -> {
      processes.killServers(List.of(throttle));
      node.sendSignal("CONT");
    };
  }

  /** The faults take the nodes in turn, from the leader on, and none waits for a recovery. */
  private Findings injectFiveFaults() throws IOException, InterruptedException {
    List<NodeFault> faults =
        List.of(
            this::killNode, this::pauseNode, this::cutOffNode, this::throttleNode, this::wipeNode);
    int nodeIndex = probe.findNode(true).index;
    for (NodeFault fault : faults.subList(0, faults.size() - 1)) {
      DrillRunner.Action repair = fault.start(nodes.get(nodeIndex));
      monitor.sleep(settings.faultDuration());
      repair.run();
      monitor.sleep(settings.faultDuration());
      startLargeCommit(prepareLargeCommit());
      nodeIndex = (nodeIndex + 1) % nodes.size();
    }
    LocalNode lastNode = nodes.get(nodeIndex);
    return repairLater(List.of(lastNode), faults.getLast().start(lastNode));
  }

  /** The node restarts at once. */
  private Findings wipeNodeBesideDrillView(LocalNode node)
      throws IOException, InterruptedException {
    String state = drillView.fetchState();
    long startNanos = System.nanoTime();
    wipeNode(node).run();
    FutureTask<Double> viewSeconds =
        new FutureTask<>(
            () -> {
              drillView.awaitReadiness();
              return (System.nanoTime() - startNanos) / 1e9;
            });
    Thread.ofPlatform().name("drill-view").daemon().start(viewSeconds);
    Recovery recovery = observeRecovery(List.of(node), startNanos);
    probe.measureWait("the drill's view is ready", viewSeconds::isDone);
    if (viewSeconds.state() != Future.State.SUCCESS) {
      throw new RunFailedException(viewSeconds.exceptionNow().toString());
    }
    return new Findings(
        recovery, "view %s, ready at %.1f s".formatted(state, viewSeconds.resultNow()), "");
  }

  private Findings repairLater(List<LocalNode> affectedNodes, DrillRunner.Action repair)
      throws IOException, InterruptedException {
    monitor.sleep(settings.faultDuration());
    long startNanos = System.nanoTime();
    repair.run();
    return new Findings(observeRecovery(affectedNodes, startNanos), "", "");
  }

  private Recovery observeRecovery(List<LocalNode> affectedNodes, long startNanos)
      throws InterruptedException {
    probe.awaitCurrentAnswers(affectedNodes);
    probe.measureWait("commits resume", () -> workload.events.hasCommittedSince(startNanos));
    double currentSeconds = (System.nanoTime() - startNanos) / 1e9;
    double readySeconds = currentSeconds + probe.awaitServing(affectedNodes);
    monitor.sleep(settings.recoveryDuration());
    return new Recovery(
        affectedNodes.stream().map(node -> node.nodeId).toList(),
        startNanos,
        currentSeconds,
        readySeconds);
  }

  private Findings restartNodes(QueryLoad queryLoad) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (LocalNode node : nodes) {
      node.restartProcess();
    }
    double readySeconds =
        probe.measureWait(
            "a node is ready",
            () -> nodes.stream().anyMatch(node -> client.isNodeReady(node.index)));
    queryLoad.setMark();
    Recovery recovery = observeRecovery(nodes, startNanos);
    return new Findings(
        recovery,
        "%d failed after ready at %.1f s"
            .formatted(queryLoad.countUnansweredSinceMark(), readySeconds),
        "");
  }

  private Findings readOldTag() throws IOException, InterruptedException {
    double initialPeakGib = probe.readPeakResidentGib();
    List<Long> latenciesMillis = tag.readTiles();
    String details =
        "reads of %s in ms: %s; peak memory %.2f -> %.2f GiB"
            .formatted(
                workload.tileTypes.stream().map(TileType::getLabel).toList(),
                latenciesMillis,
                initialPeakGib,
                probe.readPeakResidentGib());
    monitor.sleep(ConnectionPool.RESPONSE_TIMEOUT);
    return new Findings(
        null,
        "first read %d ms, slowest %d"
            .formatted(latenciesMillis.getFirst(), Collections.max(latenciesMillis)),
        details);
  }

  private Findings runCompetingLoad() throws InterruptedException {
    try (var load =
        new CompetingLoad(getEndpoints(), workload.marketplace, settings.queryRate(), monitor)) {
      monitor.sleep(settings.faultDuration());
      return new Findings(null, "", load.formatReport());
    }
  }
}
