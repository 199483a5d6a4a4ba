package io.snaproll.tool.backup;

import io.snaproll.lake.Backup;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Location;
import io.snaproll.lake.Manifest;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Restoration;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.rollup.replica.RestoredCheckpoints;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Creates a lake from a {@link Backup}. Its {@code config} is written last, so an interrupted
 * restore leaves no lake, and a second run continues it.
 */
public final class Restorer {
  /**
   * The first new snapshot id is the time at this rate, which no lake's commits approach. So it is
   * above every id of the source, even if that goes on running, and of earlier restores.
   */
  private static final long SNAPSHOT_IDS_PER_MILLISECOND = 100;

  /** For a source whose ids are ahead of the time, because of a wrong clock or of release 2. */
  private static final long MIN_LOST_ID_COUNT = 1L << 40;

  /** The gap after such a source grows with the time since this instant, 2025-01-01. */
  private static final long GAP_EPOCH_MILLIS = 1_735_689_600_000L;

  private static final long MAX_PACK_BYTES = 32 << 20;

  private final ObjectStore source;
  private final ObjectStore target;
  private final ObjectCopier copier;

  public Restorer(ObjectStore source, ObjectStore target, PrintWriter log) {
    this.source = source;
    this.target = target;
    copier = new ObjectCopier(source, target, log);
  }

  /** Returns a summary. */
  public String restoreLake() throws IOException {
    Backup backup = Backup.readNewest(source);
    if (backup == null) {
      throw new IOException(
          source.locate("") + " holds no complete backup; create one with `snaproll backup`");
    }
    Lake.checkAbsent(target);
    Location.claimForRestore(target, backup);
    target.checkConditionalWrites();
    LakeConfig config = Lake.finishPublication(target);
    if (config == null) {
      copyObjects(backup);
      config = publishLake(backup);
    }
    Restoration restoration = config.restorations().getLast();
    checkOpens(restoration);
    return "Restored snapshot %d as lake %s with lake_id %s; its snapshot ids continue at %d; %s"
        .formatted(
            restoration.backupSnapshotId(),
            target.locate(""),
            config.lakeId(),
            restoration.firstSnapshotId(),
            copier.describeProgress());
  }

  private void checkOpens(Restoration restoration) throws IOException {
    long snapshotId = new CommitLog(Lake.open(target)).loadLatestState().getLatest().id();
    if (snapshotId < restoration.backupSnapshotId()) {
      throw new IOException(
          "%s lacks snapshot=%d after it was written; empty it, and restore again"
              .formatted(target.locate(""), restoration.backupSnapshotId()));
    }
  }

  private LakeConfig publishLake(Backup backup) throws IOException {
    Manifest manifest = backup.manifest();
    long firstId = System.currentTimeMillis() * SNAPSHOT_IDS_PER_MILLISECOND;
    if (firstId <= manifest.snapshotId()) {
      long lostIdCount = firstId - GAP_EPOCH_MILLIS * SNAPSHOT_IDS_PER_MILLISECOND;
      firstId = manifest.snapshotId() + Math.max(MIN_LOST_ID_COUNT, lostIdCount);
    }
    LakeConfig config =
        backup
            .config()
            .addRestoration(
                UUID.randomUUID().toString(),
                new Restoration(backup.config().lakeId(), manifest.snapshotId(), firstId));
    Lake lake = new Lake(target, config, config.schema().compile());
    // A state publishes its schema changes to the catalog.
    var _ = new LakeState(config, lake.catalog(), manifest);
    RestoredCheckpoints.deleteLaterVersions(lake);
    return lake.publish(
        backup.createRestoredState(firstId, packSnapshots(lake, manifest, firstId)));
  }

  private void copyObjects(Backup backup) throws IOException {
    Set<String> derivedKeys = Set.copyOf(backup.derivedKeys());
    List<ObjectCopier.Item> items =
        new ArrayList<>(LakeObjects.listPackedFiles(source, backup.manifest()));
    items.addAll(LakeObjects.toItems(backup.derivedKeys()));
    for (String key : copier.copyItems(items)) {
      if (!derivedKeys.contains(key)) {
        throw new IOException(
            source.locate(key)
                + " does not exist; if a backup was running, restore again to an empty location");
      }
    }
  }

  /** Returns packs for every id before {@code firstId}; the last has the lost ones. */
  private List<Pack> packSnapshots(Lake lake, Manifest manifest, long firstId) throws IOException {
    Lake backupFiles = new Lake(source, lake.config(), lake.catalog());
    List<Pack> packs = new ArrayList<>(manifest.packs());
    List<Snapshot> unpacked = manifest.listUnpackedSnapshots();
    while (!unpacked.isEmpty()) {
      int count = 0;
      for (long sizeBytes = 0; count < unpacked.size() && sizeBytes < MAX_PACK_BYTES; count++) {
        sizeBytes +=
            unpacked.get(count).files().stream().mapToLong(f -> f.file().sizeBytes()).sum();
      }
      List<Snapshot> snapshots = PackWriter.limitSnapshots(unpacked.subList(0, count));
      // If a concurrent restore wins, this base makes the files orphans of its lake.
      packs.add(
          PackWriter.write(
              lake,
              snapshots,
              file -> SmallFiles.fetch(backupFiles, file),
              manifest.snapshotId(),
              ThreadLocalRandom.current().nextLong()));
      unpacked = unpacked.subList(snapshots.size(), unpacked.size());
    }
    packs.add(
        PackWriter.writeLostRange(lake, manifest.snapshots().getLast(), firstId, packs.size()));
    return packs;
  }
}
