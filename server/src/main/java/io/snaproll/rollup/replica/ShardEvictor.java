package io.snaproll.rollup.replica;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Retention;
import io.snaproll.rollup.CombinedTotals;
import io.snaproll.rollup.PreparedTables;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEviction;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.TableResidency;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.rollup.segment.WriteCancelledException;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the heap of a replay's shards. It releases their expired snapshots, but none after the
 * last checkpoint, from which the next is written. When the {@link RollupMemory} runs short, it
 * checkpoints the largest shards and evicts what the checkpoints hold. It copies evicted tables
 * back, for one shard at a time, once {@link TableResidency} prefers them. The replay's executor
 * owns it.
 */
final class ShardEvictor {
  private static final Logger LOG = LoggerFactory.getLogger(ShardEvictor.class);
  private static final long RELEASE_INTERVAL_MILLIS = 500;
  private static final long MEASUREMENT_INTERVAL_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;
  private static final long READ_HALF_LIFE_MILLIS = 60_000;

  /** Bounds the work for a table that does not stay. A shard's first load gets this time too. */
  private static final long MIN_LOAD_INTERVAL_MILLIS = 30_000;

  /** {@code tables} is null after a failure. */
  private record Prepared(int shardIndex, boolean isLoad, @Nullable PreparedTables tables) {}

  private final Environment environment;
  private final Supplier<Retention> retentions;
  private final Supplier<Schema> schemas;
  private final CheckpointCatalog catalog;
  private final CheckpointWriter writer;
  private final long targetId;
  private final RollupMemory memory;
  private final List<Shard> shards;
  private final Runnable wakeReplay;
  private final MemoryAccount.Reservation reservation;
  private final Queue<Prepared> preparedQueue = new ConcurrentLinkedQueue<>();

  // By index in shards.
  private final long[] sizesBytes;
  private final long[] evictedIds;
  private final long[] nextLoadMillis;
  private final BitSet preparing = new BitSet();

  /** The shard whose tables are being copied, or -1. A load is paced, so nothing waits for it. */
  private int loadingIndex = -1;

  private long loadingBytes;
  private long nextDecayMillis;
  private long combinedBytes;
  private long unmeasuredBytes;
  private long measuredTableBytes;
  private long nextMeasurementMillis = Long.MIN_VALUE;
  private long nextReleaseTurn = Long.MIN_VALUE;
  private boolean full;
  private boolean waitsForCheckpoint;
  private volatile boolean closed;
  private volatile boolean hasLostSegment;

  ShardEvictor(ShardReplay.Context context, List<Shard> shards, Runnable wakeReplay) {
    environment = context.environment();
    retentions = () -> context.log().getState().getRetention();
    schemas = context::getSchema;
    catalog = context.catalog();
    writer = context.createWriter(() -> closed);
    targetId = context.targetId();
    memory = context.memory();
    this.shards = shards;
    this.wakeReplay = wakeReplay;
    reservation = memory.openReservation();
    sizesBytes = new long[shards.size()];
    evictedIds = new long[shards.size()];
    nextLoadMillis = new long[shards.size()];
    Arrays.fill(nextLoadMillis, environment.monotonicMillis() + MIN_LOAD_INTERVAL_MILLIS);
    nextDecayMillis = environment.monotonicMillis() + READ_HALF_LIFE_MILLIS;
    memory.addShards(shards.size());
    measureShards(null);
  }

  /** Returns whether the replay has to wait for memory before it starts another snapshot. */
  boolean isFull() {
    return full;
  }

  /** Returns whether an eviction has failed at a missing or corrupt segment. */
  boolean hasLostSegment() {
    return hasLostSegment;
  }

  /** Returns the size of the shards at their last measurement. */
  long getHeapBytes() {
    return Arrays.stream(sizesBytes).sum();
  }

  void recordChanges(long byteCount) {
    unmeasuredBytes += byteCount;
  }

  /** Called between snapshots. */
  void freeMemory(@Nullable Shard combinedTotals) {
    if (!full || preparedQueue.isEmpty()) {
      releaseDueShards(combinedTotals);
    }
    boolean changed = false;
    for (Prepared prepared = preparedQueue.poll();
        prepared != null;
        prepared = preparedQueue.poll()) {
      evictShard(prepared);
      changed = true;
    }
    long nowMillis = environment.monotonicMillis();
    long createdTableBytes = 0;
    for (Shard shard : shards) {
      createdTableBytes += shard.sumCreatedTableBytes();
    }
    boolean isMeasurementDue =
        createdTableBytes - measuredTableBytes > memory.getCopiedBytes()
            || unmeasuredBytes > memory.getMeasurementIntervalBytes()
            || nowMillis >= nextMeasurementMillis;
    if (isMeasurementDue) {
      unmeasuredBytes = 0;
      measuredTableBytes = createdTableBytes;
      nextMeasurementMillis = nowMillis + MEASUREMENT_INTERVAL_MILLIS;
      measureShards(combinedTotals);
    }
    if (nowMillis >= nextDecayMillis) {
      nextDecayMillis = nowMillis + READ_HALF_LIFE_MILLIS;
      shards.forEach(Shard::decayReadCounts);
    }
    if (changed || isMeasurementDue || waitsForCheckpoint) {
      updateReservation();
      waitsForCheckpoint = memory.mustWaitForCheckpoint();
      startEvictions();
      startDueLoad(nowMillis);
      boolean wasFull = full;
      full = waitsForCheckpoint || (!preparing.isEmpty() && memory.isFull());
      if (wasFull && !full) {
        wakeReplay.run();
      }
    }
  }

