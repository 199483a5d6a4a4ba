package io.snaproll.lake;

import static com.google.common.base.Preconditions.checkState;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commit log in the store: entries, the manifests that replace old entries, and the boundary.
 *
 * <p>Deleting entry N would let a paused writer create it again, or let a lagging reader take its
 * absence for the end of the log. So a boundary marker B is written before any entry up to B is
 * deleted, and every write and read of entry N is trusted only if the boundary is still below N
 * afterwards. Stateless and thread-safe; every method blocks on the store.
 */
public final class CommitLog {
  static final String ENTRY_PREFIX = StoreKeys.ENTRY_PREFIX;
  private static final String MANIFEST_PREFIX = "manifests/";
  private static final String BOUNDARY_PREFIX = StoreKeys.BOUNDARY_PREFIX;
  private static final String ENTRY_FORMAT = "log-entry";
  private static final String MANIFEST_FORMAT = "manifest";
  private static final int READ_BATCH_SIZE = 256;

  /** Spare manifests, with the entries after them, let a reader skip a corrupt one. */
  private static final int RETAINED_MANIFEST_COUNT = 3;

  /** Consecutive entries; {@code reachedEnd} means that the next one did not exist. */
  public record Entries(List<LogEntry> entries, boolean reachedEnd) {}

  private final Lake lake;
  private final ObjectStore store;
  private final LakeConfig config;
  private final SchemaCatalog catalog;

  public CommitLog(Lake lake) {
    this.lake = lake;
    store = lake.store();
    config = lake.config();
    catalog = lake.catalog();
  }

  /**
   * Returns true if {@code entry} is now durably part of the log. After false or an exception the
   * caller learns the log's content by reading it; the entry may turn out to be there.
   *
   * @param featureLevel that of the state before {@code entry}
   */
  public boolean tryAppend(LogEntry entry, int featureLevel) throws IOException {
    return store.putIfAbsent(
            getEntryKey(entry.snapshotId()), FeatureLevel.encode(ENTRY_FORMAT, featureLevel, entry))
        && readBoundary() < entry.snapshotId();
  }

  /** Like {@link #tryAppend(LogEntry, int)}, for a lake whose level was never raised. */
  public boolean tryAppend(LogEntry entry) throws IOException {
    return tryAppend(entry, FeatureLevel.resolveInitial(config));
  }

