package io.snaproll.lake.datafile;

import io.snaproll.lake.Command;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.TablePurges;
import io.snaproll.runtime.Interrupts;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of a purge: writes indexes of a pack and its descendants that lack the files of purged
 * tables. A file has one table, so no event is copied. One thread uses it, once.
 */
public final class PackPurger {
  /** Bounds the log entry, and the time for which the step's base must stay acceptable. */
  private static final int MAX_REPLACED_KEY_COUNT = 256;

  private final ObjectStore store;
  private final TablePurges purges;
  private final Set<String> cleanIndexKeys;
  private final long baseSnapshotId;
  private final LongSupplier randomIds;
  private final List<String> replacedKeys = new ArrayList<>();

  /** {@code cleanIndexKeys} receives and names the packs with children that have no such file. */
  public PackPurger(
      ObjectStore store,
      TablePurges purges,
      Set<String> cleanIndexKeys,
      long baseSnapshotId,
      LongSupplier randomIds) {
    this.store = store;
    this.purges = purges;
    this.cleanIndexKeys = cleanIndexKeys;
    this.baseSnapshotId = baseSnapshotId;
    this.randomIds = randomIds;
  }

  /** Returns null if none of the state's {@code roots} has such a file. Blocks on the store. */
  public Command.@Nullable RemovePurgedFiles rewriteNextPack(List<Pack> roots) throws IOException {
    for (Pack root : roots) {
      Pack rewritten = rewritePack(root);
      if (!rewritten.equals(root)) {
        return new Command.RemovePurgedFiles(root.indexKey(), rewritten, replacedKeys);
      }
    }
    return null;
  }

  private Pack rewritePack(Pack pack) throws IOException {
    List<EventFile> files = pack.files().stream().filter(this::isKept).toList();
    boolean hasChildren = pack.level() > Pack.MAX_FILE_LEVEL;
    if (replacedKeys.size() >= MAX_REPLACED_KEY_COUNT
        || (hasChildren ? cleanIndexKeys.contains(pack.indexKey()) : files.equals(pack.files()))) {
      return pack;
    }
    Interrupts.checkNotInterrupted();
    PackIndex index = PackIndex.read(store, pack);
    List<Pack> children = new ArrayList<>();
    for (Pack child : index.children()) {
      children.add(rewritePack(child));
    }
    if (hasChildren && children.equals(index.children())) {
      cleanIndexKeys.add(pack.indexKey());
      return pack;
    }
    String indexKey = DataKeys.formatPackIndex(pack.level(), baseSnapshotId, randomIds.getAsLong());
    new PackIndex(children, index.segments().stream().map(this::removeSlices).toList())
        .write(store, indexKey);
    replacedKeys.add(pack.indexKey());
    pack.files().stream()
        .filter(file -> !isKept(file))
        .forEach(file -> replacedKeys.add(file.key()));
    return new Pack(
        pack.level(),
        pack.firstSnapshotId(),
        pack.lastSnapshotId(),
        pack.firstCommitTimeMillis(),
        children.stream().mapToLong(Pack::rowCount).sum()
            + files.stream().mapToLong(EventFile::rowCount).sum(),
        indexKey,
        files);
  }

  private PackIndex.Segment removeSlices(PackIndex.Segment segment) {
    return segment.withSlices(
        segment.slices().stream().filter(slice -> isKept(slice.file())).toList());
  }

  private boolean isKept(EventFile file) {
    return !purges.contains(file.tableId());
  }
}
