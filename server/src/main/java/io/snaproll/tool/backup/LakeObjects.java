package io.snaproll.tool.backup;

import io.snaproll.lake.Manifest;
import io.snaproll.lake.Pack;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.store.ObjectStore;
import io.snaproll.tool.backup.ObjectCopier.Item;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Lists the objects that a backup or a restore copies. Every listing blocks on the store. */
final class LakeObjects {
  /** A checkpoint is written after what it needs, so it is listed before that. */
  private static final List<String> DERIVED_PREFIXES =
      List.of("checkpoints/", "rollups/", "index/", "changelog/");

  private LakeObjects() {}

  static List<String> listDerivedKeys(ObjectStore store) throws IOException {
    List<String> keys = new ArrayList<>(SnapshotKeys.list(store, "index/"));
    keys.removeIf(key -> !isIndexManifest(key));
    for (String prefix : DERIVED_PREFIXES) {
      SnapshotKeys.list(store, prefix).stream()
          .filter(key -> !isIndexManifest(key) && !key.contains("/uploads/"))
          .forEach(keys::add);
    }
    return keys;
  }

  static List<String> listStoredKeys(ObjectStore store) throws IOException {
    List<String> keys = listDerivedKeys(store);
    keys.addAll(SnapshotKeys.list(store, DataKeys.PREFIX));
    return keys;
  }

  /** Returns whether another replica may write other content to {@code key}. */
  static boolean isReplaceable(String key) {
    return key.startsWith("checkpoints/") || isIndexManifest(key);
  }

  static List<Item> listSmallFiles(Manifest manifest) {
    return manifest.listUnpackedSnapshots().stream()
        .flatMap(snapshot -> snapshot.files().stream())
        .map(committed -> new Item(committed.file().key(), committed.file()))
        .toList();
  }

  /** Returns the newest packs first, because a merge replaces those soonest. */
  static List<Item> listPackedFiles(ObjectStore store, Manifest manifest) throws IOException {
    List<Item> items = new ArrayList<>();
    for (Pack pack : PackIndex.listRecursively(store, manifest.packs(), Long.MAX_VALUE)) {
      items.add(new Item(pack.indexKey(), null));
      pack.files().forEach(file -> items.add(new Item(file.key(), file)));
    }
    return items.reversed();
  }

  static List<Item> toItems(List<String> keys) {
    return keys.stream().map(key -> new Item(key, null)).toList();
  }

  private static boolean isIndexManifest(String key) {
    return key.startsWith("index/") && key.contains("/manifests/");
  }
}
