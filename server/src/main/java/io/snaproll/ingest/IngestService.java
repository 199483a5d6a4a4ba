package io.snaproll.ingest;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SourceCommit;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.Trigger;
import io.snaproll.schema.RowBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Group commit with backpressure. A request that finds the node idle starts at once; those that
 * arrive during a commit form the next group. Groups overlap only if the one in flight is large or
 * slow, or if a full one is waiting, which keeps the number of small files low on a fast store.
 * Groups are held while the window of {@link VisibilityLag} is full, and spaced by a {@link
 * CommitInterval}. A request that moves cursors first waits until they are at its expected
 * positions, so a source can send its next request before the last one has committed. State belongs
 * to the ingest executor, which never blocks and also completes the results.
 */
public final class IngestService {
  /** Any number of views allows this many rows, and such a chunk of a load is not delayed. */
  public static final int MAX_SMALL_CHUNK_ROW_COUNT = 40_000;

  private static final long TIMEOUT_MILLIS = 15_000;
  private static final long HOLD_TIMEOUT_MILLIS = 3_000;
  private static final long TICK_MILLIS = 50;
  private static final long HOLDING_TICK_MILLIS = 10;
  private static final long SLOW_GROUP_MILLIS = 10;
  private static final long LINGER_MILLIS = 5;
  private static final long MAX_LINGER_ROW_COUNT = 2_000;
  private static final int MIN_IN_FLIGHT_GROUP_LIMIT = 8;
  private static final int MAX_IN_FLIGHT_GROUP_LIMIT = 32;
  private static final long MAX_GROUP_ROW_COUNT = 20_000;
  private static final long MAX_PERIODIC_GROUP_ROW_COUNT = 100_000;
  private static final long MAX_GROUP_BYTES = 16 << 20;
  private static final long REQUEST_OVERHEAD_BYTES = 4 << 10;

  private static final class Group {
    final List<IngestRequest> requests = new ArrayList<>();
    long rowCount;
    long sizeBytes;
    long startMillis;
    boolean awaitedInterval;

    /** A request that moves cursors, or is beyond the limits, gets a group of its own. */
    boolean canAdd(IngestRequest request, long maxRowCount) {
      return !request.hasPosition()
          && !requests.getFirst().hasPosition()
          && rowCount + request.rowCount() <= maxRowCount
          && sizeBytes + request.sizeBytes() <= MAX_GROUP_BYTES;
    }

    /** Returns whether a further request of the mean size would fit. */
    boolean canGrow(long maxRowCount) {
      return !requests.getFirst().hasPosition()
          && rowCount + rowCount / requests.size() <= maxRowCount;
    }

    boolean isOversized() {
      return rowCount > MAX_GROUP_ROW_COUNT || sizeBytes > MAX_GROUP_BYTES;
    }
  }

  private final Lake lake;
  private final LogFollower log;
  private final Environment environment;

  /** The requests in the queue and in flight, whose files take at most as much as their rows. */
  private final MemoryAccount.Reservation reservation;

  private final GroupWriter writer;
  private final Executor executor;
  private final Trigger startTrigger;
  private final List<IngestRequest> earlyRequests = new ArrayList<>();
  private final Deque<Group> waitingGroups = new ArrayDeque<>();
  private final List<Group> inFlightGroups = new ArrayList<>();
  private final VisibilityLag lag;
  private final Acknowledgements acknowledgements;
  private final CommitInterval interval;

  /** A group could start, but the visibility window is full. */
  private boolean holding;

  private int expectedRequestCount;
  private long lingerEndMillis;
  private boolean tickScheduled;
  private volatile boolean backlogged;

  public IngestService(Cluster cluster) {
    this(cluster, cluster.memory());
  }

  IngestService(Cluster cluster, MemoryAccount memory) {
    lake = cluster.lake();
    log = cluster.log();
    reservation = memory.openReservation(MemoryPool.WRITES, IngestService.class);
    environment = cluster.environment();
    writer =
        new GroupWriter(
            cluster.environment(),
            cluster.lake(),
            cluster.log(),
            cluster.proposer(),
            cluster.smallFiles());
    lag = new VisibilityLag(cluster.environment(), cluster.lake(), cluster.log(), cluster.peers());
    interval = new CommitInterval(environment.monotonicMillis());
    executor = environment.createExecutor("ingest", 1);
    acknowledgements =
        new Acknowledgements(
            environment, executor, lag::findMaxAcknowledgeableId, lag::findFirstExpensiveId);
    startTrigger = new Trigger(executor, this::startGroups);
  }

