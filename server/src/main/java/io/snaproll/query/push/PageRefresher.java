package io.snaproll.query.push;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ViewAccess;
import io.snaproll.query.push.SharedPage.State;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.Trigger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some of a node's subscribed pages current. Every change after a page's last read leads to
 * another read: the {@link PageIndex} finds the pages of each applied record, and a snapshot whose
 * records were not all seen outdates every page. The reads are ordinary ones, so change records
 * decide only when a page is read, and never what it contains. State belongs to one single-threaded
 * executor, which is idle while there is no page.
 */
final class PageRefresher {
  /** The least time between two reads of a page, in which the changes of many commits combine. */
  static final long READ_INTERVAL_MILLIS = 400;

  static final long HEARTBEAT_INTERVAL_MILLIS = 5_000;
  static final long MAX_QUEUE_MILLIS = 10_000;

  private static final long TICK_MILLIS = 20;
  private static final long SWEEP_INTERVAL_MILLIS = 1_000;
  private static final long DEFAULT_MAX_STALENESS_MILLIS = 10_000;

  /** After a slow read, a page waits for this multiple of its duration. */
  private static final int READ_PAUSE_FACTOR = 2;

  /**
   * An unready node ends its pages over this time. All at once, their reconnects would overload the
   * other nodes, and it would lose more of them than it must to catch up.
   */
  private static final int UNREADY_SPREAD_MILLIS = 6_000;

  private static final int MAX_FAILURE_COUNT = 3;

  /** Subscriptions and finished reads get the executor between batches. */
  private static final int MAX_BATCH_READ_COUNT = 256;

  private record ViewGrant(ViewAccess access, long snapshotId) {}

  private final Environment environment;
  private final MemoryAccount memory;
  private final PageSource source;
  private final SubscriptionStatistics statistics;
  private final Executor executor;
  private final ChangeQueue changes;
  private final PageIndex index;
  private final Trigger readTrigger;
  private final Map<SharedPage.Key, SharedPage> pagesByKey = new LinkedHashMap<>();
  private final Queue<SharedPage> delayedPages =
      new PriorityQueue<>(Comparator.comparingLong(page -> page.nextReadMillis));
  private final OwnerQueue queuedPages = new OwnerQueue();

  /** A read of these would miss their changes, and delay the next one by a whole interval. */
  private Set<SharedPage> pagesWithUnservedChanges = new LinkedHashSet<>();

  /** The pages know of all changes up to this snapshot. */
  private long recordedSnapshotId = -1;

  private long handledDropSnapshotId = -1;
  private long servedSnapshotId = -1;
  private long nextSweepMillis;
  private boolean isTickScheduled;

  PageRefresher(
      Environment environment,
      MemoryAccount memory,
      PageSource source,
      SubscriptionStatistics statistics,
      ChangeQueue changes,
      int shardCount) {
    this.environment = environment;
    this.memory = memory;
    this.source = source;
    this.statistics = statistics;
    this.changes = changes;
    executor = environment.createBackgroundExecutor("push", 1);
    index = new PageIndex(shardCount);
    readTrigger = new Trigger(executor, this::startReads);
  }

  /** Any thread may call. The subscription lasts until its context ends. */
  void subscribe(SharedPage.Key key, List<Query> queries, Subscription subscription) {
    executor.execute(() -> addSubscription(key, queries, subscription));
  }

  private void addSubscription(SharedPage.Key key, List<Query> queries, Subscription subscription) {
    changes.setOpen(true);
    long firstId = subscription.getSnapshotId();
    SharedPage page = pagesByKey.computeIfAbsent(key, _ -> createPage(key, queries, firstId));
    page.subscriptions.add(subscription);
    statistics.subscriptionCount.increment();
    if (firstId < page.getSnapshotId()) {
      requestRead(page);
    }
    subscription.context.addCancelListener(
        _ -> executor.execute(() -> removeSubscription(page, subscription)));
    scheduleTick();
  }

  private SharedPage createPage(SharedPage.Key key, List<Query> queries, long snapshotId) {
    SharedPage page = new SharedPage(key, queries, snapshotId, environment.monotonicMillis());
    index.addPage(page);
    // The records of these snapshots may have been matched before the page was in the index.
    recordChanges(
        page, snapshotId + 1, Math.max(recordedSnapshotId, changes.getNewestSnapshotId()));
    return page;
  }

  private void removeSubscription(SharedPage page, Subscription subscription) {
    if (page.subscriptions.remove(subscription)) {
      statistics.subscriptionCount.decrement();
      if (page.subscriptions.isEmpty()) {
        closePage(page);
      }
    }
  }

  private void closePage(SharedPage page) {
    page.state = State.CLOSED;
    pagesByKey.remove(page.key);
    pagesWithUnservedChanges.remove(page);
    index.removePage(page);
  }

