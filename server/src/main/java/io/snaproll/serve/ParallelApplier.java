package io.snaproll.serve;

import io.snaproll.rollup.Shard;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch of snapshots to disjoint groups of shards on threads of its own. The groups pass
 * through the batch independently, so it suits only shards that no reader sees yet. Thread-safe.
 */
final class ParallelApplier {
  /** Every group scans all change records, so further threads gain little. */
  private static final int MAX_THREAD_COUNT = 8;

  private final int threadCount;
  private final Executor executor;

  ParallelApplier(int processorCount, BiFunction<String, Integer, Executor> executorFactory) {
    threadCount = Math.min(processorCount, MAX_THREAD_COUNT);
    executor = executorFactory.apply("restore-apply", threadCount);
  }

  /**
   * Applies {@code batch}, the changes of consecutive snapshots from {@code firstSnapshotId}, and
   * then runs {@code callback} on any thread.
   */
  void applyBatch(
      List<Shard> shards,
      int lakeShardCount,
      long firstSnapshotId,
      List<List<byte[]>> batch,
      Runnable callback) {
    int groupCount = Math.min(threadCount, shards.size());
    AtomicInteger remainingCount = new AtomicInteger(groupCount);
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      @Nullable Shard[] shardsById = new Shard[lakeShardCount];
      for (int i = groupIndex; i < shards.size(); i += groupCount) {
        shardsById[shards.get(i).shardId()] = shards.get(i);
      }
      executor.execute(
          () -> {
            for (int i = 0; i < batch.size(); i++) {
              Shard.apply(shardsById, firstSnapshotId + i, batch.get(i));
            }
            if (remainingCount.decrementAndGet() == 0) {
              callback.run();
            }
          });
    }
  }
}
