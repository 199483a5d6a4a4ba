package io.snaproll.serve;

import static java.util.Objects.requireNonNull;

import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Member;
import io.snaproll.query.PartialResult;
import io.snaproll.query.Query;
import io.snaproll.query.QueryResult;
import io.snaproll.query.ReadOptions;
import io.snaproll.serve.SnapshotSelector.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One request's fan-out. An attempt reads every needed shard once, at one snapshot, with one
 * request per node; only the parts of a single attempt are ever merged. If a node is slow or
 * refuses, another attempt goes to other replicas, and the first complete one is the answer. State
 * belongs to the caller's single-threaded executor.
 */
final class CoordinatedRead {
  private static final long REFUSAL_TIMEOUT_MILLIS = 900;
  private static final long EXECUTION_TIMEOUT_MILLIS = 10_000;
  private static final long EXPORT_TIMEOUT_MILLIS = 120_000;
  private static final long POINT_HEDGE_DELAY_MILLIS = 20;
  private static final long SCAN_HEDGE_DELAY_MILLIS = 80;
  private static final long MAX_INLINE_MERGE_ROW_COUNT = 500;
  private static final long MAX_RETRY_DELAY_MILLIS = 50;

  /** What all reads of a node share. */
  record Context(
      Cluster cluster, LocalReader localReader, RemoteReads remoteReads, ScanPool scanPool) {}

  /** Its parts are suppliers, so that a remote part is decoded where the results are merged. */
  private record Attempt(
      Selection selection,
      Map<Member, BitSet> route,
      Map<Member, Supplier<List<PartialResult>>> parts,
      AtomicLong remoteRowCount) {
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
  private final List<CompletableFuture<List<byte[]>>> remoteRequests = new ArrayList<>();
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private RequestException lastRefusal =
      RequestException.unavailable("no replica reached the requested snapshot in time");
  private boolean syncRequested;
  private boolean synced;
  private boolean finished;

  CoordinatedRead(
      Context context, List<Query> queries, ReadOptions options, Executor executor, int rotation) {

    this.context = context;

    this.queries = queries;
    this.options = options;
    this.executor = executor;
    this.rotation = rotation;
    cluster = context.cluster();
    startMillis = cluster.environment().monotonicMillis();
    queries.forEach(query -> shardIds.or(query.shardIds(cluster.lake().config().shardCount())));
  }

  CompletableFuture<Answer> start() {
    step();
    return answer;
  }

  /** Starts, hedges or gives up, and runs again until the read has finished. */
  private void step() {
    if (finished) {
      return;
    }
    long elapsedMillis = cluster.environment().monotonicMillis() - startMillis;
    if (elapsedMillis >= REFUSAL_TIMEOUT_MILLIS) {
      long timeoutMillis = options.csv() ? EXPORT_TIMEOUT_MILLIS : EXECUTION_TIMEOUT_MILLIS;
      if (elapsedMillis >= timeoutMillis || !isExecuting()) {
        fail(lastRefusal);
      }
    } else {
      attempts.forEach(this::avoidSlowMembers);
      tryStartAttempt();
    }
    if (!finished) {
      long delayMillis =
          attempts.isEmpty()
              ? Math.clamp(elapsedMillis / 2, 1, MAX_RETRY_DELAY_MILLIS)
              : mayRunLong() ? SCAN_HEDGE_DELAY_MILLIS : POINT_HEDGE_DELAY_MILLIS;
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
      Attempt attempt = new Attempt(selection, route, new LinkedHashMap<>(), new AtomicLong());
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
    if (!finished && attempts.isEmpty()) {
      tryStartAttempt();
    }
  }

  private void readPart(Attempt attempt, Member member, BitSet ids) {
    long snapshotId = attempt.selection().snapshotId();
    CompletableFuture<Supplier<List<PartialResult>>> part;
    if (member.equals(cluster.self())) {
      part =
          context
              .localReader()
              .read(queries, ids, snapshotId, executor)
              .thenApply(results -> () -> results);
    } else {
      var request = context.remoteReads().read(member, queries, ids, snapshotId);
      remoteRequests.add(request);
      part = request.thenApply(encoded -> admitRemotePart(attempt, encoded));
    }
    var _ =
        part.whenCompleteAsync(
            (results, failure) -> {
              if (finished) {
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
  private Supplier<List<PartialResult>> admitRemotePart(Attempt attempt, List<byte[]> encoded) {
    for (int i = 0; i < encoded.size(); i++) {
      long rowCount =
          attempt.remoteRowCount().addAndGet(PartialResult.readRowCount(encoded.get(i)));
      PartialResult.checkMergeable(queries.get(i), rowCount);
    }
    return () -> RemoteReads.decode(queries, encoded);
  }

  private void mergeIfComplete(Attempt attempt) {
    if (attempt.parts().size() < attempt.route().size()) {
      return;
    }
    finish();
    var _ =
        context
            .scanPool()
            .run(isLarge(attempt), () -> merge(attempt))
            .whenComplete(
                (merged, failure) -> {
                  if (failure == null) {
                    answer.complete(merged);
                  } else {
                    answer.completeExceptionally(failure);
                  }
                });
  }

  /** The size of a remote part is not known before it is decoded. */
  private boolean isLarge(Attempt attempt) {
    if (!attempt.route().keySet().equals(Set.of(cluster.self()))) {
      return ScanPool.isScan(queries);
    }
    List<PartialResult> results = requireNonNull(attempt.parts().get(cluster.self())).get();
    return results.stream().mapToLong(PartialResult::rowCount).sum() > MAX_INLINE_MERGE_ROW_COUNT;
  }

  private Answer merge(Attempt attempt) {
    List<List<PartialResult>> parts = attempt.parts().values().stream().map(Supplier::get).toList();
    List<QueryResult> results =
        IntStream.range(0, queries.size())
            .mapToObj(
                i -> QueryResult.merge(queries.get(i), parts.stream().map(p -> p.get(i)).toList()))
            .toList();
    Selection selection = attempt.selection();
    long stalenessMillis = SnapshotSelector.checkStaleness(cluster, options, selection);
    return new Answer(
        selection.snapshotId(), selection.commitTimeMillis(), stalenessMillis, results);
  }

  private void fail(RequestException refusal) {
    finish();
    answer.completeExceptionally(refusal);
  }

  private void finish() {
    finished = true;
    remoteRequests.forEach(request -> request.complete(List.of()));
  }
}
