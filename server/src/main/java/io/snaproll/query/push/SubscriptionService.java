package io.snaproll.query.push;

import io.snaproll.merge.ChangeFeed;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A node's subscriptions. Equal pages go to the same {@link PageRefresher}, which reads them once.
 * The refreshers run on a few background threads, so they yield the processors to tiles and
 * commits. Thread-safe.
 */
public final class SubscriptionService {
  private static final int PROCESSORS_PER_REFRESHER = 4;
  private static final int MAX_REFRESHER_COUNT = 4;

  /** The queues share their chunks. */
  private static final int QUEUE_HEAP_DIVISOR = 128;

  private static final int INDEX_ENTRY_BYTES = 256;
  private static final int QUERY_BYTES = 512;

  private final Environment environment;
  private final List<ChangeQueue> queues = new ArrayList<>();
  private final List<PageRefresher> refreshers = new ArrayList<>();

  public SubscriptionService(
      Environment environment,
      MemoryAccount memory,
      PageSource source,
      SubscriptionStatistics statistics,
      int shardCount) {
    this.environment = environment;
    int refresherCount =
        Math.clamp(environment.processorCount() / PROCESSORS_PER_REFRESHER, 1, MAX_REFRESHER_COUNT);
    for (int i = 0; i < refresherCount; i++) {
      ChangeQueue queue = new ChangeQueue(environment.heapBytes() / QUEUE_HEAP_DIVISOR);
      queues.add(queue);
      refreshers.add(new PageRefresher(environment, memory, source, statistics, queue, shardCount));
    }
  }

  /** Estimates the heap that a subscription to {@code queries} retains if it shares nothing. */
  public static long estimateSizeBytes(List<Query> queries) {
    return queries.stream()
        .mapToLong(
            query ->
                QUERY_BYTES
                    + 2 * query.cacheKey().estimateSizeBytes()
                    + (long) INDEX_ENTRY_BYTES * PageIndex.countEntries(query))
        .sum();
  }

  /** The apply thread passes each snapshot's chunks before it serves that snapshot. */
  public void addChunks(long snapshotId, ChangeFeed.Chunks chunks) {
    queues.forEach(queue -> queue.addChunks(snapshotId, chunks));
  }

  /**
   * Offers {@code subscriber} the answers that differ from {@code firstVersion}, which it already
   * has, until {@code context} ends.
   */
  public void subscribe(
      List<Query> queries,
      OptionalLong maxStalenessMillis,
      PageVersion firstVersion,
      Subscriber subscriber,
      RequestContext context) {
    SharedPage.Key key = SharedPage.Key.of(queries, maxStalenessMillis);
    refreshers
        .get(Math.floorMod(key.hashCode(), refreshers.size()))
        .subscribe(
            key,
            queries,
            new Subscription(subscriber, context, firstVersion, environment.monotonicMillis()));
  }
}
