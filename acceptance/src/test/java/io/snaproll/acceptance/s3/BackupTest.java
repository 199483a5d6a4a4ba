package io.snaproll.acceptance.s3;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A backup that is taken under ingest, and lakes that are restored from it. */
class BackupTest {
  private static final long SELLER_ID = 7;

  @AutoClose private static Cluster original;
  private static Path backupDirectory;
  private static long backupSnapshotId;
  private static int backupOrderCount;
  private static long lostSnapshotId;
  private static String originalLakeId;

  @BeforeAll
  static void backUpUnderIngest() {
    original = createBuilder("backup").addInitArguments("--shards", 4).startCluster();
    backupDirectory = original.getDirectory().resolve("backup");
    ApiClient client = original.getClient(0);
    NavigableMap<Long, Integer> orderCountsBySnapshotId = new ConcurrentSkipListMap<>();
    orderCountsBySnapshotId.put(commitOrder(client, 1), 1);
    client.sendWithRetries("PUT", "/v1/tags/close", "{}").requireStatus(201);
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int orderCount = 2; !isStopped.get(); orderCount++) {
                orderCountsBySnapshotId.put(commitOrder(client, orderCount), orderCount);
                Waiting.sleepMillis(20);
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
    for (String name : List.of("checkpoints", "index", "data/_index")) {
      Path directory = original.getLakeDirectory().resolve(name);
      Waiting.waitUntil(name + " has a file", () -> !Directories.listFiles(directory).isEmpty());
    }
    List<?> arguments =
        List.of("backup", "--lake", original.getLakeDirectory(), "--to", backupDirectory);
    killAfterFirstFile(arguments, backupDirectory);
    backupSnapshotId = readNumber(Launcher.runCommand(arguments.toArray()), "snapshot (\\d+)");
    isStopped.set(true);
    writer.join();
    backupOrderCount = orderCountsBySnapshotId.floorEntry(backupSnapshotId).getValue();
    lostSnapshotId = commitOrder(client, 0);
    originalLakeId = client.getPath("/v1/status").getField("lake_id").asString();
    original.killAllNodes();
  }

  @Test
  void restoredLakeHasItsOwnIdsAndRebuildsAcrossThem() {
    Path lake = original.getDirectory().resolve("restored");
    List<?> arguments = List.of("restore", "--from", backupDirectory, "--lake", lake);
    killAfterFirstFile(arguments, lake);
    if (Files.notExists(lake.resolve("config"))) {
      assertThat(readNumber(Launcher.runCommand(arguments.toArray()), "snapshot (\\d+)"))
          .isEqualTo(backupSnapshotId);
    }

    try (Cluster restored = createBuilder("restored").useExistingLake("" + lake).startCluster()) {
      ApiClient client = restored.getClient(0);
      assertThat(client.getPath("/v1/status").getField("lake_id").asString())
          .isNotEqualTo(originalLakeId);
      assertRestored(restored, backupOrderCount);
      commitOrder(client, -1);

      restored.killAllNodes();
      for (String name : List.of("checkpoints", "rollups", "index", "changelog")) {
        Directories.deleteDirectory(lake.resolve(name));
      }
      Path dataDirectory = restored.getNode(0).getDataDirectory();
      Directories.deleteDirectory(dataDirectory);
      Directories.copyDirectory(original.getNode(0).getDataDirectory(), dataDirectory);
      restored.startAllNodes();
      assertRestored(restored, backupOrderCount + 1);
      assertThat(readNumber(restored.runVerify(), "(\\d+) groups equal")).isEqualTo(1);
    }
  }

  @Test
  void restoredLakeIsBackedUpAndRestoredThroughS3() {
    try (MinioProcess minio = new MinioProcess()) {
      String bucket = "s3://" + MinioProcess.BUCKET;
      Path lake = original.getDirectory().resolve("second");
      for (List<?> arguments :
          List.of(
              List.of("restore", "--from", backupDirectory, "--lake", bucket + "/lake"),
              List.of("backup", "--lake", bucket + "/lake", "--to", bucket + "/backup"),
              List.of("restore", "--from", bucket + "/backup", "--lake", lake))) {
        Launcher.Result result =
            Launcher.runCommandWithEnvironment(minio.getEnvironment(), arguments);
        assertThat(result.exitCode()).as("%s", result).isZero();
      }
      try (Cluster restored = createBuilder("second").useExistingLake("" + lake).startCluster()) {
        assertRestored(restored, backupOrderCount);
      }
    }
  }

