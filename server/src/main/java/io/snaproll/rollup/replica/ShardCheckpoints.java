package io.snaproll.rollup.replica;

import static com.google.common.base.Preconditions.checkArgument;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.Lake;
import io.snaproll.lake.SnapshotKeys;
import io.snaproll.rollup.LegacyCheckpoint;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Checkpoint}s in the lake, and what this instance has seen of them. A snapshot is
 * <em>covered</em> if the first checkpoint at or after it can be read at it, and has all its views
 * if it is tagged. A checkpoint that is corrupt, of another lake or of release 2, or has lost a
 * segment, is deleted. Thread-safe; methods that throw IOException block.
 */
final class ShardCheckpoints {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCheckpoints.class);
  private static final String PREFIX = "checkpoints/";
  private static final StoredFormat FORMAT = new StoredFormat("shard-checkpoint", 4);

  /** Its writer could count a snapshot twice, and the chains that extend such a one look intact. */
  private static final StoredFormat UNTRUSTED_FORMAT = new StoredFormat("shard-checkpoint", 3);

  private static final StoredFormat LEGACY_FORMAT = new StoredFormat("shard-checkpoint", 2);

  /**
   * @param legacyContent null, or the compressed {@link LegacyCheckpoint} that stands for the
   *     segments of {@code checkpoint}
   */
  record Stored(Checkpoint checkpoint, byte @Nullable [] legacyContent) {}

  private final Lake lake;
  private final LongPredicate isHeld;

  /** By shard, the listed snapshot ids, each with its checkpoint if that has been read. */
  private final List<ConcurrentNavigableMap<Long, Optional<Checkpoint>>> known = new ArrayList<>();

  ShardCheckpoints(Lake lake, LongPredicate isHeld) {
    this.isHeld = isHeld;
    this.lake = lake;
    for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
      known.add(
          new ConcurrentSkipListMap<>(
              Map.of(0L, Optional.of(Checkpoint.createInitial(lake.config(), shardId)))));
    }
  }

  void listAllShards() throws IOException {
    List<List<Long>> earlierIds = known.stream().map(ids -> List.copyOf(ids.keySet())).toList();
    Map<String, List<String>> keysByPrefix =
        SnapshotKeys.list(lake.store(), PREFIX).stream()
            .collect(Collectors.groupingBy(key -> key.substring(0, key.lastIndexOf('/') + 1)));
    for (int shardId = 0; shardId < known.size(); shardId++) {
      recordListing(
          shardId,
          earlierIds.get(shardId),
          keysByPrefix.getOrDefault(getPrefix(shardId), List.of()));
    }
  }

  void listShard(int shardId) throws IOException {
    List<Long> earlierIds = List.copyOf(getIds(shardId));
    recordListing(shardId, earlierIds, SnapshotKeys.list(lake.store(), getPrefix(shardId)));
  }

  /** Returns a live view of the snapshot ids that have a checkpoint, which include 0. */
  NavigableSet<Long> getIds(int shardId) {
    return known.get(shardId).navigableKeySet();
  }

  long findFloorId(int shardId, long snapshotId) {
    return getIds(shardId).headSet(snapshotId, true).last();
  }

  /**
   * Returns the newest checkpoint up to {@code maxId} that is not known to lack a view of {@code
   * targetId}.
   */
  long findFloorIdWithViews(int shardId, long maxId, long targetId) {
    for (long id : getIds(shardId).headSet(maxId, true).descendingSet()) {
      Checkpoint checkpoint = findKnown(shardId, id);
      if (checkpoint == null || keepsViewsOf(checkpoint, targetId)) {
        return id;
      }
    }
    return 0;
  }

  /** Returns whether a replay from {@code checkpoint} has every view of {@code snapshotId}. */
  boolean keepsViewsOf(Checkpoint checkpoint, long snapshotId) {
    return lake.catalog().getVersions().keepsViewsOf(checkpoint.schemaVersion(), snapshotId);
  }

  /**
   * Returns whether a checkpoint of {@code schemaVersion} has the views that a snapshot is read
   * with.
   */
  boolean hasReadableViews(int schemaVersion, long snapshotId) {
    return lake.catalog().getVersions().keepsViewsOf(schemaVersion, snapshotId)
        || !isHeld(snapshotId);
  }

  boolean isHeld(long snapshotId) {
    return isHeld.test(snapshotId);
  }

  /** Returns a checkpoint as it was last read or written, or null. */
  @Nullable Checkpoint findKnown(int shardId, long snapshotId) {
    return known.get(shardId).getOrDefault(snapshotId, Optional.empty()).orElse(null);
  }

  /** Returns for each shard the newest checkpoint that has been read or written. */
  List<Checkpoint> listNewestKnown() {
    return known.stream()
        .flatMap(
            checkpoints ->
                checkpoints.descendingMap().values().stream()
                    .filter(Optional::isPresent)
                    .findFirst()
                    .flatMap(found -> found)
                    .stream())
        .toList();
  }

  /** Like {@link #findKnown}, but reads a checkpoint that has not been read. */
  @Nullable Checkpoint findOrRead(int shardId, long snapshotId) throws IOException {
    if (findKnown(shardId, snapshotId) == null) {
      var _ = read(shardId, snapshotId);
    }
    return findKnown(shardId, snapshotId);
  }

  /** A checkpoint that has not been read is taken to cover all snapshots since the previous one. */
  boolean seemsCovered(int shardId, long snapshotId) {
    Map.Entry<Long, Optional<Checkpoint>> ceiling = known.get(shardId).ceilingEntry(snapshotId);
    return ceiling != null
        && ceiling.getValue().map(checkpoint -> covers(checkpoint, snapshotId)).orElse(true);
  }

  /** Like {@link #seemsCovered}, but reads the checkpoint unless it is known to cover it. */
  boolean isCovered(int shardId, long snapshotId) throws IOException {
    for (long id : getIds(shardId).tailSet(snapshotId, true)) {
      Checkpoint checkpoint = findKnown(shardId, id);
      if (checkpoint != null && covers(checkpoint, snapshotId)) {
        return true;
      }
      Stored stored = read(shardId, id);
      if (stored != null) {
        return covers(stored.checkpoint, snapshotId);
      }
    }
    return false;
  }

  private boolean covers(Checkpoint checkpoint, long snapshotId) {
    return checkpoint.firstSnapshotId() <= snapshotId
        && hasReadableViews(checkpoint.schemaVersion(), snapshotId);
  }

  /**
   * Returns null if it is missing or corrupt. The read is durable, because deletions follow from
   * it.
   */
  @Nullable Stored read(int shardId, long snapshotId) throws IOException {
    if (snapshotId == 0) {
      return new Stored(Checkpoint.createInitial(lake.config(), shardId), null);
    }
    byte[] object = lake.store().getDurable(getKey(shardId, snapshotId));
    if (object == null) {
      known.get(shardId).remove(snapshotId);
      return null;
    }
    try {
      Stored stored = decode(shardId, snapshotId, object);
      known.get(shardId).put(snapshotId, Optional.of(stored.checkpoint));
      return stored;
    } catch (CorruptDataException e) {
      deleteCorrupt(shardId, snapshotId, e);
      return null;
    }
  }

  /**
   * Leaves an intact checkpoint of the same snapshot in place unless it lacks a view of {@code
   * targetId}, because the segments of a writer that was paused may have been deleted as garbage.
   *
   * @throws IllegalStateException if that one has other cells, in which case it is deleted
   */
  void write(Checkpoint checkpoint, long targetId) throws IOException {
    write(checkpoint, targetId, _ -> false);
  }

  /** Like {@link #write(Checkpoint, long)}, but also replaces one that {@code isObsolete}. */
  void write(Checkpoint checkpoint, long targetId, Predicate<Checkpoint> isObsolete)
      throws IOException {
    checkArgument(checkpoint.hasOrderedSegments(), "the segments of %s overlap", checkpoint);
    String key = getKey(checkpoint.shardId(), checkpoint.snapshotId());
    byte[] content = Json.encode(FORMAT, checkpoint);
    if (!lake.store().putIfAbsent(key, content)) {
      Stored existing = read(checkpoint.shardId(), checkpoint.snapshotId());
      if (existing != null && existing.legacyContent == null) {
        checkEqualSums(existing.checkpoint, checkpoint);
        if (keepsViewsOf(existing.checkpoint, targetId) && !isObsolete.test(existing.checkpoint)) {
          return;
        }
      }
      lake.store().put(key, content);
    }
    known.get(checkpoint.shardId()).put(checkpoint.snapshotId(), Optional.of(checkpoint));
  }

  /** Neither is known to be right, so the lake keeps neither, and this node must not serve on. */
  private void checkEqualSums(Checkpoint existing, Checkpoint written) throws IOException {
    Schema schema = lake.schema();
    if (existing.schemaVersion() <= schema.version()
        && !ShardEncoder.haveEqualSums(schema, existing.segments(), written.segments())) {
      String message =
          "two writers disagree on the cells of shard_id=%d at snapshot=%d; run verify"
              .formatted(written.shardId(), written.snapshotId());
      deleteCorrupt(written.shardId(), written.snapshotId(), new CorruptDataException(message));
      throw new IllegalStateException(message);
    }
  }

  /** Deletes the checkpoints that have been read and still have a lost segment. */
  void deleteWithSegment(int shardId, String segmentKey, CorruptDataException cause)
      throws IOException {
    for (long id : getIds(shardId)) {
      Checkpoint checkpoint = findKnown(shardId, id);
      Stored stored =
          checkpoint != null && checkpoint.hasSegment(segmentKey) ? read(shardId, id) : null;
      if (stored != null && stored.checkpoint.hasSegment(segmentKey)) {
        deleteCorrupt(shardId, id, cause);
      }
    }
  }

  void deleteCorrupt(int shardId, long snapshotId, CorruptDataException cause) throws IOException {
    String key = getKey(shardId, snapshotId);
    LOG.atWarn()
        .addKeyValue("key", key)
        .addKeyValue("error", cause.getMessage())
        .log("Deleting a corrupt shard checkpoint");
    lake.store().delete(key);
    known.get(shardId).remove(snapshotId);
  }

  static String getKey(int shardId, long snapshotId) {
    return getPrefix(shardId) + SnapshotKeys.format(snapshotId);
  }

  Stored decode(int shardId, long snapshotId, byte[] object) throws CorruptDataException {
    String key = getKey(shardId, snapshotId);
    String lakeId = lake.config().findWriterId(snapshotId);
    StoredFormat format = StoredFormat.detect(FORMAT.name(), key, object);
    if (format.equals(UNTRUSTED_FORMAT)) {
      throw new CorruptDataException(
          key + " is of release 2, which could count a snapshot twice; the events replace it");
    }
    if (format.equals(LEGACY_FORMAT)) {
      return new Stored(
          new Checkpoint(lakeId, shardId, snapshotId, snapshotId, 0, List.of()),
          LEGACY_FORMAT.unwrap(key, object));
    }
    Checkpoint checkpoint = Json.decode(FORMAT, key, object, Checkpoint.class);
    if (!lakeId.equals(checkpoint.lakeId())
        || checkpoint.shardId() != shardId
        || checkpoint.snapshotId() != snapshotId) {
      throw new CorruptDataException(
          "%s is of lake_id=%s, shard_id=%d at snapshot=%d"
              .formatted(key, checkpoint.lakeId(), checkpoint.shardId(), checkpoint.snapshotId()));
    }
    return new Stored(checkpoint, null);
  }

  /**
   * A listing shows a deletion only for {@code earlierIds}, which were known when it began. Another
   * thread may since have written the checkpoint from which the next one must continue.
   */
  private void recordListing(int shardId, List<Long> earlierIds, List<String> keys) {
    Set<Long> ids = keys.stream().map(SnapshotKeys::parse).collect(Collectors.toSet());
    ids.forEach(id -> known.get(shardId).putIfAbsent(id, Optional.empty()));
    earlierIds.stream().filter(id -> id != 0 && !ids.contains(id)).forEach(getIds(shardId)::remove);
  }

  private static String getPrefix(int shardId) {
    return PREFIX + shardId + "/";
  }
}
