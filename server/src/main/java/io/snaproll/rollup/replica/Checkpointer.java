package io.snaproll.rollup.replica;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.Retention;
import io.snaproll.lake.Snapshot;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.ShardEncoder;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.segment.WriteCancelledException;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this node's share of the shard checkpoints, at the newest snapshot, and makes sure that
 * they cover every held snapshot. It reads the shards like any query, so applies go on. Runs on its
 * own executor.
 */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** How many snapshots without rows make a new checkpoint worthwhile. */
  private static final long MAX_IDLE_SNAPSHOT_COUNT = 1_000;

  /** So many events end an interval early, which bounds the replay of a restart. */
  private static final long MAX_INTERVAL_ROW_COUNT = 1_000_000;

  private static final int CHECKS_PER_INTERVAL = 6;
  private static final long UNKNOWN_ROW_COUNT = -1;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final CheckpointCatalog catalog;
  private final ShardCheckpoints checkpoints;
  private final ShardReplicator replicator;
  private final HoldRebuilder rebuilder;
  private final FailureLog failureLog;
  private final long[] checkpointedRowCounts;
  private long visitedRowCount;
  private int remainingCheckCount;

  public Checkpointer(
      Environment environment,
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      OwnMembership ownMembership,
      CheckpointCatalog catalog,
      ShardReplicator replicator) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.peers = peers;
    this.self = self;
    this.ownMembership = ownMembership;
    this.catalog = catalog;
    this.replicator = replicator;
    checkpoints = catalog.getCheckpoints();
    failureLog = new FailureLog(environment);
    checkpointedRowCounts = new long[lake.config().shardCount()];
    rebuilder = new HoldRebuilder(replicator.getContext(), this::listOwnShardIds);
  }

  public void start(long intervalMillis) {
    rebuilder.start();
    environment.repeat(
        Math.ceilDiv(intervalMillis, CHECKS_PER_INTERVAL),
        environment.createMaintenanceExecutor("checkpoint-write", 1),
        this::visitShardsIfDue);
  }

  /** Recovers a snapshot that is neither in memory nor in the lake. */
  void repairSnapshot(int shardId, long snapshotId) {
    if (Longs.contains(log.getState().getRetention().listHeldSnapshotIds(), snapshotId)) {
      rebuilder.requestRepair(shardId, snapshotId);
    } else if (catalog.recordLostSnapshot(shardId, snapshotId)) {
      replicator.requestRepair(shardId);
    }
  }

  private void visitShardsIfDue() {
    long rowCount = log.getState().getLatest().totalRowCount();
    if (--remainingCheckCount > 0 && rowCount - visitedRowCount < MAX_INTERVAL_ROW_COUNT) {
      return;
    }
    remainingCheckCount = CHECKS_PER_INTERVAL;
    visitedRowCount = rowCount;
    if (!ownMembership.drawOptionalRefresh()
        && replicator.getServed().shardIds().stream().noneMatch(this::isWriter)) {
      return;
    }
    try {
      checkpoints.listAllShards();
    } catch (IOException e) {
      failureLog.report("list the shard checkpoints", e);
      return;
    }
    // A restore replays from the oldest checkpoint of any shard.
    Map<Integer, Long> checkpointIds =
        Maps.toMap(
            replicator.getServed().shardIds().stream().boxed().toList(),
            shardId -> checkpoints.getIds(shardId).last());
    checkpointIds.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> visitServedShard(entry.getKey()));
  }

  /**
   * A round keeps no shard but the current one, because a spill or a restore may replace them all.
   * It keeps no snapshot either, because a large lake's round takes long.
   */
  private void visitServedShard(int shardId) {
    ServedShards served = replicator.getServed();
    Shard shard = served.findShard(shardId);
    long snapshotId = served.snapshotId();
    if (shard != null
        && shard.snapshotId() >= snapshotId
        && isWriter(shardId)
        && !Thread.currentThread().isInterrupted()) {
      // The shards may lag the log, whose later rows still need a checkpoint.
      Snapshot snapshot = log.getState().findSnapshot(snapshotId);
      visitShard(
          shard, snapshotId, snapshot == null ? UNKNOWN_ROW_COUNT : snapshot.totalRowCount());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A restore replaces a shard by an equal one.
  private void visitShard(Shard shard, long snapshotId, long rowCount) {
    int shardId = shard.shardId();
    Retention retention = log.getState().getRetention();
    ShardReplay.Context context = replicator.getContext();
    BooleanSupplier isReplaced = () -> replicator.getServed().findShard(shardId) != shard;
    LongSupplier retainedBytes =
        () ->
            shard.estimateEncoderBytes()
                + (isReplaced.getAsBoolean() ? shard.estimateSizeBytes() : 0);
    try (var reservation = context.memory().openCheckpointReservation(retainedBytes)) {
      CheckpointWriter writer =
          context.createWriter(() -> isReplaced.getAsBoolean() || reservation.exceedsBudget());
      if (needsCheckpoint(shard, snapshotId, rowCount)) {
        writer.writeChanges(shard, snapshotId, retention);
        checkpointedRowCounts[shardId] = rowCount;
      }
      writer.coverHolds(shard, retention).forEach(id -> repairSnapshot(shardId, id));
      writer.separateHolds(shardId, retention);
    } catch (SnapshotUnavailableException | WriteCancelledException e) {
      LOG.atDebug().addKeyValue("error", e).log("A snapshot was released during its checkpoint");
    } catch (IOException e) {
      failureLog.report("checkpoint shard " + shardId, e);
    }
  }

  private boolean needsCheckpoint(Shard shard, long snapshotId, long rowCount) {
    long previousId = checkpoints.getIds(shard.shardId()).last();
    return snapshotId > previousId
        && (rowCount != checkpointedRowCounts[shard.shardId()]
            || snapshotId - previousId >= MAX_IDLE_SNAPSHOT_COUNT
            || previousId == 0
            || log.getState().getErasures().phase() != Erasures.Phase.COMPLETE
            || ShardEncoder.hasChanges(shard, previousId)
            || hasDroppedView(checkpoints.findKnown(shard.shardId(), previousId)));
  }

  private boolean hasDroppedView(@Nullable Checkpoint checkpoint) {
    return checkpoint != null
        && checkpoint.segments().stream()
            .anyMatch(segment -> ShardEncoder.hasDroppedView(lake.schema(), segment));
  }

  private BitSet listOwnShardIds() {
    BitSet shardIds = new BitSet();
    replicator.getServed().shardIds().stream().filter(this::isWriter).forEach(shardIds::set);
    return shardIds;
  }

  /**
   * Spreads the shards over the nodes that serve them, and prefers those whose disks have room. Two
   * writers at once are harmless.
   */
  private boolean isWriter(int shardId) {
    Membership membership = log.getState().getMembership();
    List<Member> servers =
        membership.members().stream()
            .filter(member -> peers.getServeProgress(member).hasShard(shardId))
            .toList();
    List<Member> serversWithRoom =
        servers.stream()
            .filter(member -> peers.getServeProgress(member).missingDiskBytes() == 0)
            .toList();
    List<Member> writers = serversWithRoom.isEmpty() ? servers : serversWithRoom;
    return !writers.isEmpty() && writers.get(shardId % writers.size()).equals(self);
  }
}
