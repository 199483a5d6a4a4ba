package io.snaproll.acceptance.fault;

import static io.snaproll.acceptance.Fixtures.assertClean;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Directories;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/**
 * File counts level off if files have a bounded age. After 90 s of commits under a pin and a tag,
 * no file may exceed the age limit of its directory, so the test detects one leaked file, and
 * cleanup that falls behind. Unlike a comparison of counts, this does not depend on a steady commit
 * rate.
 */
@Order(1)
class FileCountTest {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(90);
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(60);

  /**
   * These are written on a timer, so their counts would show checkpoints that grow with history.
   */
  private static final List<String> CHECKPOINT_DIRECTORIES = List.of("index", "checkpoints");

  private static final Pattern PACK_KEY = Pattern.compile("data/(_index|[^/]+/packed)/.*");

  private static final Pattern PIN_ID = Pattern.compile("\"name\":\"([-0-9a-f]{36})\"");

  /** Ten index files for each of the 12 key buckets. */
  private static final int MAX_OLD_INDEX_FILE_COUNT = 120;

  /**
   * On levels 0 and 1, the permanent pin keeps one pack and two await a third; each has 3 files.
   */
  private static final int MAX_OLD_UNMERGED_FILE_COUNT = 18;

  @Test
  void fileCountsLevelOff() {
    try (Cluster cluster =
            Cluster.builder("file-count")
                .setRetention(Duration.ofSeconds(2))
                .enableFrequentMaintenance()
                .addNodes(3)
                .startCluster();
        Workload workload =
            Workload.startWorkload(cluster, new Workload.Options(8, 1_000, 50, 500))) {
      assertClean(workload.runScenario(() -> checkFileAges(cluster, workload)));
    }
  }

  private static void checkFileAges(Cluster cluster, Workload workload) {
    Path lakeDirectory = cluster.getLakeDirectory();
    long endMillis = Waiting.getMonotonicMillis() + LOAD_DURATION.toMillis();
    // The workload's permanent pin and tag keep their checkpoints and the earliest small files.
    workload.waitUntilCommitted(300);
    long heldSnapshotBound = workload.getClient().getHighestAcknowledgedSnapshotId();
    Set<Path> earlyFiles = Set.copyOf(Directories.listFiles(lakeDirectory.resolve("data")));
    workload.waitUntilCommitted(1_000);
    Map<String, Integer> earlyPeakCounts = new HashMap<>();
    do {
      workload.waitUntilCommitted(20);
      CHECKPOINT_DIRECTORIES.forEach(
          name -> earlyPeakCounts.merge(name, countFiles(lakeDirectory, name), Math::max));
    } while (Waiting.getMonotonicMillis() < endMillis - LOAD_DURATION.toMillis() / 2);
    while (Waiting.getMonotonicMillis() < endMillis) {
      workload.waitUntilCommitted(20);
    }
    deleteOrphanedPins(cluster, workload);
    earlyPeakCounts.forEach(
        (name, peakCount) ->
            Waiting.waitUntil(
                "%s/ holds at most 1.5 times its early peak of %d files, plus 50"
                    .formatted(name, peakCount),
                () -> countFiles(lakeDirectory, name) <= peakCount * 3 / 2 + 50,
                CLEANUP_TIMEOUT));
    AgeCheck check = new AgeCheck(lakeDirectory, earlyFiles, heldSnapshotBound);
    List.of("log", "manifests", "boundary", "tmp").forEach(name -> check.assertMaxAge(name, 15));
    List.of("changelog", "index", "checkpoints").forEach(name -> check.assertMaxAge(name, 30));
    check.assertMaxAge("data", 45);

    // Packs and the files of current index checkpoints hold the data: only their number is bounded.
    long snapshotCount = workload.getClient().getHighestAcknowledgedSnapshotId();
    assertThat(check.listOldFiles("index", 30)).hasSizeLessThanOrEqualTo(MAX_OLD_INDEX_FILE_COUNT);
    assertThat(check.listOldFiles("data", 45).stream().filter(check::isPack).count())
        .isBetween(1L, 50 + snapshotCount / 10);
    check.assertPacksAreMerged();
    Waiting.waitUntil(
        "at most 2 early snapshots have checkpoints",
        () -> check.listHeldCheckpointNames().size() <= 2,
        CLEANUP_TIMEOUT);
    assertThat(check.listHeldCheckpointNames())
        .as("checkpointed snapshots of the permanent pin and tag")
        .hasSizeBetween(1, 2);
  }

