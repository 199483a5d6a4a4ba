package io.snaproll.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.SnapshotKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Checks the order in which nodes write and delete derived data. The cluster rebuilds whatever is
 * missing, so a defect here would show in no answer, only in the time of a recovery.
 */
final class DerivedDataCheck implements Storage.Listener {
  private static final StoredFormat CHECKPOINT_FORMAT = new StoredFormat("shard-checkpoint", 4);

  private record Position(int bucketId, long snapshotId) {
    static Position parse(String key) {
      return new Position(Integer.parseInt(key.split("/", -1)[1]), SnapshotKeys.parse(key));
    }
  }

  private final Scheduler scheduler;
  private final History history;
  private final Storage storage;
  private final Set<Position> segmentEnds = new HashSet<>();
  private final Map<Integer, RangeSet<Long>> loggedChunksByBucketId = new HashMap<>();
  private final Map<String, JsonNode> manifests = new HashMap<>();
  private final List<Machine> machines;

  /** By node, the held snapshots that it knew of at the start of its last collection. */
  private final Map<String, long[]> knownHeldIdsByNodeId = new HashMap<>();

  /** By checkpoint, those of each node that has requested its deletion. */
  private final Multimap<String, long[]> knownHeldIdsByKey = ArrayListMultimap.create();

  private boolean damaged;

  DerivedDataCheck(Scheduler scheduler, History history, Storage storage, List<Machine> machines) {
    this.machines = machines;
    this.storage = storage;
    this.scheduler = scheduler;
    this.history = history;
  }

  /** From now on a node may delete a checkpoint because it is corrupt. */
  void recordDamage() {
    damaged = true;
  }

  @Override
  public void onDurable(String key, byte[] content) {
    if (key.startsWith("changelog/")) {
      addSegment(key);
    } else if (key.startsWith("index/generation-") && key.contains("/manifests/")) {
      checkGenerationCheckpoint(key);
    } else if (key.startsWith("index/") && key.contains("/manifests/")) {
      scheduler.check(hasSegment(Position.parse(key)), "%s is ahead of the change log", key);
      checkContinuity(key, Position.parse(key), 0);
    } else if (key.startsWith("checkpoints/")) {
      try {
        manifests.put(key, Json.decode(CHECKPOINT_FORMAT, key, content, JsonNode.class));
      } catch (CorruptDataException e) {
        scheduler.check(damaged, "%s is invalid: %s", key, e);
      }
    }
  }

  /** A generation writes no change log before it publishes, nor once it is retired. */
  private void checkGenerationCheckpoint(String key) {
    long generationId = Long.parseLong(key.split("[/-]", -1)[2]);
    Position end = Position.parse(key.replaceFirst("generation-\\d+/", ""));
    FullRebuild rebuild = history.getState().getFullRebuild();
    boolean isPublished =
        generationId == rebuild.generationId() && end.snapshotId() > rebuild.switchSnapshotId();
    scheduler.check(
        !isPublished || rebuild.hasRetired(generationId) || hasSegment(end),
        "%s is ahead of the change log",
        key);
    if (isPublished && !rebuild.hasRetired(generationId)) {
      checkContinuity(key, end, rebuild.switchSnapshotId());
    }
  }

  private void addSegment(String key) {
    Position end = Position.parse(key);
    segmentEnds.add(end);
    String[] bounds = key.substring(key.lastIndexOf('/') + 1).split("[.-]", -1);
    loggedChunksByBucketId
        .computeIfAbsent(end.bucketId(), _ -> TreeRangeSet.create())
        .add(
            Range.closedOpen(
                toChunkId(Long.parseLong(bounds[2]), Integer.parseInt(bounds[3])),
                toChunkId(end.snapshotId() + 1, Integer.parseInt(bounds[1]))));
  }

