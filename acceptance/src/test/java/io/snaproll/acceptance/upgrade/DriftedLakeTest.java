package io.snaproll.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A lake whose checkpoints release 2 left 1,500 cents too high, at the tag and ever after. */
class DriftedLakeTest {
  private static final Path ARCHIVE = Release2Lake.ARCHIVE.resolveSibling("drifted.zip");
  private static final long PINNED_SNAPSHOT_ID = 1_410;

  @Test
  void upgradeRecomputesTheTotals() {
    try (Cluster cluster =
        Cluster.builder("drifted").setArchive(ARCHIVE).addNodes(1).startCluster()) {
      assertTotals(cluster.getClient(0));
    }
  }

  @Test
  void restoreRecomputesTheTotals() {
    Path directory = Launcher.createRunDirectory("drifted-backup");
    Directories.extractArchive(ARCHIVE, directory);
    Path backup = directory.resolve("backup");
    Path lake = directory.resolve("restored");
    assertThat(
            Launcher.runCommand("backup", "--lake=" + directory.resolve("lake"), "--to=" + backup)
                .exitCode())
        .isZero();
    assertThat(Launcher.runCommand("restore", "--from=" + backup, "--lake=" + lake).exitCode())
        .isZero();
    assertThat(Directories.listFiles(lake.resolve("checkpoints"))).isNotEmpty();

    try (Cluster cluster =
        Cluster.builder("drifted-restored")
            .useExistingLake(lake.toString())
            .addNodes(1)
            .startCluster()) {
      assertTotals(cluster.getClient(0));
    }
  }

  private static void assertTotals(ApiClient client) {
    assertThat(readTotal(client, "min_snapshot=0")).isEqualTo(202_000);
    assertThat(readTotal(client, "tag=close")).isEqualTo(200_000);
    assertThat(readTotal(client, "snapshot=" + PINNED_SNAPSHOT_ID)).isEqualTo(201_000);
  }

  private static long readTotal(ApiClient client, String selector) {
    return client
        .queryRollup("revenue?group_by=&" + selector)
        .getField("rows")
        .get(0)
        .get(0)
        .asLong();
  }
}
