package io.snaproll.lake;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object that completes a backup: one state of a lake, whose files the same store holds. That
 * store has no {@code config} and no log, so no node can run on it and reuse snapshot ids.
 *
 * @param derivedKeys checkpoints and change logs, none of them newer than {@code manifest}
 */
public record Backup(LakeConfig config, Manifest manifest, List<String> derivedKeys) {
  public static final String PREFIX = "backups/";

  private static final String FORMAT = "backup";
  private static final Principal PIN_OWNER = new Principal(AccessRole.ADMIN, "restore");

  public static @Nullable Backup readNewest(ObjectStore store) throws IOException {
    List<String> keys = SnapshotKeys.list(store, PREFIX);
    if (keys.isEmpty()) {
      return null;
    }
    byte[] object = store.get(keys.getLast());
    return object == null
        ? readNewest(store)
        : FeatureLevel.decode(FORMAT, keys.getLast(), object, Backup.class);
  }

  public void write(ObjectStore store) throws IOException {
    store.put(
        PREFIX + SnapshotKeys.format(manifest.snapshotId()),
        FeatureLevel.encode(FORMAT, FeatureLevel.resolve(config, manifest.rules()), this));
  }

  /**
   * Returns the first state of a restored lake, whose earlier snapshots are all in {@code packs}.
   * It has no members, and a pin keeps the backup's snapshot for one retention period.
   */
  public Manifest createRestoredState(long firstSnapshotId, List<Pack> packs) {
    Snapshot last = manifest.snapshots().getLast();
    Membership membership = manifest.membership();
    for (Member member : manifest.membership().members()) {
      membership = membership.remove(member, config);
    }
    Hold pin =
        new Hold(
            "restore-" + firstSnapshotId,
            last.id(),
            last.commitTimeMillis(),
            firstSnapshotId,
            last.logTimeMillis() + config.snapshotRetentionMillis(),
            last.commitTimeMillis() + config.snapshotRetentionMillis(),
            PIN_OWNER);
    Snapshot first =
        new Snapshot(
            firstSnapshotId,
            last.commitTimeMillis(),
            last.logTimeMillis(),
            last.totalRowCount(),
            List.of());
    return new Manifest(
        manifest.rules(),
        manifest.commitTimes(),
        List.of(),
        List.of(first),
        packs,
        List.of(),
        firstSnapshotId,
        new OrphanBoundary(firstSnapshotId, firstSnapshotId, last.logTimeMillis()),
        manifest.expiredSegments(),
        null,
        membership,
        Map.of(),
        Stream.concat(manifest.pins().stream(), Stream.of(pin)).toList(),
        manifest.tags(),
        manifest.rebuilds(),
        manifest.lastVerification(),
        manifest.schemaHistory(),
        manifest.erasures(),
        manifest.erasureParts(),
        manifest.fullRebuild(),
        manifest.sources(),
        manifest.cursors(),
        manifest.loadHistory(),
        manifest.appliedProposals(),
        manifest.idempotencyKeys());
  }
}
