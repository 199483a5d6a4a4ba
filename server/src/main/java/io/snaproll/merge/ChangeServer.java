package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeMessages.BucketRequest;
import io.snaproll.merge.ChangeMessages.ChunksFetched;
import io.snaproll.merge.ChangeMessages.CommonChunksFetched;
import io.snaproll.merge.ChangeMessages.FetchChunks;
import io.snaproll.merge.ChangeMessages.FetchCommonChunks;
import io.snaproll.merge.ChangeMessages.RenewFetch;
import io.snaproll.merge.ChangeMessages.TrimmedTail;
import io.snaproll.runtime.Environment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Streams the tails to each subscription's latest fetch. A fetch ends after a limited time or size,
 * which bounds what a slow subscriber is sent. The thread of the tails owns it; a reply that is
 * large or needs filtering is sent from another thread.
 */
final class ChangeServer {
  private static final long FETCH_EXPIRY_MILLIS = 4 * ChangeSubscription.FETCH_TIMEOUT_MILLIS;
  private static final long FETCH_DURATION_MILLIS = ChangeSubscription.FETCH_TIMEOUT_MILLIS / 2;
  private static final long TARGET_REPLY_BYTES = 4L << 20;

  /** A larger reply ends its fetch, so no later one can overtake it on another thread. */
  private static final long MAX_INLINE_REPLY_BYTES = 256L << 10;

  private static final long MAX_FETCH_BYTES = 1L << 20;

  /** Returns this node's tail that has or will have a bucket's changes of a snapshot, if any. */
  interface TailFinder {
    @Nullable ChangeTail findTail(int bucketId, long snapshotId);
  }

  private static final class PendingFetch {
    final Member sender;
    final FetchChunks request;
    final ChangePosition[] positions;
    long receiveMillis;
    long sentBytes;

    PendingFetch(Member sender, FetchChunks request, long receiveMillis) {
      this.sender = sender;
      this.request = request;
      this.receiveMillis = receiveMillis;
      positions =
          request.buckets().stream().map(BucketRequest::position).toArray(ChangePosition[]::new);
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final TailFinder tails;
  private final int shardCount;
  private final Executor sendExecutor;
  private final Map<Long, PendingFetch> fetchesBySubscriptionId = new LinkedHashMap<>();
  private long lastRequestMillis;

  ChangeServer(
      Environment environment, Lake lake, LogFollower log, Transport transport, TailFinder tails) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.transport = transport;
    this.tails = tails;
    lastRequestMillis = environment.monotonicMillis();
    shardCount = lake.config().shardCount();
    sendExecutor = environment.createExecutor("change-send", 1);
  }

  /** Accepts requests on {@code executor}, which owns the tails. */
  void start(Executor executor) {
    transport.register(FetchChunks.class, executor, this::receive);
    transport.register(RenewFetch.class, executor, (_, renewal) -> renewFetch(renewal));
    transport.register(FetchCommonChunks.class, executor, this::sendCommonChunks);
  }

  long getIdleMillis() {
    return environment.monotonicMillis() - lastRequestMillis;
  }

  private void sendCommonChunks(Member sender, FetchCommonChunks fetch) {
    if (!MergeContext.hasSnapshot(log, fetch.lastSnapshotId(), fetch.commitTimeMillis())) {
      return;
    }
    FetchChunks request = fetch.request();
    ChangePosition limit = ChangePosition.startOf(fetch.lastSnapshotId() + 1);
    List<ChangeRange> ranges = new ArrayList<>();
    for (BucketRequest bucket : request.buckets()) {
      ChangeTail tail = tails.findTail(bucket.bucketId(), bucket.position().snapshotId());
      ChangeRange range =
          tail != null && bucket.position().isBefore(limit)
              ? tail.read(bucket.position(), TARGET_REPLY_BYTES / request.buckets().size())
              : null;
      if (range != null) {
        ranges.add(range.truncateAt(limit));
      }
    }
    if (!ranges.isEmpty()) {
      sendExecutor.execute(
          () -> {
            BitSet shardIds = BitSet.valueOf(request.shardIds());
            ranges.replaceAll(range -> range.retainShards(shardIds, shardCount));
            ChunksFetched reply =
                new ChunksFetched(
                    request.subscriptionId(), request.requestId(), ranges, List.of(), true);
            transport.send(sender, new CommonChunksFetched(reply));
          });
    }
  }

