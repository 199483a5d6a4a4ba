package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restored lake shows nothing of the history after its backup. */
class RestoreTest {
  @Test
  void lostTimesHaveNoSnapshotAndNoDailyTag() {
    assumeTrue(Files.exists(Path.of("/usr/bin/faketime")), "faketime is not installed");
    Path directory = Launcher.createRunDirectory("restore-lost-times");
    Directories.extractArchive(
        Launcher.ROOT_DIRECTORY.resolve("acceptance/src/test/lakes/release-4/lake.zip"), directory);
    // The backup is of 17:06 on 2027-01-10.
    Duration clockOffset = Duration.between(Instant.now(), Instant.parse("2027-01-13T12:00:00Z"));
    try (Cluster cluster =
        configureRestored(directory.resolve("backup")).setClockOffset(clockOffset).startCluster()) {
      ApiClient client = cluster.getClient(0);

      assertThat(client.getPath("/v1/tags").body())
          .contains("between_erasures")
          .doesNotContain("daily-");
      assertProblem(client.getPath("/v1/snapshots?as_of=2027-01-10T23:00:00Z"), 410, "lost");
      assertThat(client.getPath("/v1/snapshots?as_of=2027-01-10T17:05:13.283Z").getSnapshotId())
          .isEqualTo(100);
    }
  }

  @Test
  @ExpectedFailure("the first snapshot id after the recovery")
  void recoveryFromAPlainCopyReusesNoSnapshotId() {
    try (Cluster cluster = Cluster.builder("restore-plain-copy").addNodes(1).startCluster()) {
      Path copy = cluster.getDirectory().resolve("copy");
      cluster.killAllNodes();
      Directories.copyDirectory(cluster.getLakeDirectory(), copy);
      cluster.startAllNodes();
      long lostId = 0;
      for (int version = 1; version <= 50; version++) {
        lostId = commitOrders(cluster.getClient(0), formatOrder("o", version, 1, 1));
      }
      cluster.killAllNodes();
      Directories.swapDirectories(cluster.getLakeDirectory(), copy);
      Directories.deleteDirectory(cluster.getNode(0).getDataDirectory());
      cluster.startAllNodes();

      assertThat(commitOrders(cluster.getClient(0), formatOrder("o", 1, 1, 2)))
          .as("the first snapshot id after the recovery")
          .isGreaterThan(lostId);
    }
  }

  @Test
  void tagKeepsItsRowsIfALaterErasureHasRewrittenItsCheckpoint() throws IOException {
    try (Cluster cluster =
        Cluster.builder("restore-rewritten")
            .setRetention(Duration.ofSeconds(1))
            .addJavaOptions(List.of("-Dsnaproll.maintenance.interval=0.5s"))
            .addInitArguments("--shards", 1, "--buckets", 1, "--replaced-file-grace", "2s")
            .addNodes(1)
            .startCluster()) {
      ApiClient client = cluster.getClient(0);
      changeSchema(
          client,
          "CREATE TABLE visits (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, day DATE, email VARCHAR)"
              + " WITH (version_column = ^v^, time_column = ^day^, sort_columns = ^id^)"
                  .replace("^", "\\u0027"));
      waitUntil("the rows are ready", () -> client.queryRollup("visits").status() == 200);
      client.postEvents(
          "/v1/tables/visits/events", formatJson("{'id':1,'v':1,'email':'a@example.com'}"));
      long tagId = client.sendWithRetries("PUT", "/v1/tags/close", "{}").getSnapshotId();
      String expectedRows = client.queryRollup("visits?tag=close").getRows();
      String key = "checkpoints/0/%016d".formatted(tagId);
      Path lake = cluster.getLakeDirectory();
      long sellerId = allocateSellerId();
      waitUntil(
          "the tag has its own checkpoint",
          () ->
              commitOrders(client, formatOrder("o", 1, sellerId, 1)) > 0
                  && Files.exists(lake.resolve(key)));
      Path backup = cluster.getDirectory().resolve("backup");
      assertThat(Launcher.runCommand("backup", "--lake", lake, "--to", backup).exitCode()).isZero();
      byte[] original = Files.readAllBytes(backup.resolve(key));
      String erasure = formatJson("{'table':'visits','columns':['email'],'keys':[['1']]}");
      client.sendWithRetries("POST", "/v1/erasure", erasure).requireStatus(200);
      waitUntil(
          "the erasure is complete",
          () -> client.getPath("/v1/erasure").body().contains("complete"));
      cluster.killAllNodes();

      failBackupBeforeItsRecord(lake, backup);
      assertThat(backup.resolve(key)).hasBinaryContent(original);

      // An interrupted backup of release 4 replaced it.
      Files.copy(lake.resolve(key), backup.resolve(key), StandardCopyOption.REPLACE_EXISTING);
      try (Cluster restored = configureRestored(backup).startCluster()) {
        changeSchema(restored.getClient(0), "ALTER TABLE orders ADD COLUMN note VARCHAR");
        assertThat(restored.getClient(0).queryRollup("visits?tag=close").getRows())
            .isEqualTo(expectedRows)
            .contains("a@example.com");
      }
    }
  }

  /**
   * A directory takes the name of the record, so the command fails once it has copied all objects.
   */
  private static void failBackupBeforeItsRecord(Path lake, Path backup) throws IOException {
    Path lastEntry =
        Directories.listFiles(lake.resolve("log")).stream().max(Path::compareTo).orElseThrow();
    Path record = Files.createDirectory(backup.resolve("backups").resolve(lastEntry.getFileName()));
    Launcher.Result result = Launcher.runCommand("backup", "--lake", lake, "--to", backup);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.getOutput()).contains("copying or checking");
    Files.delete(record);
  }

  private static Cluster.Builder configureRestored(Path backup) {
    Path lake = backup.resolveSibling("restored");
    Launcher.Result result = Launcher.runCommand("restore", "--from", backup, "--lake", lake);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return Cluster.builder("restored").useExistingLake(lake.toString()).addNodes(1);
  }
}
