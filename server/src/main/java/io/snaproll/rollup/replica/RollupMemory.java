package io.snaproll.rollup.replica;

import io.snaproll.rollup.ApplyThreads;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The heap budget that the {@link ShardEvictor}s of a node share. Thread-safe. */
public final class RollupMemory {
  static final int EVICTION_THREAD_COUNT = 4;

  private static final int EVICTION_START_PERCENT = 85;
  private static final int SHARDS_PERCENT = 70;
  private static final int MAX_APPLY_THREAD_COUNT = 7;
  private static final int COMBINED_TOTALS_PERCENT = 10;
  private static final int SNAPSHOT_PERCENT = 35;
  private static final int REBUILD_PERCENT = 10;
  private static final int COPIED_PERCENT = 3;
  private static final long MIN_COPIED_BYTES = 1 << 20;

  /** A byte of changes adds at most about 50 to the heap, so this allows a tenth of the budget. */
  private static final int CHANGE_BYTES_DIVISOR = 512;

  /**
   * The heap that a slow checkpoint keeps reachable after the shards have freed it. Without this
   * reservation, the replays would fill the whole budget again beside it.
   */
  final class CheckpointReservation implements AutoCloseable {
    private final MemoryAccount.Reservation reservation = openReservation();
    private final LongSupplier retainedBytes;

    private CheckpointReservation(LongSupplier retainedBytes) {
      this.retainedBytes = retainedBytes;
    }

    /** Measures it again, and returns whether the replays must wait and the checkpoint must end. */
    boolean exceedsBudget() {
      long sizeBytes = retainedBytes.getAsLong();
      reservation.setSizeBytes(sizeBytes);
      return sizeBytes > getCopiedBytes() && isFull();
    }

    @Override
    public void close() {
      checkpointReservation = null;
      reservation.close();
    }
  }

  private final MemoryAccount account;
  private final long maxBytes;
  private final Executor evictionExecutor;
  private final Executor loadExecutor;
  private final ParallelApplier spillApplier;
  private final ApplyThreads applyThreads;
  private final AtomicInteger shardCount = new AtomicInteger();
  private final Object oversizedSpillLock = new Object();
  private volatile @Nullable CheckpointReservation checkpointReservation;

  public RollupMemory(Environment environment, MemoryAccount account, long maxBytes) {
    this.account = account;
    this.maxBytes = maxBytes;
    evictionExecutor = environment.createExecutor("shard-evict", EVICTION_THREAD_COUNT);
    loadExecutor = environment.createMaintenanceExecutor("table-load", 1);
    int applyThreadCount = Math.min(environment.processorCount() - 1, MAX_APPLY_THREAD_COUNT);
    applyThreads =
        applyThreadCount == 0
            ? ApplyThreads.NONE
            : new ApplyThreads(
                environment.createExecutor("apply-shared", applyThreadCount), applyThreadCount);
    spillApplier =
        new ParallelApplier(
            "snapshot-spill", environment.processorCount(), environment::createExecutor);
  }

  MemoryAccount.Reservation openReservation() {
    return account.openReservation(MemoryPool.ROLLUPS, this);
  }

  /** Only the {@link Checkpointer} calls it, for one shard at a time. */
  CheckpointReservation openCheckpointReservation(LongSupplier retainedBytes) {
    CheckpointReservation opened = new CheckpointReservation(retainedBytes);
    checkpointReservation = opened;
    return opened;
  }

  /** See {@link CheckpointReservation#exceedsBudget}. */
  boolean mustWaitForCheckpoint() {
    CheckpointReservation current = checkpointReservation;
    return current != null && current.exceedsBudget();
  }

  Executor getEvictionExecutor() {
    return evictionExecutor;
  }

  Executor getLoadExecutor() {
    return loadExecutor;
  }

  /** {@code count} is negative for shards that are given up. */
  void addShards(int count) {
    shardCount.addAndGet(count);
  }

  boolean needsEviction() {
    return account.getReservedBytes(MemoryPool.ROLLUPS) > maxBytes / 100 * EVICTION_START_PERCENT;
  }

  boolean isFull() {
    return account.getReservedBytes(MemoryPool.ROLLUPS) > maxBytes;
  }

  /** Returns the size down to which a shard is evicted, once {@code addedCount} more exist. */
  long computeShardShareBytes(int addedCount) {
    return maxBytes / 100 * SHARDS_PERCENT / Math.max(1, shardCount.get() + addedCount);
  }

  /** Returns the part of the budget that no shard occupies. */
  long computeFreeBytes() {
    return Math.max(0, maxBytes - account.getReservedBytes(MemoryPool.ROLLUPS));
  }

  /**
   * Returns how much of a table a release or an eviction may copy, which takes several times that.
   */
  long getCopiedBytes() {
    return Math.max(MIN_COPIED_BYTES, maxBytes / 100 * COPIED_PERCENT);
  }

  ParallelApplier getSpillApplier() {
    return spillApplier;
  }

  ApplyThreads getApplyThreads() {
    return applyThreads;
  }

  /** A {@link SnapshotSpill} holds it while it sums a shard that has a group of megabytes. */
  Object getOversizedSpillLock() {
    return oversizedSpillLock;
  }

  /** Returns the heap that applying one snapshot may take, beyond the budget. */
  long getSnapshotBytes() {
    return maxBytes / 100 * SNAPSHOT_PERCENT;
  }

  /**
   * Returns the heap at which a {@link RebuildWorker} writes its shards, so that it evicts no
   * served one.
   */
  long getRebuildBytes() {
    return maxBytes / 100 * REBUILD_PERCENT;
  }

  long getCombinedTotalsBytes() {
    return maxBytes / 100 * COMBINED_TOTALS_PERCENT;
  }

  /** Returns the size of the changes after which the shards are measured again. */
  long getMeasurementIntervalBytes() {
    return maxBytes / CHANGE_BYTES_DIVISOR;
  }
}
