package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;

import io.snaproll.lake.Command;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Hold;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotKeys;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a committed file is durable, and is deleted only after it was replaced, its grace
 * period has passed in true time, and no pin from before the replacement includes its events. It
 * tracks every key, unlike the state.
 */
final class DataFileCheck {
  private record Content(int level, long firstSnapshotId) {}

  private record Replacement(Content content, long snapshotId, long timeMicros) {}

  private static final int SMALL_FILE_LEVEL = -1;

  private final Scheduler scheduler;
  private final Storage storage;
  private final LakeState state;
  private final long graceMicros;
  private final Map<String, Content> contentsByLiveKey = new HashMap<>();
  private final Map<String, Replacement> replacementsByKey = new HashMap<>();

  DataFileCheck(Scheduler scheduler, Storage storage, LakeState state, LakeConfig config) {
    this.scheduler = scheduler;
    this.storage = storage;
    this.state = state;
    graceMicros = config.replacedFileGraceMillis() * MILLISECOND;
  }

  void recordSmallFiles(Snapshot snapshot) {
    Content content = new Content(SMALL_FILE_LEVEL, snapshot.id());
    snapshot.files().forEach(file -> addKey(file.file().key(), content));
  }

  /** Records a command that the newest entry applied. */
  void recordCommand(Command command) throws IOException {
    if (command instanceof Command.AddPack(Pack pack)) {
      addPack(pack);
    } else if (command instanceof Command.MergePacks(Pack pack)) {
      scheduler.count(
          pack.level() > Pack.MAX_FILE_LEVEL
              ? Coverage.PACK_WITH_CHILDREN
              : Coverage.PACK_CONCATENATION);
      addPack(pack);
    } else if (command instanceof Command.RewritePack rewrite
        && state.listPacks().contains(rewrite.pack())) {
      replacePack(rewrite.replacedKeys(), rewrite.pack());
    } else if (command instanceof Command.RemovePurgedFiles removal
        && state.listPacks().contains(removal.pack())) {
      scheduler.count(Coverage.PURGED_FILES_REMOVED);
      replacePack(removal.replacedKeys(), removal.pack());
    }
  }

  private void replacePack(List<String> replacedKeys, Pack pack) throws IOException {
    replacedKeys.forEach(this::replaceKey);
    PackIndex.listRecursively(storage, List.of(pack), Long.MAX_VALUE).forEach(this::addKeys);
  }

  void checkDeletion(String key) {
    scheduler.check(
        !contentsByLiveKey.containsKey(key), "%s was deleted while the log references it", key);
    Replacement replacement = replacementsByKey.get(key);
    if (replacement == null) {
      scheduler.count(Coverage.ORPHAN_DELETED);
      return;
    }
    scheduler.count(
        replacement.content.level == SMALL_FILE_LEVEL
            ? Coverage.DATA_FILE_DELETED
            : Coverage.REPLACED_PACK_DELETED);
    long ageMicros = scheduler.getNowMicros() - replacement.timeMicros;
    scheduler.check(
        ageMicros >= graceMicros || isAwaitedByErasure(replacement),
        "%s was deleted %d us after its replacement, with a grace period of %d us",
        key,
        ageMicros,
        graceMicros);
    for (Hold pin : state.getRetention().pins()) {
      scheduler.check(
          pin.createSnapshotId() >= replacement.snapshotId
              || pin.snapshotId() < replacement.content.firstSnapshotId,
          "%s was deleted under %s",
          key,
          pin);
    }
  }

  private void addPack(Pack pack) {
    if (pack.level() <= Pack.MAX_FILE_LEVEL) {
      Map.copyOf(contentsByLiveKey)
          .forEach(
              (key, content) -> {
                if (content.level < pack.level()
                    && content.firstSnapshotId >= pack.firstSnapshotId()
                    && content.firstSnapshotId <= pack.lastSnapshotId()) {
                  replaceKey(key);
                }
              });
    }
    addKeys(pack);
  }

  /** An erasure ends the grace period of all files of a replacement that may have its values. */
  private boolean isAwaitedByErasure(Replacement replacement) {
    Erasures erasures = state.getErasures();
    return replacement.snapshotId <= erasures.rewriteSnapshotId()
        || (replacement.content.level == SMALL_FILE_LEVEL
            && replacementsByKey.entrySet().stream()
                .filter(other -> other.getValue().snapshotId == replacement.snapshotId)
                .anyMatch(
                    other -> SnapshotKeys.parse(other.getKey()) < erasures.cutoffSnapshotId()));
  }

  private void replaceKey(String key) {
    replacementsByKey.put(
        key,
        new Replacement(
            contentsByLiveKey.remove(key), state.getLatest().id(), scheduler.getNowMicros()));
  }

  private void addKeys(Pack pack) {
    pack.listKeys().forEach(key -> addKey(key, new Content(pack.level(), pack.firstSnapshotId())));
  }

  private void addKey(String key, Content content) {
    scheduler.check(storage.isDurable(key), "%s was committed but is not durable", key);
    contentsByLiveKey.put(key, content);
  }
}