  /**
   * Commits {@code batches} atomically, from any thread. The result is the id of their snapshot or
   * a {@link RequestException}; after UNAVAILABLE they may still commit. Its callbacks must not
   * block.
   */
  public CompletableFuture<Long> submit(
      List<RowBatch> batches, @Nullable String idempotencyKey, long bodyDigest) {
    return admit(batches, idempotencyKey, bodyDigest, List.of(), null, null);
  }

  /** Commits {@code batches} and moves the cursors in one step, or fails with CONFLICT. */
  public CompletableFuture<Long> submit(List<RowBatch> batches, List<CursorUpdate> cursorUpdates) {
    return admit(batches, null, 0, cursorUpdates, null, null);
  }

  /** Like the above, in a snapshot before which the comparison of {@code rows} holds. */
  public CompletableFuture<Long> submit(ComparedRows rows, List<CursorUpdate> cursorUpdates) {
    return admit(List.of(rows.getRows()), null, 0, cursorUpdates, null, rows);
  }

  /** Commits rows of a source's tables, which accept no other, or fails with CONFLICT. */
  public CompletableFuture<Long> submit(List<RowBatch> batches, SourceCommit source) {
    return admit(batches, null, 0, List.of(), source, null);
  }

  private CompletableFuture<Long> admit(
      List<RowBatch> batches,
      @Nullable String idempotencyKey,
      long bodyDigest,
      List<CursorUpdate> cursorUpdates,
      @Nullable SourceCommit source,
      @Nullable ComparedRows compared) {
    for (RowBatch batch : source == null ? batches : List.<RowBatch>of()) {
      String refusal = log.getState().getSources().findWriteRefusal(batch.table());
      if (refusal != null) {
        return CompletableFuture.failedFuture(RequestException.invalid(refusal));
      }
    }
    // The constant covers the arrays of one narrow table too.
    long overheadBytes =
        Math.max(
            REQUEST_OVERHEAD_BYTES,
            batches.stream().mapToLong(RowBatch::estimateOverheadBytes).sum());
    IngestRequest request =
        new IngestRequest(
            batches,
            idempotencyKey,
            bodyDigest,
            cursorUpdates,
            source,
            compared,
            batches.stream().mapToLong(RowBatch::rowCount).sum(),
            batches.stream().mapToLong(RowBatch::estimateSizeBytes).sum() + overheadBytes,
            environment.monotonicMillis(),
            new CompletableFuture<>());
    if (!reservation.tryReserve(request.sizeBytes())) {
      return CompletableFuture.failedFuture(
          new RequestException(
              ErrorCode.OVERLOADED,
              "the ingest queue holds %d bytes and has no memory for %d more; retry later"
                  .formatted(reservation.getSizeBytes(), request.sizeBytes())));
    }
    executor.execute(() -> enqueue(request));
    return request.result();
  }

  /**
   * Throws OVERLOADED while more rows wait than can soon be committed. A caller checks this before
   * it parses a request, or a burst's retries would take the processors from queries.
   */
  public void checkBacklog() {
    if (backlogged) {
      throw new RequestException(
          ErrorCode.OVERLOADED, "too many events wait for their commit; retry later");
    }
  }

  public boolean isBacklogged() {
    return backlogged;
  }

  private void enqueue(IngestRequest request) {
    Outcome.Refused conflict =
        request.cursorUpdates().isEmpty()
            ? null
            : log.getState().findCursorConflict(request.cursorUpdates());
    if (conflict == null) {
      addToGroup(request);
    } else if (!request.cursorUpdates().getFirst().name().startsWith(CursorUpdate.LOAD_FENCE_PREFIX)
        && environment.monotonicMillis() - request.submitMillis() < HOLD_TIMEOUT_MILLIS) {
      earlyRequests.add(request);
    } else {
      reservation.release(request.sizeBytes());
      fail(request, conflict.code(), conflict.detail());
    }
    scheduleTick();
  }

  private void enqueueEarlyRequests() {
    List<IngestRequest> requests = List.copyOf(earlyRequests);
    earlyRequests.clear();
    requests.forEach(this::enqueue);
  }

  private void addToGroup(IngestRequest request) {
    if (waitingGroups.isEmpty()
        || !waitingGroups.getLast().canAdd(request, computeMaxGroupRowCount())) {
      waitingGroups.add(new Group());
    }
    Group group = waitingGroups.getLast();
    group.requests.add(request);
    group.rowCount += request.rowCount();
    group.sizeBytes += request.sizeBytes();
    startTrigger.fire();
  }

