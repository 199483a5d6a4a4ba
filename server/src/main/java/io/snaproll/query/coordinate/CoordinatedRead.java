package io.snaproll.query.coordinate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.NodeHealth;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Peers.ServeProgress;
import io.snaproll.cluster.RelayLinks;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.query.coordinate.SnapshotSelector.Selection;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.runtime.Environment;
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
import java.util.function.LongConsumer;

/**
 * One request's fan-out. An attempt reads every needed shard once, or this node's slices in its
 * place, at one snapshot, with one request per node; only the parts of a single attempt are ever
 * merged. If a node is slow or refuses, another attempt goes to other replicas, and the first
 * complete one is the answer; the others are cancelled. State belongs to the caller's
 * single-threaded executor.
 */
final class CoordinatedRead {
  private static final long REFUSAL_TIMEOUT_MILLIS = 900;
  private static final long EXECUTION_TIMEOUT_MILLIS = 10_000;
  private static final long EXPORT_TIMEOUT_MILLIS = 120_000;
  private static final long LATE_READ_MILLIS = REFUSAL_TIMEOUT_MILLIS / 2;
  private static final long POINT_HEDGE_DELAY_MILLIS = 20;
  private static final long SCAN_HEDGE_DELAY_MILLIS = 80;
  private static final long MAX_HEDGE_DELAY_MILLIS = REFUSAL_TIMEOUT_MILLIS / 2;

  /**
   * With slices, a hedge would move the most popular reads of this node to a few owners. Behind a
   * relay, many readers are late together, and their hedges would overload the others.
   */
  private static final long LATE_HEDGE_DELAY_MILLIS = 200;

  private static final long MAX_INLINE_MERGE_ROW_COUNT = 2_000;
  private static final long MAX_RETRY_DELAY_MILLIS = 50;
  private static final int MAX_LATE_ATTEMPT_COUNT = 3;

  /** What all reads of a node share. */
  record Context(
      Environment environment,
      Lake lake,
      LogFollower log,
      Peers peers,
      Member self,
      NodeHealth health,
      RelayLinks relayLinks,
      SnapshotSelector selector,
      ShardLocator locator,
      LocalReader localReader,
      ReadableViews views,
      RemoteReads remoteReads,
      ScanPool scanPool,
      CoarseTimer hedgeTimer,
      PendingReads pendingReads) {}

  private record Attempt(
      Selection selection,
      List<QueryPart> sources,
      Map<Member, BitSet> route,
      Map<Member, NodeResults> parts,
      RequestContext context) {
    List<Member> listPendingMembers() {
      return route.keySet().stream().filter(member -> !parts.containsKey(member)).toList();
    }
  }

  private final Context context;
  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Peers peers;
  private final Member self;
  private final NodeHealth health;
  private final RelayLinks relayLinks;

  private final List<Query> queries;
  private final ReadOptions options;
  private final Executor executor;
  private final int rotation;
  private final LongConsumer snapshotListener;

  /** For each query, all shards that it needs. */
  private final List<QueryPart> shardSources = new ArrayList<>();

  private final long startMillis;
  private final List<Attempt> attempts = new ArrayList<>();
  private final Set<Member> avoidedMembers = new HashSet<>();
  private final RequestContext readContext;
  private final List<RequestContext> attemptContexts = new ArrayList<>();
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();
  private RequestException lastRefusal =
      RequestException.unavailable("no replica reached the requested snapshot in time");
  private int lateAttemptCount;
  private boolean syncRequested;
  private boolean synced;
  private boolean merging;
  private boolean late;

  CoordinatedRead(
      Context context,
      List<Query> queries,
      ReadOptions options,
      Executor executor,
      RequestContext requestContext,
      int rotation,
      LongConsumer snapshotListener) {
    readContext = requestContext.createChild();

    this.context = context;

    this.queries = queries;
    this.options = options;
    this.executor = executor;
    this.rotation = rotation;
    this.snapshotListener = snapshotListener;
    environment = context.environment();
    lake = context.lake();
    log = context.log();
    peers = context.peers();
    self = context.self();
    health = context.health();
    relayLinks = context.relayLinks();
    startMillis = environment.monotonicMillis();
    for (Query query : queries) {
      BitSet shardIds = query.shardIds(lake.config().shardCount());
      shardSources.add(new QueryPart(shardSources.size(), query, shardIds, SliceIndex.EMPTY, true));
    }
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
    if (context.pendingReads().tryAddRead(startMillis)) {
      var _ = answer.whenComplete((_, _) -> context.pendingReads().removeRead());
    } else {
      fail(
          RequestException.unavailable(
              "too many reads on node "
                  + self.nodeId()
                  + " wait for a snapshot or a replica; retry"));
    }
    step();
    return answer;
  }

