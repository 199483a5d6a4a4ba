package io.snaproll.rollup.replica;

import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.StagedChanges;
import org.jspecify.annotations.Nullable;

/**
 * Stages the chunks of a subscription for some shards, and applies each snapshot with its last
 * ones. The thread that writes those shards uses it.
 */
final class ChunkApplier {
  private final @Nullable Shard[] shardsById;
  private long nextSnapshotId;
  private StagedChanges staged = new StagedChanges();

  ChunkApplier(@Nullable Shard[] shardsById, long firstSnapshotId) {
    this.shardsById = shardsById;
    nextSnapshotId = firstSnapshotId;
  }

  void applyChunks(ChangeFeed.Chunks chunks, @Nullable Shard combinedTotals) {
    if (chunks.endsSnapshot()) {
      Shard.apply(shardsById, combinedTotals, nextSnapshotId++, staged, chunks.changes());
      staged = new StagedChanges();
    } else {
      Shard.stage(shardsById, nextSnapshotId, staged, chunks.changes());
    }
  }
}