  private long computeMaxGroupRowCount() {
    return Math.min(
        lag.getWindow().getMaxGroupRowCount(),
        interval.getLengthMillis() > 0 ? MAX_PERIODIC_GROUP_ROW_COUNT : MAX_GROUP_ROW_COUNT);
  }

  private void startGroups() {
    long freeRowCount = lag.computeFreeRowCount();
    while (canStartGroup() && freeRowCount >= countStartingRows()) {
      Group group = waitingGroups.remove();
      group.startMillis = environment.monotonicMillis();
      long intervalMillis = beginInterval(group);
      inFlightGroups.add(group);
      writer.commit(
          group.requests,
          intervalMillis,
          outcome -> executor.execute(() -> finish(group, outcome)));
    }
    holding = canStartGroup();
    if (shouldAwaitInterval() && !waitingGroups.getFirst().awaitedInterval) {
      waitingGroups.getFirst().awaitedInterval = true;
      long delayMillis = interval.getEndMillis() - environment.monotonicMillis();
      environment.schedule(Math.max(0, delayMillis), executor, this::startGroups);
    }
    backlogged =
        waitingGroups.size() > 1
            && waitingGroups.stream().mapToLong(group -> group.rowCount).sum()
                > lag.getWindow().getMaxWaitingRowCount();
  }

  /** Returns the length of the interval for whose end {@code group} has waited, or 0. */
  private long beginInterval(Group group) {
    long awaitedMillis = 0;
    if (group.awaitedInterval && group.startMillis >= interval.getEndMillis()) {
      awaitedMillis = interval.getLengthMillis();
      interval.recordWait(group.requests.size(), group.requests.getLast().submitMillis());
    }
    boolean hasOperators = lake.getBucketLayout().countOperatorBuckets() > 0;
    interval.recordStart(
        group.startMillis,
        environment.currentTimeMillis(),
        hasOperators ? lag.getWindow().getRowsPerSecond() : 0);
    return awaitedMillis;
  }

  private boolean shouldAwaitInterval() {
    return waitingGroups.size() == 1
        && waitingGroups.getFirst().canGrow(computeMaxGroupRowCount())
        && environment.monotonicMillis() < interval.getEndMillis();
  }

  /**
   * Counts the rows that will soon be in the log, so that held groups do not all start at once.
   * Counting older groups too would make the window limit the throughput of a slow store.
   */
  private long countStartingRows() {
    long rowCount = 0;
    for (Group group : inFlightGroups) {
      if (environment.monotonicMillis() - group.startMillis < TICK_MILLIS) {
        rowCount += Math.min(group.rowCount, MAX_GROUP_ROW_COUNT);
      }
    }
    return rowCount;
  }

  private boolean canStartGroup() {
    if (waitingGroups.size() > 1) {
      // With a fixed limit, the store's latency would bound the throughput.
      long limit = lag.getWindow().getMaxCommittingRowCount() / MAX_GROUP_ROW_COUNT;
      return inFlightGroups.size()
          < Math.clamp(limit, MIN_IN_FLIGHT_GROUP_LIMIT, MAX_IN_FLIGHT_GROUP_LIMIT);
    }
    if (waitingGroups.isEmpty()
        || inFlightGroups.size() >= MIN_IN_FLIGHT_GROUP_LIMIT
        || shouldAwaitInterval()) {
      return false;
    }
    if (inFlightGroups.isEmpty()) {
      return !shouldLinger(waitingGroups.getFirst());
    }
    return inFlightGroups.getLast().isOversized()
        || environment.monotonicMillis() - inFlightGroups.getLast().startMillis
            >= Math.max(SLOW_GROUP_MILLIS, lake.store().getBatchIntervalMillis());
  }

  /**
   * A commit costs as much as a thousand rows, so a small group waits briefly for the clients that
   * the last commit answered. A single client never waits.
   */
  private boolean shouldLinger(Group group) {
    return group.requests.size() < expectedRequestCount
        && group.rowCount < MAX_LINGER_ROW_COUNT
        && environment.monotonicMillis() < lingerEndMillis;
  }

