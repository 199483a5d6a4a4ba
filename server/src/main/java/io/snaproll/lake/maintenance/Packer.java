package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.Snapshot.CommittedFile;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Rewrites the oldest unpacked snapshots into a pack. Their files are fetched in parallel and stay
 * compressed until one thread decodes and appends them in order, so packing takes about one core
 * and a few times the pack's size in memory. It waits for the end of a short burst, whose merge
 * needs the link and the processors.
 */
final class Packer implements Job {
  private static final double TARGET_ROW_COUNT = 1_000_000;
  private static final long MAX_TARGET_BYTES = 32 << 20;
  private static final double TARGET_FILE_COUNT = 2_000;
  private static final double TARGET_SNAPSHOT_COUNT = 5_000;

  /** A backlog is packed in steps of this multiple of the targets, plus one snapshot. */
  private static final double MAX_FULLNESS = 2;

  /** About what one thread can pack. Beyond it a backlog forms anyway. */
  private static final long BURST_ROWS_PER_SECOND = 400_000;

  /** A burst postpones packing by at most this fraction of the maximum age. */
  private static final double MAX_POSTPONED_FRACTION = 0.2;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final Executor executor;
  private final StorePool readPool;
  private final double minFullness;
  private final long maxAgeMillis;
  private final double targetBytes;
  private long previousLatestId;
  private long previousRowCount;
  private long previousRunMillis;
  private volatile long activeBaseSnapshotId = Long.MAX_VALUE;

  /**
   * Packs once any of the targets, multiplied by {@code minFullness}, is reached, or an event has
   * waited for {@code maxAgeMillis}.
   */
  Packer(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Executor executor,
      double minFullness,
      long maxAgeMillis) {
    this.maxAgeMillis = maxAgeMillis;
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.executor = executor;
    this.minFullness = minFullness;
    targetBytes = Math.min(MAX_TARGET_BYTES, environment.heapBytes() / 32);
    readPool = new StorePool(environment, "maintenance-read");
  }

  /** Returns the base snapshot of the pack that is being written, or {@code Long.MAX_VALUE}. */
  long getActiveBaseSnapshotId() {
    return activeBaseSnapshotId;
  }

  @Override
  public CompletableFuture<?> run() {
    // The newest snapshots stay unpacked: merge is reading them, and small files are cheaper.
    List<Snapshot> snapshots = selectSnapshots(log.getState(), previousLatestId);
    previousLatestId = log.getState().getLatest().id();
    boolean isBurst = measureRowsPerSecond() > BURST_ROWS_PER_SECOND;
    if (snapshots.isEmpty()
        || (isBurst && getAgeMillis(snapshots.getLast()) < maxAgeMillis * MAX_POSTPONED_FRACTION)) {
      return Job.done();
    }
    Map<CommittedFile, SmallFiles.FetchedFile> fetchedFiles = new ConcurrentHashMap<>();
    return readPool
        .forEach(
            listPrefetchedFiles(snapshots),
            file -> fetchedFiles.put(file, SmallFiles.fetch(lake, file)))
        .thenComposeAsync(_ -> writePack(snapshots, fetchedFiles), executor)
        .whenComplete((_, _) -> activeBaseSnapshotId = Long.MAX_VALUE);
  }

  /** The last snapshot may have any size, so its other files are fetched when they are needed. */
  private List<CommittedFile> listPrefetchedFiles(List<Snapshot> snapshots) {
    List<CommittedFile> files = new ArrayList<>();
    long sizeBytes = 0;
    for (Snapshot snapshot : snapshots) {
      for (CommittedFile file : snapshot.files()) {
        sizeBytes += file.file().sizeBytes();
        if (sizeBytes <= (MAX_FULLNESS + 1) * targetBytes) {
          files.add(file);
        }
      }
    }
    return files;
  }

  /** Returns the rate of commits since the previous call. */
  private long measureRowsPerSecond() {
    long rowCount = log.getState().getLatest().totalRowCount();
    long nowMillis = environment.monotonicMillis();
    long rowsPerSecond =
        (rowCount - previousRowCount) * 1_000 / Math.max(1, nowMillis - previousRunMillis);
    previousRowCount = rowCount;
    previousRunMillis = nowMillis;
    return rowsPerSecond;
  }

  private List<Snapshot> selectSnapshots(LakeState state, long lastId) {
    List<Snapshot> snapshots = new ArrayList<>();
    long rowCount = 0;
    long sizeBytes = 0;
    long fileCount = 0;
    double fullness = 0;
    for (long id = state.getPackedSnapshotId() + 1; id <= lastId && fullness < MAX_FULLNESS; id++) {
      Snapshot snapshot = state.findSnapshot(id);
      if (snapshot == null) {
        return List.of(); // Another node has just packed it.
      }
      snapshots.add(snapshot);
      for (CommittedFile file : snapshot.files()) {
        rowCount += file.file().rowCount();
        sizeBytes += file.file().sizeBytes();
        fileCount++;
      }
      fullness =
          Math.max(
              Math.max(rowCount / TARGET_ROW_COUNT, sizeBytes / targetBytes),
              Math.max(fileCount / TARGET_FILE_COUNT, snapshots.size() / TARGET_SNAPSHOT_COUNT));
    }
    long cutoffId = state.getErasures().cutoffSnapshotId();
    boolean delaysErasure = state.getPackedSnapshotId() < cutoffId && cutoffId <= lastId;
    List<Snapshot> limited = PackWriter.limitSnapshots(snapshots);
    return fullness >= minFullness
            || limited.size() < snapshots.size()
            || delaysErasure
            || snapshots.stream().anyMatch(this::hasOldEvents)
        ? limited
        : List.of();
  }

  private boolean hasOldEvents(Snapshot snapshot) {
    return !snapshot.files().isEmpty() && getAgeMillis(snapshot) >= maxAgeMillis;
  }

  private long getAgeMillis(Snapshot snapshot) {
    return log.toLogTimeMillis(environment.monotonicMillis()) - snapshot.logTimeMillis();
  }

  private CompletableFuture<Outcome> writePack(
      List<Snapshot> snapshots, Map<CommittedFile, SmallFiles.FetchedFile> fetchedFiles) {
    try {
      long baseSnapshotId = log.getState().getLatest().id();
      activeBaseSnapshotId = baseSnapshotId;
      Pack pack =
          PackWriter.write(
              lake,
              snapshots,
              file -> {
                SmallFiles.FetchedFile fetched = fetchedFiles.remove(file);
                return fetched != null ? fetched : SmallFiles.fetch(lake, file);
              },
              baseSnapshotId,
              environment.nextRandomLong());
      return Job.propose(proposer, baseSnapshotId, new Command.AddPack(pack));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }
}