  /**
   * Takes the next shard out of {@code uncopiedShardIds} unless a load is running, and copies as
   * many of its mapped tables as fit. That has normal priority, or the slower reads of those tables
   * would starve it.
   */
  void loadNextShard(BitSet uncopiedShardIds) {
    for (int index = 0; index < shards.size() && loadingIndex < 0; index++) {
      Shard shard = shards.get(index);
      if (uncopiedShardIds.get(shard.shardId()) && !preparing.get(index)) {
        uncopiedShardIds.clear(shard.shardId());
        startLoad(
            index,
            TableResidency.selectFirstLoads(shard, memory.computeShardShareBytes(0)),
            memory.getEvictionExecutor());
      }
    }
  }

  /** Returns the id of the shard whose tables are being copied, or -1. */
  int getLoadingShardId() {
    return loadingIndex < 0 ? -1 : shards.get(loadingIndex).shardId();
  }

  void close() {
    closed = true;
    reservation.close();
    memory.addShards(-shards.size());
  }

  /** Releases each shard once in an interval, in turn, so that no snapshot waits for them all. */
  private void releaseDueShards(@Nullable Shard combinedTotals) {
    long turnCount = shards.size() + 1L;
    long dueTurn =
        Math.floorDiv(environment.monotonicMillis() * turnCount, RELEASE_INTERVAL_MILLIS);
    nextReleaseTurn = Math.max(nextReleaseTurn, dueTurn - turnCount + 1);
    for (; nextReleaseTurn <= dueTurn; nextReleaseTurn++) {
      int index = (int) Math.floorMod(nextReleaseTurn, turnCount);
      Retention retention = retentions.get();
      if (index < shards.size()) {
        releaseShard(index, retention);
      } else if (combinedTotals != null) {
        combinedTotals.release(retention.oldestSnapshotId(), listHeldIds(retention, _ -> false));
      }
    }
  }

  private void releaseShard(int index, Retention retention) {
    Shard shard = shards.get(index);
    // A preparation reads the changes since the checkpoint that was the last when it began.
    long checkpointId =
        preparing.get(index) || index == loadingIndex
            ? shard.oldestSnapshotId()
            : findLastCheckpointId(shard);
    shard.release(
        Math.min(retention.oldestSnapshotId(), checkpointId),
        listKeptIds(shard, retention),
        memory.getCopiedBytes());
  }

  private long findLastCheckpointId(Shard shard) {
    return catalog
        .getCheckpoints()
        .findFloorIdWithViews(shard.shardId(), shard.snapshotId(), targetId);
  }

  /** A pin stays in memory; a tag, which may last for years, only until it is covered. */
  private long[] listKeptIds(Shard shard, Retention retention) {
    return listHeldIds(
        retention, id -> !catalog.getCheckpoints().seemsCovered(shard.shardId(), id));
  }

  private static long[] listHeldIds(Retention retention, LongPredicate needsTag) {
    LongStream pinnedIds = retention.pins().stream().mapToLong(Hold::snapshotId);
    LongStream taggedIds = retention.tags().stream().mapToLong(Hold::snapshotId).filter(needsTag);
    return LongStream.concat(pinnedIds, taggedIds).toArray();
  }

  private void measureShards(@Nullable Shard combinedTotals) {
    combinedBytes = 0;
    if (combinedTotals != null) {
      CombinedTotals.limitSize(combinedTotals, memory.getCombinedTotalsBytes());
      combinedBytes = combinedTotals.estimateSizeBytes();
    }
    Arrays.setAll(sizesBytes, index -> shards.get(index).estimateSizeBytes());
    updateReservation();
  }

  private void updateReservation() {
    reservation.setSizeBytes(combinedBytes + loadingBytes + getHeapBytes());
  }

  private void startDueLoad(long nowMillis) {
    for (int index = 0; index < shards.size() && loadingIndex < 0; index++) {
      List<TableResidency.Load> loads =
          preparing.get(index) || nowMillis < nextLoadMillis[index]
              ? List.of()
              : TableResidency.selectLoads(shards.get(index), memory.computeShardShareBytes(0));
      startLoad(index, loads, memory.getLoadExecutor());
    }
  }

