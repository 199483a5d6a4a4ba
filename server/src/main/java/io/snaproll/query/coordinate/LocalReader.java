package io.snaproll.query.coordinate;

import com.google.common.collect.Lists;
import io.snaproll.cluster.LogFollower;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SliceIndex;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.replica.ArchivedShards;
import io.snaproll.rollup.replica.RecomputedRows;
import io.snaproll.rollup.replica.ServedShards;
import io.snaproll.rollup.replica.ShardReplicator;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.rollup.segment.PageFaultException;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries on this node's shards at exactly one snapshot: waits briefly for a snapshot that is
 * not applied yet, loads an archived one, and moves scans off the caller's thread. Thread-safe.
 */
final class LocalReader {
  private static final long MAX_WAIT_MILLIS = 800;
  private static final long REPLAY_POLL_INTERVAL_MILLIS = 100;
  private static final long MAX_PAGE_ROW_COUNT = 2_000_000;

  private final Environment environment;
  private final LogFollower log;
  private final Member self;
  private final ShardReplicator replicator;
  private final ArchivedShards archivedShards;
  private final RecomputedRows recomputedRows;
  private final ScanPool scanPool;
  private final CoarseTimer timer;

  LocalReader(
      Environment environment,
      LogFollower log,
      Member self,
      ShardReplicator replicator,
      ArchivedShards archivedShards,
      RecomputedRows recomputedRows,
      ScanPool scanPool,
      CoarseTimer timer) {
    this.environment = environment;
    this.log = log;
    this.self = self;
    this.replicator = replicator;
    this.archivedShards = archivedShards;
    this.recomputedRows = recomputedRows;
    this.scanPool = scanPool;
    this.timer = timer;
  }

  /** Returns {@code parts} with this node's slices in place of other nodes' shards. */
  List<QueryPart> substituteSlices(List<QueryPart> parts, long snapshotId) {
    ServedShards served = replicator.getServed();
    int shardCount = served.shardsById().length;
    if (served.shardIds().cardinality() == shardCount
        || !SliceIndex.retainsSnapshot(served.snapshotId(), snapshotId)) {
      return parts;
    }
    List<QueryPart> substituted = new ArrayList<>(parts.size());
    for (QueryPart part : parts) {
      BitSet shardIds = (BitSet) part.shardIds().clone();
      SliceIndex slices =
          served
              .slices()
              .replaceShards(
                  part.query().createSeriesFilter(),
                  shardIds,
                  served.shardIds(),
                  shardCount,
                  replicator.getSliceDemand()::recordMiss);
      substituted.add(new QueryPart(part.queryIndex(), part.query(), shardIds, slices, true));
    }
    return substituted;
  }

  /**
   * Returns the result of each of {@code parts}. A read that had to wait continues on {@code
   * executor}; the future completes on any thread.
   */
  CompletableFuture<List<QueryPart.Result>> read(
      List<QueryPart> parts, long snapshotId, Executor executor, RequestContext context) {
    if (replicator.getServed().snapshotId() >= snapshotId) {
      return readApplied(parts, snapshotId, context);
    }
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    long deadlineMillis = environment.monotonicMillis() + MAX_WAIT_MILLIS;
    if (!replicator
        .getWaiters()
        .add(snapshotId, deadlineMillis, executor, () -> woken.complete(true))) {
      return CompletableFuture.failedFuture(
          new RequestException(ErrorCode.OVERLOADED, "too many queries wait for a snapshot"));
    }
    return woken.thenCompose(_ -> readApplied(parts, snapshotId, context));
  }

  /** Returns whether a read would need neither a newer snapshot nor the lake. */
  boolean hasInMemory(BitSet shardIds, long snapshotId) {
    List<Shard> shards = replicator.getServed().findAppliedShards(shardIds, snapshotId);
    return shards != null && canRead(shards, snapshotId);
  }

  private static boolean canRead(List<Shard> shards, long snapshotId) {
    return shards.stream().allMatch(shard -> shard.canRead(snapshotId));
  }

