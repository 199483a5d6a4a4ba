package io.snaproll.merge;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.snaproll.change.Changes;
import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.OwnMembership;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.ChangeMessages.BucketRequest;
import io.snaproll.merge.ChangeMessages.ChunksFetched;
import io.snaproll.merge.ChangeMessages.FetchChunks;
import io.snaproll.merge.ChangeMessages.FetchCommonChunks;
import io.snaproll.merge.ChangeMessages.RegenerateChunks;
import io.snaproll.merge.ChangeMessages.RenewFetch;
import io.snaproll.merge.ChangeMessages.TrimmedTail;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.runtime.Trigger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one fetch pending at each of the {@link ChangeSources}, and takes a snapshot's changes from
 * whichever replica sends them first. A reader with a relay fetches from that instead, except for
 * changes that neither the relay nor the lake has. The subscriber's executor owns it.
 */
final class ChangeSubscription implements ChangeFeed.Subscription {
  static final long FETCH_TIMEOUT_MILLIS = 500;
  private static final long TICK_INTERVAL_MILLIS = 100;
  private static final long RELAY_TIMEOUT_MILLIS = 5_000;

  record Context(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      Member self,
      OwnMembership ownMembership,
      BucketOwners bucketOwners,
      long subscriptionId,
      BitSet shardIds,
      int maxStage,
      Supplier<@Nullable Member> relay,
      Executor executor,
      Executor readExecutor,
      FailureLog failureLog) {}

  private record PendingFetch(long requestId, long sendMillis, BitSet bucketIds) {}

  private final Context context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final Member self;
  private final OwnMembership ownMembership;
  private final BucketOwners bucketOwners;
  private final Runnable listener;
  private final Runnable closeListener;
  private final Trigger refetchTrigger;
  private final NavigableMap<Integer, BucketBuffer> buffersById = new TreeMap<>();
  private final Collection<BucketBuffer> buffers = buffersById.values();
  private final Map<Integer, ReplicaComparison> comparisonsById = new HashMap<>();
  private final Map<Member, PendingFetch> pendingFetches = new HashMap<>();
  private final ChangeSources sources;
  private Map<Member, BitSet> bucketIdsBySource = Map.of();
  private final long firstSnapshotId;

  /** The buffers cover every bucket that has changes up to this snapshot. */
  private long coveredSnapshotId;

  private long nextSnapshotId;

  /** In {@link #pollInOrder}, the buckets below this id have no further chunk of the snapshot. */
  private int nextOrderedBucketId;

  private long lastRequestId;
  private boolean hasLiveRelay;
  private boolean closed;

  ChangeSubscription(
      Context context, long firstSnapshotId, Runnable listener, Runnable closeListener) {
    checkArgument(firstSnapshotId > 0, "firstSnapshotId=%s is not positive", firstSnapshotId);
    this.context = context;
    this.listener = listener;
    this.closeListener = closeListener;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    transport = context.transport();
    peers = context.peers();
    self = context.self();
    ownMembership = context.ownMembership();
    bucketOwners = context.bucketOwners();
    sources = new ChangeSources(environment, log, peers, self, bucketOwners);
    nextSnapshotId = firstSnapshotId;
    refetchTrigger = new Trigger(context.executor(), this::replaceFetches);
    this.firstSnapshotId = firstSnapshotId;
    addBuffers();
  }

  @Override
  public ChangeFeed.@Nullable Chunks poll() {
    subscribeToNewBuckets();
    boolean endsSnapshot = !hasIntermediateChunk();
    if (endsSnapshot && (nextSnapshotId > coveredSnapshotId || !isSnapshotComplete())) {
      return null;
    }
    List<byte[]> changeArrays = new ArrayList<>(buffers.size());
    for (BucketBuffer buffer : buffers) {
      if (buffer.hasChunk(nextSnapshotId, endsSnapshot)) {
        changeArrays.add(takeChunk(buffer));
        if (!endsSnapshot && Changes.isOversized(changeArrays.getLast().length)) {
          break;
        }
      }
    }
    if (endsSnapshot) {
      nextSnapshotId++;
    }
    return new ChangeFeed.Chunks(changeArrays, endsSnapshot);
  }

  /**
   * Like {@link #poll}, but returns all chunks of one bucket before those of the next, so their
   * sequence does not depend on when they arrive. The local log must have the next snapshot.
   */
  OperatorMerger.@Nullable Input pollInOrder() {
    subscribeToNewBuckets();
    if (!canPoll()) {
      return null;
    }
    long snapshotId = nextSnapshotId;
    List<byte[]> changeArrays = new ArrayList<>();
    for (BucketBuffer buffer : buffersById.tailMap(nextOrderedBucketId).values()) {
      while (buffer.hasChunk(snapshotId, false) || buffer.hasChunk(snapshotId, true)) {
        changeArrays.add(takeChunk(buffer));
      }
      if (buffer.getEnd().snapshotId() <= snapshotId) {
        nextOrderedBucketId = buffer.getBucketId();
        return changeArrays.isEmpty()
            ? null
            : new OperatorMerger.Input(snapshotId, changeArrays, false);
      }
    }
    nextOrderedBucketId = 0;
    nextSnapshotId = lake.config().findSuccessorId(snapshotId);
    return new OperatorMerger.Input(snapshotId, changeArrays, true);
  }

