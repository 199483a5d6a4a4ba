package io.snaproll.rollup.replica;

import com.google.common.primitives.Longs;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Retention;
import io.snaproll.merge.ChangeLog;
import io.snaproll.rollup.segment.SegmentReference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the checkpoints, segments and change logs that no restore and no retained snapshot needs,
 * now or later. It reads each checkpoint once, except while an erasure ends. One thread at a time
 * uses it.
 */
final class CheckpointGarbage {
  /** Bounds the log entry of one collection. */
  private static final int MAX_SEGMENT_COUNT = 4_096;

  private final Lake lake;
  private final Set<Long> heldSnapshotIds = new HashSet<>();
  private ShardCheckpoints checkpoints;

  CheckpointGarbage(Lake lake) {
    this.lake = lake;
    checkpoints = new ShardCheckpoints(lake, heldSnapshotIds::contains);
  }

  /**
   * The arguments were read before the call. {@code expiredSegmentKeys} count as deleted, and are
   * returned while they exist. No change log after {@code maxReplayFloorId} expires. Blocks on the
   * store.
   */
  List<String> listExpiredKeys(
      Retention retention, Set<String> expiredSegmentKeys, long maxReplayFloorId)
      throws IOException {
    long[] heldIds = retention.listHeldSnapshotIds();
    heldSnapshotIds.clear();
    heldSnapshotIds.addAll(Longs.asList(heldIds));
    // An erasure waits for every unused segment, and a replacement without segments leaves no sign.
    if (lake.catalog().getErasures().phase() == Erasures.Phase.REPLACED_FILES) {
      checkpoints = new ShardCheckpoints(lake, heldSnapshotIds::contains);
    }
    checkpoints.listAllShards();
    List<String> listedKeys = lake.store().list(SegmentKey.PREFIX);
    List<String> segmentKeys = new ArrayList<>(listedKeys);
    segmentKeys.retainAll(expiredSegmentKeys);
    Map<Integer, List<SegmentKey>> segmentsByShard =
        listedKeys.stream()
            .filter(key -> !expiredSegmentKeys.contains(key))
            .map(SegmentKey::tryParse)
            .filter(Objects::nonNull)
            .collect(Collectors.groupingBy(SegmentKey::shardId));
    List<String> keys = new ArrayList<>();
    ErasedRollups erasedRollups = new ErasedRollups(lake, retention);
    long replayFloorId = maxReplayFloorId;
    for (int shardId = 0; shardId < lake.config().shardCount(); shardId++) {
      List<SegmentKey> segments = segmentsByShard.getOrDefault(shardId, List.of());
      Set<String> usedKeys = listUsedSegments(shardId, segments);
      checkSegmentsExist(shardId, usedKeys, segments, expiredSegmentKeys);
      long spareId = chooseSpareId(shardId, retention.oldestSnapshotId(), heldIds);
      // The choice may have read a replacement, which can inherit other segments.
      usedKeys.addAll(listUsedSegments(shardId, List.of()));
      replayFloorId = Math.min(replayFloorId, spareId);
      addExpiredCheckpoints(shardId, spareId, heldIds, erasedRollups, keys);
      // A later segment may belong to a checkpoint that is being written.
      segments.stream()
          .filter(segment -> segment.createSnapshotId() < spareId)
          .map(SegmentKey::format)
          .filter(key -> !usedKeys.contains(key))
          .limit(Math.max(0, MAX_SEGMENT_COUNT - segmentKeys.size()))
          .forEach(segmentKeys::add);
    }
    keys.addAll(segmentKeys);
    keys.addAll(ChangeLog.listExpiredKeys(lake, replayFloorId));
    return keys;
  }

  /** A checkpoint that lacks a segment that was written for it may have been replaced. */
  private Set<String> listUsedSegments(int shardId, List<SegmentKey> segments) throws IOException {
    Set<Long> outdatedIds = new HashSet<>();
    for (SegmentKey segment : segments) {
      Checkpoint known = checkpoints.findKnown(shardId, segment.checkpointId());
      if (known != null && !known.hasSegment(segment.format())) {
        outdatedIds.add(segment.checkpointId());
      }
    }
    Set<String> usedKeys = new LinkedHashSet<>();
    for (long id : checkpoints.getIds(shardId)) {
      if (outdatedIds.contains(id)) {
        var _ = checkpoints.read(shardId, id);
      }
      Checkpoint checkpoint = checkpoints.findOrRead(shardId, id);
      if (checkpoint != null) {
        checkpoint.segments().stream().map(SegmentReference::key).forEach(usedKeys::add);
      }
    }
    return usedKeys;
  }

  /** Nodes that have a local copy of a lost segment would go on building on it. */
  private void checkSegmentsExist(
      int shardId, Set<String> usedKeys, List<SegmentKey> segments, Set<String> expiredKeys)
      throws IOException {
    Set<String> listedKeys = segments.stream().map(SegmentKey::format).collect(Collectors.toSet());
    for (String key : usedKeys) {
      if (expiredKeys.contains(key)
          || (!listedKeys.contains(key) && lake.store().getRange(key, 0, 1) == null)) {
        checkpoints.deleteWithSegment(shardId, key, new CorruptDataException(key + " is missing"));
      }
    }
  }

  /**
   * Returns the checkpoint before the newest from which a replay would restore every snapshot that
   * is retained and may not be covered. It also serves a replica that lags.
   */
  private long chooseSpareId(int shardId, long oldestId, long[] heldIds) throws IOException {
    long limitId = oldestId;
    for (long heldId : heldIds) {
      if (!checkpoints.isCovered(shardId, heldId)) {
        limitId = Math.min(limitId, checkpoints.findFloorIdWithViews(shardId, heldId, heldId));
      }
    }
    return checkpoints.findFloorId(
        shardId, Math.max(0, checkpoints.findFloorId(shardId, limitId) - 1));
  }

  private void addExpiredCheckpoints(
      int shardId, long spareId, long[] heldIds, ErasedRollups erasedRollups, List<String> keys)
      throws IOException {
    NavigableSet<Long> ids = checkpoints.getIds(shardId);
    Set<Long> expiredIds = new LinkedHashSet<>(ids.subSet(0L, false, spareId, false));
    for (long heldId : heldIds) {
      Long id = ids.ceiling(heldId);
      // A later one with an erased view stays until CheckpointWriter.separateHolds has replaced it.
      if (id == null || id != heldId || !mustDelete(shardId, id, erasedRollups)) {
        expiredIds.remove(id);
      }
    }
    expiredIds.forEach(id -> keys.add(ShardCheckpoints.getKey(shardId, id)));
  }

  /** A checkpoint with erased current rows is rewritten in place, so it is read again. */
  private boolean mustDelete(int shardId, long id, ErasedRollups erasedRollups) throws IOException {
    ShardCheckpoints.Stored stored =
        erasedRollups.existIn(checkpoints, shardId, id) ? checkpoints.read(shardId, id) : null;
    return stored != null
        && erasedRollups.existIn(stored.checkpoint().segments())
        && !erasedRollups.canRewrite(stored.checkpoint());
  }
}
