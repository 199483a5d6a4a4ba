package io.snaproll.rollup.replica;

import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies a batch of chunks to disjoint groups of shards on threads of its own. The groups pass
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

  /** Divides {@code shards} into a group for each thread. */
  List<ChunkApplier> createGroups(List<Shard> shards, int lakeShardCount, long firstSnapshotId) {
    int groupCount = Math.min(threadCount, shards.size());
    List<ChunkApplier> groups = new ArrayList<>();
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      @Nullable Shard[] shardsById = new Shard[lakeShardCount];
      for (int i = groupIndex; i < shards.size(); i += groupCount) {
        shardsById[shards.get(i).shardId()] = shards.get(i);
      }
      groups.add(new ChunkApplier(shardsById, firstSnapshotId));
    }
    return groups;
  }

  /** Applies {@code batch} to each group, and then runs {@code callback} on any thread. */
  void applyBatch(List<ChunkApplier> groups, List<ChangeFeed.Chunks> batch, Runnable callback) {
    AtomicInteger remainingCount = new AtomicInteger(groups.size());
    for (ChunkApplier group : groups) {
      executor.execute(
          () -> {
            batch.forEach(chunks -> group.applyChunks(chunks, null));
            if (remainingCount.decrementAndGet() == 0) {
              callback.run();
            }
          });
    }
  }
}
