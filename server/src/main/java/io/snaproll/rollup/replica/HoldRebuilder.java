package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.lake.Rebuild;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;

/**
 * Chooses the held snapshots that this node rebuilds: those that were tagged after their expiry,
 * and those whose checkpoints are lost or lack a dropped view. Each kind has its own {@link
 * RebuildWorker}, because the first can take hours. Thread-safe.
 */
final class HoldRebuilder {
  private final LogFollower log;
  private final Supplier<BitSet> ownShardIds;
  private final RebuildWorker pastTagWorker;
  private final RebuildWorker repairWorker;
  private final NavigableMap<Long, Set<Integer>> requestedShardIds = new ConcurrentSkipListMap<>();

  /** {@code ownShardIds} returns a new set of the shards whose checkpoints this node writes. */
  HoldRebuilder(ShardReplay.Context context, Supplier<BitSet> ownShardIds) {
    this.ownShardIds = ownShardIds;
    log = context.log();
    pastTagWorker = new RebuildWorker(context, "tag-rebuild", this::findPastTag);
    repairWorker = new RebuildWorker(context, "hold-repair", this::findRepair);
  }

  void start() {
    pastTagWorker.start();
    repairWorker.start();
  }

  /** The caller repeats the request for as long as the checkpoint is missing. */
  void requestRepair(int shardId, long snapshotId) {
    if (log.getState().getRebuilds().findRebuild(snapshotId) == null
        && requestedShardIds
            .computeIfAbsent(snapshotId, _ -> new ConcurrentSkipListSet<>())
            .add(shardId)) {
      repairWorker.wake();
    }
  }

  private Optional<RebuildWorker.Task> findPastTag() {
    for (Rebuild rebuild : log.getState().getRebuilds().listRebuilds()) {
      BitSet shardIds = new BitSet();
      ownShardIds.get().stream().filter(id -> !rebuild.hasShard(id)).forEach(shardIds::set);
      if (!shardIds.isEmpty()) {
        return Optional.of(new RebuildWorker.Task(rebuild.snapshotId(), shardIds, () -> {}));
      }
    }
    return Optional.empty();
  }

  /** Includes this node's own shards, because a replay reads the changes of all of them anyway. */
  private Optional<RebuildWorker.Task> findRepair() {
    requestedShardIds.keySet().removeIf(id -> log.getState().findQueryableCommitTime(id).isEmpty());
    Map.Entry<Long, Set<Integer>> oldest = requestedShardIds.firstEntry();
    if (oldest == null) {
      return Optional.empty();
    }
    BitSet shardIds = ownShardIds.get();
    oldest.getValue().forEach(shardIds::set);
    return Optional.of(
        new RebuildWorker.Task(
            oldest.getKey(), shardIds, () -> requestedShardIds.remove(oldest.getKey())));
  }
}
