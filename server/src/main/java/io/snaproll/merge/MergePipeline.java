package io.snaproll.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicas of one stage that advance together, so that each snapshot is read once for all of them
 * and their changes are published at once. A replica that is ahead waits until the pipeline reaches
 * it. A pipeline that has caught up is live: from then on it never waits for another one. Replicas
 * whose lookups wait for the lake have separate pipelines. The coordinator thread owns it.
 */
final class MergePipeline {
  private static final Logger LOG = LoggerFactory.getLogger(MergePipeline.class);
  private static final long MIN_JOIN_DISTANCE = 1_024;
  private static final long MAX_START_DELAY_MILLIS = 500;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** A smaller step costs less than waking other threads and moving its rows to their caches. */
  private static final int MIN_ROWS_PER_TASK = 2_048;

  /** A bucket waits for the disk once in a step, and only those of different tasks overlap. */
  private static final int MIN_ROWS_PER_DISK_BOUND_TASK = 256;

  /** Each task may hold the buffers of one unfinished merge. */
  private static final int MAX_TASK_COUNT = 16;

  /** An input may skip the many ids that a restore lost. */
  private static final int MAX_CHECKED_SNAPSHOT_COUNT = 64;

  private final MergeContext context;
  private final DownloadWaits downloadWaits;
  private final List<BucketReplica> replicas = new ArrayList<>();
  private final List<Runnable> completions = new ArrayList<>();
  private final long createMillis;
  private final long maxSealedBytes;
  private final int stage;
  private final PipelineInput input;
  private int runningTaskCount;
  private long waitStartMillis = NOT_WAITING;
  private boolean hasFinishedWait;
  private boolean live;
  private boolean hasBackfillStep;

  /** From its first oversized chunk on, a step merges one bucket at a time. */
  private boolean hasOversizedChunks;

  /**
   * {@code lastSnapshotId} is the end of a regeneration or a generation, or else {@link
   * ChangeFeed#END_OF_LOG}.
   */
  MergePipeline(
      MergeContext context,
      DownloadWaits downloadWaits,
      BucketReplica replica,
      LongSupplier lastSnapshotId) {
    this.context = context;
    this.downloadWaits = downloadWaits;
    createMillis = context.getNowMillis();
    maxSealedBytes =
        2 * BufferLimits.of(context.environment(), context.lake()).maxOverlappedBytes();
    replicas.add(replica);
    stage = context.lake().getBucketLayout().getStage(replica.getBucketId());
    input =
        stage == 0
            ? new EventInput(context, replica.getSnapshotId() + 1, lastSnapshotId)
            : new ExchangeInput(context, stage, replica.getSnapshotId() + 1, lastSnapshotId);
  }

  /**
   * Moves the replicas to one of {@code pipelines} that is at the same position or shortly behind,
   * if there is one. A live pipeline joins only an older one. Returns whether this pipeline has no
   * replica left, and so has ended.
   */
  private boolean tryDissolve(List<MergePipeline> pipelines) {
    if (runningTaskCount > 0) {
      return false;
    }
    replicas.removeIf(BucketReplica::isStopped);
    if (hasUnfinishedMerge()) {
      return false;
    }
    long snapshotId = input.getTakenSnapshotId();
    if (!live && context.isCaughtUp(snapshotId)) {
      live = true;
      LOG.atDebug()
          .addKeyValue("bucket_count", replicas.size())
          .addKeyValue("snapshot_id", snapshotId)
          .log("Buckets have caught up");
    }
    for (MergePipeline other :
        pipelines.subList(0, live ? pipelines.indexOf(this) : pipelines.size())) {
      if (!other.equals(this) && canJoin(other)) {
        other.replicas.addAll(replicas);
        replicas.clear();
        break;
      }
    }
    if (replicas.isEmpty()) {
      input.close();
    }
    return replicas.isEmpty();
  }

  /**
   * Starts the reads and the merge step that are possible now.
   *
   * @param isNodeStarting whether the node serves nothing yet, so that a replay need not yield
   * @param isBucketOpening whether another replica is about to start a replay that it could share
   */
  void advance(boolean isNodeStarting, boolean isBucketOpening) {
    if (!live
        && isBucketOpening
        && context.getNowMillis() < createMillis + MAX_START_DELAY_MILLIS) {
      return;
    }
    if (!live && !hasUnfinishedMerge() && awaitDownloads()) {
      return;
    }
    MergeContext.Workers workers =
        live || isNodeStarting ? context.liveWorkers() : context.replayWorkers();
    if (runningTaskCount == 0 && !isReading() && !mustWaitForFlush()) {
      if (hasInput()) {
        startTasks(hasOversizedChunks ? 1 : MAX_TASK_COUNT, chooseExecutor(workers));
      } else {
        long firstSnapshotId = input.getTakenSnapshotId() + 1;
        PipelineInput.Step step = input.beginStep(replicas, workers);
        if (step != null) {
          hasBackfillStep = findBackfillStep(firstSnapshotId);
          startStep(step, chooseExecutor(workers));
        }
      }
    }
    input.startReads(workers);
  }