  /** Starts, hedges or gives up, and runs again until the read has finished. */
  private void step() {
    if (isFinished()) {
      return;
    }
    long elapsedMillis = environment.monotonicMillis() - startMillis;
    if (elapsedMillis >= LATE_READ_MILLIS) {
      markLate(startMillis + elapsedMillis);
    }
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
                  .formatted(self.nodeId(), options.minSnapshot())));
    } else {
      attempts.forEach(attempt -> avoidSlowMembers(attempt, elapsedMillis));
      tryStartAttempt();
    }
    if (!isFinished()) {
      scheduleStep(elapsedMillis);
    }
  }

  /** A caller must not get others refused by demanding a snapshot that no node can have. */
  private void markLate(long nowMillis) {
    if (!late
        && !isExecuting()
        && !options.fixesSnapshot()
        && options.minSnapshot() <= log.getState().getLatest().id()
        && options.maxStalenessMillis().isEmpty()) {
      late = true;
      context.pendingReads().addLateRead(nowMillis);
      var _ = answer.whenComplete((_, _) -> context.pendingReads().removeLateRead());
    }
  }

  private void scheduleStep(long elapsedMillis) {
    if (attempts.isEmpty()) {
      long delayMillis = Math.clamp(elapsedMillis / 2, 1, MAX_RETRY_DELAY_MILLIS);
      environment.schedule(delayMillis, executor, this::step);
      return;
    }
    boolean isScanning = mayRunLong() && !awaitsLocalSnapshot(attempts.getLast());
    Runnable hedge =
        () -> {
          if (!answer.isDone()) {
            executor.execute(this::step);
          }
        };
    long delayMillis =
        Math.clamp(
            context.remoteReads().getPeerLoad().getMinHedgeDelayMillis(startMillis + elapsedMillis),
            isScanning ? SCAN_HEDGE_DELAY_MILLIS : POINT_HEDGE_DELAY_MILLIS,
            MAX_HEDGE_DELAY_MILLIS);
    long remainingMillis =
        Math.max(REFUSAL_TIMEOUT_MILLIS - elapsedMillis, SCAN_HEDGE_DELAY_MILLIS);
    context.hedgeTimer().schedule(Math.min(delayMillis, remainingMillis), hedge);
  }

  private void avoidSlowMembers(Attempt attempt, long elapsedMillis) {
    for (Member member : attempt.listPendingMembers()) {
      if (!member.equals(self) || shouldHedgeLocalPart(attempt, elapsedMillis)) {
        avoidedMembers.add(member);
      }
    }
  }

  /** A local scan is not hedged: another node would only repeat it. */
  private boolean shouldHedgeLocalPart(Attempt attempt, long elapsedMillis) {
    BitSet shardIds = requireNonNull(attempt.route().get(self));
    return !context.localReader().hasInMemory(shardIds, attempt.selection().snapshotId())
        && (elapsedMillis >= LATE_HEDGE_DELAY_MILLIS
            || (!QueryPart.hasSlices(attempt.sources()) && relayLinks.findRelay() == null));
  }

  /** Returns whether waiting for min_snapshot would only delay the retry on another node. */
  private boolean isSnapshotUnreachable() {
    ServeProgress own = peers.getServeProgress(self);
    return (own.snapshotId() < options.minSnapshot()
            || !QueryPart.collectShardIds(shardSources).stream().allMatch(own::hasShard))
        && !isExecuting()
        && (health.isPartitionConfirmed() || (attempts.isEmpty() && health.isLagging()));
  }

  private boolean awaitsLocalSnapshot(Attempt attempt) {
    return attempt.route().containsKey(self)
        && peers.getServeProgress(self).snapshotId() < attempt.selection().snapshotId();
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
                                peers.getServeProgress(member).snapshotId()
                                    >= attempt.selection().snapshotId()));
  }

  private void tryStartAttempt() {
    ShardRouter router = context.locator().createRouter(rotation, !avoidedMembers.isEmpty());
    // A tag is nearly always older than the slices.
    List<QueryPart> sources =
        router.prefersLocal()
                && !avoidedMembers.contains(self)
                && !options.csv()
                && options.tag().isEmpty()
            ? context
                .localReader()
                .substituteSlices(shardSources, options.snapshot().orElse(Long.MAX_VALUE))
            : shardSources;
    Selection selection;
    try {
      selection =
          attempts.isEmpty()
              ? context
                  .selector()
                  .select(options, router.chooseReadSnapshotId(QueryPart.collectShardIds(sources)))
              : attempts.getFirst().selection();
      context.selector().checkStaleness(options, selection.snapshotId());
    } catch (RequestException e) {
      onSelectionRefused(e);
      return;
    }
    boolean hasSnapshot =
        Iterables.all(sources, source -> source.slices().startsBy(selection.snapshotId()));
    startAttempt(router, selection, hasSnapshot ? sources : shardSources);
  }

  private void startAttempt(ShardRouter router, Selection selection, List<QueryPart> sources) {
    Map<Member, BitSet> route =
        router.route(
            QueryPart.collectShardIds(sources),
            selection.snapshotId(),
            avoidedMembers,
            context.remoteReads().getPeerLoad());
    if (route == null) {
      lastRefusal = RequestException.unavailable("a shard that the query needs has no replica");
      return;
    }
    if (QueryPart.hasSlices(sources)) {
      route.putIfAbsent(self, new BitSet());
    }
    if (!Iterables.any(attempts, attempt -> attempt.route().equals(route))) {
      Attempt attempt =
          new Attempt(selection, sources, route, new LinkedHashMap<>(), readContext.createChild());
      attemptContexts.add(attempt.context());
      attempts.add(attempt);
      snapshotListener.accept(selection.snapshotId());
      route.forEach((member, ids) -> readPart(attempt, member, ids));
      mergeIfComplete(attempt);
    }
  }

  /**
   * A missing tag, an expired snapshot or a stale answer may only mean that this node has not seen
   * the log's end.
   */
  private void onSelectionRefused(RequestException refusal) {
    boolean mayLackTag =
        refusal.code() == ErrorCode.SNAPSHOT_EXPIRED || refusal.code() == ErrorCode.NOT_FOUND;
    if (mayLackTag && synced) {
      fail(refusal);
      return;
    }
    lastRefusal = RequestException.unavailable(refusal.detail());
    if (!syncRequested && (mayLackTag || options.maxStalenessMillis().isPresent())) {
      syncRequested = true;
      log.sync(succeeded -> executor.execute(() -> onSynced(succeeded)));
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
    boolean isLocal = member.equals(self);
    List<QueryPart> queryParts = new ArrayList<>(queries.size());
    for (QueryPart source : attempt.sources()) {
      QueryPart queryPart = source.restrictTo(ids, isLocal);
      if (queryPart != null) {
        queryParts.add(queryPart);
      }
    }
    CompletableFuture<NodeResults> part;
    if (isLocal) {
      part =
          context
              .localReader()
              .read(queryParts, snapshotId, executor, attempt.context())
              .thenApply(results -> NodeResults.ofLocal(queryParts, results));
    } else {
      part =
          context
              .remoteReads()
              .read(member, queryParts, snapshotId, !mayRunLong(), executor, attempt.context())
              .thenApply(encoded -> NodeResults.ofRemote(queryParts, encoded, attempt.context()));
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
                lastRefusal = context.views().explainFailure(queries, snapshotId, failure);
                avoidedMembers.add(member);
                attempts.removeIf(other -> other.route().equals(attempt.route()));
                if (lastRefusal.code() != ErrorCode.UNAVAILABLE && attempts.isEmpty()) {
                  fail(lastRefusal);
                } else if (attempts.isEmpty()) {
                  repeatLongExport(attempt);
                }
              }
            },
            executor);
  }

  /**
   * {@link #step} starts no attempt this late, but an export has the time. An eviction can take a
   * snapshot from its scan, and the next attempt then reads the checkpoint.
   */
  private void repeatLongExport(Attempt failed) {
    if (options.csv()
        && environment.monotonicMillis() - startMillis >= REFUSAL_TIMEOUT_MILLIS
        && lateAttemptCount++ < MAX_LATE_ATTEMPT_COUNT) {
      failed.context().close();
      tryStartAttempt();
    }
  }

  private void mergeIfComplete(Attempt attempt) {
    if (attempt.parts().size() < attempt.route().size()) {
      return;
    }
    merging = true;
    attemptContexts.remove(attempt.context());
    attemptContexts.forEach(RequestContext::close);
    long rowCount = 0;
    for (NodeResults part : attempt.parts().values()) {
      rowCount += part.rowCount();
    }
    var _ =
        context
            .scanPool()
            .runPart(
                queries,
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
    List<QueryResult> results = NodeResults.merge(queries, attempt.parts().values(), limits);
    Selection selection = attempt.selection();
    // An export may scan for longer than the default limit, which it met when it began.
    long stalenessMillis =
        options.csv() && options.maxStalenessMillis().isEmpty()
            ? log.getStalenessMillis(selection.snapshotId())
            : context.selector().checkStaleness(options, selection.snapshotId());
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
