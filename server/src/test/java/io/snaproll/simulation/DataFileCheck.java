package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;

import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Snapshot;
import java.util.HashMap;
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
  void recordCommand(Command command) {
    if (command instanceof Command.AddPack(Pack pack)) {
      addPack(pack);
    } else if (command instanceof Command.MergePacks(Pack pack)) {
      scheduler.count(
          pack.level() > Pack.MAX_FILE_LEVEL
              ? Coverage.PACK_WITH_CHILDREN
              : Coverage.PACK_CONCATENATION);
      addPack(pack);
    }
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
        ageMicros >= graceMicros,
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
                  contentsByLiveKey.remove(key);
                  replacementsByKey.put(
                      key,
                      new Replacement(content, state.getLatest().id(), scheduler.getNowMicros()));
                }
              });
    }
    pack.listKeys().forEach(key -> addKey(key, new Content(pack.level(), pack.firstSnapshotId())));
  }

  private void addKey(String key, Content content) {
    scheduler.check(storage.isDurable(key), "%s was committed but is not durable", key);
    contentsByLiveKey.put(key, content);
  }
}