  private byte[] takeChunk(BucketBuffer buffer) {
    boolean wasFull = buffer.isFull();
    byte[] changes = buffer.takeChunk();
    if (wasFull && !buffer.isFull()) {
      refetchTrigger.fire();
    }
    return changes;
  }

  @Override
  public boolean canPoll() {
    return isSnapshotComplete() || hasIntermediateChunk();
  }

  @Override
  public boolean hasGap() {
    return buffers.stream().anyMatch(BucketBuffer::hasGap);
  }

  @Override
  public boolean hasPermanentGap() {
    return buffers.stream().anyMatch(BucketBuffer::hasPermanentGap);
  }

  @Override
  public void requestRegeneration(long lastSnapshotId) {
    for (BucketBuffer buffer : buffers) {
      if (buffer.hasGap() && buffer.getEnd().snapshotId() <= lastSnapshotId) {
        requestRegeneration(buffer.getBucketId(), buffer.getEnd(), lastSnapshotId);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    closeListener.run();
  }

  void tick() {
    if (!closed) {
      addBuffers();
      chooseSources();
      requestChanges();
      environment.schedule(TICK_INTERVAL_MILLIS, context.executor(), this::tick);
    }
  }

  /** Returns all that has arrived, for each bucket. A relay calls this instead of {@link #poll}. */
  List<ChangeRange> takeRanges() {
    subscribeToNewBuckets();
    if (buffers.stream().anyMatch(BucketBuffer::isFull)) {
      refetchTrigger.fire();
    }
    List<ChangeRange> ranges = buffers.stream().map(BucketBuffer::takeRange).toList();
    nextSnapshotId =
        ranges.stream().mapToLong(range -> range.end().snapshotId()).min().orElseThrow();
    return ranges;
  }

  private void chooseSources() {
    Member relay = startedOnUnwritableLake() ? null : context.relay().get();
    hasLiveRelay = relay != null && peers.hasContact(relay);
    BitSet relayedIds = new BitSet();
    for (BucketBuffer buffer : buffers) {
      relayedIds.set(buffer.getBucketId(), relay != null && !buffer.needsMergeNode());
    }
    bucketIdsBySource = new LinkedHashMap<>();
    if (relayedIds.cardinality() < buffers.size()) {
      bucketIdsBySource.putAll(sources.choose(listRequestedSnapshotIds()));
      bucketIdsBySource.values().forEach(bucketIds -> bucketIds.andNot(relayedIds));
    }
    if (relay != null) {
      bucketIdsBySource.put(relay, relayedIds);
    }
    bucketIdsBySource.values().removeIf(BitSet::isEmpty);
  }

  /** Accepts a reply from any thread. */
  void deliver(Member sender, ChunksFetched reply) {
    context.executor().execute(() -> receive(sender, reply));
  }

  private void addBuffers() {
    // In this order: a layout is published before its snapshot.
    coveredSnapshotId = log.getState().getLatest().id() + 1;
    BucketLayout layout = lake.getBucketLayout();
    int stageCount = Math.min(context.maxStage(), layout.stageSnapshotIds().size());
    if (buffers.size()
        < layout.countActiveBuckets(coveredSnapshotId) + stageCount * layout.initialCount()) {
      layout
          .streamIds()
          .filter(id -> layout.getStage(id) <= stageCount && !buffersById.containsKey(id))
          .filter(id -> layout.getStartSnapshotId(id) < coveredSnapshotId)
          .forEach(id -> addBuffer(id, layout.getStartSnapshotId(id) + 1));
    }
  }

  private void addBuffer(int bucketId, long firstChangeSnapshotId) {
    long startId = Math.max(firstSnapshotId, firstChangeSnapshotId);
    buffersById.put(bucketId, new BucketBuffer(context, bucketId, startId, this::handleLakeRead));
    comparisonsById.put(
        bucketId, new ReplicaComparison(environment, lake, log, context.executor()));
  }

  private void subscribeToNewBuckets() {
    int previousCount = buffers.size();
    addBuffers();
    if (buffers.size() > previousCount) {
      chooseSources();
      requestChanges();
    }
  }

  private boolean isSnapshotComplete() {
    for (BucketBuffer buffer : buffers) {
      if (buffer.getEnd().snapshotId() <= nextSnapshotId) {
        return false;
      }
    }
    return true;
  }

  private boolean hasIntermediateChunk() {
    for (BucketBuffer buffer : buffers) {
      if (buffer.hasChunk(nextSnapshotId, false)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Picks an owner that is replaying those changes, or else the last live one, because the first
   * one writes the index checkpoints. The choice of a live bucket must not move, or both would
   * rewind.
   */
  private void requestRegeneration(int bucketId, ChangePosition position, long lastSnapshotId) {
    long snapshotId = position.snapshotId();
    List<Member> owners =
        lastSnapshotId == ChangeFeed.END_OF_LOG
            ? bucketOwners.listLiveOwners(bucketId)
            : bucketOwners.listHealthyOwners(bucketId);
    for (Member owner : owners) {
      long mergedId = peers.getMergeProgress(owner).getSnapshotId(bucketId);
      if ((mergedId >= 0 && mergedId < snapshotId) || owner.equals(owners.getLast())) {
        transport.send(owner, new RegenerateChunks(bucketId, position, lastSnapshotId));
        return;
      }
    }
  }

  private void receive(Member sender, ChunksFetched reply) {
    if (closed) {
      return;
    }
    boolean endsFetch = reply.endsFetch();
    for (ChangeRange range : reply.ranges()) {
      BucketBuffer buffer = requireNonNull(buffersById.get(range.bucketId()));
      // A relay may also send the differently cut chunks of a legacy segment.
      if (!sender.isReader()) {
        requireNonNull(comparisonsById.get(range.bucketId())).checkRange(sender.nodeId(), range);
      }
      buffer.add(range);
      // The buffer is full, or an earlier reply was lost.
      endsFetch |= buffer.getEnd().isBefore(range.end());
    }
    for (TrimmedTail tail : reply.trimmedTails()) {
      BucketBuffer buffer = requireNonNull(buffersById.get(tail.bucketId()));
      if (sender.isReader()) {
        buffer.recordRelayTrim(tail.start());
      } else {
        buffer.recordTrim(tail.start());
      }
    }
    PendingFetch pending = pendingFetches.get(sender);
    if (pending != null && pending.requestId() == reply.requestId()) {
      if (endsFetch) {
        pendingFetches.remove(sender);
        requestChanges();
      } else if (!sender.region().equals(self.region())) {
        renewFetchIfDue(sender, pending);
      }
    }
    if (canPoll()) {
      listener.run();
    }
  }

  private void renewFetchIfDue(Member source, PendingFetch pending) {
    long nowMillis = environment.monotonicMillis();
    if (nowMillis - pending.sendMillis() >= TICK_INTERVAL_MILLIS
        && pending.bucketIds().equals(bucketIdsBySource.get(source))) {
      pendingFetches.put(
          source, new PendingFetch(pending.requestId(), nowMillis, pending.bucketIds()));
      transport.send(source, new RenewFetch(context.subscriptionId(), pending.requestId()));
    }
  }

  private void handleLakeRead() {
    if (!closed) {
      refetchTrigger.fire();
      listener.run();
    }
  }

  /** The pending fetches name positions that no longer apply. */
  private void replaceFetches() {
    if (!closed) {
      pendingFetches.clear();
      requestChanges();
    }
  }

  private void requestChanges() {
    // A relay reads the lake for all of its subscribers when the merge nodes are silent.
    buffers.forEach(buffer -> buffer.readLakeIfDue(hasLiveRelay ? RELAY_TIMEOUT_MILLIS : 0));
    long nowMillis = environment.monotonicMillis();
    pendingFetches
        .values()
        .removeIf(fetch -> nowMillis - fetch.sendMillis() >= FETCH_TIMEOUT_MILLIS);
    bucketIdsBySource.forEach(
        (source, bucketIds) -> {
          PendingFetch pending = pendingFetches.get(source);
          if (pending == null || !pending.bucketIds().equals(bucketIds)) {
            pendingFetches.put(source, new PendingFetch(++lastRequestId, nowMillis, bucketIds));
            sendFetch(source, createFetch(source, bucketIds));
          }
        });
  }

  /** Such a process may be admitted by no peer, and its relay may be one too. */
  private boolean startedOnUnwritableLake() {
    return !ownMembership.isMember() && ownMembership.isActingMember();
  }

  private void sendFetch(Member source, FetchChunks request) {
    if (startedOnUnwritableLake() && !peers.hasContact(source)) {
      Snapshot latest = log.getState().getLatest();
      transport.send(
          source, new FetchCommonChunks(request, latest.id(), latest.commitTimeMillis()));
    } else {
      transport.send(source, request);
    }
  }

  private Map<Integer, Long> listRequestedSnapshotIds() {
    return Maps.transformValues(
        buffersById, buffer -> buffer.isFull() ? Long.MAX_VALUE : buffer.getEnd().snapshotId());
  }

  private FetchChunks createFetch(Member source, BitSet bucketIds) {
    List<BucketRequest> requests = new ArrayList<>();
    for (BucketBuffer buffer : buffers) {
      int bucketId = buffer.getBucketId();
      if (bucketIds.get(bucketId) && !buffer.isFull()) {
        requests.add(
            new BucketRequest(
                bucketId,
                buffer.getEnd(),
                source.isReader() ? buffer.isBehindRelay() : buffer.needsLake()));
      }
    }
    return new FetchChunks(
        context.subscriptionId(), lastRequestId, context.shardIds().toLongArray(), requests);
  }
}
