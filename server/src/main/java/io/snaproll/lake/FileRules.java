package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The rules of a {@link LakeState} for replacing files and releasing them for deletion. A proposal
 * may reference files, so its id is kept until the orphan boundary refuses it. The state's lock
 * guards all but the getters.
 */
final class FileRules {
  /** The base snapshot id of each proposal that could be sent again, by its id. */
  final Map<Long, Long> appliedProposals;

  private final Packs packs;
  private final RetainedSnapshots snapshots;
  private final ErasureRules erasureRules;
  private volatile OrphanBoundary orphanBoundary;
  private volatile ExpiredSegments expiredSegments;

  FileRules(
      Packs packs, RetainedSnapshots snapshots, ErasureRules erasureRules, Manifest manifest) {
    this.packs = packs;
    this.snapshots = snapshots;
    this.erasureRules = erasureRules;
    appliedProposals = new LinkedHashMap<>(manifest.appliedProposals());
    orphanBoundary = manifest.orphanBoundary();
    expiredSegments = manifest.expiredSegments();
  }

  OrphanBoundary getOrphanBoundary() {
    return orphanBoundary;
  }

  ExpiredSegments getExpiredSegments() {
    return expiredSegments;
  }

  /** {@code filePins} supplies the pins that protect event files. */
  Outcome execute(
      Command.FileChange command,
      LogEntry entry,
      long graceEndLogTime,
      Supplier<List<Hold>> filePins) {
    return switch (command) {
      case Command.AddPack(Pack pack) ->
          packs.addPack(
              pack,
              listSmallFileKeys(pack.firstSnapshotId(), pack.lastSnapshotId()),
              entry.snapshotId(),
              graceEndLogTime);
      case Command.MergePacks(Pack pack) ->
          packs.mergePacks(pack, entry.snapshotId(), graceEndLogTime);
      case Command.RaiseOrphanBoundary(long snapshotId) ->
          raiseOrphanBoundary(snapshotId, entry, filePins.get());
      case Command.ExpireSegments(long previousSnapshotId, List<String> keys) -> {
        if (previousSnapshotId != expiredSegments.snapshotId()) {
          yield new Outcome.Refused(
              ErrorCode.CONFLICT, "another node has expired segments meanwhile");
        }
        expiredSegments = new ExpiredSegments(entry.snapshotId(), keys);
        yield new Outcome.Applied();
      }
    };
  }

  List<String> listSmallFileKeys(long firstSnapshotId, long lastSnapshotId) {
    return snapshots.listSnapshots(firstSnapshotId, lastSnapshotId).stream()
        .flatMap(snapshot -> snapshot.files().stream())
        .map(file -> file.file().key())
        .toList();
  }

  private Outcome raiseOrphanBoundary(long snapshotId, LogEntry entry, List<Hold> filePins) {
    long boundary = Math.max(orphanBoundary.snapshotId(), snapshotId);
    orphanBoundary = new OrphanBoundary(boundary, entry.snapshotId(), entry.logTimeMillis());
    appliedProposals.values().removeIf(baseSnapshotId -> baseSnapshotId < boundary);
    packs.expire(entry.logTimeMillis(), boundary, filePins, erasureRules.getErasures());
    return new Outcome.Applied();
  }
}