  private void finish(Group group, Outcome outcome) {
    inFlightGroups.remove(group);
    expectedRequestCount =
        group.requests.size()
            + (waitingGroups.isEmpty() ? 0 : waitingGroups.getFirst().requests.size());
    if (expectedRequestCount > 1) {
      lingerEndMillis = environment.monotonicMillis() + LINGER_MILLIS;
      environment.schedule(LINGER_MILLIS, executor, this::startGroups);
    }
    reservation.release(group.sizeBytes);
    switch (outcome) {
      case Outcome.EventsCommitted(long[] snapshotIds) -> {
        long nowMillis = environment.monotonicMillis();
        lag.getWindow().recordCommit(nowMillis, nowMillis - group.startMillis);
        for (int i = 0; i < snapshotIds.length; i++) {
          answerCommitted(group.requests.get(i), snapshotIds[i]);
        }
        acknowledgements.completeDue();
      }
      case Outcome.Refused(ErrorCode code, String detail) -> failAll(group, code, detail);
      case Outcome.Unknown(String detail) ->
          failAll(group, ErrorCode.UNAVAILABLE, describeUnknownOutcome(detail));
      default -> throw new IllegalStateException("CommitEvents had the outcome " + outcome);
    }
    enqueueEarlyRequests();
    startTrigger.fire();
  }

  /**
   * Kafka and small chunks are not delayed, because more are sent only after an acknowledgement.
   */
  private void answerCommitted(IngestRequest request, long snapshotId) {
    if (snapshotId == Outcome.EventsCommitted.KEY_CONFLICT) {
      fail(
          request,
          ErrorCode.UNPROCESSABLE,
          "Idempotency-Key '" + request.idempotencyKey() + "' was used with a different body");
    } else if (!request.hasPosition() || isLargeLoadChunk(request)) {
      acknowledgements.addResult(
          request.result(), snapshotId, lag.getWindow().getAcknowledgementDelayMillis());
    } else {
      request.result().complete(snapshotId);
    }
  }

  private static boolean isLargeLoadChunk(IngestRequest request) {
    return request.rowCount() > MAX_SMALL_CHUNK_ROW_COUNT
        && request.source() == null
        && request.cursorUpdates().getFirst().name().startsWith(CursorUpdate.LOAD_PREFIX);
  }

  private void scheduleTick() {
    if (!tickScheduled
        && !(earlyRequests.isEmpty() && waitingGroups.isEmpty() && inFlightGroups.isEmpty())) {
      tickScheduled = true;
      environment.schedule(holding ? HOLDING_TICK_MILLIS : TICK_MILLIS, executor, this::tick);
    }
  }

  /** A group in flight keeps its reservation after a timeout, because it still holds its rows. */
  private void tick() {
    tickScheduled = false;
    for (Group group : inFlightGroups) {
      if (getAgeMillis(group) >= TIMEOUT_MILLIS) {
        String detail = "the commit took more than " + TIMEOUT_MILLIS + " ms";
        failAll(group, ErrorCode.UNAVAILABLE, describeUnknownOutcome(detail));
      }
    }
    if (holding) {
      refuseWaiting(
          HOLD_TIMEOUT_MILLIS,
          ErrorCode.OVERLOADED,
          "the views are too far behind the committed events; retry later");
    }
    refuseWaiting(
        TIMEOUT_MILLIS,
        ErrorCode.UNAVAILABLE,
        "the request waited " + TIMEOUT_MILLIS + " ms for earlier commits; retry");
    enqueueEarlyRequests();
    startGroups();
    scheduleTick();
  }

  /** Removes requests one by one, so that each one gets the whole timeout. */
  private void refuseWaiting(long timeoutMillis, ErrorCode code, String detail) {
    while (!waitingGroups.isEmpty() && getAgeMillis(waitingGroups.getFirst()) >= timeoutMillis) {
      Group group = waitingGroups.getFirst();
      IngestRequest request = group.requests.removeFirst();
      group.rowCount -= request.rowCount();
      group.sizeBytes -= request.sizeBytes();
      if (group.requests.isEmpty()) {
        waitingGroups.remove();
      }
      reservation.release(request.sizeBytes());
      fail(request, code, detail);
    }
  }

  private long getAgeMillis(Group group) {
    return environment.monotonicMillis() - group.requests.getFirst().submitMillis();
  }

  private static void failAll(Group group, ErrorCode code, String detail) {
    group.requests.forEach(request -> fail(request, code, detail));
  }

  private static void fail(IngestRequest request, ErrorCode code, String detail) {
    request.result().completeExceptionally(new RequestException(code, detail));
  }

  private static String describeUnknownOutcome(String cause) {
    return cause + "; the events may still commit, so retry with the same Idempotency-Key";
  }
}
