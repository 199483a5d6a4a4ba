package io.snaproll.merge;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeMessages.RegenerateChunks;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.Trigger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The merge role: turns the events of each snapshot into changes for the key buckets on this node,
 * and their row changes into those of its operator buckets. A bucket's changes are a function of
 * the log alone, so replicas need no protocol to agree.
 *
 * <p>One coordinator thread owns all control state. Each completed task, new log entry and timer
 * tick leads to {@link #advance}, which starts whatever work has become possible.
 */
public final class MergeService implements AutoCloseable {
  private static final long TICK_INTERVAL_MILLIS = 100;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final KeyIndexFactory factory;
  private final Executor executor;
  private final Trigger trigger;
  private final MergeContext context;
  private final ChangeServer changeServer;
  private final RowServer rowServer;
  private final VersionServer versionServer;
  private final ChangeRegenerator regenerator;
  private final SumBuilder sumBuilder;
  private final BackfillReserve backfillReserve;
  private final Map<Long, KeyGeneration> generationsById = new LinkedHashMap<>();
  private final BucketGroup<Bucket> operators;

  /** As of the last {@link #advance}, which has created its generations. */
  private FullRebuild rebuild;

  private int keyBucketCount;
  private boolean starting = true;
  private volatile boolean caughtUp;
  private volatile long missingIndexBytes;

  /** Creates a service that owns {@code factory}. Nothing runs until {@link #start}. */
  public MergeService(
      Cluster cluster,
      ChangeFeed feed,
      KeyIndexFactory factory,
      long checkpointIntervalMillis,
      long maxBucketBytes) {
    environment = cluster.environment();
    lake = cluster.lake();
    log = cluster.log();
    peers = cluster.peers();
    self = cluster.self();
    ownMembership = cluster.ownMembership();
    this.factory = factory;
    executor = cluster.environment().createExecutor("merge", 1);
    trigger = new Trigger(executor, this::advance);
    context =
        MergeContext.create(
            cluster, feed, this::executeThenAdvance, checkpointIntervalMillis, maxBucketBytes);
    cluster
        .memory()
        .openReservation(MemoryPool.CACHES, this)
        .setSizeBytes(BufferLimits.computeSpareCacheBytes(environment, self));
    regenerator =
        new ChangeRegenerator(context.toRegenerationContext(), factory.createScratchFactory());
    sumBuilder = new SumBuilder(context);
    backfillReserve = new BackfillReserve(factory::measureFreeDiskBytes, environment.heapBytes());
    Generation anyGeneration = new Generation(lake, Generation.ANY);
    operators =
        new BucketGroup<>(
            context,
            anyGeneration,
            (id, listener) -> new Bucket(context, factory, anyGeneration, id, listener));
    rebuild = lake.catalog().getRebuild();
    addNewBuckets();
    changeServer =
        new ChangeServer(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.transport(),
            this::findTail);
    changeServer.start(executor);
    rowServer = new RowServer(context, this::findReplica);
    versionServer = new VersionServer(context, this::findReplica);
    cluster
        .transport()
        .register(RegenerateChunks.class, executor, (_, request) -> regenerateChunks(request));
    cluster
        .transport()
        .register(
            ChangeMessages.BuildSums.class,
            executor,
            (_, request) -> sumBuilder.handleRequest(request.snapshotId()));
    cluster
        .transport()
        .register(ChangeMessages.SegmentWritten.class, executor, this::recordSegment);
    cluster.transport().register(OperatorSizes.FetchOperatorSizes.class, executor, this::sendSizes);
  }

  public void start() {
    log.addListener(trigger::fire);
    environment.repeat(TICK_INTERVAL_MILLIS, executor, this::tick);
  }

  /** Returns whether this node is a member and its assigned buckets lag by at most a second. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  /** Returns how many events this process has dropped because their key had a winning version. */
  public long getStaleEventCount() {
    return context.staleEventCount().sum();
  }

  /** Returns the bytes of the open indexes that this node has yet to download. */
  public long getMissingIndexBytes() {
    return missingIndexBytes;
  }

  /** Closes the indexes. The environment's threads must have stopped. */
  @Override
  public void close() {
    factory.close();
  }

  private void executeThenAdvance(Runnable task) {
    executor.execute(
        () -> {
          task.run();
          trigger.fire();
        });
  }

  /** A state that is being loaded publishes its layout before its placement. */
  private void addNewBuckets() {
    int placedCount = log.getState().getMembership().bucketOwners().size();
    BucketLayout layout = lake.getBucketLayout();
    while (keyBucketCount < Math.min(placedCount, layout.countBuckets())) {
      regenerator.addBucket(keyBucketCount++);
    }
    while (operators.listBuckets().size() < layout.countOperatorBuckets()) {
      int bucketId = BucketLayout.MAX_BUCKET_COUNT + operators.listBuckets().size();
      operators.addBucket(bucketId);
      regenerator.addBucket(bucketId);
    }
    for (long id : rebuild.listGenerationIds()) {
      BucketGroup<KeyBucket> buckets =
          generationsById
              .computeIfAbsent(id, _ -> new KeyGeneration(context, factory, id))
              .getBuckets();
      while (buckets.listBuckets().size() < keyBucketCount) {
        buckets.addBucket(buckets.listBuckets().size());
      }
    }
  }

  /** Returns the buckets whose progress this node reports, and whose rows it looks up. */
  private BucketGroup<KeyBucket> getCurrentKeyBuckets() {
    return requireNonNull(generationsById.get(rebuild.findCurrentGenerationId())).getBuckets();
  }

  /** A sender may learn of a split or a stage before this node does. */
  private @Nullable BucketReplica findReplica(int bucketId) {
    Bucket bucket = getCurrentKeyBuckets().findBucket(bucketId);
    return bucket == null ? null : bucket.findReplica();
  }

  /** Returns the bucket that publishes the changes of {@code snapshotId}. */
  private @Nullable Bucket findPublisher(int bucketId, long snapshotId) {
    if (BucketLayout.isOperator(bucketId)) {
      return operators.findBucket(bucketId);
    }
    KeyGeneration generation =
        generationsById.get(lake.catalog().getRebuild().findPublisherId(snapshotId));
    return generation == null ? null : generation.getBuckets().findBucket(bucketId);
  }

  /** Without a replica of the previous generation, an owner refers its subscribers to the lake. */
  private @Nullable ChangeTail findTail(int bucketId, long snapshotId) {
    Bucket bucket = findPublisher(bucketId, snapshotId);
    BucketReplica replica = bucket == null ? null : bucket.findReplica();
    if (replica != null) {
      return replica.tail();
    }
    return rebuild.phase() == FullRebuild.Phase.VIEWS
            && snapshotId <= rebuild.switchSnapshotId()
            && bucket instanceof KeyBucket keyBucket
            && keyBucket.isOwned()
        ? new ChangeTail(bucketId, rebuild.switchSnapshotId())
        : null;
  }

  private void regenerateChunks(RegenerateChunks request) {
    Bucket bucket = findPublisher(request.bucketId(), request.position().snapshotId());
    if (bucket == null) {
      return;
    }
    if (request.lastSnapshotId() == ChangeFeed.END_OF_LOG) {
      bucket.regenerate(request.position());
    } else {
      regenerator.handleRequest(request);
    }
  }

  private void recordSegment(Member sender, ChangeMessages.SegmentWritten segment) {
    Bucket bucket = findPublisher(segment.bucketId(), segment.start().snapshotId());
    BucketReplica replica = bucket == null ? null : bucket.findReplica();
    if (replica != null) {
      replica.recordSegment(segment.start(), segment.end());
    }
  }

  private void sendSizes(Member sender, OperatorSizes.FetchOperatorSizes request) {
    List<OperatorSizes.BucketSizes> sizes =
        operators.listBuckets().stream()
            .flatMap(bucket -> Stream.ofNullable(bucket.findReplica()))
            .flatMap(replica -> Stream.ofNullable(replica.findOperatorSizes()))
            .toList();
    context
        .transport()
        .send(sender, new OperatorSizes.FoundOperatorSizes(request.requestId(), sizes));
  }

  private void tick() {
    backfillReserve.recordIndexSize(
        getCurrentKeyBuckets().listBuckets().stream()
            .flatMap(bucket -> Stream.ofNullable(bucket.findReplica()))
            .mapToLong(BucketReplica::estimateIndexBytes)
            .sum(),
        log.getState().getLatest().totalRowCount());
    advance();
  }

  private void advance() {
    rebuild = lake.catalog().getRebuild();
    addNewBuckets();
    changeServer.answerPendingFetches();
    rowServer.answerPendingLookups();
    generationsById.values().forEach(generation -> generation.getBuckets().advanceBuckets());
    operators.advanceBuckets();
    versionServer.answerPendingLookups();
    for (KeyGeneration generation : generationsById.values()) {
      generation.getBuckets().advancePipelines(starting);
      generation.advanceBuild(caughtUp);
    }
    operators.advancePipelines(starting);
    generationsById
        .entrySet()
        .removeIf(entry -> rebuild.hasRetired(entry.getKey()) && entry.getValue().isDeleted());
    reportProgress();
    starting &= !caughtUp && !peers.getServeProgress(self).hasCaughtUp();
    regenerator.advance();
    sumBuilder.advance();
  }

  private void reportProgress() {
    List<Integer> lazyBucketIds = new ArrayList<>();
    long missingBytes = 0;
    boolean isLagging = false;
    for (Bucket bucket :
        Iterables.concat(getCurrentKeyBuckets().listBuckets(), operators.listBuckets())) {
      if (bucket.getMissingBytes() > 0) {
        lazyBucketIds.add(bucket.getId());
        missingBytes += bucket.getMissingBytes();
      }
      isLagging = isLagging || bucket.isLagging();
    }
    missingIndexBytes = missingBytes;
    peers.setMergeProgress(
        new Peers.MergeProgress(
            getCurrentKeyBuckets().listSnapshotIds(),
            lazyBucketIds,
            context.hasIndexFailure(),
            operators.listSnapshotIds(),
            Math.min(
                Bucket.findMinOperatorSnapshotId(operators.listBuckets()),
                regenerator.findMinOperatorSnapshotId()),
            rebuild.generationId(),
            rebuild.phase() == FullRebuild.Phase.KEY_INDEXES
                ? requireNonNull(generationsById.get(rebuild.generationId())).listPercents()
                : new int[0],
            backfillReserve.measureMissingBytes(
                context.getNowMillis(),
                () -> !lake.catalog().getVersions().listActiveBackfills().isEmpty())));
    caughtUp = ownMembership.isActingMember() && !isLagging;
  }
}
