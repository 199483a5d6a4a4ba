package io.snaproll.merge;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Replicas that advance together, so that each snapshot is read once for all of them and their
 * changes are published at once. A replica that is ahead waits until the pipeline reaches it. A
 * pipeline that has caught up is live: from then on it never waits for another one. The coordinator
 * thread owns it.
 */
final class MergePipeline {
  private static final long MIN_JOIN_DISTANCE = 1_024;
  private static final int MIN_ROWS_PER_TASK = 512;

  private final MergeContext context;
  private final List<BucketReplica> replicas = new ArrayList<>();
  private final List<Runnable> completions = new ArrayList<>();
  private EventPrefetcher prefetcher;
  private int runningTaskCount;
  private boolean live;

  MergePipeline(MergeContext context, BucketReplica replica) {
    this.context = context;
    replicas.add(replica);
    prefetcher = new EventPrefetcher(context, replica.getSnapshotId() + 1);
  }

  /**
   * Moves the replicas to one of {@code pipelines} that is at the same position or shortly behind,
   * if there is one. Returns whether this pipeline has no replica left, and so has ended.
   */
  boolean tryDissolve(List<MergePipeline> pipelines) {
    if (runningTaskCount > 0) {
      return false;
    }
    replicas.removeIf(BucketReplica::isStopped);
    long snapshotId = prefetcher.getTakenSnapshotId();
    live |= context.isCaughtUp(snapshotId);
    // Waiting for a pipeline that is this far behind at most doubles the rest of the replay.
    long maxDistance =
        live ? 0 : Math.max(MIN_JOIN_DISTANCE, context.getLatestSnapshotId() - snapshotId);
    for (MergePipeline other : pipelines) {
      long distance = snapshotId - other.prefetcher.getTakenSnapshotId();
      if (!other.equals(this) && distance >= 0 && distance <= maxDistance) {
        other.live |= live;
        other.replicas.addAll(replicas);
        replicas.clear();
        break;
      }
    }
    if (replicas.isEmpty()) {
      prefetcher.close();
    }
    return replicas.isEmpty();
  }

  /** Starts the reads and the merge step that are possible now. */
  void advance() {
    MergeContext.Workers workers = live ? context.liveWorkers() : context.replayWorkers();
    if (runningTaskCount == 0 && replicas.stream().noneMatch(BucketReplica::isFull)) {
      skipMergedSnapshots();
      prefetcher.startReads(workers.readExecutor());
      List<SnapshotEvents> snapshots = prefetcher.take();
      if (!snapshots.isEmpty()) {
        startMerge(snapshots, workers.mergeExecutor());
      }
    }
    prefetcher.startReads(workers.readExecutor());
  }

  private void skipMergedSnapshots() {
    long snapshotId = replicas.stream().mapToLong(BucketReplica::getSnapshotId).min().orElseThrow();
    if (snapshotId > prefetcher.getTakenSnapshotId()) {
      prefetcher.close();
      prefetcher = new EventPrefetcher(context, snapshotId + 1);
    }
  }

  private void startMerge(List<SnapshotEvents> snapshots, Executor executor) {
    List<Supplier<Runnable>> merges = new ArrayList<>();
    for (BucketReplica replica : replicas) {
      if (replica.getSnapshotId() < snapshots.getLast().snapshotId()) {
        merges.add(replica.beginMerge(snapshots));
      }
    }
    long rowCount = snapshots.stream().mapToLong(SnapshotEvents::rowCount).sum();
    int taskCount = Math.clamp(rowCount / MIN_ROWS_PER_TASK, 1, merges.size());
    for (var task : Lists.partition(merges, Math.ceilDiv(merges.size(), taskCount))) {
      runningTaskCount++;
      executor.execute(
          () -> {
            List<Runnable> results = task.stream().map(Supplier::get).toList();
            context.coordinator().execute(() -> finishTask(results));
          });
    }
  }

  private void finishTask(List<Runnable> results) {
    completions.addAll(results);
    if (--runningTaskCount == 0) {
      completions.forEach(Runnable::run);
      completions.clear();
    }
  }
}
