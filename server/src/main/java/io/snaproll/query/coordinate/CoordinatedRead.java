package io.snaproll.query.coordinate;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member;
import io.snaproll.query.coordinate.SnapshotSelector.Selection;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One request's fan-out. An attempt reads every needed shard once, at one snapshot, with one
 * request per node; only the parts of a single attempt are ever merged. If a node is slow or
 * refuses, another attempt goes to other replicas, and the first complete one is the answer; the
 * others are cancelled. State belongs to the caller's single-threaded executor.
 */
final class CoordinatedRead {
  private static final long REFUSAL_TIMEOUT_MILLIS = 900;
  private static final long EXECUTION_TIMEOUT_MILLIS = 10_000;
  private static final long EXPORT_TIMEOUT_MILLIS = 120_000;
  private static final long POINT_HEDGE_DELAY_MILLIS = 20;
  private static final long SCAN_HEDGE_DELAY_MILLIS = 80;
  private static final long MAX_INLINE_MERGE_ROW_COUNT = 2_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 50;

  /** What all reads of a node share. */
  record Context(
      Cluster cluster, LocalReader localReader, RemoteReads remoteReads, ScanPool scanPool) {}

  /** One node's results. Those of another node are decoded where they are merged. */
  private record Part(long rowCount, Function<WorkLimits, List<PartialResult>> decoder) {}

  private record Attempt(
      Selection selection,
      Map<Member, BitSet> route,
      Map<Member, Part> parts,
      RequestContext context) {
    List<Member> listPendingMembers() {
      return route.keySet().stream().filter(member -> !parts.containsKey(member)).toList();
    }
  }

  private final Context context;
  private final Cluster cluster;

  private final List<Query> queries;
  private final ReadOptions options;
  private final Executor executor;
  private final int rotation;
  private final BitSet shardIds = new BitSet();
  private final long startMillis;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Set<Member> avoidedMembers = new HashSet<>();
  private final RequestContext readContext;
  private final List<RequestContext> attemptContexts = new ArrayList<>();
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private RequestException lastRefusal =
      RequestException.unavailable("no replica reached the requested snapshot in time");
  private boolean syncRequested;
  private boolean synced;
  private boolean merging;

  CoordinatedRead(
      Context context,
      List<Query> queries,
      ReadOptions options,
      Executor executor,
      RequestContext requestContext,
      int rotation) {
    readContext = requestContext.createChild();

    this.context = context;

    this.queries = queries;
    this.options = options;
    this.executor = executor;
    this.rotation = rotation;
    cluster = context.cluster();
    startMillis = cluster.environment().monotonicMillis();
    queries.forEach(query -> shardIds.or(query.shardIds(cluster.lake().config().shardCount())));
  }

  /** Gives the work under {@code context} the time limit of a read with {@code options}. */
  static void setTimeout(RequestContext context, ReadOptions options) {
    context.setTimeout(
        getTimeoutMillis(options),
        () -> {
          throw refuseTimeout(options);
        });
  }

  private static long getTimeoutMillis(ReadOptions options) {
    return options.csv() ? EXPORT_TIMEOUT_MILLIS : EXECUTION_TIMEOUT_MILLIS;
  }

  private static RequestException refuseTimeout(ReadOptions options) {
    return RequestException.unavailable(
        "the read took more than %d ms; narrow its filters, split the page or retry"
            .formatted(getTimeoutMillis(options)));
  }

  CompletableFuture<Answer> start() {
    setTimeout(readContext, options);
    readContext.addCancelListener(answer::completeExceptionally);
    step();
    return answer;
  }

