package io.snaproll.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Observes the local nodes directly, for both kinds of drills. Used by the main thread. */
final class ClusterProbe {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration DRAINED_BACKLOG = Duration.ofSeconds(1);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  interface RemoteCondition {
    boolean isTrue() throws InterruptedException;
  }

  private final Workload workload;
  private final ApiClient client;
  private final RunMonitor monitor;
  private final List<LocalNode> nodes;

  ClusterProbe(Workload workload, SnaprollServer server) {
    this.workload = workload;
    client = server.client;
    monitor = workload.monitor;
    nodes = server.cluster.localNodes();
  }

  LocalNode findNode(boolean isLeader) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < RECOVERY_TIMEOUT.toNanos()) {
      String leaderId = client.callJson(0, "GET", "/v1/status", "").path("leader_id").asString("");
      if (nodes.stream().anyMatch(node -> node.nodeId.equals(leaderId))) {
        return nodes.stream()
            .filter(node -> node.nodeId.equals(leaderId) == isLeader)
            .findFirst()
            .orElseThrow();
      }
      monitor.sleep(STATUS_INTERVAL);
    }
    throw new RunFailedException("leader_id was null for " + RECOVERY_TIMEOUT.toSeconds() + " s");
  }

  /**
   * Returns the seconds until each node is ready and answers at the newest acknowledged snapshot.
   */
  double awaitServing(List<LocalNode> awaitedNodes) throws InterruptedException {
    double seconds = 0;
    for (LocalNode node : awaitedNodes) {
      seconds += measureWait(node.nodeId + " serves", () -> isServing(node));
    }
    return seconds;
  }

  /** Waits until each node, ready or not, answers at the newest acknowledged snapshot. */
  void awaitCurrentAnswers(List<LocalNode> awaitedNodes) throws InterruptedException {
    for (LocalNode node : awaitedNodes) {
      measureWait(node.nodeId + " answers", () -> isCurrent(node) && hasShards(node));
    }
  }

  /** A node that has not joined yet forwards reads, and then refuses them until it has shards. */
  private boolean hasShards(LocalNode node) {
    String status = client.tryGet(node.index, "/v1/status");
    return status != null
        && ApiClient.JSON
            .readTree(status)
            .path("shards")
            .valueStream()
            .anyMatch(shard -> shard.path("node_id").asString().equals(node.nodeId));
  }

  private boolean isServing(LocalNode node) {
    return client.isNodeReady(node.index) && isCurrent(node);
  }

  private boolean isCurrent(LocalNode node) {
    EventStream events = workload.events;
    return client.isAnswered(
        node.index,
        Tile.formatProbeTarget(workload.marketplace)
            + "&min_snapshot="
            + events.getAcknowledgedSnapshotId());
  }

  double awaitDrainedBacklog() throws InterruptedException {
    return measureWait(
        "ingest catches up", () -> workload.events.getBacklog().compareTo(DRAINED_BACKLOG) < 0);
  }

  double measureWait(String expectation, BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    monitor.requireWithin(RECOVERY_TIMEOUT, expectation, condition);
    return (System.nanoTime() - startNanos) / 1e9;
  }

  /** Like {@link #measureWait}, for a condition that costs the cluster a request. */
  void pollUntil(String expectation, RemoteCondition condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.isTrue()) {
      if (System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        throw new RunFailedException(
            "expected within %d s: %s".formatted(RECOVERY_TIMEOUT.toSeconds(), expectation));
      }
      monitor.sleep(POLL_INTERVAL);
    }
  }

  double readPeakResidentGib() throws IOException {
    long bytes = 0;
    for (LocalNode node : nodes) {
      bytes = Math.max(bytes, node.readPeakResidentBytes());
    }
    return (double) bytes / (1 << 30);
  }
}
