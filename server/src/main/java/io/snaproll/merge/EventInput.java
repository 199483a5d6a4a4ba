package io.snaproll.merge;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives key buckets the events of whole snapshots. The coordinator thread owns it. */
final class EventInput implements PipelineInput {
  private final MergeContext context;
  private final LongSupplier lastSnapshotId;
  private EventPrefetcher prefetcher;

  EventInput(MergeContext context, long firstSnapshotId, LongSupplier lastSnapshotId) {
    this.lastSnapshotId = lastSnapshotId;
    this.context = context;
    prefetcher = new EventPrefetcher(context, firstSnapshotId, lastSnapshotId);
  }

  @Override
  public long getTakenSnapshotId() {
    return prefetcher.getTakenSnapshotId();
  }

  @Override
  public @Nullable Step beginStep(List<BucketReplica> replicas, MergeContext.Workers workers) {
    long mergedId = replicas.stream().mapToLong(BucketReplica::getSnapshotId).min().orElseThrow();
    if (mergedId > prefetcher.getTakenSnapshotId()) {
      prefetcher.close();
      prefetcher = new EventPrefetcher(context, mergedId + 1, lastSnapshotId);
    }
    prefetcher.startReads(workers);
    List<SnapshotEvents> snapshots = prefetcher.take();
    if (snapshots.isEmpty()) {
      return null;
    }
    for (BucketReplica replica : replicas) {
      if (replica.getSnapshotId() < snapshots.getLast().snapshotId()) {
        replica.beginMerge(snapshots);
      }
    }
    long rowCount = 0;
    for (SnapshotEvents snapshot : snapshots) {
      rowCount += snapshot.rowCount();
    }
    return new Step(rowCount);
  }

  @Override
  public void startReads(MergeContext.Workers workers) {
    prefetcher.startReads(workers);
  }

  @Override
  public void close() {
    prefetcher.close();
  }
}
