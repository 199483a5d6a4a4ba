package io.snaproll.merge;

import io.snaproll.cluster.Cluster;
import io.snaproll.lake.Member;
import io.snaproll.merge.ChangeMessages.ChangesFetched;
import io.snaproll.merge.ChangeMessages.FetchChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Streams the tails to each subscription's latest fetch. A fetch ends after a limited time or size,
 * which bounds what a slow subscriber is sent. The coordinator thread owns it; a reply that is
 * large or needs filtering is sent from another thread.
 */
final class ChangeServer {
  private static final long FETCH_EXPIRY_MILLIS = 4 * ChangeSubscription.FETCH_TIMEOUT_MILLIS;
  private static final long FETCH_DURATION_MILLIS = ChangeSubscription.FETCH_TIMEOUT_MILLIS / 2;
  private static final long TARGET_REPLY_BYTES = 4L << 20;

  /** A larger reply ends its fetch, so no later one can overtake it on another thread. */
  private static final long MAX_INLINE_REPLY_BYTES = 256L << 10;

  private static final long MAX_FETCH_BYTES = 1L << 20;

  /** A larger frame is trimmed from its tail once it is durable, and is read from the lake. */
  private static final long MAX_FRAME_BYTES = BucketReplica.MAX_BUFFER_BYTES;

  private static final class PendingFetch {
    final Member sender;
    final FetchChanges request;
    final long receiveMillis;
    final long[] nextSnapshotIds;
    long sentBytes;

    PendingFetch(Member sender, FetchChanges request, long receiveMillis) {
      this.sender = sender;
      this.request = request;
      this.receiveMillis = receiveMillis;
      nextSnapshotIds = request.nextSnapshotIds().clone();
    }
  }

  private final Cluster cluster;
  private final List<Bucket> buckets;
  private final int shardCount;
  private final Executor sendExecutor;
  private final Map<Long, PendingFetch> fetchesBySubscriptionId = new LinkedHashMap<>();

  ChangeServer(Cluster cluster, List<Bucket> buckets) {
    this.cluster = cluster;
    this.buckets = buckets;
    shardCount = cluster.lake().config().shardCount();
    sendExecutor = cluster.environment().createExecutor("change-send", 1);
  }

  void receive(Member sender, FetchChanges request) {
    PendingFetch previous = fetchesBySubscriptionId.get(request.subscriptionId());
    if (previous == null || previous.request.requestId() < request.requestId()) {
      PendingFetch fetch =
          new PendingFetch(sender, request, cluster.environment().monotonicMillis());
      if (sendNews(fetch, fetch.receiveMillis)) {
        fetchesBySubscriptionId.remove(request.subscriptionId());
      } else {
        fetchesBySubscriptionId.put(request.subscriptionId(), fetch);
      }
    }
  }

  void answerPendingFetches() {
    long nowMillis = cluster.environment().monotonicMillis();
    fetchesBySubscriptionId
        .values()
        .removeIf(
            fetch ->
                nowMillis - fetch.receiveMillis > FETCH_EXPIRY_MILLIS
                    || sendNews(fetch, nowMillis));
  }

  /** Sends what the tails have gained for {@code fetch}, and returns whether that ended it. */
  private boolean sendNews(PendingFetch fetch, long nowMillis) {
    FetchChanges request = fetch.request;
    List<ChangeRange> ranges = new ArrayList<>();
    long[] trimmedSnapshotIds = new long[buckets.size()];
    long replyBytes = 0;
    boolean mustRedirect = false;
    for (int bucketId = 0; bucketId < buckets.size(); bucketId++) {
      ChangeTail tail = buckets.get(bucketId).findTail();
      if (tail == null) {
        continue;
      }
      long nextSnapshotId = fetch.nextSnapshotIds[bucketId];
      trimmedSnapshotIds[bucketId] = tail.getFirstSnapshotId() - 1;
      mustRedirect |= nextSnapshotId < tail.getFirstSnapshotId() && !request.readsLake()[bucketId];
      if (nextSnapshotId <= tail.getLastSnapshotId() && replyBytes < TARGET_REPLY_BYTES) {
        ChangeRange range =
            tail.read(nextSnapshotId, TARGET_REPLY_BYTES / buckets.size(), MAX_FRAME_BYTES);
        if (range != null) {
          ranges.add(range);
          replyBytes += range.estimateSizeBytes();
          fetch.nextSnapshotIds[bucketId] = range.lastSnapshotId() + 1;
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
          ChangesFetched reply =
              new ChangesFetched(
                  request.subscriptionId(),
                  request.requestId(),
                  ranges,
                  trimmedSnapshotIds,
                  endsFetch);
          cluster.transport().send(fetch.sender, reply);
        });
    return endsFetch;
  }
}
