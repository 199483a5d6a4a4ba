package io.snaproll.rollup.replica;

import io.snaproll.cluster.Peers;
import io.snaproll.lake.Lake;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardLoader;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds shards from their checkpoints and the change log, on threads of its own so that the
 * shards in service are not delayed. One restore runs at a time.
 */
final class ShardRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRestorer.class);

  private static final int EAGER_COPY_DIVISOR = 16;

  /** Copying tables to the heap, where they are read fastest, is most of a restore's work. */
  enum Mode {
    COPY,
    /** Reads large tables in place, and leaves their shards to {@link #takeDeferredIds}. */
    DEFER_COPY
  }

  private final ShardReplay.Context context;
  private final Environment environment;
  private final Lake lake;
  private final Peers peers;
  private final Predicate<ShardReplay> canHandOver;
  private final BooleanSupplier mayAwaitDownload;
  private final ChainDownloader downloader;
  private final Executor executor;
  private final ParallelApplier parallelApplier;
  private final BitSet deferredIds = new BitSet();
  private volatile @Nullable ShardReplay replay;
  private volatile long replayedSnapshotId = -1;
  private volatile long startMillis;

  /** While {@code mayAwaitDownload} is true, a restore first downloads all of its segments. */
  ShardRestorer(
      ShardReplay.Context context,
      Predicate<ShardReplay> canHandOver,
      BooleanSupplier mayAwaitDownload,
      BiFunction<String, Integer, Executor> executorFactory) {
    this.context = context;
    this.canHandOver = canHandOver;
    this.mayAwaitDownload = mayAwaitDownload;
    downloader = new ChainDownloader(context);
    environment = context.environment();
    lake = context.lake();
    peers = context.peers();
    executor = executorFactory.apply("restore", 1);
    parallelApplier =
        new ParallelApplier("restore-apply", environment.processorCount(), executorFactory);
  }

  /** Hands over the replayed shards, or none if the restore failed and should be repeated. */
  void restore(BitSet shardIds, Mode mode, Consumer<List<Shard>> callback) {
    long shareBytes =
        Math.min(
            context.memory().computeShardShareBytes(shardIds.cardinality()),
            context.memory().computeFreeBytes() / shardIds.cardinality());
    CheckpointCatalog catalog = context.catalog();
    replayedSnapshotId = -1;
    startMillis = environment.monotonicMillis();
    peers.setLoadingShards(true);
    Runnable load =
        () ->
            catalog.loadAll(
                shardIds,
                context.targetId(),
                (checkpoint, segments) -> loadShard(checkpoint, segments, mode, shareBytes),
                shards -> {
                  peers.setLoadingShards(false);
                  executor.execute(() -> replay(shards, mode, callback));
                });
    catalog.executeIo(
        () -> {
          try {
            catalog.getCheckpoints().listAllShards();
            downloader.downloadChains(shardIds, mayAwaitDownload, load);
          } catch (IOException e) {
            peers.setLoadingShards(false);
            environment.recordJobFailure();
            LOG.atWarn().addKeyValue("error", e).log("Cannot list the shard checkpoints");
            callback.accept(List.of());
          }
        });
  }

  /** Returns how far the latest restore has come, or -1 before its shards are loaded. */
  long getReplayedSnapshotId() {
    return replayedSnapshotId;
  }

  synchronized BitSet takeDeferredIds() {
    BitSet shardIds = (BitSet) deferredIds.clone();
    deferredIds.clear();
    return shardIds;
  }

  private synchronized void deferCopy(int shardId) {
    deferredIds.set(shardId);
  }

  private Shard loadShard(Checkpoint checkpoint, List<Segment> segments, Mode mode, long shareBytes)
      throws IOException {
    Schema schema = lake.schema();
    long copiedBytes = mode == Mode.DEFER_COPY ? shareBytes / EAGER_COPY_DIVISOR : shareBytes;
    BitSet tableIds = ShardLoader.selectCopiedTables(schema, segments, shareBytes);
    if (!tableIds.equals(ShardLoader.selectCopiedTables(schema, segments, copiedBytes))) {
      ShardLoader.fetchTables(segments, tableIds);
      deferCopy(checkpoint.shardId());
    }
    return ShardLoader.loadShard(
        schema, checkpoint.shardId(), checkpoint.snapshotId(), segments, copiedBytes);
  }

  void wake() {
    ShardReplay current = replay;
    if (current != null) {
      current.wake();
    }
  }

  private void replay(List<Shard> shards, Mode mode, Consumer<List<Shard>> callback) {
    if (shards.isEmpty()) {
      callback.accept(shards);
      return;
    }
    long replayStartMillis = environment.monotonicMillis();
    long firstSnapshotId = shards.stream().mapToLong(Shard::snapshotId).min().orElseThrow();
    ShardReplay.Listener listener =
        new ShardReplay.Listener() {
          @Override
          public void onProgress(ShardReplay current) {
            replayedSnapshotId = current.getSnapshotId();
            if (canHandOver.test(current)) {
              LOG.atInfo()
                  .addKeyValue("shard_count", shards.size())
                  .addKeyValue("snapshot_id", current.getSnapshotId())
                  .addKeyValue("mode", mode)
                  .addKeyValue("checkpoint_id", firstSnapshotId)
                  .addKeyValue("load_ms", replayStartMillis - startMillis)
                  .addKeyValue("replay_ms", environment.monotonicMillis() - replayStartMillis)
                  .log("Restored shards");
              finish(current, shards);
            }
          }

          @Override
          public void onSuperseded(ShardReplay current) {
            finish(current, List.of());
          }

          @Override
          public void onReplaced(ShardReplay current, List<Shard> replacements) {
            current.close();
            replacements.forEach(shard -> deferCopy(shard.shardId()));
            replay(replacements, mode, callback);
          }

          private void finish(ShardReplay current, List<Shard> restored) {
            current.close();
            replay = null;
            callback.accept(restored);
          }
        };
    replay = new ShardReplay(context, shards, executor, parallelApplier, listener);
    wake();
  }
}
