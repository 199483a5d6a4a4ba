package io.snaproll.rollup.replica;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.SegmentReference;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on the local disk the segments that the served shards map, so that their tiles can run on
 * the event loops, and those of their newest checkpoints, so that a restart downloads little. It
 * deletes the files that nothing uses, and replaced ones within seconds, so the disk has at most
 * two chains of a shard however fast evictions write. Thread-safe.
 */
public final class SegmentPrefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPrefetcher.class);
  private static final long RESIDENCY_LIFETIME_MILLIS = 20_000;
  private static final long CHECK_INTERVAL_MILLIS = 1_000;

  /** Covers the time between the write of a segment and its upload. */
  private static final long MIN_IDLE_MILLIS = 10_000;

  private static final long SWEEP_INTERVAL_MILLIS = 500;

  /** Covers the time between the upload of a segment and the write of its checkpoint. */
  private static final long REPLACED_IDLE_MILLIS = 1_000;

  /** Deleted files may stay mapped up to this part of the segments' size, or the minimum. */
  private static final int DELETED_SHARE_DIVISOR = 4;

  private static final long MIN_DELETED_BYTES = 64 << 20;

  private final Environment environment;
  private final ShardCheckpoints checkpoints;
  private final SegmentCache segments;
  private final ShardReplicator replicator;
  private final ArchivedShards archivedShards;
  private final RecomputedRows recomputedRows;
  private final DiskReserve diskReserve;
  private final FailureLog failureLog;
  private final Map<Integer, List<SegmentReference>> fetchedChains = new ConcurrentHashMap<>();

  public SegmentPrefetcher(
      Environment environment,
      CheckpointCatalog catalog,
      ShardReplicator replicator,
      ArchivedShards archivedShards,
      RecomputedRows recomputedRows,
      DiskReserve diskReserve) {
    this.environment = environment;
    this.diskReserve = diskReserve;
    failureLog = new FailureLog(environment);
    checkpoints = catalog.getCheckpoints();
    segments = catalog.getSegments();
    this.replicator = replicator;
    this.archivedShards = archivedShards;
    this.recomputedRows = recomputedRows;
  }

  /** {@code isRefreshDue} decides in each interval whether to fetch the newest checkpoints. */
  public void start(long intervalMillis, BooleanSupplier isRefreshDue) {
    environment.repeat(
        CHECK_INTERVAL_MILLIS,
        environment.createBackgroundExecutor("segment-prefetch", 1),
        this::fetchBases);
    // Evictions write at normal priority, and a collection blocks its caller.
    Executor sweepExecutor = environment.createExecutor("segment-sweep", 2);
    environment.repeat(SWEEP_INTERVAL_MILLIS, sweepExecutor, this::deleteReplacedFiles);
    environment.repeat(SWEEP_INTERVAL_MILLIS, sweepExecutor, this::limitDeletedMappings);
    Executor executor = environment.createMaintenanceExecutor("segment-refresh", 1);
    environment.repeat(CHECK_INTERVAL_MILLIS, executor, this::measureDisk);
    environment.repeat(RESIDENCY_LIFETIME_MILLIS, executor, this::expireResidency);
    environment.repeat(intervalMillis, executor, () -> updateFiles(intervalMillis, isRefreshDue));
  }

  private void expireResidency() {
    for (Shard shard : replicator.getServed().listShards()) {
      shard.listSegments().forEach(Segment::expireResidency);
    }
  }

  private void measureDisk() {
    diskReserve.measureDisk(
        fetchedChains.values().stream()
            .flatMap(List::stream)
            .mapToLong(SegmentReference::sizeBytes)
            .sum());
  }

  private void deleteReplacedFiles() {
    long cutoffMillis = environment.monotonicMillis() - REPLACED_IDLE_MILLIS;
    BitSet ownedShardIds =
        replicator
            .getContext()
            .log()
            .getState()
            .getMembership()
            .getShardIds(replicator.getContext().self().nodeId());
    for (Checkpoint newest : checkpoints.listNewestKnown()) {
      if (newest.segments().stream().allMatch(segments::isComplete)) {
        fetchedChains.replace(newest.shardId(), newest.segments());
      }
      if (ownedShardIds.get(newest.shardId())) {
        newest.segments().forEach(segments::recordUse);
      }
    }
    recordUses();
    try {
      segments.deleteCompleteFiles(cutoffMillis);
    } catch (IOException e) {
      failureLog.report("delete a replaced segment", e);
    }
  }

  private void limitDeletedMappings() {
    segments.limitDeletedMappings(
        Math.max(MIN_DELETED_BYTES, diskReserve.getSegmentBytes() / DELETED_SHARE_DIVISOR));
  }

  private void recordUses() {
    fetchedChains.values().forEach(chain -> chain.forEach(segments::recordUse));
    replicator.getServed().listShards().forEach(segments::recordUse);
    archivedShards.listShards().forEach(segments::recordUse);
    recomputedRows.recordUses();
  }

  private void fetchBases() {
    for (Shard shard : replicator.getServed().listShards()) {
      try {
        for (Segment segment : shard.listSegments()) {
          segment.loadAll();
        }
      } catch (CorruptDataException e) {
        LOG.atWarn().addKeyValue("error", e).log("Restoring a shard that has lost a segment");
        segments.forgetSegments(shard.listSegments());
        replicator.requestRepair(shard.shardId());
      } catch (IOException e) {
        failureLog.report("fetch the segments of a shard", e);
        return;
      }
    }
  }

  private void updateFiles(long idleMillis, BooleanSupplier isRefreshDue) {
    ServedShards served = replicator.getServed();
    if (served.snapshotId() < 0) {
      return;
    }
    served.listShards().stream()
        .filter(this::mayHaveErasedValues)
        .forEach(shard -> replicator.requestRepair(shard.shardId()));
    // The files of a deleted checkpoint may have erased values.
    archivedShards
        .listShards()
        .removeIf(shard -> !checkpoints.getIds(shard.shardId()).contains(shard.snapshotId()));
    fetchedChains.keySet().removeIf(shardId -> !served.shardIds().get(shardId));
    recordUses();
    try {
      segments.deleteIdleFiles(Math.max(idleMillis, MIN_IDLE_MILLIS));
      if (diskReserve.getMissingBytes() > 0) {
        System.gc(); // A deleted file keeps its space until the collector unmaps it.
      }
      if (!fetchedChains.isEmpty() && !isRefreshDue.getAsBoolean()) {
        return;
      }
      checkpoints.listAllShards();
      for (Shard shard : served.listShards()) {
        fetchNewestChain(shard.shardId());
      }
    } catch (IOException e) {
      failureLog.report("update the local segments", e);
    }
  }

  /** A mapped shard keeps its files, with the views that were dropped before an erasure. */
  private boolean mayHaveErasedValues(Shard shard) {
    SchemaCatalog catalog = replicator.getContext().lake().catalog();
    long startId = catalog.getErasures().startSnapshotId();
    return shard.listSegments().stream()
        .map(Segment::reference)
        .anyMatch(
            segment ->
                segment.lastSnapshotId() < startId
                    && ShardEncoder.hasDroppedView(
                        catalog.getVersions().findSchema(startId), segment));
  }

  private void fetchNewestChain(int shardId) throws IOException {
    long newestId = checkpoints.getIds(shardId).last();
    Checkpoint newest = checkpoints.findOrRead(shardId, newestId);
    if (newest == null) {
      return;
    }
    for (SegmentReference reference : newest.segments()) {
      if (!fetchedChains.getOrDefault(shardId, List.of()).contains(reference)) {
        try (Arena arena = Arena.ofConfined()) {
          var _ = segments.loadSegment(shardId, reference, arena);
        }
      }
    }
    fetchedChains.put(shardId, newest.segments());
  }
}
