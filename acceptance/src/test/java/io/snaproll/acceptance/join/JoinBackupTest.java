package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A lake with joined views is backed up under load, and restored. */
class JoinBackupTest extends ShopContract {
  @Test
  void restoredLakeContinuesAndRebuildsAcrossTheSkippedIds() throws SQLException {
    Path directory = Launcher.createRunDirectory("join-backup-copies");
    Path backup = directory.resolve("backup");
    Path lake = directory.resolve("restored");
    View addedView = Shop.createRegionView("added");
    try (Cluster cluster =
        createBuilder("join-backup").addInitArguments("--buckets", 2).addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, history);
      try (ShopLoad load = new ShopLoad(client)) {
        Waiting.waitUntil(
            "an operator bucket has a checkpoint",
            () -> OperatorFiles.findFirstSnapshotId(cluster, 4) > 0);
        cluster.getClient(0).sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
        client.applyDdl(addedView.formatDdl());
        runCopy("backup", "--lake", cluster.getLakeDirectory(), "--to", backup);
        load.waitForProgress();
      }
    }
    JoinHistory restoredHistory =
        history.copyCommits(runCopy("restore", "--from", backup, "--lake", lake));
    try (Cluster cluster =
        createBuilder("join-restored").useExistingLake("" + lake).addNodes(3).startCluster()) {
      JoinClient client = new JoinClient(cluster, restoredHistory);
      client.readLatest(Shop.REGION_REFUNDS.selectAllGroups());
      try (ShopLoad load = new ShopLoad(client)) {
        client.readRows(Shop.REGION_REFUNDS.selectAllGroups(), "tag=close");
        client.readLatest(addedView.selectAllGroups());
        load.waitForProgress();
        cluster.killAllNodes();
        cluster.getNodes().forEach(node -> Directories.deleteDirectory(node.getDataDirectory()));
        for (String name : List.of("changelog", "index", "checkpoints")) {
          Directories.deleteDirectory(lake.resolve(name));
        }
        cluster.startAllNodes();
        load.waitForProgress();
        client.readRows(Shop.REGION_REFUNDS.selectAllGroups(), "tag=close");
        client.readLatest(addedView.selectAllGroups());
      }
      verifyViews(cluster, client);
    }
    assertThat(restoredHistory.assertAnswers(postgres).nonEmptyAnswerCount()).isPositive();
  }

  /** Returns the id of the copied snapshot. */
  private static long runCopy(Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    Matcher matcher = Pattern.compile("snapshot (\\d+)").matcher(result.standardOutput());
    assertThat(result.exitCode() == 0 && matcher.find()).as("%s", result).isTrue();
    return Long.parseLong(matcher.group(1));
  }
}