  private void endSubscriptions(SharedPage page, RequestException error) {
    page.subscriptions.forEach(subscription -> subscription.subscriber.endWithError(error));
    statistics.subscriptionCount.add(-page.subscriptions.size());
    page.subscriptions.clear();
    closePage(page);
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      environment.schedule(TICK_MILLIS, executor, this::handleTick);
    }
  }

  private void handleTick() {
    isTickScheduled = false;
    changes.setOpen(!pagesByKey.isEmpty());
    recordAppliedChanges();
    if (pagesByKey.isEmpty()) {
      delayedPages.clear();
      return;
    }
    long nowMillis = environment.monotonicMillis();
    RequestException refusal =
        source.findNodeRefusal(PageSource.MIN_UNREADY_MILLIS + UNREADY_SPREAD_MILLIS);
    if (refusal != null) {
      List.copyOf(pagesByKey.values()).forEach(page -> endSubscriptions(page, refusal));
    } else if (nowMillis >= nextSweepMillis) {
      nextSweepMillis = nowMillis + SWEEP_INTERVAL_MILLIS;
      sweepPages(nowMillis);
    }
    queueDuePages(nowMillis);
    startReads();
    scheduleTick();
  }

  private void recordAppliedChanges() {
    // A snapshot's chunks are queued before it is served, so this order sees all of them.
    updateServedSnapshotId();
    long previousId = recordedSnapshotId;
    for (ChangeQueue.Entry entry = changes.pollEntry();
        entry != null;
        entry = changes.pollEntry()) {
      long snapshotId = entry.snapshotId();
      if (snapshotId > recordedSnapshotId) {
        recordUnknownChanges(recordedSnapshotId + 1, snapshotId - 1);
        for (byte[] records : entry.chunks().changes()) {
          index.findPages(snapshotId, records, page -> recordChanges(page, snapshotId, snapshotId));
        }
        recordedSnapshotId = entry.chunks().endsSnapshot() ? snapshotId : snapshotId - 1;
      }
    }
    long droppedId = changes.getDroppedSnapshotId();
    if (droppedId > handledDropSnapshotId) {
      handledDropSnapshotId = droppedId;
      recordUnknownChanges(previousId + 1, droppedId);
    }
    recordUnknownChanges(recordedSnapshotId + 1, servedSnapshotId);
  }

  private void updateServedSnapshotId() {
    long previousId = servedSnapshotId;
    servedSnapshotId = source.getServedSnapshotId();
    if (servedSnapshotId != previousId) {
      Set<SharedPage> pages = pagesWithUnservedChanges;
      pagesWithUnservedChanges = new LinkedHashSet<>();
      pages.forEach(this::requestReadIfOutdated);
    }
  }

  private void recordUnknownChanges(long firstId, long lastId) {
    if (firstId <= lastId) {
      pagesByKey.values().forEach(page -> recordChanges(page, firstId, lastId));
      recordedSnapshotId = Math.max(recordedSnapshotId, lastId);
    }
  }

  private void recordChanges(SharedPage page, long firstId, long lastId) {
    page.recordChanges(firstId, lastId);
    requestReadIfOutdated(page);
  }

  private void requestReadIfOutdated(SharedPage page) {
    if (servedSnapshotId >= 0 && page.isOutdatedOnlyAfter(servedSnapshotId)) {
      pagesWithUnservedChanges.add(page);
    } else if (page.isOutdated()) {
      requestRead(page);
    }
  }

  private void requestRead(SharedPage page) {
    if (page.state == State.IDLE) {
      page.state = State.DELAYED;
      delayedPages.add(page);
    }
  }

  /**
   * Sends heartbeats, and has a page read if that read may be refused. A dropped view, a revoked
   * grant and a stale node produce no change record.
   */
  private void sweepPages(long nowMillis) {
    Map<Long, Long> stalenessBySnapshotId = new HashMap<>();
    Map<ViewGrant, Boolean> readabilityByKey = new HashMap<>();
    for (SharedPage page : List.copyOf(pagesByKey.values())) {
      long dueMillis = nowMillis - page.nextReadMillis;
      RequestException refusal = findRefusal(page, dueMillis);
      if (refusal != null) {
        endSubscriptions(page, refusal);
        continue;
      }
      long equalId = page.findEqualSnapshotId(recordedSnapshotId);
      if (!canRead(page, equalId, readabilityByKey)) {
        // At that snapshot the view's name may belong to a replacement, with another answer.
        equalId = page.getSnapshotId();
      }
      long stalenessMillis =
          stalenessBySnapshotId.computeIfAbsent(equalId, source::getStalenessMillis);
      // In an outage of the lake such a read succeeds, so the default limit is tested less often.
      boolean isStale =
          stalenessMillis > page.key.maxStalenessMillis().orElse(DEFAULT_MAX_STALENESS_MILLIS)
              && (page.key.maxStalenessMillis().isPresent()
                  || dueMillis >= HEARTBEAT_INTERVAL_MILLIS);
      if (isStale || !canRead(page, servedSnapshotId, readabilityByKey)) {
        requestRead(page);
      }
      for (Subscription subscription : page.subscriptions) {
        // One that began before the page's last read has another answer until the next.
        if (subscription.getSnapshotId() >= page.getSnapshotId()) {
          subscription.offerHeartbeatIfIdle(
              equalId,
              stalenessMillis,
              HEARTBEAT_INTERVAL_MILLIS - SWEEP_INTERVAL_MILLIS,
              nowMillis);
        }
      }
    }
  }

  private @Nullable RequestException findRefusal(SharedPage page, long dueMillis) {
    if (page.state == State.QUEUED && dueMillis > MAX_QUEUE_MILLIS) {
      return new RequestException(
          ErrorCode.OVERLOADED,
          "the page has waited over %d ms for a read, because this node has too many subscriptions"
              .formatted(MAX_QUEUE_MILLIS));
    }
    return source.findNodeRefusal(
        PageSource.MIN_UNREADY_MILLIS + Math.floorMod(page.hashCode(), UNREADY_SPREAD_MILLIS));
  }

  private boolean canRead(
      SharedPage page, long snapshotId, Map<ViewGrant, Boolean> readabilityByKey) {
    for (Query query : page.queries) {
      if (!readabilityByKey.computeIfAbsent(
          new ViewGrant(query.access(), snapshotId), _ -> source.canRead(query, snapshotId))) {
        return false;
      }
    }
    return true;
  }

  private void queueDuePages(long nowMillis) {
    while (!delayedPages.isEmpty() && delayedPages.element().nextReadMillis <= nowMillis) {
      SharedPage page = delayedPages.remove();
      if (page.state == State.DELAYED) {
        page.state = State.QUEUED;
        page.nextReadMillis = nowMillis;
        queuedPages.addPage(page.subscriptions.getFirst().context.getOwner(), page);
      }
    }
  }

  private void startReads() {
    for (int i = 0; i < MAX_BATCH_READ_COUNT; i++) {
      OwnerQueue.Turn turn = queuedPages.pollTurn();
      if (turn == null) {
        return;
      }
      if (turn.page().state == State.QUEUED) {
        startRead(turn);
      } else {
        queuedPages.finishTurn(turn);
      }
    }
    readTrigger.fire();
  }

  private void startRead(OwnerQueue.Turn turn) {
    SharedPage page = turn.page();
    page.state = State.READING;
    statistics.readCount.increment();
    long startMillis = environment.monotonicMillis();
    RequestContext context =
        new RequestContext(
            environment, memory, page.subscriptions.getFirst().context.getPool(), turn.ownerName());
    CompletableFuture<PageVersion> read;
    try {
      read =
          source.readPage(
              page.queries,
              page.getSnapshotId(),
              Math.min(page.getChangedSnapshotId(), servedSnapshotId),
              page.key.maxStalenessMillis(),
              executor,
              context);
    } catch (RuntimeException e) {
      read = CompletableFuture.failedFuture(e);
    }
    boolean isImmediate = read.isDone();
    Executor completionExecutor = isImmediate ? Runnable::run : executor;
    var _ =
        read.whenCompleteAsync(
            (version, failure) -> {
              context.close();
              queuedPages.finishTurn(turn);
              if (page.state == State.READING) {
                finishRead(page, startMillis, version, failure);
              }
              if (!isImmediate) {
                readTrigger.fire();
              }
            },
            completionExecutor);
  }

  private void finishRead(
      SharedPage page, long startMillis, @Nullable PageVersion version, Throwable failure) {
    long nowMillis = environment.monotonicMillis();
    page.state = State.IDLE;
    page.nextReadMillis =
        Math.max(
            startMillis + READ_INTERVAL_MILLIS,
            nowMillis + READ_PAUSE_FACTOR * (nowMillis - startMillis));
    if (version == null) {
      handleFailure(page, RequestException.from(failure));
      return;
    }
    page.recordRead(version.snapshotId());
    for (Subscription subscription : page.subscriptions) {
      if (subscription.offerIfChanged(version, nowMillis)) {
        statistics.versionCount.increment();
      }
    }
    requestReadIfOutdated(page);
  }

  /** A failover would otherwise make all subscribers connect again at once. */
  private void handleFailure(SharedPage page, RequestException refusal) {
    boolean isTransient =
        refusal.code() == ErrorCode.UNAVAILABLE || refusal.code() == ErrorCode.OVERLOADED;
    if (isTransient && ++page.failureCount < MAX_FAILURE_COUNT) {
      requestRead(page);
    } else {
      endSubscriptions(page, refusal);
    }
  }
}