  private void startLoad(int index, List<TableResidency.Load> loads, Executor executor) {
    long sizeBytes = PreparedTables.computeMaxBytes(loads);
    if (!loads.isEmpty() && sizeBytes <= memory.computeFreeBytes()) {
      loadingIndex = index;
      loadingBytes = sizeBytes;
      updateReservation();
      executor.execute(() -> prepareEviction(index, loads));
    }
  }

  private void startEvictions() {
    while (preparing.cardinality() < RollupMemory.EVICTION_THREAD_COUNT && memory.needsEviction()) {
      int index = findLargestEvictable();
      if (index < 0) {
        return;
      }
      preparing.set(index);
      memory.getEvictionExecutor().execute(() -> prepareEviction(index, List.of()));
    }
  }

  private int findLargestEvictable() {
    int largest = -1;
    long largestBytes = memory.computeShardShareBytes(0);
    for (int index = 0; index < sizesBytes.length; index++) {
      // An eviction would discard the copies of a load, which may take longer than its turn.
      if (sizesBytes[index] > largestBytes
          && (index != loadingIndex || memory.isFull())
          && !preparing.get(index)
          && shards.get(index).snapshotId() > evictedIds[index]) {
        largest = index;
        largestBytes = sizesBytes[index];
      }
    }
    return largest;
  }

  private void evictShard(Prepared prepared) {
    if (prepared.isLoad) {
      nextLoadMillis[loadingIndex] = environment.monotonicMillis() + MIN_LOAD_INTERVAL_MILLIS;
      loadingIndex = -1;
      loadingBytes = 0;
    } else {
      preparing.clear(prepared.shardIndex);
    }
    Shard shard = shards.get(prepared.shardIndex);
    PreparedTables tables = prepared.tables;
    if (tables != null && tables.getSnapshotId() >= shard.oldestSnapshotId()) {
      evictedIds[prepared.shardIndex] = tables.getSnapshotId();
      ShardEviction.evictCells(
          shard,
          schemas.get(),
          tables,
          listKeptIds(shard, retentions.get()),
          memory.computeShardShareBytes(0),
          memory.getCopiedBytes());
    } else {
      // The next attempt may start at once, and would suspend the releases again.
      releaseShard(prepared.shardIndex, retentions.get());
    }
    sizesBytes[prepared.shardIndex] = shard.estimateSizeBytes();
  }

  /** Runs on the eviction executor, or with {@code loads} on the load executor. */
  private void prepareEviction(int index, List<TableResidency.Load> loads) {
    Shard shard = shards.get(index);
    try (var _ = catalog.getSegments().retainFiles()) {
      catalog.getCheckpoints().listShard(shard.shardId());
      Retention retention = retentions.get();
      Checkpoint checkpoint = findOrWriteCheckpoint(shard, retention, !loads.isEmpty());
      var _ = writer.coverHolds(shard, retention);
      List<Segment> segments = catalog.getSegments().openShared(checkpoint);
      for (Segment segment : segments) {
        segment.loadAll();
      }
      PreparedTables tables = new PreparedTables(checkpoint.snapshotId(), segments);
      tables.loadTables(schemas.get(), loads);
      tables.copyChanges(
          shard,
          memory.computeShardShareBytes(0),
          memory.getCopiedBytes() / RollupMemory.EVICTION_THREAD_COUNT);
      finishPreparation(new Prepared(index, !loads.isEmpty(), tables));
    } catch (WriteCancelledException e) {
      LOG.atDebug()
          .addKeyValue("shard_id", shard.shardId())
          .log("The replay of an eviction has ended");
    } catch (IOException | MissingExtentException | SnapshotUnavailableException e) {
      environment.recordJobFailure();
      LOG.atWarn()
          .addKeyValue("shard_id", shard.shardId())
          .addKeyValue("error", e)
          .log("Cannot evict a shard from the heap");
      if (e instanceof CorruptDataException) {
        hasLostSegment = true;
      }
      environment.schedule(
          RETRY_DELAY_MILLIS,
          memory.getEvictionExecutor(),
          () -> finishPreparation(new Prepared(index, !loads.isEmpty(), null)));
    }
  }

  /**
   * Replicas run short at the same time, so each writes only if no checkpoint helps. A load need
   * not free anything, so it also takes the checkpoint of the oldest snapshot.
   */
  private Checkpoint findOrWriteCheckpoint(Shard shard, Retention retention, boolean isLoad)
      throws IOException {
    long listedId = findLastCheckpointId(shard);
    Checkpoint listed =
        listedId >= shard.oldestSnapshotId() + (isLoad ? 0 : 1)
            ? writer.readWithViews(shard.shardId(), listedId)
            : null;
    if (listed != null) {
      return listed;
    }
    // The write reads the mapped segments, and a full replay cannot wait for the prefetcher.
    for (Segment segment : shard.listSegments()) {
      segment.loadAll();
    }
    return writer.writeChanges(shard, shard.snapshotId(), retention);
  }

  private void finishPreparation(Prepared prepared) {
    preparedQueue.add(prepared);
    wakeReplay.run();
  }
}
