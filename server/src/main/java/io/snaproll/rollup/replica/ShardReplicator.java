package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.cluster.PipelineProgress;
import io.snaproll.cluster.StableSnapshots;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SliceSet;
import io.snaproll.runtime.Environment;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the shards that the placement assigns to this node at the end of the log, and publishes
 * them for readers. A new shard is published once it has caught up, or earlier if the node serves
 * nothing and no other node has later figures. An unassigned one is kept until its new owners serve
 * it. A drained node keeps all of its shards, so that the clients that still reach it cost the
 * other nodes nothing. State belongs to the apply executor.
 */
public final class ShardReplicator implements ShardReplay.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplicator.class);
  private static final long RECONCILE_INTERVAL_MILLIS = 100;
  private static final long CAUGHT_UP_STALENESS_MILLIS = 1_000;
  private static final long MIN_ANNOUNCE_INTERVAL_MILLIS = 10;

  /** Leaves a new process time to hear from the peers that serve later snapshots. */
  private static final long DISCOVERY_MILLIS = 1_000;

  /** Leaves time to discover the peers, and outlasts their late heartbeats under load. */
  private static final long OUTAGE_TIMEOUT_MILLIS = 3_000;

  /** Leaves time to discover the peers, and to measure the disk after a restore. */
  private static final long TAKEOVER_DELAY_MILLIS = 2_000;

  /**
   * Gets the chunks of all shards on the apply executor, before their snapshot is served. It may
   * get a snapshot twice, in part or not at all, and must not block.
   */
  public interface ChangeListener {
    void addChunks(long snapshotId, ChangeFeed.Chunks chunks);
  }

  private final List<ChangeListener> changeListeners = new CopyOnWriteArrayList<>();
  private final ShardReplay.Context context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final StableSnapshots stableSnapshots;
  private final Executor executor;
  private final DiskReserve diskReserve;
  private final PipelineProgress pipeline;
  private final long startMillis;
  private final ShardRestorer backgroundRestorer;

  /** Used while the node serves nothing, so that there is no query to yield to. */
  private final ShardRestorer foregroundRestorer;

  private final SnapshotWaiters waiters;
  private final SliceReplicator sliceReplicator;
  private final SliceSet slices;
  private final BitSet repairShardIds = new BitSet();

  /** Served shards that still read tables in place which would fit the heap. */
  private final BitSet uncopiedShardIds = new BitSet();

  private volatile @Nullable ShardReplay replay;
  private volatile ServedShards served = ServedShards.NONE;

  /** When every shard was last seen to be served by some node. */
  private volatile long lastServedMillis;

  private boolean replayPublished;
  private boolean restoring;
  private boolean copying;

  /** The served shards have been current since the node last served none. */
  private boolean hasCaughtUp;

  private boolean peersReadShardsHere;
  private long lastRestoreMillis;
  private long nextAnnounceMillis = Long.MIN_VALUE;

  public ShardReplicator(ShardReplay.Context context, DiskReserve diskReserve) {
    this.diskReserve = diskReserve;
    this.context = context;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    transport = context.transport();
    peers = context.peers();
    self = context.self();
    ownMembership = context.ownMembership();
    stableSnapshots = context.stableSnapshots();
    executor = environment.createExecutor("apply", 1);
    backgroundRestorer =
        new ShardRestorer(
            context,
            this::canPublish,
            this::mayAwaitDownload,
            environment::createBackgroundExecutor);
    foregroundRestorer =
        new ShardRestorer(
            context, this::canPublish, this::mayAwaitDownload, environment::createExecutor);
    pipeline = new PipelineProgress(lake, log::getState, peers);
    startMillis = environment.monotonicMillis();
    lastRestoreMillis = startMillis;
    lastServedMillis = startMillis;
    waiters = new SnapshotWaiters();
    sliceReplicator =
        new SliceReplicator(environment, lake, log, transport, peers, context.memory(), executor);
    slices = sliceReplicator.getSlices();
  }

  public void start() {
    new SliceServer(environment, transport, lake::schema, this::getServed).start(waiters);
    log.addListener(this::handleLogEntry);
    environment.repeat(RECONCILE_INTERVAL_MILLIS, executor, this::reconcile);
  }

  ShardReplay.Context getContext() {
    return context;
  }

  public ServedShards getServed() {
    return served;
  }

  public void addChangeListener(ChangeListener listener) {
    changeListeners.add(listener);
  }

  public SnapshotWaiters getWaiters() {
    return waiters;
  }

  public SliceDemand getSliceDemand() {
    return sliceReplicator.getDemand();
  }

  /** Restores a served shard again, because it lacks a held snapshot. Any thread may call. */
  void requestRepair(int shardId) {
    executor.execute(
        () -> {
          if (!restoring) {
            repairShardIds.set(shardId);
          }
        });
  }

  @Override
  public void onProgress(ShardReplay current) {
    long snapshotId = current.getSnapshotId();
    if (snapshotId >= served.snapshotId() + (replayPublished ? 1 : 0)) {
      Snapshot snapshot = log.getState().findSnapshot(snapshotId);
      if (snapshot != null) {
        replayPublished = true;
        publish(current.toServedShards(slices.getIndex(), snapshot.commitTimeMillis()));
      }
    }
  }

  @Override
  public void onChunks(long snapshotId, ChangeFeed.Chunks chunks) {
    slices.removeDroppedViews(lake.schema());
    slices.addChunks(snapshotId, chunks.changes(), chunks.endsSnapshot());
    changeListeners.forEach(listener -> listener.addChunks(snapshotId, chunks));
  }

  @Override
  public void onSuperseded(ShardReplay current) {
    replaceShards(List.of());
  }

  @Override
  public void onReplaced(ShardReplay current, List<Shard> replacements) {
    replacements.stream()
        .filter(shard -> !current.getShards().contains(shard))
        .forEach(shard -> uncopiedShardIds.set(shard.shardId()));
    replaceShards(replacements);
  }

  private boolean canPublish(ShardReplay restore) {
    long snapshotId = restore.getSnapshotId();
    long servedId = served.snapshotId();
    if (servedId >= 0) {
      return snapshotId >= servedId;
    }
    return isCurrent(snapshotId)
        || (environment.monotonicMillis() - startMillis >= DISCOVERY_MILLIS
            && restore.areShardsLevel()
            && snapshotId >= log.getState().getOldestRetainedSnapshotId()
            && snapshotId >= pipeline.findServedSnapshotId(ServeProgress::hasCaughtUp));
  }

  /** In an outage, tiles that wait for their parts of the segments are better than none. */
  private boolean mayAwaitDownload() {
    long nowMillis = environment.monotonicMillis();
    if (pipeline.findServedSnapshotId(_ -> true) >= 0) {
      lastServedMillis = nowMillis;
      return true;
    }
    return nowMillis - lastServedMillis < OUTAGE_TIMEOUT_MILLIS
        && !log.getState().getMembership().listMembers(Member.Role.SERVE).stream()
            .map(peers::resolveProcess)
            .allMatch(peers::isLive);
  }

  private boolean isCurrent(long snapshotId) {
    return log.wasNewestWithin(snapshotId, CAUGHT_UP_STALENESS_MILLIS);
  }

  private void handleLogEntry() {
    ShardReplay current = replay;
    if (current != null) {
      current.wakeIfWaitingForLog();
    }
    wakeRestorers();
  }

  private void wake() {
    ShardReplay current = replay;
    if (current != null) {
      current.wake();
    }
    wakeRestorers();
  }

  private void wakeRestorers() {
    backgroundRestorer.wake();
    foregroundRestorer.wake();
  }

  private void reconcile() {
    Membership membership = log.getState().getMembership();
    peersReadShardsHere = membership.hasPartitionedShards();
    BitSet assignedIds = membership.getShardIds(self.nodeId());
    Map<Integer, Shard> shards = getShardsById();
    if (ownMembership.isMember()
        && !ownMembership.isDrained()
        && shards.keySet().removeIf(id -> !assignedIds.get(id) && isHandedOver(id, membership))) {
      replaceShards(shards.values());
    }
    BitSet missingIds = membership.getShardIds(self.nodeId());
    shards.keySet().forEach(missingIds::clear);
    missingIds.or(repairShardIds);
    if (!restoring && !missingIds.isEmpty()) {
      restoring = true;
      repairShardIds.clear();
      ShardRestorer restorer = shards.isEmpty() ? foregroundRestorer : backgroundRestorer;
      var mode = shards.isEmpty() ? ShardRestorer.Mode.DEFER_COPY : ShardRestorer.Mode.COPY;
      restorer.restore(missingIds, mode, createRestoreCallback());
    } else if (!restoring && hasCaughtUp && replayPublished) {
      copyNextShard();
    }
    if (!restoring) {
      restoreUnreachableShards(membership, assignedIds.cardinality());
    }
    sliceReplicator.reconcile(served.shardIds());
    served = served.withSlices(slices.getIndex());
    reportProgress();
    waiters.expire(environment.monotonicMillis());
    wake();
  }

  /**
   * A process that started on a read-only lake reaches no peer, and the placement cannot change. It
   * then serves the other shards too, and adds them in batches that its {@link DiskReserve} covers.
   */
  private void restoreUnreachableShards(Membership membership, int assignedCount) {
    if (ownMembership.isMember()
        || !ownMembership.isActingMember()
        || diskReserve.getMissingBytes() > 0
        || environment.monotonicMillis() - lastRestoreMillis < TAKEOVER_DELAY_MILLIS) {
      return;
    }
    BitSet reachableIds = new BitSet();
    getShardsById().keySet().forEach(reachableIds::set);
    membership.members().stream()
        .map(peers::resolveProcess)
        .map(peers::getServeProgress)
        .forEach(progress -> reachableIds.or(BitSet.valueOf(progress.shardIds())));
    BitSet shardIds = new BitSet();
    IntStream.range(0, membership.shardOwners().size())
        .filter(shardId -> !reachableIds.get(shardId))
        .limit(Math.max(1, assignedCount / DiskReserve.SEGMENT_SHARE_DIVISOR))
        .forEach(shardIds::set);
    if (!shardIds.isEmpty()) {
      restoring = true;
      backgroundRestorer.restore(shardIds, ShardRestorer.Mode.COPY, createRestoreCallback());
    }
  }

  private void copyNextShard() {
    ShardReplay current = replay;
    if (current == null) {
      return;
    }
    uncopiedShardIds.and(served.shardIds());
    if (!uncopiedShardIds.isEmpty()) {
      copying = true;
      current.loadNextShard(uncopiedShardIds);
    } else if (copying && current.getLoadingShardId() < 0) {
      copying = false;
      LOG.info("Copied the mapped shards to the heap");
    }
  }

  /** Nothing records the use of a shard's segments until it is served, so they are retained. */
  private Consumer<List<Shard>> createRestoreCallback() {
    SegmentCache segments = context.catalog().getSegments();
    SegmentCache.FileRetention retention = segments.retainFiles();
    return restored ->
        executor.execute(
            () -> {
              restored.forEach(segments::recordUse);
              retention.close();
              adopt(restored);
            });
  }

  private boolean isHandedOver(int shardId, Membership membership) {
    List<String> ownerIds = membership.shardOwners().get(shardId);
    return membership.members().stream()
        .filter(member -> ownerIds.contains(member.nodeId()))
        .map(peers::getServeProgress)
        .allMatch(progress -> progress.hasShard(shardId) && progress.hasCaughtUp());
  }

  private void adopt(List<Shard> restored) {
    restoring = false;
    lastRestoreMillis = environment.monotonicMillis();
    restored.forEach(shard -> uncopiedShardIds.clear(shard.shardId()));
    uncopiedShardIds.or(foregroundRestorer.takeDeferredIds());
    uncopiedShardIds.or(backgroundRestorer.takeDeferredIds());
    if (!restored.isEmpty()) {
      Map<Integer, Shard> shards = getShardsById();
      restored.forEach(shard -> shards.put(shard.shardId(), shard));
      replaceShards(shards.values());
    }
  }

  private Map<Integer, Shard> getShardsById() {
    Map<Integer, Shard> shards = new TreeMap<>();
    ShardReplay current = replay;
    if (current != null) {
      current.getShards().forEach(shard -> shards.put(shard.shardId(), shard));
    }
    return shards;
  }

  private void replaceShards(Collection<Shard> shards) {
    ShardReplay previous = replay;
    if (previous != null) {
      if (previous.getLoadingShardId() >= 0) {
        uncopiedShardIds.set(previous.getLoadingShardId());
      }
      previous.close();
    }
    replayPublished = false;
    if (shards.isEmpty()) {
      replay = null;
      publish(ServedShards.NONE);
    } else {
      ShardReplay next = new ShardReplay(context, shards, executor, null, this);
      slices.restartFeed(next.getSnapshotId());
      replay = next;
      wake();
    }
  }

  private void reportProgress() {
    long servedId = served.snapshotId();
    hasCaughtUp = servedId >= 0 && (hasCaughtUp || isCurrent(servedId));
    long catchUpId = hasCaughtUp ? -1 : servedId;
    if (servedId < 0 && (restoring || replay != null)) {
      catchUpId = foregroundRestorer.getReplayedSnapshotId();
    }
    peers.setServeProgress(
        new ServeProgress(
            served.shardIds().toLongArray(), servedId, diskReserve.getMissingBytes(), catchUpId));
  }

  private void publish(ServedShards updated) {
    stableSnapshots.recordPublication(updated.snapshotId(), updated.commitTimeMillis());
    served = updated;
    reportProgress();
    waiters.advance(updated.snapshotId());
    long nowMillis = environment.monotonicMillis();
    if (peersReadShardsHere && nowMillis >= nextAnnounceMillis) {
      // An announcement is a message to every member, so this allows 1,000 a second.
      int memberCount = log.getState().getMembership().members().size();
      nextAnnounceMillis = nowMillis + Math.max(MIN_ANNOUNCE_INTERVAL_MILLIS, memberCount);
      peers.announce();
    }
  }
}