  /** A pin whose reply timed out would hold its files for its lifetime of 600 s. */
  private static void deleteOrphanedPins(Cluster cluster, Workload workload) {
    List<String> pinIds =
        Directories.listFiles(cluster.getLakeDirectory().resolve("manifests")).stream()
            .flatMap(manifest -> PIN_ID.matcher(AgeCheck.readIfExists(manifest)).results())
            .map(match -> match.group(1))
            .distinct()
            .toList();
    assertThat(pinIds).as("pins in the manifests").anyMatch(workload::hasReceivedPin);
    for (String pinId : pinIds) {
      if (!workload.hasReceivedPin(pinId)) {
        assertThat(cluster.getClient(0).sendWithRetries("DELETE", "/v1/pins/" + pinId, "").status())
            .isIn(204, 404);
      }
    }
  }

  private static int countFiles(Path lakeDirectory, String directoryName) {
    return Directories.listFiles(lakeDirectory.resolve(directoryName)).size();
  }

  private record AgeCheck(Path lakeDirectory, Set<Path> earlyFiles, long heldSnapshotBound) {
    void assertMaxAge(String directoryName, int maxAgeSeconds) {
      Waiting.waitUntil(
          "no file in %s/ is older than %d s".formatted(directoryName, maxAgeSeconds),
          () ->
              listOldFiles(directoryName, maxAgeSeconds).stream()
                  .allMatch(file -> isPack(file) || isInIndexCheckpoint(file) || isHeld(file)),
          CLEANUP_TIMEOUT);
    }

    /** Packs below level 2 are replaced and deleted, and those of level 2 leave the state. */
    void assertPacksAreMerged() {
      Waiting.waitUntil(
          "at most %d files of unmerged packs are older than 45 s"
              .formatted(MAX_OLD_UNMERGED_FILE_COUNT),
          () ->
              listOldFiles("data", 45).stream().filter(this::isUnmergedPack).count()
                  <= MAX_OLD_UNMERGED_FILE_COUNT,
          CLEANUP_TIMEOUT);
      Waiting.waitUntil(
          "a pack of level 3 exists",
          () -> Files.isDirectory(lakeDirectory.resolve("data/_index/3")),
          CLEANUP_TIMEOUT);
    }

    private boolean isUnmergedPack(Path file) {
      return isPack(file) && (file.getParent().endsWith("0") || file.getParent().endsWith("1"));
    }

    List<Path> listOldFiles(String directoryName, int ageSeconds) {
      long cutoffMillis = System.currentTimeMillis() - ageSeconds * 1000L;
      return Directories.listFiles(lakeDirectory.resolve(directoryName)).stream()
          .filter(file -> file.toFile().lastModified() < cutoffMillis && file.toFile().exists())
          .toList();
    }

    List<Path> listHeldCheckpointNames() {
      return listOldFiles("checkpoints", 30).stream()
          .filter(this::isHeld)
          .map(Path::getFileName)
          .distinct()
          .toList();
    }

    boolean isPack(Path file) {
      return PACK_KEY.matcher(lakeDirectory.relativize(file).toString()).matches();
    }

    boolean isInIndexCheckpoint(Path file) {
      Path key = lakeDirectory.relativize(file);
      return key.startsWith("index")
          && Directories.listFiles(lakeDirectory.resolve(key.subpath(0, 2)).resolve("manifests"))
              .stream()
              .anyMatch(manifest -> readIfExists(manifest).contains("\"" + key + "\""));
    }

    private static String readIfExists(Path file) {
      try {
        return Files.readString(file, ISO_8859_1);
      } catch (NoSuchFileException _) {
        return "";
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    boolean isHeld(Path file) {
      return earlyFiles.contains(file)
          || (file.startsWith(lakeDirectory.resolve("checkpoints"))
              && Long.parseLong(file.getFileName().toString()) <= heldSnapshotBound);
    }
  }
}
