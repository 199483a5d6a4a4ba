package io.snaproll.merge;

import io.snaproll.merge.index.KeyIndexFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes the change log of past snapshots again, for a replay that ends at a held snapshot. It
 * merges their events in scratch indexes, so the live replicas keep their position. A scratch index
 * survives a restart, and is deleted once no rebuild remains. The coordinator thread owns it.
 */
final class ChangeRegenerator {
  /** Lets the replay for a later snapshot continue with the same indexes. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  private final MergeContext context;
  private final KeyIndexFactory factory;
  private final DownloadWaits downloadWaits;
  private final Map<Integer, ScratchBucket> bucketsById = new LinkedHashMap<>();
  private final List<MergePipeline> pipelines = new ArrayList<>();

  /** By bucket, the first missing snapshot of its latest request. */
  private final Map<Integer, Long> requestedSnapshotIds = new ConcurrentHashMap<>();

  private long lastSnapshotId;
  private long lastActiveMillis;

  ChangeRegenerator(MergeContext context, KeyIndexFactory factory) {
    this.context = context;
    this.factory = factory;
    downloadWaits = new DownloadWaits(context);
    lastActiveMillis = context.getNowMillis();
  }

  void addBucket(int bucketId) {
    bucketsById.put(bucketId, new ScratchBucket(bucketId));
  }

  /** A scratch replica that waits for the next request retains no change log. */
  long findMinOperatorSnapshotId() {
    long snapshotId = Bucket.findMinOperatorSnapshotId(bucketsById.values());
    return snapshotId < lastSnapshotId ? snapshotId : Long.MAX_VALUE;
  }

  void handleRequest(ChangeMessages.RegenerateChunks request) {
    lastActiveMillis = context.getNowMillis();
    lastSnapshotId = Math.max(lastSnapshotId, request.lastSnapshotId());
    requestedSnapshotIds.put(request.bucketId(), request.position().snapshotId());
    Objects.requireNonNull(bucketsById.get(request.bucketId())).regenerate(request.position());
  }

  void advance() {
    if (!requestedSnapshotIds.isEmpty()
        && (isIdle()
            || context.log().getState().findQueryableCommitTime(lastSnapshotId).isEmpty())) {
      requestedSnapshotIds.clear();
      lastSnapshotId = 0;
    }
    bucketsById.values().forEach(Bucket::advance);
    MergePipeline.removeDissolved(pipelines);
    for (MergePipeline pipeline : pipelines) {
      if (!pipeline.hasMerged(lastSnapshotId)) {
        lastActiveMillis = context.getNowMillis();
        pipeline.advance(false, bucketsById.values().stream().anyMatch(Bucket::isOpening));
      }
    }
  }

  private boolean isIdle() {
    return context.getNowMillis() - lastActiveMillis > IDLE_TIMEOUT_MILLIS
        && context.log().getState().getRebuilds().isEmpty();
  }

  final class ScratchBucket extends Bucket {
    ScratchBucket(int bucketId) {
      super(
          context,
          factory,
          new Generation(context.lake(), Generation.ANY),
          bucketId,
          replica ->
              pipelines.add(
                  new MergePipeline(context, downloadWaits, replica, () -> lastSnapshotId)));
    }

    @Override
    boolean isAssigned() {
      return requestedSnapshotIds.containsKey(getId());
    }

    @Override
    boolean isHandedOver() {
      return !isAssigned() && isIdle();
    }

    @Override
    long getMaxStartSnapshotId() {
      return requestedSnapshotIds.getOrDefault(getId(), 1L) - 1;
    }
  }
}