  /** A live pipeline neither waits for a replay's threads nor for a flush that a replay began. */
  private boolean canJoin(MergePipeline other) {
    long snapshotId = input.getTakenSnapshotId();
    long distance = snapshotId - other.input.getTakenSnapshotId();
    if (stage != other.stage
        || distance < 0
        || isLazy() != other.isLazy()
        || (other.live && replicas.stream().anyMatch(BucketReplica::isFlushing))) {
      return false;
    }
    // Waiting for a pipeline that is no further behind at most doubles the rest of the replay.
    return live
        ? other.live && distance == 0
        : distance <= Math.max(MIN_JOIN_DISTANCE, context.getLatestSnapshotId() - snapshotId);
  }

  /** Returns true too if it has stopped the replicas, which are then opened from checkpoints. */
  private boolean awaitDownloads() {
    if (downloadWaits.shouldWait(replicas)) {
      waitStartMillis = Math.min(waitStartMillis, context.getNowMillis());
      hasFinishedWait = false;
      return true;
    }
    if (hasFinishedWait) {
      return false;
    }
    long waitMillis = waitStartMillis == NOT_WAITING ? 0 : context.getNowMillis() - waitStartMillis;
    waitStartMillis = NOT_WAITING;
    hasFinishedWait = true;
    if (!downloadWaits.finishWait(stage, replicas, waitMillis)) {
      return false;
    }
    LOG.atInfo()
        .addKeyValue("stage", stage)
        .addKeyValue("wait_ms", waitMillis)
        .log("Skipping to the index checkpoints that were written during the download");
    replicas.forEach(BucketReplica::stop);
    return true;
  }

  boolean hasMerged(long snapshotId) {
    return replicas.stream().allMatch(replica -> replica.getSnapshotId() >= snapshotId);
  }

  /**
   * Newest first: between equal positions the older pipeline survives, with its prefetched reads.
   */
  static void removeDissolved(List<MergePipeline> pipelines) {
    for (int i = pipelines.size() - 1; i >= 0; i--) {
      if (pipelines.get(i).tryDissolve(pipelines)) {
        pipelines.remove(i);
      }
    }
  }

  private boolean isLazy() {
    for (BucketReplica replica : replicas) {
      if (replica.getMissingBytes() > 0) {
        return true;
      }
    }
    return false;
  }

  private boolean isReading() {
    return replicas.stream().anyMatch(BucketReplica::isReading);
  }

  private boolean hasUnfinishedMerge() {
    for (BucketReplica replica : replicas) {
      if (replica.hasUnfinishedMerge()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasInput() {
    for (BucketReplica replica : replicas) {
      if (replica.hasInput()) {
        return true;
      }
    }
    return false;
  }

  private boolean mustWaitForFlush() {
    long sealedBytes = 0;
    for (BucketReplica replica : replicas) {
      if (replica.isFull() || replica.hasUnflushedOversizedChunk()) {
        return true;
      }
      sealedBytes += replica.getSealedBytes();
    }
    return sealedBytes > maxSealedBytes;
  }

  private Executor chooseExecutor(MergeContext.Workers workers) {
    if (isLazy()) {
      return context.lazyMergeExecutor();
    }
    return live && hasBackfillStep ? context.backfillExecutor() : workers.mergeExecutor();
  }

  /** Returns whether the input that was taken from {@code firstSnapshotId} on may have one. */
  private boolean findBackfillStep(long firstSnapshotId) {
    long lastId = Math.max(firstSnapshotId, input.getTakenSnapshotId());
    return LongStream.rangeClosed(
            Math.max(firstSnapshotId, lastId - MAX_CHECKED_SNAPSHOT_COUNT), lastId)
        .anyMatch(context.backfillSteps()::mayHaveStep);
  }

  private void startStep(PipelineInput.Step step, Executor workerExecutor) {
    hasOversizedChunks = false;
    boolean isDiskBound = replicas.stream().anyMatch(BucketReplica::isDiskBound);
    long taskCount =
        isLazy() || hasBackfillStep
            ? MAX_TASK_COUNT
            : step.rowCount() / (isDiskBound ? MIN_ROWS_PER_DISK_BOUND_TASK : MIN_ROWS_PER_TASK);
    startTasks(
        Math.clamp(taskCount, 1, MAX_TASK_COUNT),
        live && taskCount <= 1 ? Runnable::run : workerExecutor);
  }

  /** Assigns the unfinished merges round-robin, so that those which have yielded come first. */
  private void startTasks(int maxTaskCount, Executor executor) {
    List<BucketReplica> unfinished = replicas.stream().filter(BucketReplica::hasInput).toList();
    int taskCount = Math.min(maxTaskCount, unfinished.size());
    runningTaskCount = taskCount;
    if (taskCount == 0) {
      // Only replicas that have left needed this input, and more may be waiting.
      context.coordinator().execute(() -> {});
    }
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      List<BucketReplica> assigned = new ArrayList<>();
      for (int i = taskIndex; i < unfinished.size(); i += taskCount) {
        assigned.add(unfinished.get(i));
      }
      Supplier<Runnable> task = BucketReplica.resumeMerges(assigned);
      executor.execute(
          () -> {
            Runnable result = task.get();
            context.coordinator().execute(() -> finishTask(result));
          });
    }
  }

  private void finishTask(Runnable result) {
    completions.add(result);
    if (--runningTaskCount == 0) {
      completions.forEach(Runnable::run);
      completions.clear();
      hasOversizedChunks |= replicas.stream().anyMatch(BucketReplica::hasUnflushedOversizedChunk);
    }
  }
}