  /** Reads up to {@code maxCount} durable entries; returns null if the first one has expired. */
  public @Nullable Entries read(long firstSnapshotId, int maxCount) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    for (byte[] object : store.getDurableSeries(i -> getEntryKey(firstSnapshotId + i), maxCount)) {
      String key = getEntryKey(firstSnapshotId + entries.size());
      entries.add(FeatureLevel.decode(ENTRY_FORMAT, key, object, LogEntry.class));
    }
    return readBoundary() < firstSnapshotId
        ? new Entries(entries, entries.size() < maxCount)
        : null;
  }

  /**
   * Throws IllegalStateException if another program has replaced or deleted an entry that has not
   * expired.
   */
  public void checkEntryUnchanged(long snapshotId, long commitTimeMillis) throws IOException {
    String key = getEntryKey(snapshotId);
    byte[] object = store.get(key);
    checkState(
        (object != null
                && FeatureLevel.decode(ENTRY_FORMAT, key, object, LogEntry.class).commitTimeMillis()
                    == commitTimeMillis)
            || readBoundary() >= snapshotId,
        "log entry %s was replaced or deleted; %s",
        snapshotId,
        LogEntry.OVERWRITE_REMEDY);
  }

  /**
   * Like {@link #loadManifestState}, for a node whose last snapshot is {@code known}. Throws
   * IllegalStateException if the manifest's history has another snapshot with that id.
   */
  public LakeState loadLaterManifestState(Snapshot known) throws IOException {
    LakeState state = loadManifestState();
    try {
      checkState(
          state.getLatest().id() < known.id()
              || SnapshotTimeline.readRecordedTime(lake, state, known.id())
                  == known.commitTimeMillis(),
          "the newest manifest has another snapshot %s than this node; %s",
          known.id(),
          LogEntry.OVERWRITE_REMEDY);
    } catch (IOException _) {
      // The packs of an old manifest may have been replaced, which must not block its use.
    }
    return state;
  }

  /** Returns the state in the newest readable manifest, from which {@link #read} can continue. */
  public LakeState loadManifestState() throws IOException {
    long boundary = readBoundary();
    CorruptDataException corruption = null;
    for (String key : SnapshotKeys.list(store, MANIFEST_PREFIX).reversed()) {
      try {
        Manifest manifest =
            SnapshotKeys.parse(key) < boundary
                ? null
                : ManifestReader.read(store, key, MANIFEST_FORMAT);
        if (manifest != null) {
          return new LakeState(config, catalog, manifest);
        }
      } catch (CorruptDataException e) {
        corruption = e;
      }
    }
    if (boundary == 0) {
      return new LakeState(config, catalog, Manifest.createInitial(config));
    }
    if (readBoundary() > boundary) {
      return loadManifestState();
    }
    throw corruption != null
        ? corruption
        : new CorruptDataException(
            "%s has no manifest at or after snapshot %d"
                .formatted(store.locate(MANIFEST_PREFIX), boundary));
  }

  /** Returns a state that includes every entry committed before this call. */
  public LakeState loadLatestState() throws IOException {
    LakeState state = loadManifestState();
    while (true) {
      Entries batch = read(state.getLatest().id() + 1, READ_BATCH_SIZE);
      if (batch == null) {
        state = loadManifestState();
        continue;
      }
      for (LogEntry entry : batch.entries()) {
        String conflict = entry.findHistoryConflict(state.getLatest());
        if (conflict != null) {
          throw new CorruptDataException(conflict);
        }
        state.apply(entry);
      }
      if (batch.reachedEnd()) {
        return state;
      }
    }
  }

  /** Makes {@code manifest} the first state of a log that has no entries. */
  void startAt(Manifest manifest) throws IOException {
    writeManifest(manifest);
    store.putMarker(BOUNDARY_PREFIX + SnapshotKeys.format(manifest.snapshotId()));
  }

  public void writeManifest(Manifest manifest) throws IOException {
    ManifestWriter.write(
        store,
        MANIFEST_PREFIX + SnapshotKeys.format(manifest.snapshotId()),
        new StoredFormat(MANIFEST_FORMAT, FeatureLevel.resolve(config, manifest.rules())),
        manifest);
  }

  /**
   * Raises the boundary to the oldest retained manifest, and returns the keys of the entries,
   * manifests and markers that the caller may now delete, in any order.
   */
  public List<String> raiseBoundary() throws IOException {
    List<String> manifestKeys = SnapshotKeys.list(store, MANIFEST_PREFIX);
    int expiredCount = manifestKeys.size() - RETAINED_MANIFEST_COUNT;
    if (expiredCount < 0) {
      return List.of();
    }
    long boundary = SnapshotKeys.parse(manifestKeys.get(expiredCount));
    store.putMarker(BOUNDARY_PREFIX + SnapshotKeys.format(boundary));
    List<String> expiredKeys = new ArrayList<>(manifestKeys.subList(0, expiredCount));
    // The previous marker stays: a listing that overlaps this call may not show the new one.
    List<String> markerKeys = SnapshotKeys.list(store, BOUNDARY_PREFIX);
    expiredKeys.addAll(markerKeys.subList(0, Math.max(0, markerKeys.size() - 2)));
    for (String key : SnapshotKeys.list(store, ENTRY_PREFIX)) {
      if (SnapshotKeys.parse(key) <= boundary) {
        expiredKeys.add(key);
      }
    }
    return expiredKeys;
  }

  /** Returns whether an entry or a manifest before {@code snapshotId} still exists. */
  public boolean hasObjectBefore(long snapshotId) throws IOException {
    for (String prefix : List.of(MANIFEST_PREFIX, ENTRY_PREFIX)) {
      if (SnapshotKeys.list(store, prefix).stream()
          .anyMatch(key -> SnapshotKeys.parse(key) < snapshotId)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link ObjectStore#getBatchIntervalMillis}; it does not block. */
  public long getBatchIntervalMillis() {
    return store.getBatchIntervalMillis();
  }

  /** Returns the id of the last expired entry, or 0. */
  public long readBoundary() throws IOException {
    String markerKey = store.findLastMarker(BOUNDARY_PREFIX);
    return markerKey.isEmpty() ? 0 : SnapshotKeys.parse(markerKey);
  }

  /** Returns the key of the object whose write created a snapshot. */
  public static String getDefiningKey(long snapshotId) {
    return snapshotId == 0 ? Lake.CONFIG_KEY : getEntryKey(snapshotId);
  }

  private static String getEntryKey(long snapshotId) {
    return ENTRY_PREFIX + SnapshotKeys.format(snapshotId);
  }
}
