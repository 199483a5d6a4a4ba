package io.snaproll.rollup.replica;

import com.google.common.collect.Lists;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Applies a batch of chunks to disjoint groups of shards on threads of its own. The groups pass
 * through the batch independently, so it suits only shards that no reader sees yet. Thread-safe.
 */
final class ParallelApplier {
  /** Every group scans all change records, so further threads gain little. */
  private static final int MAX_THREAD_COUNT = 8;

  private final int threadCount;
  private final Executor executor;

  ParallelApplier(
      String name, int processorCount, BiFunction<String, Integer, Executor> executorFactory) {
    threadCount = Math.min(processorCount, MAX_THREAD_COUNT);
    executor = executorFactory.apply(name, threadCount);
  }

  /** Divides {@code shards} into a group for each thread. */
  List<List<Shard>> partitionShards(List<Shard> shards) {
    return Lists.partition(shards, Math.ceilDiv(shards.size(), threadCount));
  }

  /** Passes {@code batch} to each group, and then runs {@code callback} on any thread. */
  <G> void applyBatch(
      List<G> groups,
      BiConsumer<G, ChangeFeed.Chunks> applier,
      List<ChangeFeed.Chunks> batch,
      Runnable callback) {
    runTasks(groups, group -> batch.forEach(chunks -> applier.accept(group, chunks)), callback);
  }

  /** Runs {@code task} for each group, and then {@code callback} on any thread. */
  <G> void runTasks(List<G> groups, Consumer<G> task, Runnable callback) {
    AtomicInteger remainingCount = new AtomicInteger(groups.size());
    for (G group : groups) {
      executor.execute(
          () -> {
            task.accept(group);
            if (remainingCount.decrementAndGet() == 0) {
              callback.run();
            }
          });
    }
  }
}