  private CompletableFuture<List<QueryPart.Result>> readApplied(
      List<QueryPart> parts, long snapshotId, RequestContext context) {
    ServedShards served = replicator.getServed();
    List<Shard> shards = served.findAppliedShards(QueryPart.collectShardIds(parts), snapshotId);
    if (shards == null) {
      return CompletableFuture.failedFuture(refuse(snapshotId));
    }
    List<Query> queries = Lists.transform(parts, QueryPart::query);
    List<SeriesFilter> filters = List.copyOf(Lists.transform(queries, Query::createSeriesFilter));
    if (shards.stream().allMatch(shard -> ArchivedShards.isReady(shard, filters, snapshotId))) {
      List<ShardSet> sets = selectShards(served, shards, parts);
      List<PointQuery> plans =
          served.isRecent(snapshotId) ? planPointQueries(parts, sets, snapshotId) : null;
      PartialResult ranking =
          plans == null && parts.size() == 1 && served.isRecent(snapshotId)
              ? tryRank(queries.getFirst(), sets.getFirst(), snapshotId)
              : null;
      if (ranking != null) {
        return CompletableFuture.completedFuture(List.of(new QueryPart.Partial(ranking)));
      }
      if (plans == null) {
        return scanShards(parts, shards, sets, snapshotId, context);
      }
      return scanPool
          .run(false, context, limits -> execute(parts, sets, plans, snapshotId, limits))
          .exceptionallyCompose(
              failure ->
                  failure.getCause() instanceof PageFaultException
                      ? scanShards(parts, shards, sets, snapshotId, context)
                      : CompletableFuture.failedFuture(failure));
    }
    if (queries.stream().anyMatch(query -> recomputedRows.isDiscarded(query.view(), snapshotId))) {
      return readDiscardedRows(parts, served, snapshotId, context);
    }
    List<CompletableFuture<@Nullable Shard>> loads = new ArrayList<>();
    for (Shard shard : shards) {
      loads.add(archivedShards.prepareShard(shard, queries, filters, snapshotId));
    }
    return CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              List<Shard> loaded = new ArrayList<>();
              for (CompletableFuture<@Nullable Shard> load : loads) {
                Shard shard = load.join();
                if (shard == null) {
                  if (awaitsDroppedView(shards, queries, snapshotId)) {
                    return retryAfterDelay(parts, snapshotId, context);
                  }
                  throw refuse(snapshotId);
                }
                loaded.add(shard);
              }
              return scanShards(
                  parts, loaded, selectShards(served, loaded, parts), snapshotId, context);
            });
  }

  /** Reads those of {@code parts} whose views an erasure has discarded, and then the others. */
  private CompletableFuture<List<QueryPart.Result>> readDiscardedRows(
      List<QueryPart> parts, ServedShards served, long snapshotId, RequestContext context) {
    List<QueryPart> rowParts = new ArrayList<>();
    List<QueryPart> otherParts = new ArrayList<>();
    BitSet rowPartIndexes = new BitSet();
    for (int i = 0; i < parts.size(); i++) {
      rowPartIndexes.set(i, recomputedRows.isDiscarded(parts.get(i).query().view(), snapshotId));
      (rowPartIndexes.get(i) ? rowParts : otherParts).add(parts.get(i));
    }
    List<Shard> shards;
    try {
      shards =
          recomputedRows.findShards(
              QueryPart.collectShardIds(rowParts),
              Lists.transform(rowParts, part -> part.query().createSeriesFilter()),
              snapshotId);
    } catch (RequestException e) {
      return CompletableFuture.failedFuture(e);
    }
    if (shards == null) {
      return retryAfterDelay(parts, snapshotId, context);
    }
    var rowRead =
        scanShards(rowParts, shards, selectShards(served, shards, rowParts), snapshotId, context);
    return otherParts.isEmpty()
        ? rowRead
        : rowRead.thenCompose(
            rowResults ->
                readApplied(otherParts, snapshotId, context)
                    .thenApply(others -> interleaveResults(rowPartIndexes, rowResults, others)));
  }

  private static List<QueryPart.Result> interleaveResults(
      BitSet firstIndexes, List<QueryPart.Result> first, List<QueryPart.Result> second) {
    List<QueryPart.Result> results = new ArrayList<>(second);
    Iterator<QueryPart.Result> firstResults = first.iterator();
    firstIndexes.stream().forEachOrdered(index -> results.add(index, firstResults.next()));
    return results;
  }

  /**
   * A view that was dropped before the checkpoint of its pin or tag is being replayed for it. No
   * replay supplies a view that the snapshot lacks, which a lagging node may have resolved.
   */
  private boolean awaitsDroppedView(List<Shard> shards, List<Query> queries, long snapshotId) {
    LakeState state = log.getState();
    return state.isHeld(snapshotId)
        && queries.stream()
            .map(Query::view)
            .allMatch(state.findReadSchema(snapshotId)::hasNamedView)
        && shards.stream()
            .anyMatch(shard -> !queries.stream().map(Query::view).allMatch(shard::hasView));
  }

  private CompletableFuture<List<QueryPart.Result>> retryAfterDelay(
      List<QueryPart> parts, long snapshotId, RequestContext context) {
    return CompletableFuture.runAsync(
            context::checkActive, task -> timer.schedule(REPLAY_POLL_INTERVAL_MILLIS, task))
        .thenCompose(_ -> readApplied(parts, snapshotId, context));
  }

  /**
   * A served shard may release the snapshot before the scan ends, once a checkpoint covers it. The
   * read is then repeated with that checkpoint, which releases nothing, so at most once per shard.
   */
  private CompletableFuture<List<QueryPart.Result>> scanShards(
      List<QueryPart> parts,
      List<Shard> shards,
      List<ShardSet> sets,
      long snapshotId,
      RequestContext context) {
    RequestContext attempt = context.createChild();
    return scanPool
        .runPart(
            Lists.transform(parts, QueryPart::query),
            true,
            attempt,
            limits -> execute(parts, sets, null, snapshotId, limits))
        .exceptionallyCompose(
            failure -> {
              attempt.close();
              if (failure.getCause() instanceof RequestException refusal
                  && refusal.code() == ErrorCode.UNAVAILABLE
                  && !canRead(shards, snapshotId)) {
                context.checkActive();
                return readApplied(parts, snapshotId, context);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private static List<ShardSet> selectShards(
      ServedShards served, List<Shard> shards, List<QueryPart> parts) {
    return List.copyOf(
        Lists.transform(parts, part -> served.toShardSet(shards, part.shardIds(), part.slices())));
  }

  /** Returns null unless all of {@code parts} are cheap enough for the calling thread. */
  private static @Nullable List<PointQuery> planPointQueries(
      List<QueryPart> parts, List<ShardSet> sets, long snapshotId) {
    if (parts.size() > ScanPool.MAX_INLINE_QUERY_COUNT) {
      return null;
    }
    List<PointQuery> plans = new ArrayList<>(parts.size());
    try {
      for (int i = 0; i < parts.size(); i++) {
        PointQuery plan = PointQuery.plan(parts.get(i).query(), sets.get(i), snapshotId);
        if (plan == null) {
          return null;
        }
        plans.add(plan);
      }
    } catch (RequestException | SnapshotUnavailableException | MissingExtentException e) {
      return null; // The execution refuses it.
    }
    return plans;
  }

  private static @Nullable PartialResult tryRank(Query query, ShardSet shards, long snapshotId) {
    try {
      return query.options().csv() ? null : shards.tryRankPart(query, snapshotId);
    } catch (RequestException | SnapshotUnavailableException | MissingExtentException e) {
      return null; // The execution refuses it.
    }
  }

  private List<QueryPart.Result> execute(
      List<QueryPart> parts,
      List<ShardSet> sets,
      @Nullable List<PointQuery> plans,
      long snapshotId,
      WorkLimits limits) {
    List<QueryPart.Result> results = new ArrayList<>(parts.size());
    long rowCount = 0;
    try {
      for (int i = 0; i < parts.size(); i++) {
        if (plans != null && parts.get(i).whole() && plans.get(i).isComplete()) {
          QueryResult result = QueryResult.ofRows(parts.get(i).query(), plans.get(i).execute(null));
          results.add(new QueryPart.Final(result));
        } else {
          results.add(
              new QueryPart.Partial(sets.get(i).execute(parts.get(i).query(), snapshotId, limits)));
        }
        rowCount += results.getLast().countRows();
        if (parts.size() > 1 && rowCount > MAX_PAGE_ROW_COUNT) {
          throw new RequestException(
              ErrorCode.UNPROCESSABLE,
              "the first %d queries need more than %d rows; split the page or narrow its filters"
                  .formatted(results.size(), MAX_PAGE_ROW_COUNT));
        }
      }
    } catch (PageFaultException e) {
      throw e;
    } catch (SnapshotUnavailableException | MissingExtentException e) {
      throw refuse(snapshotId);
    }
    return results;
  }

  private RequestException refuse(long snapshotId) {
    return RequestException.unavailable(
        "node %s cannot read snapshot=%d; its shards are at snapshot %d"
            .formatted(self.nodeId(), snapshotId, replicator.getServed().snapshotId()));
  }
}
