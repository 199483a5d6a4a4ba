package io.snaproll.merge;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeMessages.RegenerateChunks;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Trigger;
import java.util.ArrayList;
import java.util.Collection;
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
  private final Map<Integer, Bucket> bucketsById = new LinkedHashMap<>();
  private final List<MergePipeline> pipelines = new ArrayList<>();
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
    regenerator =
        new ChangeRegenerator(context.toRegenerationContext(), factory.createScratchFactory());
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
    cluster.transport().register(OperatorSizes.FetchOperatorSizes.class, executor, this::sendSizes);
  }

  public void start() {
    log.addListener(trigger::fire);
    environment.repeat(TICK_INTERVAL_MILLIS, executor, this::advance);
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

  private void addPipeline(BucketReplica replica) {
    pipelines.add(new MergePipeline(context, replica, () -> ChangeFeed.END_OF_LOG));
  }

  /** A state that is being loaded publishes its layout before its placement. */
  private void addNewBuckets() {
    int placedCount = log.getState().getMembership().bucketOwners().size();
    BucketLayout layout = lake.getBucketLayout();
    int count = Math.min(placedCount, layout.countBuckets()) + layout.countOperatorBuckets();
    if (count > bucketsById.size()) {
      layout
          .streamIds()
          .filter(id -> layout.getPlacementId(id) < placedCount && !bucketsById.containsKey(id))
          .forEach(this::addBucket);
    }
  }

  private void addBucket(int bucketId) {
    bucketsById.put(bucketId, new Bucket(context, factory, bucketId, this::addPipeline));
    regenerator.addBucket(bucketId);
  }

  /** A sender may learn of a split or a stage before this node does. */
  private @Nullable BucketReplica findReplica(int bucketId) {
    Bucket bucket = bucketsById.get(bucketId);
    return bucket == null ? null : bucket.findReplica();
  }

  private @Nullable ChangeTail findTail(int bucketId) {
    BucketReplica replica = findReplica(bucketId);
    return replica == null ? null : replica.tail();
  }

  private void regenerateChunks(RegenerateChunks request) {
    Bucket bucket = bucketsById.get(request.bucketId());
    if (bucket == null) {
      return;
    }
    if (request.lastSnapshotId() == ChangeFeed.END_OF_LOG) {
      bucket.regenerate(request.position());
    } else {
      regenerator.handleRequest(request);
    }
  }

  private void sendSizes(Member sender, OperatorSizes.FetchOperatorSizes request) {
    List<OperatorSizes.BucketSizes> sizes =
        bucketsById.values().stream()
            .flatMap(bucket -> Stream.ofNullable(bucket.findReplica()))
            .flatMap(replica -> Stream.ofNullable(replica.findOperatorSizes()))
            .toList();
    context
        .transport()
        .send(sender, new OperatorSizes.FoundOperatorSizes(request.requestId(), sizes));
  }

  private List<Integer> listLazyBucketIds() {
    return missingIndexBytes == 0
        ? List.of()
        : bucketsById.values().stream()
            .filter(bucket -> bucket.getMissingBytes() > 0)
            .map(Bucket::getId)
            .toList();
  }

  /** Each kind of bucket is added in the order of its ids. */
  private long[] listSnapshotIds(boolean ofOperators) {
    return bucketsById.values().stream()
        .filter(bucket -> BucketLayout.isOperator(bucket.getId()) == ofOperators)
        .mapToLong(Bucket::getSnapshotId)
        .toArray();
  }

  private void advance() {
    addNewBuckets();
    Collection<Bucket> buckets = bucketsById.values();
    changeServer.answerPendingFetches();
    rowServer.answerPendingLookups();
    buckets.forEach(Bucket::advance);
    versionServer.answerPendingLookups();
    MergePipeline.removeDissolved(pipelines);
    boolean isBucketOpening = buckets.stream().anyMatch(Bucket::isOpening);
    pipelines.forEach(pipeline -> pipeline.advance(starting, isBucketOpening));
    missingIndexBytes = buckets.stream().mapToLong(Bucket::getMissingBytes).sum();
    peers.setMergeProgress(
        new Peers.MergeProgress(
            listSnapshotIds(false),
            listLazyBucketIds(),
            context.hasIndexFailure(),
            listSnapshotIds(true),
            Math.min(
                Bucket.findMinOperatorSnapshotId(buckets),
                regenerator.findMinOperatorSnapshotId())));
    caughtUp = ownMembership.isActingMember() && buckets.stream().noneMatch(Bucket::isLagging);
    starting &= !caughtUp && !peers.getServeProgress(self).hasCaughtUp();
    regenerator.advance();
  }
}
