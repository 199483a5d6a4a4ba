package io.snaproll.merge;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.RelayLinks;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeMessages.ChunksFetched;
import io.snaproll.merge.ChangeMessages.CommonChunksFetched;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's source of changes: routes replies to its subscriptions. Thread-safe. */
public final class ChangeFeed {
  /** The last snapshot of a subscriber that follows the log. */
  public static final long END_OF_LOG = Long.MAX_VALUE;

  /** Shards read the changes of every stage. */
  static final int LAST_STAGE = Integer.MAX_VALUE;

  private static final int READ_THREAD_COUNT = 12;

  private static final int MIN_READ_THREAD_COUNT = 2;

  /** Each thread holds a compressed segment, which has about 8 MiB if a large node wrote it. */
  private static final long HEAP_BYTES_PER_READ_THREAD = 128L << 20;

  /**
   * At most one chunk of each bucket, all of one snapshot. The arrays may hold records of other
   * shards too.
   */
  public record Chunks(List<byte[]> changes, boolean endsSnapshot) {
    public long countBytes() {
      long byteCount = 0;
      for (byte[] array : changes) {
        byteCount += array.length;
      }
      return byteCount;
    }
  }

  /** The changes of consecutive snapshots, each returned exactly once. */
  public interface Subscription {
    /**
     * Returns the next chunks and advances, or returns null if they have not arrived. A snapshot
     * takes one call unless some bucket has several chunks for it.
     */
    @Nullable Chunks poll();

    /**
     * Returns whether {@link #poll} would succeed, unless it finds a new bucket or the local log
     * lacks the previous snapshot.
     */
    boolean canPoll();

    /**
     * Returns whether some bucket's next changes have left a replica's memory and are not in the
     * lake. The listener runs again, about twice a second, while that lasts.
     */
    boolean hasGap();

    /**
     * Returns whether a gap is within a snapshot that a regeneration would cut into other chunks.
     * The subscriber must then discard that snapshot's chunks and subscribe again.
     */
    boolean hasPermanentGap();

    /**
     * Asks one replica of each bucket with a gap to merge it again, up to {@code lastSnapshotId}.
     * Repeat while the gap lasts.
     */
    void requestRegeneration(long lastSnapshotId);

    void close();
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final BucketOwners bucketOwners;
  private final RelayLinks relayLinks;
  private final Executor readExecutor;
  private final Map<Long, ChangeSubscription> subscriptionsById = new ConcurrentHashMap<>();

  public ChangeFeed(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      Member self,
      OwnMembership ownMembership,
      BucketOwners bucketOwners,
      RelayLinks relayLinks) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.transport = transport;
    this.peers = peers;
    this.self = self;
    this.ownMembership = ownMembership;
    this.bucketOwners = bucketOwners;
    this.relayLinks = relayLinks;
    int threadCount =
        Math.clamp(
            environment.heapBytes() / HEAP_BYTES_PER_READ_THREAD,
            MIN_READ_THREAD_COUNT,
            READ_THREAD_COUNT);
    readExecutor = environment.createExecutor("change-read", threadCount);
    transport.register(ChunksFetched.class, Runnable::run, this::route);
    transport.register(
        CommonChunksFetched.class,
        Runnable::run,
        (sender, common) -> route(sender, common.reply()));
    if (self.isReader()) {
      new ChangeRelay(environment, lake, log, transport, relayLinks, this).start();
    }
  }

  /**
   * Subscribes to the changes of {@code shardIds} from {@code firstSnapshotId}, which is positive.
   *
   * @param executor a single thread, on which all calls to the subscription are made
   * @param listener runs on {@code executor} when a poll may succeed or a gap was found
   */
  public Subscription subscribe(
      BitSet shardIds, long firstSnapshotId, Executor executor, Runnable listener) {
    return subscribe(
        shardIds, LAST_STAGE, firstSnapshotId, this::findNearestRelay, executor, listener);
  }

  /**
   * Subscribes to the buckets up to {@code maxStage}. {@code shardIds} may have the destination ids
   * of operator buckets. {@code relay} supplies the reader to fetch from, or null for the merge
   * nodes.
   */
  ChangeSubscription subscribe(
      BitSet shardIds,
      int maxStage,
      long firstSnapshotId,
      Supplier<@Nullable Member> relay,
      Executor executor,
      Runnable listener) {
    // Random, so that a reply to an earlier process at this address matches no subscription.
    long subscriptionId = environment.nextRandomLong();
    ChangeSubscription subscription =
        new ChangeSubscription(
            new ChangeSubscription.Context(
                environment,
                lake,
                log,
                transport,
                peers,
                self,
                ownMembership,
                bucketOwners,
                subscriptionId,
                (BitSet) shardIds.clone(),
                maxStage,
                relay,
                executor,
                readExecutor,
                new FailureLog(environment)),
            firstSnapshotId,
            listener,
            () -> subscriptionsById.remove(subscriptionId));
    subscriptionsById.put(subscriptionId, subscription);
    executor.execute(subscription::tick);
    return subscription;
  }

  /** A relay feeds its own shards too, so that it receives each change once. */
  private @Nullable Member findNearestRelay() {
    RelayLinks links = relayLinks;
    return links.findUpstream() != null && !links.listSubscribers().isEmpty()
        ? self
        : links.findRelay();
  }

  private void route(Member sender, ChunksFetched reply) {
    ChangeSubscription subscription = subscriptionsById.get(reply.subscriptionId());
    if (subscription != null) {
      subscription.deliver(sender, reply);
    }
  }
}
