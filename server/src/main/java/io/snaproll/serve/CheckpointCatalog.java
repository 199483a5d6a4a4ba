package io.snaproll.serve;

import io.snaproll.cluster.Cluster;
import io.snaproll.rollup.Shard;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to {@link ShardCheckpoints}: the latest listing and parallel loads. */
final class CheckpointCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCatalog.class);
  private static final int IO_THREAD_COUNT = 8;

  private final ShardCheckpoints checkpoints;
  private final Executor ioExecutor;
  private volatile ShardCheckpoints.@Nullable Listing listing;

  CheckpointCatalog(Cluster cluster) {
    checkpoints = new ShardCheckpoints(cluster.lake());
    ioExecutor = cluster.environment().createExecutor("checkpoint-read", IO_THREAD_COUNT);
  }

  ShardCheckpoints getCheckpoints() {
    return checkpoints;
  }

  void executeIo(Runnable task) {
    ioExecutor.execute(task);
  }

  /** Lists the checkpoints; blocks on the store. */
  ShardCheckpoints.Listing refresh() throws IOException {
    ShardCheckpoints.Listing current = checkpoints.list();
    listing = current;
    return current;
  }

  boolean isListed(int shardId, long snapshotId) {
    ShardCheckpoints.Listing current = listing;
    return current != null && current.contains(shardId, snapshotId);
  }

  /** Returns null if the checkpoint cannot be loaded; blocks on the store. */
  @Nullable Shard tryLoad(int shardId, long snapshotId) {
    try {
      return checkpoints.load(shardId, snapshotId);
    } catch (IOException e) {
      LOG.atWarn()
          .addKeyValue("shard_id", shardId)
          .addKeyValue("snapshot_id", snapshotId)
          .addKeyValue("error", e)
          .log("Cannot load a shard");
      return null;
    }
  }

  /** Loads a checkpoint of each shard and passes on those that could be loaded. */
  void loadAll(BitSet shardIds, IntToLongFunction snapshotIds, Consumer<List<Shard>> callback) {
    AtomicReferenceArray<@Nullable Shard> shards = new AtomicReferenceArray<>(shardIds.length());
    AtomicInteger remainingCount = new AtomicInteger(shardIds.cardinality());
    for (int shardId : shardIds.stream().toArray()) {
      ioExecutor.execute(
          () -> {
            shards.set(shardId, tryLoad(shardId, snapshotIds.applyAsLong(shardId)));
            if (remainingCount.decrementAndGet() == 0) {
              callback.accept(
                  IntStream.range(0, shards.length())
                      .mapToObj(shards::get)
                      .filter(Objects::nonNull)
                      .toList());
            }
          });
    }
  }
}
