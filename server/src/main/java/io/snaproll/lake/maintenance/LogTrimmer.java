package io.snaproll.lake.maintenance;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Manifest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Writes a manifest when the log has grown, and deletes the entries that manifests replace. */
final class LogTrimmer implements Job {
  private static final int MIN_ENTRY_COUNT = 50;

  private final Lake lake;
  private final LogFollower log;
  private final StorePool deletePool;
  private final CommitLog commitLog;
  private final long minEntryCount;
  private long manifestSnapshotId;
  private boolean trimmed;

  LogTrimmer(Lake lake, LogFollower log, StorePool deletePool, double scale) {
    this.lake = lake;
    this.log = log;
    this.deletePool = deletePool;
    commitLog = new CommitLog(lake);
    minEntryCount = (long) Math.ceil(MIN_ENTRY_COUNT * scale);
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    boolean delaysErasure = log.getState().getErasures().phase() == Erasures.Phase.REPLACED_FILES;
    if (log.getState().getLatest().id() - manifestSnapshotId
        >= (delaysErasure ? 1 : minEntryCount)) {
      Manifest manifest = log.getState().toManifest();
      commitLog.writeManifest(manifest);
      manifestSnapshotId = manifest.snapshotId();
      trimmed = false;
    }
    return trimmed
        ? Job.done()
        : deletePool
            .forEach(commitLog.raiseBoundary(), lake.store()::delete)
            .thenRun(() -> trimmed = true);
  }
}
