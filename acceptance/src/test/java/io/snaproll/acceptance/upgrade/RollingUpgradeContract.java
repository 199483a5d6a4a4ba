package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.history.Operation;
import io.snaproll.acceptance.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import tools.jackson.databind.JsonNode;

/**
 * Replaces one release with the next, one node at a time, under the history checker. No other class
 * runs beside it, because nodes that lack processors refuse tiles without any restart.
 */
@Isolated
abstract class RollingUpgradeContract {
  private static final int SNAPSHOTS_PER_STEP = 30;

  private final Path earlierScript;
  @AutoClose final Cluster cluster;
  @AutoClose private final Workload workload;

  RollingUpgradeContract(Path earlierScript) {
    this.earlierScript = earlierScript;
    cluster =
        Cluster.builder("rolling-upgrade")
            .setScript(earlierScript)
            .setRetention(Duration.ofSeconds(10))
            .enableFrequentMaintenance()
            .addNodes(2)
            .addNode("serve")
            .addNode("ingest")
            .startCluster();
    workload = Workload.startWorkload(cluster, new Workload.Options(7, 2_000, 200, 500));
  }

  abstract NextRelease prepareNextRelease() throws IOException;

  /** Runs while node 1 has the next release, and nodes 0 and 2 the earlier one. */
  void useBothReleases() {}

  @Test
  void answersEveryTileWhileNodesChangeTheirRelease() throws IOException {
    NextRelease next = prepareNextRelease();

    Workload.Result result = workload.runScenario(() -> upgradeCluster(next));

    assertClean(result);
    assertThat(result.report().statistics().countRefusedQueries()).as("%s", result).isZero();
  }

  private void upgradeCluster(NextRelease next) {
    int level = next.featureLevel() - 1;
    Node stoppedNode = cluster.getNode(3);
    workload.waitUntilCommitted(SNAPSHOTS_PER_STEP);
    assertThat(runUpgrade(next).standardOutput()).contains("is %d, and no node".formatted(level));
    assertThat(stoppedNode.terminateProcess()).isZero();

    restartNode(0, next.script());
    assertThat(runUpgrade(next).standardError())
        .contains("not supported by node-1, node-2, node-3");
    restartNode(1, next.script());
    assertEntryLevel(level);
    assertThat(restoreBackupOf(next, "early").exitCode()).isZero();

    restartNode(0, earlierScript);
    useBothReleases();
    restartNode(2, next.script());
    restartNode(0, next.script());
    waitUntil("node-3 is missing", () -> !getStatusField("missing_node_ids").isEmpty());
    assertThat(runUpgrade(next).standardError()).contains("not supported by node-3 (missing);");
    cluster.getClient(0).sendWithRetries("PUT", "/v1/nodes/node-3/drain", "").requireStatus(200);

    assertThat(runUpgrade(next).standardOutput())
        .contains("from %d to %d".formatted(level, level + 1));
    workload.waitUntilCommitted(SNAPSHOTS_PER_STEP);
    assertThat(getStatusField("feature_level").intValue()).isEqualTo(level + 1);
    assertEntryLevel(level + 1);
    String refusal = "the lake has feature_level=" + (level + 1);
    assertThat(restoreBackupOf(next, "late").standardError()).contains(refusal);
    stoppedNode.startProcess();
    assertThatThrownBy(stoppedNode::waitUntilReady).hasMessageContaining(refusal);
    stoppedNode.setScript(next.script());
    stoppedNode.startProcess();
    stoppedNode.waitUntilReady();
  }

  private void restartNode(int index, Path script) {
    Node node = cluster.getNode(index);
    workload
        .getClient()
        .recordOperation(
            new Operation.FaultStarted("restart " + node.getId(), Set.of(node.getId())));
    long startMillis = Waiting.getMonotonicMillis();
    assertThat(node.terminateProcess()).isZero();
    node.setScript(script);
    node.startProcess();
    node.waitUntilReady();
    long durationMillis = Waiting.getMonotonicMillis() - startMillis;
    workload.waitUntilCommitted(SNAPSHOTS_PER_STEP);
    workload.getClient().recordOperation(new Operation.FaultEnded(durationMillis));
  }

  private Launcher.Result runUpgrade(NextRelease next) {
    return Launcher.runScript(next.script(), "upgrade", "--url", cluster.getClient(1).getUrl());
  }

  /** The next release writes the backup, and the earlier one restores it. */
  private Launcher.Result restoreBackupOf(NextRelease next, String name) {
    Path backup = cluster.getDirectory().resolve(name + "-backup");
    Launcher.Result result =
        Launcher.runScript(
            next.script(), "backup", "--lake", cluster.getLakeDirectory(), "--to", backup);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return Launcher.runScript(
        earlierScript,
        "restore",
        "--from",
        backup,
        "--lake",
        cluster.getDirectory().resolve(name + "-lake"));
  }

  private JsonNode getStatusField(String name) {
    return cluster.getClient(0).getPath("/v1/status").getField(name);
  }

  private void assertEntryLevel(int expectedLevel) {
    long snapshotId = getStatusField("committed_snapshot_id").longValue();
    Path entry = cluster.getLakeDirectory().resolve("log/%016d".formatted(snapshotId));
    assertThat(entry).content(ISO_8859_1).startsWith("snaproll log-entry " + expectedLevel + "\n");
  }
}
