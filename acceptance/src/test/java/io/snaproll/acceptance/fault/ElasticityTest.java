package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import io.snaproll.acceptance.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Drains, removes, adds and restarts nodes under the history checker. The report lists the refusals
 * and gaps of each step; system properties raise the load to measure them.
 */
@Order(1)
class ElasticityTest {
  private static final int EVENT_RATE = Integer.getInteger("snaproll.elasticity.events", 2_000);
  private static final int QUERY_RATE = Integer.getInteger("snaproll.elasticity.queries", 200);
  private static final int SNAPSHOTS_PER_STEP = 100;

  @ParameterizedTest(name = "replicas={0}, roles={1}")
  @CsvSource(
      delimiter = ';',
      value = {
        "all; ingest,merge,serve ingest,merge,serve ingest,merge,serve ingest,merge,serve",
        "2; ingest,merge,serve ingest,merge,serve ingest,merge,serve ingest,merge,serve",
        "2; ingest ingest merge merge serve serve"
      })
  void keepsEveryPromiseWhileNodesLeaveAndJoin(String replicas, String roles) {
    Cluster.Builder builder =
        Cluster.builder("elasticity-" + replicas)
            .setReplicas(replicas)
            .setRetention(Duration.ofSeconds(10))
            .addJavaOptions(List.of("-Xmx2g"));
    List.of(roles.split(" ")).forEach(builder::addNode);
    try (Cluster cluster = builder.startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(7, EVENT_RATE, QUERY_RATE, 500))) {
      assertClean(
          workload.runScenario(
              () -> {
                workload.waitUntilCommitted(5 * SNAPSHOTS_PER_STEP);
                replaceNode(cluster, workload, cluster.findLeader().orElseThrow());
                for (Node node : cluster.getNodes()) {
                  runStep(workload, "restart", node, () -> restartNode(node));
                }
              }));
    }
  }

  @Test
  void keepsEveryPromiseWhileTheReplicaCountChanges() {
    Cluster.Builder builder =
        Cluster.builder("replica-count")
            .setRetention(Duration.ofSeconds(10))
            .addJavaOptions(List.of("-Xmx2g"))
            .addNodes(3);
    try (Cluster cluster = builder.startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(7, EVENT_RATE, QUERY_RATE, 500))) {
      Node node = cluster.getNode(0);
      assertProblem(
          node.getClient().sendWithRetries("PUT", "/v1/placement", "{\"replicas\":0}"),
          400,
          "replicas=0");
      assertClean(
          workload.runScenario(
              () -> {
                workload.waitUntilCommitted(SNAPSHOTS_PER_STEP);
                runStep(workload, "set replicas=1 on", node, () -> setReplicas(node, "1", 64));
                Waiting.waitUntil(
                    "node=" + node.getId() + " has slices",
                    () ->
                        !node.getClient()
                            .getPath("/metrics")
                            .body()
                            .contains("\nsnaproll_rollup_slices 0"));
                runStep(workload, "set replicas=2 on", node, () -> setReplicas(node, "2", 128));
                runStep(workload, "restart", node, () -> restartNode(node));
                runStep(workload, "set replicas=all on", node, () -> setReplicas(node, "all", 192));
              }));
    }
  }

  @Test
  void refusesToDrainTheLastNodeOfARoleOrAnUnknownNode() {
    try (Cluster cluster =
        Cluster.builder("last-node").addNodes(1).addNode("serve").startCluster()) {
      ApiClient client = cluster.getClient(0);
      Launcher.Result last = Launcher.runCommand("drain", "--url", client.getUrl());
      assertThat(last.exitCode()).isEqualTo(2);
      assertThat(last.standardError()).contains("node-0 is the last one with the ingest role");
      assertThat(client.isReady()).isTrue();
      assertProblem(client.sendWithRetries("PUT", "/v1/nodes/other/drain", ""), 404, "other");
      assertProblem(client.getPath("/v1/nodes/node-1/drain"), 409, "node-1");
    }
  }

  private static void replaceNode(Cluster cluster, Workload workload, Node node) {
    ApiClient other = cluster.getClient(cluster.getNode(0).equals(node) ? 1 : 0);
    runStep(workload, "drain the leader", node, () -> drainNode(node, other));
    runStep(
        workload,
        "stop the drained",
        node,
        () -> {
          node.killProcess();
          Waiting.waitUntil(
              "node=" + node.getId() + " is removed",
              () ->
                  other.getPath("/v1/status").getField("nodes").size() < cluster.getNodes().size());
        });
    runStep(
        workload,
        "add the empty",
        node,
        () -> {
          Directories.deleteDirectory(node.getDataDirectory());
          node.startProcess();
          node.waitUntilReady();
        });
  }

  private static void drainNode(Node node, ApiClient other) {
    Launcher.Result result =
        Launcher.runCommand("drain", "--url", other.getUrl(), "--node-id", node.getId());
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    assertThat(result.standardOutput()).contains(node.getId() + " is drained");
    assertThat(other.getPath("/v1/status").getField("leader_id").asString(""))
        .isNotEqualTo(node.getId());
    assertThat(node.getClient().isReady()).isFalse();
    if (node.hasRole("serve")) {
      node.getClient().queryRollup("seller_daily_revenue?seller_id=1").requireStatus(200);
    }
  }

  private static void setReplicas(Node node, String replicas, int expectedCopyCount) {
    ApiClient client = node.getClient();
    Launcher.Result result =
        Launcher.runCommand("replicas", "--url", client.getUrl(), "--set", replicas);
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    assertThat(result.standardOutput()).contains("replicas: " + replicas);
    assertThat(client.getPath("/v1/status").getField("shards").size()).isEqualTo(expectedCopyCount);
  }

  private static void restartNode(Node node) {
    assertThat(node.terminateProcess()).isZero();
    node.startProcess();
    node.waitUntilReady();
  }

  /** The step includes some commits after {@code action}, during which replicas are dropped. */
  private static void runStep(Workload workload, String name, Node node, Runnable action) {
    workload
        .getClient()
        .recordOperation(
            new Operation.FaultStarted(name + " " + node.getId(), Set.of(node.getId())));
    long startMillis = Waiting.getMonotonicMillis();
    action.run();
    long durationMillis = Waiting.getMonotonicMillis() - startMillis;
    workload.waitUntilCommitted(SNAPSHOTS_PER_STEP);
    workload.getClient().recordOperation(new Operation.FaultEnded(durationMillis));
  }
}
