package io.snaproll.merge;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.RelayLinks;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.runtime.Environment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * On a reader, serves the change feed to other readers from one subscription of its own, which
 * exists only while somebody fetches. It passes on chunks without applying them, so it works during
 * a restore, and it never waits for a subscriber: one that falls behind its tails reads the lake.
 * State belongs to the relay executor.
 */
final class ChangeRelay {
  private static final long TICK_INTERVAL_MILLIS = 500;
  private static final long IDLE_TIMEOUT_MILLIS = 3_000;

  /** A new subscription starts this far back, where the readers of a failed relay have stopped. */
  private static final long BACKLOG_MILLIS = 1_500;

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final RelayLinks relayLinks;
  private final ChangeFeed feed;
  private final Executor executor;
  private final ChangeServer server;
  private final long maxTailBytes;
  private final Map<Integer, ChangeTail> tailsByBucketId = new HashMap<>();
  private @Nullable ChangeSubscription subscription;

  ChangeRelay(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      RelayLinks relayLinks,
      ChangeFeed feed) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.relayLinks = relayLinks;
    this.feed = feed;
    executor = environment.createExecutor("relay", 1);
    maxTailBytes = BufferLimits.of(environment, lake).replicaBytes();
    server =
        new ChangeServer(environment, lake, log, transport, (bucketId, _) -> openTail(bucketId));
  }

  void start() {
    server.start(executor);
    environment.repeat(TICK_INTERVAL_MILLIS, executor, this::closeIfIdle);
  }

  private @Nullable ChangeTail openTail(int bucketId) {
    if (subscription == null) {
      long snapshotId = log.getState().getLatest().id();
      while (snapshotId > 0 && log.wasNewestWithin(snapshotId - 1, BACKLOG_MILLIS)) {
        snapshotId--;
      }
      BitSet shardIds = new BitSet();
      shardIds.set(0, lake.config().shardCount());
      subscription =
          feed.subscribe(
              shardIds,
              ChangeFeed.LAST_STAGE,
              snapshotId + 1,
              relayLinks::findRelay,
              executor,
              this::forward);
      subscription.takeRanges().forEach(this::getTail);
    }
    return tailsByBucketId.get(bucketId);
  }

  /** A split or a new stage adds a bucket, whose tail starts with its first range. */
  private ChangeTail getTail(ChangeRange range) {
    return tailsByBucketId.computeIfAbsent(
        range.bucketId(), id -> new ChangeTail(id, range.start().snapshotId() - 1));
  }

  private void forward() {
    if (subscription == null) {
      return;
    }
    // The next fetch starts after the gap, and each reader resolves it for its own shards.
    if (subscription.hasGap()) {
      closeSubscription();
      return;
    }
    long nowMillis = environment.monotonicMillis();
    List<ChangeRange> ranges = subscription.takeRanges();
    ranges.forEach(range -> getTail(range).append(range, nowMillis));
    server.answerPendingFetches();
    ranges.forEach(range -> getTail(range).trim(range.start(), maxTailBytes, nowMillis));
  }

  private void closeIfIdle() {
    if (server.getIdleMillis() > IDLE_TIMEOUT_MILLIS) {
      closeSubscription();
    }
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
      tailsByBucketId.clear();
    }
  }
}