  /** Starts, hedges or gives up, and runs again until the read has finished. */
  private void step() {
    if (isFinished()) {
      return;
    }
    long elapsedMillis = cluster.environment().monotonicMillis() - startMillis;
    if (elapsedMillis >= REFUSAL_TIMEOUT_MILLIS) {
      if (!isExecuting()) {
        fail(lastRefusal);
      } else if (elapsedMillis >= getTimeoutMillis(options)) {
        fail(refuseTimeout(options));
      }
    } else if (elapsedMillis >= POINT_HEDGE_DELAY_MILLIS && isSnapshotUnreachable()) {
      fail(
          RequestException.unavailable(
              "node %s is partitioned or behind, and lacks min_snapshot=%d; retry on another node"
                  .formatted(cluster.self().nodeId(), options.minSnapshot())));
    } else {
      attempts.forEach(this::avoidSlowMembers);
      tryStartAttempt();
    }
    if (!isFinished()) {
      long delayMillis =
          attempts.isEmpty()
              ? Math.clamp(elapsedMillis / 2, 1, MAX_RETRY_DELAY_MILLIS)
              : mayRunLong() && !awaitsLocalSnapshot(attempts.getLast())
                  ? SCAN_HEDGE_DELAY_MILLIS
                  : POINT_HEDGE_DELAY_MILLIS;
      cluster.environment().schedule(delayMillis, executor, this::step);
    }
  }

  /** A local scan is not hedged: another node would only repeat it. */
  private void avoidSlowMembers(Attempt attempt) {
    for (Member member : attempt.listPendingMembers()) {
      if (!member.equals(cluster.self())
          || !context
              .localReader()
              .hasInMemory(
                  requireNonNull(attempt.route().get(member)), attempt.selection().snapshotId())) {
        avoidedMembers.add(member);
      }
    }
  }

  /** Returns whether waiting for min_snapshot would only delay the retry on another node. */
  private boolean isSnapshotUnreachable() {
    ServeProgress own = cluster.peers().getServeProgress(cluster.self());
    return (own.snapshotId() < options.minSnapshot() || !shardIds.stream().allMatch(own::hasShard))
        && !isExecuting()
        && (cluster.health().isPartitioned()
            || (attempts.isEmpty() && cluster.health().isLagging()));
  }

  private boolean awaitsLocalSnapshot(Attempt attempt) {
    return attempt.route().containsKey(cluster.self())
        && cluster.peers().getServeProgress(cluster.self()).snapshotId()
            < attempt.selection().snapshotId();
  }

  private boolean mayRunLong() {
    return options.fixesSnapshot() || ScanPool.isScan(queries);
  }

  /** Returns whether an attempt waits only for long work, not for a snapshot or a failed node. */
  private boolean isExecuting() {
    return mayRunLong()
        && attempts.stream()
            .anyMatch(
                attempt ->
                    attempt.listPendingMembers().stream()
                        .allMatch(
                            member ->
                                cluster.peers().getServeProgress(member).snapshotId()
                                    >= attempt.selection().snapshotId()));
  }

  private void tryStartAttempt() {
    ShardRouter router = new ShardRouter(cluster, rotation, !avoidedMembers.isEmpty());
    Selection selection;
    try {
      selection =
          attempts.isEmpty()
              ? SnapshotSelector.select(cluster, options, router.chooseSnapshotId(shardIds))
              : attempts.getFirst().selection();
      SnapshotSelector.checkStaleness(cluster, options, selection);
    } catch (RequestException e) {
      onSelectionRefused(e);
      return;
    }
    Map<Member, BitSet> route = router.route(shardIds, selection.snapshotId(), avoidedMembers);
    if (route == null) {
      lastRefusal = RequestException.unavailable("a shard that the query needs has no replica");
    } else if (attempts.stream().noneMatch(attempt -> attempt.route().equals(route))) {
      Attempt attempt =
          new Attempt(selection, route, new LinkedHashMap<>(), readContext.createChild());
      attemptContexts.add(attempt.context());
      attempts.add(attempt);
      route.forEach((member, ids) -> readPart(attempt, member, ids));
      mergeIfComplete(attempt);
    }
  }