  private void renewFetch(RenewFetch renewal) {
    lastRequestMillis = environment.monotonicMillis();
    PendingFetch fetch = fetchesBySubscriptionId.get(renewal.subscriptionId());
    if (fetch != null && fetch.request.requestId() == renewal.requestId()) {
      fetch.receiveMillis = lastRequestMillis;
      fetch.sentBytes = 0;
    }
  }

  private void receive(Member sender, FetchChunks request) {
    lastRequestMillis = environment.monotonicMillis();
    PendingFetch previous = fetchesBySubscriptionId.get(request.subscriptionId());
    if (previous == null || previous.request.requestId() < request.requestId()) {
      PendingFetch fetch = new PendingFetch(sender, request, environment.monotonicMillis());
      if (sendNewChunks(fetch, fetch.receiveMillis)) {
        fetchesBySubscriptionId.remove(request.subscriptionId());
      } else {
        fetchesBySubscriptionId.put(request.subscriptionId(), fetch);
      }
    }
  }

  void answerPendingFetches() {
    long nowMillis = environment.monotonicMillis();
    fetchesBySubscriptionId
        .values()
        .removeIf(
            fetch ->
                nowMillis - fetch.receiveMillis > FETCH_EXPIRY_MILLIS
                    || sendNewChunks(fetch, nowMillis));
  }

  /** Sends what the tails have gained for {@code fetch}, and returns whether that ended it. */
  private boolean sendNewChunks(PendingFetch fetch, long nowMillis) {
    FetchChunks request = fetch.request;
    List<ChangeRange> ranges = new ArrayList<>();
    List<TrimmedTail> trimmedTails = new ArrayList<>();
    int bucketCount = lake.getBucketLayout().countBuckets();
    long replyBytes = 0;
    boolean mustRedirect = false;
    for (int i = 0; i < fetch.positions.length; i++) {
      BucketRequest bucket = request.buckets().get(i);
      ChangeTail tail = tails.findTail(bucket.bucketId(), fetch.positions[i].snapshotId());
      if (tail == null) {
        continue;
      }
      if (fetch.positions[i].isBefore(tail.getStart())) {
        trimmedTails.add(new TrimmedTail(bucket.bucketId(), tail.getStart()));
        mustRedirect |= !bucket.readsLake();
      } else if (replyBytes < TARGET_REPLY_BYTES) {
        ChangeRange range = tail.read(fetch.positions[i], TARGET_REPLY_BYTES / bucketCount);
        if (range != null) {
          ranges.add(range);
          replyBytes += range.estimateSizeBytes();
          fetch.positions[i] = range.end();
        }
      }
    }
    if (ranges.isEmpty() && !mustRedirect) {
      return false;
    }
    fetch.sentBytes += replyBytes;
    boolean isLarge = replyBytes > MAX_INLINE_REPLY_BYTES;
    boolean endsFetch =
        isLarge
            || mustRedirect
            || fetch.sentBytes >= MAX_FETCH_BYTES
            || nowMillis - fetch.receiveMillis >= FETCH_DURATION_MILLIS;
    BitSet shardIds = BitSet.valueOf(request.shardIds());
    Executor executor =
        isLarge || shardIds.nextClearBit(0) < shardCount ? sendExecutor : Runnable::run;
    executor.execute(
        () -> {
          ranges.replaceAll(range -> range.retainShards(shardIds, shardCount));
          ChunksFetched reply =
              new ChunksFetched(
                  request.subscriptionId(), request.requestId(), ranges, trimmedTails, endsFetch);
          transport.send(fetch.sender, reply);
        });
    return endsFetch;
  }
}