  @Test
  void secondBackupCopiesOnlyWhatIsNew() {
    Path target = original.getDirectory().resolve("incremental");
    Directories.copyDirectory(backupDirectory, target);
    Object[] arguments = {"backup", "--lake", original.getLakeDirectory(), "--to", target};

    assertThat(readNumber(Launcher.runCommand(arguments), "snapshot (\\d+)"))
        .isGreaterThanOrEqualTo(lostSnapshotId);
    assertThat(readNumber(Launcher.runCommand(arguments), "copied (\\d+) objects")).isZero();
    assertThat(Directories.listFiles(target.resolve("backups"))).hasSize(1);
  }

  @Test
  void wrongLocationsAndDamagedFilesAreRefused() throws IOException {
    Path lake = original.getLakeDirectory();
    Path other = original.getDirectory().resolve("other");
    assertFailure("already holds a lake", "restore", "--from", backupDirectory, "--lake", lake);
    assertFailure("holds no complete backup", "restore", "--from", lake, "--lake", other);
    assertFailure("holds a lake", "backup", "--lake", lake, "--to", lake);
    assertFailure("holds a backup", "backup", "--lake", backupDirectory, "--to", other);

    Path damaged = original.getDirectory().resolve("damaged");
    Directories.copyDirectory(backupDirectory, damaged);
    for (Path file : Directories.listFiles(damaged.resolve("data/orders/packed"))) {
      Files.writeString(file, "PAR1");
    }
    assertFailure("failed its checksum", "restore", "--from", damaged, "--lake", other);
    assertThat(other.resolve("config")).doesNotExist();

    readNumber(
        Launcher.runCommand("restore", "--from", backupDirectory, "--lake", other), "(\\d+)");
    assertFailure("of another lake", "backup", "--lake", other, "--to", backupDirectory);
  }

  private static void assertRestored(Cluster cluster, int orderCount) {
    ApiClient client = cluster.getClient(0);
    long latestId = client.getPath("/v1/status").getField("committed_snapshot_id").asLong();
    assertThat(latestId).isGreaterThan(lostSnapshotId + (1L << 39));
    assertTotal(
        querySellerTotal(client, SELLER_ID, "min_snapshot=" + latestId), orderCount, orderCount);
    querySellerTotal(client, SELLER_ID, "min_snapshot=" + backupSnapshotId).requireStatus(200);
    assertTotal(querySellerTotal(client, SELLER_ID, "tag=close"), 1, 1);
    for (String parameter : List.of("min_snapshot=", "snapshot=")) {
      assertProblem(
          querySellerTotal(client, SELLER_ID, parameter + lostSnapshotId), 410, "was lost");
    }
  }

  private static Cluster.Builder createBuilder(String name) {
    return Cluster.builder(name)
        .setRetention(Duration.ofSeconds(2))
        .enableFrequentMaintenance()
        .addNodes(1);
  }

  private static long commitOrder(ApiClient client, int index) {
    return commitOrders(client, formatOrder("order-" + index, 1, SELLER_ID, 1));
  }

  private static void killAfterFirstFile(List<?> arguments, Path target) {
    Path logFile = original.getDirectory().resolve(arguments.getFirst() + ".log");
    Process process = Launcher.startCommand(Launcher.SMALL_JVM_OPTIONS, logFile, arguments);
    Waiting.waitUntil(target + " has a file", () -> Files.exists(target.resolve("data")));
    Launcher.killProcessTree(process);
  }

  private static long readNumber(Launcher.Result result, String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher(result.standardOutput());
    assertThat(result.exitCode() == 0 && matcher.find()).as("%s", result).isTrue();
    return Long.parseLong(matcher.group(1));
  }

  private static void assertFailure(String message, Object... arguments) {
    Launcher.Result result = Launcher.runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(2);
    assertThat(result.standardError()).contains(message);
  }
}