  /** A missing tag or a stale answer may only mean that this node has not seen the log's end. */
  private void onSelectionRefused(RequestException refusal) {
    if (refusal.code() == ErrorCode.SNAPSHOT_EXPIRED
        || (refusal.code() == ErrorCode.NOT_FOUND && synced)) {
      fail(refusal);
      return;
    }
    lastRefusal = RequestException.unavailable(refusal.detail());
    if (!syncRequested
        && (refusal.code() == ErrorCode.NOT_FOUND || options.maxStalenessMillis().isPresent())) {
      syncRequested = true;
      cluster.log().sync(succeeded -> executor.execute(() -> onSynced(succeeded)));
    }
  }

  private void onSynced(boolean succeeded) {
    synced = succeeded;
    if (!isFinished() && attempts.isEmpty()) {
      tryStartAttempt();
    }
  }

  private void readPart(Attempt attempt, Member member, BitSet ids) {
    long snapshotId = attempt.selection().snapshotId();
    CompletableFuture<Part> part;
    if (member.equals(cluster.self())) {
      part =
          context
              .localReader()
              .read(queries, ids, snapshotId, executor, attempt.context())
              .thenApply(
                  results ->
                      new Part(
                          results.stream().mapToLong(PartialResult::rowCount).sum(), _ -> results));
    } else {
      part =
          context
              .remoteReads()
              .read(member, queries, ids, snapshotId, attempt.context())
              .thenApply(encoded -> admitRemotePart(attempt, encoded));
    }
    var _ =
        part.whenCompleteAsync(
            (results, failure) -> {
              if (isFinished()) {
                return;
              }
              if (failure == null) {
                attempt.parts().put(member, results);
                mergeIfComplete(attempt);
              } else {
                lastRefusal = RequestException.from(failure);
                avoidedMembers.add(member);
                attempts.removeIf(other -> other.route().equals(attempt.route()));
                if (lastRefusal.code() != ErrorCode.UNAVAILABLE && attempts.isEmpty()) {
                  fail(lastRefusal);
                }
              }
            },
            executor);
  }

  /** Refuses a part before the attempt's parts can fill the heap. Runs on any thread. */
  private Part admitRemotePart(Attempt attempt, List<byte[]> encoded) {
    attempt.context().reserve(encoded.stream().mapToLong(bytes -> bytes.length).sum());
    return new Part(
        encoded.stream().mapToLong(PartialResult::readRowCount).sum(),
        limits -> RemoteReads.decode(queries, encoded, limits));
  }

  private void mergeIfComplete(Attempt attempt) {
    if (attempt.parts().size() < attempt.route().size()) {
      return;
    }
    merging = true;
    attemptContexts.remove(attempt.context());
    attemptContexts.forEach(RequestContext::close);
    long rowCount = attempt.parts().values().stream().mapToLong(Part::rowCount).sum();
    var _ =
        context
            .scanPool()
            .run(
                rowCount > MAX_INLINE_MERGE_ROW_COUNT,
                readContext,
                limits -> merge(attempt, limits))
            .whenComplete(
                (merged, failure) -> {
                  if (failure == null) {
                    readContext.clearTimeout();
                    answer.complete(merged);
                  } else {
                    fail(RequestException.from(failure));
                  }
                });
  }

  private Answer merge(Attempt attempt, WorkLimits limits) {
    List<List<PartialResult>> parts =
        attempt.parts().values().stream().map(part -> part.decoder().apply(limits)).toList();
    List<QueryResult> results =
        IntStream.range(0, queries.size())
            .mapToObj(
                i ->
                    QueryResult.merge(
                        queries.get(i), parts.stream().map(p -> p.get(i)).toList(), limits))
            .toList();
    Selection selection = attempt.selection();
    long stalenessMillis = SnapshotSelector.checkStaleness(cluster, options, selection);
    return new Answer(
        selection.snapshotId(), selection.commitTimeMillis(), stalenessMillis, results);
  }

  private void fail(RequestException refusal) {
    readContext.cancel(refusal);
  }

  private boolean isFinished() {
    return merging || answer.isDone();
  }
}
