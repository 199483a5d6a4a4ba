package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The packs of a {@link LakeState} and the files that they replaced. Its lock guards them. */
final class Packs {
  private final NavigableMap<Long, Pack> packsByFirstSnapshotId = new TreeMap<>();
  private final List<ReplacedFiles> replacedFiles;

  Packs(List<Pack> packs, List<ReplacedFiles> replacedFiles) {
    packs.forEach(pack -> packsByFirstSnapshotId.put(pack.firstSnapshotId(), pack));
    this.replacedFiles = new ArrayList<>(replacedFiles);
  }

  List<Pack> listPacks() {
    return List.copyOf(packsByFirstSnapshotId.values());
  }

  List<ReplacedFiles> listReplacedFiles() {
    return List.copyOf(replacedFiles);
  }

  @Nullable Pack findPack(long snapshotId) {
    Map.Entry<Long, Pack> floor = packsByFirstSnapshotId.floorEntry(snapshotId);
    return floor != null && snapshotId <= floor.getValue().lastSnapshotId()
        ? floor.getValue()
        : null;
  }

  long getPackedSnapshotId() {
    return packsByFirstSnapshotId.isEmpty()
        ? 0
        : packsByFirstSnapshotId.lastEntry().getValue().lastSnapshotId();
  }

  /** Adds a pack of level 0 that replaces {@code smallFileKeys}. */
  Outcome addPack(Pack pack, Collection<String> smallFileKeys, long entryId, long expiryMillis) {
    if (pack.firstSnapshotId() != getPackedSnapshotId() + 1) {
      return new Outcome.Refused(
          ErrorCode.CONFLICT, "snapshot " + pack.firstSnapshotId() + " is already packed");
    }
    packsByFirstSnapshotId.put(pack.firstSnapshotId(), pack);
    replacedFiles.addAll(
        ReplacedFiles.groupKeys(
            smallFileKeys, true, pack.firstSnapshotId(), entryId, expiryMillis));
    return new Outcome.Applied();
  }

  /** Only a merge changes a range's packs, and it raises their level, so a stale one is refused. */
  Outcome mergePacks(Pack merged, long entryId, long expiryMillis) {
    NavigableMap<Long, Pack> sources =
        packsByFirstSnapshotId.subMap(
            merged.firstSnapshotId(), true, merged.lastSnapshotId(), true);
    if (!sources.containsKey(merged.firstSnapshotId())
        || sources.lastEntry().getValue().lastSnapshotId() != merged.lastSnapshotId()
        || sources.values().stream().anyMatch(source -> source.level() != merged.level() - 1)) {
      return new Outcome.Refused(
          ErrorCode.CONFLICT,
          "snapshots %d to %d are not whole packs of level %d"
              .formatted(merged.firstSnapshotId(), merged.lastSnapshotId(), merged.level() - 1));
    }
    if (merged.level() <= Pack.MAX_FILE_LEVEL) {
      // Each source has its own records, so that a pin keeps none that starts after its snapshot.
      for (Pack source : sources.values()) {
        replacedFiles.addAll(
            ReplacedFiles.groupKeys(
                source.listKeys(), false, source.firstSnapshotId(), entryId, expiryMillis));
      }
    }
    sources.clear();
    packsByFirstSnapshotId.put(merged.firstSnapshotId(), merged);
    return new Outcome.Applied();
  }

  /** Returns false if the pack was merged or rewritten meanwhile. */
  boolean tryRewrite(
      String previousIndexKey,
      Pack pack,
      List<String> replacedKeys,
      long entryId,
      long expiryMillis) {
    long firstId = pack.firstSnapshotId();
    Pack previous = packsByFirstSnapshotId.get(firstId);
    if (previous == null || !previous.indexKey().equals(previousIndexKey)) {
      return false;
    }
    packsByFirstSnapshotId.put(firstId, pack);
    replacedFiles.addAll(
        ReplacedFiles.groupKeys(replacedKeys, false, firstId, entryId, expiryMillis));
    return true;
  }

  /** Returns whether {@code pin} keeps a file for whose deletion the last erasure waits. */
  boolean blocksErasure(Hold pin, Erasures erasures) {
    return replacedFiles.stream()
        .anyMatch(
            files -> erasures.awaitsDeletion(files) && files.selectPinned(List.of(pin)) != null);
  }

  /**
   * Forgets the replaced files that cleanup can now delete. For those with erased values, the grace
   * period ends when the orphan boundary passes the last rewrite.
   */
  void expire(long logTimeMillis, long orphanBoundary, List<Hold> pins, Erasures erasures) {
    boolean endsGrace = orphanBoundary > erasures.rewriteSnapshotId();
    List<ReplacedFiles> remaining =
        replacedFiles.stream()
            .map(
                files ->
                    (files.expiryLogTimeMillis() > logTimeMillis
                                && !(endsGrace && erasures.awaitsDeletion(files)))
                            || files.maxBaseSnapshotId() >= orphanBoundary
                        ? files
                        : files.selectPinned(pins))
            .filter(Objects::nonNull)
            .toList();
    replacedFiles.clear();
    replacedFiles.addAll(remaining);
  }
}
