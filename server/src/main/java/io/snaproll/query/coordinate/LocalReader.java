package io.snaproll.query.coordinate;

import io.snaproll.cluster.Cluster;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.execute.PartialResult;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.SeriesFilter;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.replica.ArchivedShards;
import io.snaproll.rollup.replica.ServedShards;
import io.snaproll.rollup.replica.ShardReplicator;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.util.ArrayList;
import java.util.BitSet;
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
  private static final long MAX_PAGE_ROW_COUNT = 2_000_000;

  private final Cluster cluster;
  private final ShardReplicator replicator;
  private final ArchivedShards archivedShards;
  private final ScanPool scanPool;

  LocalReader(
      Cluster cluster,
      ShardReplicator replicator,
      ArchivedShards archivedShards,
      ScanPool scanPool) {
    this.cluster = cluster;
    this.replicator = replicator;
    this.archivedShards = archivedShards;
    this.scanPool = scanPool;
  }

  /**
   * Returns the part of each query's result that {@code shardIds} hold. A read that had to wait
   * continues on {@code executor}; the future completes on any thread.
   */
  CompletableFuture<List<PartialResult>> read(
      List<Query> queries,
      BitSet shardIds,
      long snapshotId,
      Executor executor,
      RequestContext context) {
    if (replicator.getServed().snapshotId() >= snapshotId) {
      return readApplied(queries, shardIds, snapshotId, context);
    }
    CompletableFuture<Boolean> woken = new CompletableFuture<>();
    long deadlineMillis = cluster.environment().monotonicMillis() + MAX_WAIT_MILLIS;
    if (!replicator
        .getWaiters()
        .add(snapshotId, deadlineMillis, executor, () -> woken.complete(true))) {
      return CompletableFuture.failedFuture(
          new RequestException(ErrorCode.OVERLOADED, "too many queries wait for a snapshot"));
    }
    return woken.thenCompose(_ -> readApplied(queries, shardIds, snapshotId, context));
  }

  /** Returns whether a read would need neither a newer snapshot nor the lake. */
  boolean hasInMemory(BitSet shardIds, long snapshotId) {
    List<Shard> shards = replicator.getServed().findAppliedShards(shardIds, snapshotId);
    return shards != null && canRead(shards, snapshotId);
  }

  private static boolean canRead(List<Shard> shards, long snapshotId) {
    return shards.stream().allMatch(shard -> shard.canRead(snapshotId));
  }

  private CompletableFuture<List<PartialResult>> readApplied(
      List<Query> queries, BitSet shardIds, long snapshotId, RequestContext context) {
    ServedShards served = replicator.getServed();
    List<Shard> shards = served.findAppliedShards(shardIds, snapshotId);
    if (shards == null) {
      return CompletableFuture.failedFuture(refuse(snapshotId));
    }
    List<SeriesFilter> filters = queries.stream().map(Query::createSeriesFilter).toList();
    if (shards.stream().allMatch(shard -> ArchivedShards.isReady(shard, filters, snapshotId))) {
      ShardSet selected = served.toShardSet(shards);
      return scanPool.run(
          !served.isRecent(snapshotId) || isScan(queries, selected, snapshotId),
          context,
          limits -> execute(queries, selected, snapshotId, limits));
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
                  throw refuse(snapshotId);
                }
                loaded.add(shard);
              }
              return scanPool.run(
                  true,
                  context,
                  limits -> execute(queries, served.toShardSet(loaded), snapshotId, limits));
            });
  }

  private static boolean isScan(List<Query> queries, ShardSet shards, long snapshotId) {
    try {
      return queries.size() > ScanPool.MAX_INLINE_QUERY_COUNT
          || queries.stream().anyMatch(query -> PointQuery.plan(query, shards, snapshotId) == null);
    } catch (SnapshotUnavailableException | MissingExtentException e) {
      return false; // The execution refuses it at once.
    }
  }

  private List<PartialResult> execute(
      List<Query> queries, ShardSet shards, long snapshotId, WorkLimits limits) {
    List<PartialResult> results = new ArrayList<>(queries.size());

    long rowCount = 0;
    try {
      for (Query query : queries) {
        results.add(shards.execute(query, snapshotId, limits));
        rowCount += results.getLast().rowCount();
        if (queries.size() > 1 && rowCount > MAX_PAGE_ROW_COUNT) {
          throw new RequestException(
              ErrorCode.UNPROCESSABLE,
              "the first %d queries need more than %d rows; split the page or narrow its filters"
                  .formatted(results.size(), MAX_PAGE_ROW_COUNT));
        }
      }
    } catch (SnapshotUnavailableException | MissingExtentException e) {
      throw refuse(snapshotId);
    }
    return results;
  }

  private RequestException refuse(long snapshotId) {
    return RequestException.unavailable(
        "node %s cannot read snapshot=%d; its shards are at snapshot %d"
            .formatted(cluster.self().nodeId(), snapshotId, replicator.getServed().snapshotId()));
  }
}
