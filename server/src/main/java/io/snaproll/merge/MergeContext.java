package io.snaproll.merge;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.BackfillSteps;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.Snapshot;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.runtime.MemoryAccount;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;

/**
 * What the parts of a {@link MergeService} share. Each kind of blocking work has its own threads,
 * so that a replay, a download or an upload never queues ahead of the live path.
 *
 * @param coordinator the single thread that owns all control state; it re-evaluates that state
 *     after each task, and blocks only on the local index, in a small step of the live pipeline
 * @param lazyMergeExecutor for replicas whose lookups wait for the lake
 * @param backfillExecutor for the steps of backfills, which take what queries and commits leave
 * @param bulkExecutor for a {@link BulkBuild}
 * @param largeCompactionExecutor one thread, so that the disk holds one large temporary file
 */
record MergeContext(
    Environment environment,
    MemoryAccount memoryAccount,
    Lake lake,
    LogFollower log,
    Proposer proposer,
    Transport transport,
    Peers peers,
    Member self,
    OwnMembership ownMembership,
    BucketOwners bucketOwners,
    ChangeFeed feed,
    BackfillSteps backfillSteps,
    Purpose purpose,
    Executor coordinator,
    Workers liveWorkers,
    Workers replayWorkers,
    Executor lazyMergeExecutor,
    Executor backfillExecutor,
    Executor bulkExecutor,
    Executor flushExecutor,
    Executor compactionExecutor,
    Executor largeCompactionExecutor,
    Executor restoreExecutor,
    Executor downloadExecutor,
    Executor checkpointExecutor,
    long checkpointIntervalMillis,
    long maxBucketBytes,
    LongAdder staleEventCount,
    AtomicLong indexFailureEndMillis,
    FailureLog failureLog) {
  private static final int IO_THREAD_COUNT = 16;
  private static final int READ_THREAD_COUNT = 48;
  private static final int COMPACTION_THREAD_COUNT = 2;
  private static final int DOWNLOAD_THREAD_COUNT = 8;
  private static final int CHECKPOINT_THREAD_COUNT = 2;
  private static final long MAX_CAUGHT_UP_LAG_MILLIS = 1_000;
  private static final long MAX_CHECKPOINT_WRITER_LAG_MILLIS = 10_000;

  /** Several flush intervals, in which a disk that is still full fails again. */
  private static final long INDEX_FAILURE_LIFETIME_MILLIS = 60_000;

  enum Purpose {
    LIVE,

    /** Merges past snapshots only for their change log segments. */
    REGENERATION
  }

  record Workers(Executor readExecutor, Executor mergeExecutor) {
    static Workers create(
        BiFunction<String, Integer, Executor> executorFactory, String name, int processorCount) {
      return new Workers(
          executorFactory.apply(name + "-read", READ_THREAD_COUNT),
          executorFactory.apply(name, Math.min(processorCount, IO_THREAD_COUNT)));
    }
  }

  static MergeContext create(
      Cluster cluster,
      ChangeFeed feed,
      Executor coordinator,
      long checkpointIntervalMillis,
      long maxBucketBytes) {
    Environment environment = cluster.environment();
    return new MergeContext(
        cluster.environment(),
        cluster.memory(),
        cluster.lake(),
        cluster.log(),
        cluster.proposer(),
        cluster.transport(),
        cluster.peers(),
        cluster.self(),
        cluster.ownMembership(),
        cluster.bucketOwners(),
        feed,
        new BackfillSteps(cluster.lake().store(), cluster.lake().catalog(), cluster::state),
        Purpose.LIVE,
        coordinator,
        Workers.create(environment::createExecutor, "merge-live", environment.processorCount()),
        Workers.create(
            environment::createBackgroundExecutor, "merge-replay", environment.processorCount()),
        environment.createExecutor("merge-lazy", IO_THREAD_COUNT),
        environment.createBackgroundExecutor(
            "merge-backfill", Math.min(environment.processorCount(), IO_THREAD_COUNT)),
        environment.createBackgroundExecutor(
            "merge-bulk", BulkBuild.computeThreadCount(environment)),
        environment.createBackgroundExecutor("merge-flush", IO_THREAD_COUNT),
        environment.createMaintenanceExecutor("index-compaction", COMPACTION_THREAD_COUNT),
        environment.createMaintenanceExecutor("index-large-compaction", 1),
        environment.createBackgroundExecutor("index-restore", IO_THREAD_COUNT),
        environment.createBackgroundExecutor("index-download", DOWNLOAD_THREAD_COUNT),
        environment.createMaintenanceExecutor("index-checkpoint", CHECKPOINT_THREAD_COUNT),
        checkpointIntervalMillis,
        maxBucketBytes,
        new LongAdder(),
        new AtomicLong(Long.MIN_VALUE),
        new FailureLog(environment));
  }

  MergeContext toRegenerationContext() {
    return new MergeContext(
        environment,
        memoryAccount,
        lake,
        log,
        proposer,
        transport,
        peers,
        self,
        ownMembership,
        bucketOwners,
        feed,
        backfillSteps,
        Purpose.REGENERATION,
        coordinator,
        replayWorkers,
        replayWorkers,
        lazyMergeExecutor,
        replayWorkers.mergeExecutor(),
        bulkExecutor,
        flushExecutor,
        compactionExecutor,
        largeCompactionExecutor,
        restoreExecutor,
        downloadExecutor,
        checkpointExecutor,
        checkpointIntervalMillis,
        maxBucketBytes,
        new LongAdder(),
        indexFailureEndMillis,
        failureLog);
  }

  /** Returns whether this node's log has a snapshot that an unadmitted process has named. */
  static boolean hasSnapshot(LogFollower log, long snapshotId, long commitTimeMillis) {
    Snapshot snapshot = log.getState().findSnapshot(snapshotId);
    return snapshot != null && snapshot.commitTimeMillis() == commitTimeMillis;
  }

  void recordIndexFailure() {
    indexFailureEndMillis.set(getNowMillis() + INDEX_FAILURE_LIFETIME_MILLIS);
  }

  boolean hasIndexFailure() {
    long endMillis = indexFailureEndMillis.get();
    return endMillis != Long.MIN_VALUE && getNowMillis() < endMillis;
  }

  boolean areOwnersRestored(int bucketId) {
    int ownerCount = bucketOwners.getOwnerIds(bucketId).size();
    return ownerCount > 0 && countRestoredOwners(bucketId) == ownerCount;
  }

  /** Counts the owners of a bucket that are live, have its whole index and have caught up. */
  long countRestoredOwners(int bucketId) {
    return bucketOwners.listLiveOwners(bucketId).stream()
        .map(owner -> peers.getMergeProgress(owner).getRestoredSnapshotId(bucketId))
        .filter(this::isCaughtUp)
        .count();
  }

  /** Returns whether a live owner has a bucket's whole index, at {@code minSnapshotId} or later. */
  boolean hasRestoredOwner(int bucketId, long minSnapshotId) {
    return bucketOwners.listLiveOwners(bucketId).stream()
        .map(owner -> peers.getMergeProgress(owner).getRestoredSnapshotId(bucketId))
        .anyMatch(snapshotId -> snapshotId >= minSnapshotId);
  }

  /**
   * Returns the healthy owners, without those that download or replay unless that is all. Their
   * checkpoints would be no later than the lake's.
   */
  List<Member> listCheckpointWriters(int bucketId) {
    List<Member> owners = bucketOwners.listHealthyOwners(bucketId);
    List<Member> currentOwners =
        owners.stream()
            .filter(
                owner ->
                    log.wasNewestWithin(
                        peers.getMergeProgress(owner).getRestoredSnapshotId(bucketId),
                        MAX_CHECKPOINT_WRITER_LAG_MILLIS))
            .toList();
    return currentOwners.isEmpty() ? owners : currentOwners;
  }

  /** The download of the shards gets the link first, unless they need this replica's changes. */
  boolean shouldYieldToShards(int bucketId) {
    Peers.ServeProgress progress = peers.getServeProgress(self);
    return progress.snapshotId() < 0
        && progress.catchUpSnapshotId() < 0
        && !log.getState().getMembership().getShardIds(self.nodeId()).isEmpty()
        && hasRestoredOwner(bucketId, 0);
  }

  /** Any thread may call it. */
  BufferLimits computeReplicaLimits() {
    Membership membership = log.getState().getMembership();
    int placedCount = membership.getBucketIds(self.nodeId()).cardinality();
    // A node also keeps the replicas that it hands over; one without any may merge all buckets.
    return purpose == Purpose.LIVE && placedCount > 0
        ? BufferLimits.of(
            environment,
            lake,
            Math.max(1, membership.bucketOwners().size() / (2 * placedCount)),
            BufferLimits.computeSpareCacheBytes(environment, self))
        : BufferLimits.of(environment, lake);
  }

  long getNowMillis() {
    return environment.monotonicMillis();
  }

  long getLatestSnapshotId() {
    return log.getState().getLatest().id();
  }

  boolean isCaughtUp(long snapshotId) {
    return snapshotId >= getLatestSnapshotId()
        || (snapshotId >= 0 && log.wasNewestWithin(snapshotId, MAX_CAUGHT_UP_LAG_MILLIS));
  }

  void scheduleRetry(Runnable task) {
    environment.schedule(IoTask.RETRY_DELAY_MILLIS, coordinator, task);
  }
}
