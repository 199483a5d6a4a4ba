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
 * Holds each subscription's latest fetch until the tails have news for it. The coordinator thread
 * owns it; a reply that is large or needs filtering is sent from another thread.
 */
final class ChangeServer {
  private static final long FETCH_EXPIRY_MILLIS = 4 * ChangeSubscription.FETCH_TIMEOUT_MILLIS;
  private static final long TARGET_REPLY_BYTES = 4L << 20;
  private static final long MAX_INLINE_REPLY_BYTES = 256L << 10;

  /** A larger frame is trimmed from its tail once it is durable, and is read from the lake. */
  private static final long MAX_FRAME_BYTES = BucketReplica.MAX_BUFFER_BYTES;

  private record PendingFetch(Member sender, FetchChanges request, long receiveMillis) {}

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
    if (previous == null || previous.request().requestId() < request.requestId()) {
      PendingFetch fetch =
          new PendingFetch(sender, request, cluster.environment().monotonicMillis());
      if (tryAnswer(fetch)) {
        fetchesBySubscriptionId.remove(request.subscriptionId());
      } else {
        fetchesBySubscriptionId.put(request.subscriptionId(), fetch);
      }
    }
  }

  void answerPendingFetches() {
    long cutoffMillis = cluster.environment().monotonicMillis() - FETCH_EXPIRY_MILLIS;
    fetchesBySubscriptionId
        .values()
        .removeIf(fetch -> fetch.receiveMillis() < cutoffMillis || tryAnswer(fetch));
  }

  private boolean tryAnswer(PendingFetch fetch) {
    FetchChanges request = fetch.request();
    List<ChangeRange> ranges = new ArrayList<>();
    long[] trimmedSnapshotIds = new long[buckets.size()];
    long replyBytes = 0;
    boolean mustRedirect = false;
    for (int bucketId = 0; bucketId < buckets.size(); bucketId++) {
      ChangeTail tail = buckets.get(bucketId).findTail();
      if (tail == null) {
        continue;
      }
      long nextSnapshotId = request.nextSnapshotIds()[bucketId];
      trimmedSnapshotIds[bucketId] = tail.getFirstSnapshotId() - 1;
      mustRedirect |= nextSnapshotId < tail.getFirstSnapshotId() && !request.readsLake()[bucketId];
      if (nextSnapshotId <= tail.getLastSnapshotId() && replyBytes < TARGET_REPLY_BYTES) {
        ChangeRange range =
            tail.read(nextSnapshotId, TARGET_REPLY_BYTES / buckets.size(), MAX_FRAME_BYTES);
        if (range != null) {
          ranges.add(range);
          replyBytes += range.estimateSizeBytes();
        }
      }
    }
    if (ranges.isEmpty() && !mustRedirect) {
      return false;
    }
    BitSet shardIds = BitSet.valueOf(request.shardIds());
    if (replyBytes <= MAX_INLINE_REPLY_BYTES && shardIds.nextClearBit(0) >= shardCount) {
      send(fetch, ranges, trimmedSnapshotIds);
    } else {
      sendExecutor.execute(
          () ->
              send(
                  fetch,
                  ranges.stream().map(range -> range.retainShards(shardIds, shardCount)).toList(),
                  trimmedSnapshotIds));
    }
    return true;
  }

  private void send(PendingFetch fetch, List<ChangeRange> ranges, long[] trimmedSnapshotIds) {
    FetchChanges request = fetch.request();
    cluster
        .transport()
        .send(
            fetch.sender(),
            new ChangesFetched(
                request.subscriptionId(), request.requestId(), ranges, trimmedSnapshotIds));
  }
}
