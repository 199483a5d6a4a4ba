package io.snaproll.rollup.replica;

import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.ApplyThreads;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.StagedChanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stages the chunks of a subscription for some shards, and applies each snapshot with its last
 * ones. It stops for good at a snapshot that needs too much heap, which takes a {@link
 * SnapshotSpill}. The thread that writes those shards uses it.
 */
final class ChunkApplier {
  /** The most that {@link StagedChanges#estimateAppliedBytes} counts for a byte of changes. */
  private static final long MAX_EXPANSION = 1_000;

  private final @Nullable Shard[] shardsById;
  private final long maxAppliedBytes;
  private final ApplyThreads threads;
  private long nextSnapshotId;

  /** Null once it has stopped. */
  private @Nullable StagedChanges staged = new StagedChanges();

  ChunkApplier(
      @Nullable Shard[] shardsById,
      long firstSnapshotId,
      long maxAppliedBytes,
      ApplyThreads threads) {
    this.threads = threads;
    this.shardsById = shardsById;
    this.maxAppliedBytes = maxAppliedBytes;
    nextSnapshotId = firstSnapshotId;
  }

  boolean hasStopped() {
    return staged == null;
  }

  void applyChunks(ChangeFeed.Chunks chunks, @Nullable Shard combinedTotals) {
    boolean isSmall =
        chunks.endsSnapshot() && chunks.countBytes() * MAX_EXPANSION <= maxAppliedBytes;
    if (!isSmall) {
      stageChunks(chunks.changes());
    }
    if (staged != null && chunks.endsSnapshot()) {
      Shard.apply(
          shardsById,
          combinedTotals,
          nextSnapshotId++,
          staged,
          isSmall ? chunks.changes() : List.of(),
          threads);
      staged = new StagedChanges();
    }
  }

  /** Stages as many chunks at once as would be small, so that they share the visit of a table. */
  private void stageChunks(List<byte[]> chunks) {
    for (int start = 0, end = 0; start < chunks.size() && staged != null; start = end) {
      long batchBytes = chunks.get(end++).length;
      while (end < chunks.size()
          && (batchBytes + chunks.get(end).length) * MAX_EXPANSION <= maxAppliedBytes) {
        batchBytes += chunks.get(end++).length;
      }
      Shard.stage(shardsById, nextSnapshotId, staged, chunks.subList(start, end), threads);
      if (staged.estimateAppliedBytes() > maxAppliedBytes) {
        staged = null;
      }
    }
  }
}
