package io.snaproll.rollup.replica;

import com.google.common.primitives.Longs;
import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Retention;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.Segment;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to checkpoints, and its choice of those to restore. Thread-safe. */
public final class CheckpointCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCatalog.class);
  private static final int IO_THREAD_COUNT = 8;

  interface ShardFactory {
    Shard createShard(Checkpoint checkpoint, List<Segment> segments) throws IOException;
  }

  private final Environment environment;
  private final LogFollower log;
  private final ShardCheckpoints checkpoints;
  private final SegmentCache segments;
  private final CheckpointWriter writer;
  private final Executor ioExecutor;

  /** By shard, a snapshot that was found neither in memory nor in the lake. */
  private final Map<Integer, Long> lostSnapshotIds = new ConcurrentHashMap<>();

  public CheckpointCatalog(Environment environment, Lake lake, LogFollower log, Path directory) {
    this.environment = environment;
    this.log = log;
    checkpoints = new ShardCheckpoints(lake, id -> log.getState().isHeld(id));
    segments = new SegmentCache(directory, lake.store(), checkpoints, environment::monotonicMillis);
    writer =
        new CheckpointWriter(
            lake,
            checkpoints,
            segments,
            () -> log.getState().getLatest().id(),
            environment::nextRandomLong,
            key -> log.getState().getExpiredSegments().keys().contains(key));
    ioExecutor = environment.createExecutor("checkpoint-read", IO_THREAD_COUNT);
  }

  ShardCheckpoints getCheckpoints() {
    return checkpoints;
  }

  SegmentCache getSegments() {
    return segments;
  }

  CheckpointWriter getWriter() {
    return writer;
  }

  void executeIo(Runnable task) {
    ioExecutor.execute(task);
  }

  /** Makes restores of a shard replay a snapshot. Returns false if that is not needed. */
  boolean recordLostSnapshot(int shardId, long snapshotId) {
    if (!isLost(shardId, snapshotId)) {
      return false;
    }
    lostSnapshotIds.merge(
        shardId,
        snapshotId,
        (oldId, newId) -> oldId < newId && isLost(shardId, oldId) ? oldId : newId);
    return true;
  }

  /**
   * Returns the newest listed checkpoint that this node's log has, or one before a lost snapshot,
   * from which a replay reaches {@code targetId} with all its views.
   */
  long chooseRestorePoint(int shardId, long targetId) {
    if (targetId != ChangeFeed.END_OF_LOG) {
      return checkpoints.findFloorIdWithViews(shardId, targetId, targetId);
    }
    Long lostId = lostSnapshotIds.get(shardId);
    return checkpoints.findFloorId(
        shardId,
        lostId != null && isLost(shardId, lostId) ? lostId : log.getState().getLatest().id());
  }

  /** Loads the restore point of each shard and passes on those that could be loaded. */
  void loadAll(
      BitSet shardIds, long targetId, ShardFactory factory, Consumer<List<Shard>> callback) {
    AtomicReferenceArray<@Nullable Shard> shards = new AtomicReferenceArray<>(shardIds.length());
    AtomicInteger remainingCount = new AtomicInteger(shardIds.cardinality());
    for (int shardId : shardIds.stream().toArray()) {
      ioExecutor.execute(
          () -> {
            shards.set(shardId, tryLoad(shardId, targetId, factory));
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

  private boolean isLost(int shardId, long snapshotId) {
    Retention retention = log.getState().getRetention();
    return !checkpoints.seemsCovered(shardId, snapshotId)
        && (snapshotId >= retention.oldestSnapshotId()
            || Longs.contains(retention.listHeldSnapshotIds(), snapshotId));
  }

  private @Nullable Shard tryLoad(int shardId, long targetId, ShardFactory factory) {
    long snapshotId = chooseRestorePoint(shardId, targetId);
    try {
      CheckpointWriter reader = new CheckpointWriter(writer, targetId);
      Checkpoint checkpoint = reader.readWithViews(shardId, snapshotId);
      // The shards of one restore then share one replay, however many checkpoints each has lost.
      while (checkpoint == null && chooseRestorePoint(shardId, targetId) < snapshotId) {
        snapshotId = chooseRestorePoint(shardId, targetId);
        checkpoint = reader.readWithViews(shardId, snapshotId);
      }
      return checkpoint == null
          ? null
          : factory.createShard(checkpoint, segments.openShared(checkpoint));
    } catch (IOException | MissingExtentException e) {
      environment.recordJobFailure();
      LOG.atWarn()
          .addKeyValue("shard_id", shardId)
          .addKeyValue("snapshot_id", snapshotId)
          .addKeyValue("error", e)
          .log("Cannot load a shard");
      return null;
    }
  }
}
