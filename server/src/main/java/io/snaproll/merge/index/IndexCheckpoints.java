package io.snaproll.merge.index;

import com.google.common.collect.Iterables;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The incremental checkpoints of one bucket's key index, below {@code index/<bucket>/}, or {@code
 * index/generation-<id>/<bucket>/} from the first {@link FullRebuild} on. An upload writes its
 * manifest to {@code uploads/}, which keeps expiry away from the files that it reuses, then its new
 * files to {@code files/}, and last the manifest to {@code manifests/}. Every name starts with the
 * snapshot id of the upload that created it. Thread-safe; every method blocks.
 */
public final class IndexCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCheckpoints.class);
  private static final StoredFormat FORMAT = new StoredFormat("index-checkpoint", 2);
  private static final String PREFIX = "index/";
  private static final Pattern KEY =
      Pattern.compile("index/(?:generation-(\\d{16})/)?(\\d{1,9})/.*");
  private static final int RETAINED_COUNT = 2;
  private static final int ERASURE_CHECK_ATTEMPT_COUNT = 3;

  /** Identifies the content of a local file. */
  public record FileDigest(String name, long sizeBytes, int checksum) {}

  public record StoredFile(String key, FileDigest digest) {}

  /** {@code erasureCount} is absent in release 1. See {@link RunLayout.Footer} for both. */
  public record Manifest(
      String lakeId,
      int bucketId,
      long snapshotId,
      List<StoredFile> files,
      Integer erasureCount,
      Long bulkSnapshotId) {
    public Manifest {
      bulkSnapshotId = Objects.requireNonNullElse(bulkSnapshotId, 0L);
      erasureCount = Objects.requireNonNullElse(erasureCount, 0);
    }
  }

  /** Writes one local file to the store. */
  public interface Uploader {
    void upload(StoredFile file) throws IOException;
  }

  /** Downloads a checkpoint; throws CorruptDataException if it is unusable. */
  public interface Loader {
    void load(Manifest manifest) throws IOException;
  }

  private final Lake lake;
  private final ObjectStore store;
  private final String lakeId;
  private final int bucketId;
  private final long generationId;
  private final String manifestPrefix;
  private final String uploadPrefix;
  private final String filePrefix;

  /** Addresses those of the current generation. */
  public IndexCheckpoints(Lake lake, int bucketId) {
    this(lake, bucketId, lake.catalog().getRebuild().findCurrentGenerationId());
  }

  /** An operator bucket has no generations. */
  public IndexCheckpoints(Lake lake, int bucketId, long generationId) {
    this.generationId = generationId;
    this.bucketId = bucketId;
    this.lake = lake;
    store = lake.store();
    lakeId = lake.config().findOriginId();
    String prefix =
        generationId == 0 || BucketLayout.isOperator(bucketId)
            ? PREFIX + bucketId
            : PREFIX + "generation-" + SnapshotKeys.format(generationId) + "/" + bucketId;
    manifestPrefix = prefix + "/manifests/";
    uploadPrefix = prefix + "/uploads/";
    filePrefix = prefix + "/files/";
  }

  /** Returns the keys that neither a bucket's newest two checkpoints nor a later upload needs. */
  public static List<String> listExpiredKeys(Lake lake) throws IOException {
    List<String> keys = new ArrayList<>();
    FullRebuild rebuild = lake.catalog().getRebuild();
    for (int bucketId : lake.getBucketLayout().streamIds().toArray()) {
      for (long id :
          BucketLayout.isOperator(bucketId) ? List.of(0L) : rebuild.listGenerationIds()) {
        new IndexCheckpoints(lake, bucketId, id).collectExpiredKeys(keys);
      }
    }
    if (rebuild.generationId() > 0) {
      SnapshotKeys.list(lake.store(), PREFIX).stream()
          .filter(key -> isRetired(key, rebuild))
          .forEach(keys::add);
    }
    return keys;
  }

  private static boolean isRetired(String key, FullRebuild rebuild) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        && !BucketLayout.isOperator(Integer.parseInt(matcher.group(2)))
        && rebuild.hasRetired(Long.parseLong(Objects.requireNonNullElse(matcher.group(1), "0")));
  }

  /** Returns whether an object that may have erased values awaits its deletion. */
  public static boolean hasExpiredKeyBeforeCutoff(Lake lake) throws IOException {
    long cutoffId = lake.catalog().getErasures().cutoffSnapshotId();
    return listExpiredKeys(lake).stream().anyMatch(key -> SnapshotKeys.parse(key) < cutoffId);
  }

  /**
   * Counts the key buckets that have checkpoints and no file from before an erasure, like the
   * operator buckets that are placed with them.
   */
  public static int countErasedBuckets(Lake lake, int erasureNumber) throws IOException {
    int count = 0;
    for (int bucketId = 0; bucketId < lake.getBucketLayout().countBuckets(); bucketId++) {
      boolean isErased = true;
      for (int id : lake.getBucketLayout().streamColocatedIds(bucketId).toArray()) {
        isErased = isErased && new IndexCheckpoints(lake, id).isErased(erasureNumber);
      }
      count += isErased ? 1 : 0;
    }
    return count;
  }

  /** A concurrent expiry fails an attempt, and among many buckets nearly every pass meets one. */
  private boolean isErased(int erasureNumber) throws IOException {
    for (int attempt = 0; attempt < ERASURE_CHECK_ATTEMPT_COUNT; attempt++) {
      if (hasOnlyErasedFiles(erasureNumber)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOnlyErasedFiles(int erasureNumber) throws IOException {
    Set<String> otherFileKeys = new HashSet<>(SnapshotKeys.list(store, filePrefix));
    List<String> manifestKeys = SnapshotKeys.list(store, manifestPrefix);
    for (String key : Iterables.concat(manifestKeys, SnapshotKeys.list(store, uploadPrefix))) {
      Manifest manifest = readManifest(key);
      if (manifest == null || manifest.erasureCount() < erasureNumber) {
        return false;
      }
      manifest.files().forEach(file -> otherFileKeys.remove(file.key()));
    }
    return !manifestKeys.isEmpty() && otherFileKeys.isEmpty();
  }

  /** Returns the snapshot id of the newest checkpoint at or before {@code maxSnapshotId}, or 0. */
  public long findSnapshotId(long maxSnapshotId) throws IOException {
    String key = findManifestKey(maxSnapshotId);
    return key == null ? 0 : SnapshotKeys.parse(key);
  }

  /** Returns the snapshot id of the oldest checkpoint, or 0. */
  public long findOldestSnapshotId() throws IOException {
    List<String> keys = SnapshotKeys.list(store, manifestPrefix);
    return keys.isEmpty() ? 0 : SnapshotKeys.parse(keys.getFirst());
  }

  /** Like {@link #findSnapshotId}, for the checkpoint that {@link #restore} would try first. */
  public long findRestorePoint(long maxSnapshotId) throws IOException {
    long snapshotId = findSnapshotId(maxSnapshotId);
    IndexCheckpoints parent = findParent();
    return snapshotId > 0 || parent == null
        ? snapshotId
        : parent.findRestorePoint(limitToSplit(maxSnapshotId));
  }

  /**
   * Stores a checkpoint, passing the files that the newest one lacks to {@code uploader}.
   *
   * @param selector returns the files of the checkpoint, given those of the newest one that exist
   */
  public void upload(
      long snapshotId,
      int erasureCount,
      long bulkSnapshotId,
      UnaryOperator<List<FileDigest>> selector,
      Uploader uploader)
      throws IOException {
    Map<FileDigest, StoredFile> reusable = findReusableFiles(erasureCount, bulkSnapshotId);
    String name = SnapshotKeys.format(snapshotId);
    List<StoredFile> files = new ArrayList<>();
    for (FileDigest digest : selector.apply(List.copyOf(reusable.keySet()))) {
      String key = "%s%s-%08x-%s".formatted(filePrefix, name, digest.checksum(), digest.name());
      files.add(reusable.getOrDefault(digest, new StoredFile(key, digest)));
    }
    byte[] manifest =
        Json.encode(
            FORMAT,
            new Manifest(lakeId, bucketId, snapshotId, files, erasureCount, bulkSnapshotId));
    store.put(uploadPrefix + name, manifest);
    for (StoredFile file : files) {
      if (!reusable.containsKey(file.digest())) {
        uploader.upload(file);
      }
    }
    store.put(manifestPrefix + name, manifest);
  }

  /**
   * Loads the newest valid checkpoint at or before {@code maxSnapshotId}, deleting the invalid ones
   * that it meets. Without one, a bucket that a split added uses those of its parent up to that
   * split.
   */
  public void restore(long maxSnapshotId, Loader loader) throws IOException {
    String key;
    while ((key = findManifestKey(maxSnapshotId)) != null) {
      Manifest manifest = readManifest(key);
      try {
        if (manifest != null) {
          loader.load(manifest);
          return;
        }
      } catch (CorruptDataException e) {
        LOG.atWarn()
            .addKeyValue("key", key)
            .addKeyValue("error", e.getMessage())
            .log("Deleting an index checkpoint");
      }
      store.delete(key);
    }
    IndexCheckpoints parent = findParent();
    if (parent != null) {
      parent.restore(limitToSplit(maxSnapshotId), loader);
    }
  }

  /**
   * Checks a download, whose digest is null if the object does not exist. A damaged object is
   * deleted, so that no later checkpoint reuses it.
   */
  public void verifyDownload(StoredFile file, @Nullable FileDigest actual) throws IOException {
    if (!file.digest().equals(actual)) {
      store.delete(file.key());
      throw new CorruptDataException(file.key() + " is missing or failed its checksum");
    }
  }

  private @Nullable IndexCheckpoints findParent() {
    BucketLayout layout = lake.getBucketLayout();
    return bucketId < layout.initialCount() || BucketLayout.isOperator(bucketId)
        ? null
        : new IndexCheckpoints(lake, layout.getParentId(bucketId), generationId);
  }

  private long limitToSplit(long snapshotId) {
    return Math.min(snapshotId, lake.getBucketLayout().getStartSnapshotId(bucketId));
  }

  private Map<FileDigest, StoredFile> findReusableFiles(int erasureCount, long bulkSnapshotId)
      throws IOException {
    Map<FileDigest, StoredFile> reusable = new LinkedHashMap<>();
    String key = findManifestKey(Long.MAX_VALUE);
    Manifest newest = key == null ? null : readManifest(key);
    if (newest != null
        && newest.erasureCount() == erasureCount
        && newest.bulkSnapshotId() == bulkSnapshotId) {
      Set<String> existingKeys = new HashSet<>(store.list(filePrefix));
      for (StoredFile file : newest.files()) {
        if (existingKeys.contains(file.key())) {
          reusable.put(file.digest(), file);
        }
      }
    }
    return reusable;
  }

  /**
   * An index that missed an erasure is before its cutoff, but its late upload may be the newest.
   */
  private void collectExpiredKeys(List<String> expiredKeys) throws IOException {
    long cutoffId = lake.catalog().getErasures().cutoffSnapshotId();
    List<String> manifestKeys = SnapshotKeys.list(store, manifestPrefix);
    if (manifestKeys.size() < RETAINED_COUNT && cutoffId == 0) {
      return;
    }
    long oldestSnapshotId =
        manifestKeys.size() < RETAINED_COUNT
            ? 0
            : SnapshotKeys.parse(manifestKeys.get(manifestKeys.size() - RETAINED_COUNT));
    // In this order, the upload of each listed file is listed too.
    List<String> fileKeys = SnapshotKeys.list(store, filePrefix);
    List<String> uploadKeys = SnapshotKeys.list(store, uploadPrefix);
    Set<String> referencedKeys = new HashSet<>();
    for (String key : Iterables.concat(manifestKeys, uploadKeys)) {
      Manifest manifest = SnapshotKeys.parse(key) < oldestSnapshotId ? null : readManifest(key);
      if (manifest != null) {
        referencedKeys.add(key);
        manifest.files().forEach(file -> referencedKeys.add(file.key()));
      }
    }
    for (String key : Iterables.concat(manifestKeys, uploadKeys, fileKeys)) {
      if (SnapshotKeys.parse(key) < Math.max(oldestSnapshotId, cutoffId)
          && !referencedKeys.contains(key)) {
        expiredKeys.add(key);
      }
    }
  }

  private @Nullable String findManifestKey(long maxSnapshotId) throws IOException {
    return SnapshotKeys.list(store, manifestPrefix).reversed().stream()
        .filter(key -> SnapshotKeys.parse(key) <= maxSnapshotId)
        .findFirst()
        .orElse(null);
  }

  /** Returns null if the manifest is missing, damaged or not the one that {@code key} names. */
  private @Nullable Manifest readManifest(String key) throws IOException {
    byte[] object = store.get(key);
    try {
      Manifest manifest = object == null ? null : Json.decode(FORMAT, key, object, Manifest.class);
      return manifest != null
              && manifest.lakeId().equals(lakeId)
              && manifest.bucketId() == bucketId
              && manifest.erasureCount() >= lake.catalog().getErasures().countRequired()
              && manifest.snapshotId() == SnapshotKeys.parse(key)
          ? manifest
          : null;
    } catch (CorruptDataException e) {
      LOG.atWarn().addKeyValue("error", e.getMessage()).log("Ignoring an index checkpoint");
      return null;
    }
  }
}
