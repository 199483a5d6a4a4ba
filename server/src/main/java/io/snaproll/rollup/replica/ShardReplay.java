package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Proposer;
import io.snaproll.cluster.StableSnapshots;
import io.snaproll.cluster.Transport;
import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Restoration;
import io.snaproll.merge.ChangeFeed;
import io.snaproll.rollup.ApplyThreads;
import io.snaproll.rollup.CombinedTotals;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the change feed to a fixed set of shards, one snapshot after the other, within the heap
 * that its {@link ShardEvictor} allows. Shards that start ahead of the others skip snapshots until
 * they are level. One single-threaded executor owns the shards until {@link #close}, except while a
 * {@link ParallelApplier} has them.
 */
public final class ShardReplay {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplay.class);
  private static final int MAX_PARALLEL_BATCH_SIZE = 64;
  private static final long MAX_BATCH_BYTES = 4L << 20;
  private static final long SPILL_RETRY_DELAY_MILLIS = 1_000;
  private static final long GAP_CHECK_INTERVAL_MILLIS = 1_000;

  /** Called on the replay's executor; it may close the replay. */
  interface Listener {
    void onProgress(ShardReplay replay);

    /**
     * A replay without a {@link ParallelApplier} passes the changes of all shards, unless it spills
     * them.
     */
    default void onChunks(long snapshotId, ChangeFeed.Chunks chunks) {}

    /**
     * The next changes have expired. Returns true if it has closed the replay, and false to have
     * them regenerated.
     */
    default boolean onGap(ShardReplay replay) {
      return false;
    }

    /** The next changes or a segment are lost, and the shards must start again from checkpoints. */
    void onSuperseded(ShardReplay replay);

    /** A {@link SnapshotSpill} has ended the replay; a new one continues with {@code shards}. */
    void onReplaced(ShardReplay replay, List<Shard> shards);
  }

  /**
   * What the replays of a node share.
   *
   * @param targetId the snapshot at which a replay stops, and whose views it has
   */
  public record Context(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      Transport transport,
      Peers peers,
      Member self,
      OwnMembership ownMembership,
      StableSnapshots stableSnapshots,
      ChangeFeed feed,
      CheckpointCatalog catalog,
      RollupMemory memory,
      long targetId) {
    public Context(
        Environment environment,
        Lake lake,
        LogFollower log,
        Proposer proposer,
        Transport transport,
        Peers peers,
        Member self,
        OwnMembership ownMembership,
        StableSnapshots stableSnapshots,
        ChangeFeed feed,
        CheckpointCatalog catalog,
        RollupMemory memory) {
      this(
          environment,
          lake,
          log,
          proposer,
          transport,
          peers,
          self,
          ownMembership,
          stableSnapshots,
          feed,
          catalog,
          memory,
          ChangeFeed.END_OF_LOG);
    }

    Context withTarget(long snapshotId) {
      return new Context(
          environment,
          lake,
          log,
          proposer,
          transport,
          peers,
          self,
          ownMembership,
          stableSnapshots,
          feed,
          catalog,
          memory,
          snapshotId);
    }

    Schema getSchema() {
      return lake.catalog().getVersions().findShardSchema(targetId);
    }

    CheckpointWriter createWriter(BooleanSupplier isCancelled) {
      return new CheckpointWriter(catalog.getWriter(), targetId, isCancelled);
    }
  }

  private final Context context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final CheckpointCatalog catalog;
  private final List<Shard> shards;
  private final @Nullable Shard[] shardsById;
  private final BitSet shardIds = new BitSet();
  private final Executor executor;
  private final @Nullable ParallelApplier parallelApplier;
  private final List<ChunkApplier> appliers;
  private final Listener listener;
  private final Trigger trigger;
  private final ShardEvictor evictor;
  private final long maxCombinedBytes;
  private ChangeFeed.Subscription subscription;

  /** Empty unless the next snapshot has proved too large for the heap. */
  private List<SnapshotSpill> spills = List.of();

  private @Nullable Shard combinedTotals;
  private long snapshotId;
  private int schemaVersion;
  private long nextGapCheckMillis = Long.MIN_VALUE;
  private volatile boolean hasChanges;
  private boolean applying;
  private boolean closed;

  /** Chunks of the next snapshot are staged, so no shard may be released. */
  private boolean hasStagedChanges;

  /** Without {@code parallelApplier}, {@code executor} applies and reports each snapshot. */
  ShardReplay(
      Context context,
      Collection<Shard> shards,
      Executor executor,
      @Nullable ParallelApplier parallelApplier,
      Listener listener) {
    this.context = context;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    catalog = context.catalog();
    this.shards = List.copyOf(shards);
    this.executor = executor;
    this.parallelApplier = parallelApplier;
    this.listener = listener;
    shardsById = indexShards(this.shards);
    shards.forEach(shard -> shardIds.set(shard.shardId()));
    snapshotId = shards.stream().mapToLong(Shard::snapshotId).min().orElseThrow();
    List<List<Shard>> groups =
        parallelApplier == null
            ? List.of(this.shards)
            : parallelApplier.partitionShards(this.shards);
    long groupBytes = context.memory().getSnapshotBytes() / groups.size();
    appliers =
        groups.stream()
            .map(
                group ->
                    new ChunkApplier(
                        indexShards(group),
                        snapshotId + 1,
                        groupBytes,
                        parallelApplier == null
                            ? context.memory().getApplyThreads()
                            : ApplyThreads.NONE))
            .toList();
    trigger = new Trigger(executor, this::advance);
    evictor = new ShardEvictor(context, this.shards, trigger::fire);
    maxCombinedBytes = context.memory().getCombinedTotalsBytes();
    subscription = subscribeToChanges();
  }

  List<Shard> getShards() {
    return shards;
  }

  /** Returns the last snapshot that every shard has applied. */
  long getSnapshotId() {
    return snapshotId;
  }

  /** Returns whether no shard is ahead of the others, as those of later checkpoints start. */
  boolean areShardsLevel() {
    return shards.stream().allMatch(shard -> shard.snapshotId() == snapshotId);
  }

  long getHeapBytes() {
    return evictor.getHeapBytes();
  }

  /** The first call at which all shards of the lake are level creates their combined totals. */
  ServedShards toServedShards(SliceIndex slices, long commitTimeMillis) {
    if (combinedTotals == null && shards.size() == shardsById.length && areShardsLevel()) {
      combinedTotals = CombinedTotals.create(updateSchema(), shards, maxCombinedBytes);
    }
    return new ServedShards(
        shardsById, shardIds, combinedTotals, slices, snapshotId, commitTimeMillis);
  }

  /** See {@link ShardEvictor#loadNextShard}. */
  void loadNextShard(BitSet uncopiedShardIds) {
    if (!applying && spills.isEmpty()) {
      evictor.loadNextShard(uncopiedShardIds);
    }
  }

  int getLoadingShardId() {
    return evictor.getLoadingShardId();
  }

  /** Schedules an attempt to advance, from any thread. */
  void wake() {
    trigger.fire();
  }

  /** An entry nearly always precedes its changes, whose arrival then wakes the replay. */
  void wakeIfWaitingForLog() {
    if (hasChanges) {
      trigger.fire();
    }
  }

  /** A spill or an eviction in progress may outlast the call, but changes no shard. */
  void close() {
    closed = true;
    spills.forEach(SnapshotSpill::cancel);
    subscription.close();
    evictor.close();
  }

  private ChangeFeed.Subscription subscribeToChanges() {
    BitSet subscribedIds = (BitSet) shardIds.clone();
    if (parallelApplier == null) {
      subscribedIds.set(0, shardsById.length);
    }
    return context.feed().subscribe(subscribedIds, snapshotId + 1, executor, trigger::fire);
  }

  private void advance() {
    if (closed || applying || (evictor.hasLostSegment() && tryRestoreAgain())) {
      return;
    }
    List<ChangeFeed.Chunks> batch =
        lake.config().findLoss(snapshotId + 1) != null
            ? skipLostIds()
            : pollBatch(parallelApplier == null ? 1 : MAX_PARALLEL_BATCH_SIZE);
    updateSchema();
    if (batch.isEmpty()) {
      finishBatch(batch);
    } else if (!spills.isEmpty()) {
      applying = true;
      boolean endsSnapshot = batch.getLast().endsSnapshot();
      context
          .memory()
          .getSpillApplier()
          .applyBatch(
              spills,
              SnapshotSpill::addChunks,
              batch,
              () -> executor.execute(() -> finishSpillBatch(endsSnapshot)));
    } else if (parallelApplier == null) {
      appliers.getFirst().applyChunks(batch.getFirst(), combinedTotals);
      listener.onChunks(snapshotId + 1, batch.getFirst());
      finishBatch(batch);
    } else {
      applying = true;
      parallelApplier.applyBatch(
          appliers,
          (applier, chunks) -> applier.applyChunks(chunks, null),
          batch,
          () -> executor.execute(() -> finishBatch(batch)));
    }
  }

  private @Nullable Shard[] indexShards(List<Shard> selected) {
    @Nullable Shard[] indexed = new Shard[lake.config().shardCount()];
    selected.forEach(shard -> indexed[shard.shardId()] = shard);
    return indexed;
  }

  private Schema updateSchema() {
    Schema schema = context.getSchema();
    if (schema.version() > schemaVersion) {
      schemaVersion = schema.version();
      shards.forEach(shard -> shard.updateSchema(schema));
      if (combinedTotals != null) {
        combinedTotals.updateSchema(schema);
      }
    }
    return schema;
  }

  /** A shard's versions cannot span so many ids, so it continues from a checkpoint of the last. */
  private List<ChangeFeed.Chunks> skipLostIds() {
    startSpill();
    return List.of(new ChangeFeed.Chunks(List.of(), true));
  }

  private List<ChangeFeed.Chunks> pollBatch(int maxSize) {
    List<ChangeFeed.Chunks> batch = new ArrayList<>();
    hasChanges = subscription.canPoll();
    // The local log tells which snapshots are held, so the shards never run ahead of it.
    long snapshotCount = Math.min(log.getState().getLatest().id(), context.targetId()) - snapshotId;
    for (Restoration restoration : lake.config().restorations()) {
      if (restoration.backupSnapshotId() > snapshotId) {
        snapshotCount = Math.min(snapshotCount, restoration.backupSnapshotId() - snapshotId);
      }
    }
    long byteCount = 0;
    while (!evictor.isFull()
        && snapshotCount > 0
        && batch.size() < maxSize
        && byteCount < MAX_BATCH_BYTES) {
      ChangeFeed.Chunks chunks = subscription.poll();
      if (chunks == null) {
        checkGap();
        break;
      }
      batch.add(chunks);
      byteCount += chunks.countBytes();
      if (chunks.endsSnapshot()) {
        // Memory is freed only after a batch that ends with a snapshot.
        snapshotCount = hasStagedChanges || !spills.isEmpty() ? 0 : snapshotCount - 1;
      }
    }
    evictor.recordChanges(spills.isEmpty() ? byteCount : 0);
    return batch;
  }

  private void finishBatch(List<ChangeFeed.Chunks> batch) {
    applying = false;
    if (!closed && spills.isEmpty() && appliers.stream().anyMatch(ChunkApplier::hasStopped)) {
      startSpill();
      return;
    }
    for (ChangeFeed.Chunks chunks : batch) {
      hasStagedChanges = !chunks.endsSnapshot();
      snapshotId += chunks.endsSnapshot() ? 1 : 0;
    }
    listener.onProgress(this);
    if (!closed && !hasStagedChanges) {
      evictor.freeMemory(combinedTotals);
    }
    if (!closed && !batch.isEmpty()) {
      trigger.fire();
    }
  }

  /** Reads the snapshot at which the first applier stopped again, from its first chunk. */
  private void startSpill() {
    hasStagedChanges = false;
    snapshotId = shards.stream().mapToLong(Shard::snapshotId).min().orElseThrow();
    long targetId = lake.config().findSuccessorId(snapshotId + 1) - 1;
    LOG.atInfo()
        .addKeyValue("snapshot_id", targetId)
        .log(
            targetId > snapshotId + 1
                ? "Skipping the snapshot ids that a restore lost"
                : "Applying a snapshot through the local disk, because it does not fit the heap");
    List<List<Shard>> groups =
        context
            .memory()
            .getSpillApplier()
            .partitionShards(
                shards.stream().filter(shard -> shard.snapshotId() == snapshotId).toList());
    long groupBytes = context.memory().getSnapshotBytes() / groups.size();
    spills =
        groups.stream()
            .map(group -> new SnapshotSpill(context, group, snapshotId, targetId, groupBytes))
            .toList();
    subscription.close();
    subscription = subscribeToChanges();
  }

  private void finishSpillBatch(boolean endsSnapshot) {
    if (closed) {
      return;
    }
    List<Shard> replacements = new ArrayList<>(shards);
    replacements.removeIf(shard -> shard.snapshotId() == snapshotId);
    for (SnapshotSpill spill : spills) {
      if (spill.getFailure() != null) {
        context.environment().recordJobFailure();
        LOG.atWarn()
            .addKeyValue("snapshot_id", snapshotId + 1)
            .addKeyValue("error", spill.getFailure())
            .log("Cannot apply a snapshot through the local disk");
        if (spill.getFailure() instanceof CorruptDataException && tryRestoreAgain()) {
          return;
        }
        environment.schedule(SPILL_RETRY_DELAY_MILLIS, executor, () -> replaceShards(shards));
        return;
      }
      replacements.addAll(spill.getNewShards());
    }
    if (endsSnapshot) {
      replaceShards(replacements);
    } else {
      finishBatch(List.of());
      trigger.fire();
    }
  }

  /**
   * No retry helps a shard that maps a lost segment. Returns false for served shards, which stay in
   * service while the {@link SegmentPrefetcher} has them restored.
   */
  private boolean tryRestoreAgain() {
    if (parallelApplier == null) {
      return false;
    }
    shards.forEach(shard -> catalog.getSegments().forgetSegments(shard.listSegments()));
    listener.onSuperseded(this);
    return true;
  }

  private void replaceShards(List<Shard> replacements) {
    if (!closed) {
      listener.onReplaced(this, replacements);
    }
  }

  private void checkGap() {
    if (!subscription.hasGap() || environment.monotonicMillis() < nextGapCheckMillis) {
      return;
    }
    nextGapCheckMillis = Long.MAX_VALUE;
    long gapSnapshotId = snapshotId;
    catalog.executeIo(
        () -> {
          try {
            catalog.getCheckpoints().listAllShards();
            // A stale log would hide the later checkpoints, and a live bucket would rewind in vain.
            log.sync(
                isCurrent -> {
                  if (isCurrent) {
                    executor.execute(() -> resolveGap(gapSnapshotId));
                  }
                });
          } catch (IOException e) {
            context.environment().recordJobFailure();
            LOG.atWarn().addKeyValue("error", e).log("Cannot list the shard checkpoints");
          }
          executor.execute(
              () -> nextGapCheckMillis = environment.monotonicMillis() + GAP_CHECK_INTERVAL_MILLIS);
        });
  }

  private void resolveGap(long gapSnapshotId) {
    if (closed || applying || snapshotId != gapSnapshotId) {
      return;
    }
    if (shardIds.stream()
        .allMatch(id -> catalog.chooseRestorePoint(id, context.targetId()) > snapshotId)) {
      LOG.atInfo()
          .addKeyValue("snapshot_id", snapshotId)
          .log("The next changes have expired; restoring checkpoints");
      listener.onSuperseded(this);
    } else if (subscription.hasPermanentGap()) {
      LOG.atInfo()
          .addKeyValue("snapshot_id", snapshotId)
          .log("The rest of a snapshot's chunks is lost; restoring checkpoints");
      listener.onSuperseded(this);
    } else if (!listener.onGap(this)) {
      subscription.requestRegeneration(context.targetId());
    }
  }
}