  /** A replica leaves out what the other has written, and together they must leave no hole. */
  private void checkContinuity(String key, Position end, long publishStartId) {
    long startId =
        Math.max(publishStartId, history.getBucketLayout().getStartSnapshotId(end.bucketId()));
    if (startId < end.snapshotId()) {
      RangeSet<Long> chunkIds = loggedChunksByBucketId.get(end.bucketId());
      scheduler.check(
          chunkIds != null
              && chunkIds.encloses(
                  Range.closedOpen(toChunkId(startId + 1, 0), toChunkId(end.snapshotId() + 1, 0))),
          "%s follows a hole in the change log",
          key);
    }
  }

  private static long toChunkId(long snapshotId, int chunkIndex) {
    return (snapshotId << Integer.SIZE) + chunkIndex;
  }

  @Override
  public void onDeleted(String key) {
    if (key.startsWith("changelog/")) {
      // A segment can expire between its write and its sync.
      addSegment(key);
    } else if (key.startsWith("checkpoints/") && !damaged) {
      checkCheckpointDeletion(key);
    }
  }

  @Override
  public void onCollectionStarted(String nodeId) {
    // The task of a crashed machine can get here after the machine was removed.
    Machine machine =
        machines.stream()
            .filter(candidate -> candidate.getNodeId().equals(nodeId))
            .findAny()
            .orElse(null);
    knownHeldIdsByNodeId.remove(nodeId);
    if (machine != null && machine.hasNode()) {
      knownHeldIdsByNodeId.put(
          nodeId, machine.getCluster().state().getRetention().listHeldSnapshotIds());
    }
  }

  @Override
  public void onDeleteRequested(String nodeId, String key) {
    if (key.startsWith("checkpoints/") && knownHeldIdsByNodeId.containsKey(nodeId)) {
      knownHeldIdsByKey.put(key, knownHeldIdsByNodeId.get(nodeId));
    }
  }

  /** An expired snapshot can be tagged after a collection has found its checkpoint unneeded. */
  private boolean wasTaggedAfterCollectionStart(long snapshotId, String key) {
    return history.wasRebuilt(snapshotId)
        && knownHeldIdsByKey.get(key).stream().anyMatch(ids -> !Longs.contains(ids, snapshotId));
  }

  /** A late manifest, whose segments have expired, may go if the intact one after it remains. */
  private void checkCheckpointDeletion(String key) {
    NavigableMap<Long, String> intactKeys = new TreeMap<>();
    storage.list(key.substring(0, key.lastIndexOf('/') + 1)).stream()
        .filter(this::isIntact)
        .forEach(listed -> intactKeys.put(SnapshotKeys.parse(listed), listed));
    long deletedId = SnapshotKeys.parse(key);
    long previousId = Objects.requireNonNullElse(intactKeys.lowerKey(deletedId), 0L);
    Map.Entry<Long, String> next = intactKeys.higherEntry(deletedId);
    JsonNode successor = next == null || isIntact(key) ? null : manifests.get(next.getValue());
    long coveredId =
        successor == null ? Long.MAX_VALUE : successor.path("first_snapshot_id").asLong();
    // A manifest that has lost a segment is of no use to a snapshot before its own.
    long firstId = isIntact(key) ? 0 : manifests.get(key).path("first_snapshot_id").asLong();
    scheduler.check(
        Arrays.stream(history.getState().getRetention().listHeldSnapshotIds())
            .filter(id -> !wasTaggedAfterCollectionStart(id, key))
            .noneMatch(id -> id > previousId && id >= firstId && id <= deletedId && id < coveredId),
        "%s was deleted while a pin or a tag holds one of its snapshots",
        key);
  }

  private boolean isIntact(String checkpointKey) {
    JsonNode manifest = manifests.get(checkpointKey);
    List<String> expiredKeys = history.getState().getExpiredSegments().keys();
    return manifest == null
        || manifest.findValuesAsString("key").stream()
            .allMatch(key -> storage.get(key) != null && !expiredKeys.contains(key));
  }

  /** Up to its split, a bucket may continue from a checkpoint of its parent. */
  private boolean hasSegment(Position end) {
    BucketLayout layout = history.getBucketLayout();
    return segmentEnds.contains(end)
        || (end.snapshotId() <= layout.getStartSnapshotId(end.bucketId())
            && hasSegment(new Position(layout.getParentId(end.bucketId()), end.snapshotId())));
  }
}
