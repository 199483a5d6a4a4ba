package io.snaproll.serve;

import com.google.common.primitives.Longs;
import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.Retention;
import io.snaproll.lake.Snapshot;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.runtime.Trigger;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes this node's share of the shard checkpoints: one for each pin or tag that has left the
 * retention window, then one at the window's start, from which a replay restores every retained
 * snapshot. It reads old versions like any query, so applies go on. Runs on its own executor.
 */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  /** How many snapshots without rows make a new checkpoint worthwhile. */
  private static final long MAX_IDLE_SNAPSHOT_COUNT = 1_000;

  private final Cluster cluster;
  private final CheckpointCatalog catalog;
  private final ShardReplicator replicator;
  private final Executor executor;
  private final Trigger auditTrigger;
  private final long[] checkpointedRowCounts;

  Checkpointer(Cluster cluster, CheckpointCatalog catalog, ShardReplicator replicator) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.replicator = replicator;
    executor = cluster.environment().createBackgroundExecutor("checkpoint-write", 1);
    auditTrigger = new Trigger(executor, () -> visitShards(false));
    checkpointedRowCounts = new long[cluster.lake().config().shardCount()];
  }

  void start(long intervalMillis) {
    cluster.environment().repeat(intervalMillis, executor, () -> visitShards(true));
  }

  /** Looks for held snapshots that are neither in memory nor in the lake, and repairs them. */
  void requestAudit() {
    auditTrigger.fire();
  }

  private void visitShards(boolean write) {
    try {
      ShardCheckpoints.Listing listing = catalog.refresh();
      ServedShards served = replicator.getServed();
      for (Shard shard : served.listShards()) {
        Retention retention = cluster.state().getRetention();
        boolean isWriter = write && isWriter(shard.shardId());
        for (long heldId : retention.listHeldSnapshotIds()) {
          if (heldId > served.snapshotId() || listing.contains(shard.shardId(), heldId)) {
            continue;
          }
          if (!shard.canRead(heldId)) {
            repairIfStillHeld(shard, heldId);
          } else if (isWriter && heldId < retention.oldestSnapshotId()) {
            writeIfReadable(shard, heldId);
          }
        }
        if (isWriter) {
          writeRestorePoint(shard, listing.chooseRestorePoint(shard.shardId(), retention));
        }
      }
    } catch (IOException e) {
      LOG.atWarn().addKeyValue("error", e).log("Cannot checkpoint the shards");
    }
  }

  /** A pin that was deleted during this visit has been released, which needs no repair. */
  private void repairIfStillHeld(Shard shard, long heldId) {
    if (Longs.contains(cluster.state().getRetention().listHeldSnapshotIds(), heldId)) {
      replicator.requestRepair(shard.shardId());
    }
  }

  private void writeRestorePoint(Shard shard, long previousId) throws IOException {
    Snapshot oldest = cluster.state().findSnapshot(cluster.state().getOldestRetainedSnapshotId());
    if (oldest != null
        && oldest.id() > previousId
        && (oldest.totalRowCount() != checkpointedRowCounts[shard.shardId()]
            || oldest.id() - previousId >= MAX_IDLE_SNAPSHOT_COUNT
            || previousId == 0)
        && writeIfReadable(shard, oldest.id())) {
      checkpointedRowCounts[shard.shardId()] = oldest.totalRowCount();
    }
  }

  private boolean writeIfReadable(Shard shard, long snapshotId) throws IOException {
    try {
      catalog.getCheckpoints().write(shard, snapshotId);
      return true;
    } catch (SnapshotUnavailableException e) {
      return false;
    }
  }

  /** Spreads the shards over the nodes that serve them; two writers at once are harmless. */
  private boolean isWriter(int shardId) {
    Membership membership = cluster.state().getMembership();
    List<Member> servers =
        membership.members().stream()
            .filter(member -> cluster.peers().getServeProgress(member).hasShard(shardId))
            .toList();
    return !servers.isEmpty() && servers.get(shardId % servers.size()).equals(cluster.self());
  }
}
