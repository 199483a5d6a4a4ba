package io.snaproll.tool.backup;

import com.google.common.base.Stopwatch;
import io.snaproll.lake.Backup;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Location;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import io.snaproll.tool.backup.ObjectCopier.Item;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings a backup up to the newest snapshot of a lake, which it only reads. Maintenance may delete
 * a file before it is copied; the next pass then starts from a newer state and copies only what is
 * new, so passes get shorter. The previous backup stays whole until the new one is complete.
 */
public final class BackupWriter {
  /** After so many, a missing derived object has expired and is not needed. */
  private static final int DERIVED_PASS_COUNT = 3;

  private static final int MAX_PASS_COUNT = 20;
  private static final int MAX_RUNNING_DELETE_COUNT = 32;

  private final Lake lake;
  private final ObjectStore target;
  private final ObjectCopier copier;

  public BackupWriter(Lake lake, ObjectStore target, PrintWriter log) {
    this.lake = lake;
    this.target = target;
    copier = new ObjectCopier(lake.store(), target, log);
  }

  /** Returns a summary. */
  public String writeBackup() throws IOException {
    Backup previous = claimTarget();
    Set<String> previousKeys = previous == null ? Set.of() : Set.copyOf(previous.derivedKeys());
    Stopwatch stopwatch = Stopwatch.createStarted();
    Set<String> missingKeys = Set.of();
    for (int passCount = 1; passCount <= MAX_PASS_COUNT; passCount++) {
      // In this order, no derived object is newer than the state.
      List<String> derivedKeys = LakeObjects.listDerivedKeys(lake.store());
      Manifest manifest = new CommitLog(lake).loadLatestState().toManifest();
      List<Item> items = new ArrayList<>(LakeObjects.listSmallFiles(manifest));
      items.addAll(LakeObjects.listPackedFiles(lake.store(), manifest));
      // The lake rewrites some derived objects under their keys, and the previous backup needs its
      // own.
      Set<String> sharedKeys = new HashSet<>(LakeObjects.listDerivedKeys(target));
      sharedKeys.retainAll(previousKeys);
      sharedKeys.retainAll(Set.copyOf(derivedKeys));
      items.addAll(LakeObjects.toItems(derivedKeys));
      items.removeIf(item -> sharedKeys.contains(item.key()));
      missingKeys = copier.copyItems(items);
      boolean lacksDerivedObject = derivedKeys.removeIf(missingKeys::remove);
      if (missingKeys.isEmpty() && (!lacksDerivedObject || passCount >= DERIVED_PASS_COUNT)) {
        Backup backup = new Backup(lake.config(), manifest, derivedKeys);
        backup.write(target);
        Backup stored = Backup.readNewest(target);
        if (stored == null || stored.manifest().snapshotId() < manifest.snapshotId()) {
          throw new IOException(
              "%s lacks the backup of snapshot=%d after it was written"
                  .formatted(target.locate(""), manifest.snapshotId()));
        }
        var _ = copier.copyItems(LakeObjects.toItems(List.copyOf(sharedKeys)));
        deleteObsoleteObjects(backup);
        // An interrupted backup may have left values that are erased by now.
        target.discardStalledPuts(stopwatch.elapsed());
        return "Backed up snapshot %d to %s; %s"
            .formatted(manifest.snapshotId(), target.locate(""), copier.describeProgress());
      }
    }
    throw new IOException(lake.store().locate(missingKeys.iterator().next()) + " does not exist");
  }

  /**
   * Returns the previous backup. A plain copy of a lake has its id, and other events under the same
   * snapshot ids.
   */
  private @Nullable Backup claimTarget() throws IOException {
    if (Lake.exists(target)) {
      throw new IOException(target.locate("") + " holds a lake; --to must be empty or a backup");
    }
    Backup previous = Backup.readNewest(target);
    if (previous != null && !continuesHistory(previous)) {
      throw new IOException(
          "%s holds a backup of another lake, or of another history of this one; use a new location"
              .formatted(target.locate("")));
    }
    Location.claimForBackup(target, lake.config().lakeId(), previous != null);
    return previous;
  }

  private boolean continuesHistory(Backup previous) throws IOException {
    LakeState state = new CommitLog(lake).loadLatestState();
    Snapshot last = previous.manifest().snapshots().getLast();
    return previous.config().lakeId().equals(lake.config().lakeId())
        && last.id() <= state.getLatest().id()
        && SnapshotTimeline.readRecordedTime(lake, state, last.id()) == last.commitTimeMillis();
  }

  /** Spares the event files that a later state may reference, in case another backup is running. */
  private void deleteObsoleteObjects(Backup backup) throws IOException {
    Manifest manifest = backup.manifest();
    Set<String> obsoleteKeys = new HashSet<>(LakeObjects.listStoredKeys(target));
    obsoleteKeys.removeIf(
        key ->
            key.startsWith(DataKeys.PREFIX)
                ? SnapshotKeys.parse(key) >= manifest.orphanBoundary().snapshotId()
                : SnapshotKeys.parse(key) > manifest.snapshotId());
    backup.derivedKeys().forEach(obsoleteKeys::remove);
    LakeObjects.listSmallFiles(manifest).forEach(item -> obsoleteKeys.remove(item.key()));
    LakeObjects.listPackedFiles(target, manifest).forEach(item -> obsoleteKeys.remove(item.key()));
    for (String key : SnapshotKeys.list(target, Backup.PREFIX)) {
      if (SnapshotKeys.parse(key) < manifest.snapshotId()) {
        target.delete(key);
      }
    }
    try (var requests = new ConcurrentRequests<Boolean>(MAX_RUNNING_DELETE_COUNT)) {
      for (String key : obsoleteKeys) {
        requests.submit(
            () -> {
              target.delete(key);
              return true;
            });
      }
      requests.awaitResults();
    }
    target.discardIncompleteWrites();
  }
}
