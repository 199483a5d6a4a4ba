package io.snaproll.lake.maintenance;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Manifest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Writes a manifest when the log has grown, and deletes the entries that manifests replace. */
final class LogTrimmer implements Job {
  private static final int MIN_ENTRY_COUNT = 50;

  private final Cluster cluster;
  private final StorePool deletePool;
  private final CommitLog commitLog;
  private final long minEntryCount;
  private long manifestSnapshotId;
  private boolean trimmed;

  LogTrimmer(Cluster cluster, StorePool deletePool, double scale) {
    this.cluster = cluster;
    this.deletePool = deletePool;
    commitLog = new CommitLog(cluster.lake());
    minEntryCount = (long) Math.ceil(MIN_ENTRY_COUNT * scale);
  }

  @Override
  public CompletableFuture<?> run() throws IOException {
    boolean delaysErasure = cluster.state().getErasures().phase() == Erasures.Phase.REPLACED_FILES;
    if (cluster.state().getLatest().id() - manifestSnapshotId
        >= (delaysErasure ? 1 : minEntryCount)) {
      Manifest manifest = cluster.state().toManifest();
      commitLog.writeManifest(manifest);
      manifestSnapshotId = manifest.snapshotId();
      trimmed = false;
    }
    return trimmed
        ? Job.done()
        : deletePool
            .forEach(commitLog.raiseBoundary(), cluster.lake().store()::delete)
            .thenRun(() -> trimmed = true);
  }
}
