package io.snaproll.merge;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Peers;
import io.snaproll.merge.ChangeMessages.RegenerateChunks;
import io.snaproll.merge.index.KeyIndexFactory;
import io.snaproll.runtime.Trigger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The merge role: turns the events of each snapshot into changes for the key buckets on this node.
 * A bucket's changes are a function of the log alone, so replicas need no protocol to agree.
 *
 * <p>One coordinator thread owns all control state. Each completed task, new log entry and timer
 * tick leads to {@link #advance}, which starts whatever work has become possible.
 */
public final class MergeService implements AutoCloseable {
  private static final long TICK_INTERVAL_MILLIS = 100;

  private final Cluster cluster;
  private final KeyIndexFactory factory;
  private final Executor executor;
  private final Trigger trigger;
  private final MergeContext context;
  private final ChangeServer changeServer;
  private final RowServer rowServer;
  private final VersionServer versionServer;
  private final ChangeRegenerator regenerator;
  private final List<Bucket> buckets = new ArrayList<>();
  private final List<MergePipeline> pipelines = new ArrayList<>();
  private boolean starting = true;
  private volatile boolean caughtUp;
  private volatile long missingIndexBytes;

  /** Creates a service that owns {@code factory}. Nothing runs until {@link #start}. */
  public MergeService(
      Cluster cluster,
      KeyIndexFactory factory,
      long checkpointIntervalMillis,
      long maxBucketBytes) {
    this.cluster = cluster;
    this.factory = factory;
    executor = cluster.environment().createExecutor("merge", 1);
    trigger = new Trigger(executor, this::advance);
    context =
        MergeContext.create(
            cluster, this::executeThenAdvance, checkpointIntervalMillis, maxBucketBytes);
    regenerator =
        new ChangeRegenerator(context.toRegenerationContext(), factory.createScratchFactory());
    addNewBuckets();
    changeServer = new ChangeServer(cluster, this::findTail);
    changeServer.start(executor);
    rowServer = new RowServer(context, this::findReplica);
    versionServer = new VersionServer(context, this::findReplica);
    cluster
        .transport()
        .register(RegenerateChunks.class, executor, (_, request) -> regenerateChunks(request));
  }

  public void start() {
    cluster.log().addListener(trigger::fire);
    cluster.environment().repeat(TICK_INTERVAL_MILLIS, executor, this::advance);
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
    pipelines.add(new MergePipeline(context, replica));
  }

  /** A state that is being loaded publishes its layout before its placement. */
  private void addNewBuckets() {
    int placedCount = cluster.state().getMembership().bucketOwners().size();
    while (buckets.size() < placedCount
        && buckets.size() < cluster.lake().getBucketLayout().countBuckets()) {
      buckets.add(new Bucket(context, factory, buckets.size(), this::addPipeline));
      regenerator.addBucket();
    }
  }

  /** A subscriber may learn of a split before this node does. */
  private @Nullable ChangeTail findTail(int bucketId) {
    return bucketId < buckets.size() ? buckets.get(bucketId).findTail() : null;
  }

  private @Nullable BucketReplica findReplica(int bucketId) {
    return bucketId < buckets.size() ? buckets.get(bucketId).findReplica() : null;
  }

  private void regenerateChunks(RegenerateChunks request) {
    if (request.bucketId() >= buckets.size()) {
      return;
    }
    if (request.lastSnapshotId() == ChangeFeed.END_OF_LOG) {
      buckets.get(request.bucketId()).regenerate(request.position());
    } else {
      regenerator.handleRequest(request);
    }
  }

  private List<Integer> listLazyBucketIds() {
    return missingIndexBytes == 0
        ? List.of()
        : IntStream.range(0, buckets.size())
            .filter(id -> buckets.get(id).getMissingBytes() > 0)
            .boxed()
            .toList();
  }

  private void advance() {
    addNewBuckets();
    changeServer.answerPendingFetches();
    rowServer.answerPendingLookups();
    buckets.forEach(Bucket::advance);
    versionServer.answerPendingLookups();
    MergePipeline.removeDissolved(pipelines);
    boolean isBucketOpening = buckets.stream().anyMatch(Bucket::isOpening);
    pipelines.forEach(pipeline -> pipeline.advance(starting, isBucketOpening));
    long[] snapshotIds = buckets.stream().mapToLong(Bucket::getSnapshotId).toArray();
    missingIndexBytes = buckets.stream().mapToLong(Bucket::getMissingBytes).sum();
    cluster
        .peers()
        .setMergeProgress(
            new Peers.MergeProgress(snapshotIds, listLazyBucketIds(), context.hasIndexFailure()));
    caughtUp = cluster.isActingMember() && buckets.stream().noneMatch(Bucket::isLagging);
    starting &= !caughtUp && cluster.peers().getServeProgress(cluster.self()).snapshotId() < 0;
    regenerator.advance();
  }
}
