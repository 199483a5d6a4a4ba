package io.snaproll.lake;

import io.snaproll.schema.Schema;
import io.snaproll.store.ObjectCache;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An initialized lake: its store, its settings and its compiled schemas. Snapshot 0 is empty.
 *
 * @param smallFileCache the event files that this process last wrote or merged
 */
public record Lake(
    ObjectStore store,
    LakeConfig config,
    SchemaCatalog catalog,
    ObjectCache smallFileCache,
    SizeThresholds thresholds) {
  public static final String CONFIG_KEY = "config";
  private static final String CONFIG_FORMAT = "lake-config";
  private static final String RESTORED_KEY = "restoration";
  private static final String RESTORED_FORMAT = "restoration";

  private record RestoredState(LakeConfig config, Manifest manifest) {}

  public Lake(
      ObjectStore store, LakeConfig config, SchemaCatalog catalog, ObjectCache smallFileCache) {
    this(store, config, catalog, smallFileCache, SizeThresholds.DEFAULT);
  }

  public Lake(ObjectStore store, LakeConfig config, SchemaCatalog catalog) {
    this(store, config, catalog, new ObjectCache(0));
  }

  /** {@code initialSchema} is the compiled schema of {@code config}. */
  public Lake(ObjectStore store, LakeConfig config, Schema initialSchema) {
    this(store, config, new SchemaCatalog(initialSchema));
  }

  /** Returns the newest schema of any state that was loaded from this instance. */
  public Schema schema() {
    return catalog.getVersions().getLatest();
  }

  /** Like {@link #schema}, for the buckets. */
  public BucketLayout getBucketLayout() {
    SchemaCatalog.Versions versions = catalog.getVersions();
    return new BucketLayout(
        config.bucketCount(), versions.history().splitSnapshotIds(), versions.stageSnapshotIds());
  }

  /** Creates a lake in {@code store}, which must not hold one. */
  public static Lake create(ObjectStore store, LakeConfig config) throws IOException {
    Lake lake = new Lake(store, config, config.schema().compile());
    checkAbsent(store);
    Location.checkUnused(store);
    lake.writeConfig();
    return lake;
  }

  /**
   * Completes a restored lake, whose store has the files of {@code state}, and returns its config.
   * Of concurrent or interrupted restores, the first that got here decides the config and the
   * state.
   */
  public LakeConfig publish(Manifest state) throws IOException {
    byte[] proposed =
        FeatureLevel.encode(
            RESTORED_FORMAT,
            FeatureLevel.resolve(config, state.rules()),
            new RestoredState(config, state));
    var _ = store.putIfAbsent(RESTORED_KEY, proposed);
    LakeConfig published = finishPublication(store);
    if (published == null) {
      throw new IOException(store.locate("") + " already holds a lake");
    }
    return published;
  }

  /** Completes a {@link #publish} that has begun and returns its config, or else returns null. */
  public static @Nullable LakeConfig finishPublication(ObjectStore store) throws IOException {
    byte[] object = store.get(RESTORED_KEY);
    if (object == null) {
      return null;
    }
    RestoredState restored =
        FeatureLevel.decode(RESTORED_FORMAT, RESTORED_KEY, object, RestoredState.class);
    try {
      if (exists(store)) {
        return null;
      }
      Lake lake = new Lake(store, restored.config, restored.config.schema().compile());
      new CommitLog(lake).startAt(restored.manifest);
      lake.writeConfig();
      return restored.config;
    } finally {
      if (exists(store)) {
        store.delete(RESTORED_KEY);
        Location.deleteClaim(store);
      }
    }
  }

  public static void checkAbsent(ObjectStore store) throws IOException {
    if (exists(store) || !store.list(CommitLog.ENTRY_PREFIX).isEmpty()) {
      throw new IOException(store.locate("") + " already holds a lake");
    }
    checkNoBackup(store);
  }

  private static void checkNoBackup(ObjectStore store) throws IOException {
    if (!SnapshotKeys.list(store, Backup.PREFIX).isEmpty()) {
      throw new IOException(
          store.locate("")
              + " holds a backup; `snaproll restore` creates a lake from it elsewhere");
    }
  }

  private void writeConfig() throws IOException {
    byte[] object = FeatureLevel.encode(CONFIG_FORMAT, FeatureLevel.resolveInitial(config), config);
    if (!store.putIfAbsent(CONFIG_KEY, object)) {
      throw new IOException(store.locate("") + " already holds a lake");
    }
  }

  public static boolean exists(ObjectStore store) throws IOException {
    return store.get(CONFIG_KEY) != null;
  }

  public static Lake open(ObjectStore store) throws IOException {
    byte[] object = store.getDurable(CONFIG_KEY);
    if (object == null) {
      checkNoBackup(store);
      throw new IOException(store.locate("") + " holds no lake; create one with `snaproll init`");
    }
    LakeConfig config = FeatureLevel.decode(CONFIG_FORMAT, CONFIG_KEY, object, LakeConfig.class);
    return new Lake(store, config, config.schema().compile());
  }
}
